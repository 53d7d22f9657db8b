//! Who is about to join an island.
//!
//! A plan takes effect a third of a second after its survey, and holds until the next one does. An island
//! counts as divided while even one newcomer has another owner. So those who are near an island, or are
//! running at it, are placed with it before they touch.

use std::cmp::Reverse;

use quayside_world::{Bounds, Groups, Place, units};

use super::census::Person;

/// From a survey to the end of its plan's time.
const TICKS_AHEAD: i32 = 15;
/// How far off a runner can be who arrives within that time.
const RUN_UP: i32 = units(2.0);
/// Bodies are looked up in rows this deep.
const ROW: i32 = units(2.0);

/// An island that is to be kept whole.
struct Host {
    root: u32,
    size: u32,
    bounds: Bounds,
    velocity_sum: [i64; 2],
}

/// Joins each group of two or more with those who may soon touch it, the largest first. No group grows
/// past `most`.
pub fn gather(people: &[Person], groups: &mut Groups, most: u32) {
    let rows = Rows::of(people);
    for host in hosts(people, groups) {
        let (near, most) = (host.bounds.grown(host.margin()), most.min(host.largest_party()));
        let velocity = host.velocity_sum.map(|sum| (sum / i64::from(host.size)) as i32);
        for index in rows.within(near.grown(RUN_UP)) {
            let person = &people[index as usize];
            let after = |ticks| seen_from(velocity, person, ticks);
            if [0, TICKS_AHEAD / 2, TICKS_AHEAD].into_iter().any(|ticks| near.contains(after(ticks))) {
                groups.join_up_to(most, host.root, index);
            }
        }
    }
}

fn hosts(people: &[Person], groups: &mut Groups) -> Vec<Host> {
    let (mut hosts, mut host_of_root) = (Vec::new(), vec![None; people.len()]);
    for (index, person) in (0..).zip(people) {
        let (root, size, bounds) = (groups.root(index), groups.size(index), Bounds::at(person.place));
        if size > 1 {
            let at = *host_of_root[root as usize].get_or_insert_with(|| {
                hosts.push(Host { root, size, bounds, velocity_sum: [0; 2] });
                hosts.len() as u32 - 1
            });
            let host = &mut hosts[at as usize];
            host.bounds = host.bounds.union(bounds);
            host.velocity_sum = [0, 1].map(|axis| host.velocity_sum[axis] + i64::from(person.velocity[axis]));
        }
    }
    hosts.sort_by_key(|host| Reverse(host.size));
    hosts
}

impl Host {
    /// A body's width, and more for a larger island, which has more to lose by one who changes their mind.
    fn margin(&self) -> i32 {
        units((0.4 + 0.07 * f64::from(self.size).sqrt()).min(2.5))
    }

    /// Without a bound, the entourages of small islands in a thick crowd would chain into one great
    /// parcel, of another shape in every survey.
    fn largest_party(&self) -> u32 {
        8 * self.size + 200
    }
}

/// Where someone will be after `ticks`, as seen from an island that has this velocity.
fn seen_from(velocity: [i32; 2], person: &Person, ticks: i32) -> Place {
    let [east, north] = [0, 1].map(|axis| (i32::from(person.velocity[axis]) - velocity[axis]) * ticks);
    Place { x: person.place.x.saturating_add(east), y: person.place.y.saturating_add(north) }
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
