//! Takes pairs through [`forces`] a block at a time: gathers their fields into columns, and scatters the results.

use fearless_simd::{i32x4, i32x8, prelude::*};

use super::contact::{LOADS, OVERLAP, forces};
use super::lanes::transpose;
use super::{Load, Pairs};
use crate::legs::Aim;

pub const LANES: usize = 8;

/// Sixteen fields of a block of pairs. A pair's force is a long chain of sums. Only when gathering, that
/// chain and scattering each have a loop of their own can the processor overlap many chains.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Block([[i32; BLOCK]; 16]);

const BLOCK: usize = 8 * LANES;

/// Adds each pair's force to both its loads, and at the `first` substep notes its overlap.
/// `gap` is as [`super::Mover::against`].
#[inline(always)]
pub fn press<S: Simd>(
    simd: S,
    pairs: &mut Pairs,
    first: bool,
    aims: &[Aim],
    loads: &mut [Load],
    gap: impl Fn(usize, usize) -> i32x8<S>,
) {
    let aim = |slot: usize| i32x4::load_array_ref(simd, bytemuck::cast_ref(&aims[slot]));
    let mut block = Block([[0; BLOCK]; 16]);
    for start in (0..pairs.len).step_by(BLOCK) {
        let count = BLOCK.min(pairs.len - start);
        let (a, b) = (&pairs.a[start..start + count], &pairs.b[start..start + count]);
        block.gather(simd, 0, a, b, &gap);
        block.gather(simd, 8, a, b, |a, b| aim(a).combine(aim(b)));
        block.solve(simd, count, first);
        block.scatter(simd, LOADS[0], a, loads);
        block.scatter(simd, LOADS[1], b, loads);
        if first {
            pairs.depths[start..start + count].copy_from_slice(&block.0[OVERLAP][..count]);
        }
    }
}

impl Block {
    #[inline(always)]
    fn gather<S: Simd>(
        &mut self,
        simd: S,
        from: usize,
        a: &[u32],
        b: &[u32],
        gap: impl Fn(usize, usize) -> i32x8<S>,
    ) {
        for start in (0..a.len()).step_by(LANES) {
            let mut gaps = [i32x8::splat(simd, 0); LANES];
            for (lane, row) in gaps.iter_mut().enumerate() {
                let (Some(&a), Some(&b)) = (a.get(start + lane), b.get(start + lane)) else { break };
                *row = gap(a as usize, b as usize);
            }
            for (field, column) in self.0[from..].iter_mut().zip(transpose(gaps)) {
                column.store_slice(&mut field[start..start + LANES]);
            }
        }
    }

    #[inline(always)]
    fn solve<S: Simd>(&mut self, simd: S, count: usize, first: bool) {
        for start in (0..count).step_by(S::i32s::LEN) {
            let mut fields = [S::i32s::splat(simd, 0); 16];
            for (vector, field) in fields.iter_mut().zip(&self.0) {
                *vector = S::i32s::from_slice(simd, &field[start..start + S::i32s::LEN]);
            }
            for (vector, field) in forces(simd, fields, first).into_iter().zip(&mut self.0) {
                vector.store_slice(&mut field[start..start + S::i32s::LEN]);
            }
        }
    }

    #[inline(always)]
    fn scatter<S: Simd>(&self, simd: S, fields: [usize; 8], slots: &[u32], loads: &mut [Load]) {
        for start in (0..slots.len()).step_by(LANES) {
            let mut columns = [i32x8::splat(simd, 0); 8];
            for (column, field) in columns.iter_mut().zip(fields) {
                *column = i32x8::from_slice(simd, &self.0[field][start..start + LANES]);
            }
            for (lane, load) in transpose(columns).into_iter().enumerate() {
                let Some(&slot) = slots.get(start + lane) else { break };
                loads[slot as usize].add(simd, load);
            }
        }
    }
}
