//! Asking memory for many things at once.
//!
//! Inputs come in no order of body, and neither a gate's players nor a shard's accounts fit the cache. So a
//! batch is preceded by a quick pass that only asks for what it will need, and the misses overlap.

use std::ptr;

const CACHE_LINE: usize = 64;

/// Starts to bring `value` into the cache, and does not wait.
#[inline]
pub fn warm<T: ?Sized>(value: &T) {
    let start = ptr::from_ref(value).cast::<u8>();
    for offset in (0..start.addr() % CACHE_LINE + size_of_val(value)).step_by(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 1>(start.wrapping_add(offset));
    }
}

/// The same for the start of a buffer, even an empty one, which is where its next item will go.
#[inline]
pub fn warm_start<T>(buffer: &[T]) {
    branches::prefetch_read_data::<u8, 1>(buffer.as_ptr().cast());
}
