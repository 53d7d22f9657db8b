//! A store in a folder that is on a share, on a medium that takes no writes, or another user's.

use std::os::unix::fs::{MetadataExt, chown, symlink};

use quayside_host::files::{Access, File, FileSystem};

use super::*;

fn file() -> StoredFile {
    StoredFile::checkpoint(&Header::new(&lineage(1), "test"), &full_checkpoint(300), &[])
}

#[test]
fn a_folder_that_has_gone_is_not_taken_for_one_that_lacks_files() {
    let top = tempfile::tempdir().unwrap();
    let history = History::in_folder(&top.path().join("share")).unwrap();
    history.put(&[file()]).unwrap();
    fs::rename(top.path().join("share"), top.path().join("away")).unwrap();
    assert!(history.checkpoints().is_err_and(|it| !it.is_in_the_history()));
    assert!(history.checkpoint(Tick(300)).is_err_and(|it| !it.is_in_the_history()));
}

/// The link on the share stands for any look at it, which would wait if its server did not answer.
#[test]
fn whether_a_store_is_beside_the_clusters_file_is_told_without_a_look_at_a_share() {
    let top = tempfile::tempdir().unwrap();
    let (show, share) = (top.path().join("show"), top.path().join("share"));
    [&show.join("own"), &share].into_iter().for_each(|folder| fs::create_dir_all(folder).unwrap());
    symlink(show.join("own"), share.join("history")).unwrap();
    for (link, to) in [("out", share.join("history")), ("in", show.join("own")), ("loop", "loop".into())] {
        symlink(to, show.join(link)).unwrap();
    }
    let stays_in = |store| StorePlace::parse(store, &show).unwrap().stays_in(&show);
    assert_eq!(["own", "in", "./in/../own", "../show/own", "not/made/yet"].map(stays_in), [true; 5]);
    assert_eq!(["out", "../share/history", "..", "loop", "s3://bucket"].map(stays_in), [false; 5]);
}

/// As a squashfs image, which cannot even be synced.
struct Frozen;

impl FileSystem for Frozen {
    fn open(&self, _: &Path, _: Access) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::InvalidInput.into())
    }

    fn rename(&self, _: &Path, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::InvalidInput.into())
    }

    fn link(&self, _: &Path, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::InvalidInput.into())
    }

    fn remove(&self, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::InvalidInput.into())
    }

    fn create_dir(&self, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::InvalidInput.into())
    }

    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        Err(io::ErrorKind::InvalidInput.into())
    }
}

#[test]
fn a_store_is_read_on_a_medium_that_takes_no_write_or_sync() {
    let folder = tempfile::tempdir().unwrap();
    History::in_folder(folder.path()).unwrap().put(&[file()]).unwrap();
    let frozen = FolderStore::in_existing(Files::over(Frozen), folder.path()).unwrap();
    assert_eq!(History::over_folder(frozen).unwrap().file(Kind::Checkpoint, Tick(300)).unwrap(), file());
    // Its folders cannot be synced either.
    History::open(&StorePlace::Folder("/proc/self".into())).unwrap();
}

/// Only root can give a folder away. For anybody else it stays their own, as what they add does.
#[test]
fn what_root_adds_to_a_users_store_is_that_users() {
    let folder = tempfile::tempdir().unwrap();
    let _ = chown(folder.path(), Some(54321), Some(54321));
    History::in_folder(folder.path()).unwrap().put(&[file()]).unwrap();
    let owner = |name: &str| folder.path().join(name).metadata().unwrap().uid();
    assert_eq!([owner("checkpoints"), owner(&file().name)], [owner(""); 2]);
}

#[test]
fn an_outbox_gives_a_store_only_files_of_history() {
    let disk = tempfile::tempdir().unwrap();
    let outbox = Outbox::of(disk.path());
    outbox.fill(&[file()]).unwrap();
    for stray in [".DS_Store", "._checkpoints-000000000300.bin"] {
        fs::write(disk.path().join("outbox").join(stray), "stray").unwrap();
    }
    assert_eq!(outbox.files().unwrap(), [file()]);
}

/// Notes the names that a power cut would leave in the folder that was synced last.
struct Synced(Arc<std::sync::Mutex<Vec<std::path::PathBuf>>>, Files);

impl FileSystem for Synced {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn File>> {
        self.1.system().open(path, access)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.1.system().rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.1.system().link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.1.system().remove(path)
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        self.1.system().create_dir(path)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        self.1.list(path).map(|names| *self.0.lock().unwrap() = names)
    }
}

#[test]
fn a_power_cut_brings_back_no_file_that_has_been_deleted() {
    let (folder, synced) = (tempfile::tempdir().unwrap(), Arc::default());
    let files = Files::over(Synced(Arc::clone(&synced), Files::real()));
    let history = History::over_folder(FolderStore::open(files, folder.path()).unwrap()).unwrap();
    history.put(&[file()]).unwrap();
    assert!(synced.lock().unwrap().iter().any(|it| it.ends_with(file().name)));
    history.delete(vec![file().name]).unwrap();
    assert!(synced.lock().unwrap().is_empty());
}
