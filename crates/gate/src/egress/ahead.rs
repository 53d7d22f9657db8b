//! Asks memory for what the next frames of a round will read. Between two frames of one player, all that is theirs
//! leaves the core's cache, and a tick's indexes have never been in it.

use quayside_world::Tick;

use crate::players::Players;
use crate::view::SpatialIndex;

/// Each step reads only what the step before asked for, a frame earlier. `next` is a place in the order of frames.
/// A frame asks for the runs of its later searches itself, as a processor that asks for too much at once has to wait.
#[inline]
pub fn look_ahead(players: &Players, next: usize, indexes: [&SpatialIndex; 3], tick: Tick) {
    players.prefetch_in_order(next + 2);
    players.prefetch_history(next + 1, tick);
    if let Some(row) = players.in_order(next + 1) {
        row.viewer.iter().for_each(|viewer| viewer.prefetch());
        for (range, index) in [row.sight.near, row.sight.far, row.sight.finals].into_iter().zip(indexes) {
            range.at.into_iter().for_each(|at| index.prefetch_starts(at, range.reach));
        }
    }
    if let Some(row) = players.in_order(next) {
        row.viewer.iter().for_each(|viewer| viewer.prefetch_queues());
        row.sight.near.prefetch(indexes[0]);
    }
}
