//! How a memo goes from a player's body to their next one.
//!
//! Only lanes know what a body has when it leaves, and only the control group knows whose it was. So lanes report it, and
//! it stays in the show's state as [`InTransit`] until a kept checkpoint has brought it to the log. A join then carries
//! it. A player who is back sooner does not wait for that: their join names the body that they had.
//!
//! Before the eighth rules a reward went the same way, and ticks that those made are still replayed. It is now always 0 here,
//! and goes as [`super::rewards`] says.

use std::collections::BTreeMap;

use quayside_world::{Body, BodyId, Memo, Tick};
use serde::{Deserialize, Serialize};

/// All that a player has of a show's rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Belongings {
    pub memo: Memo,
    /// One that the rules have yet to be given, or 0.
    pub reward: u32,
}

impl Belongings {
    pub fn of(body: &Body) -> Belongings {
        Belongings { memo: body.memo(), reward: body.reward() }
    }

    pub fn is_empty(&self) -> bool {
        *self == Belongings::default()
    }
}

/// A tick has these if the venue has rules, and anybody leaves or returns, or the log has learnt what some left with.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemoEvents {
    /// Those of its joins whose players have been in before, by id.
    pub returns: Vec<Return>,
    pub recorded: Option<Recorded>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Return {
    pub body: BodyId,
    pub had: Had,
    /// The ticket's, or 0 if this player has had that one already.
    pub reward: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Had {
    These(Belongings),
    /// Whatever this body left with, at least [`HORIZON`](super::finality::HORIZON) ticks ago.
    ThoseOf(BodyId),
}

/// What all bodies that have left up to a tick took with them, unless that was nothing or has been recorded before.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recorded {
    pub through: Tick,
    pub bodies: BTreeMap<BodyId, Belongings>,
}

/// What is neither in a body nor in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InTransit {
    /// Each with the tick in which its body left.
    pub departed: BTreeMap<BodyId, (Tick, Belongings)>,
    /// A body has room for a memo or a reward. If it has joined with both, the reward waits here, with the tick of the join.
    pub rewards: BTreeMap<BodyId, (Tick, u32)>,
    /// The bodies that have taken the rewards that they were offered, by tick and by id, until the log has settled that.
    #[serde(default)]
    pub taken: BTreeMap<Tick, Vec<BodyId>>,
}
