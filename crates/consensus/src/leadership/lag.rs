//! A replica's heartbeat timer, and its *lag*: how late it wakes, plus how long its syncs and round trips take.

use std::time::Duration;

use quayside_cluster::protocol::event::Hindrance;
use quayside_cluster::stall::Trouble;
use quayside_cluster::timeouts::RAFT_HEARTBEAT_EVERY;
use quayside_wire::{TICK, Time};

/// Lag is averaged over periods of this length. Two in a row must be slow before a replica counts as slow.
const PERIOD: Duration = Duration::from_millis(250);
/// A wait up to this long is usual on a busy machine, and a tick can spare several.
const USUAL_STALL: Duration = Duration::from_millis(15);
/// The most that one stall counts for. Stalls are counted apart because a mean hides rare ones, and it is those that
/// make a tick late. One of 55 ms, or three of 30 ms in a row, make a replica count as slow.
const WORST_STALL: Duration = Duration::from_millis(60);
/// With fewer, a run of luck on a slow disk would have a shard write more entries, and a seal would queue behind one.
const SYNCS_AVERAGED: u32 = 16;
/// The *present* lag is the median of so many heartbeats'. One stall, however long, is in two or three of them.
const PRESENT_HEARTBEATS: usize = 7;
const STALLS_TO_LAG: u32 = 5;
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
    next_heartbeat: Option<Time>,
    period_ends: Time,
    waking: Mean,
    syncing: Mean,
    last_sync: Duration,
    /// A moving average, in which one sync counts for a tick at most.
    usual_sync: Duration,
    answering: Mean,
    /// In each of the last two periods: the mean lateness of a heartbeat, plus the mean sync and round trip.
    lags: [Duration; 2],
    /// The same sum at each of the last heartbeats, newest first.
    latest: [Duration; PRESENT_HEARTBEATS],
    last_round_trip: Duration,
    stalls: Trouble,
    last_heartbeat: Time,
    hindrance: Hindrance,
    hindrance_due: Time,
}

impl LagMeter {
    pub fn next_heartbeat(&self) -> Time {
        self.next_heartbeat.unwrap_or_default()
    }

    /// If a heartbeat is due, how late it is.
    pub fn heartbeat(&mut self, now: Time) -> Option<Duration> {
        let due = self.next_heartbeat.unwrap_or(now);
        if now < due {
            return None;
        }
        let late = now.since(due);
        (self.last_heartbeat, self.next_heartbeat) = (now, Some(now + RAFT_HEARTBEAT_EVERY));
        self.waking.add(late);
        self.latest.rotate_right(1);
        self.latest[0] = late + self.last_sync + self.last_round_trip;
        self.hindrance.stall = self.hindrance.stall.max(late);
        self.stalls.add(now, late.saturating_sub(USUAL_STALL).min(WORST_STALL));
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.lags = [self.lags[1], self.waking.take() + self.syncing.take() + self.answering.take()];
        }
        Some(late)
    }

    pub fn synced_in(&mut self, took: Duration) {
        self.syncing.add(took);
        self.last_sync = took;
        self.usual_sync = (self.usual_sync * (SYNCS_AVERAGED - 1) + took.min(TICK)) / SYNCS_AVERAGED;
        self.hindrance.sync = self.hindrance.sync.max(took);
    }

    pub fn last_sync(&self) -> Duration {
        self.last_sync
    }

    pub fn usual_sync(&self) -> Duration {
        self.usual_sync
    }

    pub fn answered_in(&mut self, took: Duration) {
        self.answering.add(took);
        self.last_round_trip = took;
        self.hindrance.round_trip = self.hindrance.round_trip.max(took);
    }

    /// The longest waits since the last report, if a report is due and any wait was unusually long.
    pub fn take_hindrance(&mut self, now: Time) -> Option<Hindrance> {
        if now < self.hindrance_due {
            return None;
        }
        self.hindrance_due = now + HINDRANCE_EVERY;
        Some(std::mem::take(&mut self.hindrance))
            .filter(|it| it.stall.max(it.sync).max(it.round_trip) > USUAL_STALL)
    }

    /// The lag that has lasted, which one stall does not raise.
    pub fn steady_lag(&self) -> Duration {
        self.lags[0].min(self.lags[1])
    }

    /// It shows a bad spell within a tenth of a second, where the periods take half a second.
    pub fn present_lag(&self) -> Duration {
        let mut latest = self.latest;
        *latest.select_nth_unstable(PRESENT_HEARTBEATS / 2).1
    }

    pub fn lag_at_best(&self) -> Duration {
        self.steady_lag() + self.lag_from_stalls()
    }

    pub fn lag_at_worst(&self) -> Duration {
        self.lags[0].max(self.lags[1]) + self.lag_from_stalls()
    }

    fn lag_from_stalls(&self) -> Duration {
        self.stalls.level(self.last_heartbeat) / STALLS_TO_LAG
    }
}
