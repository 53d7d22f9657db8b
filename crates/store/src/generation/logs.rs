//! One replica's log, read from its folder without a change to it. The replica may be running: see [`Log::read_running`].

use std::collections::BTreeMap;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::{fs, io};

use anyhow::{Context, ensure};
use bytes::Bytes;
use quayside_cluster::protocol::address::{Group, ShardId};
use quayside_cluster::protocol::entry::{Entry, LogEnd, LogSnapshot};
use quayside_consensus::Disk;
use quayside_formats::Format;
use quayside_host::files::Files;
use quayside_log::{Remains, ShardRemains, stored};

use crate::log::EngineDisk;

const READ_BYTES: usize = 1 << 20;

/// Each shard's log, as far as it has been read.
pub type Followed = BTreeMap<Group, Option<ShardRemains>>;

/// A term and an index, which compare as Raft compares logs.
pub type End = (u64, u64);

/// A [`Log`] on its way from one build to another. It has only plain values, so that it never changes.
type Sent = (Option<End>, Option<(End, Bytes)>, Vec<(End, Bytes)>, Vec<(Option<u8>, End)>, bool);

#[derive(Default)]
pub struct Log {
    /// All up to here is left out, as whoever asked for it has no use for that.
    pub after: Option<End>,
    pub snapshot: Option<LogSnapshot>,
    pub entries: Vec<Entry>,
    /// How far other groups are known to have committed.
    pub marks: Vec<(Group, LogEnd)>,
    /// Its replica has been trusted on this disk. Until then it may lack what it acknowledged on the one before.
    pub recovered: bool,
}

impl Log {
    /// `view` is a folder for it to make and remove. The asker `has` a log that ends there, and gets only the rest if this
    /// one has that entry too, and nothing if this one is no longer.
    pub fn read(format: Format, folder: &Path, view: &Path, has: Option<End>) -> io::Result<Log> {
        Log::read_as(format, folder, view, has, false)
    }

    /// The same, while its replica writes to it. Its last writes may be missing, and damage to those is not noticed.
    pub fn read_running(folder: &Path, view: &Path, has: Option<End>) -> io::Result<Log> {
        Log::read_as(Format::CURRENT, folder, view, has, true)
    }

    fn read_as(format: Format, folder: &Path, view: &Path, has: Option<End>, runs: bool) -> io::Result<Log> {
        if !folder.try_exists()? {
            return Ok(Log::default());
        }
        // The engine locks the folder that it is shown.
        fs::create_dir_all(view)?;
        let read = || {
            for file in Files::real().list(&folder.canonicalize()?)?.iter().filter(|it| !it.ends_with("LOCK"))
            {
                symlink(file, view.join(file.file_name().expect("it was listed")))?;
            }
            Log::of(EngineDisk::open_as(format, view, runs)?, has)
        };
        let log = read();
        fs::remove_dir_all(view).and(log)
    }

    fn of(mut disk: EngineDisk, has: Option<End>) -> io::Result<Log> {
        let mut log = Log { marks: disk.marks()?, recovered: disk.has_recovered(), ..Log::default() };
        match has {
            Some((term, index)) if disk.read(index, 1)?.first().is_some_and(|it| it.term == term) => {
                log.after = has
            }
            _ => log.snapshot = disk.snapshot()?,
        }
        while let entries @ [_, ..] = &disk.read(log.end().1 + 1, READ_BYTES)?[..] {
            log.entries.extend_from_slice(entries);
        }
        if Some(log.end()) <= has {
            log = Log { after: Some(log.end()), snapshot: None, entries: Vec::new(), ..log };
        }
        Ok(log)
    }

    pub fn end(&self) -> End {
        let snapshot = self.snapshot.as_ref().map(|snapshot| (snapshot.term, snapshot.index));
        self.entries
            .last()
            .map(|entry| (entry.term, entry.index))
            .or(snapshot)
            .or(self.after)
            .unwrap_or_default()
    }

    /// Into today's format.
    pub fn convert(&mut self, from: Format, group: Group) -> Result<(), quayside_formats::Error> {
        match from {
            Format::CURRENT => Ok(()),
            _ => stored::convert(from, group, self.snapshot.as_mut(), &mut self.entries),
        }
    }

    /// For the control group's.
    pub fn tell(&self, remains: &mut Remains) -> anyhow::Result<()> {
        ensure!(self.after.is_none(), "its beginning is missing");
        Ok(remains.read(Group::Control, self.snapshot.as_ref(), &self.entries)?)
    }

    /// For a shard's: whether it ends before what has been read `so_far`.
    pub fn is_behind(&self, so_far: &Option<ShardRemains>) -> bool {
        so_far.as_ref().is_some_and(|it| self.end() < (it.end().term, it.end().index))
    }

    /// For a shard's: brings what has been read `so_far` to this log's end. Two logs that share an entry are the same up to it.
    pub fn continuing<'a>(&self, so_far: &'a mut Option<ShardRemains>) -> anyhow::Result<&'a ShardRemains> {
        if self.after.is_none() {
            *so_far = Some(ShardRemains::starting_at(self.snapshot.as_ref())?);
        }
        let fits =
            |it: &&mut ShardRemains| self.after.is_none_or(|after| after == (it.end().term, it.end().index));
        let shard = so_far
            .as_mut()
            .filter(fits)
            .context("its group has taken back entries that were read earlier")?;
        shard.follow(&self.entries)?;
        Ok(shard)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let number = |group| if let Group::Shard(ShardId(shard)) = group { Some(shard) } else { None };
        let sent: Sent = (
            self.after,
            self.snapshot.as_ref().map(|it| ((it.term, it.index), it.summary.clone())),
            self.entries.iter().map(|it| ((it.term, it.index), it.data.clone())).collect(),
            self.marks.iter().map(|&(group, mark)| (number(group), (mark.term, mark.index))).collect(),
            self.recovered,
        );
        postcard::to_stdvec(&sent).expect("it is plain data")
    }

    pub fn from_bytes(bytes: &[u8]) -> anyhow::Result<Log> {
        let (after, snapshot, entries, marks, recovered): Sent = postcard::from_bytes(bytes)?;
        let snapshot =
            snapshot.map(|((term, index), summary)| LogSnapshot { index, term, summary, terms: Vec::new() });
        let entry = |((term, index), data)| Entry { index, term, data };
        let group = |shard: Option<u8>| shard.map_or(Group::Control, |it| Group::Shard(ShardId(it)));
        let marks = marks.into_iter().map(|(shard, (term, index))| (group(shard), LogEnd { term, index }));
        Ok(Log {
            after,
            snapshot,
            entries: entries.into_iter().map(entry).collect(),
            marks: marks.collect(),
            recovered,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

    use quayside_consensus::Write;

    use super::*;
    use crate::tests::storage::CHILDREN;

    fn entry(index: u64) -> Entry {
        Entry { index, term: 1, data: vec![index as u8 | 1; 100].into() }
    }

    fn append(disk: &mut EngineDisk, index: u64) {
        disk.write(&Write { entries: vec![entry(index)], ..Write::default() }).unwrap()
    }

    #[test]
    fn a_log_that_grows_while_it_is_read_is_not_taken_for_damaged() {
        let (_no_children, top) = (CHILDREN.read(), tempfile::tempdir().unwrap());
        let (folder, view, written) = (top.path().join("log"), top.path().join("view"), AtomicU64::new(0));
        // All of it fits one file.
        let mut disk = EngineDisk::with_files_of(16 << 20, &Files::unsynced(), &folder).unwrap();
        std::thread::scope(|scope| {
            let writer = scope.spawn(|| {
                for index in 1..=3000 {
                    append(&mut disk, index);
                    written.store(index, SeqCst);
                    std::thread::sleep(std::time::Duration::from_micros(100));
                }
            });
            while !writer.is_finished() {
                let least = written.load(SeqCst);
                let log = Log::read_running(&folder, &view, None).unwrap();
                assert!(log.end().1 >= least);
                assert_eq!(log.entries, Vec::from_iter((1..=log.end().1).map(entry)));
            }
        });
    }

    /// What a reader finds who comes to the log's end, and looks on after more writes.
    #[test]
    fn writes_beyond_the_end_are_damage_only_if_the_replica_is_halted_or_had_synced_them() {
        let (_no_children, top) = (CHILDREN.read(), tempfile::tempdir().unwrap());
        let (folder, view) = (top.path().join("log"), top.path().join("view"));
        let mut disk = EngineDisk::open(&Files::unsynced(), &folder).unwrap();
        let notes =
            [1, 2, 3, 4].map(|index| (append(&mut disk, index), fs::read(folder.join("synced")).unwrap()).1);
        let end = |nth: usize| u64::from_le_bytes(notes[nth][8..16].try_into().unwrap()) as usize;
        let files = Files::real().list(&folder).unwrap();
        let file = files.iter().find(|it| it.extension().is_some_and(|it| it == "raftlog")).unwrap();
        let mut bytes = fs::read(file).unwrap();
        bytes[end(0)..end(1)].fill(0);
        fs::write(file, bytes).unwrap();

        let error = |read: io::Result<Log>| read.err().map(|it| it.kind());
        assert_eq!(error(Log::read_running(&folder, &view, None)), Some(io::ErrorKind::InvalidData));
        fs::write(folder.join("synced"), &notes[0]).unwrap();
        assert_eq!(Log::read_running(&folder, &view, None).unwrap().entries, [entry(1)]);
        assert_eq!(error(Log::read(Format::CURRENT, &folder, &view, None)), Some(io::ErrorKind::InvalidData));
    }
}
