//! Whether a leader's machine is too slow for its share of a wake. That share is a count of inputs, and nothing that a wake
//! has made leaves before it ends. So on such a machine a seal must neither share its wake nor wait for more inputs (P4).

use std::time::Duration;

use quayside_wire::Time;

/// A share takes a sound machine about four milliseconds.
const SLOW_WAKE: Duration = Duration::from_millis(10);
/// Unless the next share is quick.
const BELIEVED_FOR: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct Pace {
    /// When the last wake began, if it decided or answered its share and left some over.
    full_wake: Option<Time>,
    slow_until: Time,
    presumed_slow_until: Time,
}

impl Pace {
    pub fn begin_wake(&mut self, now: Time) {
        if let Some(began) = self.full_wake.take() {
            self.slow_until = if now.since(began) > SLOW_WAKE { now + BELIEVED_FOR } else { now };
        }
    }

    /// A new leader is sent all that its predecessor left unanswered. If that was overloaded, the first seals cannot wait
    /// until this one has found out that it is too.
    pub fn presume_slow(&mut self, now: Time) {
        self.presumed_slow_until = now + BELIEVED_FOR;
    }

    pub fn note_full_wake(&mut self, began: Time) {
        self.full_wake = Some(began);
    }

    /// Then the next wake must come at once.
    pub fn is_being_timed(&self) -> bool {
        self.full_wake.is_some()
    }

    pub fn is_slow(&self, now: Time) -> bool {
        now < self.slow_until.max(self.presumed_slow_until)
    }
}
