//! Counts the elections of the last moments.

use std::time::Duration;

use quayside_wire::Time;

const MOST: u32 = 8;

/// The count falls evenly, by one in each `FADES_MS`.
#[derive(Debug, Default)]
pub struct RecentElections<const FADES_MS: u64> {
    none_from: Time,
}

impl<const FADES_MS: u64> RecentElections<FADES_MS> {
    const FADES_IN: Duration = Duration::from_millis(FADES_MS);

    pub fn add(&mut self, now: Time) {
        self.none_from = (self.none_from.max(now) + Self::FADES_IN).min(now + Self::FADES_IN * MOST);
    }

    pub fn forget_one(&mut self) {
        self.none_from = self.none_from - Self::FADES_IN;
    }

    pub fn count(&self, now: Time) -> f64 {
        self.none_from.since(now).div_duration_f64(Self::FADES_IN)
    }
}
