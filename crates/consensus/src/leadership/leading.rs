//! A leader's periodic work: sending heartbeats, checking that it still has a quorum, and transferring the lead.

use std::time::Duration;

use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::timeouts::{QUORUM_PATIENCE, RAFT_HEARTBEAT_EVERY};
use quayside_wire::Time;

use crate::Consensus;

/// Nothing can be proposed during a transfer, so it is soon given up.
const TRANSFER_PATIENCE: Duration = Duration::from_millis(40);
/// One that lags cannot even acknowledge the last entry so soon.
const LAGGARDS_TRANSFER_PATIENCE: Duration = Duration::from_millis(120);
const BETWEEN_TRANSFERS: Duration = Duration::from_millis(200);
const SNAPSHOT_PATIENCE: Duration = Duration::from_millis(500);

impl Consensus {
    /// A leader's work in one heartbeat.
    pub(super) fn lead(&mut self, now: Time) {
        if self.term_led().is_none() {
            return;
        }
        let patience = QUORUM_PATIENCE + self.election.backoff + self.lag.steady_lag();
        let following = self.raft.others().filter(|&other| self.has_answered(now, other, patience)).count();
        if following < usize::from(self.layout.replicas / 2) {
            return self.raft.step_down();
        }
        for other in self.raft.others() {
            if now.since(self.election.peers[other.index()].snapshot_sent) > SNAPSHOT_PATIENCE {
                self.raft.give_up_on_snapshot(other);
            }
        }
        let since_transfer = now.since(self.election.transfer_began);
        if since_transfer > self.election.transfer_patience {
            self.raft.abort_transfer();
        }
        if let Some(successor) = self.successor(now).filter(|_| since_transfer > BETWEEN_TRANSFERS) {
            self.election.transfer_began = now;
            self.election.transfer_patience =
                if self.is_a_laggard(successor) { LAGGARDS_TRANSFER_PATIENCE } else { TRANSFER_PATIENCE };
            self.begin_transfer(now, successor);
            self.raft.transfer_lead(successor);
        } else if self.raft.is_disk_failing() && since_transfer > BETWEEN_TRANSFERS {
            // With no successor to take it, the lead would only pile up entries that cannot be written.
            self.raft.step_down();
        }
    }

    /// When a leader must next send its followers a heartbeat. An append that a follower answers promptly does as well, so a
    /// busy shard sends none.
    pub(crate) fn heartbeat_due(&self) -> Time {
        if self.term_led().is_none() {
            return Time::NEVER;
        }
        let in_touch = |other: ReplicaId| {
            let peer = &self.election.peers[other.index()];
            peer.append_sent.min(peer.last_answer + RAFT_HEARTBEAT_EVERY)
        };
        let in_touch = self.raft.others().map(in_touch).min().unwrap_or_default();
        in_touch.max(self.election.heartbeat_sent) + RAFT_HEARTBEAT_EVERY
    }

    /// This turn has done a full share of work, and the next may too. If this one were silent, followers would wait for both.
    pub fn end_long_turn(&mut self, now: Time) {
        let is_untold = |other: ReplicaId| self.election.peers[other.index()].append_sent < now;
        if self.term_led().is_some()
            && self.election.heartbeat_sent < now
            && self.raft.others().any(is_untold)
        {
            self.election.heartbeat_sent = now;
            self.raft.send_heartbeats();
        }
    }

    pub(crate) fn has_answered(&self, now: Time, other: ReplicaId, within: Duration) -> bool {
        now.since(self.election.peers[other.index()].last_answer) < within
    }

    pub fn drain(&mut self) {
        self.election.draining = true;
    }

    pub fn is_drained(&self) -> bool {
        self.term_led().is_none()
    }
}
