//! Asks memory for what is about to be read. Between two frames of one player, all that is theirs leaves the core's cache.

const CACHE_LINE: usize = 64;

/// Starts to bring it into the cache, and does not wait.
#[inline(always)]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(value, size_of_val(value));
}

/// The same for so many bytes from its start.
#[inline(always)]
pub fn prefetch_bytes<T: ?Sized>(value: &T, bytes: usize) {
    let start = std::ptr::from_ref(value).addr();
    // A row starts a line, and the loop then has a known length.
    let before = if align_of_val(value) >= CACHE_LINE { 0 } else { start % CACHE_LINE };
    for nth in 0..(before + bytes).div_ceil(CACHE_LINE) {
        branches::prefetch_read_data::<u8, 0>(std::ptr::without_provenance(
            start - before + nth * CACHE_LINE,
        ));
    }
}
