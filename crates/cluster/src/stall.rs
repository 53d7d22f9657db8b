//! Tells a process that is kept from running from one that only waits for others.

use std::time::Duration;

use quayside_wire::Time;

/// A busy but healthy machine wakes a process this late now and then.
const FORGIVEN: Duration = Duration::from_millis(15);

/// Measures how late a part is woken.
#[derive(Debug, Default)]
pub struct StallMeter {
    due: Option<Time>,
}

impl StallMeter {
    /// At the end of a wake: when the next is wanted.
    pub fn expect(&mut self, now: Time, next_wake: Time) {
        self.due = Some(next_wake.max(now));
    }

    /// At the start of a wake: how much of the wait was a stall.
    pub fn woken(&mut self, now: Time) -> Duration {
        self.due.take().map_or(Duration::ZERO, |due| now.since(due).saturating_sub(FORGIVEN))
    }
}

/// Time lost lately. It fades, so one hiccup is forgotten and a string of them is not.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trouble {
    lost: Duration,
    at: Time,
}

impl Trouble {
    /// A process on a tenth of a core gets here in under half a second, and one that loses a fifth of its
    /// time gets here in the end.
    const GRAVE: Duration = Duration::from_millis(200);
    /// One long stall weighs no more than this, so that a process that was paused is soon of use again.
    const MOST: Duration = Duration::from_millis(1000);
    const FADES_IN: Duration = Duration::from_millis(1500);

    pub fn add(&mut self, now: Time, lost: Duration) {
        *self = Trouble { lost: (self.level(now) + lost.min(Self::MOST)).min(Self::MOST), at: now };
    }

    pub fn level(self, now: Time) -> Duration {
        let kept = Self::FADES_IN.as_secs_f64() / (Self::FADES_IN + now.since(self.at)).as_secs_f64();
        self.lost.mul_f64(kept)
    }

    pub fn is_grave(self, now: Time) -> bool {
        self.level(now) >= Self::GRAVE
    }
}
