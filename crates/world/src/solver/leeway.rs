//! Two hard limits on where a body may go in a tick. Forces keep grown bodies apart, but a speck is crossed in one
//! substep, and nothing resists being eased out of a solid.
//!
//! - Nobody crosses a speck. A line along an axis parts the two, and each keeps to its side for the tick.
//! - Nobody goes further into a *throng* of small bodies, at whatever height they are, unless a floor may lie between.
//!   That bounds how many can be on one spot, and so the pairs of a body and the halo of a lot, whatever is built.
//!
//! To stay put is always allowed. Limits are minima and sums over a body's own pairs, so a piece finds the same as the whole.

use super::Pairs;
use crate::body::MAX_RADIUS;
use crate::{Body, HEADROOM, MAX_MOVE, units};

/// The radius under which a body is a speck.
const SPECK: i32 = units(0.06);
/// More than a radius grows in a tick.
const GROWTH: i32 = 5 * MAX_RADIUS / Body::GROWN as i32;
/// More than so many small bodies on one side, within this distance, are a throng.
const THRONG: u32 = 24;
const THRONG_WITHIN: i32 = units(0.34);
/// Those who are being eased count as this many, so that their queue is thinner than what it waits for. To
/// someone who is leaving the queue on foot they count as one, or it would hold them in.
const EASED_COUNT_AS: u32 = 6;

/// Where one body's centre may be until the tick ends.
#[derive(Clone, Copy)]
pub struct Leeway {
    /// For each ground axis, the least and the most.
    limits: [[i32; 2]; 2],
    /// The small bodies on each side of it, in the same order.
    beside: [[u32; 2]; 2],
    /// The ways that a throng shuts: bits for west, east, south and north.
    pub shut: u8,
}

/// By slot.
#[derive(Default)]
pub struct Leeways {
    /// Empty while everyone is grown.
    all: Vec<Leeway>,
    is_small: Vec<bool>,
}

impl Leeways {
    #[inline(always)]
    pub fn find<'a>(
        &mut self,
        pairs: [&Pairs; 2],
        slots: usize,
        has_ceilings: bool,
        body: impl Fn(usize) -> &'a Body,
    ) {
        self.is_small.clear();
        self.is_small.extend((0..slots).map(|slot| !body(slot).is_grown()));
        if !self.is_small.contains(&true) {
            return;
        }
        self.all.resize(slots, Leeway::FREE);
        for pairs in pairs {
            for (&a, &b) in pairs.a[..pairs.len].iter().zip(&pairs.b) {
                let slots = [a as usize, b as usize];
                if self.is_small[slots[0]] | self.is_small[slots[1]] {
                    let bodies = slots.map(&body);
                    if !has_ceilings || bodies[0].z.abs_diff(bodies[1].z) < HEADROOM as u32 {
                        self.count(slots, bodies);
                    }
                    self.part(slots, bodies);
                }
            }
        }
        for (slot, leeway) in self.all.iter_mut().enumerate() {
            leeway.shut_out_throngs(body(slot));
        }
    }

    pub fn clear(&mut self) {
        self.all.clear();
    }

    pub fn of(&self, slot: usize) -> &Leeway {
        self.all.get(slot).unwrap_or(&Leeway::FREE)
    }

    pub fn iter(&self) -> impl Iterator<Item = &Leeway> {
        self.all.iter()
    }

    fn count(&mut self, slots: [usize; 2], bodies: [&Body; 2]) {
        let apart = apart(bodies);
        if !is_within(apart, THRONG_WITHIN) {
            return;
        }
        for (one, sign) in [(0, 1), (1, -1)] {
            let other = bodies[1 - one];
            let is_passed = other.is_in_line() && bodies[one].is_eased() && !bodies[one].is_in_line();
            let weight =
                if other.is_eased() && !is_passed { EASED_COUNT_AS } else { u32::from(!other.is_grown()) };
            for (beside, apart) in self.all[slots[one]].beside.iter_mut().zip(apart) {
                beside[usize::from(apart * sign > 0)] += if apart == 0 { 0 } else { weight };
            }
        }
    }

    /// The line is across the axis on which their speeds would leave them furthest apart, so it hinders few.
    fn part(&mut self, slots: [usize; 2], bodies @ [a, b]: [&Body; 2]) {
        let (core, apart) = (a.radius().min(b.radius()), apart(bodies));
        // Two who have joined on one spot have no sides to keep.
        if core >= SPECK || a.z.abs_diff(b.z) > 2 * MAX_MOVE as u32 || is_within(apart, core) {
            return;
        }
        let gap = core + GROWTH;
        let left = |axis: usize| {
            let parting = (i32::from(b.velocity[axis]) - i32::from(a.velocity[axis])) * apart[axis].signum();
            apart[axis].abs() + parting.min(0)
        };
        let best = (0..2).filter(|&axis| apart[axis].abs() >= gap).max_by_key(|&axis| left(axis));
        // Two who are nearer than that already come no nearer on either axis.
        for axis in (0..2).filter(|&axis| best.map_or(apart[axis] != 0, |best| best == axis)) {
            let (low, high) = if apart[axis] > 0 { (0, 1) } else { (1, 0) };
            let (gap, start) = (gap.min(apart[axis].abs()), [bodies[low].x, bodies[low].y][axis]);
            let spare = apart[axis].abs() - gap;
            let drift = i32::from(a.velocity[axis]) + i32::from(b.velocity[axis]);
            let line = start + ((spare + drift) / 2).clamp(0, spare);
            self.all[slots[low]].limit(axis, 1, line);
            self.all[slots[high]].limit(axis, 0, line + gap);
        }
    }
}

impl Leeway {
    pub const FREE: Leeway = Leeway { limits: [[i32::MIN, i32::MAX]; 2], beside: [[0; 2]; 2], shut: 0 };

    /// The nearest to `step` that is allowed from a place.
    #[inline(always)]
    pub fn clamp(&self, from: [i32; 2], step: [i32; 2]) -> [i32; 2] {
        [0, 1].map(|axis| {
            let [least, most] = self.limits[axis];
            from[axis].wrapping_add(step[axis]).clamp(least, most).wrapping_sub(from[axis])
        })
    }

    /// As much of `step` as is allowed, in the same direction.
    pub fn shorten(&self, from: [i32; 2], step: [i32; 2]) -> [i32; 2] {
        (0..2).fold(step, |step, axis| match self.clamp(from, step)[axis] {
            allowed if allowed == step[axis] => step,
            allowed => step.map(|part| part * allowed / step[axis]),
        })
    }

    /// Whether a throng is in the way of a step.
    pub fn shuts(&self, step: [i32; 2]) -> bool {
        (0..2).any(|axis| step[axis] != 0 && self.shut & bit(axis, usize::from(step[axis] > 0)) != 0)
    }

    fn limit(&mut self, axis: usize, side: usize, at: i32) {
        let limit = &mut self.limits[axis][side];
        *limit = if side == 0 { at.max(*limit) } else { at.min(*limit) };
    }

    /// Whoever is in a throng may make for its thinner side, unless they are eased: those behind would follow for good.
    fn shut_out_throngs(&mut self, body: &Body) {
        for (axis, side) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
            let [ahead, behind] = [side, 1 - side].map(|side| self.beside[axis][side]);
            if ahead > THRONG && (ahead > behind || body.is_in_line()) {
                self.limit(axis, side, [body.x, body.y][axis]);
                self.shut |= bit(axis, side);
            }
        }
    }
}

fn bit(axis: usize, side: usize) -> u8 {
    1 << (2 * axis + side)
}

/// From the first to the second.
fn apart([a, b]: [&Body; 2]) -> [i32; 2] {
    [b.x.wrapping_sub(a.x), b.y.wrapping_sub(a.y)]
}

fn is_within([x, y]: [i32; 2], distance: i32) -> bool {
    i64::from(x).pow(2) + i64::from(y).pow(2) <= i64::from(distance).pow(2)
}
