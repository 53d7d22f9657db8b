//! The test, for checks and not for the step, of whether bodies stayed solid.
//!
//! Two bodies are *merged* while each one's axis is inside the other. One has gone through the other if they part on
//! other sides than they met, however long that took.

use std::collections::BTreeMap;

use crate::{Body, BodyId};

/// What a pair did in one tick, if that bears on going through each other. Ticks can be looked at in any order.
#[derive(Clone, Copy, Debug)]
pub struct Encounter {
    pub pair: [BodyId; 2],
    stage: Stage,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// With the way from the second to the first, before they merged or after they parted.
    Merged([f64; 2]),
    Parted([f64; 2]),
    /// Both in one tick, on other sides.
    Swapped,
}

/// Follows pairs from tick to tick.
#[derive(Clone, Debug, Default)]
pub struct Passages {
    /// How each pair that is merged stood before.
    sides: BTreeMap<[BodyId; 2], [f64; 2]>,
}

impl Encounter {
    pub fn of(mut before: [&Body; 2], mut after: [&Body; 2]) -> Option<Encounter> {
        before.sort_by_key(|body| body.id);
        after.sort_by_key(|body| body.id);
        let is_merged = |pair| is_abreast(pair) && is_within(apart(pair), core(pair));
        let stage = match (is_merged(before), is_merged(after)) {
            _ if swapped(before, after) => Stage::Swapped,
            // Bodies that joined on one spot, and grew into each other, have no sides to change.
            (false, true) if is_within(apart(before), core(after)) => Stage::Merged([0.0; 2]),
            (false, true) => Stage::Merged(apart(before)),
            (true, false) => Stage::Parted(apart(after)),
            _ => return None,
        };
        Some(Encounter { pair: before.map(|body| body.id), stage })
    }
}

impl Passages {
    /// Takes encounters in the order of their ticks. Says whether with this one a body has gone through another.
    pub fn follow(&mut self, Encounter { pair, stage }: Encounter) -> bool {
        let met = self.sides.remove(&pair);
        match stage {
            Stage::Merged(sides) => {
                self.sides.insert(pair, sides);
                false
            }
            Stage::Parted(sides) => met.is_some_and(|met| dot(met, sides) < 0.0),
            Stage::Swapped => true,
        }
    }
}

/// Whether they changed sides between two ticks, and were merged on the way.
fn swapped(before: [&Body; 2], after: [&Body; 2]) -> bool {
    let (from @ [x0, y0], to @ [x1, y1], core) = (apart(before), apart(after), core(before));
    let (cross, travel) = (x0 * y1 - y0 * x1, [x1 - x0, y1 - y0]);
    is_level(before)
        && is_level(after)
        && !is_within(from, core)
        && dot(from, to) < 0.0
        && cross * cross < core * core * dot(travel, travel)
}

fn apart([a, b]: [&Body; 2]) -> [f64; 2] {
    [f64::from(a.x) - f64::from(b.x), f64::from(a.y) - f64::from(b.y)]
}

fn core([a, b]: [&Body; 2]) -> f64 {
    a.radius().min(b.radius()).into()
}

fn is_level([a, b]: [&Body; 2]) -> bool {
    a.z.abs_diff(b.z) < a.height().min(b.height()).unsigned_abs() / 2
}

/// The same, but one surfer who lies on another is not.
fn is_abreast([a, b]: [&Body; 2]) -> bool {
    let half_height = |body: &Body| {
        let trunk = body.height() / 2 - body.radius();
        body.radius() + trunk * i32::from(Body::FLAT - body.recline) / i32::from(Body::FLAT)
    };
    a.z.abs_diff(b.z) < half_height(a).min(half_height(b)).unsigned_abs()
}

fn is_within(way: [f64; 2], length: f64) -> bool {
    dot(way, way) <= length * length
}

fn dot(a: [f64; 2], b: [f64; 2]) -> f64 {
    a[0] * b[0] + a[1] * b[1]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Place;

    /// How often a body that takes this course goes through one that stands at (2, 2).
    fn passages(course: impl IntoIterator<Item = [f64; 2]>) -> usize {
        let at = |id, [x, y]: [f64; 2]| Body::grown(BodyId(id), Place::from_metres(x, y));
        let (still, course) = (at(2, [2.0, 2.0]), Vec::from_iter(course.into_iter().map(|it| at(1, it))));
        let encounters = course.windows(2).filter_map(|it| Encounter::of([&it[0], &still], [&still, &it[1]]));
        let mut passages = Passages::default();
        encounters.filter(|&encounter| passages.follow(encounter)).count()
    }

    #[test]
    fn a_body_that_goes_through_another_is_seen_once_at_any_speed() {
        assert_eq!(passages([[1.7, 2.0], [2.1, 2.05]]), 1);
        for ticks in 1..200 {
            let line = |y| (0..=ticks).map(move |tick| [1.5 + f64::from(tick) / f64::from(ticks), y]);
            assert_eq!([passages(line(2.05)), passages(line(2.3))], [1, 0], "in {ticks} ticks");
        }
    }

    #[test]
    fn a_body_that_goes_round_another_or_backs_out_of_it_has_not_gone_through() {
        assert_eq!(passages([[1.7, 2.3], [2.1, 2.4]]), 0);
        assert_eq!(passages([1.7, 1.8, 1.9, 1.95, 1.9, 1.8, 1.7].map(|x| [x, 2.0])), 0);
    }
}
