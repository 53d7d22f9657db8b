//! What root adds to another user's store becomes that user's, whose archives could not use it otherwise.

use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::Path;

use quayside_host::files::{Access, File, FileSystem, Files};

struct Owned {
    under: Files,
    user: u32,
    group: u32,
}

/// The store's owner is whoever has its segments. An operator may have made the folder above those.
pub(super) fn for_the_owner_of(store: &Path, under: Files) -> Files {
    match store.join("segments").metadata().or_else(|_| store.metadata()) {
        Ok(model) if rustix::process::geteuid().is_root() && model.uid() != 0 => {
            Files::over(Owned { under, user: model.uid(), group: model.gid() })
        }
        _ => under,
    }
}

impl Owned {
    /// Where root may not, as on some shares, what it makes is not root's either.
    fn give(&self, path: &Path) {
        if path.symlink_metadata().is_ok_and(|it| it.uid() == 0)
            && let Err(error) = lchown(path, Some(self.user), Some(self.group))
        {
            tracing::warn!("{} cannot be given to the store's owner: {error}", path.display());
        }
    }
}

impl FileSystem for Owned {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn File>> {
        let file = self.under.system().open(path, access)?;
        if access == Access::Create {
            self.give(path);
        }
        Ok(file)
    }

    /// One that is there may be from a command that was killed just after it had made it.
    fn create_dir(&self, path: &Path) -> io::Result<()> {
        let made = self.under.system().create_dir(path);
        self.give(path);
        made
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.under.system().rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.under.system().link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.under.system().remove(path)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.under.system().sync_dir(path)
    }
}
