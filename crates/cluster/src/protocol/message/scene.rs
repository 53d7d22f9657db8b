//! What gates ask of sim nodes, and what they are shown.

use std::collections::BTreeMap;

use quayside_world::{Body, BodyId, Digest, StateSum, Tick};
use serde::{Deserialize, Serialize};

use crate::protocol::address::GateId;
use crate::protocol::delta::Delta;
use crate::protocol::ids::{AssignmentId, LotId};
use crate::protocol::packed::Packed;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Lane {
    Provisional,
    Final,
}

/// A director to a sim node, in one write with its announcements: the gates that it hears, which are to be sent [`Scene`]s.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveGates(pub Vec<GateId>);

/// A lot's owner to every gate, in each tick of each lane, even if it has nobody to show: that is how a gate
/// knows that it has heard from everyone. Its deputy sends the provisional ones that it is late with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scene {
    pub lot: LotId,
    /// The assignment under which the sender believes that it is the owner or the deputy. Only provisional scenes are judged by it.
    pub assignment: AssignmentId,
    pub tick: Tick,
    pub lane: Lane,
    /// Of the bodies that a final scene was drawn from. It is shown only if that is the announced sum.
    pub sum: StateSum,
    pub delta: Delta,
}

/// Between a lot's owner and its deputy: every gate has been sent this provisional [`Scene`], so the other need not send its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    pub lot: LotId,
    pub tick: Tick,
    /// So that the other can code its next against it.
    pub delta: Delta,
}

/// A director to an understudy: this tick is final, and the lot's owner has not reported it. So send every gate its [`Scene`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShowScene {
    pub lot: LotId,
    pub tick: Tick,
}

/// A gate to a node that steps `lot`: send me a [`Scene`]. The gate lacks a scene's base, or the
/// final scene of a tick that has been announced. So an understudy shows what a dead or slow owner does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResendScene {
    pub lot: LotId,
    /// In the provisional lane, the latest is sent.
    pub tick: Tick,
    pub lane: Lane,
    /// The gate has the final scene of the tick before, so this one need not stand alone.
    pub has_base: bool,
}

/// A gate to a node that steps `lot`: the exact final state of these bodies, if they were in that lot. An archive is asked
/// about the last ticks of the generation before, whatever their lot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExactQuery {
    pub lot: LotId,
    pub wanted: Vec<(Tick, BodyId)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExactReply {
    pub lot: LotId,
    /// What the lot came to in each tick that the reply is about. It counts only where that is the announced sum.
    pub sums: BTreeMap<Tick, StateSum>,
    pub found: Vec<(Tick, Packed<Body>)>,
    /// The node has that tick of the lot, and the body is not in it.
    pub absent: Vec<(Tick, BodyId)>,
}

/// An archive's reply to an [`ExactQuery`]. Nobody has announced these ticks to this gate, so it takes two archives' word.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierReply {
    pub wanted: Vec<(Tick, BodyId)>,
    /// For each of those ticks that it has: the digest, and those of the wanted bodies that were in it.
    pub ticks: BTreeMap<Tick, (Digest, Packed<Body>)>,
}
