//! Whether a stopped cluster's parts could start. It asks what they ask themselves, and only reads.

use std::io;
use std::sync::Arc;

use anyhow::Context;
use object_store::memory::InMemory;
use quayside_cluster::Address;
use quayside_host::config::StorePlace;
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::keys::{self, Credentials, certificate};
use quayside_host::membership::owner;
use quayside_host::{Config, misuse};

use super::stopped::Stopped;
use crate::archive::{History, unless_lost};

/// Fails if a key cannot be used. One that is missing is only told of, as `up` makes it.
pub fn check_keys(config: &Config) -> anyhow::Result<()> {
    let shared = [
        keys::ticket_checker(config).map(drop),
        keys::operator_verifier(config).map(drop),
        certificate::identity(config).map(drop),
    ];
    let own = config.parts.keys().map(|&part| Credentials::load(&config.keys_folder(), part).map(drop));
    let is_missing = |error: &anyhow::Error| {
        error.root_cause().downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::NotFound)
    };
    let (missing, unusable): (Vec<_>, Vec<_>) =
        shared.into_iter().chain(own).filter_map(Result::err).partition(is_missing);
    unusable.into_iter().try_for_each(Err)?;
    if let Some(first) = missing.first() {
        tracing::warn!(
            missing = missing.len(),
            "`up` will make keys that `run` cannot start without: {first}"
        );
    }
    Ok(())
}

/// For folders of today's format. It reads them as an upgrade would, and so refuses all that an upgrade would.
pub fn check_disks(home: &Home, config: &Config) -> anyhow::Result<()> {
    let has_files = |part| home.disk(part).read_dir().is_ok_and(|mut files| files.next().is_some());
    anyhow::ensure!(
        config.parts.keys().copied().any(has_files),
        misuse!(
            "{} has no part's folder, so its world cannot be judged; gather them there",
            home.disks().display()
        )
    );
    for &replica in config.parts.keys().filter(|part| matches!(part, Address::Log(..))) {
        owner::is_claimed_by(&Files::real(), replica, config.layout, &home.disk(replica))
            .with_context(|| misuse!("cannot use {}", home.disk(replica).display()))?;
    }
    let Some(stopped) = Stopped::open(home.disks(), config.layout)? else { return Ok(()) };
    let store = match unless_lost(History::open(&StorePlace::of(config)?))? {
        Some(store) => store,
        None => History::over(Arc::new(InMemory::new()))?,
    };
    let scratch =
        tempfile::tempdir().with_context(|| misuse!("cannot copy the logs to read them; set TMPDIR"))?;
    stopped.read(&store, scratch.path()).map(drop)
}
