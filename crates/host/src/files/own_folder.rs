//! A part writes only into the folder that it opened, whatever has been put at that path since.

use std::borrow::Cow;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

static OF_THIS_PROCESS: OnceLock<OwnFolder> = OnceLock::new();

pub struct OwnFolder {
    path: PathBuf,
    /// It has a shared lock, by which launchers and tools see that a part runs.
    folder: File,
    /// Leads to `folder` wherever that is.
    by_descriptor: PathBuf,
}

impl OwnFolder {
    /// From now on [`super::Files`] takes this path for the folder that is there now. None if there is none yet.
    pub fn hold(path: &Path) -> Option<&'static OwnFolder> {
        OF_THIS_PROCESS.get().or_else(|| OwnFolder::open(path).map(|own| OF_THIS_PROCESS.get_or_init(|| own)))
    }

    fn open(path: &Path) -> Option<OwnFolder> {
        let folder = File::open(path).ok()?;
        // What must have one writer has a lock of its own.
        let _ = folder.lock_shared();
        let by_descriptor = PathBuf::from(format!("/proc/self/fd/{}", folder.as_raw_fd()));
        let by_descriptor = if is_at(&folder, &by_descriptor) { by_descriptor } else { path.into() };
        Some(OwnFolder { path: path.into(), folder, by_descriptor })
    }

    pub fn has_been_replaced(&self) -> bool {
        let both = self.path.metadata().ok().zip(self.folder.metadata().ok());
        both.is_some_and(|(there, ours)| (there.dev(), there.ino()) != (ours.dev(), ours.ino()))
    }

    fn resolve(&self, path: &Path) -> Option<PathBuf> {
        Some(self.by_descriptor.join(path.strip_prefix(&self.path).ok()?))
    }
}

/// The path to give the kernel.
pub(super) fn resolved(path: &Path) -> Cow<'_, Path> {
    OF_THIS_PROCESS.get().and_then(|own| own.resolve(path)).map_or(path.into(), Cow::from)
}

/// Whether this path is known to lead to that open file.
pub fn is_at(file: &File, path: &Path) -> bool {
    let both = path.metadata().ok().zip(file.metadata().ok());
    both.is_some_and(|(there, ours)| (there.dev(), there.ino()) == (ours.dev(), ours.ino()))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn nothing_is_written_into_a_folder_that_has_taken_the_place_of_ours() {
        let top = tempfile::tempdir().unwrap();
        let (path, moved) = (top.path().join("control-0"), top.path().join("moved"));
        fs::create_dir(&path).unwrap();
        let own = OwnFolder::open(&path).unwrap();
        fs::rename(&path, &moved).unwrap();
        assert!(!own.has_been_replaced());
        fs::create_dir(&path).unwrap();
        assert!(own.has_been_replaced());

        fs::write(own.resolve(&path.join("world")).unwrap(), "ours").unwrap();
        assert!(moved.join("world").exists() && !path.join("world").exists());
        assert_eq!(own.resolve(&top.path().join("control-01/world")), None);
    }
}
