//! The one rule for whether anything runs from a folder.
//!
//! A launcher or a tool locks the folder itself. Each part shares a lock on `.in-use` there, which stays behind if `parts/`
//! is moved away, and has another on its own folder, which goes with that. A tool takes them all.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::Address;

use super::Home;
use crate::files::{Files, is_at};
use crate::misuse;

/// Those of a launcher that has been killed outlive it for a moment.
const DEAD_PARTS_LET_GO_WITHIN: Duration = Duration::from_secs(3);
const UPGRADING: &str = ".upgrading";
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(20);

impl Home {
    /// Makes the folder if need be, and keeps other launchers out of it for as long as the file is open.
    pub fn occupy(&self) -> anyhow::Result<File> {
        self.check_is_not_set_aside()?;
        Files::real().create_dir_all(&self.logs()).with_context(|| self.unusable())?;
        self.lock()
    }

    /// For a tool that replaces the disks. Nothing runs from the folder, or starts there, for as long as the files are open.
    pub fn take_whole(&self) -> anyhow::Result<Vec<File>> {
        let own = self.lock()?;
        match Files::real().create_dir(&self.in_use()) {
            // Then the tool can only look.
            Err(error)
                if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => {}
            made => made.with_context(|| self.unusable())?,
        }
        // The cluster's own user must be able to open it, though root runs the tool.
        let _ = own.metadata().and_then(|it| lchown(self.in_use(), Some(it.uid()), Some(it.gid())));
        Ok(self.lock_out_parts()?.into_iter().chain([own]).collect())
    }

    /// For a launcher, whose own parts are about to start.
    pub fn check_no_part_runs(&self) -> anyhow::Result<()> {
        self.lock_out_parts().map(drop)
    }

    /// For a part, before it reads anything: waits for any tool to end, and keeps the next out while the file is open.
    /// Where `.in-use` cannot be made, as on a full disk, the part shows only by the lock on its own folder.
    pub fn enter(&self) -> Option<File> {
        let path = self.in_use();
        loop {
            let _ = fs::create_dir_all(&path);
            let lock = File::open(&path).ok()?;
            if let Err(TryLockError::WouldBlock) = lock.try_lock_shared() {
                tracing::warn!("`upgrade` or `restore` is at work in {}; waiting for it", self.0.display());
                lock.lock_shared().ok()?;
            }
            // An upgrade puts another folder in this one's place.
            if is_at(&lock, &path) {
                return Some(lock);
            }
        }
    }

    /// Where an upgrade builds the new folder, and then has the old one until it is removed.
    pub fn beside_for_upgrade(&self) -> Home {
        Home(
            self.0
                .with_file_name(format!(".{}{UPGRADING}", self.0.file_name().unwrap_or_default().display())),
        )
    }

    /// A shell that was in a folder when its upgrade was killed is in the old one, which the next upgrade removes.
    pub fn check_is_not_set_aside(&self) -> anyhow::Result<()> {
        let Ok(path) = self.0.canonicalize() else { return Ok(()) };
        let name = path.file_name().and_then(|it| it.to_str()?.strip_prefix('.')?.strip_suffix(UPGRADING));
        let Some(name) = name else { return Ok(()) };
        let (path, own) = (path.display(), path.with_file_name(name));
        Err(misuse!("{path} is left from an `upgrade` that was cut short; go on in {}", own.display()).into())
    }

    fn in_use(&self) -> PathBuf {
        self.0.join(".in-use")
    }

    fn lock(&self) -> anyhow::Result<File> {
        let lock = File::open(&self.0).with_context(|| self.unusable())?;
        anyhow::ensure!(self.takes(&lock)? && is_at(&lock, &self.0), self.running());
        Ok(lock)
    }

    fn lock_out_parts(&self) -> anyhow::Result<Vec<File>> {
        let patience = Instant::now() + DEAD_PARTS_LET_GO_WITHIN;
        let is_a_parts = |path: &PathBuf| {
            path.file_name()
                .and_then(|name| name.to_str())
                .is_some_and(|name| name.parse::<Address>().is_ok())
        };
        let folders = if_there(Files::real().list(&self.disks())).with_context(|| self.unusable())?;
        // A replica of the first two formats locks only its log, or a file in it.
        let of_part = |folder: PathBuf| [folder.join("log/LOCK"), folder.join("log"), folder];
        let paths = folders.into_iter().flatten().filter(is_a_parts).flat_map(of_part);
        let mut locks = Vec::new();
        for path in [self.in_use()].into_iter().chain(paths) {
            let Some(lock) = self.open_if_there(&path)? else { continue };
            while !self.takes(&lock)? {
                anyhow::ensure!(Instant::now() < patience, self.running());
                std::thread::sleep(TRY_AGAIN_AFTER);
            }
            locks.push(lock);
        }
        Ok(locks)
    }

    fn open_if_there(&self, path: &Path) -> anyhow::Result<Option<File>> {
        if_there(File::open(path))
            .with_context(|| misuse!("cannot tell whether {} is in use", path.display()))
    }

    /// False if another holds it.
    fn takes(&self, lock: &File) -> anyhow::Result<bool> {
        match lock.try_lock() {
            Err(TryLockError::Error(error)) => {
                Err(error).with_context(|| misuse!("cannot tell whether {} is in use", self.0.display()))
            }
            tried => Ok(tried.is_ok()),
        }
    }

    fn running(&self) -> crate::Misuse {
        misuse!("a cluster is running in {}; stop every part of it, or name another folder", self.0.display())
    }

    fn unusable(&self) -> crate::Misuse {
        misuse!("cannot use {}; name a folder that you can write to", self.0.display())
    }
}

fn if_there<T>(opened: io::Result<T>) -> io::Result<Option<T>> {
    match opened {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => Ok(None),
        opened => opened.map(Some),
    }
}
