//! The gates and directors that are calling for a leader. One that gets no answer calls every replica, so a
//! leader that is cut off from it can learn of it from a follower.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;

use crate::Address;

/// A little longer than the slowest of them takes to ask again.
const CALLING_FOR: Duration = Duration::from_millis(250);
/// A leader that has not heard a caller for this long does not hear what its followers do.
const UNHEARD_AFTER: Duration = Duration::from_millis(350);
/// Nobody calls a follower, so it cannot learn that its links are back. It only stops assuming that they are not.
const ASSUMED_CUT_OFF_FOR: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Callers {
    heard: BTreeMap<Address, Time>,
    cut_off_until: Time,
}

impl Callers {
    pub fn hear(&mut self, now: Time, caller: Address) {
        self.heard.insert(caller, now);
    }

    pub fn forget_old(&mut self, now: Time) {
        self.heard.retain(|_, heard| now.since(*heard) < UNHEARD_AFTER);
    }

    pub fn calling(&self, now: Time) -> Vec<Address> {
        self.heard.iter().filter(|&(_, &heard)| now.since(heard) < CALLING_FOR).map(|(&it, _)| it).collect()
    }

    pub fn misses_any(&self, theirs: &[Address]) -> bool {
        theirs.iter().any(|caller| !self.heard.contains_key(caller))
    }

    pub fn note_cut_off(&mut self, now: Time) {
        self.cut_off_until = now + ASSUMED_CUT_OFF_FOR;
    }

    /// Whether it was lately found to be cut off. If each replica misses somebody, this stops the lead going round.
    pub fn was_cut_off(&self, now: Time) -> bool {
        now < self.cut_off_until
    }
}
