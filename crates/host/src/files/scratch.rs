//! Files that need not outlast this process: nothing is synced.

use std::io;
use std::path::Path;

use super::os::Os;
use super::{Access, File, FileSystem, Files};

impl Files {
    /// For what is made here only to be sent elsewhere.
    pub fn unsynced() -> Files {
        Files::over(Scratch { writes: true })
    }

    /// For a reader that would mend what it reads. It can make and remove names, but changes no file's bytes.
    pub fn untouched() -> Files {
        Files::over(Scratch { writes: false })
    }
}

struct Scratch {
    writes: bool,
}

struct ScratchFile {
    file: Box<dyn File>,
    writes: bool,
}

impl FileSystem for Scratch {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn File>> {
        let writes = self.writes || (access == Access::Create && !path.try_exists()?);
        Ok(Box::new(ScratchFile { file: Os.open(path, if writes { access } else { Access::Read })?, writes }))
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        Os.rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        Os.link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        Os.remove(path)
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        Os.create_dir(path)
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
}

impl File for ScratchFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if self.writes { self.file.write_at(bytes, offset) } else { Ok(()) }
    }

    fn size(&self) -> io::Result<u64> {
        self.file.size()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        if self.writes { self.file.truncate(size) } else { Ok(()) }
    }

    fn allocate(&self, _: u64, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn evict(&self) -> io::Result<()> {
        Ok(())
    }
}
