//! SIMD helpers. Bodies and pairs are kept as records, and worked on as columns: one vector for each field, with one
//! record in each lane.
//!
//! These use loops where `array::map` would read better. That is not inlined, and would lose the instructions that
//! were picked at run time.

use bytemuck::Pod;
use fearless_simd::{i32x8, prelude::*};

/// The most lanes that a vector has on any processor.
pub const WIDEST: usize = 16;

/// The columns of as many `records` as there are lanes. Each has `N` words, and `N` is a power of two.
#[inline(always)]
pub fn load<S: Simd, T: Pod, const N: usize>(simd: S, records: &[T]) -> [S::i32s; N] {
    let words: &[i32] = bytemuck::cast_slice(&records[..S::i32s::LEN]);
    let mut vectors = [S::i32s::splat(simd, 0); N];
    for (vector, words) in vectors.iter_mut().zip(words.chunks_exact(S::i32s::LEN)) {
        *vector = S::i32s::from_slice(simd, words);
    }
    to_columns::<S, N>(vectors)
}

/// The reverse of [`load`].
#[inline(always)]
pub fn store<S: Simd, T: Pod, const N: usize>(columns: [S::i32s; N], records: &mut [T]) {
    let words: &mut [i32] = bytemuck::cast_slice_mut(&mut records[..S::i32s::LEN]);
    for (vector, words) in to_records::<S, N>(columns).iter().zip(words.chunks_exact_mut(S::i32s::LEN)) {
        vector.store_slice(words);
    }
}

/// The columns of records of eight words that lie anywhere. `record` gives the one for a lane.
#[inline(always)]
pub fn gather<S: Simd>(simd: S, record: impl Fn(usize) -> i32x8<S>) -> [S::i32s; 8] {
    let mut vectors = [S::i32s::splat(simd, 0); 8];
    for (nth, vector) in vectors.iter_mut().enumerate() {
        let (lane, word) = (nth * S::i32s::LEN / 8, nth * S::i32s::LEN % 8);
        *vector = match S::i32s::LEN {
            WIDEST => S::i32s::from_slice(simd, record(lane).combine(record(lane + 1)).as_slice()),
            len => S::i32s::from_slice(simd, &record(lane).as_slice()[word..word + len]),
        };
    }
    to_columns::<S, 8>(vectors)
}

/// Each perfect unshuffle sorts the words by one more bit of their field's number.
#[inline(always)]
fn to_columns<S: Simd, const N: usize>(mut vectors: [S::i32s; N]) -> [S::i32s; N] {
    for _ in 0..N.ilog2() {
        let before = vectors;
        for nth in 0..N / 2 {
            (vectors[nth], vectors[nth + N / 2]) = before[2 * nth].deinterleave(before[2 * nth + 1]);
        }
    }
    vectors
}

#[inline(always)]
fn to_records<S: Simd, const N: usize>(mut vectors: [S::i32s; N]) -> [S::i32s; N] {
    for _ in 0..N.ilog2() {
        let before = vectors;
        for nth in 0..N / 2 {
            (vectors[2 * nth], vectors[2 * nth + 1]) = before[nth].interleave(before[nth + N / 2]);
        }
    }
    vectors
}

/// One vector's worth of a column.
#[inline(always)]
pub fn at<S: Simd>(simd: S, column: &[i32], start: usize) -> S::i32s {
    S::i32s::from_slice(simd, &column[start..start + S::i32s::LEN])
}

/// `first` in the first lane, and one more in each after it.
#[inline(always)]
pub fn counting<S: Simd>(simd: S, first: usize) -> S::i32s {
    at(simd, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15], 0) + first as i32
}

/// The lanes in which a mask is set.
#[inline(always)]
pub fn set_in<S: Simd>(mask: S::mask32s) -> impl Iterator<Item = usize> {
    let mut bits = mask.to_bitmask();
    std::iter::from_fn(move || {
        let lane = (bits != 0).then_some(bits.trailing_zeros() as usize % S::i32s::LEN);
        bits &= bits.wrapping_sub(1);
        lane
    })
}

/// Kept between 0 and 1.
#[inline(always)]
pub fn share<S: Simd>(of: S::f32s) -> S::f32s {
    of.max(0.0).min(1.0)
}

/// The unit vectors at angles in 256ths of a turn. Taylor's series, from the nearest axis, is quicker here than a table.
#[inline(always)]
pub fn direction<S: Simd>(angle: S::i32s) -> [S::f32s; 2] {
    let quarters = (angle + 32) >> 6;
    let x = (angle - (quarters << 6)).to_float::<S::f32s>() * (std::f32::consts::TAU / 256.0);
    let xx = x * x;
    let sine = (((xx * (-1.0 / 5040.0) + 1.0 / 120.0) * xx - 1.0 / 6.0) * xx + 1.0) * x;
    let cosine = (((xx * (1.0 / 40320.0) - 1.0 / 720.0) * xx + 1.0 / 24.0) * xx - 0.5) * xx + 1.0;
    let (ahead, unturned) = ((quarters & 2).simd_eq(0), (quarters & 1).simd_eq(0));
    let (east, north) = (unturned.select(cosine, -sine), unturned.select(sine, cosine));
    [ahead.select(east, -east), ahead.select(north, -north)]
}

/// One in each lane.
#[derive(Clone, Copy)]
pub struct Vector<S: Simd>(pub S::f32s, pub S::f32s, pub S::f32s);

impl<S: Simd> Vector<S> {
    #[inline(always)]
    pub fn scaled([x, y, z]: [S::i32s; 3], by: f32) -> Self {
        Vector(x.to_float::<S::f32s>() * by, y.to_float::<S::f32s>() * by, z.to_float::<S::f32s>() * by)
    }

    #[inline(always)]
    pub fn dot(self, other: Self) -> S::f32s {
        self.0 * other.0 + self.1 * other.1 + self.2 * other.2
    }

    #[inline(always)]
    pub fn times(self, by: S::f32s) -> Self {
        Vector(self.0 * by, self.1 * by, self.2 * by)
    }

    #[inline(always)]
    pub fn plus(self, other: Self) -> Self {
        Vector(self.0 + other.0, self.1 + other.1, self.2 + other.2)
    }

    #[inline(always)]
    pub fn minus(self, other: Self) -> Self {
        Vector(self.0 - other.0, self.1 - other.1, self.2 - other.2)
    }

    #[inline(always)]
    pub fn scale(self, by: f32) -> Self {
        Vector(self.0 * by, self.1 * by, self.2 * by)
    }

    #[inline(always)]
    pub fn length(self) -> S::f32s {
        self.dot(self).sqrt()
    }

    /// Seen from above, and turned a quarter to the left.
    #[inline(always)]
    pub fn across(self) -> Self {
        Vector(-self.1, self.0, self.2 * 0.0)
    }
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;

    fn first_direction<S: Simd>(simd: S, angle: u8) -> [f32; 2] {
        direction::<S>(S::i32s::splat(simd, angle.into())).map(|part| part[0])
    }

    #[test]
    fn directions_agree_with_the_table() {
        for angle in 0..=u8::MAX {
            let [x, y] = dispatch!(Level::new(), simd => first_direction(simd, angle));
            let [east, north] = crate::si::direction(angle);
            assert!((x - east).abs().max((y - north).abs()) < 1e-6, "at {angle}");
        }
    }
}
