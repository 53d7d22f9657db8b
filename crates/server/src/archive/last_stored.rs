//! The last segment that an archive has stored. Each file of history names the one before it and none the one after, so a
//! store that has lost its last files would look like one that ends there. The archive therefore notes its end after each
//! upload, in the store and on its own disk.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use object_store::PutMode;
use quayside_cluster::protocol::lineage::{Lineage, WorldId};
use quayside_history::{BranchId, Line};
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::stored::{compress, damaged, decompress};
use super::{History, HistoryError, unless_lost};
use crate::files::Files;

const NAME: &str = "last-stored";

/// A branch's note lies outside its prefix, so that it outlasts the loss of all that.
pub(super) fn name_for(line: &Line) -> String {
    if line.tip() == BranchId::ROOT { NAME.into() } else { format!("{NAME}-{}", line.tip()) }
}

/// One that is lost, old or damaged only says less.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct EndNote {
    pub world: WorldId,
    pub generation: u32,
    pub segment: Tick,
    /// How many archives keep a copy of their own, or 1 if they share the store.
    #[serde(default)]
    pub copies: usize,
    /// The name of the archive that wrote it.
    #[serde(default)]
    pub archive: Option<String>,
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
        let archive = self.path.parent().and_then(Path::file_name).map(|it| it.to_string_lossy().into());
        let note =
            EndNote { world: ours.world, generation: ours.generation, segment, copies: self.copies, archive };
        let json = serde_json::to_vec(&note).expect("it is plain data");
        let put = |line| {
            history.wait(history.put_with(&name_for(&line), &compress(&json), PutMode::Overwrite.into()))
        };
        if let Err(error) = history.line().and_then(put) {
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
        let mut notes = self.witnesses.clone();
        for copy in self.copies() {
            notes.extend(copy.end_note()?);
        }
        Ok(notes)
    }

    fn end_note(&self) -> Result<Option<EndNote>, HistoryError> {
        let check = |bytes: &[u8]| serde_json::from_slice(&decompress(bytes)?).map_err(damaged);
        unless_lost(self.wait(self.checked(&name_for(&self.line()?), check)))
    }

    /// How many copies it reads, if those that one archive has written count once.
    pub fn distinct_copies(&self) -> Result<usize, HistoryError> {
        let (mut named, mut others) = (BTreeSet::new(), 0);
        for copy in self.copies() {
            match copy.end_note()?.filter(|it| it.copies > 1).and_then(|it| it.archive) {
                Some(archive) => _ = named.insert(archive),
                None => others += 1,
            }
        }
        Ok(named.len() + others)
    }

    /// How many copies of this history its archives kept, as far as they have noted that.
    pub fn copies_kept(&self) -> Result<usize, HistoryError> {
        let newest = self.end_notes()?.into_iter().max_by_key(|it| (it.generation, it.segment));
        Ok(newest.map_or(0, |it| it.copies))
    }
}
