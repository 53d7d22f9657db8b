//! Squares of the venue's ground, and sets of them. They serve only to say who is near: nobody owns one.

use std::ops::RangeInclusive;

use quayside_wire::{GridShape, STEPS_PER_METRE, View};
use quayside_world::Place;
use serde::{Deserialize, Serialize};

use crate::packed::Packed;

/// Covers a venue with equal squares, counted east and then north.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tiling {
    cell_metres: u16,
    columns: u16,
    rows: u16,
}

impl Tiling {
    /// The finest tiling of a venue of this size, in whole metres, that has at most `most` cells.
    pub fn of(size: Place, most: usize) -> Tiling {
        let [width, depth] = View::steps(size);
        let with = |cell_metres: u16| {
            let count = |steps: u32| steps.div_ceil(u32::from(cell_metres) * STEPS_PER_METRE).max(1) as u16;
            Tiling { cell_metres, columns: count(width), rows: count(depth) }
        };
        (1..=u16::MAX).map(with).find(|tiling| tiling.cells() <= most).expect("one cell covers any venue")
    }

    pub fn cells(self) -> usize {
        self.shape().cells()
    }

    pub fn shape(self) -> GridShape {
        GridShape { cell_metres: self.cell_metres, columns: self.columns, rows: self.rows }
    }

    /// `at` is in a view's steps. A place outside the venue is in the nearest cell.
    #[inline]
    pub fn cell(self, [x, y]: [u32; 2]) -> usize {
        self.along(y, self.rows) * usize::from(self.columns) + self.along(x, self.columns)
    }

    /// The runs of cells, one for each row, that cover the square that reaches `reach` from `at`.
    fn around(self, [x, y]: [u32; 2], reach: u32) -> impl Iterator<Item = RangeInclusive<usize>> {
        let span = |at: u32, count| {
            (self.along(at.saturating_sub(reach), count), self.along(at.saturating_add(reach), count))
        };
        let ((west, east), (south, north)) = (span(x, self.columns), span(y, self.rows));
        (south..=north)
            .map(move |row| row * usize::from(self.columns))
            .map(move |row| row + west..=row + east)
    }

    #[inline]
    fn along(self, steps: u32, count: u16) -> usize {
        let cell = steps / STEPS_PER_METRE / u32::from(self.cell_metres.max(1));
        cell.min(u32::from(count.saturating_sub(1))) as usize
    }
}

/// Some of the cells of a tiling.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cells {
    pub tiling: Tiling,
    bits: Packed<u64>,
}

impl Cells {
    /// The cells that lie within each reach of its place.
    pub fn covering(tiling: Tiling, squares: impl Iterator<Item = ([u32; 2], u32)>) -> Cells {
        let mut bits = vec![0u64; tiling.cells().div_ceil(64)];
        for run in squares.flat_map(|(at, reach)| tiling.around(at, reach)) {
            let (first, last) = (*run.start(), *run.end());
            for (word, bits) in bits.iter_mut().enumerate().take(last / 64 + 1).skip(first / 64) {
                let from_first = u64::MAX << first.saturating_sub(word * 64);
                let up_to_last = u64::MAX >> (word * 64 + 63).saturating_sub(last);
                *bits |= from_first & up_to_last;
            }
        }
        Cells { tiling, bits: bits.into() }
    }

    #[inline]
    pub fn has(&self, cell: usize) -> bool {
        self.bits.get(cell / 64).is_some_and(|word| word >> (cell % 64) & 1 == 1)
    }
}
