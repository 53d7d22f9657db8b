//! Asking memory for many things at once.
//!
//! Inputs come in no order of body, and neither a gate's players nor a shard's accounts fit the cache. So a
//! batch is preceded by a quick pass that only asks for what it will need, and the misses overlap.

use std::ptr;

const CACHE_LINE: usize = 64;

/// Starts to bring `value` into the cache, and does not wait.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_first(value, size_of_val(value));
}

/// The same for only its first `bytes`.
#[inline]
pub fn prefetch_first<T: ?Sized>(value: &T, bytes: usize) {
    let start = ptr::from_ref(value).cast::<u8>();
    for offset in (0..start.addr() % CACHE_LINE + bytes).step_by(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 1>(start.wrapping_add(offset));
    }
}
