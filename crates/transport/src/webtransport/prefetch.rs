//! Asks memory for a connection's state before it is needed.
//!
//! Between two packets of one connection, a thousand others push it out of the cache. Nothing here reads through
//! an address: a wrong one only wastes time.

use std::ptr;

const CACHE_LINE: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Region {
    address: usize,
    bytes: usize,
}

impl Region {
    pub fn of<T: ?Sized>(value: &T) -> Region {
        Region { address: ptr::from_ref(value).addr(), bytes: size_of_val(value) }
    }

    pub fn halves(self) -> [Region; 2] {
        let bytes = self.bytes / 2;
        [Region { bytes, ..self }, Region { address: self.address + bytes, bytes: self.bytes - bytes }]
    }

    /// Starts to bring it into the cache, and does not wait.
    #[inline]
    pub fn prefetch(self) {
        for line in (self.address & !(CACHE_LINE - 1)..self.address + self.bytes).step_by(CACHE_LINE) {
            branches::prefetch_read_data::<u8, 1>(ptr::without_provenance(line));
        }
    }
}
