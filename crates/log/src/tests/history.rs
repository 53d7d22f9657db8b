//! All that the log has said about sealed ticks, checked against itself as it comes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quayside_cluster::protocol::address::ShardId;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::Inputs;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_world::{BodyId, Input, MemberHash, Tick};

#[derive(Debug, Default)]
pub struct History {
    /// From tick 1.
    pub tick_events: Vec<Arc<TickEvents>>,
    /// By shard, from tick 1. Sorted.
    pub inputs: BTreeMap<ShardId, Vec<Vec<Input>>>,
    pub lots: BTreeMap<BodyId, LotId>,
    pub joined: BTreeMap<BodyId, Tick>,
    pub left: BTreeMap<BodyId, Tick>,
}

impl History {
    pub fn ordered(&self) -> Tick {
        Tick(self.tick_events.len() as u64)
    }

    pub fn sealed(&self, shard: ShardId) -> Tick {
        Tick(self.inputs.get(&shard).map_or(0, Vec::len) as u64)
    }

    pub fn inputs_of(&self, shard: ShardId, tick: Tick) -> Option<&Vec<Input>> {
        self.inputs.get(&shard)?.get(tick.0 as usize - 1)
    }

    pub fn hear_tick_events(&mut self, tick_events: Arc<TickEvents>) {
        if let Some(earlier) = self.tick_events.get(tick_events.tick.0 as usize - 1) {
            return assert_eq!(*earlier, tick_events, "sealed tick events have changed");
        }
        assert_eq!(tick_events.tick, self.ordered().next());
        let mut touched = BTreeSet::new();
        for handoff in &tick_events.handoffs {
            for &body in &handoff.bodies {
                assert!(touched.insert(body));
                assert_eq!(self.lots.insert(body, handoff.taker), Some(handoff.giver));
            }
        }
        for join in &tick_events.joins {
            assert!(touched.insert(join.body));
            assert_eq!(self.joined.insert(join.body, tick_events.tick), None, "an id was used again");
            self.lots.insert(join.body, join.lot);
        }
        for &(body, lot) in &tick_events.leaves {
            assert!(touched.insert(body));
            assert_eq!(self.lots.remove(&body), Some(lot));
            self.left.insert(body, tick_events.tick);
        }
        for lot in (0..super::witness::LOTS).map(LotId) {
            let bodies = self.lots.iter().filter(|&(_, &of)| of == lot).map(|(&body, _)| body);
            assert_eq!(tick_events.member_hash(lot), MemberHash::of(bodies));
        }
        self.tick_events.push(tick_events);
    }

    /// An answer that holds every body's inputs.
    pub fn hear_inputs(&mut self, shard: ShardId, from: Tick, answer: &Inputs) {
        assert!(answer.sealed >= from);
        assert!(answer.inputs.iter().all(|(tick, _)| (from..=answer.sealed).contains(tick)));
        for tick in from.through(answer.sealed) {
            let told = answer.inputs.iter().filter(|&&(of, _)| of == tick);
            let mut told: Vec<Input> = told.flat_map(|(_, inputs)| inputs.iter().copied()).collect();
            told.sort_unstable();
            match self.inputs_of(shard, tick) {
                Some(earlier) => assert_eq!(*earlier, told, "the inputs of sealed tick {tick} have changed"),
                None => self.inputs.entry(shard).or_default().push(told),
            }
        }
    }
}
