//! Whether the replayed bodies stayed solid.

use quayside_world::{Body, Encounter, MAX_MOVE, Passages, TICKS_PER_SECOND, Tick, UNITS_PER_METRE};

use super::walk::Frame;
use crate::report::Spread;

/// How far a body may be inside a wall, a floor or a zone that is closed to it.
const MOST_INSIDE: i32 = quayside_world::units(0.08);

/// How deep bodies were in each other, and who went through what.
#[derive(Default)]
pub struct Contacts {
    pub all: Depths,
    /// Of pairs in one lot, and of pairs across a cut. Newcomers are left out of both: they land among
    /// others whatever their lot, which says nothing about cuts.
    pub within: Depths,
    pub across: Depths,
    /// Of every body in every measured tick: their radii's squares, summed, and their number.
    sizes: [f64; 2],
    pub trespasses: u64,
    pub first_trespass: Option<String>,
    /// Going through someone may take many ticks, so these are judged only as they are joined to the ticks before.
    encounters: Vec<(Tick, Encounter)>,
    passages: Passages,
}

/// Counts by tenths of a millimetre, rounded up.
#[derive(Default)]
pub struct Depths(Vec<u64>);

impl Contacts {
    /// Overlap is counted only if the tick is `measured`, and over the pairs whose solid bodies overlap: those who only
    /// press on each other's room, or hold each other with their hands, would dilute it. Trespass always is.
    pub fn of(frame: &Frame, measured: bool) -> Contacts {
        let (mut contacts, tick, ground) = (Contacts::default(), frame.tick(), &frame.before.venue.1);
        for touch in frame.touches.iter().filter(|touch| measured && touch.depth > 0) {
            let [a, b] = [touch.a, touch.b].map(|index| frame.before.owned_bodies[index as usize]);
            contacts.all.add(touch.depth);
            if tick.since(a.joined.max(b.joined)) > TICKS_PER_SECOND {
                if a.lot == b.lot { &mut contacts.within } else { &mut contacts.across }.add(touch.depth);
            }
        }
        for (body, owned) in frame.before.bodies.iter().zip(&frame.before.owned_bodies) {
            if measured && tick.since(owned.joined) > TICKS_PER_SECOND {
                contacts.sizes[0] += f64::from(body.radius()).powi(2);
                contacts.sizes[1] += 1.0;
            }
        }
        let moves = frame.before.bodies.iter().filter_map(|old| Some((old, frame.after.body(old.id)?)));
        let mut moves = Vec::from_iter(moves);
        for &(old, new) in &moves {
            // One that something was built on is inside it until it has been eased out.
            let is_inside = |body: &Body| ground.depth_in_solid(body) > MOST_INSIDE;
            if ground.crossed(old, new) || is_inside(new) && !is_inside(old) && !old.is_eased() {
                contacts.trespass(|| format!("body {} went into a wall or the floor in tick {tick}", old.id));
            }
        }
        let events = &frame.entry.tick_events;
        for body in events.joins.iter().map(|join| join.newcomer()).chain(events.relocated()) {
            if frame.after.venue.1.depth_in_solid(&body) > MOST_INSIDE {
                contacts
                    .trespass(|| format!("body {} landed in a wall or the floor in tick {tick}", body.id));
            }
        }
        near_pairs(&mut moves, |(old_a, new_a), (old_b, new_b)| {
            contacts.encounters.extend(Encounter::of([old_a, old_b], [new_a, new_b]).map(|it| (tick, it)));
        });
        contacts
    }

    /// The radius of a disc that has the bodies' mean area. A newcomer lands as a speck, and counts after a second, however small it is.
    pub fn mean_radius_cm(&self) -> Option<f64> {
        let [squares, count] = self.sizes;
        (count > 0.0).then(|| 100.0 * (squares / count).sqrt() / f64::from(UNITS_PER_METRE))
    }

    fn trespass(&mut self, what: impl FnOnce() -> String) {
        self.trespasses += 1;
        self.first_trespass.get_or_insert_with(what);
    }

    /// Adds those of the next tick.
    pub fn join(&mut self, other: Contacts) {
        self.all.join(&other.all);
        self.within.join(&other.within);
        self.across.join(&other.across);
        self.sizes = [self.sizes[0] + other.sizes[0], self.sizes[1] + other.sizes[1]];
        self.trespasses += other.trespasses;
        self.first_trespass = self.first_trespass.take().or(other.first_trespass);
        for (tick, encounter @ Encounter { pair: [a, b], .. }) in other.encounters {
            if self.passages.follow(encounter) {
                self.trespass(|| format!("body {a} went through body {b} in tick {tick}"));
            }
        }
    }
}

/// Visits every pair that was near enough to change sides in one tick, and some that were not.
fn near_pairs<'a>(
    moves: &mut [(&'a Body, &'a Body)],
    mut visit: impl FnMut((&'a Body, &'a Body), (&'a Body, &'a Body)),
) {
    const NEAR: i32 = 3 * MAX_MOVE;
    let key = |(old, _): &(&Body, &Body)| (old.place().y.div_euclid(NEAR), old.place().x);
    moves.sort_by_cached_key(key);
    let mut row_above = 0;
    for (at, mover) in moves.iter().enumerate() {
        let (row, x) = key(mover);
        row_above += moves[row_above..].iter().take_while(|other| key(other) < (row + 1, x - NEAR)).count();
        let beside = moves[at + 1..].iter().take_while(|other| key(other) <= (row, x + NEAR));
        let above = moves[row_above..].iter().take_while(|other| key(other) <= (row + 1, x + NEAR));
        beside.chain(above).for_each(|other| visit(*mover, *other));
    }
}

impl Depths {
    fn add(&mut self, units: i32) {
        let at = (units.max(0) as usize * 10_000).div_ceil(UNITS_PER_METRE as usize);
        self.0.resize(self.0.len().max(at + 1), 0);
        self.0[at] += 1;
    }

    fn join(&mut self, other: &Depths) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(ours, theirs)| *ours += theirs);
    }

    pub fn centimetres(&self) -> Spread {
        Spread::of_counts(self.0.iter().enumerate().map(|(at, &count)| (at as f64 / 100.0, count)))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quayside_cluster::protocol::ids::LotId;
    use quayside_cluster::protocol::tick_events::{Join, TickEvents};
    use quayside_store::archive::Entry;
    use quayside_world::{BodyId, Ground, Place, Venue};

    use super::*;
    use crate::check::walk::State;

    /// Takes everyone's places in each tick.
    fn trespasses(ticks: &[[[f64; 2]; 2]]) -> u64 {
        let body = |(id, [x, y]): (u32, [f64; 2])| Body::grown(BodyId(id), Place::from_metres(x, y));
        let ticks = Vec::from_iter(ticks.iter().map(|&places| (0..).zip(places).map(body).collect()));
        trespasses_in(&Venue::plaza(), &ticks)
    }

    fn trespasses_in(venue: &Venue, ticks: &[Vec<Body>]) -> u64 {
        let mut contacts = Contacts::default();
        ticks.windows(2).for_each(|it| contacts.join(Contacts::of(&frame(venue, &it[0], &it[1]), true)));
        contacts.trespasses
    }

    fn frame(venue: &Venue, before: &[Body], after: &[Body]) -> Frame {
        let state = |bodies: &[Body]| {
            let venue = Arc::new((venue.clone(), Ground::new(venue)));
            Arc::new(State { bodies: bodies.to_vec(), owned_bodies: Vec::new(), venue })
        };
        let (entry, starts) = (Entry { tick_events: Arc::default(), inputs: Vec::new() }, Default::default());
        Frame { entry, starts, before: state(before), after: state(after), touches: Vec::new() }
    }

    #[test]
    fn a_body_that_takes_seconds_to_go_through_another_is_caught() {
        let course =
            Vec::from_iter((-40..40).map(|cm| [[50.0, 50.0], [50.0 + f64::from(cm) / 100.0, 50.03]]));
        assert_eq!(trespasses(&course), 1);
    }

    #[test]
    fn bodies_that_swap_places_are_caught_wherever_they_stand_and_whichever_way() {
        for step in 0..500 {
            let (middle, angle) = (50.0 + 0.013 * f64::from(step), f64::from(step));
            let at = |metres: f64| [middle + metres * angle.cos(), middle + metres * angle.sin()];
            assert_eq!(trespasses(&[[at(-0.18), at(0.18)], [at(0.02), at(-0.02)]]), 1);
            assert_eq!(trespasses(&[[at(-0.3), at(0.3)], [at(-0.18), at(0.18)]]), 0);
        }
    }

    #[test]
    fn a_body_that_sinks_into_a_tier_or_a_fan_on_the_stage_is_caught() {
        let venue = Venue::from_toml("", include_str!("../../../../venues/amphitheatre.venue")).unwrap();
        let at = |y, z| {
            vec![Body::grown(BodyId(1), Place::from_metres(70.0, y)).at_elevation(quayside_world::units(z))]
        };
        assert_eq!(trespasses_in(&venue, &[at(54.0, 6.75), at(54.1, 6.75)]), 0);
        assert_eq!(trespasses_in(&venue, &[at(54.0, 6.75), at(54.1, 6.65)]), 1);
        assert_eq!(trespasses_in(&venue, &[at(11.3, 1.8), at(11.0, 1.8)]), 1);
    }

    #[test]
    fn a_joiner_who_lands_in_the_stage_is_caught() {
        let trespasses = |y| {
            let (place, mut frame) = (Place::from_metres(100.0, y), frame(&Venue::plaza(), &[], &[]));
            let join = Join { body: BodyId(1), place, elevation: 0, lot: LotId(0), role: Default::default() };
            frame.entry.tick_events = Arc::new(TickEvents { joins: vec![join], ..TickEvents::default() });
            Contacts::of(&frame, true).trespasses
        };
        assert_eq!([9.0, 11.0].map(trespasses), [1, 0]);
    }

    #[test]
    fn a_body_that_gets_into_the_stage_is_caught() {
        assert_eq!(trespasses(&[[[100.0, 10.15], [9.0; 2]], [[100.0, 9.97], [9.0; 2]]]), 1);
        assert_eq!(trespasses(&[[[100.0, 10.4], [9.0; 2]], [[100.0, 10.22], [9.0; 2]]]), 0);
    }
}
