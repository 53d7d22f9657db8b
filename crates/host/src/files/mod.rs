//! The one way by which the log, checkpoints and the folder store reach a disk.
//!
//! [`FileSystem`] is the kernel's calls, which tests replace with faulty ones. [`Files`] builds on them the few
//! operations that survive a power cut: when one returns, what it did is synced, names included.

mod os;
mod own_folder;
mod replace;
mod scratch;
mod space;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fmt, fs};

pub use self::os::pretend_full;
use self::own_folder::resolved;
pub use self::own_folder::{OwnFolder, is_at};
pub use self::replace::{adopt, unused};
pub use self::space::Space;

/// Each method is one call to the kernel, and syncs nothing unless it says so.
pub trait FileSystem: Send + Sync {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn File>>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    /// Gives a file a second name, unless that name is taken.
    fn link(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn create_dir(&self, path: &Path) -> io::Result<()>;
    /// Syncs the names in a folder.
    fn sync_dir(&self, path: &Path) -> io::Result<()>;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    Read,
    Write,
    /// As `Write`, and the file is made if it is not there.
    Create,
}

pub trait File: Send + Sync {
    /// Fills `buffer` or fails.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    /// If it fails, some of the bytes may have been written.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn size(&self) -> io::Result<u64>;
    fn truncate(&self, size: u64) -> io::Result<()>;
    /// Reserves space, which reads as zeros.
    fn allocate(&self, offset: u64, bytes: u64) -> io::Result<()>;
    /// If it fails, what was written may never reach the disk, though it can be read and later syncs succeed.
    fn sync(&self) -> io::Result<()>;
    /// Drops the file from the page cache, so that reads show what the disk holds.
    fn evict(&self) -> io::Result<()>;
}

#[derive(Clone)]
pub struct Files(Arc<dyn FileSystem>);

impl Files {
    pub fn real() -> Files {
        Files::over(os::Os)
    }

    pub fn over(system: impl FileSystem + 'static) -> Files {
        Files(Arc::new(system))
    }

    pub fn system(&self) -> &dyn FileSystem {
        &*self.0
    }

    pub fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let file = self.0.open(path, Access::Read)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(&mut bytes, 0).map(|()| bytes)
    }

    /// All that is in a folder, in order.
    pub fn list(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        let mut paths = fs::read_dir(resolved(folder))?
            .map(|it| Ok(folder.join(it?.file_name())))
            .collect::<io::Result<Vec<_>>>()?;
        paths.sort();
        Ok(paths)
    }

    /// Writes a file that is whole or absent. One that is there already is synced and left as it is, and the
    /// error is `AlreadyExists`.
    pub fn write_new(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        let linked = match resolved(path).exists() {
            // Saying so takes no space.
            true => Err(ErrorKind::AlreadyExists.into()),
            false => self.through_draft(path, bytes, |draft| self.0.link(draft, path)),
        };
        if linked.as_ref().err().is_none_or(|error| error.kind() == ErrorKind::AlreadyExists) {
            // Whoever wrote it may have died before this.
            self.0.sync_dir(parent(path))?;
        }
        linked
    }

    /// Writes a file that is wholly the old one or wholly the new.
    pub fn replace(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        self.through_draft(path, bytes, |draft| self.0.rename(draft, path))?;
        self.0.sync_dir(parent(path))
    }

    /// Within one folder.
    pub fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.0.rename(from, to)?;
        self.0.sync_dir(parent(to))
    }

    /// For a name that was made in some other way.
    pub fn sync_name(&self, path: &Path) -> io::Result<()> {
        self.0.sync_dir(parent(path))
    }

    /// Not synced: the file may be back after a power cut.
    pub fn remove(&self, path: &Path) -> io::Result<()> {
        self.0.remove(path)
    }

    /// A folder and all that is in it. Not synced either.
    pub fn remove_all(&self, folder: &Path) -> io::Result<()> {
        fs::remove_dir_all(resolved(folder))
    }

    /// Makes a file, and the folders above it, hold `bytes` from `offset` to its end. Not synced: it is for whoever syncs many
    /// files at once, or needs none to outlast a crash.
    pub fn write_from(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let missing = Vec::from_iter(
            parent(path).ancestors().take_while(|it| !resolved(&Path::new(".").join(it)).is_dir()),
        );
        for folder in missing.into_iter().rev() {
            self.0
                .create_dir(folder)
                .or_else(|error| if resolved(folder).is_dir() { Ok(()) } else { Err(error) })?;
        }
        let file = self.0.open(path, Access::Create)?;
        if file.size()? < offset {
            return Err(io::Error::other(format!("{} has lost its end", path.display())));
        } else if !bytes.is_empty() {
            file.write_at(bytes, offset)?;
        }
        file.truncate(offset + bytes.len() as u64)
    }

    /// Makes a folder that only its owner may enter.
    pub fn create_private_dir(&self, folder: &Path) -> io::Result<()> {
        self.create_dir_all(folder)?;
        fs::set_permissions(resolved(folder), std::os::unix::fs::PermissionsExt::from_mode(0o700))
    }

    /// Makes a folder unless it is there. Its parent must be.
    pub fn create_dir(&self, folder: &Path) -> io::Result<()> {
        match self.0.create_dir(folder) {
            Err(error) if !resolved(folder).is_dir() => return Err(error),
            _ => {}
        }
        match self.0.sync_dir(parent(folder)) {
            // A parent that we may not read is the operator's, who made this folder for us.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            synced => synced,
        }
    }

    pub fn create_dir_all(&self, folder: &Path) -> io::Result<()> {
        if parent(folder) != folder && !resolved(parent(folder)).is_dir() {
            self.create_dir_all(parent(folder))?;
        }
        self.create_dir(folder)
    }

    /// Whether a file is what a crash left of a write that never returned.
    pub fn is_draft(path: &Path) -> bool {
        let number = path.file_name().and_then(|name| name.to_str()?.rsplit_once('#'));
        number.is_some_and(|(_, number)| number.parse::<u64>().is_ok())
    }

    /// Several processes may write one name at once, so each has a draft of its own. `object_store` lists no
    /// file that is named like this.
    fn through_draft(
        &self,
        path: &Path,
        bytes: &[u8],
        publish: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut draft = path.as_os_str().to_owned();
        draft.push(format!("#{}", getrandom::u64()?));
        let draft = Path::new(&draft);
        let file = self.0.open(draft, Access::Create)?;
        let published = file.write_at(bytes, 0).and_then(|()| file.sync()).and_then(|()| publish(draft));
        if resolved(draft).exists() {
            // One that stays costs only its space.
            let _ = self.0.remove(draft);
        }
        published
    }
}

impl fmt::Debug for Files {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Files")
    }
}

pub fn is_out_of_space(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

fn parent(path: &Path) -> &Path {
    match path.parent() {
        Some(parent) if parent.as_os_str().is_empty() => Path::new("."),
        parent => parent.unwrap_or(path),
    }
}

/// The file to replace, so that a symbolic link to it stays one.
pub fn behind_links(path: &Path) -> PathBuf {
    path.is_symlink().then(|| path.canonicalize().ok()).flatten().unwrap_or_else(|| path.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_with_no_name_cannot_be_made() {
        assert_eq!(Files::real().create_dir_all("".as_ref()).unwrap_err().kind(), ErrorKind::NotFound);
    }
}
