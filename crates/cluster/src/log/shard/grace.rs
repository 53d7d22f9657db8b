//! How long after its window a tick is sealed. A gate with no time to spare reads some inputs later than the usual grace
//! allows, though they reached it in time (P3). It says so, and the leader then waits longer for a while.

use std::time::Duration;

use quayside_wire::Time;

use crate::timeouts::{GRACE, SEAL_WAITS_FOR};

const LENGTHENED_FOR: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub struct Grace {
    lengthened: Duration,
    until: Time,
}

impl Grace {
    /// A gate has read an input this long after its window. If no seal could have waited for that, the gate has stalled,
    /// and its partners make up for it.
    pub fn note_tardy(&mut self, now: Time, by: Duration) {
        if by <= SEAL_WAITS_FOR {
            (self.lengthened, self.until) = ((GRACE + by).max(self.at(now)), now + LENGTHENED_FOR);
        }
    }

    pub fn at(&self, now: Time) -> Duration {
        if now < self.until { self.lengthened } else { GRACE }
    }
}
