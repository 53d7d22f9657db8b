//! The last segment that an archive has stored. Each file of history names the one before it and none the one after, so a
//! store that has lost its last files would look like one that ends there. The archive therefore notes its end after each
//! upload, in the store and on its own disk.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use object_store::PutMode;
use quayside_cluster::Address;
use quayside_cluster::protocol::lineage::{Lineage, WorldId};
use quayside_history::{BranchId, Line};
use quayside_host::config::Epoch;
use quayside_host::files::Files;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::census::{Census, CopyPlace};
use super::stored::{compress, damaged, decompress};
use super::{History, HistoryError, unless_lost};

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
    /// The branch that holds it. Earlier releases did not say.
    #[serde(default)]
    pub branch: Option<BranchId>,
    /// How many archives keep a copy of their own, or 1 if they share the store.
    #[serde(default)]
    pub copies: usize,
    /// The name of the archive that wrote it.
    #[serde(default)]
    pub archive: Option<String>,
    /// Where each archive's copy is, as far as that one knew.
    #[serde(default)]
    pub places: BTreeMap<String, CopyPlace>,
    /// In a restore's: the lost cluster's archives all had one folder, so the new ones are expected to share this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_all: bool,
    /// That of the cluster's file, which a restore from an older file must pass.
    #[serde(default)]
    pub epoch: Epoch,
}

impl EndNote {
    fn of(&Lineage { world, generation, .. }: &Lineage, copies: usize) -> EndNote {
        let (branch, archive, places, awaits_all, epoch) = Default::default();
        EndNote {
            world,
            generation,
            segment: Tick::OPENING,
            branch,
            copies,
            archive,
            places,
            awaits_all,
            epoch,
        }
    }

    fn on_disk(path: &Path) -> Option<EndNote> {
        serde_json::from_slice(&std::fs::read(path).ok()?).ok()
    }

    fn json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("it is plain data")
    }
}

pub struct LastStored {
    path: PathBuf,
    archive: Address,
    copies: usize,
    places: BTreeMap<String, CopyPlace>,
    epoch: Epoch,
}

impl LastStored {
    pub fn of(archive_folder: &Path, archive: Address, copies: usize) -> LastStored {
        let (places, epoch) = Default::default();
        LastStored { path: archive_folder.join(NAME), archive, copies, places, epoch }
    }

    pub fn in_epoch(self, epoch: Epoch) -> LastStored {
        LastStored { epoch, ..self }
    }

    /// For an archive that keeps a copy of its own there.
    pub(super) fn at(mut self, place: Option<CopyPlace>) -> LastStored {
        if let Some(place) = place {
            self.places = EndNote::on_disk(&self.path).map(|it| it.places).unwrap_or_default();
            self.places.insert(self.archive.to_string(), place);
        }
        self
    }

    /// Each archive tells all the places that it knows, as one that has just started may fetch its last file from the first
    /// that it hears. An archive's own word outranks another's.
    pub(super) fn swap_places(&mut self, others: &BTreeMap<Address, String>) -> Option<String> {
        for (teller, told) in others {
            for (archive, place) in
                serde_json::from_str::<BTreeMap<String, CopyPlace>>(told).unwrap_or_default()
            {
                if archive == teller.to_string() || !self.places.contains_key(&archive) {
                    self.places.insert(archive, place);
                }
            }
        }
        self.places.get_mut(&self.archive.to_string())?.identify();
        serde_json::to_string(&self.places).ok()
    }

    /// For a segment that is in the store. History is whole without the notes, so a failure holds nothing up.
    pub fn note(&self, history: &History, ours: &Lineage, segment: Tick) {
        let (archive, places) = (Some(self.archive.to_string()), self.places.clone());
        let branch = history.line().ok().map(|line| line.holder_of(segment));
        let note =
            EndNote { segment, branch, archive, places, epoch: self.epoch, ..EndNote::of(ours, self.copies) };
        if let Err(error) = history.put_note(&note) {
            tracing::debug!(%error, "cannot note in the store where it ends");
        }
        if let Err(error) = std::fs::write(&self.path, note.json()) {
            tracing::debug!(%error, "cannot note on the archive's disk where the store ends");
        }
    }
}

impl History {
    /// From now on its end is also held against the notes of any archives whose folders are in `parts`.
    pub fn witnessed_by(mut self, parts: &Path) -> History {
        let read = |folder: PathBuf| EndNote::on_disk(&folder.join(NAME));
        self.witnesses.extend(Files::real().list(parts).unwrap_or_default().into_iter().filter_map(read));
        self
    }

    /// Those of every copy, and of the witnesses.
    pub(super) fn end_notes(&self) -> Result<Vec<EndNote>, HistoryError> {
        let mut notes = self.witnesses.clone();
        for copy in self.copies() {
            notes.extend(copy.end_note(copy.line()?.tip())?);
        }
        Ok(notes)
    }

    /// The same, but for those of another branch of this store. A branch that the store has lost may have been the real one.
    pub(super) fn end_notes_of_its_line(&self) -> Result<Vec<EndNote>, HistoryError> {
        let (mut notes, line) = (self.end_notes()?, self.line()?);
        let elsewhere = |note: &EndNote| note.branch.filter(|&it| it != line.holder_of(note.segment));
        if notes.iter().any(|note| elsewhere(note).is_some()) {
            let tree = self.tree()?;
            notes.retain(|note| {
                elsewhere(note).is_none_or(|it| it != BranchId::ROOT && tree.branch(it).is_none())
            });
        }
        Ok(notes)
    }

    /// The latest that any archive is known to have run in.
    pub(crate) fn last_epoch(&self) -> Result<Epoch, HistoryError> {
        Ok(self.end_notes()?.iter().map(|it| it.epoch).max().unwrap_or_default())
    }

    pub(super) fn end_note(&self, branch: BranchId) -> Result<Option<EndNote>, HistoryError> {
        let check = |bytes: &[u8]| serde_json::from_slice(&decompress(bytes)?).map_err(damaged);
        unless_lost(self.wait(self.checked(&name_for(&Line::of_only(branch)), check)))
    }

    /// For a new store that is to be carried to one of so many archives. It must not pass for the only copy, should that one
    /// never write to it.
    pub(crate) fn note_copies(
        &self,
        ours: &Lineage,
        copies: usize,
        lost: &Census,
    ) -> Result<(), HistoryError> {
        self.put_note(&EndNote { awaits_all: lost.is_in_one_folder, ..EndNote::of(ours, copies) })
    }

    fn put_note(&self, note: &EndNote) -> Result<(), HistoryError> {
        self.wait(self.put_with(&name_for(&self.line()?), &compress(&note.json()), PutMode::Overwrite.into()))
    }
}
