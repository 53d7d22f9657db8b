//! Asking memory for many things at once.
//!
//! A thread's players do not fit its cache, and on a shared computer a miss takes 300 ns or more. One player
//! after another, the misses were most of what the bots cost. So whatever is done for a batch of players is
//! preceded by two quick passes that only ask: one for the players, and one for what they point to.

use std::ptr;

use super::player::Player;

const CACHE_LINE: usize = 64;

/// Starts to bring `value` into the cache, and does not wait.
#[inline]
pub fn warm<T: ?Sized>(value: &T) {
    let start = ptr::from_ref(value).cast::<u8>();
    for offset in (0..start.addr() % CACHE_LINE + size_of_val(value)).step_by(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 1>(start.wrapping_add(offset));
    }
}

/// The same for the item after `last` in its buffer, which is where the next will most likely go.
#[inline]
pub fn warm_after<T>(last: &T) {
    branches::prefetch_read_data::<u8, 1>(ptr::from_ref(last).wrapping_add(2).cast::<u8>().wrapping_sub(1));
}

pub fn warm_players<'a>(players: impl Iterator<Item = &'a Player> + Clone, deeper: impl Fn(&Player)) {
    players.clone().for_each(warm);
    players.for_each(deeper);
}
