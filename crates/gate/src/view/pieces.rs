//! The last few seconds of the whole crowd, as it was coded for all players.

use std::sync::Arc;

use quayside_wire::{Code, CodedTick, Fragment, SLICES};
use quayside_world::Tick;

/// Long enough for a key to reach a player who has little room for it.
const KEPT_TICKS: u64 = 5 * SLICES;

#[derive(Debug)]
pub struct PieceRing {
    ring: Vec<Option<(Tick, Arc<CodedTick>)>>,
    newest: Tick,
    mean_delta: f32,
}

impl Default for PieceRing {
    fn default() -> PieceRing {
        PieceRing { ring: vec![None; KEPT_TICKS as usize], newest: Tick(0), mean_delta: 0.0 }
    }
}

impl PieceRing {
    pub fn add(&mut self, coded: Arc<CodedTick>) {
        self.newest = coded.tick();
        self.ring[(self.newest.0 % KEPT_TICKS) as usize] = Some((self.newest, coded));
        let last_period = (self.newest - (SLICES - 1)).through(self.newest).filter_map(|tick| self.get(tick));
        // Districts are held to the same size.
        let deltas = last_period.map(|coded| coded.district(0).bytes(Code::Usual).len());
        self.mean_delta =
            deltas.map(|bytes| bytes + 2 * Fragment::HEADER_BYTES).sum::<usize>() as f32 / SLICES as f32;
    }

    pub fn newest(&self) -> Tick {
        self.newest
    }

    #[inline]
    pub fn get(&self, tick: Tick) -> Option<&CodedTick> {
        let (held, coded) = self.ring[(tick.0 % KEPT_TICKS) as usize].as_ref()?;
        (*held == tick && self.newest.since(tick) < KEPT_TICKS).then_some(coded)
    }

    /// What it has lately taken, in bytes a tick, to follow every slice.
    pub fn mean_delta(&self) -> f32 {
        self.mean_delta
    }
}
