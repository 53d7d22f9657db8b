//! Tells the control replicas which receipts the archive's disk and its store had when it started
//! (`docs/recovery.md`, rule 7).

use std::time::Duration;

use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::message::{ArchivedReceipts, Receipt};
use quayside_cluster::{Address, Event, Outbox};
use quayside_wire::Time;

use super::{Job, StoreSearch};

/// After a restart of everything the venue waits for this answer. It must not wait long for the store.
const WAIT_FOR_THE_STORE: Duration = Duration::from_secs(2);

/// It looks further only when it is asked, and the asker asks again.
#[derive(Debug, Default)]
pub(super) struct KeptReceipts {
    /// None until the disk has been read.
    found: Option<(Option<Receipt>, StoreSearch)>,
    job_is_out: bool,
    /// It is silent until then, unless it knows.
    answers_from: Option<Time>,
    is_noting: bool,
    fork: Option<String>,
}

impl KeptReceipts {
    pub fn answer(&mut self, now: Time, asker: Address, rest: ArchivedReceipts, out: &mut Outbox<Job>) {
        let answers_from = *self.answers_from.get_or_insert(now + WAIT_FOR_THE_STORE);
        let (on_disk, search) = self.found.unwrap_or((None, StoreSearch::UnderWay));
        let in_store = if let StoreSearch::Found(receipt) = search { Some(receipt) } else { None };
        if in_store.is_none() && !std::mem::replace(&mut self.job_is_out, true) {
            out.begin(Job::SeekReceipts);
        }
        if self.found.is_some() && (search != StoreSearch::UnderWay || now >= answers_from) {
            self.answers_from = Some(now);
            out.send(asker, ArchivedReceipts { on_disk, in_store, ..rest });
        }
    }

    pub fn note_fork(&mut self, ours: Box<Lineage>, out: &mut Outbox<Job>) {
        if !std::mem::replace(&mut self.is_noting, true) {
            out.begin(Job::NoteFork(ours));
        }
    }

    /// If there is none, an operator may have made this cluster's branch the live one. So the store is read again.
    pub fn fork_noted(&mut self, noted: Option<Option<String>>, out: &mut Outbox<Job>) {
        self.is_noting = false;
        let Some(fork) = noted else { return };
        if let (None, Some((_, search))) = (&fork, &mut self.found) {
            *search = StoreSearch::Failed;
        }
        if std::mem::replace(&mut self.fork, fork) != self.fork {
            out.note(Event::StoreForked(self.fork.clone()));
        }
    }

    pub fn sought(&mut self, on_disk: Option<Receipt>, in_store: StoreSearch) {
        (self.found, self.job_is_out) = (Some((on_disk, in_store)), false);
    }
}
