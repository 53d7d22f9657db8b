//! How many bodies are in each square of 2 m, and at what heights.

use std::collections::VecDeque;
use std::iter::repeat;
use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Bounds, HEADROOM, Place, Tick};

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

/// A height, in quarters of a metre.
type Level = u16;

fn level(z: i32) -> Level {
    (z >> 14).clamp(0, Level::MAX.into()) as Level
}

/// Where the crowd was in one tick, before that tick's joins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Headcount {
    tick: Tick,
    /// Those with anyone in them, once for each level that anyone is at.
    cells: Vec<(Cell, u16)>,
    /// For each of those, the [squares](Cell::square) that they are in.
    #[serde(default)]
    squares: Vec<u16>,
    /// And that level.
    #[serde(default)]
    levels: Vec<Level>,
}

impl Headcount {
    /// Of a venue that has no floor over another.
    pub fn of(tick: Tick, places: impl IntoIterator<Item = Place>) -> Headcount {
        Headcount::on_floors(tick, places.into_iter().map(|place| (place, 0)))
    }

    /// Each place has the height of the feet there.
    pub fn on_floors(tick: Tick, places: impl IntoIterator<Item = (Place, i32)>) -> Headcount {
        let mut all =
            Vec::from_iter(places.into_iter().map(|(at, z)| ((Cell::of(at), level(z)), Cell::square(at))));
        all.sort_unstable_by_key(|&(key, _)| key);
        let count = |same: &[((Cell, Level), u16)]| {
            let ((cell, level), squares) = (same[0].0, same.iter().fold(0, |squares, it| squares | it.1));
            ((cell, same.len().try_into().unwrap_or(u16::MAX)), (squares, level))
        };
        let (cells, (squares, levels)) = all.chunk_by(|a, b| a.0 == b.0).map(count).unzip();
        Headcount { tick, cells, squares, levels }
    }
}

/// The last headcount, and everyone who has landed since.
#[derive(Debug, Default)]
pub(super) struct Occupancy {
    /// Without any, all who are in a cell share its ground, however steep that is.
    pub has_ceilings: bool,
    pub counted: Tick,
    tallies: Tallies,
    landed: VecDeque<(Tick, Place, i32)>,
}

#[derive(Debug, Default)]
struct Tallies {
    /// The lowest and the highest that anyone is at.
    levels: FxHashMap<Cell, [Level; 2]>,
    /// How many are there, and the squares that they take.
    counts: FxHashMap<(Cell, Level), (u32, u16)>,
}

impl Occupancy {
    /// Of those on the floor that is at `z`.
    pub fn count(&self, cell: Cell, z: i32) -> u32 {
        self.on_floor(cell, z).map(|(count, _)| count).sum()
    }

    /// Whether nobody is in its square of half a metre.
    pub fn is_clear(&self, place: Place, z: i32) -> bool {
        self.on_floor(Cell::of(place), z).all(|(_, squares)| squares & Cell::square(place) == 0)
    }

    /// Whether a body at one of these heights is counted on a floor at the other.
    pub fn is_one_floor(&self, z: i32, other: i32) -> bool {
        self.levels_about(z).contains(&level(other))
    }

    pub fn add(&mut self, tick: Tick, place: Place, z: i32) {
        self.tallies.add_one(place, z);
        self.landed.push_back((tick, place, z));
        self.landed.drain(..self.landed.len().saturating_sub(MOST_REMEMBERED));
    }

    /// Says whether it was news.
    pub fn recount(&mut self, headcount: &Headcount) -> bool {
        if headcount.tick <= self.counted {
            return false;
        }
        self.counted = headcount.tick;
        self.landed.retain(|&(tick, ..)| tick >= headcount.tick);
        let squares = headcount.squares.iter().copied().chain(repeat(u16::MAX));
        let levels = headcount.levels.iter().copied().chain(repeat(0));
        let cells = headcount.cells.iter().zip(squares.zip(levels));
        self.tallies.levels.clear();
        self.tallies.counts.clear();
        cells.for_each(|(&(cell, count), (squares, level))| self.tallies.add(cell, level, count, squares));
        self.landed.iter().for_each(|&(_, place, z)| self.tallies.add_one(place, z));
        true
    }

    fn on_floor(&self, cell: Cell, z: i32) -> impl Iterator<Item = (u32, u16)> {
        let (bottom, top) = self.levels_about(z).into_inner();
        let levels = self.tallies.levels.get(&cell).into_iter();
        let levels = levels.flat_map(move |&[lowest, highest]| bottom.max(lowest)..=top.min(highest));
        levels.filter_map(move |level| self.tallies.counts.get(&(cell, level)).copied())
    }

    /// Those at which nobody can be on a floor over or under the one at `z`.
    fn levels_about(&self, z: i32) -> RangeInclusive<Level> {
        let reach = if self.has_ceilings { level(HEADROOM) - 1 } else { Level::MAX };
        level(z).saturating_sub(reach)..=level(z).saturating_add(reach)
    }
}

impl Tallies {
    fn add_one(&mut self, place: Place, z: i32) {
        self.add(Cell::of(place), level(z), 1, Cell::square(place));
    }

    fn add(&mut self, cell: Cell, level: Level, count: u16, squares: u16) {
        let [lowest, highest] = self.levels.entry(cell).or_insert([level; 2]);
        (*lowest, *highest) = (level.min(*lowest), level.max(*highest));
        let tally = self.counts.entry((cell, level)).or_default();
        *tally = (tally.0.saturating_add(count.into()), tally.1 | squares);
    }
}
