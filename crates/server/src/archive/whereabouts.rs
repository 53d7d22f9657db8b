//! Which folder beside the cluster's file an archive has had for its store, on its own disk. By that a copy of the disks
//! tells a store that was copied with them from the original's.

use std::path::{Path, PathBuf};
use std::{fs, io};

use quayside_cluster::Address;

use crate::Config;
use crate::launcher::Home;
use crate::membership::Location;

const FILE: &str = "store-location";

pub(super) struct Whereabouts {
    note: PathBuf,
    store: PathBuf,
    host: String,
}

impl Whereabouts {
    pub fn of(config: &Config, archive: Address, folder: &Path) -> Whereabouts {
        let host = config.parts.get(&archive).map_or("", |post| post.host()).into();
        Whereabouts { note: folder.join(FILE), store: config.beside(&config.store), host }
    }

    /// Whether the store is the very folder that any archive in `parts/` has had. One that has never been on duty has no note.
    pub fn store_has_stayed(config: &Config) -> bool {
        let home = Home(config.beside(""));
        config.layout.archives().any(|it| Whereabouts::of(config, it, &home.disk(it)).is_as_noted())
    }

    pub fn note(&self) -> io::Result<()> {
        if self.is_as_noted() { Ok(()) } else { fs::write(&self.note, self.now()?) }
    }

    fn is_as_noted(&self) -> bool {
        self.now().is_ok_and(|now| fs::read(&self.note).is_ok_and(|then| then == now))
    }

    fn now(&self) -> io::Result<Vec<u8>> {
        Ok(serde_json::to_vec(&Location::of(&self.store, &self.host)?)?)
    }
}
