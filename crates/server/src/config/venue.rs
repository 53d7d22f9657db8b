//! The `[venue]` table, which is written as in a scenario: in metres.

use std::collections::BTreeMap;

use quayside_world::{Bounds, Venue, VenueSpec, metres};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

#[derive(Serialize)]
struct Written<'a> {
    size: [f64; 2],
    zones: BTreeMap<&'a str, [f64; 4]>,
    blocks: Vec<WrittenBlock>,
}

#[derive(Serialize)]
struct WrittenBlock {
    rect: [f64; 4],
    height: f64,
}

/// A venue file.
pub fn venue_to_toml(venue: &Venue) -> String {
    toml::to_string(&written(venue)).expect("it is plain data")
}

pub fn serialize<S: Serializer>(venue: &Venue, to: S) -> Result<S::Ok, S::Error> {
    written(venue).serialize(to)
}

fn written(venue: &Venue) -> Written<'_> {
    let corners = |Bounds { min, max }| [min.x, min.y, max.x, max.y].map(metres);
    let blocks = venue
        .blocks
        .iter()
        .map(|block| WrittenBlock { rect: corners(block.rect), height: metres(block.height) });
    let zones = venue.zones.iter().map(|(name, &zone)| (name.as_str(), corners(zone)));
    Written {
        size: [venue.size.x, venue.size.y].map(metres),
        zones: zones.collect(),
        blocks: blocks.collect(),
    }
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Venue, D::Error> {
    VenueSpec::deserialize(from)?.venue().map_err(|flaw| de::Error::custom(flaw.problem))
}
