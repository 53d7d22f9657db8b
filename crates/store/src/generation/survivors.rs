//! The calls that a lost cluster confirmed after its store's end. Only a control replica's disk that has survived has them.

use std::path::Path;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::calls::CallRecord;
use quayside_host::files::Files;
use quayside_host::membership::Stamp;
use quayside_log::Remains;

use super::Log;
use crate::archive::Header;

/// The latest calls in the log of each control replica in `parts` that is of the generation with this header. One log does not
/// show which were committed, or that it is not a trial's, so they are only to be told of. `scratch` must be there.
pub(super) fn calls_in(parts: &Path, header: &Header, scratch: &Path) -> Vec<CallRecord> {
    let is_ours = |folder: &Path| {
        let part = folder.file_name().and_then(|name| name.to_str()?.parse().ok());
        matches!(part, Some(Address::Log(Group::Control, _)))
            && Stamp::lineage_in(folder)
                .is_some_and(|it| (it.world, it.generation) == (header.world, header.generation))
    };
    let mut calls = Vec::new();
    let folders = Files::real().list(parts).unwrap_or_default();
    if !folders.is_empty() && !folders.iter().any(|it| is_ours(it)) {
        tracing::warn!(
            "{} has no control replica of this world's last generation, so it shows no later calls",
            parts.display()
        );
    }
    for folder in folders.iter().filter(|it| is_ours(it)) {
        match read(folder, scratch) {
            Ok(more) => calls.extend(more),
            Err(error) => tracing::warn!("cannot look for later calls in {}: {error:#}", folder.display()),
        }
    }
    calls
}

fn read(folder: &Path, scratch: &Path) -> anyhow::Result<Vec<CallRecord>> {
    let format = Stamp::format_of(folder)?.context("its format is not known")?;
    let mut log = Log::read(format, &folder.join("log"), &scratch.join("surviving-log"), None)?;
    log.convert(format, Group::Control)?;
    let mut remains =
        Remains { precedes_format_5: format == quayside_formats::Format::Second, ..Remains::default() };
    log.tell(&mut remains)?;
    Ok(remains
        .residents
        .calls
        .into_iter()
        .chain(remains.unsealed.into_iter().flat_map(|it| it.calls))
        .collect())
}
