//! Pulls from one shard as a sim node does: for a changing set of bodies, only what is new.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use quayside_cluster::Layout;
use quayside_cluster::protocol::address::ShardId;
use quayside_cluster::protocol::message::{Inputs, LogEnd, PullInputs, Whose};
use quayside_world::{BodyId, Input, Tick};

use super::history::History;

#[derive(Debug, Default)]
pub struct Lane {
    shard: ShardId,
    /// Counts answers, so that one to an earlier pull is known.
    round: u64,
    since: LogEnd,
    known: BTreeSet<BodyId>,
    asked: Option<BTreeSet<BodyId>>,
    open: BTreeMap<Tick, BTreeSet<Input>>,
    /// From tick 1: whose inputs it had asked for, and what it had when the tick was sealed.
    closed: Vec<(BTreeSet<BodyId>, Vec<Input>)>,
}

impl Lane {
    pub const TAG: u64 = 1 << 63;

    pub fn new(shard: ShardId) -> Lane {
        Lane { shard, ..Lane::default() }
    }

    pub fn sealed(&self) -> Tick {
        Tick(self.closed.len() as u64)
    }

    pub fn pull(&mut self, history: &History, layout: Layout, rng: &mut Rng) -> PullInputs {
        let ours = history.lots.keys().copied().filter(|&body| layout.shard_of(body) == self.shard);
        let asked = self.asked.get_or_insert_with(|| ours.filter(|_| rng.u8(..5) > 0).take(50).collect());
        let known = asked.intersection(&self.known).copied().collect();
        let fresh = asked.difference(&self.known).copied().collect();
        PullInputs {
            tag: self.tag(),
            from: self.sealed().next(),
            bodies: Whose::These { known, since: self.since, fresh },
        }
    }

    pub fn hear(&mut self, answer: Inputs) {
        if answer.tag != self.tag() {
            return;
        }
        (self.round, self.since) = (self.round + 1, answer.index);
        self.known = self.asked.take().expect("it was asked for");
        for (tick, inputs) in answer.inputs {
            self.open.entry(tick).or_default().extend(inputs.iter());
        }
        for tick in self.sealed().next().through(answer.sealed) {
            let inputs = self.open.remove(&tick).unwrap_or_default().into_iter();
            self.closed.push((
                self.known.clone(),
                inputs.filter(|input| self.known.contains(&input.body)).collect(),
            ));
        }
    }

    pub fn assert_agrees_with(&self, history: &History) {
        assert!(self.sealed() + 30 > history.sealed(self.shard), "a lane is stuck at {}", self.sealed());
        for ((bodies, inputs), all) in self.closed.iter().zip(&history.inputs[&self.shard]) {
            assert!(
                all.iter().filter(|input| bodies.contains(&input.body)).eq(inputs),
                "a lane has other inputs"
            );
        }
    }

    fn tag(&self) -> u64 {
        Lane::TAG | self.round << 8 | u64::from(self.shard.0)
    }
}
