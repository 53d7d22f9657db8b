//! What players ask, apart from their frames: a body's exact state, who is who, and the venue.

mod directory;
mod earlier;
mod exact;

use quayside_wire::{PartName, Time};

pub use self::directory::Directory;
use self::exact::Queries;
use super::context::Config;
use super::outgoing::Outgoing;
use super::players::Player;

#[derive(Debug, Default)]
pub struct Lookups {
    pub exact: Queries,
    pub people: Directory,
}

impl Lookups {
    pub fn next_wake(&self) -> Time {
        self.exact.next_wake().min(self.people.next_wake())
    }
}

/// Sends one part of the venue's description.
pub fn send_venue(now: Time, name: PartName, config: &Config, player: &mut Player, outgoing: &mut Outgoing) {
    player.reply(now, config.venue.reply(name, config.terms), outgoing);
}
