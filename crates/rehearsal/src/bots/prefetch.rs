//! Prefetching.
//!
//! A thread's players do not fit its cache, and on a shared computer a miss takes 300 ns or more. With players
//! handled one after another, misses were most of what the bots cost. So they are handled in batches, and while one
//! is worked on, the next ones are prefetched, and then what those point to.

use std::ptr;

pub use quayside_cluster::prefetch::prefetch;

use super::player::Player;

/// Like [`prefetch`], for the item after `last` in its buffer, which is where the next will most likely go.
#[inline]
pub fn prefetch_after<T>(last: &T) {
    branches::prefetch_read_data::<u8, 1>(ptr::from_ref(last).wrapping_add(2).cast::<u8>().wrapping_sub(1));
}

/// Like [`prefetch`], for only the line in which `value` starts.
#[inline]
pub fn prefetch_line<T>(value: &T) {
    branches::prefetch_read_data::<T, 0>(value);
}

/// Call it before the work on the `nth` of a batch, which `player` finds. `first` prefetches a player who is some way
/// ahead, and `deeper` what a nearer one points to. A read of main memory takes as long as the work on `AHEAD`
/// players.
#[inline]
pub fn prefetch_ahead<'a, const AHEAD: usize>(
    nth: usize,
    player: impl Fn(usize) -> Option<&'a Player>,
    first: impl Fn(&Player),
    deeper: impl Fn(&Player),
) {
    let from = |ahead| if nth == 0 { 0 } else { nth + ahead };
    (from(2 * AHEAD)..nth + 2 * AHEAD + 1).filter_map(&player).for_each(first);
    (from(AHEAD)..nth + AHEAD + 1).filter_map(&player).for_each(deeper);
}
