//! How long one body's inputs waited for their answers.
//!
//! Two gates may answer, and the answer that was read first counts. On a fleet that need not be the first to reach the bot, as a
//! partner's is read on another machine and relayed. So one that misses the guard is held, in case an earlier one is on its way.

use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{BodyId, InputNumber, Tick};
use serde::{Deserialize, Serialize};

use super::{Mean, Watch, millis_between};
use crate::record::{ANSWERED_WITHIN_MS, MOST_BEHIND, WaitingInput};

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AnswerTimes {
    /// Of the answers that reached the bot first.
    pub mean_ms: Mean,
    held: Vec<Exchange>,
}

/// An input and its answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Exchange {
    pub number: InputNumber,
    pub stamp: Tick,
    /// When it first went onto a socket, and how much later to the player's own gate.
    pub sent: Time,
    pub own_gate_after: Duration,
    pub gate: u16,
    /// When the kernel got the answer, and when it was read.
    pub arrived: Time,
    pub read: Time,
}

impl Exchange {
    /// If a copy went first, the link had lost or delayed the original, and that is part of the player's own round trip.
    /// But an answer from before the original went can only be to the copy.
    fn timed_from(&self) -> Time {
        Some(self.sent + self.own_gate_after).filter(|&original| original <= self.read).unwrap_or(self.sent)
    }

    fn ms(&self) -> f64 {
        millis_between(self.timed_from(), self.read)
    }
}

impl AnswerTimes {
    #[inline]
    pub fn note_first(&mut self, exchange: Exchange, watch: &mut Watch) {
        match self.mean_ms.note(exchange.ms()) {
            ms if ms <= ANSWERED_WITHIN_MS => watch.samplers.ack_extra_ms.record(ms),
            _ => self.held.push(exchange),
        }
    }

    #[inline]
    pub fn note_another(&mut self, now: Time, number: InputNumber, watch: &Watch) {
        if let Some(held) = self.held.iter_mut().find(|it| it.number == number && now < it.read) {
            (held.arrived, held.read) = (watch.packet_arrived, now);
        }
    }

    /// Records those that no relay can still overtake without voiding the run.
    pub fn release(&mut self, now: Time, body: BodyId, watch: &mut Watch) {
        for exchange in self.held.extract_if(.., |it| now.since(it.read) > MOST_BEHIND) {
            let Exchange { number, stamp, gate, arrived, read, .. } = exchange;
            let (ms, since, unread_ms) =
                (exchange.ms(), exchange.timed_from(), millis_between(arrived, read));
            let belated = watch.belated_at(read);
            belated.ack_extra_ms.record(ms);
            if ms > ANSWERED_WITHIN_MS {
                WaitingInput { ms, since, body, number, stamp, gate, unread_ms: Some(unread_ms) }
                    .keep_if_worse(&mut belated.worst.slowest_answer);
            }
        }
    }
}
