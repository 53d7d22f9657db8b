//! Leadership transfer: when a leader hands over of its own accord, and to whom.

use std::time::Duration;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::timeouts::{LEASE, QUORUM_PATIENCE};
use quayside_wire::{TICK, Time};
use quayside_world::Tick;

use super::election::{PeerReplica, SLOW_LAG};
use crate::Consensus;

/// The lead goes back to the group's preferred leader once that has been healthy for this long. That spreads the
/// groups' leaders over machines.
const RETURN_LEAD_AFTER: Duration = Duration::from_secs(20);
/// A slow machine looks well while it only follows, and each change of leader puts a tick at risk. So every
/// return makes the next wait four times as long, up to this many times.
const MOST_BACKOFFS: u32 = 3;
/// Replicas hear how far the other groups have sealed. What two of them have heard can be this many ticks apart with
/// no link down.
const NEWS_APART: u64 = 6;
/// How long a leader may be further behind than that. When another group comes back its seals leap ahead, and the
/// leader may be the last to hear of it.
const NEWS_PATIENCE: Duration = Duration::from_millis(300);
/// How long a leader may be much slower than a follower. A stall may have hit the followers too, and they report it
/// only in their next statuses.
const PACE_PATIENCE: Duration = Duration::from_millis(120);

/// Since when a condition has been true at every heartbeat.
#[derive(Debug, Default)]
struct Streak(Option<Time>);

impl Streak {
    /// Returns for how long it has been true.
    fn extend(&mut self, now: Time, holds: bool) -> Duration {
        self.0 = self.0.or(Some(now)).filter(|_| holds);
        self.0.map_or(Duration::ZERO, |since| now.since(since))
    }
}

/// What a leader has observed in its present term.
#[derive(Debug, Default)]
pub struct LeaderTerm {
    out_of_touch: Streak,
    outpaced: Streak,
    preferred_is_well: Streak,
    /// When it last proposed a seal that a tick was waiting for, and whether that was since the last heartbeat.
    sealed_at: Time,
    just_sealed: bool,
}

impl Consensus {
    pub(super) fn begin_transfer(&mut self, now: Time, successor: ReplicaId) {
        self.election.given_back += u32::from(self.proven_preferred_leader(now) == Some(successor));
        // So that a transfer to the preferred leader that fails is not tried again at once.
        self.leader_term.preferred_is_well = Streak::default();
        // The successor must know whether it inherits an overload.
        self.tell_status(now);
    }

    /// Notes that this replica is proposing a seal that a tick is waiting for.
    pub fn seals(&mut self, now: Time) {
        (self.leader_term.sealed_at, self.leader_term.just_sealed) = (now, true);
    }

    /// Notes that the other groups let this one seal up to `tick`, as far as this replica has heard.
    pub fn may_seal(&mut self, tick: Tick) {
        self.election.may_seal = tick;
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.election.is_overloaded = is_overloaded;
    }

    /// This replica follows, and would be overloaded if it led. That holds until it next hears a leader.
    pub fn expect_overload(&mut self) {
        self.election.expects_overload = true;
    }

    /// Whether this replica follows, and would take over more than its leader can do.
    pub fn would_inherit_overload(&self) -> bool {
        let is_overloaded = |peer: &PeerReplica| peer.fitness.is_some_and(|it| it.is_overloaded);
        self.term_led().is_none() && self.election.peers.iter().any(is_overloaded)
    }

    /// The follower that should lead instead of this replica, if one should. Asked in every heartbeat.
    pub(super) fn successor(&mut self, now: Time) -> Option<ReplicaId> {
        let best_follower = self.best_follower(now, |_| true);
        let needed =
            [self.follower_with_later_news(now), best_follower.filter(|_| self.raft.is_disk_failing())];
        let relief = best_follower.filter(|_| self.offered_lag(now).is_none());
        let wanted = [relief, self.much_quicker_follower(now), self.proven_preferred_leader(now)];
        // A transfer that can wait is made just after a seal. The successor then has most of a tick to take over, and
        // gates have as long to send again what was dropped.
        let has_time = std::mem::take(&mut self.leader_term.just_sealed)
            || now.since(self.leader_term.sealed_at) > TICK * 2;
        needed.into_iter().chain(wanted.into_iter().filter(|_| has_time)).flatten().next()
    }

    /// A follower that hears another group better than this leader does. A leader that is cut off from another group
    /// cannot seal. Silence alone does not prove that, as the other group may be down, and then a new leader would
    /// not help.
    fn follower_with_later_news(&mut self, now: Time) -> Option<ReplicaId> {
        let successor = self.best_follower(now, |other| {
            self.election.peers[other.index()]
                .fitness
                .is_some_and(|it| it.may_seal > self.election.may_seal + NEWS_APART)
        });
        let is_sure = self.leader_term.out_of_touch.extend(now, successor.is_some()) > NEWS_PATIENCE;
        successor.filter(|_| is_sure)
    }

    /// A follower with much less lag, unless there has been a recent election. If leading is itself what slows a
    /// replica, the lead would otherwise go round and round.
    fn much_quicker_follower(&mut self, now: Time) -> Option<ReplicaId> {
        let is_outpaced = self.raft.others().any(|other| self.is_far_slower_than(other));
        let is_sure = self.leader_term.outpaced.extend(now, is_outpaced) > PACE_PATIENCE;
        let successor =
            self.best_follower(now, |other| self.is_far_slower_than(other) && self.hears_other_groups(other));
        successor.filter(|_| is_sure && self.election.is_settled(now))
    }

    fn proven_preferred_leader(&mut self, now: Time) -> Option<ReplicaId> {
        let preferred_leader = self.election.preferred_leader;
        let keeps_up =
            self.lag_of(preferred_leader).is_some_and(|lag| lag < SLOW_LAG.max(self.lag.lag_at_worst() * 2));
        let is_well = keeps_up
            && self.hears_other_groups(preferred_leader)
            && self.has_answered(now, preferred_leader, QUORUM_PATIENCE);
        let probation = RETURN_LEAD_AFTER * 4u32.pow(self.election.given_back.min(MOST_BACKOFFS));
        let is_proven = self.leader_term.preferred_is_well.extend(now, is_well) > probation;
        self.best_follower(now, |other| is_proven && other == preferred_leader)
    }

    /// The best of the followers that could take over at once, and for which `fit` is true.
    fn best_follower(&self, now: Time, fit: impl Fn(ReplicaId) -> bool) -> Option<ReplicaId> {
        let successors = self.raft.others().filter(|&other| self.could_take_over(now, other) && fit(other));
        successors.min_by_key(|&other| (!self.hears_other_groups(other), self.lag_of(other)))
    }

    fn hears_other_groups(&self, other: ReplicaId) -> bool {
        self.election.peers[other.index()]
            .fitness
            .is_some_and(|it| it.may_seal + NEWS_APART >= self.election.may_seal)
    }

    fn could_take_over(&self, now: Time, other: ReplicaId) -> bool {
        /// A follower may lack this many entries only because they are still on their way.
        const IN_FLIGHT: u64 = 8;
        let level = self.raft.matched(other) + IN_FLIGHT >= self.raft.committed();
        level && self.lag_of(other).is_some() && self.has_answered(now, other, LEASE)
    }
}
