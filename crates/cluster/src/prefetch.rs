//! Asking memory for many things at once.
//!
//! Inputs come in no order of body, and a shard's accounts do not fit the cache. So a
//! batch is preceded by a quick pass that only asks for what it will need, and the misses overlap.

use std::ptr;

const CACHE_LINE: usize = 64;

/// Starts to bring `value` into the cache, and does not wait.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    let start = ptr::from_ref(value).cast::<u8>();
    for offset in (0..start.addr() % CACHE_LINE + size_of_val(value)).step_by(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 1>(start.wrapping_add(offset));
    }
}
