//! The provisional lane. It runs on threads of its own, so that it never holds up the final lane.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::tick_events::{Join, TickEvents};
use quayside_cluster::{Event, Worker};
use quayside_wire::Time;
use quayside_world::{Body, BodyId, Bounds, Input, Solver, Tick, act_all};

use super::Sim;
use super::crowd::come_and_go;
use super::feed::{Batches, absorb, is_among};
use super::provisional::RollbackBase;
use super::strips::Strip;

/// One frame's work: from the last final state up to the present, however many inputs came late.
#[derive(Clone)]
pub struct Pass {
    pub lot: LotId,
    pub strip: Strip,
    pub owned_since: Time,
    pub base: RollbackBase,
    pub frame: Tick,
    /// As many as are sealed.
    pub tick_events: Vec<Arc<TickEvents>>,
    pub inputs: Batches,
}

/// The provisional state of one lot, or of a strip of it.
pub struct Prediction {
    pub lot: LotId,
    pub strip: Strip,
    pub frame: Tick,
    /// By id.
    pub bodies: Vec<Body>,
    pub event: Event,
    /// How many were stepped, and the processor time that it took.
    pub ticks: u64,
    pub used: Duration,
}

#[derive(Default)]
pub struct Rollback {
    solver: Solver,
    lots: BTreeMap<LotId, SortedInputs>,
}

/// The inputs that earlier passes over a lot have sorted, so that the next sorts only those that are new.
struct SortedInputs {
    owned_since: Time,
    /// The tick that it ran up to.
    frame: Tick,
    /// Each tick's inputs in order, and how many of its batches they came from.
    inputs: BTreeMap<Tick, (Vec<Input>, usize)>,
}

impl Worker<Sim> for Rollback {
    fn work(&mut self, pass: Pass) -> Prediction {
        let Pass { lot, strip, owned_since, base, frame, .. } = &pass;
        // This also forgets the lots that this node no longer owns.
        self.lots.retain(|other, memory| {
            let stale = memory.frame <= base.tick;
            !stale && (other != lot || memory.owned_since == *owned_since)
        });
        let memory = self.lots.entry(*lot).or_insert_with(|| SortedInputs {
            owned_since: *owned_since,
            frame: base.tick,
            inputs: BTreeMap::new(),
        });

        let mut own: Vec<BodyId> = base.own.iter().map(|body| body.id).collect();
        let late_inputs = memory.take_inputs(&pass, &own);
        let (ground, mut bodies) = (strip.ground(&base.own), [&base.own[..], &base.rim].concat());
        if *strip != Strip::WHOLE {
            own = base.own.iter().filter(|body| ground.holds(body.place())).map(|body| body.id).collect();
            bodies.retain(|body| ground.is_near(body.place()));
        }
        bodies.sort_by_key(|body| body.id);
        let region = Bounds::around(bodies.iter().map(Body::place));

        let (mut stepped, mut ruling) = (0, base.ruling.clone());
        for tick in base.tick.next().through(*frame) {
            let count = bodies.len();
            self.solver.advance(&base.ground, &mut bodies, count);
            stepped += count as u32;

            let tick_events = pass.tick_events.iter().find(|tick_events| tick_events.tick == tick);
            if let Some(tick_events) = tick_events {
                let near = |place| region.is_some_and(|region| region.contains(place));
                let is_ours = |join: &Join| join.lot == *lot && ground.holds(join.place);
                come_and_go(&mut bodies, tick_events, |join| is_ours(join) || near(join.place));
                own.extend(tick_events.joins.iter().filter(|join| is_ours(join)).map(|join| join.body));
            }
            let inputs = memory.inputs.get(&tick).map_or(&[][..], |(inputs, _)| inputs);
            act_all(&mut bodies, inputs);
            if let Some(ruling) = &mut ruling {
                ruling.predict(tick, &mut bodies, inputs);
            }
        }

        let depth = std::mem::replace(&mut memory.frame, *frame).min(*frame).since(base.tick) as u32;
        own.sort();
        let mut is_own = is_among(&own);
        bodies.retain(|body| is_own(body.id));
        let event = Event::RolledBack { frame: *frame, lot: *lot, depth, late_inputs, stepped, shown: false };
        Prediction {
            lot: *lot,
            strip: *strip,
            frame: *frame,
            bodies,
            event,
            ticks: frame.since(base.tick),
            used: Duration::ZERO,
        }
    }
}

impl SortedInputs {
    /// Takes in the batches that are new, and counts the new inputs of `own` by how many ticks late they are.
    fn take_inputs(&mut self, pass: &Pass, own: &[BodyId]) -> Vec<u32> {
        let first = pass.base.tick.next();
        self.inputs = self.inputs.split_off(&pass.base.tick);
        let mut late = vec![0; pass.frame.since(first) as usize + 2];
        for (&tick, batches) in pass.inputs.range(pass.base.tick..) {
            let (inputs, taken) = self.inputs.entry(tick).or_default();
            let new = &batches[*taken..];
            if new.is_empty() {
                continue;
            }
            let mut is_own = is_among(own);
            late[pass.frame.since(tick) as usize] +=
                absorb(inputs, new).iter().filter(|input| is_own(input.body)).count() as u32;
            *taken = batches.len();
        }
        late
    }
}
