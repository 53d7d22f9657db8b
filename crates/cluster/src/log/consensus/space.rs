//! Whether a replica's disk is nearly full.
//!
//! A log grows for as long as the object store is away, and cutting it is itself a write. If it took the last
//! byte, it could not be cut when the store came back. So a shard stops while most of its replicas have a reserve left.

use std::time::Duration;

use quayside_wire::Time;

use crate::Outbox;
use crate::log::Job;

const MEASURE_EVERY: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub enum Space {
    #[default]
    Ample,
    /// Each write reports how full the disk is. A shard that has stopped writes nothing, so it measures the disk on a
    /// timer.
    NearlyFull { measure_at: Time },
}

impl Space {
    pub fn is_nearly_full(&self) -> bool {
        matches!(self, Space::NearlyFull { .. })
    }

    pub fn note(&mut self, now: Time, is_nearly_full: bool) {
        *self =
            if is_nearly_full { Space::NearlyFull { measure_at: now + MEASURE_EVERY } } else { Space::Ample };
    }

    pub fn wake(&mut self, now: Time, out: &mut Outbox<Job>) {
        if let Space::NearlyFull { measure_at } = self
            && now >= *measure_at
        {
            *measure_at = Time::NEVER;
            out.begin(Job::Measure);
        }
    }
}
