//! The last few seconds of the whole crowd, as it was coded for all players.

use std::sync::Arc;

use quayside_wire::{CodedTick, Fragment, SLICES};
use quayside_world::Tick;

/// Long enough for a key to reach a player who has little room for it.
const KEPT_TICKS: u64 = 5 * SLICES;

#[derive(Debug)]
pub struct PieceRing {
    ring: Vec<Option<(Tick, Arc<CodedTick>)>>,
    newest: Tick,
    mean_delta: f32,
    latecomers: u16,
}

impl Default for PieceRing {
    fn default() -> PieceRing {
        PieceRing { ring: vec![None; KEPT_TICKS as usize], newest: Tick(0), mean_delta: 0.0, latecomers: 0 }
    }
}

impl PieceRing {
    pub fn add(&mut self, coded: Arc<CodedTick>) {
        let tick = coded.tick();
        if self.newest.since(tick) >= KEPT_TICKS {
            return;
        }
        self.latecomers = self.latecomers.wrapping_add((tick < self.newest).into());
        self.newest = self.newest.max(tick);
        self.ring[(tick.0 % KEPT_TICKS) as usize] = Some((tick, coded));
        let last_period = (self.newest - (SLICES - 1)).through(self.newest).filter_map(|tick| self.get(tick));
        let deltas = last_period.map(CodedTick::usual_bytes);
        self.mean_delta =
            deltas.map(|bytes| bytes + Fragment::HEADER_BYTES).sum::<usize>() as f32 / SLICES as f32;
    }

    pub fn newest(&self) -> Tick {
        self.newest
    }

    /// It changes whenever a showing comes after a later one.
    pub fn latecomers(&self) -> u16 {
        self.latecomers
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
