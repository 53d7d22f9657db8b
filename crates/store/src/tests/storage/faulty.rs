//! A file system that fails, fills and loses power.
//!
//! A real folder plays the page cache, so that code which lists it by itself sees the truth. Beside it is kept what
//! the disk holds, and what has not been synced. A power cut builds the folder again from those.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{fs, io};

use fastrand::Rng;
use quayside_host::files::{Access, File, FileSystem};
use rustix::io::Errno;

/// Far smaller than a real one, so that small writes tear too.
const SECTOR: usize = 32;
const ROOT: usize = 0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The process dies in this call. No later one has any effect.
    Crash,
    /// This call gives EIO.
    Error,
    /// From this call on, each that needs a block gives ENOSPC.
    Full,
}

/// What becomes of the sectors, sizes and names that were not synced.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Loss {
    All,
    /// Each is kept or lost by itself, in any order.
    Some,
    /// All names are kept, and no contents.
    Contents,
}

enum Change {
    Write(usize, Vec<u8>),
    Resize(usize),
}

type Names = BTreeMap<OsString, usize>;

/// A file or a folder.
#[derive(Default)]
struct Inode {
    is_folder: bool,
    bytes: Vec<u8>,
    unsynced_bytes: Vec<Change>,
    names: Names,
    /// Each is done wholly or not at all. A rename has two parts.
    unsynced_names: Vec<Vec<(OsString, Option<usize>)>>,
}

impl Inode {
    fn settle_bytes(&mut self, mut keep: impl FnMut() -> bool) {
        self.unsynced_bytes.drain(..).filter(|_| keep()).for_each(|change| apply(&mut self.bytes, &change));
    }

    fn settle_names(&mut self, mut keep: impl FnMut() -> bool) {
        for (name, inode) in self.unsynced_names.drain(..).filter(|_| keep()).flatten() {
            match inode {
                Some(inode) => self.names.insert(name, inode),
                None => self.names.remove(&name),
            };
        }
    }

    fn child(&self, name: &OsString) -> Option<usize> {
        let latest = self.unsynced_names.iter().flatten().rfind(|(changed, _)| changed == name);
        latest.map_or_else(|| self.names.get(name).copied(), |&(_, inode)| inode)
    }
}

fn apply(bytes: &mut Vec<u8>, change: &Change) {
    match change {
        Change::Resize(size) => bytes.resize(*size, 0),
        Change::Write(at, written) => {
            bytes.resize(bytes.len().max(at + written.len()), 0);
            bytes[*at..][..written.len()].copy_from_slice(written);
        }
    }
}

pub struct State {
    root: PathBuf,
    inodes: Vec<Inode>,
    rng: Rng,
    pub calls: usize,
    /// By the number of the call.
    pub faults: BTreeMap<usize, Fault>,
    /// Calls are neither counted nor failed.
    pub is_spared: bool,
    pub is_dead: bool,
    pub is_full: bool,
}

impl State {
    fn call(&mut self) -> io::Result<()> {
        if self.is_spared {
            return Ok(());
        }
        if !self.is_dead {
            self.calls += 1;
            match self.faults.remove(&self.calls) {
                Some(Fault::Error) => return Err(Errno::IO.into()),
                Some(Fault::Crash) => self.is_dead = true,
                Some(Fault::Full) => self.is_full = true,
                None => {}
            }
        }
        if self.is_dead { Err(io::Error::other("the process is dead")) } else { Ok(()) }
    }

    fn call_for_space(&mut self) -> io::Result<()> {
        self.call()?;
        if self.is_full { Err(Errno::NOSPC.into()) } else { Ok(()) }
    }

    fn find(&self, path: &Path) -> Option<usize> {
        let mut names = path.strip_prefix(&self.root).expect("it is on this disk").iter();
        names.try_fold(ROOT, |folder, name| self.inodes[folder].child(&name.to_owned()))
    }

    fn name(&mut self, changes: &[(&Path, Option<usize>)]) {
        let folder = self.find(changes[0].0.parent().unwrap()).unwrap();
        let changes = changes.iter().map(|(path, inode)| (path.file_name().unwrap().to_owned(), *inode));
        self.inodes[folder].unsynced_names.push(changes.collect());
    }

    fn create(&mut self, path: &Path, is_folder: bool) -> usize {
        self.inodes.push(Inode { is_folder, ..Inode::default() });
        self.name(&[(path, Some(self.inodes.len() - 1))]);
        self.inodes.len() - 1
    }

    /// No file may be open.
    pub fn cut_power(&mut self, loss: Loss) {
        for inode in &mut self.inodes {
            inode.settle_bytes(|| loss == Loss::Some && self.rng.bool());
            inode.settle_names(|| loss == Loss::Contents || loss == Loss::Some && self.rng.bool());
        }
        fs::remove_dir_all(&self.root).unwrap();
        self.rebuild(ROOT, &self.root, &mut BTreeMap::new());
    }

    fn rebuild(&self, number: usize, path: &Path, built: &mut BTreeMap<usize, PathBuf>) {
        let inode = &self.inodes[number];
        match built.insert(number, path.to_owned()) {
            _ if inode.is_folder => fs::create_dir(path).unwrap(),
            Some(other_name) => fs::hard_link(other_name, path).unwrap(),
            None => fs::write(path, &inode.bytes).unwrap(),
        }
        inode.names.iter().for_each(|(name, &child)| self.rebuild(child, &path.join(name), built));
    }
}

#[derive(Clone)]
pub struct FaultyDisk(Arc<Mutex<State>>);

impl FaultyDisk {
    /// `root` is an empty folder.
    pub fn new(root: &Path, seed: u64) -> FaultyDisk {
        FaultyDisk(Arc::new(Mutex::new(State {
            root: root.to_owned(),
            inodes: vec![Inode { is_folder: true, ..Inode::default() }],
            rng: Rng::with_seed(seed),
            calls: 0,
            faults: BTreeMap::new(),
            is_spared: false,
            is_dead: false,
            is_full: false,
        })))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }
}

impl FileSystem for FaultyDisk {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn File>> {
        let mut state = self.state();
        state.call()?;
        let mut options = fs::OpenOptions::new();
        let cache =
            options.read(true).write(access != Access::Read).create(access == Access::Create).open(path)?;
        let inode = state.find(path).unwrap_or_else(|| state.create(path, false));
        Ok(Box::new(FaultyFile { disk: self.clone(), inode, cache }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.state();
        state.call()?;
        let inode = state.find(from);
        fs::rename(from, to).map(|()| state.name(&[(from, None), (to, inode)]))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.state();
        state.call()?;
        let inode = state.find(from);
        fs::hard_link(from, to).map(|()| state.name(&[(to, inode)]))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        let mut state = self.state();
        state.call()?;
        fs::remove_file(path).map(|()| state.name(&[(path, None)]))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        let mut state = self.state();
        state.call_for_space()?;
        fs::create_dir(path).map(|()| _ = state.create(path, true))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        let mut state = self.state();
        state.call()?;
        let folder = state.find(path).ok_or(io::ErrorKind::NotFound)?;
        state.inodes[folder].settle_names(|| true);
        Ok(())
    }
}

struct FaultyFile {
    disk: FaultyDisk,
    inode: usize,
    cache: fs::File,
}

impl FaultyFile {
    fn resize(&self, state: &mut State, size: u64) -> io::Result<()> {
        self.cache.set_len(size)?;
        state.inodes[self.inode].unsynced_bytes.push(Change::Resize(size as usize));
        Ok(())
    }
}

impl File for FaultyFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.disk.state().call().and_then(|()| self.cache.read_exact_at(buffer, offset))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        let was_stopped = state.is_dead || state.is_full;
        let outcome = state.call_for_space();
        let written = match outcome {
            Ok(()) => bytes,
            Err(_) if was_stopped => &[],
            Err(_) => &bytes[..state.rng.usize(..bytes.len().max(1))],
        };
        self.cache.write_all_at(written, offset)?;
        let sectors = written.chunks(SECTOR).zip((offset as usize..).step_by(SECTOR));
        state.inodes[self.inode]
            .unsynced_bytes
            .extend(sectors.map(|(it, at)| Change::Write(at, it.to_vec())));
        outcome
    }

    fn size(&self) -> io::Result<u64> {
        self.disk.state().call().and_then(|()| Ok(self.cache.metadata()?.len()))
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.call().and_then(|()| self.resize(&mut state, size))
    }

    fn allocate(&self, offset: u64, bytes: u64) -> io::Result<()> {
        let mut state = self.disk.state();
        state.call_for_space()?;
        self.resize(&mut state, self.cache.metadata()?.len().max(offset + bytes))
    }

    /// As on Linux, one that fails marks its pages clean, though not all were written.
    fn sync(&self) -> io::Result<()> {
        let state = &mut *self.disk.state();
        let outcome = state.call();
        if !state.is_dead {
            let (inode, size) = (&mut state.inodes[self.inode], self.cache.metadata()?.len());
            inode.settle_bytes(|| outcome.is_ok() || state.rng.bool());
            inode.unsynced_bytes.extend(outcome.is_err().then_some(Change::Resize(size as usize)));
        }
        outcome
    }

    fn evict(&self) -> io::Result<()> {
        let mut state = self.disk.state();
        state.call()?;
        let inode = &state.inodes[self.inode];
        let mut bytes = inode.bytes.clone();
        inode.unsynced_bytes.iter().for_each(|change| apply(&mut bytes, change));
        self.cache.write_all_at(&bytes, 0)
    }
}
