//! Lets a replica of the log find out that a gate or a director cannot hear it.
//!
//! Silence alone shows nothing: a leader may be slow, or have nothing to say. So a replica that has been called and has
//! said nothing since is *hailed*, and it answers a hail at once. One that is hailed again and again over the same
//! silence knows that its answers are lost, and gives up the lead (`consensus::leadership::callers`).

use std::collections::BTreeMap;

use quayside_wire::Time;

use crate::protocol::message::Hail;
use crate::timeouts::{HAIL_AFTER, HAIL_EVERY, HAILED_FOR};
use crate::{Address, Outbox};

#[derive(Debug, Default)]
pub struct Hails(BTreeMap<Address, Silence>);

#[derive(Debug)]
struct Silence {
    since: Time,
    last_call: Time,
    next_hail: Time,
}

impl Hails {
    /// The replica has been sent something that is meant for its group's leader.
    pub fn call(&mut self, now: Time, replica: Address) {
        let first = Silence { since: now, last_call: now, next_hail: now + HAIL_AFTER };
        self.0.entry(replica).or_insert(first).last_call = now;
    }

    pub fn hear(&mut self, from: Address) {
        self.0.remove(&from);
    }

    pub fn wake<Job>(&mut self, now: Time, out: &mut Outbox<Job>) {
        self.0.retain(|_, silence| now < silence.last_call + HAILED_FOR);
        for (&replica, silence) in self.0.iter_mut().filter(|(_, silence)| now >= silence.next_hail) {
            silence.next_hail = now + HAIL_EVERY;
            out.send(replica, Hail { silent_since: silence.since });
        }
    }

    pub fn next_wake(&self) -> Time {
        self.0.values().map(|silence| silence.next_hail).min().unwrap_or(Time::NEVER)
    }
}
