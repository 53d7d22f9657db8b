//! Which of the copies that a cluster kept of its history are at hand.
//!
//! No copy can show that another went no further: one whose machine was cut off has the same bytes as one whose cluster died
//! with it, and so has a backup. So history is known to end only where all of them do.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::last_stored::EndNote;
use super::{History, HistoryError, Uptime};

/// Where an archive keeps its copy.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct CopyPlace {
    host: String,
    folder: String,
    /// The kernel's boot, the device and the inode. Archives on one computer may keep their copies in one folder.
    identity: Option<(String, u64, u64)>,
}

impl CopyPlace {
    pub fn new(host: &str, folder: &Path) -> CopyPlace {
        CopyPlace { host: host.into(), folder: folder.display().to_string(), identity: None }
    }

    /// For the archive's own.
    pub fn identify(&mut self) {
        let found = Uptime::now().zip(Path::new(&self.folder).metadata().ok());
        self.identity = found.map(|(uptime, folder)| (uptime.boot, folder.dev(), folder.ino()));
    }
}

impl EndNote {
    /// The archives whose copy it has been written to.
    fn keepers(&self) -> impl Iterator<Item = &String> {
        let writer = self.archive.as_ref().filter(|_| self.copies > 1);
        let own = writer.and_then(|it| self.places.get(it)?.identity.as_ref());
        let sharers = self.places.iter().filter(move |(_, it)| own.is_some() && it.identity.as_ref() == own);
        writer.into_iter().chain(sharers.map(|(archive, _)| archive))
    }

    /// Whether that archive has gone on to keep its copy elsewhere, and has left the one with the `earlier` note behind.
    fn shows_a_move(&self, earlier: &EndNote, archive: &str) -> bool {
        let places = self.places.get(archive).zip(earlier.places.get(archive));
        (self.generation, self.segment) > (earlier.generation, earlier.segment)
            && places.is_some_and(|(now, then)| (&now.host, &now.folder) != (&then.host, &then.folder))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Census {
    /// How many copies the cluster kept.
    pub kept: usize,
    /// Those that are not read. A backup stands for the copy that it was made from, and no other. One that an archive has left
    /// behind on another machine stands for none.
    pub unread: Vec<Unread>,
    /// Whether several archives all keep theirs in one, or are expected to.
    pub(super) is_in_one_folder: bool,
    /// The newest note is that of the restore which made the copy.
    is_as_restored: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Unread {
    /// None if the copies do not say whose they are.
    archive: Option<String>,
    place: Option<CopyPlace>,
}

impl Census {
    pub fn read(&self) -> usize {
        self.kept - self.unread.len()
    }

    /// For a store that is still the folder which a restore made, with every archive's disk beside it, of a cluster that can
    /// run only on this computer. If all were to write to it and none has, there is no other copy.
    pub(crate) fn note_that_nothing_was_carried(&mut self) {
        if self.is_as_restored && self.is_in_one_folder {
            self.unread.clear();
        }
    }

    /// Why later ticks may have been stored, if they may.
    pub fn doubt(&self) -> Option<String> {
        let named =
            Vec::from_iter(self.unread.iter().filter(|it| it.archive.is_some()).map(Unread::to_string));
        let lacking = if named.is_empty() { "the others".into() } else { named.join(" and ") };
        let unless =
            if self.is_as_restored { ", unless the restored world has never been started" } else { "" };
        (!self.unread.is_empty()).then(|| {
            format!(
                "only {} of the {} archives' copies of the history could be read, and {lacking} may have later ticks{unless}",
                self.read(),
                self.kept
            )
        })
    }
}

impl Unread {
    /// Where it is on its own machine.
    pub fn folder(&self) -> Option<PathBuf> {
        self.place.as_ref().map(|it| PathBuf::from(&it.folder))
    }
}

impl fmt::Display for Unread {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "that of {}", self.archive.as_deref().unwrap_or("another archive"))?;
        self.place.iter().try_for_each(|it| write!(f, " at {}:{}", it.host, it.folder))
    }
}

impl History {
    /// By the archives' notes. Earlier releases wrote none, and then the cluster is taken to have kept `unnoted` copies.
    pub fn census(&self, unnoted: usize) -> Result<Census, HistoryError> {
        let own = self.copies().map(History::last_note).collect::<Result<Vec<_>, _>>()?;
        let mut notes = Vec::from_iter(own.iter().flatten().chain(&self.witnesses));
        notes.sort_by_key(|it| (it.generation, it.segment));
        let kept = notes.last().map_or(unnoted, |it| it.copies).max(1);
        if notes.is_empty() || kept == 1 {
            let unread = vec![Unread { archive: None, place: None }; kept.saturating_sub(own.len())];
            return Ok(Census { kept, unread, is_in_one_folder: false, is_as_restored: false });
        }
        let has_left =
            |note: &EndNote, archive: &str| notes.iter().any(|later| later.shows_a_move(note, archive));
        let read =
            own.iter().flatten().flat_map(|note| note.keepers().filter(move |&it| !has_left(note, it)));
        let (read, places) =
            (BTreeSet::from_iter(read), BTreeMap::from_iter(notes.iter().flat_map(|it| &it.places)));
        let archives = (0..=u8::MAX).take(kept).map(|id| Address::Archive(ArchiveId(id)).to_string());
        let unread = archives.filter(|it| !read.contains(it)).map(|archive| Unread {
            place: places.get(&archive).map(|&it| it.clone()),
            archive: Some(archive),
        });
        let newest = notes[notes.len() - 1];
        Ok(Census {
            kept,
            unread: unread.collect(),
            is_in_one_folder: newest.awaits_all || BTreeSet::from_iter(newest.keepers()).len() == kept,
            is_as_restored: newest.segment == Tick::OPENING,
        })
    }

    /// A branch has none until its first segment.
    fn last_note(&self) -> Result<Option<EndNote>, HistoryError> {
        let newest_first = Vec::from_iter(self.line()?.branches()).into_iter().rev();
        newest_first.map(|branch| self.end_note(branch)).find_map(Result::transpose).transpose()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use quayside_cluster::protocol::lineage::Lineage;

    use super::*;
    use crate::archive::LastStored;

    /// The copy of one archive, which has last stored this segment, when the three were on these hosts.
    fn copy(archive: u8, segment: u64, hosts: [&str; 3]) -> History {
        let (history, folder) =
            (History::over(Arc::new(InMemory::new())).unwrap(), tempfile::tempdir().unwrap());
        let name = |id| Address::Archive(ArchiveId(id));
        let place = |id: u8| CopyPlace::new(hosts[usize::from(id)], Path::new("/nowhere/history"));
        let told = |id| (name(id), serde_json::json!({ name(id).to_string(): place(id) }).to_string());
        let mut last_stored = LastStored::of(folder.path(), name(archive), 3).at(Some(place(archive)));
        last_stored.swap_places(&(0..3).map(told).collect());
        last_stored.note(&history, &Lineage::default(), Tick(segment));
        history
    }

    #[test]
    fn a_copy_that_its_archive_has_left_on_another_machine_does_not_stand_for_that_archives() {
        let (then, now) = (["a", "b", "c"], ["a", "d", "c"]);
        let doubt = |second| {
            copy(0, 600, now).with_copies(vec![second, copy(2, 60, then)]).unwrap().census(1).unwrap().doubt()
        };
        assert_eq!(doubt(copy(1, 540, now)), None);
        assert!(doubt(copy(1, 120, then)).is_some_and(|it| it.contains("that of archive-1 at d:")));
    }
}
