//! Inputs that came to a replica which did not lead yet. If it is elected, it decides them before its first seal.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::Time;

use crate::Address;
use crate::message::Submit;

/// Longer than a first election takes, with a second candidate.
const KEPT_FOR: Duration = Duration::from_millis(200);
/// Beyond these the oldest go. Gates send them again, if too late.
const MOST_INPUTS: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct Early {
    batches: VecDeque<(Time, Address, Submit)>,
    inputs: usize,
}

impl Early {
    pub fn keep(&mut self, now: Time, gate: Address, submit: Submit) {
        if !submit.inputs.is_empty() {
            self.inputs += submit.inputs.len();
            self.batches.push_back((now, gate, submit));
        }
        while self.inputs > MOST_INPUTS {
            self.forget_first();
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        while self.batches.front().is_some_and(|&(came, ..)| came + KEPT_FOR <= now) {
            self.forget_first();
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = (Address, Submit)> + use<> {
        std::mem::take(self).batches.into_iter().map(|(_, gate, submit)| (gate, submit))
    }

    fn forget_first(&mut self) {
        self.inputs -= self.batches.pop_front().map_or(0, |(.., submit)| submit.inputs.len());
    }
}
