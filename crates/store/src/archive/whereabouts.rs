//! Where a store beside the cluster's file was when its cluster last had it, noted in that store. By that a copy of the
//! disks tells a store that was copied with them from the original's, whichever of the disks it has.

use std::path::{Path, PathBuf};
use std::{fs, io};

use quayside_cluster::Address;
use quayside_host::Config;
use quayside_host::config::StorePlace;
use quayside_host::files::Files;
use quayside_host::home::Home;
use quayside_host::membership::Location;

pub struct Whereabouts {
    note: PathBuf,
    store: PathBuf,
    host: String,
}

impl Whereabouts {
    pub(super) fn of(config: &Config, archive: Address) -> Whereabouts {
        let host = config.parts.get(&archive).map_or("", |post| post.host()).into();
        let store = config.beside(&config.store);
        Whereabouts { note: store.join(format!("location-for-{archive}")), store, host }
    }

    /// Whether the store is the very folder that any archive has had. One that has never been on duty may have no note.
    pub fn store_has_stayed(config: &Config) -> bool {
        config.layout.archives().any(|archive| {
            let in_the_store = Whereabouts::of(config, archive);
            // Some folders of format 6 have it there instead.
            let note = Home(config.beside("")).disk(archive).join("store-location");
            in_the_store.is_as_noted() || Whereabouts { note, ..in_the_store }.is_as_noted()
        })
    }

    /// Whether it is that for every archive, and each one's disk is beside it.
    pub fn is_with_every_archive(config: &Config) -> bool {
        let home = Home(config.beside(""));
        config.layout.archives().all(|it| Whereabouts::of(config, it).is_as_noted() && home.disk(it).is_dir())
    }

    /// For a generation that has yet to store anything. Its folder, `made`, will be renamed to `destination`.
    pub fn note_for_all(config: &Config, made: &Home, destination: &Home) -> anyhow::Result<()> {
        let Some(way) = StorePlace::of(config)?.within(&made.0) else { return Ok(()) };
        let note = |archive| Whereabouts::of(config, archive).note_at(&destination.0.join(&way));
        Ok(config.layout.archives().try_for_each(note)?)
    }

    pub(super) fn note(&self) -> io::Result<()> {
        if self.is_as_noted() { Ok(()) } else { self.note_at(&self.store.canonicalize()?) }
    }

    fn note_at(&self, path: &Path) -> io::Result<()> {
        Files::real().replace(&self.note, &self.at(path)?)
    }

    fn is_as_noted(&self) -> bool {
        let now = self.store.canonicalize().and_then(|path| self.at(&path));
        now.is_ok_and(|now| fs::read(&self.note).is_ok_and(|then| then == now))
    }

    fn at(&self, path: &Path) -> io::Result<Vec<u8>> {
        Ok(serde_json::to_vec(&Location::at(path, &self.store.metadata()?, &self.host))?)
    }
}
