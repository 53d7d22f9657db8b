//! What each kind of storage is asked to do, and what it must hold afterwards.

use std::io;
use std::path::Path;

use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::finality::{Checkpoint, FullCheckpoint};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::LogEnd;
use quayside_consensus::{Disk, DurableState, HardState, Write};
use quayside_host::files::Files;
use quayside_log::MemoryDisk;
use quayside_world::{Body, BodyId, Place, Tick, Venue};

use crate::archive::{Checkpoints, FolderStore};
use crate::log::EngineDisk;

/// Steps that are done in order. One that fails is tried again. One that returns is acknowledged.
pub trait Workload: Sync {
    type Storage;

    fn steps(&self) -> usize;
    fn open(&self, files: &Files, folder: &Path) -> io::Result<Self::Storage>;
    fn step(&self, storage: &mut Self::Storage, step: usize) -> io::Result<()>;
    /// Asserts that the first `done` steps are there, and the next wholly or not at all. Says how many can now be
    /// relied on.
    fn check(&self, storage: &mut Self::Storage, done: usize) -> usize;
}

/// Appends, overwrites, compactions and resets, over several files.
pub struct Log {
    file_bytes: u64,
    writes: Vec<Write>,
    /// Before each write, and after the last.
    contents: Vec<(DurableState, Vec<Entry>)>,
}

impl Log {
    pub fn new(seed: u64, steps: u64, entry_bytes: usize) -> Log {
        let (mut rng, mut model) = (fastrand::Rng::with_seed(seed), MemoryDisk::default());
        let (mut writes, mut contents) = (Vec::new(), vec![read_all(&mut model)]);
        let (mut snapshot, mut last) = (0, 0);
        for term in 1..=steps {
            let hard_state = HardState { term, commit: snapshot, ..HardState::default() };
            let mut write = Write { hard_state, ..Write::default() };
            match term % 11 {
                3 => last = rng.u64(snapshot..last),
                6 | 10 => snapshot = last - 1,
                8 => (write.clear, snapshot, last) = (true, last + 5, last + 5),
                _ => {}
            }
            if write.hard_state.commit != snapshot {
                write.snapshot = Some(LogSnapshot {
                    index: snapshot,
                    term,
                    summary: vec![term as u8; 9].into(),
                    terms: vec![LogEnd { term, index: snapshot }],
                });
            }
            for _ in 0..rng.u8(1..4) {
                last += 1;
                let data = (0..rng.usize(1..2 * entry_bytes)).map(|_| rng.u8(..)).collect();
                write.entries.push(Entry { index: last, term, data });
            }
            model.write(&write).unwrap();
            contents.push(read_all(&mut model));
            writes.push(write);
        }
        Log { file_bytes: 10 * entry_bytes as u64, writes, contents }
    }
}

fn read_all(disk: &mut impl Disk) -> (DurableState, Vec<Entry>) {
    let durable_state = disk.durable_state().unwrap();
    let entries = disk
        .read(durable_state.snapshot.as_ref().map_or(0, |snapshot| snapshot.index) + 1, usize::MAX)
        .unwrap();
    (durable_state, entries)
}

impl Workload for Log {
    type Storage = EngineDisk;

    fn steps(&self) -> usize {
        self.writes.len()
    }

    fn open(&self, files: &Files, folder: &Path) -> io::Result<EngineDisk> {
        EngineDisk::with_files_of(self.file_bytes, files, folder)
    }

    fn step(&self, disk: &mut EngineDisk, step: usize) -> io::Result<()> {
        disk.write(&self.writes[step])
    }

    /// A replica takes all that it reads for synced, and tells the leader that it has it.
    fn check(&self, disk: &mut EngineDisk, done: usize) -> usize {
        let read = read_all(disk);
        let found = self.contents.iter().position(|contents| *contents == read);
        assert!(
            found == Some(done) || found == Some(done + 1),
            "{done} writes were synced; it has {found:?}"
        );
        found.unwrap()
    }
}

/// Each checkpoint is saved twice, as after a restart, and then those before the one before are discarded.
pub struct SavedCheckpoints;

fn full_checkpoint(tick: usize) -> FullCheckpoint {
    let checkpoint = Checkpoint { tick: Tick(tick as u64), ..Checkpoint::opening(Venue::plaza()) }.into();
    let bodies = (0..50).map(|id| Body::arrive(BodyId(id * tick as u32), Place::default()));
    FullCheckpoint { checkpoint, lots: vec![(LotId(0), Vec::from_iter(bodies).into())] }
}

impl Workload for SavedCheckpoints {
    type Storage = Checkpoints;

    fn steps(&self) -> usize {
        8
    }

    fn open(&self, files: &Files, folder: &Path) -> io::Result<Checkpoints> {
        Checkpoints::open(files.clone(), folder)
    }

    fn step(&self, checkpoints: &mut Checkpoints, step: usize) -> io::Result<()> {
        checkpoints.save(&full_checkpoint(step / 2), None)?;
        checkpoints.discard_before(Tick((step / 2).saturating_sub(1) as u64))
    }

    /// An archive saves again what it has loaded before it vouches for it.
    fn check(&self, checkpoints: &mut Checkpoints, done: usize) -> usize {
        for tick in 0..self.steps() / 2 {
            let is_owed = 2 * tick < done && done / 2 <= tick + 1;
            match checkpoints.load(Tick(tick as u64)) {
                Some(loaded) => assert!(loaded == full_checkpoint(tick), "checkpoint {tick} is wrong"),
                None => assert!(!is_owed, "checkpoint {tick} is lost, after {done} steps"),
            }
        }
        done
    }
}

/// Each object is written, and then something else is offered under its name.
pub struct StoredHistory;

const OBJECTS: [&str; 4] = ["claim", "segments/1.bin", "segments/2.bin", "2/checkpoints/1.bin"];

fn wait<T>(future: impl Future<Output = T>) -> T {
    // Outside a runtime, a folder is read on the calling thread.
    match std::pin::pin!(future).poll(&mut std::task::Context::from_waker(std::task::Waker::noop())) {
        std::task::Poll::Ready(outcome) => outcome,
        std::task::Poll::Pending => panic!("a folder is never waited for"),
    }
}

impl Workload for StoredHistory {
    type Storage = FolderStore;

    fn steps(&self) -> usize {
        2 * OBJECTS.len()
    }

    fn open(&self, files: &Files, folder: &Path) -> io::Result<FolderStore> {
        FolderStore::open(files.clone(), folder)
    }

    fn step(&self, store: &mut FolderStore, step: usize) -> io::Result<()> {
        let (path, bytes) = (OBJECTS[step / 2].into(), vec![step as u8 + 1; 200]);
        match wait(store.put_opts(&path, bytes.into(), PutMode::Create.into())) {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
            outcome => outcome.map(drop).map_err(io::Error::other),
        }
    }

    fn check(&self, store: &mut FolderStore, done: usize) -> usize {
        for (step, name) in (0..).step_by(2).zip(OBJECTS) {
            match wait(async { store.get(&name.into()).await?.bytes().await }) {
                Ok(bytes) => assert!(bytes == vec![step as u8 + 1; 200], "{name} is torn or overwritten"),
                Err(error) => assert!(step >= done, "{name} is lost: {error}"),
            }
        }
        for object in wait(store.list_with_delimiter(Some(&"segments".into()))).unwrap().objects {
            assert!(OBJECTS.contains(&object.location.as_ref()), "{} is listed", object.location);
        }
        done
    }
}
