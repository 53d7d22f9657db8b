//! When two replicas of three evict the third, so that either can restart while that is away (`docs/recovery.md`, rule 8).
//!
//! An evicted replica needs both of the others to come back. One that has died needs them anyway. One that is only paused or
//! cut off would not have, so mere silence is borne for much longer.

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::{Address, Event};
use quayside_wire::Time;

use crate::consensus::Consensus;

/// In this replica's heartbeats, so that its own pauses do not count: a third of a second, and ten seconds.
const REFUSING_FOR: u32 = 30;
const SILENT_FOR: u32 = 1000;
/// Two statuses.
const HEARD_WITHIN: u32 = 10;

/// How long another replica has said nothing.
#[derive(Clone, Copy, Debug, Default)]
pub struct Silence {
    heartbeats: u32,
    /// Meanwhile its machine has said that no such process runs there.
    is_refusing: bool,
}

impl Silence {
    fn means_death(self) -> bool {
        self.heartbeats >= if self.is_refusing { REFUSING_FOR } else { SILENT_FOR }
    }
}

impl Consensus {
    pub fn refused_by(&mut self, peer: Address) {
        if let Address::Log(group, other) = peer
            && group == self.group
        {
            self.election.peers[other.index()].silence.is_refusing = true;
        }
    }

    pub(super) fn missed(&self) -> Option<ReplicaId> {
        self.raft.others().find(|other| self.election.peers[other.index()].silence.means_death())
    }

    pub(super) fn news_of_the_missed(&mut self, now: Time) -> Option<Event> {
        let is_missed = |other: &ReplicaId| {
            self.election.peers[other.index()].silence.means_death()
                && self.raft.recovery().does_without(*other)
                && self.has_leader(now)
        };
        let misses = Vec::from_iter(self.raft.others().filter(is_missed));
        (std::mem::replace(&mut self.misses, misses.clone()) != misses).then_some(Event::Misses(misses))
    }

    /// Called in every heartbeat. Both must miss the third, or one broken link would keep it out.
    pub(super) fn watch_for_death(&mut self, now: Time) {
        for other in self.raft.others() {
            let silence = &mut self.election.peers[other.index()].silence;
            silence.heartbeats = silence.heartbeats.saturating_add(1);
        }
        let Some(missed) = self.missed() else { return };
        let agrees = |other: ReplicaId| {
            let peer = &self.election.peers[other.index()];
            peer.silence.heartbeats <= HEARD_WITHIN
                && peer.fitness.is_some_and(|it| it.misses == Some(missed))
        };
        if self.raft.others().any(agrees) {
            self.evict(now, missed);
        }
    }

    pub fn evict(&mut self, now: Time, other: ReplicaId) {
        if self.raft.evict(other) {
            self.election.peers[other.index()].fitness = None;
            self.tell_status(now);
        }
    }
}
