//! Rate limits.

use std::time::Duration;

use quayside_wire::Time;

/// It gains `RATE` tokens a second and holds `BURST`. It is kept as the one moment at which it
/// will be full again, so it costs nothing while it is not used.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket<const RATE: u64, const BURST: u64> {
    full_at: Time,
}

impl<const RATE: u64, const BURST: u64> TokenBucket<RATE, BURST> {
    pub fn left(self, now: Time) -> usize {
        let owed = self.full_at.0.saturating_sub(now.0).saturating_mul(RATE) / 1_000_000;
        BURST.saturating_sub(owed) as usize
    }

    pub fn used(self, now: Time) -> usize {
        BURST as usize - self.left(now)
    }

    /// May run into debt.
    pub fn spend(&mut self, now: Time, tokens: usize) {
        self.full_at = self.full_at.max(now) + Duration::from_micros(tokens as u64 * 1_000_000 / RATE);
    }

    pub fn is_full(self, now: Time) -> bool {
        self.full_at <= now
    }

    pub fn take(&mut self, now: Time) -> bool {
        self.take_many(now, 1)
    }

    pub fn take_many(&mut self, now: Time, tokens: usize) -> bool {
        let allowed = self.left(now) >= tokens;
        if allowed {
            self.spend(now, tokens);
        }
        allowed
    }
}
