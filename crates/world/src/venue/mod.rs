//! The place where the show is held. It is data: the log records it, and every change to it.

mod lattice;
mod spec;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Bounds, Place, units};
pub use lattice::{JOINS_PER_SQUARE_METRE, Lattice};
pub use spec::{FileError, Flaw, VenueSpec};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Venue {
    /// The north-east corner. The south-west one is the origin, and all four sides are walled.
    pub size: Place,
    pub zones: BTreeMap<String, Bounds>,
    pub blocks: Vec<Block>,
}

/// Something solid that stands on the floor: the stage, a barrier, a tower.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Block {
    pub rect: Bounds,
    pub height: i32,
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
        let stage = Block { rect: Bounds::from_metres([70.0, 0.0, 130.0, 10.0]), height: units(2.0) };
        Venue {
            size: Place::from_metres(200.0, 160.0),
            zones: zones.map(|(name, rect)| (name.to_owned(), Bounds::from_metres(rect))).into(),
            blocks: vec![stage],
        }
    }

    /// All that is inside the walls.
    pub fn bounds(&self) -> Bounds {
        Bounds { min: Place::default(), max: self.size }
    }
}
