//! Gathers the inputs of all of a gate's frontends into one stream of batches for each replica. A shard's leader
//! hears from every gate, and pays for each packet.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{Schedule, Time};

use super::Out;
use crate::Address;
use crate::protocol::message::{Submit, Submitted};
use crate::timeouts::{GATHER_FOR, LAST_CALL};

/// A batch also waits until this long after the last one.
const BATCH_EVERY: Duration = Duration::from_millis(4);
/// Well within what a gate may send in one message.
const MOST_INPUTS: usize = 16_384;

#[derive(Debug, Default)]
pub struct Batcher(BTreeMap<Address, InputBatch>);

#[derive(Debug, Default)]
struct InputBatch {
    inputs: Vec<Submitted>,
    due: Time,
    /// When the first of them can have been joined by the other frontends'.
    gathered: Time,
}

impl InputBatch {
    fn leaves(&self) -> Time {
        if self.inputs.is_empty() { Time::NEVER } else { self.due.max(self.gathered) }
    }
}

impl Batcher {
    pub fn add(&mut self, now: Time, to: Address, submit: Submit, schedule: Schedule) {
        let batch = self.0.entry(to).or_default();
        if batch.inputs.is_empty() {
            batch.gathered = now + GATHER_FOR;
        }
        let in_time = submit.inputs.iter().filter(|submitted| submitted.objection.is_none());
        if let Some(closes) =
            in_time.map(|submitted| submitted.tick).min().map(|it| schedule.window_closes(it))
        {
            batch.due = batch.due.min(closes - LAST_CALL);
            // A backend that comes to them late has had the others' by now, and might be busy again after a wait.
            batch.gathered = batch.gathered.min(closes + GATHER_FOR);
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
        self.0.values().map(InputBatch::leaves).min().unwrap_or(Time::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use quayside_world::{BodyId, Input, InputNumber, Intent, Tick};

    use super::*;
    use crate::protocol::address::{Group, ReplicaId, ShardId};
    use crate::protocol::ids::Epoch;

    #[test]
    fn inputs_that_have_waited_past_their_window_are_not_kept_for_others() {
        let (schedule, tick) = (Schedule { tick: Tick(1), starts: Time(1 << 50) }, Tick(5));
        let input = Input { body: BodyId(1), number: InputNumber(1), intent: Intent::default() };
        let waits = [0, 3].map(|ms| {
            let (mut batcher, now) =
                (Batcher::default(), schedule.window_closes(tick) + Duration::from_millis(ms));
            let submit = Submit {
                inputs: vec![Submitted { tick, input, epoch: Epoch(0), objection: None, and_next: 0 }],
            };
            batcher.add(now, Address::Log(Group::Shard(ShardId(0)), ReplicaId(0)), submit, schedule);
            batcher.next_wake().since(now)
        });
        assert_eq!(waits, [GATHER_FOR, Duration::ZERO]);
    }
}
