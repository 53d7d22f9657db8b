//! Asks for memory before it is needed. Bodies come in order of id and are worked on in order of place,
//! so in a crowd that outgrows the cache each would be a wait.

/// How many turns of a loop ahead to ask.
pub const AHEAD: usize = 16;

/// Starts to load the first and the last cache line of `items[index]`. Any index will do.
#[inline(always)]
pub fn soon<T>(items: &[T], index: usize) {
    let first = items.as_ptr().wrapping_add(index).cast::<u8>();
    branches::prefetch_read_data::<u8, 0>(first);
    if !size_of::<T>().is_power_of_two() {
        branches::prefetch_read_data::<u8, 0>(first.wrapping_add(size_of::<T>() - 1));
    }
}
