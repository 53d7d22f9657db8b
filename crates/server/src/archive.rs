//! An archive's process.

use std::path::Path;
use std::sync::Arc;

use quayside_archive::Archive;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::membership::Stamp;
use quayside_host::priority::Priority;
use quayside_host::{Launch, misuse};
use quayside_store::archive::{ArchiveWorker, History, Outbox, Pruner, Uploader, broadcast};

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
    if uploader.keeps_a_copy() {
        check_is_not_outdated(&data, &place)?;
    }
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

/// `upgrade` cannot see the machines' copies of the history, so this is the first look at them. No lane gets a generation's first
/// state without the archives. A trial may go on from wherever it likes, in a branch.
fn check_is_not_outdated(folder: &Path, copy: &StorePlace) -> anyhow::Result<()> {
    let is_real = Stamp::lineage_in(folder).is_some_and(|it| !it.may_be_a_trial());
    let is_outdated =
        || History::open(copy).and_then(|it| Outbox::of(folder).is_outdated_by(&it)).unwrap_or(false);
    anyhow::ensure!(
        !(is_real && is_outdated()),
        misuse!(
            "this generation lacks history that {copy} has: `upgrade` was given folders that were gathered before the cluster \
             last ran. Stop every machine, gather the folders that last ran, and upgrade those. If they are gone, run `restore` \
             with every machine's copy"
        )
    );
    Ok(())
}
