//! When a player was last heard, and whether the shards have been told (P6).

use quayside_cluster::timeouts::LAPSE_AFTER;
use quayside_wire::Time;

/// Each packet is reported at least this many times, as a report may be lost.
const REPORTS: u8 = 3;

/// One player's latest packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct LastHeard {
    arrived: Time,
    reports_left: u8,
}

impl LastHeard {
    #[inline]
    pub fn note(&mut self, arrived: Time) {
        *self = LastHeard { arrived: self.arrived.max(arrived), reports_left: REPORTS };
    }

    pub fn arrived(&self) -> Time {
        self.arrived
    }

    pub fn is_reported(&self) -> bool {
        self.reports_left == 0
    }

    pub fn awaits_first_report(&self) -> bool {
        self.reports_left == REPORTS
    }

    pub fn has_been_repeated(&self) -> bool {
        self.reports_left < REPORTS - 1
    }

    /// How many milliseconds ago it came, if that is still to be reported. It is until the tick in which its player's intent
    /// would lapse is final, since a replica that restarts meanwhile has no other way to learn of it.
    pub fn report(&mut self, now: Time, final_through: Time) -> Option<u32> {
        self.reports_left = self.reports_left.checked_sub(1)?;
        if final_through < self.arrived + LAPSE_AFTER {
            self.reports_left = self.reports_left.max(1);
        }
        Some(now.since(self.arrived).as_millis().try_into().unwrap_or(u32::MAX))
    }
}
