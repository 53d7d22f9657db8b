//! The force between two bodies that touch, for eight pairs at a time.

use bytemuck::{Pod, Zeroable};
use fearless_simd::{i32x8, prelude::*};

use super::lanes::transpose;
use super::{Pairs, SUBSTEP_SECONDS};
use crate::si::{METRES_PER_UNIT, SPEED_PER_UNIT};

pub const LANES: usize = 8;

/// A chest gives 40 mm under 300 N, and stiffens with depth: `SOFT * d + STIFF * d^4` newtons.
const SOFT: f32 = 3500.0;
const STIFF: f32 = 6.25e7;
/// The spring gains nothing past this depth, so that a heap is eased apart. It must hold more than several
/// growing newcomers can push with together, or whoever is between them would be forced into a neighbour.
const DEEPEST: f32 = 0.11;
/// What is deeper is undone in about this long.
const EASING_SECONDS: f32 = 0.08;
/// No collision goes this deep. Bodies that are have been heaped up, as by a block that was built on them.
const TANGLED: f32 = 0.1;
/// A newcomer grows more slowly past this depth, which is that of a hard crush.
const TIGHT: f32 = 0.045;
/// The radii of two who are grown add up to more than this.
const SLIGHTEST_PAIR: f32 = 0.339;
/// For each metre that they fall short of it, an overlap counts this many times more. If the small
/// gave as far as the large, a crush would push them right through each other.
const FIRMING: f32 = 4.0;
/// Flesh springs back slowly: the faster two bodies part the less they push, and at this speed not at all.
const REBOUND_SPEED: f32 = 0.25;
/// People brace for a collision, so as to have stopped at this depth.
const BRACE_DEPTH: f32 = 0.05;
/// They do not brace against anything slower than this.
const BRACE_SPEED: f32 = 0.4;
/// Newtons for each metre a second too fast: what stops two light bodies in one substep.
const BRACE: f32 = 28.0 / SUBSTEP_SECONDS;
/// A foot kicks a speck that would come nearer than this to its axis, even from this far above it.
const KICK_WITHIN: f32 = 0.05;
const KICK_ABOVE: f32 = 0.02;
const FRICTION: f32 = 0.12;
/// Below about this sliding speed, friction fades rather than changing sign at every substep.
const CREEP_SPEED: f32 = 0.2;

/// What presses on a body, in 16ths of a newton or of a kilogram. Integers, because a float sum
/// depends on the order of its terms, and that order on which node held which body.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Load {
    pub force: [i32; 3],
    /// The forces' sizes, whatever their directions.
    pub pressure: i32,
    /// The mass that the body would need for these contacts not to overshoot in one substep.
    pub ballast: i32,
    /// How many it is tangled with.
    pub tangles: i32,
    /// Units by which its contacts, together, are too deep for it to grow freely.
    pub tight: i32,
    /// How many hold it up, if it surfs.
    pub bearers: i32,
}

impl Load {
    pub const SCALE: f32 = 16.0;

    #[inline(always)]
    fn add<S: Simd>(&mut self, simd: S, other: i32x8<S>) {
        let sums: &mut [i32; 8] = bytemuck::cast_mut(self);
        (i32x8::load_array_ref(simd, sums) + other).store_array(sums);
    }
}

/// Eight fields of a block of pairs. A pair's force is a long chain of sums. Only when gathering, that
/// chain and scattering each have a loop of their own can the processor overlap many chains.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Block([[i32; BLOCK]; 8]);

const BLOCK: usize = 8 * LANES;

/// Adds each pair's force to both its loads, and at the `first` substep notes its overlap.
/// `gap` is as [`super::Mover::against`].
#[inline(always)]
pub fn press<S: Simd>(
    simd: S,
    pairs: &mut Pairs,
    first: bool,
    loads: &mut [Load],
    gap: impl Fn(usize, usize) -> i32x8<S>,
) {
    let mut block = Block([[0; BLOCK]; 8]);
    for start in (0..pairs.len).step_by(BLOCK) {
        let count = BLOCK.min(pairs.len - start);
        let (a, b) = (&pairs.a[start..start + count], &pairs.b[start..start + count]);
        block.gather(simd, a, b, &gap);
        block.solve(simd, count);
        block.scatter(simd, a, b, loads);
        if first {
            pairs.depths[start..start + count].copy_from_slice(&block.0[7][..count]);
        }
    }
}

impl Block {
    #[inline(always)]
    fn gather<S: Simd>(&mut self, simd: S, a: &[u32], b: &[u32], gap: impl Fn(usize, usize) -> i32x8<S>) {
        for start in (0..a.len()).step_by(LANES) {
            let mut gaps = [i32x8::splat(simd, 0); LANES];
            for (lane, row) in gaps.iter_mut().enumerate() {
                let (Some(&a), Some(&b)) = (a.get(start + lane), b.get(start + lane)) else { break };
                *row = gap(a as usize, b as usize);
            }
            for (field, column) in self.0.iter_mut().zip(transpose(gaps)) {
                column.store_slice(&mut field[start..start + LANES]);
            }
        }
    }

    #[inline(always)]
    fn solve<S: Simd>(&mut self, simd: S, count: usize) {
        for start in (0..count).step_by(S::i32s::LEN) {
            let mut fields = [S::i32s::splat(simd, 0); 8];
            for (vector, field) in fields.iter_mut().zip(&self.0) {
                *vector = S::i32s::from_slice(simd, &field[start..start + S::i32s::LEN]);
            }
            for (vector, field) in forces(simd, fields).into_iter().zip(&mut self.0) {
                vector.store_slice(&mut field[start..start + S::i32s::LEN]);
            }
        }
    }

    #[inline(always)]
    fn scatter<S: Simd>(&self, simd: S, a: &[u32], b: &[u32], loads: &mut [Load]) {
        let reverse = i32x8::load_array(simd, [-1, -1, -1, 0, 0, 0, 0, 0]);
        for start in (0..a.len()).step_by(LANES) {
            let mut columns = [i32x8::splat(simd, 0); 8];
            for (column, field) in columns.iter_mut().zip(&self.0[..7]) {
                *column = i32x8::from_slice(simd, &field[start..start + LANES]);
            }
            for (lane, load) in transpose(columns).into_iter().enumerate() {
                let (Some(&a), Some(&b)) = (a.get(start + lane), b.get(start + lane)) else { break };
                loads[a as usize].add(simd, load);
                loads[b as usize].add(simd, (load ^ reverse) - reverse);
            }
        }
    }
}

/// The fields of the [`Load`] on the first of each pair, and in the last place the overlaps in units.
///
/// Swapping the two gives exactly the reaction, since every rounding here is the same for a number and
/// its negative. Nothing here is NaN or overflows an `i32`: processors disagree about those.
#[inline(always)]
fn forces<S: Simd>(simd: S, gaps: [S::i32s; 8]) -> [S::i32s; 8] {
    let [x, y, z, vx, vy, vz, radii, trunks] = gaps;
    // Between the nearest points of two upright axes.
    let z = z - z.min(trunks).max(-trunks);
    let apart = Vector::<S>::scaled([x, y, z], METRES_PER_UNIT);
    let distance = apart.dot(apart).sqrt();
    let normal = apart.times(distance.max(METRES_PER_UNIT).recip());
    let radii = radii.to_float::<S::f32s>() * METRES_PER_UNIT;
    let overlap = radii - distance;
    let firmness = (radii - SLIGHTEST_PAIR).min(0.0) * -FIRMING + 1.0;
    let depth = overlap * firmness;
    let approach = Vector::<S>::scaled([vx, vy, vz], -SPEED_PER_UNIT);
    let closing = approach.dot(normal);

    let d = depth.max(0.0).min(DEEPEST);
    let stiffening = d * d * (d * STIFF);
    let spring = d * (stiffening + SOFT);
    let allowed = ((depth - BRACE_DEPTH) * (-0.5 / SUBSTEP_SECONDS)).max(BRACE_SPEED);
    let brace = (closing - allowed).max(0.0) * BRACE;
    let easing = (depth - DEEPEST).max(0.0) * (1.0 / EASING_SECONDS);
    let pressure = spring * ((closing + easing) * (1.0 / REBOUND_SPEED) + 1.0).max(0.0).min(1.0) + brace;

    let sliding_squared = (approach.dot(approach) - closing * closing).max(0.0);
    let drag = spring * FRICTION / (sliding_squared + CREEP_SPEED * CREEP_SPEED).sqrt();
    let mut force = normal.times(pressure - drag * closing).plus(approach.times(drag));

    let mut damping = spring * (1.0 / REBOUND_SPEED) + drag + (brace * 100.0).min(BRACE);
    // This adds exactly nothing to a grown pair, so it does not matter which pairs share a vector.
    if radii.simd_lt(SLIGHTEST_PAIR).any_true() {
        let (away, kick) = kick(simd, apart, approach, radii);
        force = force.plus(away.times(kick));
        damping += (kick * 100.0).min(BRACE);
    }

    let ballast = (damping + stiffening * firmness * (2.0 * SUBSTEP_SECONDS)) * (0.6 * SUBSTEP_SECONDS);
    let zero = S::i32s::splat(simd, 0);
    let tangles = depth.simd_gt(TANGLED).select(zero + 1, zero);
    let tight = ((depth - TIGHT).max(0.0) * (1.0 / METRES_PER_UNIT)).to_int();
    let overlap = (overlap * (1.0 / METRES_PER_UNIT)).to_int();
    let sum = sum::<S>;
    [sum(force.0), sum(force.1), sum(force.2), sum(pressure), sum(ballast), tangles, tight, overlap]
}

/// The level direction in which a foot and a speck are kept apart, and the newtons that it takes.
///
/// A sole meets a speck from above, so their contact presses it to the floor and hardly aside, and the
/// foot would go over it. This only stops the two from coming closer. It has no spring, so a speck
/// that has landed beside an axis is not flung out.
#[inline(always)]
fn kick<S: Simd>(simd: S, apart: Vector<S>, approach: Vector<S>, radii: S::f32s) -> (Vector<S>, S::f32s) {
    let zero = S::f32s::splat(simd, 0.0);
    let level = Vector::<S>(apart.0, apart.1, zero);
    let distance = level.dot(level).sqrt();
    let away = level.times(distance.max(METRES_PER_UNIT).recip());
    let allowed = ((distance - radii.min(KICK_WITHIN)) * (0.5 / SUBSTEP_SECONDS)).max(0.0);
    let applies = radii.simd_lt(SLIGHTEST_PAIR) & apart.2.abs().simd_le(radii + KICK_ABOVE);
    (away, applies.select((approach.dot(away) - allowed).max(0.0) * BRACE, zero))
}

/// Newtons with which two bodies at rest push each other apart when they overlap by `depth` units.
pub fn chest_force(depth: i32) -> f32 {
    let d = (depth as f32 * METRES_PER_UNIT).clamp(0.0, DEEPEST);
    d * (d * d * (d * STIFF) + SOFT)
}

#[inline(always)]
fn sum<S: Simd>(term: S::f32s) -> S::i32s {
    (term * Load::SCALE).to_int()
}

#[derive(Clone, Copy)]
struct Vector<S: Simd>(S::f32s, S::f32s, S::f32s);

impl<S: Simd> Vector<S> {
    #[inline(always)]
    fn scaled([x, y, z]: [S::i32s; 3], by: f32) -> Self {
        Vector(x.to_float::<S::f32s>() * by, y.to_float::<S::f32s>() * by, z.to_float::<S::f32s>() * by)
    }

    #[inline(always)]
    fn dot(self, other: Self) -> S::f32s {
        self.0 * other.0 + self.1 * other.1 + self.2 * other.2
    }

    #[inline(always)]
    fn times(self, by: S::f32s) -> Self {
        Vector(self.0 * by, self.1 * by, self.2 * by)
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        Vector(self.0 + other.0, self.1 + other.1, self.2 + other.2)
    }
}
