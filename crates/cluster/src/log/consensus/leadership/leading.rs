//! A leader's periodic work: sending heartbeats, checking that it still has a quorum, and transferring the lead.

use std::time::Duration;

use quayside_wire::Time;

use crate::log::consensus::Consensus;
use crate::protocol::address::ReplicaId;
use crate::timeouts::QUORUM_PATIENCE;

/// Nothing can be proposed during a transfer, so it is soon given up.
const TRANSFER_PATIENCE: Duration = Duration::from_millis(40);
const BETWEEN_TRANSFERS: Duration = Duration::from_millis(200);
const SNAPSHOT_PATIENCE: Duration = Duration::from_millis(500);

impl Consensus {
    /// A leader's work in one heartbeat.
    pub(super) fn lead(&mut self, now: Time) {
        if self.term_led().is_none() {
            return;
        }
        let patience = QUORUM_PATIENCE + self.election.backoff;
        let following = self.raft.others().filter(|&other| self.has_answered(now, other, patience)).count();
        if following < usize::from(self.layout.replicas / 2) {
            return self.raft.step_down();
        }
        self.raft.send_heartbeats();
        for other in self.raft.others() {
            if now.since(self.election.peers[other.index()].snapshot_sent) > SNAPSHOT_PATIENCE {
                self.raft.give_up_on_snapshot(other);
            }
        }
        let since_transfer = now.since(self.election.transfer_began);
        if since_transfer > TRANSFER_PATIENCE {
            self.raft.abort_transfer();
        }
        if let Some(successor) = self.successor(now).filter(|_| since_transfer > BETWEEN_TRANSFERS) {
            self.election.transfer_began = now;
            self.begin_transfer(now, successor);
            self.raft.transfer_lead(successor);
        } else if self.raft.is_disk_failing() && since_transfer > BETWEEN_TRANSFERS {
            // With no successor to take it, the lead would only pile up entries that cannot be written.
            self.raft.step_down();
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
