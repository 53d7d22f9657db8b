//! Sends players on to the gate that the leading director names, when this one is hard pressed.

use quayside_wire::{Down, Time};

use super::Frontend;
use crate::Event;
use crate::message::Relief;

/// Of its players, for each referral. There are five a second at most.
const ONE_IN: usize = 40;
const OVERLOADED_ONE_IN: usize = 8;

#[derive(Debug, Default)]
pub struct Burden {
    pub busy_percent: u8,
    /// Players are asked in the order of their frames, so that those who go together stand together, and
    /// one who will not go is not asked again before the rest.
    next_slot: usize,
}

impl Frontend {
    /// How much of the time the shell has lately had no rest.
    pub fn note_busy(&mut self, percent: u8) {
        self.burden.busy_percent = percent;
    }

    pub(super) fn send_players_on(&mut self, now: Time, relief: &Relief) -> Event {
        let one_in = if self.is_overloaded() { OVERLOADED_ONE_IN } else { ONE_IN };
        let (wanted, mut players) = (self.players.count().div_ceil(one_in), 0);
        while players < wanted {
            self.burden.next_slot = (self.burden.next_slot + 1) % self.players.order().len();
            if let Some(player) = self.players.at(self.players.order()[self.burden.next_slot]) {
                player.send(now, Down::Move { address: &relief.address }, &mut self.outgoing);
                players += 1;
            }
        }
        Event::SentOn { players: players as u32 }
    }
}
