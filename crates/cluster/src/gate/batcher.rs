//! Gathers the inputs of all of a gate's frontends into one stream of batches for each replica. A shard's leader
//! hears from every gate, and pays for each packet.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{Schedule, Time};

use super::Out;
use crate::Address;
use crate::message::{Submit, Submitted};
use crate::timeouts::{GATHER_FOR, LAST_CALL};

/// A batch also waits until this long after the last one.
const BATCH_EVERY: Duration = Duration::from_millis(4);
/// Well within what a gate may send in one message.
const MOST_INPUTS: usize = 16_384;

#[derive(Debug, Default)]
pub struct Batcher(BTreeMap<Address, Batch>);

#[derive(Debug, Default)]
struct Batch {
    inputs: Vec<Submitted>,
    due: Time,
    /// When the first of them can have been joined by the other frontends'.
    gathered: Time,
}

impl Batch {
    fn leaves(&self) -> Time {
        if self.inputs.is_empty() { Time::NEVER } else { self.due.max(self.gathered) }
    }
}

impl Batcher {
    pub fn add(&mut self, now: Time, to: Address, submit: Submit, schedule: Schedule) {
        let batch = self.0.entry(to).or_default();
        let in_time = submit.inputs.iter().filter(|submitted| submitted.objection.is_none());
        if let Some(soonest) = in_time.map(|submitted| submitted.tick).min() {
            batch.due = batch.due.min(schedule.window_closes(soonest) - LAST_CALL);
        }
        if batch.inputs.is_empty() {
            batch.gathered = now + GATHER_FOR;
        }
        batch.inputs.extend(submit.inputs);
    }

    pub fn wake(&mut self, now: Time, out: &mut Out) {
        for (&to, batch) in self.0.iter_mut().filter(|(_, it)| now >= it.leaves()) {
            batch
                .inputs
                .chunks(MOST_INPUTS)
                .for_each(|inputs| out.send(to, Submit { inputs: inputs.to_vec() }));
            batch.inputs.clear();
            batch.due = now + BATCH_EVERY;
        }
    }

    pub fn next_wake(&self) -> Time {
        self.0.values().map(Batch::leaves).min().unwrap_or(Time::NEVER)
    }
}
