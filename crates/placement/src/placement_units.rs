//! What the cutter must keep together: each island that fits a node, with the bodies that are within its reach.

use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_world::{Bounds, Place, PlacementUnit};

use super::Sizing;
use super::census::{Census, Person};
use super::kept::Kept;

pub struct PlacementUnits {
    /// Each is labelled with its index, as it is at first.
    pub list: Vec<PlacementUnit>,
    /// The label of each person's placement unit.
    pub labels: Vec<u32>,
    /// By label.
    pub bounds: Vec<Bounds>,
    pub bodies: Vec<u32>,
}

impl PlacementUnits {
    pub fn of(census: &Census, mut groups: Kept, sizing: Sizing) -> PlacementUnits {
        let mut label_of_root = vec![None; census.people.len()];
        let mut all_totals = Vec::with_capacity(census.people.len());
        let mut bounds = Vec::with_capacity(census.people.len());
        let labels = (0..).zip(&census.people).map(|(index, person)| {
            let label = *label_of_root[groups.root(index) as usize].get_or_insert_with(|| {
                all_totals.push(Totals::default());
                bounds.push(Bounds::at(person.place));
                all_totals.len() as u32 - 1
            });
            all_totals[label as usize].count(person, sizing);
            bounds[label as usize] = bounds[label as usize].union(Bounds::at(person.place));
            label
        });
        let labels = labels.collect();
        PlacementUnits {
            bodies: all_totals.iter().map(|totals| totals.bodies).collect(),
            list: (0..).zip(all_totals).map(|(label, totals)| totals.placement_unit(label)).collect(),
            labels,
            bounds,
        }
    }
}

/// Each body of a larger island is left on its own. A pit that jumps loses a quarter of its members and has them back
/// several times a second, so one that a survey finds a quarter past the budget may fit it in the next tick.
pub fn islands_that_fit(census: &mut Census, budget: u32, heaviest: Duration) -> Kept {
    let (mut kept, mut nanos) = (Kept::new(&census.people, heaviest), vec![0; census.people.len()]);
    for (index, person) in (0..).zip(&census.people) {
        nanos[census.islands.root(index) as usize] += u64::from(person.load);
    }
    for index in 0..census.people.len() as u32 {
        let (root, size) = (census.islands.root(index), census.islands.size(index));
        if size <= budget + budget / 4
            && Duration::from_nanos(nanos[root as usize]) <= heaviest + heaviest / 4
        {
            kept.join(root, index);
        }
    }
    kept
}

/// Sums over the bodies of one placement unit.
#[derive(Default)]
struct Totals {
    sum: [i64; 2],
    bodies: u32,
    weight: u32,
    /// The lot that has most of them, if one has more than half (Boyer and Moore's vote), and its lead.
    lot: LotId,
    lead: u32,
}

impl Totals {
    fn count(&mut self, person: &Person, sizing: Sizing) {
        self.sum = [self.sum[0] + i64::from(person.place.x), self.sum[1] + i64::from(person.place.y)];
        self.bodies += 1;
        self.weight += sizing.weight(person.steady_price, person.workers);
        if self.lead == 0 {
            self.lot = person.lot;
        }
        self.lead = if self.lot == person.lot { self.lead + 1 } else { self.lead - 1 };
    }

    fn placement_unit(self, label: u32) -> PlacementUnit {
        let [x, y] = self.sum.map(|sum| (sum / i64::from(self.bodies)) as i32);
        PlacementUnit { centre: Place { x, y }, weight: self.weight, piece: self.lot.0, label }
    }
}
