//! Finds the bodies whose players have been gone for long. A gate that is cut off from the control group may still be
//! serving them, so such a body is removed only if its shard has not heard from its player either.

use std::collections::BTreeSet;

use quayside_cluster::timeouts::{GATES_SILENT_TICKS, SHOWN_OUT_TICKS};
use quayside_wire::PlayerId;
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use super::state::ControlState;

/// Bodies looked at in each tick. A full house takes five seconds.
const SWEEP: usize = 256;

/// Only a leader has one, and it begins with everyone present. Absence is counted in seals that this
/// leader made while gates were speaking, so no outage counts as absence.
#[derive(Debug, Default)]
pub struct Presence {
    clock: u64,
    gate_spoke: u64,
    named: FxHashMap<BodyId, u64>,
    sweep_from: BodyId,
    /// Those that their shards are being asked about, and those that the shards have missed too.
    pub missed: BTreeSet<BodyId>,
    absent: BTreeSet<BodyId>,
    spectators_named: FxHashMap<PlayerId, u64>,
    spectators_from: Option<PlayerId>,
}

impl Presence {
    pub fn hear_a_gate(&mut self) {
        self.gate_spoke = self.clock;
    }

    pub fn name(&mut self, body: BodyId) {
        self.named.entry(body).and_modify(|named| *named = self.clock);
        self.missed.remove(&body);
        self.absent.remove(&body);
    }

    pub fn name_spectator(&mut self, player: PlayerId) {
        self.spectators_named.insert(player, self.clock);
    }

    /// Returns some of the spectators who are to be shown out. No shard hears of those.
    pub fn sweep_spectators(&mut self, state: &ControlState) -> Vec<PlayerId> {
        let mut players =
            state.spectators.from(self.spectators_from.unwrap_or(PlayerId(0))).map(|session| session.player);
        let is_absent = |player: &PlayerId| {
            self.clock - *self.spectators_named.entry(*player).or_insert(self.clock) > SHOWN_OUT_TICKS
        };
        let absent = players.by_ref().take(SWEEP).filter(is_absent).collect();
        self.spectators_from = players.next();
        if self.spectators_from.is_none() {
            self.spectators_named.retain(|&player, _| state.spectators.since(player).is_some());
        }
        absent
    }

    pub fn hear_shard(&mut self, body: BodyId, missed_too: bool) {
        if !missed_too {
            self.name(body);
        } else if self.missed.remove(&body) {
            self.absent.insert(body);
        }
    }

    pub fn forget(&mut self, body: BodyId) {
        self.named.remove(&body);
        self.missed.remove(&body);
    }

    /// Counts one seal, and returns the bodies that are to be shown out.
    pub fn sweep(&mut self, state: &ControlState) -> BTreeSet<BodyId> {
        if self.clock - self.gate_spoke >= GATES_SILENT_TICKS {
            return BTreeSet::new();
        }
        self.clock += 1;
        let mut bodies = state.members.range(self.sweep_from..).map(|(&body, _)| body);
        let is_absent =
            |body: &BodyId| self.clock - *self.named.entry(*body).or_insert(self.clock) > SHOWN_OUT_TICKS;
        let staying = bodies.by_ref().take(SWEEP).filter(|body| !state.leaving.contains(body));
        self.missed.extend(staying.filter(is_absent));
        self.sweep_from = bodies.next().unwrap_or_default();
        std::mem::take(&mut self.absent)
    }
}
