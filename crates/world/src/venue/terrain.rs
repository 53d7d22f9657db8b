//! The part of a venue that is built once: floors, ramps, stairs and walls of any shape.
//!
//! It can be large, so it is shared and not copied, and kept in the very bytes that are logged, stored and sent.

use std::sync::{Arc, LazyLock, OnceLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::{LONGEST_SIDE_M, is_convex};
use crate::ground::SlabIndex;
use crate::{Bounds, Place, units};

/// Corners and heights are kept to 1,024ths of a metre, which is so many units.
const GRAIN: i32 = 64;

/// A convex piece of ground with a flat top, solid down to its underside. Where there is none the floor is at 0.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slab {
    /// Anticlockwise.
    pub corners: Vec<Place>,
    /// Of the top, at the first corner.
    pub height: i32,
    /// By how many units the top rises in a metre east, and in a metre north.
    pub slope: [i32; 2],
    pub footing: Footing,
    /// It is level. 0 if the slab is solid all the way down.
    pub underside: i32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Footing {
    Floor,
    /// A floor that is cut off from the rest, like the top of a tower. Joiners land on it only if their area has
    /// little else.
    Perch,
    /// Nobody stands on it or passes over it. Its height is only for drawing, and is 0 where there is no ground.
    Wall,
}

/// Cheap to clone and to compare. The default is a bare floor.
#[derive(Clone)]
pub struct Terrain(Arc<Shared>);

struct Shared {
    bytes: Vec<u8>,
    tag: u32,
    scenery: u32,
    slabs: Vec<Slab>,
    has_ceilings: bool,
    index: OnceLock<SlabIndex>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the terrain {0}")]
pub struct BadTerrain(&'static str);

/// As docs/protocol.md has it. Lengths are in grains, and each corner is a difference from the one before.
/// If any slab has an underside, a list of all their undersides follows.
#[derive(Default, Serialize, Deserialize)]
struct Packed {
    scenery: u32,
    slabs: Vec<PackedSlab>,
}

#[derive(Serialize, Deserialize)]
struct PackedSlab {
    footing: Footing,
    height: i32,
    slope: [i32; 2],
    corners: Vec<[i32; 2]>,
}

impl Slab {
    /// The steepest top, as a rise over a run: 40 degrees.
    pub const STEEPEST: f64 = 0.84;
    /// Corners are multiples of this many units.
    pub const GRAIN: i32 = GRAIN;

    pub fn bounds(&self) -> Bounds {
        Bounds::around(self.corners.iter().copied()).expect("a slab has corners")
    }
}

impl Terrain {
    pub const MOST_BYTES: usize = 4 << 20;

    /// Rounds every length to [`Slab::GRAIN`]. `scenery` is the [`fnv1a`] of the file that clients draw, or 0.
    pub fn new(slabs: &[Slab], scenery: u32) -> Result<Terrain, BadTerrain> {
        let grains = |units: i32| units.saturating_add(GRAIN / 2).div_euclid(GRAIN);
        let mut last = [0, 0];
        let mut step = |corner: &Place| {
            let at = [corner.x, corner.y].map(grains);
            let from = std::mem::replace(&mut last, at);
            [at[0] - from[0], at[1] - from[1]]
        };
        let pack = |slab: &Slab| PackedSlab {
            footing: slab.footing,
            height: grains(slab.height),
            slope: slab.slope,
            corners: slab.corners.iter().map(&mut step).collect(),
        };
        let packed = Packed { scenery, slabs: slabs.iter().map(pack).collect() };
        let undersides = Vec::from_iter(slabs.iter().map(|slab| grains(slab.underside)));
        let bytes = match undersides.iter().all(|&it| it == 0) {
            true => postcard::to_stdvec(&packed),
            false => postcard::to_stdvec(&(packed, undersides)),
        };
        Terrain::from_bytes(bytes.expect("it is plain data"))
    }

    pub fn from_bytes(bytes: Vec<u8>) -> Result<Terrain, BadTerrain> {
        if bytes.len() > Terrain::MOST_BYTES {
            return Err(BadTerrain("is over 4 MiB"));
        }
        let Ok((Packed { scenery, slabs }, rest)) = postcard::take_from_bytes(&bytes) else {
            return Err(BadTerrain("cannot be read"));
        };
        let undersides = match postcard::take_from_bytes::<Vec<i32>>(rest) {
            _ if rest.is_empty() => vec![0; slabs.len()],
            Ok((undersides, [])) if undersides.len() == slabs.len() => undersides,
            _ => return Err(BadTerrain("cannot be read")),
        };
        let has_ceilings = undersides.iter().any(|&it| it != 0);
        let length =
            |grains: i32| grains.checked_mul(GRAIN).filter(|it| (0..=units(LONGEST_SIDE_M)).contains(it));
        let mut last = [0i32; 2];
        let mut corner = |step: [i32; 2]| {
            last = [last[0].checked_add(step[0])?, last[1].checked_add(step[1])?];
            Some(Place { x: length(last[0])?, y: length(last[1])? })
        };
        let unpack = |(PackedSlab { footing, height, slope, corners }, underside)| {
            let corners: Vec<_> = corners.into_iter().map(&mut corner).collect::<Option<_>>()?;
            let is_gentle = slope.iter().all(|rise| rise.unsigned_abs() <= units(1.0) as u32);
            (is_gentle && is_convex(&corners)).then_some(Slab {
                corners,
                height: length(height)?,
                slope,
                footing,
                underside: length(underside)?,
            })
        };
        let slabs = slabs.into_iter().zip(undersides).map(unpack).collect::<Option<_>>();
        let slabs = slabs.ok_or(BadTerrain("has a slab that is not convex, too steep or out of range"))?;
        Ok(Terrain(Arc::new(Shared {
            tag: fnv1a(&bytes),
            bytes,
            scenery,
            slabs,
            has_ceilings,
            index: OnceLock::new(),
        })))
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0.bytes
    }

    /// The [`fnv1a`] of its bytes.
    pub fn tag(&self) -> u32 {
        self.0.tag
    }

    /// The [`fnv1a`] of the glTF file that shows it, if there is one.
    pub fn scenery(&self) -> Option<u32> {
        (self.0.scenery != 0).then_some(self.0.scenery)
    }

    pub fn slabs(&self) -> &[Slab] {
        &self.0.slabs
    }

    /// Whether any slab has an underside.
    pub fn has_ceilings(&self) -> bool {
        self.0.has_ceilings
    }

    /// Built on first use, once for all who share the terrain.
    pub(crate) fn index(&self) -> &SlabIndex {
        self.0.index.get_or_init(|| SlabIndex::new(self.slabs()))
    }
}

/// The 32-bit FNV-1a hash, by which the protocol names a venue and its parts.
pub fn fnv1a(bytes: &[u8]) -> u32 {
    bytes.iter().fold(0x811c_9dc5, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193))
}

impl Default for Terrain {
    fn default() -> Terrain {
        static BARE: LazyLock<Terrain> = LazyLock::new(|| Terrain::new(&[], 0).expect("it has no slab"));
        BARE.clone()
    }
}

impl PartialEq for Terrain {
    fn eq(&self, other: &Terrain) -> bool {
        Arc::ptr_eq(&self.0, &other.0) || self.tag() == other.tag() && self.bytes() == other.bytes()
    }
}

impl Eq for Terrain {}

impl std::fmt::Debug for Terrain {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Terrain({:08x}, {} slabs)", self.tag(), self.slabs().len())
    }
}

impl Serialize for Terrain {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.bytes().serialize(to)
    }
}

impl<'de> Deserialize<'de> for Terrain {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Terrain, D::Error> {
        Terrain::from_bytes(Vec::deserialize(from)?).map_err(de::Error::custom)
    }
}
