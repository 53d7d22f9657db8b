//! What gates ask of sim nodes, and what they are shown.

use bytemuck::{Pod, Zeroable};
use quayside_wire::Record;
use quayside_world::{Body, BodyId, Tick};
use serde::{Deserialize, Serialize};

use crate::audience::{Cells, Tiling};
use crate::control::{CastId, LotId};
use crate::packed::Packed;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lane {
    Provisional,
    Final,
}

/// A gate to every node in the cast, a few times a second. It lapses unless it is sent again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Interest {
    /// The gate's clock when it was made, so that an overtaken one is not believed.
    pub made: quayside_wire::Time,
    pub provisional: Cells,
    pub finals: Cells,
    /// By id: the gate's players whose place it does not know. They are shown wherever they are.
    pub seeking: Packed<BodyId>,
    /// The cells of the coarse grid.
    pub coarse: Tiling,
}

/// A lot's owner to each gate that is interested, in each tick of each lane, even if it has nobody to show:
/// that is how the gate knows that it has heard from everyone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scene {
    pub lot: LotId,
    /// The cast under which the sender believes that it owns the lot. Only provisional scenes are judged by it.
    pub cast: CastId,
    pub tick: Tick,
    pub lane: Lane,
    /// By id. Each has its [`Notes`](crate::audience::Notes).
    pub records: Packed<Record>,
}

/// A gate to every node that steps `lot`: this tick has been announced, and its final [`Scene`] has not come.
/// So an understudy shows what a dead or slow owner does not.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Encore {
    pub lot: LotId,
    pub tick: Tick,
}

/// A lot's owner to each gate, twice a second: the lot's share of the coarse grid, in a final tick.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Census {
    pub lot: LotId,
    pub tick: Tick,
    pub coarse: Tiling,
    pub tallies: Packed<Tally>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Tally {
    pub cell: u32,
    pub bodies: u32,
    /// The sum of their velocities, in metres a second.
    pub flow: [f32; 2],
}

/// A gate to a node that steps `lot`: the exact final state of these bodies, if they were in that lot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExactQuery {
    pub lot: LotId,
    pub wanted: Vec<(Tick, BodyId)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ExactReply {
    pub lot: LotId,
    pub found: Vec<(Tick, Packed<Body>)>,
    /// The node has that tick of the lot, and the body is not in it.
    pub absent: Vec<(Tick, BodyId)>,
}
