//! What a player who is willing to queue went through at the door.

use std::ops::Range;

use quayside_wire::{PlayerId, Time};
use quayside_world::BodyId;
use serde::{Deserialize, Serialize};

/// From their first hello until they had a body or were turned away, or to the end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    pub player: PlayerId,
    pub priority: u8,
    /// When their first hello went onto a socket, and the first to the gate that gave them their place.
    pub came: Time,
    pub reached: Time,
    /// When they learnt that they have to wait, if they did.
    pub told: Option<Time>,
    /// While a cue had their line, and until they could have been ready again.
    pub absences: Vec<Range<Time>>,
    pub ended: Time,
    pub body: Option<BodyId>,
}
