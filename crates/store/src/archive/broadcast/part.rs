//! An archive that also broadcasts. Its own thread only reads the log, and hands that on.

use std::sync::Arc;

use quayside_archive::broadcast::Tail;
use quayside_archive::{Archive, Done, Job};
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::airing::Channel;
use quayside_cluster::{Address, Event, Message, Outbox, Part, Worker};
use quayside_host::Config;
use quayside_host::config::Broadcast;
use quayside_wire::Time;

use super::live::{Desk, Studio};
use crate::archive::ArchiveWorker;

pub struct OnAir {
    archive: Archive,
    tail: Tail,
    desk: Arc<Desk>,
    /// As it was last reported.
    trouble: Option<String>,
}

impl OnAir {
    pub fn start(
        archive: Archive,
        id: ArchiveId,
        config: &Config,
        broadcast: &Broadcast,
    ) -> anyhow::Result<OnAir> {
        let desk = Studio::start(id, config, broadcast)?;
        let archive = archive.tuned_to(Channel::of(&broadcast.to));
        Ok(OnAir { archive, tail: Tail::new(config.layout, id), desk, trouble: None })
    }
}

impl Part for OnAir {
    type Job = Job;
    type Done = Done;

    fn handle(&mut self, now: Time, from: Address, message: Message, out: &mut Outbox<Job>) {
        self.tail.overhear(now, from, &message);
        self.archive.handle(now, from, message, out);
    }

    fn finish(&mut self, now: Time, done: Done, out: &mut Outbox<Job>) {
        self.archive.finish(now, done, out);
    }

    fn wake(&mut self, now: Time, out: &mut Outbox<Job>) {
        // The archive's pulls go last, as a replica keeps only the latest of each asker.
        let ticks = self.tail.wake(now, out);
        self.archive.wake(now, out);
        let trouble = self.desk.exchange(self.tail.cluster_state(), ticks, self.archive.copy_is_behind());
        if trouble != self.trouble {
            self.trouble.clone_from(&trouble);
            out.note(Event::BroadcastFails(trouble));
        }
    }

    fn next_wake(&self) -> Time {
        self.archive.next_wake().min(self.tail.next_wake())
    }
}

pub struct OnAirWorker(pub ArchiveWorker);

impl Worker<OnAir> for OnAirWorker {
    fn work(&mut self, job: Job) -> Done {
        self.0.work(job)
    }
}
