//! The very cases behind a second's worst figures, so that the check can say where they waited.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{SendTime, Time};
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
    /// In order.
    pub packets: Vec<Arrival>,
}

/// A packet, as a player's computer received it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Arrival {
    pub at: Time,
    pub bytes: u32,
    pub gate: u16,
    /// When the gate wrote it. Only those with a message of the whole crowd say, which a partner's seldom have.
    pub written: Option<SendTime>,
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
        self.packets.iter().map(|packet| packet.bytes).sum()
    }

    pub fn ends(&self) -> Time {
        self.packets.last().map_or(Time::default(), |packet| packet.at)
    }

    pub fn bytes_by_gate(&self) -> BTreeMap<u16, u32> {
        let mut by_gate = BTreeMap::new();
        self.packets.iter().for_each(|packet| *by_gate.entry(packet.gate).or_default() += packet.bytes);
        by_gate
    }

    /// By how much a packet was slower, from being written, than the quickest from its gate. So no clock need be right.
    pub fn held(&self, packet: &Arrival) -> Option<Duration> {
        let way = |it: &Arrival| Some(SendTime(SendTime::of(it.at).0.wrapping_sub(it.written?.0)));
        let own = way(packet)?;
        let others = self.packets.iter().filter(|it| it.gate == packet.gate).filter_map(way);
        // Stamps go round, so the shorter way tells which of two was the slower.
        others.filter(|&other| own.since(other) <= other.since(own)).map(|other| own.since(other)).max()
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
