//! Tells the directors how hard the gate works, and sends players on to the gate that they name in return.

use quayside_wire::{Down, Time};

use super::Gate;
use crate::Event;
use crate::message::{Load, Relief};

/// Of its players, for each referral. There are five a second at most.
const ONE_IN: usize = 40;
const OVERLOADED_ONE_IN: usize = 8;

#[derive(Debug, Default)]
pub struct Burden {
    address: Option<String>,
    busy_percent: u8,
    /// Players are asked in the order of their frames, so that those who go together stand together, and
    /// one who will not go is not asked again before the rest.
    next_slot: usize,
}

impl Gate {
    /// Where players can reach this gate. Without it, no other gate's players are sent here.
    pub fn reached_at(mut self, address: String) -> Gate {
        self.burden.address = Some(address);
        self
    }

    /// How much of the time the shell has lately had no rest.
    pub fn note_busy(&mut self, percent: u8) {
        self.burden.busy_percent = percent;
    }

    pub(super) fn load(&self) -> Load {
        // An overloaded gate sends half of its frames. If it would have time for all, what overloaded
        // it is over, and it will be itself again sooner than its players could move.
        let busy_percent =
            self.burden.busy_percent.saturating_mul(1 + u8::from(self.is_overloaded())).min(100);
        Load { busy_percent, address: self.burden.address.clone().filter(|_| self.drain.is_none()) }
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
