//! What a replica tells spares of the others in its group, and how it lets go of one that is to be moved
//! (`quayside_cluster::repair`).

use std::collections::VecDeque;

use quayside_cluster::Event;
use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::message::Excuse;
use quayside_cluster::repair::Verdicts;
use quayside_wire::Time;

use crate::Consensus;

// All are in this replica's heartbeats, so that its own pauses do not count.
/// A follower lags if it has not acknowledged an entry 50 ms after its leader has synced that. A tick that needed it would
/// have no time left. It is measured end to end, so a slow disk, a slow line and a stall all count.
const LAGS_AFTER: usize = 5;
/// A second, in which a spare looks at least once.
const LAG_IS_TOLD_FOR: u32 = 100;
/// Five seconds: two of a spare's looks, when each waits for a machine that is off.
const EXCUSED_FOR: u32 = 500;

#[derive(Debug, Default)]
pub struct Judge {
    /// While this replica leads: how far its log was synced in each of the last heartbeats.
    synced: VecDeque<u64>,
    told: Verdicts,
}

/// For how many more heartbeats another replica counts as lagging, and as excused.
#[derive(Clone, Copy, Debug, Default)]
pub struct Marked {
    lagging: u32,
    excused: u32,
}

impl Consensus {
    pub fn excuse(&mut self, Excuse { replica, is_excused }: Excuse) {
        if let Some(peer) = self.election.peers.get_mut(replica.index()) {
            peer.marked.excused = if is_excused { EXCUSED_FOR } else { 0 };
        }
    }

    /// Whether it has lagged in the last second, and another follower has not. Then the fault is not this leader's.
    pub(super) fn is_a_laggard(&self, follower: ReplicaId) -> bool {
        let lags = |it: ReplicaId| self.election.peers[it.index()].marked.lagging > 0;
        lags(follower) && !self.raft.others().all(lags)
    }

    pub(super) fn is_excused(&self, other: ReplicaId) -> bool {
        self.election.peers[other.index()].marked.excused > 0
    }

    /// One that was evicted to be moved must not come back meanwhile. To consensus its messages are lost.
    pub(super) fn turns_away(&self, other: ReplicaId) -> bool {
        self.is_excused(other) && self.raft.recovery().is_evicted(other)
    }

    /// Whether most of the group want to do without this replica. If it leads, it must first hand over.
    pub(super) fn is_unwanted(&self) -> bool {
        let misses_me =
            |other: &ReplicaId| self.fresh_fitness(*other).is_some_and(|it| it.misses == Some(self.me));
        2 * self.raft.others().filter(misses_me).count() > self.layout.replicas.into()
    }

    /// Called in every heartbeat. Gives the verdicts when they change.
    pub(super) fn judge(&mut self, now: Time) -> Option<Event> {
        let (leads, synced) = (self.term_led().is_some(), &mut self.judge.synced);
        synced.push_front(self.raft.synced());
        synced.truncate(if leads { LAGS_AFTER + 1 } else { 0 });
        let due = synced.get(LAGS_AFTER).copied().unwrap_or(0);
        for other in self.raft.others() {
            let Marked { lagging, excused } = &mut self.election.peers[other.index()].marked;
            *lagging =
                if self.raft.matched(other) < due { LAG_IS_TOLD_FOR } else { lagging.saturating_sub(1) };
            *excused = excused.saturating_sub(1);
        }
        let named =
            |is_so: &dyn Fn(ReplicaId) -> bool| Vec::from_iter(self.raft.others().filter(|&it| is_so(it)));
        let is_led_without = |other| self.has_leader(now) && self.leader() != Some(other);
        let verdicts = Verdicts {
            dead: named(&|other| self.election.peers[other.index()].silence.means_death()),
            lagging: named(&|other| leads && self.election.peers[other.index()].marked.lagging > 0),
            released: named(&|other| {
                self.is_excused(other) && self.raft.does_without(other) && is_led_without(other)
            }),
        };
        (self.judge.told != verdicts).then(|| {
            self.judge.told.clone_from(&verdicts);
            Event::Judges(verdicts)
        })
    }
}
