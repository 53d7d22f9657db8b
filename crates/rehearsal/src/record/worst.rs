//! The very cases behind a second's worst figures, so that the check can say where they waited.

use quayside_wire::Time;
use quayside_world::{BodyId, InputNumber, Tick};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Worst {
    pub slowest_answer: Option<WaitingInput>,
    pub longest_missing: Option<WaitingInput>,
    /// Only one that was over the ceiling.
    pub fullest_second: Option<FullSecond>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct WaitingInput {
    /// The guard's figure, and from when it runs.
    pub ms: f64,
    pub since: Time,
    pub body: BodyId,
    pub number: InputNumber,
    pub stamp: Tick,
    /// The player's own, by its place in the configuration.
    pub gate: u16,
    /// For an answer: how long its packet waited for the bot to read it.
    pub unread_ms: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FullSecond {
    pub body: BodyId,
    pub ends: Time,
    pub bytes_by_gate: Vec<(u16, u32)>,
}

impl WaitingInput {
    #[inline]
    pub fn keep_if_worse(self, worst: &mut Option<WaitingInput>) {
        if worst.is_none_or(|worst| worst.ms < self.ms) {
            *worst = Some(self);
        }
    }
}

impl FullSecond {
    pub fn bytes(&self) -> u32 {
        self.bytes_by_gate.iter().map(|&(_, bytes)| bytes).sum()
    }

    pub fn keep_if_worse(&self, worst: &mut Option<FullSecond>) {
        if worst.as_ref().is_none_or(|worst| worst.bytes() < self.bytes()) {
            *worst = Some(self.clone());
        }
    }
}

impl Worst {
    pub fn join(&mut self, other: &Worst) {
        other.slowest_answer.inspect(|it| it.keep_if_worse(&mut self.slowest_answer));
        other.longest_missing.inspect(|it| it.keep_if_worse(&mut self.longest_missing));
        other.fullest_second.iter().for_each(|it| it.keep_if_worse(&mut self.fullest_second));
    }
}
