//! What a session has to allow for in the program that runs it.

use std::time::Duration;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Platform {
    /// Round trips before a connection's first message can leave.
    pub handshake_trips: u32,
    /// How often the owner comes round, or zero if that is whenever something is due.
    pub turn_every: Duration,
    /// Whether an input that is made before the body's first tick is stamped for that tick. If not, it is refused as
    /// [`NotYet`](super::CannotAct::NotYet).
    pub acts_ahead: bool,
}

impl Default for Platform {
    fn default() -> Platform {
        Platform { handshake_trips: 1, turn_every: Duration::ZERO, acts_ahead: false }
    }
}
