//! `raft-engine`'s file system, on [`Files`]. It also keeps the engine from three things that it would do:
//!
//! - On an error that says "nospace" it begins a new file, and if that fails too goes on in the old one, which
//!   the next start takes for corruption. The kernel's errors do not have that word, and are passed on as they are.
//! - It panics in a failed sync, and again as it is dropped. Here the failure is noted, and nothing more is done.
//! - At a start it drops whatever follows the first damage in a file, or the first read that fails. Here it may
//!   drop only a torn write.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::{Arc, Mutex, OnceLock};

use quayside_host::files::{Access, File, Files};
use raft_engine::env::{FileSystem, Handle, Permission, WriteExt};

use super::high_water::Position;

/// The last key of every write. It is longer than any run of bytes that a player chooses.
pub const END_MARK: &[u8] = b"\xffend of a write\xff";
/// The length of the mark's empty value, and the write's checksum.
const BYTES_AFTER_MARK: usize = 1 + 4;
/// A power cut loses whole sectors, which then read as zeros. Real ones are longer than this.
const SHORTEST_HOLE: usize = 32;
/// A write begins with its length. Its first sector may hold no more of it than a part of that.
const LENGTH_BYTES: usize = 8;

/// The first error of its kind.
#[derive(Clone, Default)]
struct Failure(Arc<OnceLock<io::Error>>);

impl Failure {
    fn note(&self, error: &io::Error) {
        self.0.get_or_init(|| copy(error));
    }

    fn check(&self) -> io::Result<()> {
        self.0.get().map_or(Ok(()), |error| Err(copy(error)))
    }
}

fn copy(error: &io::Error) -> io::Error {
    io::Error::new(error.kind(), error.to_string())
}

#[derive(Clone)]
pub struct EngineFiles {
    files: Files,
    failed_sync: Failure,
    failed_read: Failure,
    /// How far the log is known to have been synced before this start.
    synced: Position,
    /// Another process is appending to the log.
    is_growing: bool,
    /// Where the last write ended.
    written: Arc<Mutex<Position>>,
    /// Where the space ends that was last taken in advance.
    allocated: Arc<Mutex<Position>>,
}

impl EngineFiles {
    pub fn new(files: Files) -> EngineFiles {
        let (failed_sync, failed_read, synced, is_growing, written, allocated) = Default::default();
        EngineFiles { files, failed_sync, failed_read, synced, is_growing, written, allocated }
    }

    pub fn synced_to(self, synced: Position) -> EngineFiles {
        EngineFiles { synced, ..self }
    }

    pub fn growing(self, is_growing: bool) -> EngineFiles {
        EngineFiles { is_growing, ..self }
    }

    pub fn written(&self) -> Position {
        *self.written.lock().expect("nothing panics while it is held")
    }

    /// How much more the newest file can take, however full its disk is.
    pub fn spare_bytes(&self) -> u64 {
        let (written, allocated) =
            (self.written(), *self.allocated.lock().expect("nothing panics while it is held"));
        if allocated.file == written.file { allocated.offset.saturating_sub(written.offset) } else { 0 }
    }

    /// An error for ever after a sync has failed, as nothing is then known about that file.
    pub fn check_syncs(&self) -> io::Result<()> {
        self.failed_sync.check()
    }

    fn open_as(&self, path: &Path, access: Access) -> io::Result<EngineFile> {
        self.check_syncs()?;
        let file = self.files.system().open(path, access)?;
        Ok(EngineFile {
            file,
            number: Position::file_at(path),
            system: self.clone(),
            is_newest: access != Access::Read,
        })
    }
}

impl FileSystem for EngineFiles {
    type Handle = EngineFile;
    type Reader = Cursor;
    type Writer = Cursor;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<EngineFile> {
        let file = self.open_as(path.as_ref(), Access::Create)?;
        // The engine does this for every file but its first.
        self.files.system().sync_dir(path.as_ref().parent().expect("it is in the log's folder"))?;
        Ok(file)
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<EngineFile> {
        self.open_as(
            path.as_ref(),
            if permission == Permission::ReadOnly { Access::Read } else { Access::Write },
        )
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.check_syncs()?;
        self.files.remove(path.as_ref())
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.check_syncs()?;
        self.files.rename(from.as_ref(), to.as_ref())
    }

    fn new_reader(&self, handle: Arc<EngineFile>) -> io::Result<Cursor> {
        Ok(Cursor { handle, offset: 0 })
    }

    fn new_writer(&self, handle: Arc<EngineFile>) -> io::Result<Cursor> {
        Ok(Cursor { handle, offset: 0 })
    }
}

pub struct EngineFile {
    file: Box<dyn File>,
    /// If it is one of those to which the engine appends.
    number: Option<u64>,
    system: EngineFiles,
    /// When it was opened.
    is_newest: bool,
}

impl EngineFile {
    fn for_writing(&self) -> io::Result<&dyn File> {
        self.system.check_syncs().map(|()| &*self.file)
    }
}

impl Handle for EngineFile {
    /// Called only at a start, with the offset of a write that does not check out.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.system.failed_read.check()?;
        let is_torn = || {
            let mut tail = vec![0; self.file_size()?.saturating_sub(offset)];
            self.file.read_at(&mut tail, offset as u64).map(|()| may_be_torn(&tail, offset))
        };
        let synced = self.system.synced;
        let was_synced = self.number == Some(synced.file) && (offset as u64) < synced.offset;
        // In a log that grows, whole writes may have come since the engine found its end here.
        if !self.is_newest || was_synced || !(self.system.is_growing || is_torn()?) {
            let what = format!("a write at byte {offset} of a file is damaged, and it was once whole");
            return Err(io::Error::new(io::ErrorKind::InvalidData, what));
        }
        self.for_writing()?.truncate(offset as u64)
    }

    fn file_size(&self) -> io::Result<usize> {
        Ok(self.file.size()? as usize)
    }

    fn sync(&self) -> io::Result<()> {
        if let Err(error) = self.for_writing().and_then(File::sync) {
            self.system.failed_sync.note(&error);
        }
        Ok(())
    }
}

/// Whether a power cut can have left this `tail` of a file, which begins at `offset` with a write that does not check out.
fn may_be_torn(tail: &[u8], offset: usize) -> bool {
    let Some(mark) = tail.windows(END_MARK.len()).position(|bytes| bytes == END_MARK) else { return true };
    let Some((write, later)) = tail.split_at_checked(mark + END_MARK.len() + BYTES_AFTER_MARK) else {
        return true;
    };
    let is_blank = |bytes: &[u8]| bytes.iter().all(|&byte| byte == 0);
    let first_sector = (SHORTEST_HOLE - offset % SHORTEST_HOLE).min(LENGTH_BYTES);
    let has_its_length =
        write.first_chunk().is_some_and(|&it| u64::from_be_bytes(it) >> 8 == write.len() as u64);
    let has_hole = (!has_its_length && is_blank(&write[..first_sector]))
        || write.windows(SHORTEST_HOLE).any(is_blank)
        || write.ends_with(&[0]);
    // Each write is synced before the next begins.
    has_hole && is_blank(later)
}

pub struct Cursor {
    handle: Arc<EngineFile>,
    offset: u64,
}

impl Cursor {
    fn note_allocated(&self, offset: u64) {
        if let Some(file) = self.handle.number {
            *self.handle.system.allocated.lock().expect("nothing panics while it is held") =
                Position { file, offset };
        }
    }
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let EngineFile { file, system, .. } = &*self.handle;
        let read = file.size().and_then(|size| {
            let count = buffer.len().min(size.saturating_sub(self.offset) as usize);
            file.read_at(&mut buffer[..count], self.offset).map(|()| count)
        });
        let count = read.inspect_err(|error| system.failed_read.note(error))?;
        self.offset += count as u64;
        Ok(count)
    }
}

impl Write for Cursor {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.handle.for_writing()?.write_at(bytes, self.offset)?;
        self.offset += bytes.len() as u64;
        if let Some(file) = self.handle.number {
            *self.handle.system.written.lock().expect("nothing panics while it is held") =
                Position { file, offset: self.offset };
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for Cursor {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.offset = match to {
            SeekFrom::Start(offset) => offset,
            SeekFrom::Current(by) => self.offset.saturating_add_signed(by),
            SeekFrom::End(by) => self.handle.file.size()?.saturating_add_signed(by),
        };
        Ok(self.offset)
    }
}

impl WriteExt for Cursor {
    fn truncate(&mut self, size: usize) -> io::Result<()> {
        self.handle.for_writing()?.truncate(size as u64)?;
        self.offset = size as u64;
        self.note_allocated(self.offset);
        Ok(())
    }

    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        self.handle.for_writing()?.allocate(offset as u64, bytes as u64)?;
        self.note_allocated((offset + bytes) as u64);
        Ok(())
    }
}
