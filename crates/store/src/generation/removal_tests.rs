//! What `upgrade` and `restore` delete holds keys, so a power cut must not bring it back.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::Config;
use quayside_host::config::{Ports, Size};
use quayside_host::files::{Access, File, FileSystem, Files};
use quayside_host::home::Home;

use super::draft::Draft;
use super::{Handover, handover};

/// Has the names and the files' text in the last folder to be synced, which is what a power cut may leave of it.
#[derive(Clone, Default)]
struct SyncedNames(Arc<Mutex<Vec<PathBuf>>>, Arc<Mutex<String>>);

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
        let names = Files::real().list(path)?;
        *self.1.lock().unwrap() = names.iter().filter_map(|it| fs::read_to_string(it).ok()).collect();
        *self.0.lock().unwrap() = names;
        Ok(())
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
fn a_restores_last_sync_leaves_a_note_to_go_on_from_and_no_key_in_it() {
    let (top, synced) = (tempfile::tempdir().unwrap(), SyncedNames::default());
    let (home, size) = (Home(top.path().into()), Size::for_this_computer(4, 100));
    let mut config = Config::new(home.config(), size.layout());
    config.place(size, Ports::on_hosts(&["a"; 4].map(String::from), 7000)).unwrap();
    let disks = Vec::from_iter(config.parts.keys().filter(|it| it.has_disk()).map(|it| it.to_string()));
    disks.iter().for_each(|it| fs::create_dir_all(handover::draft(&home).join(it)).unwrap());
    let handover = Handover {
        lineage: Lineage::default(),
        source: ("store".into(), false),
        makes_keys: false,
        ticket_key: Some("a secret".into()),
        report: "the report".into(),
    };
    handover.commit(&home, &config).unwrap();
    handover.finish_on(&Files::over(synced.clone()), &home).unwrap();
    let left = synced.1.lock().unwrap();
    assert!(left.contains("the report") && !left.contains("a secret"), "{left}");
    let mut folders = Vec::from_iter(disks.iter().map(|it| home.disks().join(it)));
    folders.sort();
    assert_eq!(Files::real().list(&home.disks()).unwrap(), folders);
}
