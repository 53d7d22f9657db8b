//! What sim nodes say to each other and to the directors.

use std::sync::Arc;
use std::time::Duration;

use quayside_world::{BodyId, Bounds, MemberHash, StateSum, Tick};
use serde::{Deserialize, Serialize};

use crate::protocol::address::{MachineId, ZoneId};
use crate::protocol::finality::LotHash;
use crate::protocol::ids::{LotId, PlanId};
use crate::protocol::memos::Belongings;
use crate::protocol::packed::Packed;
use crate::protocol::show::Takings;

/// All of one lot's bodies that, at the end of `tick`, are where another lot's next step could read them.
/// It is sent even when there are none, as that is what completes a halo.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Halo {
    pub tick: Tick,
    pub holder: LotId,
    pub needer: LotId,
    /// Of the whole lot, as the sender has it.
    pub sum: StateSum,
    /// Unless it stands alone: the `sum` of the halo of the tick before, which it is coded against. That halo is the
    /// same whichever of the holder's lanes sent it.
    pub base: Option<StateSum>,
    /// The bodies, by id.
    pub code: Packed<u8>,
}

/// Asks for a [`Halo`] that has not come unasked. It is answered once the holder has stepped that tick.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WantHalo {
    pub tick: Tick,
    pub holder: LotId,
    pub needer: LotId,
    pub region: Bounds,
    /// The region of the halo of the tick before, if the asker has that. Otherwise the answer stands alone.
    pub base: Option<Bounds>,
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
    /// If the show has rules of its own: a hash of the board that the bodies went by, and what they came to.
    pub show: Option<Arc<(u64, Takings)>>,
    /// What those who have left the lot in this tick took with them.
    pub parted: Vec<(BodyId, Belongings)>,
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
    pub zone: ZoneId,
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
    /// What a frame's passes have lately taken. Zero if it owns no lot, or only empty ones.
    pub frame_time: Duration,
}

/// Any part to every director, a few times a second unless it is nearly idle: the share of a
/// processor that it has used since the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    pub computer: Computer,
    /// On the thread that runs the part, and on all of its threads.
    pub turns_percent: u16,
    pub all_percent: u16,
}

/// Cores that parts share. Several machines may be on one, as those are only failure domains.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Computer {
    pub id: u64,
    pub cores: u16,
}

/// The leading director to the control group, with each heartbeat: while there are this many bodies, newcomers are to wait.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Places(pub u32);

/// The reply to [`Places`], if someone has found none, or the doors shut for overload, since the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NoPlace {
    /// How many were kept waiting in the last tick.
    pub waiting: u32,
}

/// A sim node to every director, in place of heartbeats, while one turn of its loop goes on and on. Its process runs
/// and can be reached. Whether the turn will ever end, nobody can tell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Busy;

/// A director to the others, several times a second.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DirectorHeartbeat {
    pub last_final: Tick,
    /// It is neither stalling, nor hard of hearing, nor leaving.
    pub fit: bool,
    /// On how many machines it hears sim nodes, up to as many as a lot has lanes.
    pub machines: u8,
    /// How many ticks it has announced with time to spare since its last heartbeat.
    pub timely: u32,
    /// None while it is in no position to say.
    pub hearing: Option<Hearing>,
}

/// The directors and sim nodes that a director hears, a bit each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Hearing(Vec<u8>);

impl Hearing {
    pub fn has(&self, member: usize) -> bool {
        self.0.get(member / 8).is_some_and(|byte| byte >> (member % 8) & 1 == 1)
    }

    pub fn members(&self) -> impl Iterator<Item = usize> {
        (0..8 * self.0.len()).filter(|&member| self.has(member))
    }
}

impl FromIterator<usize> for Hearing {
    fn from_iter<I: IntoIterator<Item = usize>>(members: I) -> Hearing {
        let mut bytes = Vec::new();
        for member in members {
            bytes.resize(bytes.len().max(member / 8 + 1), 0);
            bytes[member / 8] |= 1 << (member % 8);
        }
        Hearing(bytes)
    }
}
