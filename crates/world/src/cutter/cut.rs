//! One straight cut: where it is best made, and who falls on which side.

use super::PlacementUnit;
use crate::{Axis, Bounds, units};

/// How far a placement unit may stray over a cut before it changes sides. More saves handoffs of those who only
/// sway, and widens every halo.
const SLACK: i32 = units(0.5);
/// Whoever is this close to a cut is in the halo of the other side.
const SEAM: i32 = units(4.0);

#[derive(Clone, Copy, Debug)]
pub struct Cut {
    pub axis: Axis,
    pub at: i32,
}

/// For each piece, which way its placement units lean: -1 if it is on the low side of the cut in hand, 1 if it is on
/// the high side, and 0 if it is on neither.
pub struct Leanings(Vec<i8>);

impl Leanings {
    pub fn new(pieces: usize) -> Leanings {
        Leanings(vec![0; pieces])
    }

    pub fn set(&mut self, low: &[u16], high: &[u16]) {
        self.0.fill(0);
        low.iter().for_each(|&piece| self.0[usize::from(piece)] = -1);
        high.iter().for_each(|&piece| self.0[usize::from(piece)] = 1);
    }

    /// Where a placement unit counts as being.
    fn along(&self, axis: Axis, placement_unit: &PlacementUnit) -> i32 {
        let leaning = self.0.get(usize::from(placement_unit.piece)).copied().unwrap_or(0);
        placement_unit.centre.along(axis).saturating_add(i32::from(leaning) * SLACK)
    }
}

impl Cut {
    /// The cut that comes nearest to leaving `wanted` weight on its low side.
    pub fn leaving(
        mut wanted: u64,
        axis: Axis,
        placement_units: &[PlacementUnit],
        leanings: &Leanings,
    ) -> Cut {
        let mut keys: Vec<_> = placement_units
            .iter()
            .map(|placement_unit| (leanings.along(axis, placement_unit), placement_unit.weight))
            .collect();
        let (mut rest, mut at) = (&mut keys[..], 0);
        // Quickselect, by weight and not by count.
        while !rest.is_empty() {
            let (below, &mut (key, weight), above) = rest.select_nth_unstable(rest.len() / 2);
            let low: u64 = below.iter().map(|&(_, weight)| u64::from(weight)).sum();
            if low + u64::from(weight / 2) >= wanted {
                (rest, at) = (below, key);
            } else {
                (rest, at) = (above, key.saturating_add(1));
                wanted = wanted.saturating_sub(low + u64::from(weight));
            }
        }
        Cut { axis, at }
    }

    pub fn weight_below(self, placement_units: &[PlacementUnit], leanings: &Leanings) -> u64 {
        placement_units
            .iter()
            .map(|placement_unit| {
                u64::from(placement_unit.weight) * u64::from(self.is_below(placement_unit, leanings))
            })
            .sum()
    }

    /// The weight that has to be sent across it in every tick.
    pub fn seam(self, placement_units: &[PlacementUnit]) -> u64 {
        let near = |placement_unit: &&PlacementUnit| {
            placement_unit.centre.along(self.axis).abs_diff(self.at) <= SEAM.unsigned_abs()
        };
        weight(placement_units.iter().filter(near))
    }

    /// The low side, and the high side.
    pub fn divide<'a>(
        self,
        placement_units: &'a mut [PlacementUnit],
        leanings: &Leanings,
    ) -> [&'a mut [PlacementUnit]; 2] {
        let mut below = 0;
        for index in 0..placement_units.len() {
            placement_units.swap(below, index);
            below += usize::from(self.is_below(&placement_units[below], leanings));
        }
        placement_units.split_at_mut(below).into()
    }

    pub fn halves(self, cell: Bounds) -> [Bounds; 2] {
        let at = self.at.clamp(cell.min.along(self.axis), cell.max.along(self.axis));
        let (mut low, mut high) = (cell, cell);
        match self.axis {
            Axis::X => (low.max.x, high.min.x) = (at, at),
            Axis::Y => (low.max.y, high.min.y) = (at, at),
        }
        [low, high]
    }

    fn is_below(self, placement_unit: &PlacementUnit, leanings: &Leanings) -> bool {
        leanings.along(self.axis, placement_unit) < self.at
    }
}

pub fn weight<'a>(placement_units: impl IntoIterator<Item = &'a PlacementUnit>) -> u64 {
    placement_units.into_iter().map(|placement_unit| u64::from(placement_unit.weight)).sum()
}
