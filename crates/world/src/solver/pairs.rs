//! What the broad phase hands to the forces.

use super::LANES;

/// Pairs of slots, and the overlap of each at the start of the tick.
#[derive(Default)]
pub struct Pairs {
    pub len: usize,
    /// These three are longer than `len` by a whole batch or more. What is past it means nothing.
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

    /// Adds `a` paired with each of the first `count` of `others`.
    #[inline(always)]
    pub fn add(&mut self, a: u32, others: [u32; LANES], count: usize) {
        if self.a.len() < self.len + 2 * LANES {
            self.grow();
        }
        self.a[self.len..self.len + LANES].fill(a);
        self.b[self.len..self.len + LANES].copy_from_slice(&others);
        self.len += count;
    }

    #[cold]
    fn grow(&mut self) {
        let room = 2 * (self.len + LANES);
        self.a.resize(room, 0);
        self.b.resize(room, 0);
        self.depths.resize(room, 0);
    }
}
