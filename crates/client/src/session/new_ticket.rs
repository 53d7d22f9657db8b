//! When a player shows a renewed ticket on a seat that they have. A gate judges that seat by the last one that it saw.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{AT_ONCE, NEVER};

/// Nothing answers it, so it is shown again after this, and then at gaps that double.
const FIRST_GAP: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NewTicket {
    pub due: Duration,
    gap: Duration,
}

impl NewTicket {
    pub const NONE: NewTicket = NewTicket { due: NEVER, gap: FIRST_GAP };
    pub const UNSHOWN: NewTicket = NewTicket { due: AT_ONCE, gap: FIRST_GAP };

    /// Whether it is to be shown now, which is then taken to be done.
    pub fn take_due(&mut self, now: Duration) -> bool {
        let is_due = self.due <= now;
        if is_due {
            (self.due, self.gap) = (now + self.gap, 2 * self.gap);
        }
        is_due
    }
}
