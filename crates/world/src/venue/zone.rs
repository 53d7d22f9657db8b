//! A named part of the venue, and its rules.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::is_convex;
use crate::{Bounds, Place, PlayerRole};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Zone {
    /// Where those who are sent to the zone land.
    pub rect: Bounds,
    /// Where its rules hold, if not in all of the rectangle: a convex polygon inside that, anticlockwise.
    pub outline: Vec<Place>,
    /// To anyone else its edge is a wall of any height.
    pub admits: BTreeSet<PlayerRole>,
    /// Nobody in it shoves, is shoved or surfs.
    pub calm: bool,
}

impl Zone {
    /// One with no rules.
    pub fn open(rect: Bounds) -> Zone {
        Zone { rect, outline: Vec::new(), admits: PlayerRole::ALL.into(), calm: false }
    }

    pub fn stage(rect: Bounds) -> Zone {
        Zone { admits: [PlayerRole::Performer].into(), ..Zone::open(rect) }
    }

    pub fn has_rules(&self) -> bool {
        self.calm || self.admits.len() < PlayerRole::ALL.len()
    }

    pub(super) fn has_sound_outline(&self) -> bool {
        self.outline.is_empty()
            || self.outline.iter().all(|&corner| self.rect.contains(corner)) && is_convex(&self.outline)
    }
}
