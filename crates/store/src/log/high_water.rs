//! How far a log has been synced, noted beside it. Damage before that place is never a torn write.
//!
//! The note is made after each sync of the log, so it never says too much. It is itself synced only at a clean stop, so
//! after a power cut it may say too little.

use std::io;
use std::path::{Path, PathBuf};

use quayside_host::files::{Access, File, Files};

const NAME: &str = "synced";

/// A place in the log's files.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Position {
    /// The number in the file's name.
    pub file: u64,
    pub offset: u64,
}

impl Position {
    /// The number of one of the files to which the engine appends.
    pub fn file_at(path: &Path) -> Option<u64> {
        path.file_name()?.to_str()?.strip_suffix(".raftlog")?.parse().ok()
    }

    /// With its complement, by which damage to the note itself shows.
    fn to_bytes(self) -> Vec<u8> {
        [self.file, self.offset, !self.file, !self.offset].map(u64::to_le_bytes).concat()
    }

    fn from_bytes(bytes: &[u8]) -> Option<Position> {
        let [file, offset, ..] = bytes.as_chunks().0 else { return None };
        let position = Position { file: u64::from_le_bytes(*file), offset: u64::from_le_bytes(*offset) };
        (position.to_bytes() == bytes).then_some(position)
    }
}

pub struct HighWater {
    files: Files,
    path: PathBuf,
    /// Once something has been written.
    file: Option<Box<dyn File>>,
}

impl HighWater {
    pub fn new(files: &Files, folder: &Path) -> HighWater {
        HighWater { files: files.clone(), path: folder.join(NAME), file: None }
    }

    /// What the note says, or the log's start if there is none. The error is `InvalidData` if the files end before that.
    pub fn vet(files: &Files, folder: &Path) -> io::Result<Position> {
        let synced = match files.read(&folder.join(NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            read => Position::from_bytes(&read?),
        };
        let Some(synced) = synced else { return Ok(Position::default()) };
        for path in files.list(folder)? {
            match Position::file_at(&path) {
                Some(file) if file > synced.file => return Ok(synced),
                Some(file) if file == synced.file && path.metadata()?.len() >= synced.offset => {
                    return Ok(synced);
                }
                _ => {}
            }
        }
        let what = format!("file {} was synced up to byte {}, and ends sooner", synced.file, synced.offset);
        Err(io::Error::new(io::ErrorKind::InvalidData, what))
    }

    /// A note that cannot be written only says too little.
    pub fn raise(&mut self, synced: Position) {
        if self.file.is_none() {
            self.file = self.files.system().open(&self.path, Access::Create).ok();
        }
        let _ = self.file.as_ref().map(|file| file.write_at(&synced.to_bytes(), 0));
    }
}

impl Drop for HighWater {
    fn drop(&mut self) {
        if let (Some(file), Some(folder)) = (&self.file, self.path.parent()) {
            let _ = file.sync().and_then(|()| self.files.system().sync_dir(folder));
        }
    }
}
