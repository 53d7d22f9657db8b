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

    /// A bit for the one of its cell's 16 squares of half a metre that holds a place.
    fn square(place: Place) -> u16 {
        let [column, row] = [place.x, place.y].map(|at| at >> (Cell::SHIFT - 2) & 3);
        1 << (4 * row + column)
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
    /// For each of those, the [squares](Cell::square) that they are in.
    #[serde(default)]
    squares: Vec<u16>,
}

impl Headcount {
    pub fn of(tick: Tick, places: impl IntoIterator<Item = Place>) -> Headcount {
        let mut all = Vec::from_iter(places.into_iter().map(|it| (Cell::of(it), Cell::square(it))));
        all.sort_unstable_by_key(|&(cell, _)| cell);
        let count = |same: &[(Cell, u16)]| {
            let squares = same.iter().fold(0, |squares, it| squares | it.1);
            ((same[0].0, same.len().try_into().unwrap_or(u16::MAX)), squares)
        };
        let (cells, squares) = all.chunk_by(|a, b| a.0 == b.0).map(count).unzip();
        Headcount { tick, cells, squares }
    }
}

/// The last headcount, and everyone who has landed since.
#[derive(Debug, Default)]
pub(super) struct Occupancy {
    counted: Tick,
    /// With the squares that are taken.
    counts: FxHashMap<Cell, (u32, u16)>,
    landed: VecDeque<(Tick, Place)>,
}

impl Occupancy {
    pub fn count(&self, cell: Cell) -> u32 {
        self.counts.get(&cell).map_or(0, |&(count, _)| count)
    }

    /// Whether nobody is in its square of half a metre.
    pub fn is_clear(&self, place: Place) -> bool {
        self.counts.get(&Cell::of(place)).is_none_or(|&(_, squares)| squares & Cell::square(place) == 0)
    }

    pub fn add(&mut self, tick: Tick, place: Place) {
        count_one(&mut self.counts, place);
        self.landed.push_back((tick, place));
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
        let squares = headcount.squares.iter().copied().chain(std::iter::repeat(u16::MAX));
        let cells = headcount.cells.iter().zip(squares);
        self.counts.extend(cells.map(|(&(cell, count), squares)| (cell, (count.into(), squares))));
        self.landed.iter().for_each(|&(_, place)| count_one(&mut self.counts, place));
        true
    }
}

fn count_one(counts: &mut FxHashMap<Cell, (u32, u16)>, place: Place) {
    let (count, squares) = counts.entry(Cell::of(place)).or_default();
    (*count, *squares) = (*count + 1, *squares | Cell::square(place));
}
