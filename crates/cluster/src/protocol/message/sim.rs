//! What sim nodes say to each other and to the directors.

use std::time::Duration;

use quayside_world::{Body, Bounds, MemberHash, StateSum, Tick};
use serde::{Deserialize, Serialize};

use crate::protocol::address::MachineId;
use crate::protocol::finality::LotHash;
use crate::protocol::ids::{LotId, PlanId};
use crate::protocol::packed::Packed;

/// All of one lot's bodies that, at the end of `tick`, are where another lot's next step could read them.
/// It is sent even when there are none, as that is what completes a halo.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Halo {
    pub tick: Tick,
    pub holder: LotId,
    pub needer: LotId,
    /// Of the whole lot, as the sender has it.
    pub sum: StateSum,
    /// By id.
    #[serde(with = "crate::protocol::packed::compressed")]
    pub bodies: Packed<Body>,
}

/// Asks for a [`Halo`] that has not come unasked. It is answered once the holder has stepped that tick.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantHalo {
    pub tick: Tick,
    pub holder: LotId,
    pub needer: LotId,
    pub region: Bounds,
}

/// A lane to every director: what one lot came to in one tick. Every lane of the lot says the same.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub tick: Tick,
    pub lot: LotId,
    pub plan: PlanId,
    pub member_hash: MemberHash,
    pub sum: StateSum,
    /// Only in the tick of a checkpoint.
    pub hash: Option<LotHash>,
    /// The sum that came with each halo that the step read. Two lanes can have the same wrong halo from one node.
    pub read: Vec<(LotId, StateSum)>,
    /// Where its bodies are now, by the lot that they will be in at the horizon.
    pub ahead: Vec<(LotId, Bounds)>,
}

/// A director to a lot's nodes, and to verifiers: send me your reports again, from this tick on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResendReports {
    pub lot: LotId,
    pub from: Tick,
}

/// A sim node to a director: send me your announcements again, from this tick on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ResendAnnouncements {
    pub from: Tick,
}

/// A sim node to every director, several times a second. The counts are since the last heartbeat.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeHeartbeat {
    pub machine: MachineId,
    pub draining: bool,
    /// It is a spare that will not be needed soon, and seldom sends a heartbeat.
    pub dormant: bool,
    /// How long it was kept from running when it had work to do. Lateness spreads from node to node
    /// through halos, but this does not, so it names the culprit.
    pub stalled: Duration,
    /// The last tick that each of its running lanes has stepped.
    pub lanes: Vec<(LotId, Tick)>,
    /// The last tick's events that it has, if it has any lane.
    pub tick_events: Option<Tick>,
    /// The last tick whose inputs one of its lanes has had from every shard, and the first that one is waiting for.
    pub inputs_had: Tick,
    pub inputs_awaited: Option<Tick>,
    /// Provisional frames that it has owed, and how many of them it missed, or ran while it was strained.
    pub frames: u32,
    pub frames_strained: u32,
    /// Those that it both missed and was strained for.
    pub frames_failed: u32,
}

/// A sim node to every director, in place of heartbeats, while one turn of its loop goes on and on. Its process runs
/// and can be reached. Whether the turn will ever end, nobody can tell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Busy;

/// A director to the others, several times a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectorHeartbeat {
    pub last_final: Tick,
    /// It is neither stalling nor leaving.
    pub fit: bool,
    /// On how many machines it hears sim nodes, up to as many as a lot has lanes.
    pub machines: u8,
    /// How many ticks it has announced with time to spare since its last heartbeat.
    pub timely: u32,
}
