//! The first half of a tick: bodies push on each other, and move.
//!
//! Pairs are fixed at the start. Then come two substeps. In each, every pair works out its force from
//! the state before that substep, forces are summed as integers, and every body moves by its own sum.

mod contact;
mod mover;
mod pairs;

use crate::si::TICK_SECONDS;
use crate::{Body, Ground};
use contact::Load;
pub use contact::chest_force;
use mover::Mover;
pub use pairs::may_touch;
use pairs::{PAIR_REACH, Pairs};

/// How many stages of a tick read a neighbour: a body's next state depends on bodies this many pairs away.
pub const HALO_DEPTH: usize = 2;
/// A body's next state depends only on bodies within this of it on each ground axis.
pub const REACH: i32 = HALO_DEPTH as i32 * PAIR_REACH;

const SUBSTEP_SECONDS: f32 = TICK_SECONDS / HALO_DEPTH as f32;

/// Two bodies that touch, by their indices, and how far they overlap in units.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Touch {
    pub a: u32,
    pub b: u32,
    pub depth: i32,
}

/// Scratch space. Nothing in it outlasts an advance, except what [`Solver::touches`] reports.
#[derive(Default)]
pub struct Solver {
    pairs: Pairs,
    movers: Vec<Mover>,
    loads: Vec<Load>,
    touches: Vec<Touch>,
}

impl Solver {
    /// Moves `bodies[..own]`. The rest are only read, and may be any superset of the halo, in any order.
    pub fn advance(&mut self, ground: &Ground, bodies: &mut [Body], own: usize) {
        self.pairs.find(bodies, own);
        self.movers.clear();
        self.movers.extend(bodies.iter().map(Mover::of));
        self.touches.clear();
        for substep in 0..HALO_DEPTH {
            self.loads.clear();
            self.loads.resize(bodies.len(), Load::default());
            for &[a, b] in self.pairs.list() {
                let (load, depth) = contact::between(&self.movers[a as usize], &self.movers[b as usize]);
                self.loads[a as usize].add(load);
                self.loads[b as usize].add(load.reaction());
                if substep == 0 && depth >= 0 && (a.min(b) as usize) < own {
                    self.touches.push(Touch { a, b, depth });
                }
            }
            for (mover, load) in self.movers.iter_mut().zip(&self.loads) {
                mover.step(load, ground);
            }
        }
        for (body, mover) in bodies[..own].iter_mut().zip(&self.movers) {
            mover.store(body);
        }
    }

    /// The pairs that were touching at the start of the last advance, with at least one of the two its own.
    pub fn touches(&self) -> impl Iterator<Item = Touch> {
        self.touches.iter().copied()
    }

    /// The pairs that might have touched during the last advance.
    pub(crate) fn pairs(&self) -> impl Iterator<Item = [usize; 2]> {
        self.pairs.list().iter().map(|pair| pair.map(|i| i as usize))
    }
}

/// Whether one body went through another between two ticks: they changed sides, and on the way each
/// one's axis was inside the other.
pub fn passed_through(before: [&Body; 2], after: [&Body; 2]) -> bool {
    let apart = |[a, b]: [&Body; 2]| [f64::from(a.x) - f64::from(b.x), f64::from(a.y) - f64::from(b.y)];
    let level = |[a, b]: [&Body; 2]| a.z.abs_diff(b.z) < a.height().min(b.height()).unsigned_abs() / 2;
    let ([x0, y0], [x1, y1]) = (apart(before), apart(after));
    let core = f64::from(before[0].radius().min(before[1].radius()));
    // Bodies that joined on one spot have no sides to change.
    let were_apart = x0 * x0 + y0 * y0 > core * core;
    let changed_sides = x0 * x1 + y0 * y1 < 0.0;
    let (cross, travel_squared) = (x0 * y1 - y0 * x1, (x1 - x0) * (x1 - x0) + (y1 - y0) * (y1 - y0));
    level(before)
        && level(after)
        && were_apart
        && changed_sides
        && cross * cross < core * core * travel_squared
}
