//! Notices a thread that often stalls, or has no time for a round in every tick. Its players' buckets overflow meanwhile, and the whole crowd goes short of what they lose.
//! Deeper buckets keep that, but cost 7% of the rate, so they pay only where more is lost. See `journal/the-last-player.md`.

use std::time::Duration;

use quayside_wire::{TICK, Time};

/// Two seconds of them.
const OVER_ROUNDS: u32 = 64;

#[derive(Debug, Default)]
pub struct Stalls {
    last_round: Time,
    /// For how long buckets have lately overflowed between two rounds, as far as deeper ones would not have.
    lost: Duration,
    are_frequent: bool,
}

impl Stalls {
    /// Returns whether buckets are to be deep in this round. Each change costs room, so they stay so until little is lost.
    pub fn note_round(&mut self, now: Time) -> bool {
        let gap = now.since(std::mem::replace(&mut self.last_round, now));
        let lost = gap.saturating_sub(TICK + TICK / 8).min(2 * TICK);
        self.lost = (self.lost * (OVER_ROUNDS - 1) + lost) / OVER_ROUNDS;
        self.are_frequent = self.lost > TICK / if self.are_frequent { 32 } else { 12 };
        self.are_frequent
    }
}
