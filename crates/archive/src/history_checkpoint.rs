//! The checkpoint that is to go to the object store with the next segment. It goes only with its register, so that
//! `restore` needs no earlier file.

use std::time::Duration;

use bytes::Bytes;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::message::{AskRegister, Register};
use quayside_cluster::{Layout, Outbox};
use quayside_wire::Time;

use super::Job;

const ASK_EVERY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(super) struct HistoryCheckpoint {
    full_checkpoint: Option<FullCheckpoint>,
    register: Option<Bytes>,
    /// Which control replica to ask, and when to give up on it.
    replica: usize,
    overdue: Option<Time>,
}

impl HistoryCheckpoint {
    pub fn replace(&mut self, full_checkpoint: FullCheckpoint) {
        (self.full_checkpoint, self.register, self.overdue) = (Some(full_checkpoint), None, None);
    }

    /// Asks for the register if that is due, and tells when to come back.
    pub fn ask(&mut self, now: Time, layout: Layout, out: &mut Outbox<Job>) -> Time {
        let (Some(full_checkpoint), None) = (&self.full_checkpoint, &self.register) else {
            return Time::NEVER;
        };
        if self.overdue.is_none_or(|overdue| now >= overdue) {
            self.replica =
                (self.replica + usize::from(self.overdue.is_some())) % usize::from(layout.replicas);
            let replica = layout.replicas_of(Group::Control).nth(self.replica).expect("it is counted round");
            out.send(replica, AskRegister { tick: full_checkpoint.checkpoint.tick });
            self.overdue = Some(now + ASK_EVERY);
        }
        self.overdue.unwrap_or(Time::NEVER)
    }

    pub fn hear(&mut self, register: Register) {
        if self.full_checkpoint.as_ref().is_some_and(|it| it.checkpoint.tick == register.tick) {
            self.register = Some(register.bytes);
        }
    }

    pub fn take(&mut self) -> Option<(FullCheckpoint, Bytes)> {
        let register = self.register.take()?;
        Some((self.full_checkpoint.take()?, register))
    }
}
