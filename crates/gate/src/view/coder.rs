//! What is made of a final tick once frontends have it: the whole crowd's code, and the coarse grid. No tick waits for either.

use std::sync::Arc;

use quayside_wire::CrowdEncoder;
use quayside_world::{Place, Tick};

use super::coarse::CoarseGrid;
use super::finals::FinalView;
use super::snapshots::Snapshot;

const GRID_EVERY_TICKS: u64 = 15;

#[derive(Debug)]
pub struct Uncoded {
    pub(super) view: Arc<FinalView>,
    pub(super) venue_size: Place,
}

#[derive(Debug, Default)]
pub struct Coder {
    encoder: CrowdEncoder,
    newest: Arc<FinalView>,
    next_grid: Tick,
}

impl Coder {
    /// Ticks may be left out, and come late.
    pub fn code(&mut self, Uncoded { view, venue_size }: Uncoded, mut publish: impl FnMut(Snapshot)) {
        let everyone = view.everyone.index.records().iter();
        if view.tick <= self.newest.tick {
            return self.encoder.mend(view.tick, everyone);
        }
        if let Some(pieces) = self.encoder.encode(view.tick, everyone) {
            publish(Snapshot::Pieces(Arc::new(pieces)));
        }
        let before = std::mem::replace(&mut self.newest, view.clone());
        if view.tick >= self.next_grid && before.tick.next() == view.tick {
            self.next_grid = view.tick + GRID_EVERY_TICKS;
            publish(Snapshot::Grid(Arc::new(CoarseGrid::of(venue_size, &before, &view))));
        }
    }
}
