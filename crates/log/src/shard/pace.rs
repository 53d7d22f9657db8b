//! Whether a leader's machine is too slow for its share of a wake. That share is a count of inputs, and nothing that a wake
//! has made leaves before it ends. So on such a machine a share is begun only when no seal would wait too long for it (P4).

use std::time::Duration;

use quayside_cluster::timeouts::SEAL_WAITS_FOR;
use quayside_wire::{TICK, Time};

/// A share takes a sound machine four to seven milliseconds. A seal has time for a few wakes of up to this.
const SLOW_WAKE: Duration = Duration::from_millis(20);
/// A slow machine is given less in a wake, so only a much shorter one shows that it is slow no more.
const QUICK_WAKE: Duration = Duration::from_millis(10);
/// Unless the next share is quick, or it catches up.
const BELIEVED_FOR: Duration = Duration::from_millis(200);
/// From when a seal is due. Any longer, and its tick is sure to be late.
const SEAL_CAN_WAIT: Duration = Duration::from_millis(80);

#[derive(Debug, Default)]
pub struct Pace {
    /// When the last wake began, if it decided or answered its share and left some over.
    full_wake: Option<Time>,
    /// The wake before this one did.
    follows_a_share: bool,
    /// What the last share took.
    took: Duration,
    /// In this wake, and when the last wake ended that had.
    has_worked: bool,
    rests_since: Time,
    slow_until: Time,
    /// It was already believed to be slow when its last share ended.
    is_confirmed: bool,
    /// It has yet to time a share of its own.
    is_presumed: bool,
}

impl Pace {
    pub fn begin_wake(&mut self, now: Time) {
        self.follows_a_share = self.full_wake.is_some();
        if std::mem::take(&mut self.has_worked) {
            self.rests_since = now;
            // Answers may take all of its turns for a while, and those are not timed.
            if self.stays_slow(now) {
                self.slow_until = now + BELIEVED_FOR;
            }
        }
        if let Some(began) = self.full_wake.take() {
            (self.is_confirmed, self.is_presumed) = (self.is_slow(now), false);
            self.took = now.since(began);
            let limit = if self.is_confirmed { QUICK_WAKE } else { SLOW_WAKE };
            self.slow_until = if self.took > limit { now + BELIEVED_FOR } else { now };
        }
    }

    /// A new leader is sent all that its predecessor left unanswered. If that was overloaded, the first seals cannot wait
    /// until this one has found out that it is too. Its first share settles it.
    pub fn presume_slow(&mut self, now: Time) {
        (self.slow_until, self.is_confirmed) = (now + BELIEVED_FOR, false);
        (self.took, self.rests_since, self.is_presumed) = (TICK, now, true);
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

    /// Whether a share of inputs may be begun, if the first seal that has not left is `due` then. A leader that stays slow does one
    /// thing in a wake, and answers go first. One that may only have stalled has the more to catch up with.
    pub fn may_decide(&self, now: Time, due: Time, has_answers: bool) -> bool {
        match self.is_slow(now) && (self.is_confirmed || self.is_presumed) {
            true => !has_answers && self.fits(now, due, SEAL_WAITS_FOR),
            false => !self.is_slow(now) || self.fits(now, due, SEAL_CAN_WAIT),
        }
    }

    /// The same for a share of answers.
    pub fn may_answer(&self, now: Time, due: Time) -> bool {
        !self.is_slow(now) || (!self.has_worked && self.fits(now, due, SEAL_WAITS_FOR))
    }

    /// A slow disk always has some seal under way, so none is waited for longer than a share or two would take.
    fn fits(&self, now: Time, due: Time, slack: Duration) -> bool {
        let longest_rest = self.took * (1 + u32::from(self.is_confirmed));
        now < due || now + self.took <= due + slack || now >= due.max(self.rests_since) + longest_rest
    }

    /// This wake has decided or answered some inputs.
    pub fn note_work(&mut self) {
        self.has_worked = true;
    }

    /// When the wake that began `now` will end, by the last share.
    pub fn end_of_wake(&self, now: Time) -> Time {
        if self.is_being_timed() && self.is_slow(now) { now + self.took } else { now }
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
        let verdicts = after(false, [25, 4, 25, 15, 4]);
        assert_eq!(verdicts, [(true, false), (false, false), (true, false), (true, true), (false, false)]);
    }

    #[test]
    fn a_slow_leader_begins_no_share_that_a_seal_would_wait_for_unless_that_takes_as_long_as_two() {
        let (mut pace, mut now, ms) = (Pace::default(), Time(1 << 40), Duration::from_millis);
        for _ in 0..2 {
            pace.note_work();
            pace.note_full_wake(now);
            now = now + ms(35);
            pace.begin_wake(now);
        }
        let due = now + ms(5);
        assert_eq!(
            [4, 6, 74, 75].map(|it| pace.may_decide(now + ms(it), due, false)),
            [true, false, false, true]
        );
        assert!(!pace.may_decide(now, due, true), "it would decide and answer in one wake");
    }

    #[test]
    fn a_leader_that_has_caught_up_is_no_longer_taken_for_slow() {
        let (mut pace, mut now) = (Pace::default(), Time(1 << 40));
        pace.note_full_wake(now);
        let is_slow = [25, 1].map(|ms| {
            now = now + Duration::from_millis(ms);
            pace.begin_wake(now);
            pace.note_caught_up();
            pace.is_slow(now)
        });
        assert_eq!(is_slow, [true, false]);
    }

    #[test]
    fn the_successor_of_an_overloaded_leader_is_judged_by_its_own_first_share() {
        assert_eq!([after(true, [4]), after(true, [25])], [[(false, false)], [(true, true)]]);
    }
}
