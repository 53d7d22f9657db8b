//! What players ask, apart from their frames: a body's exact state, who is who, and the venue.

mod directory;
mod exact;

use std::time::Duration;

use quayside_wire::{Down, Time, VENUE_PART_BYTES, VenuePart};

pub use self::directory::Directory;
use self::exact::Queries;
use super::connections::{Outgoing, Player};
use super::context::Config;

const VENUE_PRESSES_AFTER: Duration = Duration::from_secs(2);
/// From the farthest player.
const ASKED_AGAIN_WITHIN: Duration = Duration::from_secs(1);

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

/// Sends one part of the venue's description, if the player's traffic has any room to spare. If it has had none for a
/// while, provisional state makes room.
pub fn send_venue(now: Time, offset: u32, config: &Config, player: &mut Player, outgoing: &mut Outgoing) {
    let rest = config.venue.get(offset as usize..).unwrap_or_default();
    let bytes = &rest[..rest.len().min(VENUE_PART_BYTES)];
    let part = VenuePart { tag: config.terms.venue, total: config.venue.len() as u32, offset, bytes };
    let presses = now >= *player.venue_asked.get_or_insert(now) + VENUE_PRESSES_AFTER;
    player.traffic.keep_for_the_venue(Time::default());
    if now < player.venue_waits_until {
        return player.slow_down(now, outgoing);
    }
    let (room, has_spare) = (player.traffic.room(now), player.traffic.spare(now) > 0);
    if (presses || has_spare) && player.send_within(now, room, Down::VenuePart(part), outgoing) {
        player.venue_asked = None;
    } else if presses {
        player.traffic.keep_for_the_venue(now + ASKED_AGAIN_WITHIN);
    } else if !has_spare {
        player.slow_down(now, outgoing);
    }
}
