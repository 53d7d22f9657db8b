//! Finds the bodies that are about to touch an island.
//!
//! A plan takes effect a third of a second after its survey, and holds until the next one does. An island counts as
//! divided while even one newcomer has another owner. So bodies that are near an island, or are running at it, are
//! placed with it before they touch.

use std::cmp::Reverse;

use quayside_world::{Axis, Bounds, Place, metres, units};

use super::census::Person;
use super::kept::Kept;

/// From a survey until its plan is replaced by the next.
const TICKS_AHEAD: i32 = 15;
/// How far off a runner can be who arrives within that time.
const RUN_UP: i32 = units(2.0);
/// An island and the bodies that are placed with it are at most this many times the island. Without a bound, touching
/// pairs and their neighbours would chain into one great placement unit, of another shape in every survey.
const MOST_GROWTH: u32 = 30;
/// An island is submerged if there are this many other bodies to the square metre around it, and they outnumber it.
const THICK: f64 = 2.5;
/// Bodies are looked up in rows this deep.
const ROW: i32 = units(2.0);

/// An island that is to be kept whole.
struct WholeIsland {
    root: u32,
    size: u32,
    bounds: Bounds,
    /// The mean, in units a tick.
    velocity: [i64; 2],
}

/// Kept each island with the bodies that may soon touch it, the largest island first. No group grows past `most`.
///
/// An island is *submerged* if it is a chance cluster in a thick crowd. It will have other members by the time that a
/// plan takes effect, so no bodies are added to it. It is still kept whole, since some of its contacts will last.
pub fn gather(people: &[Person], mut islands: Kept, most: u32) -> Kept {
    let rows = Rows::of(people);
    let mut approaches = Vec::new();
    for island in whole_islands(people, &mut islands) {
        let near = island.bounds.grown(island.margin());
        let around = || rows.within(near.grown(RUN_UP)).map(|index| (index, &people[index as usize]));
        if island.is_submerged(near, around().filter(|(_, person)| near.contains(person.place)).count()) {
            continue;
        }
        for (index, person) in around() {
            if islands.root(index) != island.root && island.expects(person, near) {
                approaches.push((most.min(MOST_GROWTH * island.size), island.root, index));
            }
        }
    }
    approaches.into_iter().for_each(|(most, island, body)| islands.join_up_to(most, island, body));
    islands
}

fn whole_islands(people: &[Person], groups: &mut Kept) -> Vec<WholeIsland> {
    let (mut whole_islands, mut island_of_root) = (Vec::new(), vec![None; people.len()]);
    for (index, person) in (0..).zip(people) {
        let (root, size, bounds) = (groups.root(index), groups.size(index), Bounds::at(person.place));
        if size > 1 {
            let at = *island_of_root[root as usize].get_or_insert_with(|| {
                whole_islands.push(WholeIsland { root, size, bounds, velocity: [0; 2] });
                whole_islands.len() as u32 - 1
            });
            let island = &mut whole_islands[at as usize];
            island.bounds = island.bounds.union(bounds);
            island.velocity = [0, 1].map(|axis| island.velocity[axis] + i64::from(person.velocity[axis]));
        }
    }
    whole_islands
        .iter_mut()
        .for_each(|island| island.velocity = island.velocity.map(|sum| sum / i64::from(island.size)));
    whole_islands.sort_by_key(|island| Reverse(island.size));
    whole_islands
}

impl WholeIsland {
    /// How near a body must be to count: a body's width, and more for a larger island, which costs more if a newcomer
    /// divides it.
    fn margin(&self) -> i32 {
        units((0.4 + 0.07 * f64::from(self.size).sqrt()).min(2.5))
    }

    /// `present` are in `near`, its own included.
    fn is_submerged(&self, near: Bounds, present: usize) -> bool {
        let square_metres = metres(near.extent(Axis::X) as i32) * metres(near.extent(Axis::Y) as i32);
        let strangers = present as f64 - f64::from(self.size);
        strangers > f64::from(self.size).max(THICK * square_metres)
    }

    /// Whether someone is in `near` or will be, if both they and the island keep their velocities.
    fn expects(&self, person: &Person, near: Bounds) -> bool {
        let [east, north] = [0, 1].map(|axis| i32::from(person.velocity[axis]) - self.velocity[axis] as i32);
        let Place { x, y } = person.place;
        let after = |ticks| Place { x: x.saturating_add(east * ticks), y: y.saturating_add(north * ticks) };
        [0, TICKS_AHEAD / 2, TICKS_AHEAD].into_iter().any(|ticks| near.contains(after(ticks)))
    }
}

/// Everyone's row, x and index, sorted.
struct Rows(Vec<(i32, i32, u32)>);

impl Rows {
    fn of(people: &[Person]) -> Rows {
        let mut rows: Vec<_> =
            (0..).zip(people).map(|(index, person)| (person.place.y / ROW, person.place.x, index)).collect();
        rows.sort_unstable_by_key(|&(row, x, _)| i64::from(row) << 32 | i64::from(x));
        Rows(rows)
    }

    /// Everyone in `bounds`, and some more to its north and south.
    fn within(&self, Bounds { min, max }: Bounds) -> impl Iterator<Item = u32> {
        (min.y / ROW..=max.y / ROW).flat_map(move |row| {
            let first = self.0.partition_point(|entry| (entry.0, entry.1) < (row, min.x));
            self.0[first..]
                .iter()
                .take_while(move |entry| (entry.0, entry.1) <= (row, max.x))
                .map(|entry| entry.2)
        })
    }
}
