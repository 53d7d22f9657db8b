//! Takes pairs through [`forces`] a block at a time.
//!
//! A pair's force is a long chain of sums. Only when each stage of it has a loop of its own can the processor overlap
//! the chains of several vectors.

use fearless_simd::{i32x4, i32x8, prelude::*};

use super::contact::{Meeting, Outcome, forces};
use super::{Load, Pairs};
use crate::legs::PackedAim;
use crate::{Rules, lanes};

/// The vectors in a block.
const BLOCK: usize = 4;

/// Adds each pair's force to both its loads, and at the `first` substep notes its overlap.
/// `gap` is as [`super::Mover::against`].
#[inline(always)]
pub fn press<S: Simd>(
    simd: S,
    pairs: &mut Pairs,
    first: bool,
    rules: Rules,
    aims: &[PackedAim],
    loads: &mut [Load],
    gap: impl Fn(usize, usize) -> i32x8<S>,
) {
    if pairs.len == 0 {
        return;
    }
    let (len, zero) = (S::i32s::LEN, S::i32s::splat(simd, 0));
    let mut meetings = [Meeting::of(simd, [zero; 8], [zero; 8]); BLOCK];
    let mut outcomes = [Outcome::<S> { loads: [[zero; 8]; 2], overlap: zero }; BLOCK];
    pairs.fill_vector(len);
    for block in (0..pairs.len).step_by(BLOCK * len) {
        let starts = || (block..pairs.len).step_by(len);
        for (meeting, start) in meetings.iter_mut().zip(starts()) {
            let (a, b) = (&pairs.a[start..start + len], &pairs.b[start..start + len]);
            let aim = |slot: u32| i32x4::load_array_ref(simd, &aims[slot as usize].0);
            let gaps = lanes::gather(
                simd,
                #[inline(always)]
                |lane| gap(a[lane] as usize, b[lane] as usize),
            );
            let aims = lanes::gather(
                simd,
                #[inline(always)]
                |lane| aim(a[lane]).combine(aim(b[lane])),
            );
            *meeting = Meeting::of(simd, gaps, aims);
        }
        for ((meeting, outcome), _) in meetings.iter().zip(&mut outcomes).zip(starts()) {
            *outcome = forces(simd, meeting, first, rules);
        }
        for (outcome, start) in outcomes.iter().zip(starts()) {
            let count = len.min(pairs.len - start);
            scatter(simd, outcome.loads[0], &pairs.a[start..start + count], loads);
            scatter(simd, outcome.loads[1], &pairs.b[start..start + count], loads);
            if first {
                outcome.overlap.store_slice(&mut pairs.depths[start..start + len]);
            }
        }
    }
}

#[inline(always)]
fn scatter<S: Simd>(simd: S, columns: [S::i32s; 8], slots: &[u32], loads: &mut [Load]) {
    let mut records = [[0; 8]; lanes::WIDEST];
    lanes::store::<S, _, 8>(columns, &mut records);
    for (lane, record) in records.iter().enumerate().take(S::i32s::LEN) {
        let Some(&slot) = slots.get(lane) else { break };
        loads[slot as usize].add(simd, i32x8::load_array_ref(simd, record));
    }
}
