//! Whether a director hears the log. One that does not may itself be cut off or paused, so it must not conclude from
//! other parts' silence that they have failed.

use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;

use crate::timeouts::BLACKOUT;

#[derive(Default)]
pub struct LogContact {
    last_tick_events: Option<Tick>,
    heard: Time,
    since: Time,
}

impl LogContact {
    /// Takes note of the latest tick's events, and tells since when the log has been heard without a break, if it is now.
    pub fn unbroken_since(&mut self, now: Time, last_tick_events: Option<Tick>) -> Option<Time> {
        if std::mem::replace(&mut self.last_tick_events, last_tick_events) != last_tick_events {
            self.hear(now);
        }
        (self.silence(now) <= BLACKOUT).then_some(self.since)
    }

    pub fn hear(&mut self, now: Time) {
        if self.silence(now) > BLACKOUT {
            self.since = now;
        }
        self.heard = now;
    }

    pub fn silence(&self, now: Time) -> Duration {
        now.since(self.heard)
    }
}
