//! Measures stalls: time in which a process had work to do and was kept from running, as opposed to waiting for
//! others.

use std::time::Duration;

use quayside_wire::Time;

/// A busy but healthy machine wakes a process this late now and then, so this much is no stall.
const FORGIVEN: Duration = Duration::from_millis(15);

/// After a stall, a part is woken this often for a while. An idle one would otherwise sleep through most of
/// the time that it is kept from running, and pass for healthy.
const PROBE_EVERY: Duration = Duration::from_millis(10);
const PROBE_FOR: Duration = Duration::from_secs(1);

/// Measures how late a part is woken.
#[derive(Debug, Default)]
pub struct StallMeter {
    /// When the last wake began.
    began: Time,
    due: Option<Time>,
    probe_until: Time,
}

impl StallMeter {
    /// At the end of a wake: when the next is wanted. Returns when to ask for it.
    pub fn expect(&mut self, now: Time, wanted: Time) -> Time {
        let due = if now < self.probe_until { wanted.min(now + PROBE_EVERY) } else { wanted };
        *self.due.insert(due.max(now))
    }

    /// Time that the last wake spent on its own work is no stall.
    pub fn excuse(&mut self, worked: Duration) {
        self.due = self.due.map(|due| due.max(self.began + worked));
    }

    /// At the start of a wake: how much of the wait was a stall.
    pub fn woken(&mut self, now: Time) -> Duration {
        self.began = now;
        let stall = self.due.take().map_or(Duration::ZERO, |due| now.since(due).saturating_sub(FORGIVEN));
        if !stall.is_zero() {
            self.probe_until = now + PROBE_FOR;
        }
        stall
    }
}

/// Time lost lately. It fades, so one hiccup is forgotten and a string of them is not.
#[derive(Clone, Copy, Debug, Default)]
pub struct Trouble {
    lost: Duration,
    at: Time,
}

impl Trouble {
    /// The level at which a process counts as unhealthy. One on a tenth of a core gets here in under half a second,
    /// and one that loses a fifth of its time gets here in the end.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_process_on_a_tenth_of_a_core_does_not_pass_for_healthy() {
        let (mut meter, mut trouble, mut now) = (StallMeter::default(), Trouble::default(), Time(0));
        while now < Time(10_000_000) {
            // It wants to wake every 150 ms, and runs for the first tenth of every 100.
            let due = meter.expect(now, now + Duration::from_millis(150)).0;
            now = Time(if due % 100_000 < 10_000 { due } else { due.next_multiple_of(100_000) });
            trouble.add(now, meter.woken(now));
            assert!(now < Time(1_000_000) || trouble.is_grave(now), "{now:?}");
        }
    }
}
