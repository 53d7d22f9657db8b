//! The cases behind the worst figures of three guards.

use std::collections::BTreeMap;

use quayside_world::{BodyId, InputNumber, Tick};
use serde::Serialize;

use super::{Hindered, KeptWaiting};

/// Worst first, and each from another second. Nothing is waived.
#[derive(Clone, Debug, Serialize)]
pub struct WorstCases {
    /// After warm-up, of those that missed the guard's figure.
    pub slowest_answers: Vec<InputTrace>,
    /// From provisional state, after warm-up.
    pub longest_missing: Vec<InputTrace>,
    pub over_the_ceiling: Vec<Excess>,
}

#[derive(Clone, Debug, Serialize)]
pub struct InputTrace {
    /// How long it waited, and from when.
    pub ms: f64,
    pub at_s: f64,
    pub body: BodyId,
    pub number: InputNumber,
    pub stamp: Tick,
    pub is_witness: bool,
    /// The player's own.
    pub gate: Option<String>,
    pub shard: u8,
    /// Of a missing input.
    pub lot: Option<u16>,
    /// Of an answer: how much of `ms` its packet waited for the bot.
    pub unread_ms: Option<f64>,
    /// The threads of its gate, its shard and its lot's nodes that lost the most time meanwhile.
    pub kept_waiting: Vec<KeptWaiting>,
    pub hindered: Vec<Hindered>,
    pub frames: Vec<FrameTrace>,
}

/// A tick while an input waited. Times count from when the wait began.
#[derive(Clone, Debug, Default, Serialize)]
pub struct FrameTrace {
    pub tick: Tick,
    pub starts_ms: f64,
    /// When each node had run the lot's pass.
    pub passes_ms: BTreeMap<String, f64>,
    /// When the last of the gate's threads had its view, and had sent its frames.
    pub ready_ms: Option<f64>,
    pub sent_ms: Option<f64>,
    /// The longest that any input of the gate had waited for the log since the round before.
    pub slowest_answer_ms: Option<f64>,
}

/// A second in which one player was sent more than 300 kbit.
#[derive(Clone, Debug, Serialize)]
pub struct Excess {
    pub kbit: f64,
    pub ends_s: f64,
    pub body: BodyId,
    /// If so, a network lay between, and may have bunched the packets. Other players' are stamped as their gates send them.
    pub is_witness: bool,
    pub kbit_by_gate: BTreeMap<String, f64>,
    /// Each gate's packets: how many ms before the second's end each came, its bytes, and by how many ms it was held up after it was
    /// written, if it says when that was. With none held up, the gates really sent so much in a second.
    pub packets_by_gate: BTreeMap<String, Vec<(u64, u32, Option<u64>)>>,
}
