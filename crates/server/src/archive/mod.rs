//! An archive's disk, and its way to the object store.

mod checkpoints;
mod folder;
mod format;
mod history;
#[cfg(test)]
mod tests;

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};

use quayside_cluster::Worker;
use quayside_cluster::address::ArchiveId;
use quayside_cluster::archive::{Archive, Done, Job, Parcel, Shipping};

use crate::files::Files;
use crate::process::Precedence;
use crate::{Launch, Shell, drive};
pub use checkpoints::Checkpoints;
pub use folder::FolderStore;
pub use format::{Damaged, Entry, Segment, decode_snapshot};
pub use history::{History, HistoryError};

const STORE_IS_AWAY: &str =
    "history stays in the live log until the object store takes it; check `store` in the cluster's file";

pub(crate) fn run(mut shell: Shell, id: ArchiveId) -> anyhow::Result<()> {
    let Launch { config, data, .. } = shell.launch.clone();
    if shell.wait_for_space(|| Files::real().create_dir_all(&data))?.is_none() {
        return Ok(());
    }
    let archive = Archive::new(config.layout, id);
    let keeper = Keeper::open(&data, move || History::of(&config))?;
    // The whole process already gives way to finality, so its worker need not give way any further.
    drive(shell, archive, keeper, Precedence::Finality)
}

/// Does an [`Archive`]'s jobs. Parcels go to a thread of their own, so no checkpoint waits for the store.
pub struct Keeper {
    checkpoints: Checkpoints,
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
        let checkpoints = Checkpoints::open(Files::real(), folder)?;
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
        Ok(Keeper { checkpoints, parcels, receipts })
    }
}

impl Worker<Archive> for Keeper {
    fn work(&mut self, job: Job) -> Done {
        match job {
            Job::Save(snapshot) => {
                let tick = snapshot.checkpoint.tick;
                let saved = self.checkpoints.save(&snapshot);
                let saved =
                    saved.inspect_err(|error| tracing::warn!(%tick, %error, "cannot save a checkpoint"));
                Done::Saved { tick, synced: saved.is_ok() }
            }
            Job::Load(tick) => Done::Loaded(tick, self.checkpoints.load(tick)),
            Job::DiscardBefore(tick) => {
                if let Err(error) = self.checkpoints.discard_before(tick) {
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
