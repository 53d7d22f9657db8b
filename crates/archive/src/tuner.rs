//! Tells the log where this archive was told to broadcast, if anywhere, until the log has it.

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::airing::{Airing, Channel, Tuning};
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::{Layout, Outbox};
use quayside_wire::Time;

use crate::Job;
use crate::history_writer::PROPOSE_EVERY;

pub struct Tuner {
    id: ArchiveId,
    archives: u8,
    pub channel: Option<Channel>,
    propose_at: Time,
}

impl Tuner {
    pub fn new(layout: Layout, id: ArchiveId) -> Tuner {
        Tuner { id, archives: layout.archives().count() as u8, channel: None, propose_at: Time::default() }
    }

    /// Until then the archive must sync no checkpoint, as one that is kept lets its ticks be published under the old setting.
    pub fn is_logged(&self, airing: &Airing) -> bool {
        airing.channel_of(self.id) == self.channel
    }

    /// It needs no timer, as `control` has one that is shorter.
    pub fn wake(&mut self, now: Time, control: &ControlClient, out: &mut Outbox<Job>) {
        let Some(airing) = control.cluster_state().map(|it| &it.airing) else { return };
        if !self.is_logged(airing) && now >= self.propose_at {
            let tuning = Tuning {
                channel: self.channel,
                after: airing.changes,
                archives: self.archives,
                is_one_vote: true,
            };
            control.propose(Proposal::Tuned(tuning), out);
            self.propose_at = now + PROPOSE_EVERY;
        }
    }
}
