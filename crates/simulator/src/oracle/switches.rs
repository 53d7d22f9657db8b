//! What may happen between two generations: every intent to move ends, and whoever was leaving has left.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_cluster::Layout;
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{Cue, CueDraft};
use quayside_world::{Body, BodyId, Input, StateSum, Tick, World};

use super::{Oracle, promise};
use crate::Breach;

pub struct Switch {
    /// The last tick whose events the log had sealed. The set list and the cues go on from there.
    pub sealed: Tick,
    pub last: Tick,
    /// As they go to the store, with their inputs.
    pub last_ticks: BTreeMap<Tick, (Arc<TickEvents>, Vec<Input>)>,
    pub opening: FullCheckpoint,
}

impl Switch {
    pub fn lots(&self) -> BTreeMap<BodyId, LotId> {
        self.opening.lots.iter().flat_map(|(lot, bodies)| bodies.iter().map(|body| (body.id, *lot))).collect()
    }

    /// Of the opening it believes only who stays.
    pub(super) fn carry_over(&self, world: &World) -> World {
        let (tick, lots) = (self.opening.checkpoint.tick, self.lots());
        let bodies = Vec::from_iter(
            world.bodies().iter().filter(|it| lots.contains_key(&it.id)).map(Body::carried_on),
        );
        World::restore(tick, world.digest().then(tick, StateSum::of(&bodies)), world.venue().clone(), bodies)
    }

    pub(super) fn moves_cues_by(&self) -> u64 {
        self.opening.checkpoint.tick.since(self.sealed)
    }

    pub(super) fn skips(&self, tick: Tick) -> bool {
        self.last < tick && tick <= self.opening.checkpoint.tick
    }
}

/// How many switches came before a tick, and by how much they have moved the show.
pub(super) fn before(tick: Tick, switches: &[Switch]) -> (usize, u64) {
    let count = switches.partition_point(|it| it.opening.checkpoint.tick < tick);
    (count, switches[..count].iter().map(Switch::moves_cues_by).sum())
}

/// The calls and cues, in the ticks that they would have had with no switch. A generation may log a cue again, once, and moved
/// by just as much as the show. Such copies are left out.
pub(super) fn unbroken(
    tick_events: &BTreeMap<Tick, Arc<TickEvents>>,
    switches: &[Switch],
) -> Result<BTreeMap<Tick, Arc<TickEvents>>, Breach> {
    let (mut whole, mut seen) = (BTreeMap::<Tick, Arc<TickEvents>>::new(), BTreeMap::new());
    for (&tick, logged) in tick_events {
        let (generation, skipped) = before(tick, switches);
        let into = Arc::make_mut(whole.entry(tick - skipped).or_default());
        into.calls.extend(logged.calls.iter().cloned());
        for cue in &logged.cues {
            let cue = Cue { says: CueDraft { tick: cue.says.tick - skipped, ..cue.says.clone() }, ..*cue };
            match seen.insert(cue.number, (generation, cue.clone())) {
                Some((then, first)) => {
                    promise!(2, then < generation && first == cue, "{first:?} was logged again as {cue:?}");
                }
                None => into.cues.push(cue),
            }
        }
    }
    Ok(whole)
}

impl Oracle {
    /// The first is 0.
    pub fn generation(&self) -> usize {
        self.claims.switches.len()
    }

    pub fn switched(&mut self, layout: Layout, switch: Switch) {
        (self.script.layout, self.assignment) = (layout, Default::default());
        for (&tick, (tick_events, inputs)) in &switch.last_ticks {
            self.tick_events.entry(tick).or_insert_with(|| tick_events.clone());
            self.lapses.handed_out(Default::default(), &[(tick, inputs.clone().into())]);
        }
        self.lapses.all_came_to_rest = switch.opening.checkpoint.tick;
        let joined = self.tick_events.values().flat_map(|it| &it.joins).map(|join| (join.body, join.lot));
        let lots = switch.lots();
        self.left_at_switches.leaves.extend(joined.filter(|(body, _)| !lots.contains_key(body)));
        self.summary.switches += 1;
        self.claims.switches.push(switch);
    }
}
