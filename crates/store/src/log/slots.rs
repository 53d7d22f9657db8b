//! The small files beside a log in which marks and entries overtake its writes (`docs/log.md`).
//!
//! Each is written in place, so that a write takes one sync. The replica never picks the one that it relies on, so a
//! torn one is passed over.

use std::io;
use std::path::{Path, PathBuf};

use quayside_cluster::Worker;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::entry::Entry;
use quayside_cluster::protocol::message::LogEnd;
use quayside_consensus::TAIL_SLOTS;
use quayside_formats::{Format, Record};
use quayside_host::files::{Access, File, Files};
use quayside_log::{Done, Job, MARK_SLOTS, Replica, Unreadable};
use quayside_world::fnv1a;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const MARKS: Kind<Vec<(Group, LogEnd)>> =
    Kind { name: "marks", count: MARK_SLOTS, record: Record::named("marks") };
pub const TAILS: Kind<Vec<Entry>> =
    Kind { name: "tail", count: TAIL_SLOTS, record: Record::named("log_tail") };

pub struct Kind<T> {
    name: &'static str,
    count: usize,
    /// In a slot, a checksum and a length come before it.
    pub record: Record<T>,
}

impl<T> Kind<T> {
    fn paths(&self, folder: &Path) -> impl Iterator<Item = PathBuf> {
        (0..self.count).map(|slot| folder.join(format!("{}-{slot}", self.name)))
    }
}

pub struct Slot {
    files: Files,
    path: PathBuf,
    /// Once its name is synced.
    file: Option<Box<dyn File>>,
}

impl Slot {
    /// Makes the files that are missing, so that nothing waits for that. A slot that cannot be made now is made when it is needed.
    pub fn open_all<T>(kind: &Kind<T>, files: &Files, folder: &Path) -> Vec<Slot> {
        let opened = Vec::from_iter(
            kind.paths(folder).map(|path| (files.system().open(&path, Access::Create).ok(), path)),
        );
        let are_named = files.system().sync_dir(folder).is_ok();
        let slot = |(file, path): (Option<_>, _)| Slot {
            files: files.clone(),
            path,
            file: file.filter(|_| are_named),
        };
        opened.into_iter().map(slot).collect()
    }

    /// It is synced when this returns.
    pub fn save<T: Serialize + DeserializeOwned>(&mut self, kind: &Kind<T>, value: &T) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => {
                let file = self.files.system().open(&self.path, Access::Create)?;
                self.files.sync_name(&self.path)?;
                none.insert(file)
            }
        };
        let record = kind.record.write(value);
        let header = [fnv1a(&record), record.len() as u32].map(u32::to_le_bytes).concat();
        file.write_at(&[header, record].concat(), 0)?;
        file.sync()
    }
}

impl Worker<Replica> for Slot {
    fn work(&mut self, job: Job) -> Done {
        // The log's own next write has all this too, and tells the operator if the disk fails.
        match job {
            Job::SaveMarks { slot, marks } => {
                Done::MarksSaved { slot, is_synced: self.save(&MARKS, &marks).is_ok() }
            }
            Job::SaveTail { slot, entries } => {
                Done::TailSaved { slot, is_synced: self.save(&TAILS, &entries).is_ok() }
            }
            _ => unreachable!("a slot's thread has no other job"),
        }
    }
}

/// Makes sure that all that can be read of them is on the disk, as [`super::folder::sync`] does for the log.
pub fn sync<T>(kind: &Kind<T>, files: &Files, folder: &Path) -> io::Result<()> {
    kind.paths(folder).filter(|path| path.exists()).try_for_each(|path| {
        let file = files.system().open(&path, Access::Write)?;
        file.sync().and_then(|()| file.evict())
    })
}

/// What is whole in a folder's slots of one kind.
pub fn read<T: Serialize + DeserializeOwned>(
    kind: &Kind<T>,
    format: Format,
    files: &Files,
    folder: &Path,
) -> io::Result<Vec<T>> {
    let mut values = Vec::new();
    for path in kind.paths(folder).filter(|path| path.exists()) {
        if let Some(record) = whole_record(&files.read(&path)?) {
            values.push(kind.record.read_as(format, record).map_err(Unreadable)?);
        }
    }
    Ok(values)
}

fn whole_record(bytes: &[u8]) -> Option<&[u8]> {
    let (sum, rest) = bytes.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    rest.get(..u32::from_le_bytes(*length) as usize).filter(|record| fnv1a(record).to_le_bytes() == *sum)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use quayside_consensus::{Disk, HardState, Write};

    use super::*;
    use crate::log::EngineDisk;
    use crate::tests::storage::CHILDREN;
    use crate::tests::storage::faulty::{Fault, FaultyDisk, Loss};

    fn marks(index: u64) -> Vec<(Group, LogEnd)> {
        vec![(Group::Control, LogEnd { term: 1, index })]
    }

    fn entries(term: u64, indexes: std::ops::RangeInclusive<u64>) -> Vec<Entry> {
        indexes.map(|index| Entry { index, term, data: vec![index as u8; 100].into() }).collect()
    }

    #[test]
    fn a_log_opens_with_the_longest_whole_tail_of_its_term_and_its_next_write_keeps_that() {
        let (files, folder) = (Files::real(), tempfile::tempdir().unwrap());
        let log = || EngineDisk::open(&files, folder.path()).unwrap();
        let write = |term, entries| {
            let hard_state = HardState { term, ..HardState::default() };
            log().write(&Write { entries, hard_state, ..Write::default() }).unwrap()
        };
        let found = || {
            let mut log = log();
            Vec::from_iter((1..).map_while(|index| log.read(index, 0).unwrap().into_iter().next()))
        };
        write(1, entries(1, 1..=3));
        let mut slots = Slot::open_all(&TAILS, &files, folder.path());
        for (slot, tail) in slots.iter_mut().zip([3..=4, 3..=5, 4..=6, 5..=9]) {
            slot.save(&TAILS, &entries(1, tail)).unwrap();
        }
        assert_eq!(found(), entries(1, 1..=6));
        fs::write(&slots[2].path, &fs::read(&slots[2].path).unwrap()[..200]).unwrap();
        assert_eq!(found(), entries(1, 1..=5));

        write(2, Vec::new());
        assert_eq!(found(), entries(1, 1..=5));
        write(2, entries(2, 4..=4));
        assert_eq!(found(), [entries(1, 1..=3), entries(2, 4..=4)].concat());
        slots[0].save(&TAILS, &entries(2, 5..=7)).unwrap();
        write(3, entries(3, 6..=6));
        assert_eq!(found(), [entries(1, 1..=3), entries(2, 4..=5), entries(3, 6..=6)].concat());
    }

    /// A replica acknowledges what it has started with, and need make no write for that.
    #[test]
    fn a_tail_that_a_start_has_found_outlasts_a_power_cut_though_its_own_sync_never_ended_or_failed() {
        let _no_children = CHILDREN.read();
        for fault in [Fault::Crash, Fault::Error] {
            let top = tempfile::tempdir().unwrap();
            let (disk, folder) = (FaultyDisk::new(top.path(), 1), top.path().join("log"));
            let files = Files::over(disk.clone());
            let log = || EngineDisk::open(&files, &folder).unwrap();
            let hard_state = HardState { term: 1, ..HardState::default() };
            log().write(&Write { entries: entries(1, 1..=3), hard_state, ..Write::default() }).unwrap();
            let mut slot = Slot::open_all(&TAILS, &files, &folder).remove(0);
            let its_sync = disk.state().calls + 2;
            disk.state().faults.insert(its_sync, fault);
            assert!(slot.save(&TAILS, &entries(1, 4..=5)).is_err());
            drop(slot);

            disk.state().is_dead = false;
            let found = log().read(4, 0).unwrap();
            assert!(fault == Fault::Error || found == entries(1, 4..=5));
            disk.state().cut_power(Loss::All);
            assert!(log().read(4, 0).unwrap() == found, "{fault:?}");
        }
    }

    #[test]
    fn a_mark_that_a_start_has_found_outlasts_a_power_cut_though_its_own_sync_never_ended_or_failed() {
        let _no_children = CHILDREN.read();
        for fault in [Fault::Crash, Fault::Error] {
            let top = tempfile::tempdir().unwrap();
            let (disk, folder) = (FaultyDisk::new(top.path(), 1), top.path().join("log"));
            let files = Files::over(disk.clone());
            let log = || EngineDisk::open(&files, &folder).unwrap();
            log().write(&Write { marks: marks(5), ..Write::default() }).unwrap();
            let mut slot = Slot::open_all(&MARKS, &files, &folder).remove(0);
            let its_sync = disk.state().calls + 2;
            disk.state().faults.insert(its_sync, fault);
            assert!(slot.save(&MARKS, &marks(9)).is_err());
            drop(slot);

            disk.state().is_dead = false;
            let found = log().durable_state().unwrap().marks;
            assert!(fault == Fault::Error || found == marks(9));
            disk.state().cut_power(Loss::All);
            assert_eq!(log().durable_state().unwrap().marks, found, "{fault:?}");
        }
    }

    #[test]
    fn a_log_opens_with_the_furthest_whole_mark_wherever_that_is() {
        let (files, folder) = (Files::real(), tempfile::tempdir().unwrap());
        let log = || EngineDisk::open(&files, folder.path()).unwrap();
        let found = || log().durable_state().unwrap().marks;
        log().write(&Write { marks: marks(5), ..Write::default() }).unwrap();
        let mut slots = Slot::open_all(&MARKS, &files, folder.path());
        for (slot, index) in [(0, 7), (1, 900), (2, 3)] {
            slots[slot].save(&MARKS, &marks(index)).unwrap();
        }
        Slot::open_all(&MARKS, &files, folder.path());
        assert_eq!(found(), marks(900));

        let whole = fs::read(&slots[1].path).unwrap();
        let last = whole.len() - 1;
        for torn in [whole[..last].to_vec(), [&whole[..last], &[1]].concat(), vec![0; whole.len()]] {
            fs::write(&slots[1].path, torn).unwrap();
            assert_eq!(found(), marks(7));
        }
        log().write(&Write { marks: marks(8), ..Write::default() }).unwrap();
        assert_eq!(found(), marks(8));
    }
}
