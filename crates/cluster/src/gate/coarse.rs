//! The coarse grid of the whole crowd, added up from each lot's census.

use std::collections::BTreeMap;

use quayside_wire::{Cell, GridShape};
use quayside_world::{Place, Tick};

use crate::audience::Tiling;
use crate::control::LotId;
use crate::message::{Census, Tally};

/// At this many to a frame, the whole grid takes at most 50 frames of the 60 that it may.
pub const CELLS_PER_FRAME: usize = 10;
const MOST_CELLS: usize = 50 * CELLS_PER_FRAME;
/// A lot that has sent no census for this many ticks has nobody in it, or no owner.
const CENSUS_LASTS: u64 = 45;

#[derive(Debug)]
pub struct Coarse {
    pub tiling: Tiling,
    lots: BTreeMap<LotId, Census>,
    cells: Vec<Cell>,
}

impl Coarse {
    pub fn new(venue_size: Place) -> Coarse {
        Coarse { tiling: Tiling::of(venue_size, MOST_CELLS), lots: BTreeMap::new(), cells: Vec::new() }
    }

    pub fn hear(&mut self, census: Census) {
        if census.coarse == self.tiling
            && self.lots.get(&census.lot).is_none_or(|held| held.tick < census.tick)
        {
            self.lots.insert(census.lot, census);
        }
    }

    pub fn add_up(&mut self, last_final: Tick) {
        self.lots.retain(|_, census| last_final.since(census.tick) <= CENSUS_LASTS);
        let mut sums = vec![Tally::default(); self.tiling.cells()];
        for tally in self.lots.values().flat_map(|census| census.tallies.iter()) {
            let Some(sum) = sums.get_mut(tally.cell as usize) else { continue };
            sum.bodies += tally.bodies;
            sum.flow = [sum.flow[0] + tally.flow[0], sum.flow[1] + tally.flow[1]];
        }
        self.cells = sums.into_iter().map(cell).collect();
    }

    pub fn shape(&self) -> GridShape {
        self.tiling.shape()
    }

    pub fn cells(&self) -> &[Cell] {
        &self.cells
    }
}

fn cell(sum: Tally) -> Cell {
    let mean = |flow: f32| (flow / sum.bodies.max(1) as f32 * Cell::FLOW_PER_METRE_A_SECOND).round() as i8;
    Cell {
        bodies: sum.bodies.try_into().unwrap_or(u16::MAX),
        east: mean(sum.flow[0]),
        north: mean(sum.flow[1]),
    }
}
