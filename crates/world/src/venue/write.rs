//! Writes a venue as [`super::VenueSpec`] reads it.

use std::collections::{BTreeMap, BTreeSet};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;

use crate::access::Entrant;
use crate::{Bounds, Heights, Place, Terrain, Venue, VenueFile, Zone, metres};

#[derive(Serialize)]
struct Written<'a> {
    size: [f64; 2],
    zones: BTreeMap<&'a str, WrittenZone>,
    blocks: Vec<WrittenBlock>,
    #[serde(skip_serializing_if = "Option::is_none")]
    baked: Option<Baked>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum WrittenZone {
    Open([f64; 4]),
    Ruled {
        rect: [f64; 4],
        #[serde(skip_serializing_if = "Vec::is_empty")]
        outline: Vec<[f64; 2]>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        heights: Vec<f64>,
        admits: BTreeSet<Entrant>,
        calm: bool,
    },
}

#[derive(Serialize)]
struct WrittenBlock {
    rect: [f64; 4],
    height: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    underside: Option<f64>,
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

/// The length in metres with the fewest decimals that is read back as these very units.
fn as_typed(length: i32) -> f64 {
    let exact = metres(length);
    let mut rounded = [1.0, 1e1, 1e2, 1e3, 1e4, 1e5].into_iter().map(|scale| (exact * scale).round() / scale);
    rounded.find(|&it| crate::units(it) == length).unwrap_or(exact)
}

fn written<'a>(venue: &'a Venue, scenery: Option<&[u8]>) -> Written<'a> {
    let point = |Place { x, y }| [x, y].map(as_typed);
    let corners = |Bounds { min, max }| [min.x, min.y, max.x, max.y].map(as_typed);
    let zone = |zone: &'a Zone| {
        let (rect, outline) = (corners(zone.rect), zone.outline.iter().copied().map(point).collect());
        let heights = match zone.heights {
            Heights::ALL => Vec::new(),
            Heights { bottom, top: i32::MAX } => vec![as_typed(bottom)],
            Heights { bottom, top } => vec![as_typed(bottom), as_typed(top)],
        };
        match *zone == Zone::open(zone.rect) {
            true => WrittenZone::Open(rect),
            false => WrittenZone::Ruled {
                rect,
                outline,
                heights,
                admits: zone.access().entrants(),
                calm: zone.calm,
            },
        }
    };
    let blocks = venue.blocks.iter();
    Written {
        size: point(venue.size),
        zones: venue.zones.iter().map(|(name, it)| (name.as_str(), zone(it))).collect(),
        blocks: blocks
            .map(|it| WrittenBlock {
                rect: corners(it.rect),
                height: as_typed(it.height),
                underside: (it.underside > 0).then(|| as_typed(it.underside)),
            })
            .collect(),
        baked: (venue.terrain != Terrain::default()).then(|| Baked {
            terrain: BASE64_STANDARD.encode(venue.terrain.bytes()),
            scenery: scenery.map(|scenery| BASE64_STANDARD.encode(scenery)),
        }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengths_are_written_as_they_were_typed_and_none_changes() {
        let venue = Venue::from_toml("", "blocks = [{ rect = [1.1, 1, 9, 9], height = 0.2 }]").unwrap();
        assert!(["height = 0.2\n", "[1.1, "].iter().all(|it| venue.to_toml().contains(it)));
        assert!((0..200_000).chain([i32::MAX]).all(|length| crate::units(as_typed(length)) == length));
    }
}
