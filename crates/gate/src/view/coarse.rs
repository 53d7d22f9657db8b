//! The coarse grid: how many stand in each square of the venue, and which way they are going.

use quayside_wire::{Cell, GridShape, MOST_OWED, Record, STEPS_PER_METRE, TICK, View};
use quayside_world::Place;

use super::finals::FinalView;

/// At this many to a frame, the whole grid takes 34 frames of the 60 that it may. The rest is for a gate that stalls, and a lost run.
pub const CELLS_PER_FRAME: usize = 5;
const MOST_CELLS: usize = 168;

#[derive(Debug, Default)]
pub struct CoarseGrid {
    pub shape: GridShape,
    pub cells: Vec<Cell>,
    /// There is nobody beyond those whom each player is owed by number.
    pub is_all_owed: bool,
}

#[derive(Clone, Copy, Default)]
struct Sum {
    bodies: u32,
    /// Of how far they have moved in a tick, in a view's steps.
    moved: [i64; 2],
}

impl CoarseGrid {
    /// `before` is the tick before `view`. A body that has just changed lots counts as standing still.
    pub fn of(venue_size: Place, before: &FinalView, view: &FinalView) -> CoarseGrid {
        let shape = finest_shape(venue_size);
        let along = |steps: u32, count: u16| {
            (steps / STEPS_PER_METRE / u32::from(shape.cell_metres)).min(u32::from(count) - 1) as usize
        };
        let mut sums = vec![Sum::default(); shape.cells()];
        for (nth, records) in view.everyone.scenes().iter().enumerate() {
            let mut earlier =
                before.everyone.scenes().get(nth).into_iter().flat_map(|it| it.iter()).peekable();
            for record in records.iter() {
                while earlier.next_if(|old| old.body() < record.body()).is_some() {}
                let at @ [x, y] = record.at();
                let from = earlier.next_if(|old| old.body() == record.body()).map_or(at, Record::at);
                let sum =
                    &mut sums[along(y, shape.rows) * usize::from(shape.columns) + along(x, shape.columns)];
                sum.bodies += 1;
                (0..2).for_each(|axis| sum.moved[axis] += i64::from(at[axis]) - i64::from(from[axis]));
            }
        }
        CoarseGrid { shape, cells: sums.into_iter().map(cell).collect(), is_all_owed: is_all_owed(view) }
    }
}

pub fn is_all_owed(view: &FinalView) -> bool {
    view.everyone.index.records().len() <= MOST_OWED + 1
}

fn finest_shape(venue_size: Place) -> GridShape {
    let [width, depth] = View::steps(venue_size);
    let with = |cell_metres: u16| {
        let count = |steps: u32| steps.div_ceil(u32::from(cell_metres) * STEPS_PER_METRE).max(1) as u16;
        GridShape { cell_metres, columns: count(width), rows: count(depth) }
    };
    (1..=u16::MAX).map(with).find(|shape| shape.cells() <= MOST_CELLS).expect("one cell covers any venue")
}

fn cell(sum: Sum) -> Cell {
    let [east, north] = sum.moved.map(|steps| {
        let metres = steps as f32 / sum.bodies.max(1) as f32 / STEPS_PER_METRE as f32;
        (metres / TICK.as_secs_f32() * Cell::FLOW_PER_METRE_A_SECOND).round() as i8
    });
    Cell { bodies: sum.bodies.try_into().unwrap_or(u16::MAX), east, north }
}
