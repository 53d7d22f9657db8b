//! How many bodies are in each square of 2 m.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Bounds, Place, Tick};

/// While no headcount comes, so many landings are remembered.
const MOST_REMEMBERED: usize = 1 << 17;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct Cell(i16, i16);

impl Cell {
    const SHIFT: u32 = 17;

    pub fn of(place: Place) -> Cell {
        Cell((place.x >> Cell::SHIFT) as i16, (place.y >> Cell::SHIFT) as i16)
    }

    pub fn bounds(self) -> Bounds {
        let [x, y] = [self.0, self.1].map(|index| i32::from(index) << Cell::SHIFT);
        let last = (1 << Cell::SHIFT) - 1;
        Bounds { min: Place { x, y }, max: Place { x: x | last, y: y | last } }
    }
}

/// Where the crowd was in one tick, before that tick's joins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headcount {
    tick: Tick,
    /// Those with anyone in them.
    cells: Vec<(Cell, u16)>,
}

impl Headcount {
    pub fn of(tick: Tick, places: impl IntoIterator<Item = Place>) -> Headcount {
        let mut cells = Vec::from_iter(places.into_iter().map(Cell::of));
        cells.sort_unstable();
        let count = |same: &[Cell]| (same[0], same.len().try_into().unwrap_or(u16::MAX));
        Headcount { tick, cells: cells.chunk_by(Cell::eq).map(count).collect() }
    }
}

/// The last headcount, and everyone who has landed since.
#[derive(Debug, Default)]
pub(super) struct Occupancy {
    counted: Tick,
    counts: FxHashMap<Cell, u32>,
    landed: VecDeque<(Tick, Cell)>,
}

impl Occupancy {
    pub fn count(&self, cell: Cell) -> u32 {
        self.counts.get(&cell).copied().unwrap_or(0)
    }

    pub fn add(&mut self, tick: Tick, place: Place) {
        *self.counts.entry(Cell::of(place)).or_default() += 1;
        self.landed.push_back((tick, Cell::of(place)));
        self.landed.drain(..self.landed.len().saturating_sub(MOST_REMEMBERED));
    }

    /// Says whether it was news.
    pub fn recount(&mut self, headcount: &Headcount) -> bool {
        if headcount.tick <= self.counted {
            return false;
        }
        self.counted = headcount.tick;
        self.landed.retain(|&(tick, _)| tick >= headcount.tick);
        self.counts.clear();
        self.counts.extend(headcount.cells.iter().map(|&(cell, count)| (cell, count.into())));
        self.landed.iter().for_each(|&(_, cell)| *self.counts.entry(cell).or_default() += 1);
        true
    }
}
