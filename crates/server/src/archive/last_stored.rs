//! The last segment that an archive has stored. Each file of history names the one before it and none the one after, so a
//! store that has lost its last files would look like one that ends there. The archive therefore notes its end after each
//! upload, in the store and on its own disk.

use std::path::{Path, PathBuf};

use object_store::PutMode;
use quayside_cluster::protocol::lineage::{Lineage, WorldId};
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::stored::{compress, damaged, decompress};
use super::{History, HistoryError, unless_lost};
use crate::files::Files;

pub(super) const NAME: &str = "last-stored";

/// One that is lost, old or damaged only says less.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EndNote {
    pub world: WorldId,
    pub generation: u32,
    pub segment: Tick,
    /// How many archives keep a copy of their own, or 1 if they share the store.
    #[serde(default)]
    pub copies: usize,
}

pub struct LastStored {
    path: PathBuf,
    copies: usize,
}

impl LastStored {
    pub fn of(archive_folder: &Path, copies: usize) -> LastStored {
        LastStored { path: archive_folder.join(NAME), copies }
    }

    /// For a segment that is in the store. History is whole without the notes, so a failure holds nothing up.
    pub fn note(&self, history: &History, ours: &Lineage, segment: Tick) {
        let note = EndNote { world: ours.world, generation: ours.generation, segment, copies: self.copies };
        let json = serde_json::to_vec(&note).expect("it is plain data");
        if let Err(error) = history.wait(history.put_with(NAME, &compress(&json), PutMode::Overwrite.into()))
        {
            tracing::debug!(%error, "cannot note in the store where it ends");
        }
        if let Err(error) = std::fs::write(&self.path, json) {
            tracing::debug!(%error, "cannot note on the archive's disk where the store ends");
        }
    }
}

impl History {
    /// From now on its end is also held against the notes of any archives whose folders are in `parts`.
    pub fn witnessed_by(mut self, parts: &Path) -> History {
        let read = |folder: PathBuf| serde_json::from_slice(&std::fs::read(folder.join(NAME)).ok()?).ok();
        self.witnesses.extend(Files::real().list(parts).unwrap_or_default().into_iter().filter_map(read));
        self
    }

    /// Those of every copy, and of the witnesses.
    pub(super) fn end_notes(&self) -> Result<Vec<EndNote>, HistoryError> {
        let check = |bytes: &[u8]| serde_json::from_slice(&decompress(bytes)?).map_err(damaged);
        let mut notes = self.witnesses.clone();
        for copy in self.copies() {
            notes.extend(unless_lost(copy.wait(copy.checked::<EndNote>(NAME, check)))?);
        }
        Ok(notes)
    }

    /// How many copies of this history its archives kept, as far as they have noted that.
    pub fn copies_kept(&self) -> Result<usize, HistoryError> {
        let newest = self.end_notes()?.into_iter().max_by_key(|it| (it.generation, it.segment));
        Ok(newest.map_or(0, |it| it.copies))
    }
}
