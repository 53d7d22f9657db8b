//! Asks memory for what the next frames of a round will read. Between two frames of one player, all that is theirs
//! leaves the core's cache, and a tick's indexes have never been in it.

use quayside_world::Tick;

use crate::players::Players;
use crate::view::SpatialIndex;

/// How far a round has got through each index.
#[derive(Clone, Copy, Debug, Default)]
pub struct LookAhead {
    asked: [usize; 3],
}

impl LookAhead {
    /// Each step reads only what the step before asked for, a frame earlier. `next` is a place in the order of frames.
    #[inline]
    pub fn step(&mut self, players: &Players, next: usize, indexes: [&SpatialIndex; 3], tick: Tick) {
        players.prefetch_in_order(next + 2);
        players.prefetch_history(next + 1, tick);
        if let Some(row) = players.in_order(next + 1) {
            row.viewer.iter().for_each(|viewer| viewer.prefetch());
            let ranges = [row.sight.near, row.sight.far, row.sight.finals];
            for nth in 0..indexes.len() {
                if let Some([_, y]) = ranges[nth].at {
                    indexes[nth].prefetch_through(y + ranges[nth].reach as u32, &mut self.asked[nth]);
                }
            }
        }
        if let Some(viewer) = players.in_order(next).and_then(|row| row.viewer.as_deref()) {
            viewer.prefetch_queues();
        }
    }
}
