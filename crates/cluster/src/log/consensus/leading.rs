//! How a leader keeps its followers, and when it gives way.

use std::time::Duration;

use quayside_wire::{TICK, Time};
use quayside_world::Tick;
use raft::SnapshotStatus;

use super::Consensus;
use super::convert::{raft_id, replica};
use super::election::{LEASE, SLOW};
use crate::address::ReplicaId;

/// A leader that has not heard a majority for this long stands down.
const QUORUM_PATIENCE: Duration = Duration::from_millis(200);
/// Nothing can be proposed during a handover, so it is soon given up.
const HANDOVER_PATIENCE: Duration = Duration::from_millis(40);
const BETWEEN_HANDOVERS: Duration = Duration::from_millis(200);
/// The lead goes back to its favourite, to spread leaders over machines, once that has been well this long.
const FAVOURITE_PROVES_ITSELF: Duration = Duration::from_secs(20);
const BASE_PATIENCE: Duration = Duration::from_millis(500);
/// Two replicas' news of another group can be this many ticks apart with no link down.
const NEWS_APART: u64 = 6;
/// When another group comes back the news leaps, and a leader may be the last to hear it by this much.
const NEWS_PATIENCE: Duration = Duration::from_millis(300);
/// A stall may have struck the followers too, and they say so only in their next standings.
const PACE_PATIENCE: Duration = Duration::from_millis(120);
/// A follower that has callers names them twice in this time.
const CALLERS_HOLD: Duration = Duration::from_millis(110);

impl Consensus {
    /// A leader's work in one beat.
    pub(super) fn lead(&mut self, now: Time) {
        let Some(term) = self.term_led() else { return };
        let patience = QUORUM_PATIENCE + self.election.wariness;
        let following = self.others().filter(|&other| self.has_followed(now, other, patience)).count();
        if following < usize::from(self.layout.replicas / 2) {
            return self.node.raft.become_follower(term, raft::INVALID_ID);
        }
        self.node.ping();
        for other in self.others() {
            if now.since(self.election.peers[other.index()].based) > BASE_PATIENCE {
                // Raft ignores this unless it is still waiting to hear that a base has arrived.
                self.node.report_snapshot(raft_id(other), SnapshotStatus::Failure);
            }
        }
        let out_of_touch = self.others().any(|other| self.hears_more(now, other));
        self.election.out_of_touch_since =
            self.election.out_of_touch_since.or(Some(now)).filter(|_| out_of_touch);
        let outpaced = self.others().any(|other| self.is_far_slower_than(other));
        self.election.outpaced_since = self.election.outpaced_since.or(Some(now)).filter(|_| outpaced);
        let misses = self.others().any(|other| self.has_other_callers(now, other));
        let is_cut_off = self.callers.judge(now, misses);
        let since_handover = now.since(self.election.handover_began);
        if since_handover > HANDOVER_PATIENCE {
            self.node.raft.abort_leader_transfer();
        }
        if let Some(heir) = self.heir(now, is_cut_off).filter(|_| since_handover > BETWEEN_HANDOVERS) {
            self.election.handover_began = now;
            self.election.favourite_ailed = now;
            self.node.transfer_leader(raft_id(heir));
        } else if self.scribe.is_failing() && since_handover > BETWEEN_HANDOVERS {
            // With no heir to take it, the lead would only pile up entries that cannot be written.
            self.node.raft.become_follower(term, raft::INVALID_ID);
        }
        self.election.just_sealed = false;
    }

    fn has_followed(&self, now: Time, other: ReplicaId, within: Duration) -> bool {
        now.since(self.election.peers[other.index()].followed) < within
    }

    /// The follower that should lead instead of this replica, if one should.
    fn heir(&mut self, now: Time, is_cut_off: bool) -> Option<ReplicaId> {
        let favourite = self.election.favourite;
        let own_lag = self.pulse.lag_at_worst();
        let keeps_up = self.lag_of(favourite).is_some_and(|lag| lag < SLOW.max(own_lag * 2));
        let hears_all = !self.hears_less(favourite) && !self.missed_callers(favourite);
        if !keeps_up || !hears_all || !self.has_followed(now, favourite, QUORUM_PATIENCE) {
            self.election.favourite_ailed = now;
        }
        if self.election.out_of_touch_since.is_some_and(|since| now.since(since) > NEWS_PATIENCE) {
            return self
                .others()
                .filter(|&other| self.hears_more(now, other))
                .min_by_key(|&other| self.lag_of(other));
        }
        if is_cut_off {
            return self
                .others()
                .filter(|&other| self.has_other_callers(now, other))
                .min_by_key(|&other| self.lag_of(other));
        }
        let best = self.others().filter(|&other| self.could_take_over(now, other));
        let best = best
            .min_by_key(|&other| (self.hears_less(other), self.missed_callers(other), self.lag_of(other)))?;
        if self.scribe.is_failing() {
            return Some(best);
        } else if !self.has_time_to_hand_over(now) {
            return None;
        }
        // If leading is itself what slows a replica, the lead would go round for ever. So it goes slowly.
        let is_outdone = self.is_far_slower_than(best)
            && !self.hears_less(best)
            && !self.missed_callers(best)
            && self.election.outpaced_since.is_some_and(|since| now.since(since) > PACE_PATIENCE)
            && self.election.is_settled(now);
        if self.offered_lag(now).is_none() || is_outdone {
            return Some(best);
        }
        let proven = now.since(self.election.favourite_ailed) > FAVOURITE_PROVES_ITSELF;
        (proven && self.could_take_over(now, favourite)).then_some(favourite)
    }

    /// Just after a seal the heir has most of a tick to take office, and gates to send again what was dropped.
    fn has_time_to_hand_over(&self, now: Time) -> bool {
        self.election.just_sealed || now.since(self.election.sealed_at) > TICK * 2
    }

    /// This replica is proposing a seal that a tick is waiting for.
    pub fn seals(&mut self, now: Time) {
        (self.election.sealed_at, self.election.just_sealed) = (now, true);
    }

    /// A leader that is cut off from another group cannot seal. Silence alone does not show that, as the other
    /// group may be down, and then a new leader is no cure. A follower with later news does.
    fn hears_more(&self, now: Time, other: ReplicaId) -> bool {
        let theirs = self.trust.standing(other).map(|standing| standing.may_seal);
        theirs.is_some_and(|theirs| theirs > self.election.may_seal + NEWS_APART)
            && self.could_take_over(now, other)
    }

    /// Whether a follower that would lead well is being called by somebody whom this replica does not hear.
    fn has_other_callers(&self, now: Time, other: ReplicaId) -> bool {
        let (told, callers) = &self.election.peers[other.index()].callers;
        let would_serve =
            !self.hears_less(other) && !self.missed_callers(other) && self.could_take_over(now, other);
        now.since(*told) < CALLERS_HOLD && self.callers.misses_any(callers) && would_serve
    }

    fn missed_callers(&self, other: ReplicaId) -> bool {
        self.trust.standing(other).is_some_and(|standing| standing.missed_callers)
    }

    fn hears_less(&self, other: ReplicaId) -> bool {
        self.trust
            .standing(other)
            .is_none_or(|standing| standing.may_seal + NEWS_APART < self.election.may_seal)
    }

    fn could_take_over(&self, now: Time, other: ReplicaId) -> bool {
        /// Entries that may simply be on their way.
        const IN_FLIGHT: u64 = 8;
        let raft = &self.node.raft;
        let matched = raft.prs().get(raft_id(other)).map_or(0, |progress| progress.matched);
        let level = matched + IN_FLIGHT >= raft.raft_log.committed;
        level && self.lag_of(other).is_some() && self.has_followed(now, other, LEASE)
    }

    /// Who to send a gate to.
    pub fn leader(&self) -> Option<ReplicaId> {
        replica(self.node.raft.leader_id)
    }

    /// The other groups let this one seal up to `tick`, as far as this replica has heard.
    pub fn may_seal(&mut self, tick: Tick) {
        self.election.may_seal = tick;
    }

    pub fn drain(&mut self) {
        self.election.draining = true;
    }

    pub fn is_drained(&self) -> bool {
        self.term_led().is_none()
    }
}
