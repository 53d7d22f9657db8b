//! Says where the islands of one lot are.

use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Contact, Sighting, Survey};
use quayside_world::{Axis, Body, Bounds, Groups, Place, TICKS_PER_SECOND, Tick, Touch, UNITS_PER_METRE};

/// At a metre a second.
const UNITS_A_TICK: f32 = UNITS_PER_METRE as f32 / TICKS_PER_SECOND as f32;

/// A body that is near nobody costs as much as so many of a body's pairs.
const ALONE: u32 = 5;
/// On shared machines the same work takes up to this many times more or less from one second to the next.
const WAVERS: f32 = 1.3;

/// From what the solver was given and what it found. `bodies[..own]` are sorted by id. Two of them are in one
/// island also if both touch the same body of another lot. Those of the `near` pairs that do not touch have a negative depth.
pub fn survey(
    lot: LotId,
    tick: Tick,
    bodies: &[Body],
    own: usize,
    near: impl IntoIterator<Item = Touch>,
) -> Survey {
    let (mut islands, mut contacts) = (Groups::new(bodies.len()), Vec::new());
    let mut pairs = vec![0_u16; bodies.len()];
    for Touch { a, b, depth } in near.into_iter().filter(|touch| (touch.a.min(touch.b) as usize) < own) {
        [a, b].into_iter().for_each(|it| pairs[it as usize] = pairs[it as usize].saturating_add(1));
        if depth < 0 {
            continue;
        }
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
    pairs.truncate(own);
    Survey { tick, lot, origin, step, sightings, contacts, pairs: pairs.into(), ..Survey::default() }
}

/// What each sighting takes of its owner's time, in nanoseconds: the lot's time, shared out by their pairs. With each is their number.
pub(crate) fn prices(survey: &Survey) -> impl Iterator<Item = (u32, u32)> {
    let pairs = survey.pairs.iter().map(|&pairs| u32::from(pairs)).chain(std::iter::repeat(0));
    let pairs = pairs.take(survey.sightings.len());
    let work: u64 = pairs.clone().map(|pairs| u64::from(ALONE + pairs)).sum();
    let each =
        survey.price.unwrap_or_default().as_nanos() as f32 * survey.sightings.len() as f32 / work as f32;
    pairs.map(move |pairs| ((each * (ALONE + pairs) as f32) as u32, pairs))
}

/// The most time that the bodies of any one island take in this lot.
pub(crate) fn dearest_island(survey: &Survey) -> Duration {
    let mut nanos = vec![0; survey.sightings.len()];
    for (sighting, (price, _)) in survey.sightings.iter().zip(prices(survey)) {
        nanos.get_mut(sighting.island as usize).into_iter().for_each(|sum| *sum += u64::from(price));
    }
    Duration::from_nanos(nanos.into_iter().max().unwrap_or(0))
}

/// For each survey, what its prices are multiplied by to bring them towards the median lot's, for the same pairs.
pub(crate) fn steadying(surveys: &[Survey]) -> Vec<f32> {
    let pace =
        |survey| prices(survey).next().map_or(0.0, |(price, pairs)| price as f32 / (ALONE + pairs) as f32);
    let mut paces = Vec::from_iter(surveys.iter().map(pace).filter(|&pace| pace > 0.0));
    paces.sort_by(f32::total_cmp);
    let median = paces.get(paces.len() / 2).copied().unwrap_or(0.0);
    let towards = |pace: f32| if pace > 0.0 { (median / pace).clamp(1.0 / WAVERS, WAVERS) } else { 1.0 };
    surveys.iter().map(pace).map(towards).collect()
}
