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

    /// What lies before a `part` of it, and after.
    pub fn around(self, part: Region) -> [Region; 2] {
        let (end, after) = (self.address + self.bytes, part.address + part.bytes);
        [Region { bytes: part.address - self.address, ..self }, Region { address: after, bytes: end - after }]
    }

    /// Its first byte and its last. It is on their two pages, unless it is larger than one.
    pub fn ends(self) -> [Region; 2] {
        [self.address, self.address + self.bytes - 1].map(|address| Region { address, bytes: 1 })
    }

    /// Starts to bring it into the nearest cache, and does not wait.
    #[inline]
    pub fn prefetch(self) {
        for line in (self.address & !(CACHE_LINE - 1)..self.address + self.bytes).step_by(CACHE_LINE) {
            branches::prefetch_read_data::<u8, 0>(ptr::without_provenance(line));
        }
    }
}
