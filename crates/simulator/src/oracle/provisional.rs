//! Rollback is real. Provisional state has a right answer, given the inputs that the node had seen: the last
//! final state, stepped up to the frame with each of those inputs at its own tick.

use std::collections::BTreeSet;

use quayside_sim::Pass;
use quayside_world::{Body, BodyId, Bounds, Digest, Events, Input, Venue, World};

use super::{Breach, promise};

/// `venue` is that of the pass's final state, and `shown` what the node made of the pass. Returns how many of the
/// inputs were for ticks before the frame.
pub fn check(pass: &Pass, venue: Venue, shown: &[Body]) -> Result<u64, Breach> {
    let Pass { lot, base, frame, .. } = pass;
    let mut own = BTreeSet::<BodyId>::from_iter(base.own.iter().map(|body| body.id));
    let mut world = World::restore(base.tick, Digest::default(), venue, [&base.own[..], &base.rim].concat());
    let region = Bounds::around(world.bodies().iter().map(Body::place));
    let (mut late, mut ruling) = (0, base.ruling.clone());
    for tick in base.tick.next().through(*frame) {
        let (mut joins, mut leaves, mut relocated) = (Vec::new(), Vec::new(), Vec::new());
        let mut passes = &[][..];
        if let Some(tick_events) = pass.tick_events.iter().find(|tick_events| tick_events.tick == tick) {
            for join in &tick_events.joins {
                if join.lot == *lot || region.is_some_and(|region| region.contains(join.place)) {
                    joins.push(tick_events.joiner(join));
                }
                own.extend((join.lot == *lot).then_some(join.body));
            }
            (relocated, passes) = (tick_events.relocated(), &tick_events.passes);
            leaves.extend(tick_events.leaves.iter().map(|&(body, _)| body));
        }
        let batches = pass.inputs.get(&tick).into_iter().flatten();
        let mut inputs: Vec<Input> = batches.flat_map(|batch| batch.iter().copied()).collect();
        inputs.sort();
        inputs.dedup();
        late += if tick < *frame { inputs.len() as u64 } else { 0 };
        let events = Events {
            joins: &joins,
            leaves: &leaves,
            relocations: &relocated,
            passes,
            venue: None,
            inputs: &inputs,
        };
        _ = world.advance().act_and(events, |bodies| {
            ruling.iter_mut().for_each(|ruling| ruling.predict(tick, bodies, &inputs));
            Ok::<_, ()>(Default::default())
        });
    }
    let right = world.bodies().iter().filter(|body| own.contains(&body.id));
    promise!(
        2,
        right.eq(shown),
        "frame {frame} of {lot:?} is not what the inputs that its owner had seen make it"
    );
    Ok(late)
}
