//! How much a gate asks of a shard that has said that it is backlogged.
//!
//! An input that can still be accepted is always sent, once. Anything else is a *retry*: a resend, or an input that can only be
//! refused. Retries are paid for with answers, so the slower the shard is, the fewer it is sent.

use quayside_cluster::timeouts::{BACKLOG_BELIEVED_FOR, RETRIES_LIMITED_FOR};
use quayside_wire::Time;

/// Any answer earns this fraction of a retry. The answer to a retry earns a whole one more, so while the shard answers them
/// all their number grows, and each that it drops is one fewer.
const ANSWERS_FOR_A_RETRY: usize = 8;
const MOST_SAVED: usize = 4096 * ANSWERS_FOR_A_RETRY;

#[derive(Debug, Default)]
pub struct Backpressure {
    /// When the shard last said so.
    warned: Time,
    /// In those fractions.
    credit: usize,
}

impl Backpressure {
    pub fn warn(&mut self, now: Time) {
        self.credit = if self.limits(now) { self.credit } else { 0 };
        self.warned = now;
        // Or a gate that has only retries to send would never earn one.
        self.earn(true);
    }

    /// Whether the shard is backlogged and this gate hears it. Another gate would then do no better.
    #[inline]
    pub fn is_backlogged(&self, now: Time) -> bool {
        now < self.warned + BACKLOG_BELIEVED_FOR
    }

    #[inline]
    pub fn limits(&self, now: Time) -> bool {
        now < self.warned + RETRIES_LIMITED_FOR
    }

    #[inline]
    pub fn retries_left(&self, now: Time) -> usize {
        if self.limits(now) { self.credit / ANSWERS_FOR_A_RETRY } else { usize::MAX }
    }

    #[inline]
    pub fn earn(&mut self, was_retry: bool) {
        self.credit = (self.credit + 1 + usize::from(was_retry) * ANSWERS_FOR_A_RETRY).min(MOST_SAVED);
    }

    pub fn spend(&mut self, retries: usize) {
        self.credit = self.credit.saturating_sub(retries * ANSWERS_FOR_A_RETRY);
    }
}
