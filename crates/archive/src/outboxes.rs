//! Keeps a generation's outbox on every archive's disk until the store has it, and on none afterwards.
//!
//! An outbox has the generation's opening, and the last files of the one before. No log has those.

use std::time::Duration;

use bytes::Bytes;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::catalogue::{FileId, FileKind};
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::history::Link;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::message::{FetchOutboxFile, OfferOutbox, OutboxFile};
use quayside_cluster::{Address, Layout, Outbox};
use quayside_wire::Time;

use crate::Job;

/// How often an archive offers its outbox, or tries to be rid of it.
const ROUND: Duration = Duration::from_millis(500);
/// For one file. Then another archive is asked, and after as long again any.
const PATIENCE: Duration = Duration::from_secs(2);

/// Only [`OutboxJob::Deliver`] needs the store.
#[derive(Clone, Debug, PartialEq)]
pub enum OutboxJob {
    /// For another archive.
    Read(Address, FileId),
    /// Sync this beside those that came before it, or without them if it `is_first`.
    Gather { file: FileId, bytes: Bytes, is_first: bool, completes: Option<Completion> },
    /// Start to empty the outbox into the store, or tell if that has been done. It must not wait for the store.
    /// Whatever has only been gathered is deleted.
    Deliver(Box<Lineage>),
}

/// The gathered files become the outbox, in one step.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Completion {
    /// What the log says that the last of them must have.
    pub link: Link,
}

#[derive(Clone, Debug, PartialEq)]
pub enum OutboxDone {
    Read(Address, Option<OutboxFile>),
    Gathered(bool),
    Delivered(bool),
}

pub(crate) struct Outboxes {
    layout: Layout,
    id: ArchiveId,
    state: State,
    next_round: Time,
}

enum State {
    Lacks,
    Fetches(Fetch),
    Has(OfferOutbox),
    Delivered,
}

struct Fetch {
    offer: OfferOutbox,
    link: Link,
    /// How many of its files.
    gathered: usize,
    giver: Address,
    /// None while a job is out.
    asked_at: Option<Time>,
}

impl Fetch {
    fn ask(&mut self, now: Time, out: &mut Outbox<Job>) {
        self.asked_at = Some(now);
        out.send(self.giver, FetchOutboxFile { file: self.offer.files[self.gathered] });
    }
}

impl Outboxes {
    pub fn new(layout: Layout, id: ArchiveId) -> Outboxes {
        Outboxes { layout, id, state: State::Lacks, next_round: Time::NEVER }
    }

    pub fn found_on_disk(&mut self, outbox: OfferOutbox) {
        if !outbox.files.is_empty() {
            (self.state, self.next_round) = (State::Has(outbox), Time::default());
        }
    }

    /// An outbox is taken only while the log says that history ends at its opening.
    pub fn hear_offer(
        &mut self,
        now: Time,
        from: Address,
        offer: OfferOutbox,
        cluster_state: &ClusterState,
        out: &mut Outbox<Job>,
    ) {
        if offer.files.last() != Some(&FileId { tick: cluster_state.archived, kind: FileKind::Opening }) {
            return;
        }
        let gathered = match &self.state {
            State::Lacks => 0,
            State::Fetches(fetch @ Fetch { asked_at: Some(asked_at), .. })
                if now >= *asked_at + PATIENCE * (1 + u32::from(fetch.giver == from)) =>
            {
                if fetch.offer == offer { fetch.gathered } else { 0 }
            }
            _ => return,
        };
        let mut fetch = Fetch { offer, link: cluster_state.head.link, gathered, giver: from, asked_at: None };
        fetch.ask(now, out);
        (self.state, self.next_round) = (State::Fetches(fetch), now + ROUND);
    }

    pub fn hear_fetch(
        &self,
        from: Address,
        FetchOutboxFile { file }: FetchOutboxFile,
        out: &mut Outbox<Job>,
    ) {
        if matches!(&self.state, State::Has(outbox) if outbox.files.contains(&file)) {
            out.begin(Job::Outbox(OutboxJob::Read(from, file)));
        }
    }

    pub fn hear_file(&mut self, OutboxFile { file, bytes }: OutboxFile, out: &mut Outbox<Job>) {
        if let State::Fetches(Fetch { offer, link, gathered, asked_at, .. }) = &mut self.state
            && offer.files[*gathered] == file
            && asked_at.take().is_some()
        {
            let completion = Completion { link: *link };
            let completes = (*gathered + 1 == offer.files.len()).then_some(completion);
            out.begin(Job::Outbox(OutboxJob::Gather { file, bytes, is_first: *gathered == 0, completes }));
        }
    }

    pub fn finish(&mut self, now: Time, done: OutboxDone, out: &mut Outbox<Job>) {
        match (done, &mut self.state) {
            (OutboxDone::Read(asker, Some(file)), _) => out.send(asker, file),
            (OutboxDone::Gathered(false), State::Fetches(fetch)) => fetch.asked_at = Some(now),
            (OutboxDone::Gathered(true), State::Fetches(fetch)) => {
                fetch.gathered += 1;
                if fetch.gathered < fetch.offer.files.len() {
                    fetch.ask(now, out);
                } else {
                    let outbox = std::mem::take(&mut fetch.offer);
                    self.found_on_disk(outbox);
                }
            }
            (OutboxDone::Delivered(true), _) => {
                (self.state, self.next_round) = (State::Delivered, Time::NEVER)
            }
            _ => {}
        }
    }

    pub fn wake(&mut self, now: Time, cluster_state: Option<&ClusterState>, out: &mut Outbox<Job>) {
        let (State::Has(offer) | State::Fetches(Fetch { offer, .. })) = &self.state else { return };
        if now < self.next_round {
            return;
        }
        self.next_round = now + ROUND;
        // The archive on duty has gone first, so this one shares no link with it, and most likely has nothing to write.
        if let Some(passed) =
            cluster_state.filter(|it| offer.files.iter().all(|file| file.tick < it.archived))
        {
            out.begin(Job::Outbox(OutboxJob::Deliver(passed.lineage.into())));
        } else if matches!(self.state, State::Has(_)) {
            let peers = self.layout.archives().filter(|&peer| peer != Address::Archive(self.id));
            peers.for_each(|peer| out.send(peer, offer.clone()));
        }
    }

    pub fn next_wake(&self) -> Time {
        self.next_round
    }
}
