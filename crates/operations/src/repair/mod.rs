//! Rebuilding a bad machine's replicas, directors and archives on a spare (`docs/repair.md`).
//!
//! A spare decides for itself, by what the replicas' monitors say. So one that is dead or cut off is never chosen.

mod folders;
mod mover;
mod roster;
#[cfg(test)]
mod tests;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_host::Config;
use quayside_host::config::Moves;
use quayside_host::process::at_once;
use quayside_server::mesh::tell_of_moves;
use quayside_server::whereabouts::Answers;

pub(crate) use self::folders::check_disk;
pub use self::roster::Roster;

/// Tells the control replicas that answer of those `moves` that they lack. A replica that has moved must tell of that itself.
pub fn announce(config: &Config, moves: &Moves, answers: &Answers) -> anyhow::Result<()> {
    let lacks = |replica: &Address| answers.get(replica).is_some_and(|it| !it.knows(moves));
    let tell = |replica| {
        tell_of_moves(config, replica, moves)
            .with_context(|| format!("cannot tell {replica} at {}", config.parts[&replica].inner))
    };
    at_once(config.layout.replicas_of(Group::Control).filter(lacks), tell).into_iter().collect()
}
