//! Whether a replica's disk is nearly full.
//!
//! A log grows for as long as the object store is away, and cutting it is itself a write. If it took the last
//! byte, it could not be cut when the store came back. So every replica keeps a reserve.
//!
//! A minority that is down to its reserve is sent snapshots, and no entries. A group whose majority is logs little but
//! what lets it be cut: bare seals, which age its entries, for as long as the archive keeps up with them.

use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};

use super::Consensus;
use crate::Outbox;
use crate::log::Job;
use crate::protocol::address::ReplicaId;
use crate::protocol::control::ClusterState;
use crate::protocol::message::PeerMessage;
use crate::timeouts::QUORUM_PATIENCE;

/// How far beyond the archive a group seals in its reserve. A sound archive is a few seconds behind.
const TICKS_IN_RESERVE: u64 = 10 * TICKS_PER_SECOND;
const MEASURE_EVERY: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub enum Space {
    #[default]
    Ample,
    /// Each write reports how full the disk is. A group that has stopped writes nothing, so it measures the disk on a
    /// timer.
    NearlyFull { measure_at: Time },
}

impl Space {
    pub fn is_nearly_full(&self) -> bool {
        matches!(self, Space::NearlyFull { .. })
    }

    pub fn note(&mut self, now: Time, is_nearly_full: bool) {
        *self =
            if is_nearly_full { Space::NearlyFull { measure_at: now + MEASURE_EVERY } } else { Space::Ample };
    }

    pub fn wake(&mut self, now: Time, out: &mut Outbox<Job>) {
        if let Space::NearlyFull { measure_at } = self
            && now >= *measure_at
        {
            *measure_at = Time::NEVER;
            out.begin(Job::Measure);
        }
    }
}

impl Consensus {
    /// For a leader: whether a commit would need a disk that is nearly full.
    pub fn lacks_space(&self, now: Time) -> bool {
        let is_any_short =
            self.space.is_nearly_full() || self.raft.others().any(|other| self.is_short(other));
        is_any_short && self.term_led().is_some() && !self.has_room_in_a_majority(now)
    }

    /// For a leader: the last tick that there is room to seal.
    pub fn has_room_through(&self, now: Time, cluster_state: Option<&ClusterState>) -> Tick {
        match cluster_state.filter(|_| self.lacks_space(now)) {
            Some(cluster_state) => cluster_state.kept.tick.min(cluster_state.archived) + TICKS_IN_RESERVE,
            None => Tick(u64::MAX),
        }
    }

    /// Whether this replica should leave the lead to those who have room.
    pub(super) fn is_short_alone(&self) -> bool {
        let with_room = self.raft.others().filter(|&other| !self.is_short(other)).count();
        self.space.is_nearly_full() && 2 * with_room > self.layout.replicas.into()
    }

    /// Takes the entries out of an append to a follower that is down to its reserve, unless commits need it. What is left is
    /// an append that Raft might have sent, so the leader still learns where that log ends, and sends a snapshot once it has
    /// cut its own beyond there.
    pub(super) fn spare_disk_of(&self, now: Time, follower: ReplicaId, message: &mut PeerMessage) {
        if let PeerMessage::Raft(message) = message
            && self.is_short(follower)
            && self.election.peers[follower.index()].recovered
            && self.has_room_in_a_majority(now)
        {
            message.entries.clear();
        }
    }

    fn is_short(&self, other: ReplicaId) -> bool {
        self.election.peers[other.index()].fitness.is_some_and(|it| it.is_nearly_full)
    }

    fn has_room_in_a_majority(&self, now: Time) -> bool {
        let is_able =
            |&other: &ReplicaId| !self.is_short(other) && self.has_answered(now, other, QUORUM_PATIENCE);
        let able = self.raft.others().filter(is_able).count() + usize::from(!self.space.is_nearly_full());
        2 * able > self.layout.replicas.into()
    }
}
