//! Says where the islands of one lot are.

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Contact, Sighting, Survey};
use quayside_world::{Axis, Body, Bounds, Groups, Place, TICKS_PER_SECOND, Tick, Touch, UNITS_PER_METRE};

/// At a metre a second.
const UNITS_A_TICK: f32 = UNITS_PER_METRE as f32 / TICKS_PER_SECOND as f32;

/// From what the solver was given and what it found. `bodies[..own]` are sorted by id. Two of them are in one
/// island also if both touch the same body of another lot.
pub fn survey(
    lot: LotId,
    tick: Tick,
    bodies: &[Body],
    own: usize,
    touches: impl IntoIterator<Item = Touch>,
) -> Survey {
    let (mut islands, mut contacts) = (Groups::new(bodies.len()), Vec::new());
    for Touch { a, b, .. } in touches.into_iter().filter(|touch| (touch.a.min(touch.b) as usize) < own) {
        islands.join(a, b);
        let other = a.max(b) as usize;
        contacts.extend((other >= own).then(|| Contact { ours: a.min(b), theirs: bodies[other].id }));
    }

    let bounds =
        Bounds::around(bodies[..own].iter().map(Body::place)).unwrap_or(Bounds::at(Place::default()));
    let step = (bounds.extent(bounds.longer_axis()) >> u16::BITS).min(u32::from(u16::MAX) - 1) + 1;
    let mut firsts = vec![None; bodies.len()];
    let sight = |(index, body): (u32, &Body)| {
        let steps = |axis| (body.place().along(axis).abs_diff(bounds.min.along(axis)) / step) as u16;
        let [east, north, _] = body.velocity().map(|speed| (speed * UNITS_A_TICK) as i16);
        let island = *firsts[islands.root(index) as usize].get_or_insert(index);
        Sighting { body: body.id, steps: [Axis::X, Axis::Y].map(steps), island, velocity: [east, north] }
    };
    let sightings = (0..).zip(&bodies[..own]).map(sight).collect();
    let (origin, step, contacts) = (bounds.min, step as u16, contacts.into());
    Survey { tick, lot, origin, step, sightings, contacts, ..Survey::default() }
}
