//! A named part of the venue, and its rules.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::is_convex;
use crate::{Access, Bounds, Heights, Place, PlayerRole, Plot};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredZone", into = "StoredZone")]
pub struct Zone {
    pub rect: Bounds,
    /// Where it is, if not in all of the rectangle: a convex polygon inside that, anticlockwise.
    pub outline: Vec<Place>,
    /// Which floors it is on, for its rules and for those who land.
    pub heights: Heights,
    /// To anyone else it is solid.
    pub admits: BTreeSet<PlayerRole>,
    /// A bit for each pass that lets its holder in, whatever their role. A show's rules give them out.
    pub passes: u8,
    /// Nobody in it shoves, is shoved or surfs.
    pub calm: bool,
}

/// A zone with no pass and no heights has the bytes that it always had, as recorded calls keep a hash of them.
#[derive(Serialize, Deserialize)]
#[serde(rename = "Zone")]
struct StoredZone {
    rect: Bounds,
    outline: Vec<Place>,
    admits: BTreeSet<Admitted>,
    calm: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename = "Entrant", rename_all = "lowercase")]
enum Admitted {
    Fan,
    Performer,
    Spectator,
    Pass1,
    Pass2,
    Pass3,
    Pass4,
    /// Whoever passes under or over these.
    Outside(Heights),
}

impl Admitted {
    /// With the bit of each in an [`Access`].
    const BITS: [(Admitted, u8); 7] = {
        use Admitted::*;
        [(Fan, 1), (Performer, 2), (Spectator, 4), (Pass1, 16), (Pass2, 32), (Pass3, 64), (Pass4, 128)]
    };
}

impl From<StoredZone> for Zone {
    fn from(StoredZone { rect, outline, admits, calm }: StoredZone) -> Zone {
        let access = Access(Admitted::BITS.iter().filter(|it| admits.contains(&it.0)).map(|it| it.1).sum());
        let heights =
            if let Some(&Admitted::Outside(heights)) = admits.last() { heights } else { Heights::ALL };
        Zone { rect, outline, heights, admits: access.roles(), passes: access.passes(), calm }
    }
}

impl From<Zone> for StoredZone {
    fn from(zone: Zone) -> StoredZone {
        let entrants = Admitted::BITS.iter().filter(|it| zone.access().meets(Access(it.1))).map(|it| it.0);
        let outside = (zone.heights != Heights::ALL).then_some(Admitted::Outside(zone.heights));
        let admits = entrants.chain(outside).collect();
        StoredZone { admits, rect: zone.rect, outline: zone.outline, calm: zone.calm }
    }
}

impl Zone {
    /// One with no rules.
    pub fn open(rect: Bounds) -> Zone {
        Zone {
            rect,
            outline: Vec::new(),
            heights: Heights::ALL,
            admits: PlayerRole::ALL.into(),
            passes: 0,
            calm: false,
        }
    }

    pub fn stage(rect: Bounds) -> Zone {
        Zone { admits: [PlayerRole::Performer].into(), ..Zone::open(rect) }
    }

    pub fn plot(&self) -> Plot {
        Plot { rect: self.rect, outline: self.outline[..].into(), heights: self.heights }
    }

    /// At any height, and with its edge.
    pub fn contains(&self, place: Place) -> bool {
        self.rect.contains(place) && encloses(&self.outline, place)
    }

    pub fn has_rules(&self) -> bool {
        self.calm || self.admits.len() < PlayerRole::ALL.len()
    }

    pub(super) fn has_sound_outline(&self) -> bool {
        self.outline.is_empty()
            || self.outline.iter().all(|&corner| self.rect.contains(corner)) && is_convex(&self.outline)
    }
}

/// With its edge. An empty outline encloses everything.
pub(super) fn encloses(outline: &[Place], place: Place) -> bool {
    let along = |from: i32, to: i32| i128::from(to) - i128::from(from);
    let mut edges = outline.iter().zip(outline.iter().cycle().skip(1));
    edges.all(|(a, b)| along(a.x, b.x) * along(a.y, place.y) >= along(a.y, b.y) * along(a.x, place.x))
}
