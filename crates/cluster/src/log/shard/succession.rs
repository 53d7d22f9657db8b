//! What the shards hand on to the next generation, which may have another number of them.

use std::collections::BTreeMap;

use quayside_wire::Answer;
use quayside_world::{BodyId, Input, InputNumber, Tick};

use super::accounts::Fence;
use super::answer_window::{Age, AnswerWindow};
use super::batch::Batch;
use super::closed::ClosedBodies;
use super::state::{ShardState, Summary};
use crate::Layout;
use crate::protocol::address::ShardId;
use crate::protocol::entry::{Entry, LogSnapshot};

const BODIES_IN_AN_ENTRY: usize = 64;

/// The answers that each body's inputs have had, and whose its numbers are.
#[derive(Clone, Debug, Default)]
pub struct Answered {
    pub(super) windows: BTreeMap<BodyId, AnswerWindow>,
    pub(in crate::log) fences: BTreeMap<BodyId, Fence>,
}

impl Answered {
    /// Takes in all that a replica would know which started from this log. Returns the last tick that it has sealed.
    pub(in crate::log) fn read(&mut self, snapshot: Option<&LogSnapshot>, entries: &[Entry]) -> Tick {
        // The number of shards decides only how much room the closed bodies take.
        let mut state = snapshot.map_or_else(|| ShardState::new(1), ShardState::restore);
        entries.iter().for_each(|entry| state.apply(entry));
        let sealed = state.sealed;
        state.hand_on(self);
        sealed
    }

    /// Notes an input that history has. Call it in the order of their ticks.
    pub fn accept(&mut self, tick: Tick, input: Input) {
        if !input.is_lapse() && self.answer(input.body, input.number).is_none() {
            self.windows.entry(input.body).or_default().accept(input.number, tick, (tick, Age(0)));
        }
    }

    /// Any number up to this one may have had an answer that is lost.
    pub fn doubt_through(&mut self, body: BodyId, number: InputNumber) {
        let window = self.windows.entry(body).or_default();
        (window.floor, window.highest) = (window.floor.max(number), window.highest.max(number));
    }

    pub fn answer(&self, body: BodyId, number: InputNumber) -> Option<Answer> {
        self.windows.get(&body)?.answer(number)
    }

    /// The snapshot and the entries with which a shard's log begins. As in any log, the answers are in the entries, and
    /// go when those are cut.
    pub(in crate::log) fn opening(
        &self,
        (layout, shard): (Layout, ShardId),
        sealed: Tick,
        staying: impl Iterator<Item = BodyId>,
        last_body: BodyId,
    ) -> (Summary, Vec<Batch>) {
        let is_ours = |body: &BodyId| layout.shard_of(*body) == shard;
        let closed = ClosedBodies::all_but(staying.filter(is_ours), last_body, layout.shards, shard);
        let windows = Vec::from_iter(self.windows.iter().filter(|(body, _)| is_ours(body)));
        let highest = windows.iter().map(|&(&body, window)| (body, window.highest));
        let fences = self.fences.iter().filter(|(body, _)| is_ours(body)).map(|(&body, &it)| (body, it));
        let batch = |windows: &[(&BodyId, &AnswerWindow)]| Batch {
            inherited: windows.iter().map(|&(&body, window)| (body, window.made_new())).collect(),
            ..Batch::default()
        };
        (
            Summary::opening(sealed, highest, closed, fences.collect()),
            windows.chunks(BODIES_IN_AN_ENTRY).map(batch).collect(),
        )
    }
}
