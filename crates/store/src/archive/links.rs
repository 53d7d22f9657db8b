//! The links of the segments that an archive has stored lately, on its own disk.
//!
//! A store that has been rolled back looks like one in which a snapshot's original has gone on. But only the first ends
//! with a file that this cluster wrote, and `claim` asks the archives whether they did.

use std::io;
use std::path::{Path, PathBuf};

use quayside_cluster::protocol::history::{Link, SEGMENT_TICKS};
use quayside_host::files::{Access, Files};
use quayside_world::Tick;

/// Six days of segments, in 4 MB. Each has its place by its tick, until a later one takes that.
const PLACES: u64 = 1 << 18;

#[derive(Clone)]
pub struct StoredLinks(PathBuf);

impl StoredLinks {
    pub fn of(archive_folder: &Path) -> StoredLinks {
        StoredLinks(archive_folder.join("links"))
    }

    /// It is not synced. A link that is lost or has rotted matches no file, so `claim` asks for an operator's word.
    pub fn note(&self, segment: Tick, link: Link) -> io::Result<()> {
        Files::real().system().open(&self.0, Access::Create)?.write_at(&link.0, offset(segment))
    }

    /// Whatever is in that segment's place.
    pub fn at(&self, segment: Tick) -> Option<Link> {
        let (file, mut link) = (Files::real().system().open(&self.0, Access::Read).ok()?, Link::default());
        file.read_at(&mut link.0, offset(segment)).ok().map(|()| link)
    }
}

fn offset(segment: Tick) -> u64 {
    segment.0 / SEGMENT_TICKS % PLACES * size_of::<Link>() as u64
}
