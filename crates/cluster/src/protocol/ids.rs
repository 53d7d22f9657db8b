//! The ids of lots, plans, assignments and sessions. Those of processes are in [`address`](super::address).

use quayside_wire::{PlayerId, Schedule, SessionId};
use serde::{Deserialize, Serialize};

use crate::protocol::address::numbered;

numbered! {
    /// The islands and pieces that one owner steps together. A lot is a set of bodies, not a place.
    LotId(u16);
    /// Counts the plans with a handoff or an assignment that the control group has accepted.
    PlanId(u64);
    /// Counts assignments. Output that names an older assignment than the latest may be from a deposed owner.
    AssignmentId(u64);
}

/// Counts the takeovers of one body, so of two of its sessions the one with the higher epoch is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Epoch(pub u32);

/// Names a session to the cluster. Clients pick the ids, so two players may have picked the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionKey {
    pub player: PlayerId,
    pub id: SessionId,
}

/// Tells a schedule from those before and after it. A tick means another time in each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduleId(u32);

impl ScheduleId {
    /// Not by its first tick: a new generation's schedule starts again at the tick for which it was prepared.
    pub fn of(schedule: Schedule) -> ScheduleId {
        ScheduleId(schedule.starts.0 as u32)
    }
}
