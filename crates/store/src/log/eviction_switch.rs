//! A file beside the log, without which the log's eviction does not count (`docs/recovery.md`, rule 10).
//!
//! To take an eviction out of the log needs room. To delete a file does not.

use std::io;
use std::path::{Path, PathBuf};

use quayside_host::files::Files;

const NAME: &str = "may-evict";

pub struct EvictionSwitch {
    files: Files,
    folder: PathBuf,
    is_on: bool,
}

impl EvictionSwitch {
    /// The folder's names must be synced.
    pub fn new(files: &Files, folder: &Path) -> EvictionSwitch {
        EvictionSwitch { files: files.clone(), folder: folder.to_owned(), is_on: folder.join(NAME).exists() }
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// Only after a write to the log, or an eviction that has ended would count again. If it fails, an eviction is at worst
    /// forgotten too soon.
    pub fn turn_on(&mut self) {
        self.is_on = self.is_on || self.files.replace(&self.folder.join(NAME), b"yes\n").is_ok();
    }

    pub fn turn_off(&mut self) -> io::Result<()> {
        self.is_on = false;
        match self.files.remove(&self.folder.join(NAME)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => self.files.system().sync_dir(&self.folder),
        }
    }
}
