//! An archive's disk, and its way to the object store.

mod format;
mod history;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};

use quayside_cluster::Worker;
use quayside_cluster::address::ArchiveId;
use quayside_cluster::archive::{Archive, Done, Job, Parcel, Shipping, Snapshot};
use quayside_world::Tick;

use crate::process::Precedence;
use crate::{Launch, Shell, drive};
pub use format::{Damaged, Entry, Segment, decode_snapshot};
pub use history::{History, HistoryError};

const STORE_IS_AWAY: &str =
    "history stays in the live log until the object store takes it; check `store` in the cluster's file";

pub(crate) fn run(shell: Shell, id: ArchiveId) -> anyhow::Result<()> {
    let Launch { config, data, .. } = &shell.launch;
    let (archive, config) = (Archive::new(config.layout, id), config.clone());
    let keeper = Keeper::open(data, move || History::of(&config))?;
    // The whole process already gives way to finality, so its worker need not give way any further.
    drive(shell, archive, keeper, Precedence::Finality)
}

/// Does an [`Archive`]'s jobs. Parcels go to a thread of their own, so no checkpoint waits for the store.
pub struct Keeper {
    folder: PathBuf,
    parcels: SyncSender<Arc<Parcel>>,
    receipts: Receiver<Shipping>,
}

impl Keeper {
    /// Keeps checkpoints in `folder`, which is this archive's alone. The store is reached only when there is
    /// something to ship: the lanes need their checkpoints after a restart even if it is away.
    pub fn open(
        folder: &Path,
        mut reach_store: impl FnMut() -> Result<History, HistoryError> + Send + 'static,
    ) -> io::Result<Keeper> {
        fs::create_dir_all(folder)?;
        let (parcels, outbound) = mpsc::sync_channel::<Arc<Parcel>>(1);
        let (inbound, receipts) = mpsc::sync_channel(1);
        let courier = move || {
            let mut history = None;
            for parcel in outbound {
                let shipped =
                    history.take().map_or_else(&mut reach_store, Ok).and_then(|it| ship(it, &parcel));
                history = shipped.inspect_err(|error| tracing::warn!(%error, "{STORE_IS_AWAY}")).ok();
                // If nobody is listening the keeper has gone, and the loop is about to end.
                let _ = inbound.send(if history.is_some() { Shipping::Arrived } else { Shipping::Failed });
            }
        };
        std::thread::Builder::new().name("courier".into()).spawn(courier)?;
        Ok(Keeper { folder: folder.to_owned(), parcels, receipts })
    }

    fn path(&self, tick: Tick) -> PathBuf {
        self.folder.join(format!("{:012}.checkpoint", tick.0))
    }

    fn save(&self, snapshot: &Snapshot) -> io::Result<()> {
        let draft = self.folder.join("draft");
        let mut file = File::create(&draft)?;
        file.write_all(&format::encode_snapshot(snapshot))?;
        file.sync_all()?;
        fs::rename(draft, self.path(snapshot.checkpoint.tick))?;
        File::open(&self.folder)?.sync_all()
    }

    fn load(&self, tick: Tick) -> Option<Snapshot> {
        let bytes = fs::read(self.path(tick)).ok()?;
        decode_snapshot(&bytes)
            .inspect_err(|error| tracing::warn!(%tick, %error, "a checkpoint is unreadable"))
            .ok()
    }

    fn discard_before(&self, tick: Tick) -> io::Result<()> {
        let first = self.path(tick);
        for entry in fs::read_dir(&self.folder)? {
            let path = entry?.path();
            if path.extension() == first.extension() && path < first {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }
}

impl Worker<Archive> for Keeper {
    fn work(&mut self, job: Job) -> Done {
        match job {
            Job::Save(snapshot) => {
                let tick = snapshot.checkpoint.tick;
                let saved = self.save(&snapshot);
                let saved =
                    saved.inspect_err(|error| tracing::warn!(%tick, %error, "cannot save a checkpoint"));
                Done::Saved { tick, synced: saved.is_ok() }
            }
            Job::Load(tick) => Done::Loaded(tick, self.load(tick)),
            Job::DiscardBefore(tick) => {
                if let Err(error) = self.discard_before(tick) {
                    tracing::warn!(%error, "cannot delete old checkpoints");
                }
                Done::Discarded
            }
            Job::Ship(parcel) => {
                self.parcels.try_send(parcel).expect("one parcel is shipped at a time");
                Done::Shipping(Shipping::UnderWay)
            }
            Job::Track => Done::Shipping(self.receipts.try_recv().unwrap_or(Shipping::UnderWay)),
        }
    }
}

fn ship(history: History, parcel: &Parcel) -> Result<History, HistoryError> {
    parcel.landmark.iter().try_for_each(|snapshot| history.put_checkpoint(snapshot))?;
    history.put_segment(&Segment::of(&parcel.pages))?;
    Ok(history)
}
