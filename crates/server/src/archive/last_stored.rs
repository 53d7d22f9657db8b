//! The last segment that an archive has stored, on its own disk. A store that has lost its end shows no sign of that itself.

use std::io;
use std::path::{Path, PathBuf};

use quayside_cluster::protocol::lineage::WorldId;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::{History, HistoryError, Kind};

#[derive(Serialize, Deserialize)]
struct Note {
    world: WorldId,
    generation: u32,
    segment: Tick,
}

pub struct LastStored(PathBuf);

impl LastStored {
    pub fn of(archive_folder: &Path) -> LastStored {
        LastStored(archive_folder.join("last-stored"))
    }

    /// It is not synced. A note that is lost, old or torn only says less.
    pub(super) fn note(&self, world: WorldId, generation: u32, segment: Tick) -> io::Result<()> {
        std::fs::write(&self.0, serde_json::to_vec(&Note { world, generation, segment })?)
    }

    /// Fails if the latest generation in `history` ends before that segment of it.
    pub fn check(&self, history: &History) -> Result<(), HistoryError> {
        let note = std::fs::read(&self.0).ok().and_then(|it| serde_json::from_slice(&it).ok());
        let Some(Note { world, generation, segment }) = note else { return Ok(()) };
        let live = history.last_stretch()?;
        match world == live.header.world && generation >= live.header.generation && segment > live.last {
            true => Err(HistoryError::Hole(Kind::Segment.name(segment))),
            false => Ok(()),
        }
    }
}
