//! When two replicas of three evict the third, so that either can restart while that is away (`docs/recovery.md`, rule 8).
//!
//! An evicted replica needs both of the others to come back. One that has died needs them anyway. One that is only paused or
//! cut off would not have, so mere silence is borne for much longer.
//!
//! And when four of five give the fifth up, if they may (rule 13). It then counts as a lost disk, so they always wait that long.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::Fitness;
use quayside_wire::Time;

use crate::Consensus;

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
    pub(super) fn means_death(self) -> bool {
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
        let dead = self.raft.others().find(|other| self.election.peers[other.index()].silence.means_death());
        dead.or_else(|| self.raft.others().find(|&other| self.is_excused(other)))
    }

    /// One that has just started takes another's word for how long the absence has lasted.
    pub(super) fn long_absent(&self) -> Option<ReplicaId> {
        let peers = &self.election.peers;
        self.raft.others().find(|&other| match peers[other.index()].silence.heartbeats {
            SILENT_FOR.. => true,
            REFUSING_FOR.. => self
                .raft
                .others()
                .any(|it| self.fresh_fitness(it).is_some_and(|it| it.gives_up == Some(other))),
            _ => false,
        })
    }

    pub(super) fn fresh_fitness(&self, other: ReplicaId) -> Option<Fitness> {
        let peer = &self.election.peers[other.index()];
        peer.fitness.filter(|_| peer.silence.heartbeats <= HEARD_WITHIN)
    }

    /// Called in every heartbeat. All the others must miss a replica, or one broken link would keep it out.
    pub(super) fn watch_for_death(&mut self, now: Time) {
        for other in self.raft.others() {
            let silence = &mut self.election.peers[other.index()].silence;
            silence.heartbeats = silence.heartbeats.saturating_add(1);
        }
        let all_agree = |&absent: &ReplicaId| {
            let mut present = self.raft.others().filter(|&other| other != absent);
            present.all(|other| self.fresh_fitness(other).is_some_and(|it| it.gives_up == Some(absent)))
        };
        self.give_up(now, self.long_absent().filter(all_agree));
        let Some(missed) = self.missed() else { return };
        let agrees = |other| self.fresh_fitness(other).is_some_and(|it| it.misses == Some(missed));
        let still_leads = self.leader() == Some(missed) && self.has_leader(now);
        if self.raft.others().any(agrees) && !still_leads {
            self.evict(now, missed);
        }
    }

    pub fn give_up(&mut self, now: Time, absent: Option<ReplicaId>) {
        if self.raft.give_up(absent) {
            self.tell_status(now);
        }
    }

    pub fn evict(&mut self, now: Time, other: ReplicaId) {
        if self.raft.evict(other) {
            self.election.peers[other.index()].fitness = None;
            self.tell_status(now);
        }
    }
}
