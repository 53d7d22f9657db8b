//! What a search of an index has found, and cutting that down to the nearest.

use fearless_simd::prelude::*;
use quayside_wire::Record;

/// The most lanes that any processor's vectors have. Arrays are this much longer than what they hold, so
/// that a whole vector can be read or written at any place in them.
pub const SPARE_LANES: usize = 16;
/// With no more than this many too many, the farthest are dropped one by one. Otherwise by halves.
const FEW_TOO_MANY: usize = 6;

/// Bodies by their position in a spatial index, in its order. It is used again for each search.
#[derive(Debug, Default)]
pub struct Neighbours {
    indices: Vec<u32>,
    /// Of their distances. At least a vector of infinities follows the last.
    squares: Vec<f32>,
    count: usize,
}

impl Neighbours {
    pub fn indices(&self) -> &[u32] {
        &self.indices[..self.count]
    }

    /// Forgets what it holds, and makes room for `most`.
    #[inline(always)]
    pub fn begin(&mut self, most: usize) {
        if self.indices.len() < most + SPARE_LANES {
            self.indices.resize(most + SPARE_LANES, 0);
            self.squares.resize(most + SPARE_LANES, 0.0);
        }
        self.count = 0;
    }

    /// Every SIMD lane is written, and the length advances only for those that are kept. A branch here would be
    /// mispredicted half of the time.
    #[inline(always)]
    pub fn add<S: Simd>(&mut self, indices: S::u32s, squares: S::f32s, wanted: S::mask32s) {
        let lanes = self.count..self.count + S::f32s::LEN;
        indices.compress(wanted).store_slice(&mut self.indices[lanes.clone()]);
        squares.compress(wanted).store_slice(&mut self.squares[lanes]);
        self.count += wanted.to_bitmask().count_ones() as usize;
    }

    #[inline(always)]
    pub fn end(&mut self) {
        self.squares[self.count..][..SPARE_LANES].fill(f32::INFINITY);
    }

    /// The square of the distance to the last of the nearest `count`, of which it holds at least as many.
    /// None of them is farther than `limit`.
    #[inline(always)]
    pub fn edge<S: Simd>(&self, simd: S, count: usize, limit: f32) -> f32 {
        let (mut too_near, mut edge, mut nearer) = (0.0, limit.next_up(), self.count);
        while nearer > count + FEW_TOO_MANY {
            // In an even crowd the count grows with the square. The clamp is for uneven ones.
            let share = ((count + FEW_TOO_MANY / 2) as f32 / nearer as f32).min(0.95);
            let trial = (edge * share).max(too_near + (edge - too_near) / 4.0);
            if trial <= too_near || trial >= edge {
                break;
            }
            match self.nearer_than(simd, trial) {
                (enough, _) if enough >= count => (edge, nearer) = (trial, enough),
                _ => too_near = trial,
            }
        }
        loop {
            match self.nearer_than(simd, edge) {
                (few, _) if few < count => return edge,
                (enough, farthest) if enough == count => return farthest,
                (_, farthest) => edge = farthest,
            }
        }
    }

    /// How many are nearer than `edge`, and the farthest of them.
    #[inline(always)]
    fn nearer_than<S: Simd>(&self, simd: S, edge: f32) -> (usize, f32) {
        // Squares are not negative, so their bits are in the same order, and those compare sooner.
        let (edge, zero) = (S::i32s::splat(simd, edge.to_bits() as i32), S::i32s::splat(simd, 0));
        let (mut count, mut farthest) = (0, zero);
        for first in (0..self.count).step_by(S::f32s::LEN) {
            let squares: S::i32s =
                S::f32s::from_slice(simd, &self.squares[first..][..S::f32s::LEN]).bitcast();
            let nearer = squares.simd_lt(edge);
            count += nearer.to_bitmask().count_ones() as usize;
            farthest = farthest.max(nearer.select(squares, zero));
        }
        (count, f32::from_bits(farthest.reduce_max() as u32))
    }

    /// Keeps those that are no farther than `edge`, but for one.
    #[inline(always)]
    pub fn keep_within<S: Simd>(&mut self, simd: S, edge: f32, but_for: u32) {
        for first in (0..std::mem::take(&mut self.count)).step_by(S::f32s::LEN) {
            let indices = S::u32s::from_slice(simd, &self.indices[first..][..S::f32s::LEN]);
            let squares = S::f32s::from_slice(simd, &self.squares[first..][..S::f32s::LEN]);
            self.add::<S>(indices, squares, squares.simd_le(edge) & !indices.simd_eq(but_for));
        }
    }

    /// Keeps those that are `wanted`, by index and by the square of their distance.
    pub fn retain(&mut self, mut wanted: impl FnMut(u32, f32) -> bool) {
        for nth in 0..std::mem::take(&mut self.count) {
            let (index, square) = (self.indices[nth], self.squares[nth]);
            (self.indices[self.count], self.squares[self.count]) = (index, square);
            self.count += usize::from(wanted(index, square));
        }
        self.end();
    }

    /// Of those who are just at the `edge`, keeps those with the lowest ids that make up `count`. An index's own order would not do:
    /// it differs from gate to gate, and two copies of a final scene must be the same.
    #[cold]
    pub fn break_ties(&mut self, count: usize, edge: f32, records: &[Record]) {
        let found = || self.indices().iter().zip(&self.squares);
        let nearer = found().filter(|&(_, &square)| square < edge).count();
        let mut ties = Vec::from_iter(
            found().filter(|&(_, &square)| square == edge).map(|(&at, _)| records[at as usize].body()),
        );
        ties.sort_unstable();
        ties.truncate(count.saturating_sub(nearer));
        self.retain(|at, square| {
            square < edge || (square == edge && ties.binary_search(&records[at as usize].body()).is_ok())
        });
    }
}
