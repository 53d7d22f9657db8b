//! Who is about to join an island.
//!
//! A plan takes effect a third of a second after its survey, and holds until the next one does. An island
//! counts as divided while even one newcomer has another owner. So those who are near an island, or are
//! running at it, are placed with it before they touch.

use quayside_world::{Bounds, Groups, units};

use super::census::Person;

/// From a survey to the end of its plan's time.
const TICKS_AHEAD: i32 = 15;
/// How far off a runner can be who arrives within that time.
const RUN_UP: i32 = units(2.0);
const CLOSE: i32 = units(0.6);
/// Bodies are looked up in rows this deep.
const ROW: i32 = units(2.0);

/// Joins each body of a group with those who will pass close to it, the closest first. No group grows
/// past `most`.
pub fn gather(people: &[Person], groups: &mut Groups, most: u32) {
    let rows = Rows::of(people);
    let mut encounters = Vec::new();
    for (a, person) in (0..).zip(people).filter(|&(index, _)| groups.size(index) > 1) {
        let near = rows.within(Bounds::at(person.place).grown(RUN_UP + CLOSE));
        let misses = near.map(|b| (miss(person, &people[b as usize]), a, b));
        encounters.extend(misses.filter(|&(miss, ..)| miss < CLOSE));
    }
    encounters.sort_unstable();
    encounters.into_iter().for_each(|(_, a, b)| groups.join_up_to(most, a, b));
}

/// The least distance between two people who keep their velocities.
fn miss(a: &Person, b: &Person) -> i32 {
    let [x, y] = [b.place.x - a.place.x, b.place.y - a.place.y].map(|units| units as f32);
    let [u, v] = [0, 1].map(|axis| f32::from(b.velocity[axis]) - f32::from(a.velocity[axis]));
    let ticks = (-(x * u + y * v) / (u * u + v * v + 1.0)).clamp(0.0, TICKS_AHEAD as f32);
    (x + u * ticks).hypot(y + v * ticks) as i32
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
