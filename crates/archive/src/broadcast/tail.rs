//! Reads each tick from the live log, once it should be final.

use quayside_cluster::control_client::ControlClient;
use quayside_cluster::protocol::address::{ArchiveId, Group};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_cluster::source::Source;
use quayside_cluster::{Address, Layout, Message, Outbox};
use quayside_wire::{FINAL_WITHIN, Time};
use std::sync::Arc;

use crate::history_writer::PendingUpload;
use crate::{Job, TickLog};

/// How many ticks are passed on at a time. It divides a clip, so that little is left to step when one ends.
const BATCH_TICKS: u64 = 6;

/// The log keeps nothing for it. If it falls behind what is archived it leaves ticks out, and history has those.
pub struct Tail {
    control: ControlClient,
    /// By shard.
    sources: Vec<Source>,
    batch: Option<PendingUpload>,
    next_wake: Time,
}

impl Tail {
    pub fn new(layout: Layout, id: ArchiveId) -> Tail {
        let sources = vec![Source::new(layout, id.index()); layout.shards.into()];
        Tail { control: ControlClient::new(layout, id.index()), sources, batch: None, next_wake: Time::NEVER }
    }

    pub fn cluster_state(&self) -> Option<&Arc<ClusterState>> {
        self.control.cluster_state()
    }

    /// Takes any message that comes to its archive. An answer to another's pull for the same tick is as good as its own.
    pub fn overhear(&mut self, now: Time, from: Address, message: &Message) {
        match (message, from, &mut self.batch) {
            (Message::ControlUpdate(update), ..) => self.control.hear(from, update.clone()),
            (Message::Inputs(inputs), Address::Log(Group::Shard(shard), replica), Some(batch)) => {
                self.sources
                    .get_mut(shard.index())
                    .into_iter()
                    .for_each(|it| it.answered(now, replica, inputs.leader));
                batch.hear(shard.index(), inputs.clone());
            }
            _ => {}
        }
    }

    /// Gives the ticks that have become whole, in order.
    pub fn wake(&mut self, now: Time, out: &mut Outbox<Job>) -> Vec<TickLog> {
        let mut whole = Vec::new();
        if let Some(&ClusterState { archived, schedule, .. }) = self.control.cluster_state().map(|it| &**it) {
            self.batch.take_if(|batch| batch.first + SEGMENT_TICKS <= archived);
            let batch = self
                .batch
                .get_or_insert_with(|| PendingUpload::of(archived.next(), BATCH_TICKS, self.sources.len()));
            batch.copy_tick_events(&self.control);
            if let Some(tick_logs) = batch.take_if_complete() {
                *batch = PendingUpload::of(batch.first + BATCH_TICKS, BATCH_TICKS, self.sources.len());
                whole = tick_logs;
            }
            self.next_wake = batch.pull(now, &self.sources, schedule, FINAL_WITHIN, out);
            self.control.keep_from(Some(batch.first));
        }
        self.control.wake(now, out);
        whole
    }

    pub fn next_wake(&self) -> Time {
        self.next_wake.min(self.control.next_wake())
    }
}
