//! Works out where each lot can be a few ticks from now, which is what a [`FootprintMap`] holds.

use quayside_world::{Body, BodyId, Bounds, MAX_MOVE, MemberHash, StateSum, Tick};

use crate::control_client::ControlClient;
use crate::protocol::finality::{CHECKPOINT_EVERY, FootprintMap, HORIZON, LotHash};
use crate::protocol::ids::LotId;
use crate::protocol::message::Report;
use crate::protocol::tick_events::TickEvents;

/// The events of the [`HORIZON`] ticks after some tick: enough to tell whose each body will be by then.
pub struct Lookahead<'a> {
    tick_events: [&'a TickEvents; HORIZON as usize],
}

impl<'a> Lookahead<'a> {
    pub fn after(tick: Tick, control: &'a ControlClient) -> Option<Lookahead<'a>> {
        // Tick events are consecutive, so whoever has the first and the last has them all.
        control.tick_events(tick.next())?;
        control.tick_events(tick + HORIZON)?;
        let tick_events =
            std::array::from_fn(|i| &**control.tick_events(tick + 1 + i as u64).expect("consecutive"));
        Some(Lookahead { tick_events })
    }

    /// What to tell the directors of a lot that has come to these bodies, apart from the halos that it read.
    pub fn report(&self, tick_events: &TickEvents, lot: LotId, bodies: &[Body]) -> Report {
        let TickEvents { tick, plan, .. } = *tick_events;
        Report {
            tick,
            lot,
            plan,
            member_hash: MemberHash::of(bodies.iter().map(|body| body.id)),
            sum: StateSum::of(bodies),
            hash: tick.0.is_multiple_of(CHECKPOINT_EVERY).then(|| LotHash::of(bodies)),
            read: Vec::new(),
            ahead: self.ahead(lot, bodies),
            show: None,
            parted: Vec::new(),
        }
    }

    /// Where the bodies of `lot` are, by the lot that they will be in at the horizon. They are by id.
    pub fn ahead(&self, lot: LotId, bodies: &[Body]) -> Vec<(LotId, Bounds)> {
        let handoffs = self.tick_events.iter().flat_map(|tick_events| &tick_events.handoffs);
        let given = handoffs.filter(|handoff| handoff.giver == lot).flat_map(|handoff| &handoff.bodies);
        let mut leaving =
            Vec::from_iter(given.filter_map(|id| bodies.binary_search_by_key(id, |body| body.id).ok()));
        leaving.sort_unstable();
        leaving.dedup();
        let ends = leaving.iter().copied().chain([bodies.len()]);
        let between = [0].into_iter().chain(leaving.iter().map(|at| at + 1)).zip(ends);
        let staying =
            between.filter_map(|(from, to)| Bounds::around(bodies[from..to].iter().map(Body::place)));
        let leaving = leaving.iter().map(|&at| &bodies[at]);
        let leaving =
            leaving.map(|body| (lot_after(body.id, lot, &self.tick_events), Bounds::at(body.place())));
        merge(staying.map(|bounds| (lot, bounds)).chain(leaving))
    }

    /// The footprint map of the horizon's tick, from every lot's [`Lookahead::ahead`] and the joins and relocations
    /// in between.
    pub fn footprint_map(&self, ahead: impl Iterator<Item = (LotId, Bounds)>) -> FootprintMap {
        let joiners = self.tick_events.iter().enumerate().flat_map(|(i, tick_events)| {
            let later = &self.tick_events[i + 1..];
            let arrivals = tick_events.joins.iter().chain(&tick_events.relocations);
            arrivals.map(|join| (lot_after(join.body, join.lot, later), Bounds::at(join.place)))
        });
        let mut footprints = merge(ahead.chain(joiners));
        footprints.iter_mut().for_each(|(_, bounds)| *bounds = bounds.grown(HORIZON as i32 * MAX_MOVE));
        FootprintMap { footprints }
    }
}

/// A leaver stays in its last lot's footprint, which is then only a little too large.
fn lot_after(body: BodyId, lot: LotId, tick_events: &[&TickEvents]) -> LotId {
    tick_events.iter().fold(lot, |lot, tick_events| {
        let mut handoffs = tick_events.handoffs.iter().filter(|handoff| handoff.giver == lot);
        handoffs.find(|handoff| handoff.bodies.binary_search(&body).is_ok()).map_or(lot, |h| h.taker)
    })
}

fn merge(parts: impl Iterator<Item = (LotId, Bounds)>) -> Vec<(LotId, Bounds)> {
    let mut merged: Vec<(LotId, Bounds)> = Vec::new();
    for (lot, bounds) in parts {
        match merged.binary_search_by_key(&lot, |&(lot, _)| lot) {
            Ok(at) => merged[at].1 = merged[at].1.union(bounds),
            Err(at) => merged.insert(at, (lot, bounds)),
        }
    }
    merged
}
