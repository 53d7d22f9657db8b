//! Seats whose sessions are over, and which wait to be told how they ended.
//!
//! A gate can see that a session is over: a steward has acted, a newer one has the body, or the body has gone. But its player
//! may have left through another gate just before, and a session has one ending. So the gate stops serving it at once, and
//! asks. Any control replica can tell, so that takes no leader.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::AskEndings;
use quayside_wire::Time;

use crate::Out;
use crate::connections::{Connections, Ending};
use crate::outgoing::SeatAttempt;

const ASK_EVERY: Duration = Duration::from_millis(50);

#[derive(Debug, Default)]
pub struct Untold {
    seats: BTreeMap<SessionKey, Vec<SeatAttempt>>,
    /// Those of them that the log has yet to end.
    demoted: BTreeSet<SessionKey>,
    next_question: Time,
}

impl Untold {
    pub fn unseat(&mut self, session: SessionKey, caller: SeatAttempt, connections: &mut Connections) {
        connections.end_seat(caller.outlet.connection, caller.seat, Ending::Untold);
        self.seats.entry(session).or_default().push(caller);
    }

    /// For a session whose ticket no longer allows the body that it has.
    pub fn demote(&mut self, session: SessionKey, caller: SeatAttempt, connections: &mut Connections) {
        self.unseat(session, caller, connections);
        self.demoted.insert(session);
    }

    /// Those of the session's seats that still wait.
    pub fn take(&mut self, session: SessionKey, connections: &Connections) -> Vec<SeatAttempt> {
        self.demoted.remove(&session);
        let mut seats = self.seats.remove(&session).unwrap_or_default();
        seats.retain(|&caller| connections.is_untold(caller));
        seats
    }

    pub fn wake(&mut self, now: Time, layout: Layout, connections: &Connections, out: &mut Out) {
        if now < self.next_wake() {
            return;
        }
        self.next_question = now + ASK_EVERY;
        self.seats.retain(|_, seats| {
            seats.retain(|&caller| connections.is_untold(caller));
            !seats.is_empty()
        });
        let sessions = Vec::from_iter(self.seats.keys().copied().take(AskEndings::MOST));
        self.demoted.retain(|session| self.seats.contains_key(session));
        let demoted = Vec::from_iter(sessions.iter().copied().filter(|it| self.demoted.contains(it)));
        for replica in layout.replicas_of(Group::Control).filter(|_| !sessions.is_empty()) {
            out.send(replica, AskEndings { sessions: sessions.clone(), demoted: demoted.clone() });
        }
    }

    pub fn next_wake(&self) -> Time {
        if self.seats.is_empty() { Time::NEVER } else { self.next_question }
    }
}
