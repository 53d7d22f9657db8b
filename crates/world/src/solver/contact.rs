//! The force between two bodies that touch, for eight pairs at a time.

use bytemuck::{Pod, Zeroable};
use fearless_simd::{f32x8, i32x8, prelude::*};

use super::lanes::transpose;
use super::{Pairs, SUBSTEP_SECONDS};
use crate::si::{METRES_PER_UNIT, SPEED_PER_UNIT};

pub const LANES: usize = 8;

/// A chest gives 40 mm under 300 N, and stiffens with depth: `SOFT * d + STIFF * d^4` newtons.
const SOFT: f32 = 3500.0;
const STIFF: f32 = 6.25e7;
/// The spring gains nothing past this depth, so bodies that join on one spot are eased apart.
const DEEPEST: f32 = 0.08;
/// What is deeper is undone in about this long.
const EASING_SECONDS: f32 = 0.08;
/// No collision goes this deep. Bodies that are have joined on top of each other.
const TANGLED: f32 = 0.1;
/// Flesh springs back slowly: the faster two bodies part the less they push, and at this speed not at all.
const REBOUND_SPEED: f32 = 0.25;
/// People brace for a collision, so as to have stopped at this depth.
const BRACE_DEPTH: f32 = 0.05;
/// They do not brace against anything slower than this.
const BRACE_SPEED: f32 = 0.4;
/// Newtons for each metre a second too fast: what stops two light bodies in one substep.
const BRACE: f32 = 28.0 / SUBSTEP_SECONDS;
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
    /// How many hold it up, if it surfs.
    pub bearers: i32,
    unused: i32,
}

impl Load {
    pub const SCALE: f32 = 16.0;

    #[inline(always)]
    fn add<S: Simd>(&mut self, simd: S, other: i32x8<S>) {
        let sums: &mut [i32; 8] = bytemuck::cast_mut(self);
        (i32x8::load_array_ref(simd, sums) + other).store_array(sums);
    }
}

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
    let reverse = i32x8::load_array(simd, [-1, -1, -1, 0, 0, 0, 0, 0]);
    for start in (0..pairs.len).step_by(LANES) {
        let batch = start..pairs.len.min(start + LANES);
        let slots =
            pairs.a[batch.clone()].iter().zip(&pairs.b[batch]).map(|(&a, &b)| (a as usize, b as usize));
        let mut gaps = [i32x8::splat(simd, 0); LANES];
        for (lane, (a, b)) in gaps.iter_mut().zip(slots.clone()) {
            *lane = gap(a, b);
        }
        let (on_a, depths) = forces(simd, transpose(gaps));
        if first {
            depths.store_slice(&mut pairs.depths[start..start + LANES]);
        }
        for (load, (a, b)) in transpose(on_a).into_iter().zip(slots) {
            loads[a].add(simd, load);
            loads[b].add(simd, (load ^ reverse) - reverse);
        }
    }
}

/// The fields of the [`Load`] on the first of each pair, and the overlaps in units.
///
/// Swapping the two gives exactly the reaction, since every rounding here is the same for a number and
/// its negative. Nothing here is NaN or overflows an `i32`: processors disagree about those.
#[inline(always)]
fn forces<S: Simd>(simd: S, gaps: [i32x8<S>; 8]) -> ([i32x8<S>; 8], i32x8<S>) {
    let [x, y, z, vx, vy, vz, radii, trunks] = gaps;
    // Between the nearest points of two upright axes.
    let z = z - z.min(trunks).max(-trunks);
    let apart = Vector::scaled([x, y, z], METRES_PER_UNIT);
    let distance = apart.dot(apart).sqrt();
    let normal = apart.times(1.0 / distance.max(METRES_PER_UNIT));
    let depth = radii.to_float::<f32x8<S>>() * METRES_PER_UNIT - distance;
    let approach = Vector::scaled([vx, vy, vz], -SPEED_PER_UNIT);
    let closing = approach.dot(normal);

    let d = depth.max(0.0).min(DEEPEST);
    let stiffening = d * d * (d * STIFF);
    let spring = d * (stiffening + SOFT);
    let allowed = ((BRACE_DEPTH - depth) * (0.5 / SUBSTEP_SECONDS)).max(BRACE_SPEED);
    let brace = (closing - allowed).max(0.0) * BRACE;
    let easing = (depth - DEEPEST).max(0.0) * (1.0 / EASING_SECONDS);
    let pressure = spring * ((closing + easing) * (1.0 / REBOUND_SPEED) + 1.0).max(0.0).min(1.0) + brace;

    let sliding_squared = (approach.dot(approach) - closing * closing).max(0.0);
    let drag = spring * FRICTION / (sliding_squared + CREEP_SPEED * CREEP_SPEED).sqrt();
    let force = normal.times(pressure - drag * closing).plus(approach.times(drag));

    let damping = spring * (1.0 / REBOUND_SPEED) + drag + (brace * 100.0).min(BRACE);
    let ballast = (damping + stiffening * (2.0 * SUBSTEP_SECONDS)) * (0.6 * SUBSTEP_SECONDS);
    let zero = i32x8::splat(simd, 0);
    let tangles = depth.simd_gt(TANGLED).select(zero + 1, zero);
    let load = [sum(force.0), sum(force.1), sum(force.2), sum(pressure), sum(ballast), tangles, zero, zero];
    (load, (depth * (1.0 / METRES_PER_UNIT)).to_int())
}

/// Newtons with which two bodies at rest push each other apart when they overlap by `depth` units.
pub fn chest_force(depth: i32) -> f32 {
    let d = (depth as f32 * METRES_PER_UNIT).clamp(0.0, DEEPEST);
    d * (d * d * (d * STIFF) + SOFT)
}

#[inline(always)]
fn sum<S: Simd>(term: f32x8<S>) -> i32x8<S> {
    (term * Load::SCALE).to_int()
}

#[derive(Clone, Copy)]
struct Vector<S: Simd>(f32x8<S>, f32x8<S>, f32x8<S>);

impl<S: Simd> Vector<S> {
    #[inline(always)]
    fn scaled([x, y, z]: [i32x8<S>; 3], by: f32) -> Self {
        Vector(x.to_float::<f32x8<S>>() * by, y.to_float::<f32x8<S>>() * by, z.to_float::<f32x8<S>>() * by)
    }

    #[inline(always)]
    fn dot(self, other: Self) -> f32x8<S> {
        self.0 * other.0 + self.1 * other.1 + self.2 * other.2
    }

    #[inline(always)]
    fn times(self, by: f32x8<S>) -> Self {
        Vector(self.0 * by, self.1 * by, self.2 * by)
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        Vector(self.0 + other.0, self.1 + other.1, self.2 + other.2)
    }
}
