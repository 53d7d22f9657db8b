//! An archive's disk, and its way to the object store.

mod chain;
mod checkpoints;
mod claim;
mod course;
mod folder;
mod format;
mod history;
mod holes;
mod links;
mod place;
mod scrub;
pub(crate) mod stored;
#[cfg(test)]
mod tests;
mod uploader;
mod uptimes;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::Worker;
use quayside_cluster::archive::{Archive, Done, Job, Shipping, StoreSearch, Upload};
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::message::Receipt;

use crate::files::Files;
use crate::process::Priority;
use crate::{Launch, Shell, drive};
pub use chain::Stretch;
pub use checkpoints::Checkpoints;
pub use claim::Claim;
pub use folder::FolderStore;
pub use format::{Entry, Segment, decode_full_checkpoint};
pub(crate) use history::unless_lost;
pub use history::{History, HistoryError};
pub use holes::Hole;
pub use links::StoredLinks;
pub use place::StorePlace;
pub use stored::{Cut, Damaged, Header, Kind, Opening, StoredFile, Unpacked};
pub use uploader::{Outbox, Sharing, Uploader};
pub use uptimes::Uptime;
use uptimes::UptimeNotes;

const STORE_IS_AWAY: &str =
    "history stays in the live log until the object store takes it; check `store` in the cluster's file";
const ASK_STORE_AGAIN_AFTER: Duration = Duration::from_secs(1);

pub(crate) fn run(shell: Shell, id: ArchiveId) -> anyhow::Result<()> {
    let Launch { config, data, build, .. } = shell.launch.clone();
    let machine = config.post(Address::Archive(id))?.machine;
    let archive = Archive::new(config.layout, id, machine).having_served(shell.knows_of_a_world());
    let place = StorePlace::of(&config)?;
    let uploader = Uploader::new(Sharing::of(&config, &place), build).in_copy_of(shell.copy_of()).on_disk(
        &config,
        Address::Archive(id),
        &data,
    );
    let reach = move |may_create| if may_create { History::create(&place) } else { History::open(&place) };
    let worker = ArchiveWorker::open(&data, uploader, reach)?;
    drive(shell, archive, worker, Priority::Spare)
}

/// Opens the object store. It is told whether a folder that is not there may be made.
type Reach = Arc<dyn Fn(bool) -> Result<History, HistoryError> + Send + Sync>;

/// Does an [`Archive`]'s jobs. Those that need the store have threads of their own, so no checkpoint waits for it.
pub struct ArchiveWorker {
    checkpoints: Checkpoints,
    uploads: SyncSender<Arc<Upload>>,
    shippings: Receiver<Shipping>,
    reach: Reach,
    rebuilding: Option<JoinHandle<Option<FullCheckpoint>>>,
    seeking: Option<JoinHandle<Option<bool>>>,
    /// As the folder was found.
    receipt_on_disk: Option<Receipt>,
    seeking_receipt: Option<JoinHandle<StoreSearch>>,
}

impl ArchiveWorker {
    /// Keeps checkpoints in `folder`, which is this archive's alone. The store is reached only when a job
    /// needs it: the lanes need their checkpoints after a restart even if it is away.
    pub fn open(
        folder: &Path,
        mut uploader: Uploader,
        reach: impl Fn(bool) -> Result<History, HistoryError> + Send + Sync + 'static,
    ) -> io::Result<ArchiveWorker> {
        let (checkpoints, reach) = (Checkpoints::open(Files::real(), folder)?, Arc::new(reach) as Reach);
        let (uploads, outbound) = mpsc::sync_channel::<Arc<Upload>>(1);
        let (inbound, shippings) = mpsc::sync_channel(1);
        let (outbox, reach_store, mut reached) = (Outbox::of(folder), reach.clone(), None);
        let receipt_on_disk = checkpoints.last_receipt()?;
        let mut uptime_notes = UptimeNotes::default();
        let mut ship = move |upload: &Upload| {
            uploader.check_has_own_name(upload)?;
            let history = reached.take().map_or_else(|| reach_store(uploader.may_begin(upload)), Ok)?;
            uploader.deliver(&outbox, &history, &upload.lineage)?;
            let head = uploader.ship(&history, upload)?;
            // A bucket dates its files by a clock of its own.
            if let Some(uptime) = Uptime::now().filter(|_| history.is_folder()) {
                uptime_notes.keep(&history, (upload.tick_logs[0].tick_events.tick, upload.last()), uptime);
            }
            Ok::<_, HistoryError>((head, uploader.survey(reached.insert(history))))
        };
        thread::Builder::new().name("uploader".into()).spawn(move || {
            Priority::Spare.assume();
            for upload in outbound {
                // If nobody is listening the worker has gone, and the loop is about to end.
                let _ = inbound.send(match ship(&upload) {
                    Ok((head, hole)) => Shipping::Arrived { head, hole },
                    Err(error) if error.is_in_the_history() => Shipping::Refused(error.to_string()),
                    Err(error) => {
                        tracing::warn!(%error, "{STORE_IS_AWAY}");
                        Shipping::Failed
                    }
                });
            }
        })?;
        Ok(ArchiveWorker {
            checkpoints,
            uploads,
            shippings,
            reach,
            rebuilding: None,
            seeking: None,
            receipt_on_disk,
            seeking_receipt: None,
        })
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

    fn rebuild(&mut self, checkpoint: Arc<Checkpoint>) -> Option<FullCheckpoint> {
        if let Some(done) = self.rebuilding.take_if(|thread| thread.is_finished()) {
            return done.join().ok().flatten();
        }
        let (reach, tick) = (self.reach.clone(), checkpoint.tick);
        let replay = move || {
            let history = reach(false)?;
            let replayer = history.replay_to(&history.last_stretch()?, tick)?;
            if replayer.world().digest() != checkpoint.digest {
                return Err(HistoryError::Fork(format!("the store's tick {tick} is not this cluster's")));
            }
            Ok(FullCheckpoint { checkpoint, lots: replayer.lots() })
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

impl Worker<Archive> for ArchiveWorker {
    fn work(&mut self, job: Job) -> Done {
        match job {
            Job::Save(full_checkpoint, receipt) => {
                let tick = full_checkpoint.checkpoint.tick;
                let saved = self.checkpoints.save(&full_checkpoint, receipt);
                let saved =
                    saved.inspect_err(|error| tracing::warn!(%tick, %error, "cannot save a checkpoint"));
                Done::Saved { tick, synced: saved.is_ok() }
            }
            Job::Load(tick) => Done::Loaded(tick, self.checkpoints.load(tick)),
            Job::Rebuild(checkpoint) => Done::Loaded(checkpoint.tick, self.rebuild(checkpoint)),
            Job::DiscardBefore(tick) => {
                if let Err(error) = self.checkpoints.discard_before(tick) {
                    tracing::warn!(%error, "cannot delete old checkpoints");
                }
                Done::Discarded
            }
            Job::Ship(upload) => {
                self.uploads.try_send(upload).expect("one upload is shipped at a time");
                Done::Shipping(Shipping::UnderWay)
            }
            Job::SeekHistory => Done::HistorySought(self.seek_history()),
            Job::SeekReceipts => {
                Done::ReceiptsSought { on_disk: self.receipt_on_disk, in_store: self.seek_stored_receipt() }
            }
            Job::Track => Done::Shipping(self.shippings.try_recv().unwrap_or(Shipping::UnderWay)),
        }
    }
}
