//! How a leader keeps its followers.

use std::time::Duration;

use quayside_wire::Time;
use raft::SnapshotStatus;

use super::Consensus;
use super::convert::{raft_id, replica};
use crate::address::ReplicaId;

/// A leader that has not heard a majority for this long stands down.
pub const QUORUM_PATIENCE: Duration = Duration::from_millis(200);
/// Nothing can be proposed during a handover, so it is soon given up.
const HANDOVER_PATIENCE: Duration = Duration::from_millis(40);
const BETWEEN_HANDOVERS: Duration = Duration::from_millis(200);
const BASE_PATIENCE: Duration = Duration::from_millis(500);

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
        let since_handover = now.since(self.election.handover_began);
        if since_handover > HANDOVER_PATIENCE {
            self.node.raft.abort_leader_transfer();
        }
        if let Some(heir) = self.heir(now).filter(|_| since_handover > BETWEEN_HANDOVERS) {
            self.election.handover_began = now;
            self.begin_handover(now, heir);
            self.node.transfer_leader(raft_id(heir));
        } else if self.scribe.is_failing() && since_handover > BETWEEN_HANDOVERS {
            // With no heir to take it, the lead would only pile up entries that cannot be written.
            self.node.raft.become_follower(term, raft::INVALID_ID);
        }
    }

    pub(super) fn has_followed(&self, now: Time, other: ReplicaId, within: Duration) -> bool {
        now.since(self.election.peers[other.index()].followed) < within
    }

    /// Who to send a gate to.
    pub fn leader(&self) -> Option<ReplicaId> {
        replica(self.node.raft.leader_id)
    }

    pub fn drain(&mut self) {
        self.election.draining = true;
    }

    pub fn is_drained(&self) -> bool {
        self.term_led().is_none()
    }
}
