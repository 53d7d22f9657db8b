//! How long after its window a tick is sealed. A gate with no time to spare passes on some inputs later than the usual
//! grace allows, though they reached it in time (P3). A leader that has had to refuse one waits longer for a while.

use std::time::Duration;

use quayside_wire::Time;

use crate::timeouts::{GRACE, SEAL_WAITS_FOR};

const LONGEST: Duration = GRACE.saturating_add(SEAL_WAITS_FOR);
const LENGTHENED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct Grace {
    lengthened: Duration,
    until: Time,
}

impl Grace {
    /// An input that reached its gate in time has come this long after its window, and found its tick sealed. One that no
    /// seal could have waited for is from a gate that stalled, whose partners make up for it.
    pub fn note_missed(&mut self, now: Time, after: Duration) {
        if after <= LONGEST {
            (self.lengthened, self.until) = ((2 * after).clamp(self.at(now), LONGEST), now + LENGTHENED_FOR);
        }
    }

    pub fn at(&self, now: Time) -> Duration {
        if now < self.until { self.lengthened } else { GRACE }
    }
}
