//! An archive's disk, and its way to the object store.

mod abandoned;
pub(crate) mod abridged;
mod beginning;
mod branched;
pub(crate) mod branches;
pub mod broadcast;
mod census;
mod chain;
mod checkpoints;
mod claim;
mod clock;
mod copies;
mod course;
mod doubles;
mod end;
mod folder;
mod format;
mod history;
mod holes;
mod idle_end;
mod keeper;
mod last_stored;
mod latest_calls;
mod links;
mod mark;
mod outbox;
mod outbox_exchange;
mod own_copy;
mod owned;
mod places;
mod pruner;
mod read;
mod reserve;
mod retention;
mod room;
mod s3_guard;
mod s3_setup;
mod scrub;
mod sealed;
pub mod stored;
#[cfg(test)]
pub(crate) mod tests;
mod threads;
mod uploader;
mod uptimes;
mod whereabouts;

use std::io;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::Context;
use quayside_archive::{
    Archive, Done, EarlierTicks, Job, LatestCalls, OutboxDone, OutboxJob, Shipping, StoreSearch, Tend,
    Tended, Upload,
};
use quayside_cluster::Worker;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::lineage::Lineage;
use quayside_cluster::protocol::message::Receipt;
use quayside_host::disk_watch::DiskTimer;
use quayside_host::files::Files;
use quayside_host::priority::Priority;
use quayside_world::{RULES_VERSION, Tick};

use crate::generation::Derivation;
pub(crate) use abandoned::Sideline;
pub use census::Census;
pub use chain::Stretch;
pub(crate) use chain::replay_watched;
pub use checkpoints::Checkpoints;
pub use claim::{Claim, Claimed};
pub use end::Shortfall;
pub(crate) use end::Traces;
pub use folder::FolderStore;
pub use format::{Entry, Segment, decode_full_checkpoint};
pub use history::unless_lost;
pub use history::{History, HistoryError};
pub use holes::Hole;
use keeper::StoreKeeper;
pub use last_stored::LastStored;
pub use links::StoredLinks;
pub(crate) use mark::MarkFile;
pub use outbox::Outbox;
use outbox_exchange::OutboxExchange;
pub use pruner::{Pruner, Pruning};
pub use quayside_history::BranchId;
pub use stored::{Cut, Damaged, Header, Kind, Opening, StoredFile, Unpacked, records};
pub(crate) use threads::threads_for_stepping;
pub use uploader::Uploader;
pub use uptimes::Uptime;
pub use whereabouts::Whereabouts;

const ASK_STORE_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// Opens the object store. It is told whether a folder that is not there may be made.
pub type Reach = Arc<dyn Fn(bool) -> Result<History, HistoryError> + Send + Sync>;

enum StoreWrite {
    Ship(Arc<Upload>),
    Tend(Box<Tend>),
    Deliver(Box<Lineage>),
    /// Those that are waiting by then.
    Calls,
}

/// Does an [`Archive`]'s jobs. Those that need the store have threads of their own, so no checkpoint waits for it.
pub struct ArchiveWorker {
    checkpoints: Checkpoints,
    mark: MarkFile,
    disk: DiskTimer,
    writes: SyncSender<StoreWrite>,
    shippings: Receiver<Shipping>,
    tendings: Receiver<Tended>,
    outbox: OutboxExchange,
    deliveries: Receiver<bool>,
    is_delivering: bool,
    /// Later ones take their place.
    waiting_calls: Arc<Mutex<Option<Box<LatestCalls>>>>,
    reach: Reach,
    rebuilding: Option<JoinHandle<Option<Done>>>,
    seeking: Option<JoinHandle<Option<bool>>>,
    /// As the folder was found.
    receipt_on_disk: Option<Receipt>,
    seeking_receipt: Option<JoinHandle<StoreSearch>>,
    noting_fork: Option<JoinHandle<Option<Option<String>>>>,
}

impl ArchiveWorker {
    /// Keeps checkpoints in `folder`, which is this archive's alone. The store is reached only when a job
    /// needs it: the lanes need their checkpoints after a restart even if it is away.
    pub fn open(
        folder: &Path,
        uploader: Uploader,
        reach: impl Fn(bool) -> Result<History, HistoryError> + Send + Sync + 'static,
    ) -> io::Result<ArchiveWorker> {
        ArchiveWorker::with_pruner(folder, uploader, None, Arc::new(reach))
    }

    /// `disk` is told for how long each write to the archive's own disk has been waiting.
    pub fn timed_by(self, disk: DiskTimer) -> ArchiveWorker {
        ArchiveWorker { disk, ..self }
    }

    /// Gives an archive that is starting the mark and the outbox that its folder holds.
    pub fn resume(&mut self, archive: Archive) -> Archive {
        // The lanes need their checkpoints all the same.
        let outbox =
            self.outbox.contents().inspect_err(|error| tracing::warn!(%error, "cannot read the outbox"));
        archive.with_mark(self.mark.load()).with_outbox(outbox.unwrap_or_default())
    }

    pub fn with_pruner(
        folder: &Path,
        uploader: Uploader,
        pruner: Option<Pruner>,
        reach: Reach,
    ) -> io::Result<ArchiveWorker> {
        let checkpoints = Checkpoints::open(Files::real(), folder)?;
        let (writes, begun) = mpsc::sync_channel(4);
        let waiting_calls = Arc::<Mutex<Option<Box<LatestCalls>>>>::default();
        let calls_to_store = waiting_calls.clone();
        let (delivered, deliveries) = mpsc::sync_channel(1);
        let ((shipped, shippings), (tended, tendings)) = (mpsc::sync_channel(1), mpsc::sync_channel(1));
        let receipt_on_disk = checkpoints.last_receipt()?;
        let mut keeper = StoreKeeper::new(uploader, Outbox::of(folder), reach.clone()).with_pruner(pruner);
        thread::Builder::new().name("uploader".into()).spawn(move || {
            Priority::Spare.assume();
            for write in begun {
                // If nobody is listening the worker has gone, and the loop is about to end.
                match write {
                    StoreWrite::Ship(upload) => _ = shipped.send(keeper.ship(&upload)),
                    StoreWrite::Tend(tend) => _ = tended.send(keeper.tend(&tend)),
                    StoreWrite::Calls => {
                        let calls = calls_to_store.lock().expect("no holder panics").take();
                        calls.iter().for_each(|calls| keeper.store_calls(calls))
                    }
                    StoreWrite::Deliver(ours) => {
                        let outcome = keeper.deliver(&ours);
                        let outcome =
                            outcome.inspect_err(|error| tracing::debug!(%error, "the outbox stays"));
                        _ = delivered.send(outcome.is_ok())
                    }
                }
            }
        })?;
        Ok(ArchiveWorker {
            checkpoints,
            mark: MarkFile::in_folder(Files::real(), folder),
            disk: DiskTimer::default(),
            writes,
            shippings,
            tendings,
            outbox: OutboxExchange::in_folder(folder),
            deliveries,
            is_delivering: false,
            waiting_calls,
            reach,
            rebuilding: None,
            seeking: None,
            receipt_on_disk,
            seeking_receipt: None,
            noting_fork: None,
        })
    }

    fn work_on_outbox(&mut self, job: OutboxJob) -> OutboxDone {
        match job {
            OutboxJob::Read(asker, file) => {
                OutboxDone::Read(asker, self.disk.time(|| self.outbox.read(file)).ok())
            }
            OutboxJob::Gather { file, bytes, is_first, completes } => {
                let kept = self.disk.time(|| self.outbox.gather(file, &bytes, is_first, completes));
                let kept =
                    kept.inspect_err(|error| tracing::warn!(?file, %error, "cannot take another's outbox"));
                OutboxDone::Gathered(kept.is_ok())
            }
            OutboxJob::Deliver(ours) => {
                if !self.is_delivering {
                    self.writes.try_send(StoreWrite::Deliver(ours)).expect("one delivery is made at a time");
                }
                let outcome = self.deliveries.try_recv().ok();
                self.is_delivering = outcome.is_none();
                OutboxDone::Delivered(outcome == Some(true) && self.outbox.discard_gathered().is_ok())
            }
        }
    }

    fn seek_history(&mut self) -> Option<bool> {
        if let Some(done) = self.seeking.take_if(|thread| thread.is_finished()) {
            return done.join().ok().flatten();
        }
        let reach = self.reach.clone();
        let seek = move || match reach(false).and_then(|history| history.is_empty()) {
            // A folder that is not there yet.
            Ok(true) | Err(HistoryError::Hole(_)) => Some(false),
            Ok(false) => {
                tracing::warn!("the object store holds a world's history, so no new world opens with it");
                Some(true)
            }
            Err(error) => {
                tracing::warn!(%error, "no world opens until the object store is known to hold none");
                thread::sleep(ASK_STORE_AGAIN_AFTER);
                None
            }
        };
        if self.seeking.is_none() {
            self.seeking = thread::Builder::new().name("seeker".into()).spawn(seek).ok();
        }
        None
    }

    fn seek_stored_receipt(&mut self) -> StoreSearch {
        if let Some(done) = self.seeking_receipt.take_if(|thread| thread.is_finished()) {
            return done.join().unwrap_or(StoreSearch::Failed);
        }
        let reach = self.reach.clone();
        let seek = move || {
            reach(false)
                .and_then(|history| history.last_receipt())
                .map_or(StoreSearch::Failed, StoreSearch::Found)
        };
        if self.seeking_receipt.is_none() {
            self.seeking_receipt = thread::Builder::new().name("seeker".into()).spawn(seek).ok();
        }
        StoreSearch::UnderWay
    }

    fn note_fork(&mut self, ours: Lineage) -> Option<Option<String>> {
        let noted = self
            .noting_fork
            .take_if(|thread| thread.is_finished())
            .and_then(|done| done.join().ok().flatten());
        let reach = self.reach.clone();
        let note = move || {
            let noted = reach(false).and_then(|history| history.note_fork(&ours));
            noted
                .inspect_err(
                    |error| tracing::warn!(%error, "cannot note in the store that history has forked"),
                )
                .ok()
        };
        if self.noting_fork.is_none() {
            self.noting_fork = thread::Builder::new().name("seeker".into()).spawn(note).ok();
        }
        noted
    }

    /// A generation's first checkpoint is computed again. The file of it is only the word of the machine that opened it.
    fn load(&self, tick: Tick) -> Done {
        match Derivation::read(self.checkpoints.folder(), tick).and_then(|it| it.map(derive).transpose()) {
            Ok(None) => Done::Loaded(tick, self.disk.time(|| self.checkpoints.load(tick))),
            Ok(Some(derived)) => derived,
            Err(error) => {
                tracing::warn!(%tick, %error, "cannot compute this generation's first state again");
                Done::Loaded(tick, None)
            }
        }
    }

    fn rebuild(&mut self, checkpoint: Arc<Checkpoint>) -> Option<Done> {
        if let Some(done) = self.rebuilding.take_if(|thread| thread.is_finished()) {
            return done.join().ok().flatten();
        }
        let (reach, tick) = (self.reach.clone(), checkpoint.tick);
        let replay_in = move |history: History| {
            let stretch = history.last_stretch()?;
            if stretch.opening.as_ref().is_some_and(|it| it.tick == tick && it.pruned.is_none()) {
                let derivation = Derivation::of_opening(&history, &stretch)?;
                return derive(derivation.context("it lacks the generation before")?);
            }
            let replayer = history.replay_to_kept(&stretch, &checkpoint)?;
            anyhow::ensure!(
                replayer.world().digest() == checkpoint.digest,
                "the store's tick {tick} is not this cluster's"
            );
            anyhow::Ok(Done::Loaded(
                tick,
                Some(FullCheckpoint { checkpoint: checkpoint.clone(), lots: replayer.lots() }),
            ))
        };
        // The digest tells this cluster's line from the others.
        let replay = move || {
            let history = reach(false)?;
            let mut tries = history.tree()?.lines().into_iter().map(|line| replay_in(history.along(&line)));
            let live = tries.next().expect("one line is live");
            live.or_else(|error| tries.find(Result::is_ok).unwrap_or(Err(error)))
        };
        let rebuild = move || {
            let rebuilt = replay().inspect_err(|error| {
                tracing::warn!(%tick, %error, "no archive has the kept checkpoint, nor can the store give it yet");
                thread::sleep(ASK_STORE_AGAIN_AFTER);
            });
            rebuilt
                .inspect(|_| tracing::warn!(%tick, "rebuilt the kept checkpoint from the object store"))
                .ok()
        };
        if self.rebuilding.is_none() {
            self.rebuilding = thread::Builder::new().name("rebuilder".into()).spawn(rebuild).ok();
        }
        None
    }
}

fn derive(derivation: Derivation) -> anyhow::Result<Done> {
    let mut earlier = EarlierTicks::default();
    let opening = derivation.compute_watched(RULES_VERSION, &mut |world| earlier.keep(world))?;
    Ok(Done::Derived(opening, earlier))
}

impl Worker<Archive> for ArchiveWorker {
    fn work(&mut self, job: Job) -> Done {
        match job {
            Job::Save(full_checkpoint, receipt) => {
                let tick = full_checkpoint.checkpoint.tick;
                let saved = self.disk.time(|| self.checkpoints.save(&full_checkpoint, receipt));
                let saved =
                    saved.inspect_err(|error| tracing::warn!(%tick, %error, "cannot save a checkpoint"));
                Done::Saved { tick, synced: saved.is_ok() }
            }
            Job::Load(tick) => self.load(tick),
            Job::LoadLast(tick) => Done::LoadedLast(self.disk.time(|| self.checkpoints.load_last(tick))),
            Job::Rebuild(checkpoint) => {
                self.rebuild(checkpoint.clone()).unwrap_or(Done::Loaded(checkpoint.tick, None))
            }
            Job::DiscardBefore(tick) => {
                if let Err(error) = self.disk.time(|| self.checkpoints.discard_before(tick)) {
                    tracing::warn!(%error, "cannot delete old checkpoints");
                }
                Done::Discarded
            }
            Job::Ship(upload) => {
                self.writes.try_send(StoreWrite::Ship(upload)).expect("one upload is shipped at a time");
                Done::Shipping(Shipping::UnderWay)
            }
            Job::StoreCalls(calls) => {
                if self.waiting_calls.lock().expect("no holder panics").replace(calls).is_none() {
                    self.writes.try_send(StoreWrite::Calls).expect("it is sent only when none are waiting");
                }
                Done::CallsPassedOn
            }
            Job::Tend(tend) => {
                self.writes.try_send(StoreWrite::Tend(tend)).expect("one job tends the copy at a time");
                Done::Tending(None)
            }
            Job::TrackTending => Done::Tending(self.tendings.try_recv().ok()),
            Job::Outbox(job) => Done::Outbox(self.work_on_outbox(job)),
            Job::SeekHistory => Done::HistorySought(self.seek_history()),
            Job::SaveMark(mark) => {
                Done::MarkSaved(self.disk.time(|| self.mark.save(mark)).is_ok().then_some(mark))
            }
            Job::SeekReceipts => {
                Done::ReceiptsSought { on_disk: self.receipt_on_disk, in_store: self.seek_stored_receipt() }
            }
            Job::NoteFork(ours) => Done::ForkNoted(self.note_fork(*ours)),
            Job::Track => Done::Shipping(self.shippings.try_recv().unwrap_or(Shipping::UnderWay)),
        }
    }
}
