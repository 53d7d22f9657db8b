//! What is done to a log's folder before the engine reads it. None of it needs space on the disk.

use std::path::{Path, PathBuf};
use std::{fs, io};

use quayside_host::files::{Access, Files};
use raft_engine::internals::debug::build_file_reader;
use rustix::fs::{FlockOperation, flock};

use super::engine::to_io;
use super::engine_files::EngineFiles;

/// The extensions of the engine's two series of files. Their names sort in order of age.
const SERIES: [&str; 2] = ["raftlog", "rewrite"];
/// A mark, a version and an alignment.
const HEADER_BYTES: usize = 53 + 8 + 8;

/// The folder is this process's until the result is dropped.
pub fn lock(folder: &Path) -> io::Result<fs::File> {
    let lock = fs::File::open(folder)?;
    flock(&lock, FlockOperation::NonBlockingLockExclusive)
        .map_err(|error| io::Error::other(format!("another process is using it ({error})")))?;
    Ok(lock)
}

/// Makes sure that all that can be read is on the disk. A process that was killed may have left a write in the
/// page cache. One whose sync failed has left a write there that no later sync will save.
pub fn sync(files: &Files, folder: &Path) -> io::Result<()> {
    for series in SERIES {
        // Each of the others was synced before the next was begun.
        if let Some(newest) = list(files, folder, series)?.last() {
            let file = files.system().open(newest, Access::Write)?;
            file.sync()?;
            file.evict()?;
        }
    }
    files.system().sync_dir(folder)
}

/// Removes a newest file that a crash or a full disk left without its header, and refuses any other bad header.
/// No checksum covers one. If the newest one's mark is damaged, the engine empties that file without a word. If
/// its alignment is, the engine allocates that many bytes, and so aborts at every start.
pub fn vet_headers(files: &Files, folder: &Path) -> io::Result<()> {
    for series in SERIES {
        for (age, path) in list(files, folder, series)?.iter().rev().enumerate() {
            match vet_header(files, path) {
                Err(error) if error.kind() == io::ErrorKind::InvalidData && age == 0 => {
                    if files.read(path)?.iter().skip(HEADER_BYTES).any(|&byte| byte != 0) {
                        return Err(error);
                    }
                    files.remove(path)?;
                }
                vetted => vetted?,
            }
        }
    }
    Ok(())
}

fn vet_header(files: &Files, path: &Path) -> io::Result<()> {
    let mut reader = build_file_reader(&EngineFiles::new(files.clone()), path).map_err(to_io)?;
    match reader.parse_format().map_err(to_io)?.alignment {
        0 => Ok(()),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, format!("the header of {}", path.display()))),
    }
}

fn list(files: &Files, folder: &Path, series: &str) -> io::Result<Vec<PathBuf>> {
    let mut paths = files.list(folder)?;
    // The engine's are named by numbers. It passes over any other, such as the `._` companions that macOS adds.
    let is_numbered =
        |path: &Path| path.file_stem().and_then(|it| it.to_str()?.parse::<u64>().ok()).is_some();
    paths.retain(|path| path.extension().is_some_and(|extension| extension == series) && is_numbered(path));
    Ok(paths)
}
