//! Writes a venue as [`super::VenueSpec`] reads it.

use std::collections::{BTreeMap, BTreeSet};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

use crate::{Bounds, Place, PlayerRole, Terrain, Venue, VenueFile, Zone, metres};

#[derive(Serialize)]
struct Written<'a> {
    size: [f64; 2],
    zones: BTreeMap<&'a str, WrittenZone<'a>>,
    blocks: Vec<WrittenBlock>,
    #[serde(skip_serializing_if = "Option::is_none")]
    baked: Option<Baked>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum WrittenZone<'a> {
    Open([f64; 4]),
    Ruled {
        rect: [f64; 4],
        #[serde(skip_serializing_if = "Vec::is_empty")]
        outline: Vec<[f64; 2]>,
        admits: &'a BTreeSet<PlayerRole>,
        calm: bool,
    },
}

#[derive(Serialize)]
struct WrittenBlock {
    rect: [f64; 4],
    height: f64,
}

#[derive(Serialize)]
struct Baked {
    terrain: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    scenery: Option<String>,
}

impl Venue {
    /// A venue file.
    pub fn to_toml(&self) -> String {
        toml::to_string(&self.as_written()).expect("it is plain data")
    }

    /// The `[venue]` table of a larger file.
    pub fn as_written(&self) -> impl Serialize {
        written(self, None)
    }
}

impl VenueFile {
    pub fn to_toml(&self) -> String {
        toml::to_string(&written(&self.venue, self.scenery.as_deref())).expect("it is plain data")
    }
}

fn written<'a>(venue: &'a Venue, scenery: Option<&[u8]>) -> Written<'a> {
    let point = |Place { x, y }| [x, y].map(metres);
    let corners = |Bounds { min, max }| [min.x, min.y, max.x, max.y].map(metres);
    let zone = |zone: &'a Zone| {
        let (rect, outline) = (corners(zone.rect), zone.outline.iter().copied().map(point).collect());
        match *zone == Zone::open(zone.rect) {
            true => WrittenZone::Open(rect),
            false => WrittenZone::Ruled { rect, outline, admits: &zone.admits, calm: zone.calm },
        }
    };
    let blocks = venue.blocks.iter();
    Written {
        size: point(venue.size),
        zones: venue.zones.iter().map(|(name, it)| (name.as_str(), zone(it))).collect(),
        blocks: blocks.map(|it| WrittenBlock { rect: corners(it.rect), height: metres(it.height) }).collect(),
        baked: (venue.terrain != Terrain::default()).then(|| Baked {
            terrain: BASE64_STANDARD.encode(venue.terrain.bytes()),
            scenery: scenery.map(|scenery| BASE64_STANDARD.encode(scenery)),
        }),
    }
}
