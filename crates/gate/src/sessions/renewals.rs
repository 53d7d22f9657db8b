//! Tells the control group of a ticket that a session has shown since it began, if that bears on its passes or its rewards.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{Renewal, SessionRequest};
use quayside_wire::Time;

use crate::Out;
use crate::connections::Pass;

const TELL_EVERY: Duration = Duration::from_millis(200);
/// Each may cost the leader a signature.
const TOLD_AT_ONCE: usize = 64;
/// Beyond these the control group has long been away. A reward that is not told is claimed when its ticket is next shown.
const MOST_SESSIONS: usize = 1 << 14;
const MOST_OF_A_SESSION: usize = 8;

#[derive(Debug, Default)]
pub struct Renewals {
    /// Oldest first. Only the first of each is told, so that they take effect in order.
    untold: BTreeMap<SessionKey, VecDeque<Renewal>>,
    next_telling: Time,
}

impl Renewals {
    pub fn note(&mut self, now: Time, session: SessionKey, pass: &Pass) {
        if self.untold.len() < MOST_SESSIONS || self.untold.contains_key(&session) {
            let untold = self.untold.entry(session).or_default();
            untold.truncate(MOST_OF_A_SESSION - 1);
            // An answer names one by its time.
            let shown = untold.back().map_or(now, |last| now.max(last.shown + Duration::from_micros(1)));
            untold.push_back(Renewal { session, shown, ticket: pass.token.clone() });
        }
    }

    pub fn hear_answer(&mut self, session: SessionKey, shown: Time) {
        let Some(untold) = self.untold.get_mut(&session) else { return };
        untold.pop_front_if(|first| first.shown == shown);
        if untold.is_empty() {
            self.untold.remove(&session);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.untold.is_empty()
    }

    pub fn next_wake(&self) -> Time {
        if self.is_empty() { Time::NEVER } else { self.next_telling }
    }

    pub fn tell(&mut self, now: Time, layout: Layout, out: &mut Out) {
        if now >= self.next_wake() {
            self.next_telling = now + TELL_EVERY;
            let renewals =
                self.untold.values().filter_map(VecDeque::front).take(TOLD_AT_ONCE).cloned().collect();
            let request = SessionRequest { renewals, ..SessionRequest::default() };
            layout.replicas_of(Group::Control).for_each(|replica| out.send(replica, request.clone()));
        }
    }
}
