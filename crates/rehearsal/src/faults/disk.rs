//! Copies of running parts' disks, for `rewind`.
//!
//! Stopping a part to copy its disk would be a fault that the scenario did not ask for. But parts only
//! write files from front to back, one after another. So a copy that is read *backwards*, newest file
//! first, never holds a later write without the earlier ones: it is the disk as a power cut would leave it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};

use quayside_host::priority::Priority;

const BLOCK: u64 = 64 << 10;
const ATTEMPTS: usize = 20;

/// Copies that are being made on another thread, in one folder, under their disks' names.
pub struct Copies {
    folder: PathBuf,
    copier: Option<JoinHandle<io::Result<()>>>,
}

impl Copies {
    pub fn begin(disks: Vec<PathBuf>, folder: PathBuf) -> Copies {
        let into = folder.clone();
        let copier = thread::spawn(move || {
            Priority::Spare.assume();
            disks.iter().try_for_each(|disk| copy_disk(disk, &place_of(disk, &into)))
        });
        Copies { folder, copier: Some(copier) }
    }

    /// The part must not be running. One that has no copy has no disk.
    pub fn put_back(&mut self, disk: &Path) -> io::Result<()> {
        self.finish()?;
        let copy = place_of(disk, &self.folder);
        if copy.exists() {
            wipe(disk)?;
            fs::rename(copy, disk)?;
        }
        Ok(())
    }

    fn finish(&mut self) -> io::Result<()> {
        self.copier.take().map_or(Ok(()), |copier| copier.join().expect("copying does not panic"))
    }
}

impl Drop for Copies {
    fn drop(&mut self) {
        let _ = self.finish();
        let _ = wipe(&self.folder);
    }
}

pub fn wipe(disk: &Path) -> io::Result<()> {
    match fs::remove_dir_all(disk) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn place_of(disk: &Path, folder: &Path) -> PathBuf {
    folder.join(disk.file_name().expect("a disk is named after its part"))
}

/// Starts again if a file comes or goes meanwhile.
fn copy_disk(disk: &Path, copy: &Path) -> io::Result<()> {
    for _ in 0..ATTEMPTS {
        wipe(copy)?;
        fs::create_dir_all(copy)?;
        if !disk.exists() {
            return Ok(());
        }
        match try_copy_disk(disk, copy) {
            Ok(true) => return Ok(()),
            Err(error) if ![ErrorKind::NotFound, ErrorKind::UnexpectedEof].contains(&error.kind()) => {
                return Err(error);
            }
            _ => {}
        }
    }
    Err(io::Error::other(format!("{} changes too fast to be copied", disk.display())))
}

fn try_copy_disk(disk: &Path, copy: &Path) -> io::Result<bool> {
    let files = files_below(disk)?;
    let dated = files.iter().map(|file| Ok((fs::metadata(file)?.modified()?, file)));
    let mut dated = dated.collect::<io::Result<Vec<_>>>()?;
    dated.sort();
    for (_, file) in dated.into_iter().rev() {
        copy_backwards(file, &copy.join(file.strip_prefix(disk).expect("it was found there")))?;
    }
    Ok(files_below(disk)? == files)
}

fn files_below(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_below(&path)? } else { vec![path] });
    }
    files.sort();
    Ok(files)
}

fn copy_backwards(from: &Path, to: &Path) -> io::Result<()> {
    fs::create_dir_all(to.parent().expect("a file is in a folder"))?;
    let (from, to) = (File::open(from)?, File::create(to)?);
    let length = from.metadata()?.len();
    to.set_len(length)?;
    let mut buffer = vec![0; BLOCK as usize];
    for start in (0..length.div_ceil(BLOCK)).rev().map(|block| block * BLOCK) {
        let block = &mut buffer[..BLOCK.min(length - start) as usize];
        from.read_exact_at(block, start)?;
        if block.iter().any(|&byte| byte != 0) {
            to.write_all_at(block, start)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use super::*;

    #[test]
    fn a_copy_of_a_log_that_is_being_filled_has_no_hole() {
        const LENGTH: u64 = 256 * BLOCK;
        let folder = tempfile::tempdir().unwrap();
        let (disk, copy) = (folder.path().join("disk"), folder.path().join("copy"));
        fs::create_dir(&disk).unwrap();
        let log = File::create(disk.join("log")).unwrap();
        log.set_len(LENGTH).unwrap();
        let copied = AtomicBool::new(false);

        thread::scope(|scope| {
            let blocks = (0..LENGTH).step_by(BLOCK as usize).take_while(|_| !copied.load(SeqCst));
            scope.spawn(|| {
                blocks.for_each(|at| log.write_all_at(&[1], at).and_then(|()| log.sync_data()).unwrap())
            });
            copy_disk(&disk, &copy).unwrap();
            copied.store(true, SeqCst);
        });

        let marks = Vec::from_iter(fs::read(copy.join("log")).unwrap().into_iter().step_by(BLOCK as usize));
        assert!(marks.len() == 256 && marks.is_sorted_by(|earlier, later| earlier >= later), "{marks:?}");
    }
}
