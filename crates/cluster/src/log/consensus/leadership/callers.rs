//! Finds out that a leader is cut off from a gate or a director.
//!
//! A *caller* is a gate or a director that has sent this replica something meant for the leader. One that gets no
//! answer tries every replica. Followers pass their callers on to the leader, which so learns of those that it cannot
//! hear.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;

use crate::Address;

/// A caller counts for this long after its last message: a little longer than the slowest takes to ask again.
const CALLING_FOR: Duration = Duration::from_millis(250);
/// A leader that has not heard one of its followers' callers for this long is probably cut off from that caller.
const UNHEARD_AFTER: Duration = Duration::from_millis(350);
/// How long a leader that was cut off is assumed still to be. Once it is a follower nobody calls it, so it cannot
/// learn that its links are back.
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

    /// Whether this replica was lately found to be cut off. It is then a poor successor, which keeps the lead from
    /// going round and round if each replica misses somebody.
    pub fn was_cut_off(&self, now: Time) -> bool {
        now < self.cut_off_until
    }
}
