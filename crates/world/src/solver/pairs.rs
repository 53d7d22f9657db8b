//! What the broad phase hands to the forces.

use fearless_simd::prelude::*;

use crate::lanes::WIDEST;

/// Pairs of slots, and the overlap of each at the start of the tick.
#[derive(Default)]
pub struct Pairs {
    pub len: usize,
    /// These three are longer than `len` by a whole vector or more. What is past it means nothing.
    pub a: Vec<u32>,
    pub b: Vec<u32>,
    pub depths: Vec<i32>,
}

impl Pairs {
    pub fn iter(&self) -> impl Iterator<Item = (u32, u32, i32)> {
        (0..self.len).map(|pair| (self.a[pair], self.b[pair], self.depths[pair]))
    }

    /// Moves those from `from` on that pass `test` ahead of the rest, and returns where they end.
    #[inline(always)]
    pub fn sift(&mut self, from: usize, test: impl Fn(usize, usize) -> bool) -> usize {
        let (a, b, mut end) = (&mut self.a[..self.len], &mut self.b[..self.len], from);
        for pair in from..a.len() {
            let passes = test(a[pair] as usize, b[pair] as usize);
            a.swap(end, pair);
            b.swap(end, pair);
            end += usize::from(passes);
        }
        end
    }

    /// Adds a pair for each lane that `meets`. `b` gives the second slots of some first ones.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, meets: S::mask32s, a: S::i32s, b: impl Fn(S::i32s) -> S::i32s) {
        self.make_room();
        let (a, lanes) = (a.compress(meets), self.len..self.len + S::i32s::LEN);
        a.bitcast::<S::u32s>().store_slice(&mut self.a[lanes.clone()]);
        b(a).bitcast::<S::u32s>().store_slice(&mut self.b[lanes]);
        self.len += meets.to_bitmask().count_ones() as usize;
    }

    /// Does not branch on `wanted`, which cannot be foreseen.
    #[inline(always)]
    pub fn add_if(&mut self, wanted: bool, a: u32, b: u32) {
        self.make_room();
        (self.a[self.len], self.b[self.len]) = (a, b);
        self.len += usize::from(wanted);
    }

    /// Sees to it that a vector which begins with the last pair holds only slots that there are.
    #[inline(always)]
    pub fn fill_vector(&mut self, lanes: usize) {
        self.a[self.len..self.len + lanes].fill(0);
        self.b[self.len..self.len + lanes].fill(0);
    }

    #[inline(always)]
    fn make_room(&mut self) {
        if self.a.len() < self.len + 2 * WIDEST {
            self.grow();
        }
    }

    #[cold]
    fn grow(&mut self) {
        let room = 2 * (self.len + WIDEST);
        self.a.resize(room, 0);
        self.b.resize(room, 0);
        self.depths.resize(room, 0);
    }
}
