//! Which floor is meant, where there are several over one spot.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Bounds, HEADROOM, Place, STEP};

/// The bottom and the top of a zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Heights {
    pub bottom: i32,
    pub top: i32,
}

/// Where joiners are to land: in a rectangle, on the lowest floor that some heights hold.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Plot {
    pub rect: Bounds,
    /// Unless it is empty, only inside this. It is as a [`Zone`](crate::Zone)'s.
    pub outline: Arc<[Place]>,
    pub heights: Heights,
}

impl Heights {
    pub const ALL: Heights = Heights { bottom: 0, top: i32::MAX };

    /// Whether they hold a body whose feet are at `z`: it can neither pass under them, nor step onto them.
    #[inline]
    pub fn hold(self, z: i32) -> bool {
        self.bottom < z.saturating_add(HEADROOM) && z.saturating_add(STEP) < self.top
    }
}

impl From<Bounds> for Plot {
    fn from(rect: Bounds) -> Plot {
        Plot { rect, outline: Default::default(), heights: Heights::ALL }
    }
}
