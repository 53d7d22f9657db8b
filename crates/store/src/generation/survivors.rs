//! The calls that a lost cluster confirmed after its store's end. Only a control replica's disk that has survived has them.

use std::cmp::Ordering;
use std::path::Path;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::calls::CallRecord;
use quayside_host::files::Files;
use quayside_host::membership::Stamp;
use quayside_log::Remains;

use super::Log;
use crate::archive::{Header, History, HistoryError};

/// What surviving logs record. One log does not show which of its last calls were committed, but any of them could have been.
#[derive(Default)]
pub(super) struct Survivors {
    /// In the logs of the cluster whose history is restored, or of its successor.
    pub own: Vec<CallRecord>,
    /// In those that may be a trial's. They are only to be told of.
    pub doubted: Vec<CallRecord>,
}

impl Survivors {
    /// Adds the latest calls of each control replica in `parts` that may follow the generation with this header. `scratch` must be there.
    pub fn read(
        &mut self,
        parts: &Path,
        (history, header): (&History, &Header),
        scratch: &Path,
    ) -> Result<(), HistoryError> {
        let (folders, mut has_any) = (Files::real().list(parts).unwrap_or_default(), false);
        for folder in &folders {
            let part = folder.file_name().and_then(|name| name.to_str()?.parse().ok());
            let (Some(Address::Log(Group::Control, _)), Some(lineage)) = (part, Stamp::lineage_in(folder))
            else {
                continue;
            };
            let calls = match lineage.generation.cmp(&header.generation) {
                _ if lineage.world != header.world => continue,
                Ordering::Equal | Ordering::Greater if history.is_continued_by(&lineage)? => &mut self.own,
                Ordering::Equal => &mut self.doubted,
                Ordering::Less | Ordering::Greater => continue,
            };
            has_any = true;
            match read(folder, scratch) {
                Ok(more) => calls.extend(more),
                Err(error) => {
                    tracing::warn!("cannot look for later calls in {}: {error:#}", folder.display())
                }
            }
        }
        if !folders.is_empty() && !has_any {
            tracing::warn!(
                "{} has no control replica of this world's last generation, so it shows no later calls",
                parts.display()
            );
        }
        Ok(())
    }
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
