//! The place where the show is held. It is data: the log records it, and every change to it.

mod heights;
pub(crate) mod lattice;
mod pasted;
mod spec;
mod terrain;
mod write;
mod zone;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Bounds, Place, units};
pub use heights::{Heights, Plot};
pub use lattice::{JOINS_PER_SQUARE_METRE, Lattice};
pub use pasted::pasted_character;
pub use spec::{FileError, Flaw, VenueFile, VenueSpec};
pub use terrain::{BadTerrain, Footing, Slab, Terrain, fnv1a};
pub use zone::Zone;

/// Places are 32-bit, which runs out at 32,768 m.
pub const LONGEST_SIDE_M: f64 = 30_000.0;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Venue {
    /// The north-east corner. The south-west one is the origin, and all four sides are walled.
    pub size: Place,
    pub zones: BTreeMap<String, Zone>,
    pub blocks: Vec<Block>,
    /// Like the size, it stays as it is for as long as a cluster runs. So a change to the venue leaves it out.
    pub terrain: Terrain,
}

/// Something solid with a level top: the stage, a barrier, a tower, a bridge.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredBlock", into = "StoredBlock")]
pub struct Block {
    pub rect: Bounds,
    pub height: i32,
    /// 0 if it stands on the ground.
    pub underside: i32,
}

/// A block that stands on the ground has the bytes that it always had, as recorded calls keep a hash of them.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Block")]
struct StoredBlock {
    rect: Bounds,
    /// Plus the underside, times 2 to the 32nd.
    height: i64,
}

impl From<StoredBlock> for Block {
    fn from(StoredBlock { rect, height: both }: StoredBlock) -> Block {
        let height = both as i32;
        Block { rect, height, underside: (both.wrapping_sub(height.into()) >> 32) as i32 }
    }
}

impl From<Block> for StoredBlock {
    fn from(Block { rect, height, underside }: Block) -> StoredBlock {
        StoredBlock { rect, height: (i64::from(underside) << 32).wrapping_add(height.into()) }
    }
}

impl Block {
    const PLAZA_STAGE: Block =
        Block { rect: Bounds::from_metres([70.0, 0.0, 130.0, 10.0]), height: units(2.0), underside: 0 };
}

impl Venue {
    /// Quayside Plaza.
    pub fn plaza() -> Venue {
        let zones = [
            ("pit", [70.0, 10.0, 130.0, 70.0]),
            ("plaza", [0.0, 75.0, 200.0, 160.0]),
            ("west", [0.0, 10.0, 65.0, 75.0]),
            ("east", [135.0, 10.0, 200.0, 75.0]),
        ];
        let zones = zones.map(|(name, rect)| (name.to_owned(), Zone::open(Bounds::from_metres(rect)))).into();
        Venue { zones, ..Venue::hall(Place::from_metres(200.0, 160.0), vec![Block::PLAZA_STAGE]) }
            .with_stage_kept()
    }

    /// Four walls, a bare floor and these blocks.
    pub fn hall(size: Place, blocks: Vec<Block>) -> Venue {
        Venue { size, zones: BTreeMap::new(), blocks, terrain: Terrain::default() }
    }

    /// A venue that has the Plaza's stage, and no zone called "stage", gets one that admits only performers.
    pub fn with_stage_kept(mut self) -> Venue {
        if self.blocks.contains(&Block::PLAZA_STAGE) {
            self.zones.entry("stage".to_owned()).or_insert(Zone::stage(Block::PLAZA_STAGE.rect));
        }
        self
    }

    /// As it is sent to those who have its terrain already.
    pub fn without_terrain(&self) -> Venue {
        self.on(&Terrain::default())
    }

    /// The same zones and blocks on this terrain.
    pub fn on(&self, terrain: &Terrain) -> Venue {
        Venue { terrain: terrain.clone(), ..self.clone() }
    }

    /// Whether a block or a slab has an underside, so that there may be two floors over one spot.
    pub fn has_ceilings(&self) -> bool {
        self.terrain.has_ceilings() || self.blocks.iter().any(|block| block.underside > 0)
    }

    /// All that is inside the walls.
    pub fn bounds(&self) -> Bounds {
        Bounds { min: Place::default(), max: self.size }
    }
}

/// Whether these are the corners of a convex polygon, anticlockwise, with no three in a row.
fn is_convex(corners: &[Place]) -> bool {
    let turns_left = |a: Place, b: Place, c: Place| {
        let along = |from: i32, to: i32| i128::from(to) - i128::from(from);
        along(a.x, b.x) * along(a.y, c.y) > along(a.y, b.y) * along(a.x, c.x)
    };
    let at = |nth: usize| corners[nth % corners.len()];
    // A star turns left at every corner too, but does not fan out from its first.
    corners.len() >= 3
        && (0..corners.len()).all(|nth| turns_left(at(nth), at(nth + 1), at(nth + 2)))
        && corners[1..].windows(2).all(|pair| turns_left(corners[0], pair[0], pair[1]))
}
