//! Runs a show's own rules: one WebAssembly module, with two pure functions. See `docs/rules.md`.
//!
//! `body` runs for each body in each tick, after it has acted. It reads that body and the board of three ticks before,
//! and no neighbour, so a tick reaches no further than without it. `show` runs once a tick, and makes the next board
//! from what the bodies have added up.
//!
//! Every function here is pure. The compiled code and the instances that are kept behind them only save time.
//! Where the machine cannot run a module there is a [`HostFault`], and no result.

pub mod abi;
mod bodies;
mod fitness;
mod guest;
mod outline;
mod seal;
mod show;
#[cfg(test)]
mod tests;
mod transit;
mod trial;
mod whole;

pub use bodies::{Acted, Ruling, ShowEvent};
pub use fitness::Fitness;
pub use guest::{HostFault, prepare};
pub use quayside_cluster::protocol::show::LEAD_TICKS;
pub use seal::Unfit;
pub use show::{Followed, follow};
pub use trial::{NotAdmitted, Trap, admit, explain, try_cue};
pub use whole::WholeShow;

/// The demo's games, as `rules/build` compiles them from `rules/games.ts`.
pub const GAMES: &[u8] = include_bytes!("../../../scenarios/games.wasm");
