//! What players ask, apart from their frames: a body's exact state, who is who, and the venue.

mod directory;
mod exact;

use quayside_wire::{Down, Time, VENUE_PART_BYTES, VenuePart};

pub use self::directory::Directory;
use self::exact::Queries;
use super::connections::{Outgoing, Player};
use super::context::Config;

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

/// Sends one part of the venue's description, if the player's traffic has any room to spare.
pub fn send_venue(now: Time, offset: u32, config: &Config, player: &mut Player, outgoing: &mut Outgoing) {
    if player.traffic.spare(now) == 0 || now < player.venue_waits_until {
        return player.slow_down(now, outgoing);
    }
    let rest = config.venue.get(offset as usize..).unwrap_or_default();
    let bytes = &rest[..rest.len().min(VENUE_PART_BYTES)];
    let part = VenuePart { tag: config.terms.venue, total: config.venue.len() as u32, offset, bytes };
    player.send(now, Down::VenuePart(part), outgoing);
}
