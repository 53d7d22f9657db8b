//! How many old final ticks one thread searches for, for all of its players together (P11).
//!
//! Each costs more than a whole frame. A thread that has time to spare sends all that its players' own meters allow, as
//! after an outage everyone may lack many. One that has not adds at most one search to five frames.

use super::overload::Pace;

const FRAMES_FOR_A_SEARCH: usize = 5;
const MOST_SAVED: usize = 128 * FRAMES_FOR_A_SEARCH;

#[derive(Debug, Default)]
pub struct ResendBudget {
    /// In frames.
    saved: usize,
}

impl ResendBudget {
    pub fn count_frame(&mut self) {
        self.saved = MOST_SAVED.min(self.saved + 1);
    }

    /// The more that a player has `had` lately, the more must be left for others. So the greedy take turns, and one
    /// who has lost a packet does not wait behind them.
    pub fn allows(&self, pace: Pace, had: usize) -> bool {
        pace.has_time_to_spare() || self.saved >= FRAMES_FOR_A_SEARCH + had.min(MOST_SAVED / 2)
    }

    pub fn count_search(&mut self) {
        self.saved = self.saved.saturating_sub(FRAMES_FOR_A_SEARCH);
    }
}
