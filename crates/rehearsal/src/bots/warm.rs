//! Asking memory for many things at once.
//!
//! A thread's players do not fit its cache, and on a shared computer a miss takes 300 ns or more. One player
//! after another, the misses were most of what the bots cost. So whatever is done for a batch of players is
//! preceded by two quick passes that only ask: one for the players, and one for what they point to.

use std::ptr;

pub use quayside_cluster::warm::warm;

use super::player::Player;

/// Like [`warm`], for the item after `last` in its buffer, which is where the next will most likely go.
#[inline]
pub fn warm_after<T>(last: &T) {
    branches::prefetch_read_data::<u8, 1>(ptr::from_ref(last).wrapping_add(2).cast::<u8>().wrapping_sub(1));
}

/// Like [`warm`], for only the line in which `value` starts.
#[inline]
pub fn warm_line<T>(value: &T) {
    branches::prefetch_read_data::<T, 0>(value);
}

pub fn warm_players<'a>(
    players: impl Iterator<Item = &'a Player> + Clone,
    first: impl Fn(&Player),
    deeper: impl Fn(&Player),
) {
    players.clone().for_each(first);
    players.for_each(deeper);
}
