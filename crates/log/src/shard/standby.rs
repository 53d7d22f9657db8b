//! The batches that a follower has lately been sent. See `journal/a-twin-for-the-leader.md`.
//!
//! Gates send each batch to every replica. So a follower can serve previews with no word from its leader, and one that is
//! elected has all that its predecessor left undone, with no word from any gate. Until then it does not look into them: lanes
//! wait for its turns.

use std::collections::{BTreeMap, VecDeque};

use quayside_cluster::Address;
use quayside_cluster::protocol::message::Submitted;
use quayside_cluster::timeouts::INTAKE_KEEPS_FOR;
use quayside_wire::Time;

use super::state::ShardState;

/// Of one gate. Beyond these the oldest go.
const MOST_INPUTS: usize = 1 << 16;
/// A leader that keeps up decides a gate's inputs in order. So if this many in a row are in the log, so are those before them. Fewer might
/// all be copies of what another gate has sent. A wrong guess only leaves an input for its gate to send again.
const SAMPLE: usize = 64;

#[derive(Debug, Default)]
pub struct Standby {
    gates: BTreeMap<Address, Sent>,
}

/// By one gate.
#[derive(Debug, Default)]
struct Sent {
    /// Each with when it came, oldest first.
    batches: VecDeque<(Time, Vec<Submitted>)>,
    inputs: usize,
}

impl Sent {
    fn drop_oldest_while(&mut self, is_dropped: impl Fn(Time, usize) -> bool) {
        while let Some((_, dropped)) = self.batches.pop_front_if(|(came, _)| is_dropped(*came, self.inputs)) {
            self.inputs -= dropped.len();
        }
    }

    /// Where the batches begin that the log does not yet have in full.
    fn first_undecided(&self, state: &ShardState) -> usize {
        // One that can only be refused may be held back by the leader, and says nothing of the others.
        let is_undecided =
            |it: &Submitted| it.objection.is_none() && state.logged(it.input.body, it.input.number).is_none();
        let (mut first, mut decided) = (self.batches.len(), 0);
        for (nth, (_, batch)) in self.batches.iter().enumerate().rev() {
            if batch.iter().rev().take(SAMPLE).any(is_undecided) {
                (first, decided) = (nth, 0);
            } else {
                decided += batch.len();
            }
            if decided >= SAMPLE {
                break;
            }
        }
        first
    }
}

impl Standby {
    pub fn add(&mut self, now: Time, gate: Address, batch: Vec<Submitted>) {
        if batch.is_empty() {
            return;
        }
        let sent = self.gates.entry(gate).or_default();
        sent.inputs += batch.len();
        sent.batches.push_back((now, batch));
        sent.drop_oldest_while(|_, inputs| inputs > MOST_INPUTS);
    }

    pub fn tidy(&mut self, now: Time) {
        self.gates.retain(|_, sent| {
            sent.drop_oldest_while(|came, _| now >= came + INTAKE_KEEPS_FOR);
            !sent.batches.is_empty()
        });
    }

    /// One gate's batches.
    pub fn since(&self, time: Time, gate: Address) -> impl Iterator<Item = &[Submitted]> {
        let batches = self.gates.get(&gate).into_iter().flat_map(|sent| &sent.batches);
        batches.filter(move |(came, _)| *came >= time).map(|(_, batch)| &batch[..])
    }

    /// Among them are some inputs that have been decided.
    pub fn undecided(&self, state: &ShardState) -> Vec<&[Submitted]> {
        let batches = self.gates.values().flat_map(|sent| sent.batches.range(sent.first_undecided(state)..));
        batches.map(|(_, batch)| &batch[..]).collect()
    }

    /// All that a gate may still be waiting for. The answers to its last decided batch may have been waiting for their mark.
    pub fn take(&mut self, state: &ShardState) -> Vec<(Address, Vec<Submitted>)> {
        let awaited = |(gate, sent): (Address, Sent)| {
            let first = sent.first_undecided(state).saturating_sub(1);
            sent.batches.into_iter().skip(first).map(move |(_, batch)| (gate, batch))
        };
        std::mem::take(&mut self.gates).into_iter().flat_map(awaited).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use quayside_cluster::protocol::address::GateId;
    use quayside_cluster::protocol::entry::Entry;
    use quayside_world::{BodyId, Input, InputNumber, Tick};

    use super::*;
    use crate::shard::Batch;

    const GATE: Address = Address::Gate(GateId(0));
    const START: Time = Time(1 << 40);

    fn input(body: u32) -> Input {
        Input { body: BodyId(body), number: InputNumber(1), intent: Default::default() }
    }

    fn add(standby: &mut Standby, bodies: Range<u32>) {
        let submitted = |body| Submitted {
            tick: Tick(9),
            input: input(body),
            epoch: Default::default(),
            objection: None,
            and_next: 0,
            schedule: Default::default(),
        };
        standby.add(START, GATE, bodies.map(submitted).collect());
    }

    #[test]
    fn a_successor_takes_all_that_is_undecided_and_one_batch_more_though_a_copy_has_overtaken() {
        let (mut standby, mut state) = (Standby::default(), ShardState::new(1));
        [0..100, 100..200, 200..300, 300..400, 400..401].into_iter().for_each(|it| add(&mut standby, it));
        let accepted = vec![(Tick(9), (0..250).chain([400]).map(input).collect())];
        let data = crate::encode(&Batch { accepted, ..Batch::default() }).into();
        state.apply(&Entry { index: 1, term: 1, data });

        assert_eq!(standby.undecided(&state).concat().len(), 201);
        let taken = standby.take(&state).into_iter().flat_map(|(_, batch)| batch);
        assert!(taken.map(|it| it.input.body.0).eq(100..401));
        assert!(standby.take(&state).is_empty());
    }

    #[test]
    fn a_follower_keeps_only_so_many_inputs_and_only_so_long() {
        let (mut standby, state) = (Standby::default(), ShardState::new(1));
        (0..100).for_each(|_| add(&mut standby, 0..1024));
        assert_eq!(standby.undecided(&state).concat().len(), MOST_INPUTS);
        standby.tidy(START + INTAKE_KEEPS_FOR);
        assert!(standby.gates.is_empty());
    }
}
