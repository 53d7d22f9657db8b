//! How many old final ticks one thread searches for, for all of its players together (P11).
//!
//! Each costs more than a whole frame, so a thread adds at most one search to five frames. The one exception is in
//! `select`: a thread with time to spare lets no tick be forgotten that a player still waits for.

use quayside_wire::{TICK, Time};

const FRAMES_FOR_A_SEARCH: usize = 5;
const MOST_SAVED: usize = 128 * FRAMES_FOR_A_SEARCH;
/// A thread that sends fewer frames than this in a tick may search as if it sent so many.
const FEWEST_FRAMES: usize = 100;

#[derive(Debug, Default)]
pub struct ResendBudget {
    /// In frames.
    saved: usize,
    /// How many frames of this tick have been counted in advance, and when it ends.
    advanced: usize,
    tick_ends: Time,
}

impl ResendBudget {
    pub fn count_frame(&mut self, now: Time) {
        if now >= self.tick_ends {
            (self.advanced, self.tick_ends) = (FEWEST_FRAMES, now + TICK);
            self.saved += FEWEST_FRAMES;
        }
        self.saved = MOST_SAVED.min(self.saved + usize::from(self.advanced == 0));
        self.advanced = self.advanced.saturating_sub(1);
    }

    /// Pays for a search, if it can. The more that a player has `had` lately, the more must be left for others. So the
    /// greedy take turns, and one who has lost a packet does not wait behind them.
    pub fn take(&mut self, had: usize) -> bool {
        let is_allowed = self.saved >= FRAMES_FOR_A_SEARCH + had.min(MOST_SAVED / 2);
        if is_allowed {
            self.saved -= FRAMES_FOR_A_SEARCH;
        }
        is_allowed
    }
}
