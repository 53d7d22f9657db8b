//! The `[venue]` table, which is written as in a scenario: in metres.

use quayside_world::{Venue, VenueSpec};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

pub fn serialize<S: Serializer>(venue: &Venue, to: S) -> Result<S::Ok, S::Error> {
    venue.as_written().serialize(to)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Venue, D::Error> {
    VenueSpec::deserialize(from)?.venue().map_err(|flaw| de::Error::custom(flaw.problem))
}
