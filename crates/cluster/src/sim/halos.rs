//! One lane's swapping of halos with its neighbours.
//!
//! Owners send to owners, first understudies to first and second to second, so there are three separate copies of the
//! whole computation. A lane whose copy is late asks the others, and has most of a tick in which to do so. That
//! costs a third of the traffic of sending everything to everyone, and still keeps one slow node from spreading.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;
use quayside_world::{Body, Bounds, StateSum, Tick};

use super::LaneContext;
use super::history::History;
use crate::Address;
use crate::protocol::address::NodeId;
use crate::protocol::ids::LotId;
use crate::protocol::message::{Halo, WantHalo};

/// Neighbours finish a tick within a few milliseconds of each other.
const PATIENCE: Duration = Duration::from_millis(12);
const ASK_AGAIN: Duration = Duration::from_millis(25);
/// A lane that is catching up asks this many ticks ahead, so that it does not wait a round trip for each.
const PREFETCH_TICKS: u64 = 12;
/// Halos and requests further ahead than this are dropped, which bounds both.
const HOLD_TICKS: u64 = 64;

#[derive(Debug)]
pub struct Halos {
    lot: LotId,
    /// By tick and holder.
    received: BTreeMap<(Tick, LotId), Halo>,
    /// Requests for ticks that this lane has not stepped yet: the region, by tick, needing lot and asking node.
    owed: BTreeMap<(Tick, LotId, NodeId), Bounds>,
    /// When to ask for whatever the next step still lacks.
    ask_at: Option<Time>,
    next_prefetch: Tick,
    next_push: Tick,
}

impl Halos {
    pub fn new(lot: LotId) -> Halos {
        let (received, owed) = Default::default();
        Halos { lot, received, owed, ask_at: None, next_prefetch: Tick::OPENING, next_push: Tick::OPENING }
    }

    pub fn hear(&mut self, halo: Halo, done: Tick) {
        if (done..done + HOLD_TICKS).contains(&halo.tick) {
            self.received.insert((halo.tick, halo.holder), halo);
        }
    }

    pub fn owe(&mut self, asker: NodeId, want: WantHalo, done: Tick) {
        if want.tick < done + HOLD_TICKS {
            self.owed.insert((want.tick, want.needer, asker), want.region);
        }
    }

    /// Everything that the step after `done` can read of other lots, or nothing until all of it is here.
    pub fn gather(&mut self, done: Tick, context: &mut LaneContext) -> Option<Vec<Halo>> {
        self.prefetch(done, context);
        let holders = context.footprint_maps.swap(done)?.holders(self.lot);
        let halos: Option<_> =
            holders.map(|(holder, _)| self.received.get(&(done, holder)).cloned()).collect();
        if halos.is_some() {
            self.received = self.received.split_off(&(done.next(), LotId(0)));
            self.ask_at = None;
        } else if context.now >= *self.ask_at.get_or_insert(context.now + PATIENCE) {
            self.ask(done, context);
            self.ask_at = Some(context.now + ASK_AGAIN);
        }
        halos
    }

    /// Halos for a step that is final already were sent long ago, and will not come unasked.
    fn prefetch(&mut self, done: Tick, context: &mut LaneContext) {
        self.next_prefetch = self.next_prefetch.max(done);
        let end = context.footprint_maps.last_final().min(done + PREFETCH_TICKS);
        while self.next_prefetch < end && context.footprint_maps.swap(self.next_prefetch).is_some() {
            self.ask(self.next_prefetch, context);
            self.next_prefetch = self.next_prefetch.next();
        }
    }

    fn ask(&self, tick: Tick, context: &mut LaneContext) {
        let holders = context.footprint_maps.swap(tick).into_iter().flat_map(|swap| swap.holders(self.lot));
        for (holder, region) in holders.filter(|&(holder, _)| !self.received.contains_key(&(tick, holder))) {
            for node in
                context.cluster_state.assignment.of(holder).into_iter().flat_map(|assigned| assigned.nodes())
            {
                context.out.send(Address::Sim(node), WantHalo { tick, holder, needer: self.lot, region });
            }
        }
    }

    /// Sends what neighbours have asked for, and what they are about to need.
    pub fn serve(&mut self, done: Tick, history: &History, context: &mut LaneContext) {
        while let Some(entry) = self.owed.first_entry().filter(|entry| entry.key().0 <= done) {
            let ((tick, needer, asker), region) = entry.remove_entry();
            if let Some(bodies) = history.bodies(tick) {
                context.out.send(Address::Sim(asker), self.halo(tick, needer, bodies, region));
            }
        }
        if self.next_push <= done && context.footprint_maps.last_final() <= done {
            self.push(done, history, context);
        }
    }

    fn push(&mut self, tick: Tick, history: &History, context: &mut LaneContext) {
        let (Some(swap), Some(bodies)) = (context.footprint_maps.swap(tick), history.bodies(tick)) else {
            return;
        };
        let assignment = &context.cluster_state.assignment;
        let Some(mine) = assignment.of(self.lot) else { return };
        for (needer, region) in swap.needers(self.lot) {
            let mut halo = None;
            for (rank, node) in
                assignment.of(needer).into_iter().flat_map(|assigned| assigned.nodes().enumerate())
            {
                if mine.nodes().nth(rank).unwrap_or(mine.owner) == context.me {
                    let halo = halo.get_or_insert_with(|| self.halo(tick, needer, bodies, region));
                    context.out.send(Address::Sim(node), halo.clone());
                }
            }
        }
        self.next_push = tick.next();
    }

    fn halo(&self, tick: Tick, needer: LotId, bodies: &[Body], region: Bounds) -> Halo {
        let sum = StateSum::of(bodies);
        let bodies = bodies.iter().filter(|body| region.contains(body.place())).copied().collect();
        Halo { tick, holder: self.lot, needer, sum, bodies }
    }

    pub fn next_wake(&self) -> Time {
        self.ask_at.unwrap_or(Time::NEVER)
    }
}
