//! What is made of a final tick once frontends have it: the whole crowd's code, and the coarse grid. No tick waits for either.

use std::collections::BTreeMap;
use std::sync::Arc;

use quayside_wire::{CodedTick, CrowdEncoder, SAMPLE_EVERY, SLICES};
use quayside_world::{Place, Tick};

use super::coarse::{CoarseGrid, is_all_owed};
use super::finals::FinalView;
use super::snapshots::Snapshot;

const GRID_EVERY_TICKS: u64 = 15;
/// After so many more ticks of a lane, the one that they wait for would be a whole period late, and is given up.
const PATIENCE: u8 = (SLICES / SAMPLE_EVERY) as u8;

#[derive(Debug)]
pub struct Uncoded {
    pub(super) view: Arc<FinalView>,
    pub(super) venue_size: Place,
}

#[derive(Debug, Default)]
pub struct Coder {
    encoder: CrowdEncoder,
    lanes: [Lane; SAMPLE_EVERY as usize],
    /// The last few that were published. What frontends have needed of them, they will need of the next.
    recent: [Option<Arc<CodedTick>>; 3],
    newest: Arc<FinalView>,
    next_grid: Tick,
}

/// Every tenth tick. A showing is made from ticks of its own lane, so one that is missing holds up no other lane.
#[derive(Debug, Default)]
struct Lane {
    /// The last that the encoder has had in its turn.
    encoded: Option<Tick>,
    waiting: BTreeMap<Tick, Arc<FinalView>>,
    /// How many have come since the last that some were waiting for.
    waited: u8,
}

impl Lane {
    fn add(&mut self, view: Arc<FinalView>) {
        match self.waiting.last_key_value() {
            None => self.waited = 1,
            Some((&last, _)) => self.waited = if view.tick < last { 0 } else { self.waited + 1 },
        }
        self.waiting.insert(view.tick, view);
    }

    fn next(&mut self) -> Option<Arc<FinalView>> {
        let first = self.waiting.first_entry()?;
        let is_its_turn = self.encoded.is_none_or(|last| last + SAMPLE_EVERY == *first.key());
        (is_its_turn || self.waited >= PATIENCE).then(|| {
            self.encoded = Some(*first.key());
            first.remove()
        })
    }
}

impl Coder {
    /// Ticks may be left out, and come late. So showings are published out of order, though each slice's are in order.
    pub fn code(&mut self, Uncoded { view, venue_size }: Uncoded, mut publish: impl FnMut(Snapshot)) {
        let lane = &mut self.lanes[(view.tick.0 % SAMPLE_EVERY) as usize];
        if Some(view.tick) <= lane.encoded {
            return self.encoder.mend(view.tick, view.everyone.index.records().iter());
        }
        lane.add(view.clone());
        while let Some(next) = lane.next() {
            if let Some(pieces) = self.encoder.encode(next.tick, next.everyone.index.records().iter()) {
                self.recent.iter().flatten().for_each(|earlier| pieces.prepare_like(earlier));
                self.recent.rotate_right(1);
                publish(Snapshot::Pieces(self.recent[0].insert(Arc::new(pieces)).clone()));
            }
        }
        if view.tick > self.newest.tick {
            let before = std::mem::replace(&mut self.newest, view.clone());
            let is_due = view.tick >= self.next_grid || is_all_owed(&before) != is_all_owed(&view);
            if is_due && before.tick.next() == view.tick {
                self.next_grid = view.tick + GRID_EVERY_TICKS;
                publish(Snapshot::Grid(Arc::new(CoarseGrid::of(venue_size, &before, &view))));
            }
        }
    }
}
