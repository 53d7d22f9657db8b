//! The kernel's own file system.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{fs, io};

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use rustix::io::Errno;

use super::own_folder::resolved;
use super::{Access, File, FileSystem};
use crate::conditions::slowed;
use crate::timings::time_sync;

static FULL: AtomicBool = AtomicBool::new(false);

/// The `full` fault of a rehearsal, which may not be allowed to mount a disk and fill it. Every call of this
/// process that needs a block gives ENOSPC. As on a real disk, empty files can still be made, and any file read,
/// synced, cut short, renamed or removed.
pub fn pretend_full(full: bool) {
    FULL.store(full, Relaxed);
}

fn need_space() -> io::Result<()> {
    if FULL.load(Relaxed) { Err(Errno::NOSPC.into()) } else { Ok(()) }
}

pub(super) struct Os;

impl FileSystem for Os {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn File>> {
        let mut options = fs::OpenOptions::new();
        options.read(true).write(access != Access::Read).create(access == Access::Create);
        Ok(Box::new(options.open(resolved(path))?))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(resolved(from), resolved(to))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(resolved(from), resolved(to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(resolved(path))
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        need_space()?;
        fs::create_dir(resolved(path))
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        time_sync(|| slowed(|| fs::File::open(resolved(path))?.sync_all()))
    }
}

impl File for fs::File {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        need_space()?;
        self.write_all_at(bytes, offset)
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn allocate(&self, offset: u64, bytes: u64) -> io::Result<()> {
        need_space()?;
        match fallocate(self, FallocateFlags::empty(), offset, bytes) {
            Ok(()) | Err(Errno::OPNOTSUPP) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    fn sync(&self) -> io::Result<()> {
        time_sync(|| slowed(|| self.sync_data()))
    }

    fn evict(&self) -> io::Result<()> {
        Ok(fadvise(self, 0, None, Advice::DontNeed)?)
    }
}
