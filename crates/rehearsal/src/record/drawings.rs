//! What a sample of bots made of the whole crowd, for the checker to hold against the replay.

use quayside_wire::Time;
use quayside_world::{BodyId, Tick};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// One frame, as a player who decodes the whole crowd would have drawn it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Drawing {
    pub at: Time,
    /// The tick that is drawn, and how old that is beyond any delay over 300 ms. So are all ages here.
    pub tick: Tick,
    pub age_ms: u32,
    /// The player's own, unless they are a spectator.
    pub body: Option<BodyId>,
    /// Whether the guard covers this player now: they have asked for all 300 kbit, and have had their line for 15 s.
    pub is_owed: bool,
    /// All who are drawn from state that is at most 3 s old.
    pub fresh: RoaringBitmap,
    /// A random sample of all who are drawn.
    pub figures: Vec<DrawnFigure>,
    /// Some of what the player had last decoded.
    pub slices: Vec<DecodedSlice>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DrawnFigure {
    pub body: BodyId,
    pub metres: [f32; 2],
    /// Of the newest state that it is drawn from.
    pub age_ms: u16,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DecodedSlice {
    pub tick: Tick,
    pub level: u8,
    /// Unless it was of the whole crowd.
    #[serde(default)]
    pub district: Option<u32>,
    /// Of all its views, computed by the bot.
    pub checksum: u32,
    pub fines: Vec<(BodyId, u8)>,
}
