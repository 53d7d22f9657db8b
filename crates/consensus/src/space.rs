//! Whether a replica's disk is nearly full.
//!
//! A log grows for as long as the object store is away, and cutting it is itself a write. If it took the last
//! byte, it could not be cut when the store came back. So every replica keeps a reserve.
//!
//! A minority that is down to its reserve is sent snapshots, and no entries. A group whose majority is logs little but
//! what lets it be cut: bare seals, which age its entries, for as long as the archive keeps up with them.
//! And whatever a replica is sent, it takes no entry into the room that the cut itself needs.

use std::time::Duration;

use quayside_cluster::Outbox;
use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::entry::Entry;
use quayside_cluster::protocol::message::PeerMessage;
use quayside_cluster::timeouts::QUORUM_PATIENCE;
use quayside_wire::Time;
use quayside_world::{TICKS_PER_SECOND, Tick};

use super::Consensus;
use crate::{Job, Room};

/// How far beyond the archive a group seals in its reserve. A sound archive is a few seconds behind.
const TICKS_IN_RESERVE: u64 = 10 * TICKS_PER_SECOND;
const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// A follower has no more than this fraction of its room on the way to its disk, as other replicas may share that.
const ROOM_SHARED_BY: u64 = 4;

#[derive(Debug, Default)]
pub struct Space {
    room: Room,
    /// Each write reports how full the disk is. A replica that lacks room may write nothing, so it measures the disk on a
    /// timer.
    measure_at: Option<Time>,
}

impl Space {
    pub fn is_nearly_full(&self) -> bool {
        self.room.is_nearly_full
    }

    pub fn note(&mut self, now: Time, room: Room) {
        (self.room, self.measure_at) = (room, room.is_nearly_full.then_some(now + MEASURE_EVERY));
    }

    pub fn wake(&mut self, now: Time, out: &mut Outbox<impl From<Job>>) {
        if self.measure_at.is_some_and(|due| now >= due) {
            self.measure_at = Some(Time::NEVER);
            out.begin(Job::Measure.into());
        }
    }

    /// Drops the entries for which there is no room, behind `unsynced` ones of these lengths. What is left is a message that might have been
    /// sent, so its sender still learns where this log ends, and sends a snapshot once it has cut its own beyond there.
    pub fn trim(&mut self, now: Time, entries: &mut Vec<Entry>, unsynced: impl Iterator<Item = usize>) {
        let Room { bytes_for_entries: room, entry_overhead, .. } = self.room;
        let mut unsynced: u64 = unsynced.map(|bytes| bytes as u64 + entry_overhead).sum();
        let is_too_much = |entry: &Entry| {
            let most = if unsynced == 0 { room } else { room / ROOM_SHARED_BY };
            unsynced += entry.data.len() as u64 + entry_overhead;
            unsynced > most
        };
        if let Some(first) = entries.iter().position(is_too_much) {
            entries.truncate(first);
            self.measure_at.get_or_insert(now + MEASURE_EVERY);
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
