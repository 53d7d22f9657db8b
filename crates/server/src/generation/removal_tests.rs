//! What `upgrade` and `restore` delete holds keys, so a power cut must not bring it back.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use quayside_cluster::protocol::lineage::Lineage;

use super::draft::Draft;
use super::{Handover, handover};
use crate::Config;
use crate::config::{Ports, Size};
use crate::files::{Access, File, FileSystem, Files};
use crate::launcher::Home;

/// Has what the last folder to be synced held then, which is what a power cut may leave of it.
#[derive(Clone, Default)]
struct SyncedNames(Arc<Mutex<Vec<PathBuf>>>);

impl FileSystem for SyncedNames {
    fn open(&self, path: &Path, access: Access) -> io::Result<Box<dyn File>> {
        Files::real().system().open(path, access)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn create_dir(&self, path: &Path) -> io::Result<()> {
        fs::create_dir(path)
    }

    fn sync_dir(&self, path: &Path) -> io::Result<()> {
        Files::real().list(path).map(|names| *self.0.lock().unwrap() = names)
    }
}

#[test]
fn a_power_cut_does_not_bring_back_the_folder_that_an_upgrade_has_deleted() {
    for succeeds in [true, false] {
        let (top, synced) = (tempfile::tempdir().unwrap(), SyncedNames::default());
        let home = Home(top.path().join("show"));
        fs::create_dir_all(home.0.join("keys")).unwrap();
        let mut draft = Draft::beside_on(Files::over(synced.clone()), &home).unwrap();
        draft.fill().unwrap();
        if succeeds {
            draft.commit().unwrap();
        }
        draft.discard();
        assert_eq!(*synced.0.lock().unwrap(), [home.0]);
    }
}

#[test]
fn nor_the_note_that_a_restore_is_unfinished() {
    let (top, synced) = (tempfile::tempdir().unwrap(), SyncedNames::default());
    let (home, size) = (Home(top.path().into()), Size::for_this_computer(4, 100));
    let mut config = Config::new(home.config(), size.layout());
    config.place(size, Ports::on_hosts(&["a"; 4].map(String::from), 7000)).unwrap();
    fs::create_dir_all(handover::draft(&home).join("control-0")).unwrap();
    let handover = Handover {
        lineage: Lineage::default(),
        source: ("store".into(), false),
        makes_keys: false,
        ticket_key: None,
        report: String::new(),
    };
    handover.commit(&home, &config).unwrap();
    handover.finish_on(&Files::over(synced.clone()), &home).unwrap();
    assert_eq!(*synced.0.lock().unwrap(), [home.disks().join("control-0")]);
}
