//! The log's disk, on TiKV's `raft-engine`.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::{fs, io, thread};

use bytes::Bytes;
use quayside_cluster::Worker;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::LogEnd;
use quayside_consensus::{
    Disk, DurableState, Eviction, HardState, Room, Write, continuation, furthest_marks,
};
use quayside_formats::pin::Catalogue;
use quayside_formats::{Format, Record};
use quayside_host::files::Files;
use quayside_log::{Done, Job, Replica, Unreadable};
use raft::eraftpb;
use raft_engine::{Command, Config, Engine, LogBatch, MessageExt, ReadableSize};
use rustix::fs::{fstatvfs, statvfs};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::engine_files::{END_MARK, EngineFiles};
use super::eviction_switch::EvictionSwitch;
use super::high_water::HighWater;
use super::{folder, slots};

/// The engine can hold many groups. A process has one.
const GROUP: u64 = 1;
/// Its index, term and summary.
const SNAPSHOT: Key<(u64, u64, Bytes)> = (b"base", Record::named("log_snapshot"));
/// Those of the snapshot. An earlier format has none.
const TERMS: Key<Vec<LogEnd>> = (b"terms", Record::named("log_terms"));
const HARD_STATE: Key<HardState> = (b"pledge", Record::named("hard_state"));
const EVICTION: Key<Option<Eviction>> = (b"out", Record::named("eviction"));
const MARKS: Key<Vec<(Group, LogEnd)>> = (b"marks", slots::MARKS.record);
/// The number of the oldest file, and the last index in each file but the newest. The engine does not tell.
const FILES: Key<(u64, Vec<u64>)> = (b"files", Record::named("log_files"));
/// Space is freed by the file. To begin a file takes several syncs, and a group's replicas write the same
/// bytes. So each start draws a size of its own, or all their disks would be held up at the same entry.
const FILE_BYTES: Range<u64> = 14 << 20..16 << 20;
/// The newest file is never freed, so on a small disk the files are smaller: this many would fill it.
const FILES_ON_A_SMALL_DISK: u64 = 32;
/// Or an eighth of a small disk. The engine takes space 2 MB at a time, and other parts may share the disk.
const RESERVE_BYTES: u64 = 64 << 20;
/// No entry goes into this last fraction of the reserve, nor into the room for two snapshots.
const KEPT_FOR_THE_CUT: u64 = 16;
/// Of the space that the newest file has taken in advance no more than this is kept, as a cut into it takes no new space.
const KEPT_IN_THE_FILE: u64 = 256 << 10;
/// With the keys of a write that has no other entry.
const ENTRY_OVERHEAD: u64 = 256;
const ENTRIES_IN_A_READ: u64 = 512;

thread_local! {
    /// The engine keeps the last block that a thread has read, and knows it only by its place in the files, which is
    /// no different in another log. So a thread reads only one log, the one with this id.
    static LOG_OF_THIS_THREAD: OnceCell<u64> = const { OnceCell::new() };
}

/// One of the engine's keys, and what is under it.
type Key<T> = (&'static [u8], Record<T>);

pub fn records(catalogue: &mut Catalogue) {
    catalogue.add(SNAPSHOT.1).add(TERMS.1).add(HARD_STATE.1).add(EVICTION.1).add(MARKS.1).add(FILES.1);
    catalogue.add(slots::TAILS.record);
}

struct Entries;

impl MessageExt for Entries {
    type Entry = eraftpb::Entry;

    fn index(entry: &eraftpb::Entry) -> u64 {
        entry.index
    }
}

pub struct EngineDisk {
    id: u64,
    format: Format,
    engine: Engine<EngineFiles>,
    system: EngineFiles,
    high_water: HighWater,
    eviction_switch: EvictionSwitch,
    /// As they were when it was opened.
    marks_in_slots: Vec<(Group, LogEnd)>,
    /// Entries that were then only in a slot. The first write puts them in the log.
    tail: Vec<Entry>,
    /// For each of the engine's files, oldest first: no entry in it is later than this one.
    files: VecDeque<u64>,
    /// Whether [`FILES`] has all of them but the newest.
    are_files_listed: bool,
    snapshot_bytes: u64,
    failing: bool,
    /// It has been read through once, and found sound.
    in_service: bool,
    set_aside: bool,
    lock: fs::File,
}

impl EngineDisk {
    /// All that it then gives is synced. A log that exists opens on a full disk too. The error is `InvalidData`
    /// if the files are corrupt.
    pub fn open(files: &Files, folder: &Path) -> io::Result<EngineDisk> {
        let file_bytes = FILE_BYTES.start + getrandom::u64()? % (FILE_BYTES.end - FILE_BYTES.start);
        files.create_dir(folder)?;
        let disk = statvfs(folder)?;
        // A disk that does not tell its size is taken to be large.
        let share = Some(disk.f_blocks * disk.f_frsize / FILES_ON_A_SMALL_DISK).filter(|&share| share > 0);
        EngineDisk::with_files_of(file_bytes.min(share.unwrap_or(u64::MAX)), files, folder)
    }

    /// Adds to a log that no replica runs from, and closes it. So a sync that fails need not end the process.
    pub fn prepare(files: &Files, folder: &Path, write: &Write) -> io::Result<()> {
        let mut disk = EngineDisk::open(files, folder)?;
        let written = disk.append(write).map_err(to_io);
        disk.system.check_syncs().and(written)?;
        disk.note_written(write, Ok(()))
    }

    /// As [`EngineDisk::open`], with a chosen size of file.
    pub fn with_files_of(bytes: u64, files: &Files, folder: &Path) -> io::Result<EngineDisk> {
        EngineDisk::with_format(Format::CURRENT, bytes, files, folder, false)
    }

    /// For a log that is only to be read, whose files stay as they are. Its entries, and the summary in its snapshot, are given as they are.
    /// One that `is_growing` ends wherever its replica was found to be, and has at least what that had noted as synced.
    pub fn open_as(format: Format, folder: &Path, is_growing: bool) -> io::Result<EngineDisk> {
        EngineDisk::with_format(format, FILE_BYTES.end, &Files::untouched(), folder, is_growing)
    }

    fn with_format(
        format: Format,
        bytes: u64,
        files: &Files,
        folder: &Path,
        is_growing: bool,
    ) -> io::Result<EngineDisk> {
        let file_size = ReadableSize(bytes);
        let config = Config {
            dir: folder.to_string_lossy().into_owned(),
            target_file_size: file_size,
            purge_threshold: file_size,
            // A seal would wait for it, and the archive compresses far better.
            batch_compression_threshold: ReadableSize(0),
            recovery_threads: 2,
            enable_log_recycle: false,
            ..Config::default()
        };
        files.create_dir(folder)?;
        let lock = folder::lock(folder)?;
        folder::sync(files, folder)?;
        folder::vet_headers(files, folder)?;
        let system =
            EngineFiles::new(files.clone()).growing(is_growing).synced_to(HighWater::vet(files, folder)?);
        let engine = Engine::open_with_file_system(config, Arc::new(system.clone())).map_err(to_io)?;
        system.check_syncs()?;
        // For a file that has just been removed, or begun.
        folder::sync(files, folder)?;
        let mut disk = EngineDisk {
            id: getrandom::u64()?,
            format,
            engine,
            system,
            high_water: HighWater::new(files, folder),
            eviction_switch: EvictionSwitch::new(files, folder),
            marks_in_slots: slots::read(&slots::MARKS, format, files, folder)?.concat(),
            tail: Vec::new(),
            files: VecDeque::new(),
            are_files_listed: true,
            snapshot_bytes: 0,
            failing: false,
            in_service: false,
            set_aside: false,
            lock,
        };
        disk.vet_first_entry()?;
        disk.find_tail(&slots::read(&slots::TAILS, format, files, folder)?)?;
        if !std::mem::take(&mut disk.tail).is_empty() {
            slots::sync(&slots::TAILS, files, folder)?;
            disk.find_tail(&slots::read(&slots::TAILS, format, files, folder)?)?;
        }
        if !disk.marks_in_slots.is_empty() {
            slots::sync(&slots::MARKS, files, folder)?;
            disk.marks_in_slots = slots::read(&slots::MARKS, format, files, folder)?.concat();
        }
        disk.snapshot_bytes = disk.snapshot()?.map_or(0, |snapshot| snapshot.summary.len() as u64);
        if let Some((first, lasts)) = disk.get(FILES)? {
            disk.files.extend(lasts.iter().skip(disk.file_span().0.saturating_sub(first) as usize));
            // A power cut may have brought back files that had been freed.
            (disk.file_span().0..first).for_each(|_| disk.files.push_front(0));
        }
        disk.note_files();
        Ok(disk)
    }

    fn note_written(&mut self, write: &Write, written: io::Result<()>) -> io::Result<()> {
        match (&written, std::mem::replace(&mut self.failing, written.is_err())) {
            (Err(error), false) => tracing::error!("the disk takes no more ({error}); free some space"),
            (Ok(()), true) => tracing::info!("the disk takes writes again"),
            _ => {}
        }
        if written.is_ok() {
            self.high_water.raise(self.system.written());
            if write.hard_state.eviction.is_some() {
                self.eviction_switch.turn_on();
            }
        }
        self.note_files();
        if let (Ok(()), Some(snapshot)) = (&written, &write.snapshot) {
            self.snapshot_bytes = snapshot.summary.len() as u64;
            self.purge(snapshot.index);
        }
        written
    }

    fn find_tail(&mut self, tails: &[Vec<Entry>]) -> io::Result<()> {
        // The first format has no tails, and a hard state that cannot be read as today's.
        let hard_state = if tails.is_empty() { None } else { self.get(HARD_STATE)? };
        let Some(HardState { term, .. }) = hard_state else {
            return Ok(());
        };
        let last = match self.engine.last_index(GROUP) {
            Some(index) => self.read(index, 0)?.first().map(|it| LogEnd { term: it.term, index }),
            None => self.snapshot()?.map(|it| LogEnd { term: it.term, index: it.index }),
        };
        self.tail = continuation(term, last.unwrap_or_default(), tails).into();
        Ok(())
    }

    /// If a file is missing, the engine passes over it and all before it.
    fn vet_first_entry(&mut self) -> io::Result<()> {
        let wanted = self.snapshot()?.map_or(0, |snapshot| snapshot.index) + 1;
        match self.engine.first_index(GROUP) {
            Some(first) if first > wanted => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!("entries from {wanted} on are missing"),
            )),
            _ => Ok(()),
        }
    }

    /// From now on corruption ends the process, whose next start sets the files aside. If it went on, a
    /// follower or an archive that needs the damaged entries would wait for them for ever.
    pub(super) fn in_service(mut self) -> EngineDisk {
        // The last run may have ended between cutting the log and freeing its files.
        if let Ok(Some(snapshot)) = self.snapshot() {
            self.purge(snapshot.index);
        }
        EngineDisk { in_service: true, ..self }
    }

    /// Says whether an earlier log has been set aside.
    pub(super) fn after_set_aside(self, set_aside: bool) -> EngineDisk {
        EngineDisk { set_aside, ..self }
    }

    pub fn snapshot(&self) -> io::Result<Option<LogSnapshot>> {
        let terms = self.get(TERMS)?.unwrap_or_default();
        Ok(self.get(SNAPSHOT)?.map(|(index, term, summary)| LogSnapshot { index, term, summary, terms }))
    }

    /// An earlier format has none.
    pub(crate) fn marks(&self) -> io::Result<Vec<(Group, LogEnd)>> {
        Ok(furthest_marks(self.get(MARKS)?.into_iter().flatten().chain(self.marks_in_slots.iter().copied())))
    }

    pub(crate) fn has_recovered(&self) -> bool {
        self.get(HARD_STATE).ok().flatten().is_some_and(|it: HardState| it.recovered)
    }

    fn get<T: Serialize + DeserializeOwned>(&self, (key, record): Key<T>) -> io::Result<Option<T>> {
        let value = self.engine.get(GROUP, key).map(|bytes| record.read_as(self.format, &bytes));
        Ok(value.transpose().map_err(Unreadable)?)
    }

    /// Does what may read entries, on a new thread if this one has read another log.
    fn reading<T: Send>(&self, read: impl FnOnce(&Engine<EngineFiles>) -> T + Send) -> T {
        let engine = &self.engine;
        if LOG_OF_THIS_THREAD.with(|log| *log.get_or_init(|| self.id)) == self.id {
            return read(engine);
        }
        thread::scope(|scope| scope.spawn(|| read(engine)).join())
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }

    fn append(&mut self, write: &Write) -> raft_engine::Result<()> {
        let mut batch = LogBatch::default();
        if write.clear {
            batch.add_command(GROUP, Command::Clean);
        }
        if let Some(LogSnapshot { index, term, summary, terms }) = &write.snapshot {
            batch.add_command(GROUP, Command::Compact { index: index + 1 });
            put(&mut batch, SNAPSHOT, &(*index, *term, summary.clone()))?;
            put(&mut batch, TERMS, terms)?;
        }
        let cut = write.snapshot.as_ref().map_or(0, |snapshot| snapshot.index);
        let kept = cut + 1..write.entries.first().map_or(u64::MAX, |first| first.index);
        let tail = self.tail.iter().filter(|entry| !write.clear && kept.contains(&entry.index));
        let entries = tail.chain(&write.entries).cloned();
        let entries = entries.map(|Entry { index, term, data }| eraftpb::Entry {
            index,
            term,
            data,
            ..Default::default()
        });
        batch.add_entries::<Entries>(GROUP, &entries.collect::<Vec<_>>())?;
        // With a snapshot too, or the list itself would keep an old file from being freed.
        if !self.are_files_listed || write.snapshot.is_some() {
            let lasts = Vec::from_iter(self.files.iter().take(self.files.len() - 1).copied());
            put(&mut batch, FILES, &(self.file_span().0, lasts))?;
        }
        put(&mut batch, HARD_STATE, &write.hard_state)?;
        put(&mut batch, EVICTION, &write.hard_state.eviction)?;
        put(&mut batch, MARKS, &write.marks)?;
        batch.put(GROUP, END_MARK.to_vec(), Vec::new())?;
        self.engine.write(&mut batch, true)?;
        self.are_files_listed = true;
        self.tail = Vec::new();
        Ok(())
    }

    fn file_span(&self) -> (u64, u64) {
        self.engine.file_span(raft_engine::internals::LogQueue::Append)
    }

    fn file_count(&self) -> usize {
        let (first, last) = self.file_span();
        (last - first + 1) as usize
    }

    fn note_files(&mut self) {
        let last = self.engine.last_index(GROUP).unwrap_or(0);
        self.are_files_listed &= self.files.len() == self.file_count();
        self.files.resize(self.file_count(), last);
        if let Some(newest) = self.files.back_mut() {
            *newest = last.max(*newest);
        }
    }

    /// If live entries are in its oldest fifth, the engine copies them to free those files, which would
    /// hold up syncs for as long as it took. So it is asked only when that fifth is dead.
    fn purge(&mut self, snapshot: u64) {
        let dead = self.files.iter().take_while(|&&last| last <= snapshot).count();
        if dead > self.files.len() / 5 {
            if let Err(error) = self.reading(Engine::purge_expired_files) {
                tracing::warn!("cannot free old log files yet: {error}");
            }
            self.files.drain(..self.files.len().saturating_sub(self.file_count()));
        }
    }
}

impl Worker<Replica> for EngineDisk {
    fn work(&mut self, job: Job) -> Done {
        job.run(self)
    }
}

impl Disk for EngineDisk {
    fn room(&self) -> Room {
        // A disk that does not tell its size is taken to be large.
        let Some(disk) = fstatvfs(&self.lock).ok().filter(|disk| disk.f_blocks > 0) else {
            return Room::default();
        };
        let [size, free] = [disk.f_blocks, disk.f_bavail].map(|blocks| blocks * disk.f_frsize);
        room_on(size, free, self.system.spare_bytes(), self.snapshot_bytes)
    }

    fn durable_state(&mut self) -> io::Result<DurableState> {
        Ok(DurableState {
            snapshot: self.snapshot()?,
            hard_state: HardState {
                eviction: self.get(EVICTION)?.flatten().filter(|_| self.eviction_switch.is_on()),
                ..self.get(HARD_STATE)?.unwrap_or_default()
            },
            marks: self.marks()?,
            set_aside: self.set_aside,
        })
    }

    fn write(&mut self, write: &Write) -> io::Result<()> {
        let written = self.append(write).map_err(to_io);
        if let Err(error) = self.system.check_syncs() {
            panic!("a sync failed ({error}); start this replica again, and it will see what the disk holds");
        }
        self.note_written(write, written)
    }

    fn end_eviction(&mut self) -> io::Result<()> {
        self.eviction_switch.turn_off()
    }

    fn read(&mut self, from: u64, bytes: usize) -> io::Result<Vec<Entry>> {
        if let Some(nth) = self.tail.iter().position(|entry| entry.index == from) {
            return Ok(self.tail[nth..].into());
        }
        let mut entries = Vec::new();
        if let Some((first, last)) = self.engine.first_index(GROUP).zip(self.engine.last_index(GROUP))
            && (first..=last).contains(&from)
        {
            let end = (last + 1).min(from + ENTRIES_IN_A_READ);
            self.reading(|it| it.fetch_entries_to::<Entries>(GROUP, from, end, Some(bytes), &mut entries))
                .map_err(to_io)
                .inspect_err(|error| {
                    let has_rotted = self.in_service && error.kind() == io::ErrorKind::InvalidData;
                    assert!(!has_rotted, "the log has become corrupt ({error}); start this replica again");
                })?;
        }
        Ok(entries
            .into_iter()
            .map(|entry| Entry { index: entry.index, term: entry.term, data: entry.data })
            .collect())
    }
}

/// Whether a new log in this folder would have only its reserve.
pub fn is_nearly_full(folder: &Path) -> bool {
    let disk = statvfs(folder).ok().filter(|disk| disk.f_blocks > 0);
    disk.is_some_and(|it| room_on(it.f_blocks * it.f_frsize, it.f_bavail * it.f_frsize, 0, 0).is_nearly_full)
}

/// All in bytes. `spare` is what the newest file has taken in advance.
pub(crate) fn room_on(size: u64, free: u64, spare: u64, snapshot: u64) -> Room {
    let (reserve, snapshots) = (RESERVE_BYTES.min(size / 8), 2 * snapshot);
    let on_the_disk = (free + spare).saturating_sub(snapshots + reserve / KEPT_FOR_THE_CUT);
    Room {
        is_nearly_full: free < reserve + snapshots,
        bytes_for_entries: on_the_disk.max(spare.saturating_sub(snapshots + KEPT_IN_THE_FILE)),
        entry_overhead: ENTRY_OVERHEAD,
    }
}

fn put<T: Serialize + DeserializeOwned>(
    batch: &mut LogBatch,
    (key, record): Key<T>,
    value: &T,
) -> raft_engine::Result<()> {
    batch.put(GROUP, key.to_vec(), record.write(value))
}

/// `InvalidData` if the files are corrupt.
pub(super) fn to_io(error: raft_engine::Error) -> io::Error {
    use raft_engine::Error::{Codec, Corruption, Io, Protobuf};
    match error {
        Io(error) => error,
        Corruption(_) | Codec(_) | Protobuf(_) => {
            io::Error::new(io::ErrorKind::InvalidData, error.to_string())
        }
        // Nothing here is compressed, and the byte that says so is under no checksum.
        other if other.to_string().contains("compress") => {
            io::Error::new(io::ErrorKind::InvalidData, other.to_string())
        }
        other => io::Error::other(other.to_string()),
    }
}
