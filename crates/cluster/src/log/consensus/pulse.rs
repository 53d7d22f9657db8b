//! A replica's heartbeat, and what it shows of the replica's own health.

use std::time::Duration;

use quayside_wire::Time;

pub const BEAT: Duration = Duration::from_millis(10);
/// Two of these in a row must be slow before a replica counts as slow.
const SPELL: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Default)]
struct Mean {
    sum: Duration,
    count: u32,
}

impl Mean {
    fn add(&mut self, sample: Duration) {
        self.sum += sample;
        self.count += 1;
    }

    fn take(&mut self) -> Duration {
        let Mean { sum, count } = std::mem::take(self);
        sum / count.max(1)
    }
}

#[derive(Debug, Default)]
pub struct Pulse {
    next_beat: Option<Time>,
    spell_ends: Time,
    waking: Mean,
    syncing: Mean,
    /// In each of the last two spells: the mean lateness of a beat, plus the mean time of a sync.
    lags: [Duration; 2],
}

impl Pulse {
    pub fn next_beat(&self) -> Time {
        self.next_beat.unwrap_or_default()
    }

    /// If a beat is due, how late it is.
    pub fn beat(&mut self, now: Time) -> Option<Duration> {
        let due = self.next_beat.unwrap_or(now);
        if now < due {
            return None;
        }
        self.next_beat = Some(now + BEAT);
        self.waking.add(now.since(due));
        if now >= self.spell_ends {
            self.spell_ends = now + SPELL;
            self.lags = [self.lags[1], self.waking.take() + self.syncing.take()];
        }
        Some(now.since(due))
    }

    pub fn synced_in(&mut self, took: Duration) {
        self.syncing.add(took);
    }

    pub fn lag_at_best(&self) -> Duration {
        self.lags[0].min(self.lags[1])
    }

    pub fn lag_at_worst(&self) -> Duration {
        self.lags[0].max(self.lags[1])
    }
}
