//! Every replica tells the followers what it has synced, so that they learn of a commit before their leader does.
//!
//! Lanes get their seals from followers. In plain Raft a seal crosses the leader's machine three times on its way
//! to them: out, back as an acknowledgement, and out again as a commit. A leader that is slow for a moment then
//! costs three delays, and this way one. The leader's own sync begins a hop before a follower's, so its word arrives just as
//! that ends: in a group of three a follower then knows of the commit with no further hop.
//!
//! The rule is the leader's own: an entry is committed once a majority have synced it in the term in which it was made.
//! An acknowledgement of an earlier term is of another leader's log, and says nothing about this one's.

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::{LogEnd, PeerEnvelope, PeerMessage};
use raft::eraftpb::{self, MessageType};

use super::{RaftNode, RaftRole, convert};

/// What each replica has last acknowledged, and in which term. Our own entry is what we last told the others.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Acknowledged(Vec<LogEnd>);

impl Acknowledged {
    pub fn new(replicas: u8) -> Acknowledged {
        Acknowledged(vec![LogEnd::default(); replicas.into()])
    }

    /// Records an acknowledgement, and returns whether it is a new one.
    pub fn hear(&mut self, from: ReplicaId, held: LogEnd) -> bool {
        let known = &mut self.0[from.index()];
        std::mem::replace(known, held.max(*known)) < held
    }

    /// A new incarnation may not hold what the last one did.
    pub fn forget(&mut self, restarted: ReplicaId) {
        self.0[restarted.index()] = LogEnd::default();
    }

    /// The last index that a majority hold, but no more than `own`: a follower knows the term only of entries that it
    /// has itself.
    pub fn by_a_majority(&self, term: u64, me: ReplicaId, own: u64) -> u64 {
        self.held_by_a_majority(term, me, own).min(own)
    }

    /// The last index that a majority have in `term`, given that `me` has `own`.
    pub fn held_by_a_majority(&self, term: u64, me: ReplicaId, own: u64) -> u64 {
        let index = |(nth, held): (usize, &LogEnd)| match nth == me.index() {
            true => own,
            false if held.term == term => held.index,
            false => 0,
        };
        let mut indices: Vec<_> = self.0.iter().enumerate().map(index).collect();
        indices.sort_unstable();
        indices[(indices.len() - 1) / 2]
    }
}

impl RaftNode {
    /// If `promise` acknowledges new entries to the leader, the same for the other followers. It must wait for
    /// the same sync.
    pub(super) fn copy_to_followers(&mut self, promise: &eraftpb::Message) -> Vec<(ReplicaId, PeerEnvelope)> {
        let held = LogEnd { term: promise.term, index: promise.index };
        let acknowledges = promise.msg_type == MessageType::MsgAppendResponse && !promise.reject;
        if !acknowledges || !self.acknowledged.hear(self.me, held) {
            return Vec::new();
        }
        let followers = self.others().filter(|&other| convert::raft_id(other) != promise.to);
        followers.filter_map(|follower| self.promise(follower, PeerMessage::Acknowledged(held))).collect()
    }

    /// Tells the followers how much of its log a leader has on its disk. Call it after a sync.
    pub(super) fn acknowledge_as_leader(&mut self) {
        let held = LogEnd { term: self.term(), index: self.node.raft.raft_log.persisted };
        if self.role() == RaftRole::Leader && self.acknowledged.hear(self.me, held) {
            let promises =
                self.others().filter_map(|other| self.promise(other, PeerMessage::Acknowledged(held)));
            self.outgoing.extend(Vec::from_iter(promises));
        }
    }

    pub(super) fn commit_among_followers(&mut self) {
        if self.role() == RaftRole::Follower && self.is_trusted() {
            let raft = &mut self.node.raft;
            let (term, own) = (raft.term, raft.raft_log.persisted);
            // This does nothing unless our entry there is of that term, and so the one that the others have.
            raft.raft_log.maybe_commit(self.acknowledged.by_a_majority(term, self.me, own), term);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_present_incarnations_and_the_present_term_make_a_majority() {
        let (me, mut of_five) = (ReplicaId(0), Acknowledged::new(5));
        of_five.hear(me, LogEnd { term: 3, index: 99 });
        of_five.hear(ReplicaId(1), LogEnd { term: 3, index: 20 });
        of_five.hear(ReplicaId(2), LogEnd { term: 2, index: 50 });
        assert_eq!(of_five.by_a_majority(3, me, 30), 0);

        of_five.hear(ReplicaId(3), LogEnd { term: 3, index: 25 });
        assert_eq!([30, 10].map(|own| of_five.by_a_majority(3, me, own)), [20, 10]);
        of_five.forget(ReplicaId(1));
        assert_eq!(of_five.by_a_majority(3, me, 30), 0);
    }
}
