//! Raft sends a follower all that it lacks as fast as the disk can read it. Here those appends wait for their turn.

use std::collections::VecDeque;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{PeerEnvelope, PeerMessage, RaftKind, RaftMessage};
use quayside_cluster::timeouts::QUORUM_PATIENCE;
use quayside_wire::Time;

use super::{PIECE, PIECE_PATIENCE};
use crate::Consensus;

/// What a leader has yet to send its followers.
#[derive(Debug)]
pub struct Arrears {
    by_follower: Vec<Owed>,
    /// The last commit, and since when a later entry has been waiting for its own.
    commit: (u64, Time),
}

#[derive(Debug, Default)]
struct Owed {
    /// No more than Raft lets be in flight.
    appends: VecDeque<PeerEnvelope>,
    /// The bytes that a follower which is level has been sent while these waited, and this one has not.
    credit: usize,
    /// What has been sent beyond that, and is not acknowledged.
    extra: Piece,
}

#[derive(Debug, Default)]
struct Piece {
    bytes: usize,
    last_entry: u64,
    sent: Time,
}

fn append_in(envelope: &PeerEnvelope) -> Option<&RaftMessage> {
    let PeerMessage::Raft(message) = &envelope.message else { return None };
    (message.kind == RaftKind::Append).then_some(message)
}

impl Owed {
    fn take_due(&mut self, now: Time, matched: u64) -> Option<PeerEnvelope> {
        let append = append_in(self.appends.front()?)?;
        let bytes = append.entries.iter().map(|entry| entry.data.len()).sum();
        if matched >= self.extra.last_entry || now.since(self.extra.sent) > PIECE_PATIENCE {
            self.extra = Piece::default();
        }
        if self.extra.bytes < PIECE {
            let last_entry = append.index + append.entries.len() as u64;
            self.extra = Piece { bytes: self.extra.bytes + bytes, last_entry, sent: now };
        } else {
            self.credit = self.credit.checked_sub(bytes)?;
        }
        self.appends.pop_front()
    }
}

impl Arrears {
    pub fn new(replicas: u8) -> Arrears {
        Arrears { by_follower: (0..replicas).map(|_| Owed::default()).collect(), commit: Default::default() }
    }

    pub fn note_proposal(&mut self, bytes: usize) {
        for owed in &mut self.by_follower {
            owed.credit = if owed.appends.is_empty() { 0 } else { owed.credit + bytes };
        }
    }

    /// Gives the message back, unless it must wait.
    pub fn screen(&mut self, to: ReplicaId, envelope: PeerEnvelope) -> Option<PeerEnvelope> {
        let (Some(append), owed) = (append_in(&envelope), &mut self.by_follower[to.index()]) else {
            return Some(envelope);
        };
        let is_old = append.index < append.commit && !append.entries.is_empty();
        if !is_old && owed.appends.is_empty() {
            return Some(envelope);
        }
        // One with no entry only tells of a commit, as the next heartbeat will.
        if !append.entries.is_empty() {
            owed.appends.push_back(envelope);
        }
        None
    }

    /// Takes note of a follower's answer, and returns whether to keep it from Raft. That would take the answer to a heartbeat
    /// for a sign that the appends which wait here were lost, and make more.
    pub fn hides(&mut self, from: ReplicaId, answer: &RaftMessage) -> bool {
        let owed = &mut self.by_follower[from.index()];
        if answer.kind == RaftKind::AppendResponse && answer.reject {
            *owed = Owed::default();
        }
        answer.kind == RaftKind::HeartbeatResponse && !owed.appends.is_empty()
    }
}

impl Consensus {
    /// The appends whose turn has come. While nothing is being committed there is no show to spare, and it may be waiting for
    /// this very follower, so all go.
    pub(crate) fn take_arrears(&mut self, now: Time) -> Vec<(ReplicaId, PeerEnvelope)> {
        let (term, commit, mut due) = (self.term_led(), self.raft.committed(), Vec::new());
        if term.is_none() || commit != self.arrears.commit.0 || commit == self.raft.last().index {
            self.arrears.commit = (commit, now);
        }
        let is_stuck = now.since(self.arrears.commit.1) > QUORUM_PATIENCE;
        for follower in self.raft.others() {
            let owed = &mut self.arrears.by_follower[follower.index()];
            let is_stale = |it: &mut PeerEnvelope| {
                it.vector != self.raft.recovery().vector() || append_in(it).map(|it| it.term) != term
            };
            while owed.appends.pop_front_if(is_stale).is_some() {}
            let next = || match is_stuck {
                true => owed.appends.pop_front(),
                false => owed.take_due(now, self.raft.matched(follower)),
            };
            due.extend(std::iter::from_fn(next).map(|envelope| (follower, envelope)));
        }
        due
    }
}
