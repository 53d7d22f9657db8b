//! Delays the old leader's messages during an election.
//!
//! A leader that is slow but alive goes on sending. Each of its messages would turn a candidate back into a follower,
//! and each entry could leave a voter with a longer log than its candidate's. To Raft the delay is like any in the
//! network, so it cannot harm safety.

use std::time::Duration;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::PeerEnvelope;
use quayside_wire::Time;

/// Long enough for a round trip between two healthy followers, and for the candidate's sync.
const HOLD_OFF: Duration = Duration::from_millis(20);
/// Several times what a leader sends in that time. Any more are dropped, as a network might drop them.
const MOST_MESSAGES: usize = 64;

#[derive(Debug, Default)]
pub struct HoldOff {
    /// Whose messages wait, and until when.
    until: Option<(ReplicaId, Time)>,
    messages: Vec<(ReplicaId, PeerEnvelope)>,
}

impl HoldOff {
    pub fn begin(&mut self, now: Time, leader: ReplicaId) {
        self.until = Some((leader, now + HOLD_OFF));
    }

    /// Gives the message back, unless it must wait.
    pub fn screen(&mut self, from: ReplicaId, envelope: PeerEnvelope) -> Option<PeerEnvelope> {
        if self.until.is_none_or(|(leader, _)| leader != from) {
            return Some(envelope);
        }
        if self.messages.len() < MOST_MESSAGES {
            self.messages.push((from, envelope));
        }
        None
    }

    pub fn ends_at(&self) -> Time {
        self.until.map_or(Time::NEVER, |(_, until)| until)
    }

    /// Releases the delayed messages, once the delay is over.
    pub fn lift(&mut self, now: Time) -> Vec<(ReplicaId, PeerEnvelope)> {
        match self.until.take_if(|(_, until)| now >= *until) {
            Some(_) => std::mem::take(&mut self.messages),
            None => Vec::new(),
        }
    }
}
