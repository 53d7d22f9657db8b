//! Whether a leader's machine is too slow for its share of a wake. That share is a count of inputs, and nothing that a wake
//! has made leaves before it ends. So on such a machine a seal must neither share its wake nor wait for more inputs (P4).

use std::time::Duration;

use quayside_wire::Time;

/// A share takes a sound machine about four milliseconds.
const SLOW_WAKE: Duration = Duration::from_millis(10);
/// Unless the next share is quick, or it catches up.
const BELIEVED_FOR: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct Pace {
    /// When the last wake began, if it decided or answered its share and left some over.
    full_wake: Option<Time>,
    /// The wake before this one did.
    follows_a_share: bool,
    slow_until: Time,
    /// It was already believed to be slow when its last share ended.
    is_confirmed: bool,
}

impl Pace {
    pub fn begin_wake(&mut self, now: Time) {
        self.follows_a_share = self.full_wake.is_some();
        if let Some(began) = self.full_wake.take() {
            self.is_confirmed = self.is_slow(now);
            self.slow_until = if now.since(began) > SLOW_WAKE { now + BELIEVED_FOR } else { now };
        }
    }

    /// A new leader is sent all that its predecessor left unanswered. If that was overloaded, the first seals cannot wait
    /// until this one has found out that it is too. Its first share settles it.
    pub fn presume_slow(&mut self, now: Time) {
        (self.slow_until, self.is_confirmed) = (now + BELIEVED_FOR, false);
    }

    /// Nothing waits to be decided. A machine that is too slow never gets there, so its last slow share had only met a stall.
    pub fn note_caught_up(&mut self) {
        if !self.follows_a_share {
            self.slow_until = Time::default();
        }
    }

    pub fn note_full_wake(&mut self, began: Time) {
        self.full_wake = Some(began);
    }

    /// Then the next wake must come at once.
    pub fn is_being_timed(&self) -> bool {
        self.full_wake.is_some()
    }

    pub fn is_slow(&self, now: Time) -> bool {
        now < self.slow_until
    }

    /// One slow share may only have met a stall, after which there is the more to catch up with. A slow machine has no others.
    pub fn stays_slow(&self, now: Time) -> bool {
        self.is_confirmed && self.is_slow(now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After each share of so many milliseconds: whether the leader is slow, and whether it stays so.
    fn after<const N: usize>(is_presumed_slow: bool, shares_ms: [u64; N]) -> [(bool, bool); N] {
        let (mut pace, mut now) = (Pace::default(), Time(1 << 40));
        if is_presumed_slow {
            pace.presume_slow(now);
            assert!(pace.is_slow(now) && !pace.stays_slow(now));
        }
        shares_ms.map(|ms| {
            pace.note_full_wake(now);
            now = now + Duration::from_millis(ms);
            pace.begin_wake(now);
            (pace.is_slow(now), pace.stays_slow(now))
        })
    }

    #[test]
    fn a_leader_stays_slow_only_after_two_slow_shares_running() {
        let verdicts = after(false, [20, 4, 20, 20, 4]);
        assert_eq!(verdicts, [(true, false), (false, false), (true, false), (true, true), (false, false)]);
    }

    #[test]
    fn a_leader_that_has_caught_up_is_no_longer_taken_for_slow() {
        let (mut pace, mut now) = (Pace::default(), Time(1 << 40));
        pace.note_full_wake(now);
        let is_slow = [20, 1].map(|ms| {
            now = now + Duration::from_millis(ms);
            pace.begin_wake(now);
            pace.note_caught_up();
            pace.is_slow(now)
        });
        assert_eq!(is_slow, [true, false]);
    }

    #[test]
    fn the_successor_of_an_overloaded_leader_is_judged_by_its_own_first_share() {
        assert_eq!([after(true, [4]), after(true, [20])], [[(false, false)], [(true, true)]]);
    }
}
