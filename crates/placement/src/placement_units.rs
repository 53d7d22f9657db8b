//! What the cutter must keep together: each island that fits a node, with the bodies that are approaching it.

use quayside_cluster::protocol::ids::LotId;
use quayside_world::{Bounds, Groups, Place, PlacementUnit};

use super::census::{Census, Person};

pub struct PlacementUnits {
    /// Each is labelled with its index, as it is at first.
    pub list: Vec<PlacementUnit>,
    /// The label of each person's placement unit.
    pub labels: Vec<u32>,
    /// By label.
    pub bounds: Vec<Bounds>,
}

impl PlacementUnits {
    pub fn of(census: &Census, mut groups: Groups) -> PlacementUnits {
        let mut label_of_root = vec![None; census.people.len()];
        let mut all_totals = Vec::with_capacity(census.people.len());
        let mut bounds = Vec::with_capacity(census.people.len());
        let labels = (0..).zip(&census.people).map(|(index, person)| {
            let label = *label_of_root[groups.root(index) as usize].get_or_insert_with(|| {
                all_totals.push(Totals::default());
                bounds.push(Bounds::at(person.place));
                all_totals.len() as u32 - 1
            });
            all_totals[label as usize].count(person);
            bounds[label as usize] = bounds[label as usize].union(Bounds::at(person.place));
            label
        });
        let labels = labels.collect();
        PlacementUnits {
            list: (0..).zip(all_totals).map(|(label, totals)| totals.placement_unit(label)).collect(),
            labels,
            bounds,
        }
    }
}

/// Each body of a larger island is left on its own. A pit that jumps loses a quarter of its members and has them back
/// several times a second, so one that a survey finds a quarter past the budget may fit it in the next tick.
pub fn islands_that_fit(census: &mut Census, budget: u32) -> Groups {
    let mut groups = Groups::new(census.people.len());
    for index in 0..census.people.len() as u32 {
        if census.islands.size(index) <= budget + budget / 4 {
            groups.join(census.islands.root(index), index);
        }
    }
    groups
}

/// Sums over the bodies of one placement unit.
#[derive(Default)]
struct Totals {
    sum: [i64; 2],
    bodies: u32,
    /// The lot that has most of them, if one has more than half (Boyer and Moore's vote), and its lead.
    lot: LotId,
    lead: u32,
}

impl Totals {
    fn count(&mut self, person: &Person) {
        self.sum = [self.sum[0] + i64::from(person.place.x), self.sum[1] + i64::from(person.place.y)];
        self.bodies += 1;
        if self.lead == 0 {
            self.lot = person.lot;
        }
        self.lead = if self.lot == person.lot { self.lead + 1 } else { self.lead - 1 };
    }

    fn placement_unit(self, label: u32) -> PlacementUnit {
        let [x, y] = self.sum.map(|sum| (sum / i64::from(self.bodies)) as i32);
        PlacementUnit { centre: Place { x, y }, weight: self.bodies, piece: self.lot.0, label }
    }
}
