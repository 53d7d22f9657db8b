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

/// Two lengths that were typed one below the other may have been rounded to the same units. They are read back only if
/// the first is still the lower.
fn in_order(low: i32, high: i32) -> [f64; 2] {
    let hair = metres(1) / 4.0;
    match (low, high) {
        (0, 0) => [0.0, hair],
        _ if low == high => [metres(low) - hair, metres(high)],
        _ => [low, high].map(as_typed),
    }
}

fn written<'a>(venue: &'a Venue, scenery: Option<&[u8]>) -> Written<'a> {
    let point = |Place { x, y }| [x, y].map(as_typed);
    let corners = |Bounds { min, max }| {
        let ([x0, x1], [y0, y1]) = (in_order(min.x, max.x), in_order(min.y, max.y));
        [x0, y0, x1, y1]
    };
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
            .map(|it| {
                let [underside, height] = in_order(it.underside, it.height);
                WrittenBlock {
                    rect: corners(it.rect),
                    height,
                    underside: (it.underside > 0).then_some(underside),
                }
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

    #[test]
    fn whatever_is_read_is_written_so_that_it_is_read_again_however_thin_it_is() {
        let mut read = 0;
        for (nth, place) in (1..=40).flat_map(|nth| (0..=17).map(move |place| (nth, place))) {
            let span = |least: f64, most: f64| {
                let length = least + f64::from(nth) * 1e-6;
                let low = (most - length) * f64::from(place) / 17.0;
                (low, most.min(low + length))
            };
            let ((x0, x1), (y0, y1), (b0, b1)) = (span(0.0, 200.0), span(0.0, 160.0), span(0.09996, 200.0));
            let (underside, height) = span(0.0, 1000.0);
            let text = format!(
                "zones = {{ sliver = {:?} }}\nblocks = [{{ rect = {:?}, height = {height:?}, underside = {underside:?} }}]",
                [x0, y0, x1, y1],
                [b0, 1.0, b1, 2.0],
            );
            if let Ok(venue) = Venue::from_toml("", &text) {
                assert!(venue.is_valid(), "{text}");
                assert_eq!(Venue::from_toml("", &venue.to_toml()), Ok(venue), "{text}");
                read += 1;
            }
        }
        assert!(read > 500, "{read}");
    }
}
