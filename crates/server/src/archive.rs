//! An archive's process.

use std::sync::Arc;

use quayside_archive::Archive;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_host::Launch;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::priority::Priority;
use quayside_store::archive::{ArchiveWorker, History, Pruner, Uploader, broadcast};

use crate::{Shell, drive};

pub fn run(shell: Shell, id: ArchiveId) -> anyhow::Result<()> {
    let Launch { config, data, build, .. } = shell.launch.clone();
    let machine = config.post(Address::Archive(id))?.machine;
    let place = StorePlace::of(&config)?;
    let sharing = Sharing::of(&config, &place);
    let uploader = Uploader::new(sharing, build).in_copy_of(shell.copy_of()).on_disk(
        &config,
        Address::Archive(id),
        &data,
    );
    let new = if uploader.keeps_a_copy() { Archive::with_own_copy } else { Archive::new };
    let archive = new(config.layout, id, machine).having_served(shell.knows_of_a_world());
    let monitor = shell.monitor.clone();
    let pruner = (!config.history.keeps_all())
        .then(|| Pruner::start(config.history, (place.clone(), sharing), move |it| monitor.note_pruning(it)))
        .transpose()?;
    let reach = move |may_create| if may_create { History::create(&place) } else { History::open(&place) };
    let worker = ArchiveWorker::with_pruner(&data, uploader, pruner, Arc::new(reach))?;
    let mut worker = worker.timed_by(shell.monitor.disk_timer());
    let archive = worker.resume(archive);
    match &config.broadcast {
        Some(to) => drive(
            shell,
            broadcast::OnAir::start(archive, id, &config, to)?,
            broadcast::OnAirWorker(worker),
            Priority::Spare,
        ),
        None => drive(shell, archive, worker, Priority::Spare),
    }
}
