//! Finds out that a leader is cut off from a gate or a director.
//!
//! A *caller* is a gate or a director that has sent this replica something meant for the leader. One that gets no
//! answer tries every replica. Followers pass their callers on to the leader, which so learns of those that it cannot
//! hear. One that cannot hear a replica keeps hailing it (`quayside_cluster::hails`), and counts as one that the replica misses.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::last_heard::LastHeard;
use quayside_cluster::timeouts::{DEAF_AFTER, HAIL_BELIEVED_FOR};
use quayside_wire::Time;

/// A caller counts for this long after its last message: a little longer than the slowest takes to ask again.
const CALLING_FOR: Duration = Duration::from_millis(250);
/// A leader that has not heard one of its followers' callers for this long is probably cut off from that caller.
const UNHEARD_AFTER: Duration = Duration::from_millis(350);
/// How long a leader that was cut off is assumed still to be. Once it is a follower nobody calls it, so it cannot
/// learn that its links are back.
const ASSUMED_CUT_OFF_FOR: Duration = Duration::from_secs(60);

#[derive(Debug, Default)]
pub struct Callers {
    heard: LastHeard<Address>,
    hails: BTreeMap<Address, Hails>,
    cut_off_until: Time,
}

/// A caller's hails over one silence. Each was answered.
#[derive(Debug)]
struct Hails {
    silent_since: Time,
    /// By this replica's clock, so that those which piled up while it stalled show nothing.
    first: Time,
    last: Time,
}

impl Callers {
    pub fn hear(&mut self, now: Time, caller: Address) {
        self.heard.hear(now, caller);
    }

    pub fn hear_hail(&mut self, now: Time, caller: Address, silent_since: Time) {
        let first =
            self.hails.get(&caller).filter(|it| it.silent_since == silent_since).map_or(now, |it| it.first);
        self.hails.insert(caller, Hails { silent_since, first, last: now });
    }

    /// For how long a caller has had none of this replica's answers.
    fn deaf_for(&self, caller: &Address) -> Duration {
        self.hails.get(caller).map_or(Duration::ZERO, |hails| hails.last.since(hails.first))
    }

    pub fn forget_old(&mut self, now: Time) {
        self.hails.retain(|_, hails| now.since(hails.last) < HAIL_BELIEVED_FOR);
        self.heard.forget_the_silent(now, UNHEARD_AFTER);
    }

    /// Without those who may not hear this replica either, as they would gain nothing if it led.
    pub fn calling(&self, now: Time) -> Vec<Address> {
        self.heard.within(now, CALLING_FOR).filter(|caller| self.deaf_for(caller).is_zero()).collect()
    }

    pub fn misses_any(&self, theirs: &[Address]) -> bool {
        theirs.iter().any(|caller| !self.heard.knows(*caller) || self.deaf_for(caller) >= DEAF_AFTER)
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
