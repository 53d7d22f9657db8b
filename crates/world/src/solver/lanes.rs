//! Between eight records of eight fields, and eight fields of eight records.

use fearless_simd::{i32x8, prelude::*};

/// Three perfect shuffles.
#[inline(always)]
pub fn transpose<S: Simd>(rows: [i32x8<S>; 8]) -> [i32x8<S>; 8] {
    shuffle(shuffle(shuffle(rows)))
}

#[inline(always)]
fn shuffle<S: Simd>(rows: [i32x8<S>; 8]) -> [i32x8<S>; 8] {
    let (a, b) = rows[0].interleave(rows[4]);
    let (c, d) = rows[1].interleave(rows[5]);
    let (e, f) = rows[2].interleave(rows[6]);
    let (g, h) = rows[3].interleave(rows[7]);
    [a, b, c, d, e, f, g, h]
}
