//! The folder that an upgrade builds beside the old one. It has a second name for each file that stays, and the two
//! are exchanged in one step. Until then the old one is only read.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, lchown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::misuse;
use rustix::fs::{CWD, RenameFlags, renameat_with};

pub(super) struct Draft {
    old: Home,
    new: Home,
    files: Files,
    /// The inodes of the files that it was filled with.
    linked: BTreeSet<u64>,
}

impl Draft {
    /// Removes what an earlier upgrade has left there.
    pub fn beside(old: &Home) -> anyhow::Result<Draft> {
        Draft::beside_on(Files::real(), old)
    }

    pub fn beside_on(files: Files, old: &Home) -> anyhow::Result<Draft> {
        old.check_is_not_set_aside()?;
        let draft = Draft { old: old.clone(), new: old.beside_for_upgrade(), files, linked: BTreeSet::new() };
        if draft.new.0.try_exists()? {
            draft.remove()?;
        }
        Ok(draft)
    }

    pub fn home(&self) -> &Home {
        &self.new
    }

    pub fn fill(&mut self) -> anyhow::Result<Home> {
        link_all(&self.old.0, &self.new.0, &mut self.linked)
            .with_context(|| misuse!("cannot prepare {}; {}", self.new.0.display(), self.needs()))?;
        Ok(self.new.clone())
    }

    /// After an upgrade by root, the cluster's own user could not write in the new folders. The old disks are in `kept`.
    pub fn keep_owners(&self, kept: &str) -> io::Result<()> {
        let top = self.old.0.metadata()?;
        keep_owners(&self.new.0, &self.old.0, &top)?;
        keep_owners(&self.new.0.join(kept), &self.old.disks(), &top)
    }

    /// Only its folders and its new files. To sync the whole file system would hold up every cluster that has a log on it.
    pub fn sync(&self) -> io::Result<()> {
        walk(&self.new.0, &mut |path, it| {
            let is_new = it.is_dir() || (it.is_file() && !self.linked.contains(&it.ino()));
            if is_new { File::open(path)?.sync_all() } else { Ok(()) }
        })
    }

    /// If it fails, the old folder is in its place.
    pub fn commit(&self) -> anyhow::Result<()> {
        if let Some(file) = self.newcomer()? {
            anyhow::bail!(misuse!(
                "{} was written during the upgrade, and would be lost; try again",
                file.display()
            ));
        }
        self.exchange().with_context(|| misuse!("cannot exchange two folders; {}", self.needs()))?;
        match self.sync_above() {
            Err(error) if self.exchange().is_ok() => {
                Err(error).context("cannot sync the exchange of the folders")
            }
            _ => Ok(()),
        }
    }

    pub fn undo(&self) -> io::Result<()> {
        self.exchange()
    }

    /// What is there is now either the draft, or second names of files that the new folder has too. The next run would remove it.
    pub fn discard(self) {
        let _ = self.remove();
    }

    /// Not until a power cut can no longer put it back in the cluster's place. It has keys, so it must stay away too.
    fn remove(&self) -> io::Result<()> {
        self.sync_above()?;
        fs::remove_dir_all(&self.new.0)?;
        self.sync_above()
    }

    /// A file of the old folder that the draft knows nothing of.
    fn newcomer(&self) -> io::Result<Option<PathBuf>> {
        let mut found = None;
        walk(&self.old.0, &mut |path, it| {
            let is_in_the_draft = || {
                let there = self.new.0.join(path.strip_prefix(&self.old.0).unwrap_or(path));
                there.symlink_metadata().is_ok_and(|there| there.ino() == it.ino())
            };
            if !(it.is_dir() || self.linked.contains(&it.ino()) || is_in_the_draft()) {
                found = Some(path.to_owned());
            }
            Ok(())
        })?;
        Ok(found)
    }

    fn exchange(&self) -> io::Result<()> {
        Ok(renameat_with(CWD, &self.new.0, CWD, &self.old.0, RenameFlags::EXCHANGE)?)
    }

    fn sync_above(&self) -> io::Result<()> {
        self.files.sync_name(&self.old.0)
    }

    fn needs(&self) -> String {
        format!(
            "{} must not be a mount point, and the folder above it must be yours to write in",
            self.old.0.display()
        )
    }
}

/// It follows no link.
fn walk(path: &Path, visit: &mut dyn FnMut(&Path, &Metadata) -> io::Result<()>) -> io::Result<()> {
    let found = path.symlink_metadata()?;
    if found.is_dir() {
        fs::read_dir(path)?.try_for_each(|entry| walk(&entry?.path(), visit))?;
    }
    visit(path, &found)
}

fn link_all(from: &Path, to: &Path, linked: &mut BTreeSet<u64>) -> io::Result<()> {
    fs::create_dir(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let to = to.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            link_all(&entry.path(), &to, linked)?
        } else {
            fs::hard_link(entry.path(), &to)?;
            linked.insert(to.symlink_metadata()?.ino());
        }
    }
    fs::set_permissions(to, from.metadata()?.permissions())
}

/// Gives each new file and folder the owner of the one that it replaces, or else that of the folder `above`.
fn keep_owners(new: &Path, old: &Path, above: &Metadata) -> io::Result<()> {
    let (made, model) = (new.symlink_metadata()?, old.symlink_metadata().unwrap_or_else(|_| above.clone()));
    let is_second_name = !made.is_dir() && made.nlink() > 1;
    if !is_second_name && (made.uid(), made.gid()) != (model.uid(), model.gid()) {
        lchown(new, Some(model.uid()), Some(model.gid()))?;
    }
    if !made.is_dir() {
        return Ok(());
    }
    fs::read_dir(new)?.try_for_each(|entry| {
        let name = entry?.file_name();
        keep_owners(&new.join(&name), &old.join(&name), &model)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_is_written_after_the_draft_was_filled_is_not_deleted_with_the_old_folder() {
        let top = tempfile::tempdir().unwrap();
        let home = Home(top.path().join("show"));
        fs::create_dir_all(home.0.join("scenery")).unwrap();
        fs::write(home.config(), "old").unwrap();
        let mut draft = Draft::beside(&home).unwrap();
        draft.fill().unwrap();
        fs::write(home.0.join("scenery/hall.glb"), "the only copy").unwrap();
        assert!(draft.commit().unwrap_err().to_string().contains("hall.glb"));
        draft.discard();
        assert!(home.0.join("scenery/hall.glb").exists());
    }
}
