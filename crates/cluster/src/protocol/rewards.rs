//! How a ticket's reward reaches a show's rules, once.
//!
//! The log holds it from when its ticket is shown. A tick's events *offer* it to the player's body, and the rules take it in
//! that very tick, or not at all. Lanes report which offers were taken, and the show's state holds that until a kept
//! checkpoint has brought it to the log. The log then *settles* those offers, and makes again any that were missed.

use std::collections::BTreeSet;

use quayside_wire::PlayerId;
use quayside_world::{BodyId, Tick};
use serde::{Deserialize, Serialize};

/// They take effect in the order of the fields, after any unload in the same tick.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RewardEvents {
    pub settled: Option<Settled>,
    /// Those of the tickets that have been shown since the tick before.
    pub claims: Vec<(PlayerId, u32)>,
    /// By body, and one at most for each.
    pub offers: Vec<Offer>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    pub body: BodyId,
    pub player: PlayerId,
    pub reward: u32,
}

/// The rules have taken every offer up to a tick, except these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settled {
    pub through: Tick,
    pub missed: BTreeSet<(Tick, BodyId)>,
}
