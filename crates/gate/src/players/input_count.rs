//! How a partner knows roughly how many inputs a player has made.
//!
//! A provisional scene says which input it has had, and a body's record holds only the low bits of that number. A partner is sent
//! few inputs, or none for minutes. So from the first on it follows the count in the records, and until then it sends no such scene.

use std::time::Duration;

use quayside_cluster::protocol::delta::Notes;
use quayside_wire::{Record, Time};
use quayside_world::InputNumber;

/// The low bits allow for 2,047 more, and a gate takes 120 a second and a burst of 600.
const HOLDS_FOR: Duration = Duration::from_secs(9);

#[derive(Debug, Default)]
pub struct InputCount {
    /// The highest number that this gate had been sent, when it last looked.
    sent: Option<InputNumber>,
    near: InputNumber,
    holds_until: Time,
    looked: Time,
}

impl InputCount {
    /// Returns whether [`InputCount::near`] can be relied on.
    pub fn review(&mut self, now: Time, sent: InputNumber) -> bool {
        let looked = std::mem::replace(&mut self.looked, now);
        if self.sent.replace(sent).is_some_and(|before| before < sent) {
            (self.near, self.holds_until) = (sent, looked + HOLDS_FOR);
        }
        now < self.holds_until
    }

    /// Now and then it looks for the player's `own` record.
    pub fn follow(&mut self, now: Time, sent: InputNumber, own: impl FnOnce() -> Option<Record>) {
        if self.review(now, sent)
            && self.holds_until < now + HOLDS_FOR / 2
            && let Some(own) = own()
        {
            (self.near, self.holds_until) = (own.last_input(self.near), now + HOLDS_FOR);
        }
    }

    pub fn near(&self) -> InputNumber {
        self.near
    }
}

#[cfg(test)]
mod tests {
    use quayside_world::{Body, BodyId, Intent, Place};

    use super::*;

    #[test]
    fn one_copied_input_is_enough_to_follow_an_hour_of_them_and_nothing_is_guessed_without() {
        let at = |second: u32| Time(u64::from(second) * 1_000_000);
        let record = |second: u32| {
            let (place, last) = (Place::from_metres(1.0, 1.0), InputNumber(50_000 + 60 * second));
            Record::provisional(&Body::carried_over(BodyId(1), place, 0, Intent::default(), last))
        };
        let mut count = InputCount::default();
        for second in 1..3_600 {
            let sent = InputNumber(if second < 10 { 0 } else { 50_600 });
            count.follow(at(second), sent, || Some(record(second)));
            assert_eq!(count.review(at(second), sent), second >= 10);
            assert!(second < 10 || record(second).last_input(count.near()).0 == 50_000 + 60 * second);
        }
        assert!(!count.review(at(3_600) + HOLDS_FOR, InputNumber(50_600)), "no record has come since");
    }
}
