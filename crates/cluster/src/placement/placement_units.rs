//! What the cutter must keep together: each island that fits a node, with the bodies that are approaching it.

use quayside_world::{Groups, Place, PlacementUnit};

use super::approaching;
use super::census::{Census, Person};
use crate::protocol::ids::LotId;

pub struct PlacementUnits {
    /// Each is labelled with its index, as it is at first.
    pub list: Vec<PlacementUnit>,
    /// The label of each person's placement unit.
    pub labels: Vec<u32>,
}

impl PlacementUnits {
    pub fn of(census: &mut Census, budget: usize) -> PlacementUnits {
        let islands = islands_that_fit(census, budget as u32);
        let mut groups = approaching::gather(&census.people, islands, budget as u32 * 3 / 2);

        let mut label_of_root = vec![None; census.people.len()];
        let mut all_totals = Vec::with_capacity(census.people.len());
        let labels = (0..).zip(&census.people).map(|(index, person)| {
            let label = *label_of_root[groups.root(index) as usize].get_or_insert_with(|| {
                all_totals.push(Totals::default());
                all_totals.len() as u32 - 1
            });
            all_totals[label as usize].count(person);
            label
        });
        let labels = labels.collect();
        PlacementUnits {
            list: (0..).zip(all_totals).map(|(label, totals)| totals.placement_unit(label)).collect(),
            labels,
        }
    }
}

/// Each body of a larger island is left on its own. An island that is whole may grow a quarter past the
/// budget, or one of about that size would be cut and gathered again and again.
fn islands_that_fit(census: &mut Census, budget: u32) -> Groups {
    let mut groups = Groups::new(census.people.len());
    let mut borderline = Vec::new();
    for index in 0..census.people.len() as u32 {
        let (root, size) = (census.islands.root(index), census.islands.size(index));
        if size <= budget {
            groups.join(root, index);
        } else if size <= budget + budget / 4 {
            borderline.push((root, index));
        }
    }
    borderline.sort_unstable();
    for island in borderline.chunk_by(|a, b| a.0 == b.0) {
        let mut totals = Totals::default();
        island.iter().for_each(|&(_, index)| totals.count(&census.people[index as usize]));
        if totals.lead > totals.bodies * 3 / 4 {
            island.iter().for_each(|&(root, index)| groups.join(root, index));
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
