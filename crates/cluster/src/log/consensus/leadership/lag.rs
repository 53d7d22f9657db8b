//! A replica's heartbeat, and what it shows of the replica's own health.

use std::time::Duration;

use quayside_wire::Time;

use crate::event::Hindrance;
use crate::stall::Trouble;
use crate::timeouts::BEAT;

/// Two of these in a row must be slow before a replica counts as slow.
const SPELL: Duration = Duration::from_millis(250);
/// A wait up to this long is usual on a busy machine, and a tick can spare several.
const HICCUP: Duration = Duration::from_millis(15);
/// A mean hides rare stalls, and it is those that make a tick late. So one stall of 55 ms, or three of 30 in
/// a row, counts as a slow replica's lag. A longer one counts for no more than this.
const WORST_STUMBLE: Duration = Duration::from_millis(60);
const STUMBLES_TO_LAG: u32 = 5;
const HINDRANCE_EVERY: Duration = Duration::from_millis(100);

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
pub struct LagMeter {
    next_beat: Option<Time>,
    spell_ends: Time,
    waking: Mean,
    syncing: Mean,
    answering: Mean,
    /// In each of the last two spells: the mean lateness of a beat, plus the mean sync and round trip.
    lags: [Duration; 2],
    stumbles: Trouble,
    last_beat: Time,
    hindrance: Hindrance,
    hindrance_due: Time,
}

impl LagMeter {
    pub fn next_beat(&self) -> Time {
        self.next_beat.unwrap_or_default()
    }

    /// If a beat is due, how late it is.
    pub fn beat(&mut self, now: Time) -> Option<Duration> {
        let due = self.next_beat.unwrap_or(now);
        if now < due {
            return None;
        }
        let late = now.since(due);
        (self.last_beat, self.next_beat) = (now, Some(now + BEAT));
        self.waking.add(late);
        self.hindrance.stall = self.hindrance.stall.max(late);
        self.stumbles.add(now, late.saturating_sub(HICCUP).min(WORST_STUMBLE));
        if now >= self.spell_ends {
            self.spell_ends = now + SPELL;
            self.lags = [self.lags[1], self.waking.take() + self.syncing.take() + self.answering.take()];
        }
        Some(late)
    }

    pub fn synced_in(&mut self, took: Duration) {
        self.syncing.add(took);
        self.hindrance.sync = self.hindrance.sync.max(took);
    }

    pub fn answered_in(&mut self, took: Duration) {
        self.answering.add(took);
        self.hindrance.round_trip = self.hindrance.round_trip.max(took);
    }

    /// What has held this replica up since it last said, if it is time to say and anything has.
    pub fn take_hindrance(&mut self, now: Time) -> Option<Hindrance> {
        if now < self.hindrance_due {
            return None;
        }
        self.hindrance_due = now + HINDRANCE_EVERY;
        Some(std::mem::take(&mut self.hindrance))
            .filter(|it| it.stall.max(it.sync).max(it.round_trip) > HICCUP)
    }

    pub fn lag_at_best(&self) -> Duration {
        self.lags[0].min(self.lags[1]) + self.stumbling()
    }

    pub fn lag_at_worst(&self) -> Duration {
        self.lags[0].max(self.lags[1]) + self.stumbling()
    }

    fn stumbling(&self) -> Duration {
        self.stumbles.level(self.last_beat) / STUMBLES_TO_LAG
    }
}
