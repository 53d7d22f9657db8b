//! The force between two bodies that touch.

use super::{Mover, SUBSTEP_SECONDS};
use crate::si::METRES_PER_UNIT;

/// A chest gives 40 mm under 300 N, and stiffens with depth: `SOFT * d + STIFF * d^4` newtons.
const SOFT: f32 = 3500.0;
const STIFF: f32 = 6.25e7;
/// The spring gains nothing past this depth, so bodies that join on one spot are eased apart.
const DEEPEST: f32 = 0.08;
/// Flesh gives back less than it takes (Hunt and Crossley, 1975): at this parting speed, nothing.
const REBOUND_SPEED: f32 = 0.8;
/// People brace for a collision, so as to have stopped at this depth.
const BRACE_DEPTH: f32 = 0.04;
/// They do not brace against anything slower than this.
const BRACE_SPEED: f32 = 0.3;
/// Newtons for each metre a second too fast: what stops two light bodies in one substep.
const BRACE: f32 = 28.0 / SUBSTEP_SECONDS;
const FRICTION: f32 = 0.2;
/// Below about this sliding speed, friction fades rather than changing sign at every substep.
const CREEP_SPEED: f32 = 0.2;
/// Sums are kept in 16ths of a newton or of a kilogram.
const SCALE: f32 = 16.0;

/// What presses on a body. Integers, because a float sum depends on the order of its terms.
#[derive(Clone, Copy, Default)]
pub struct Load {
    force: [i32; 3],
    pressure: i32,
    /// The mass that a body would need for these contacts not to overshoot in one substep.
    ballast: i32,
}

impl Load {
    pub fn add(&mut self, other: Load) {
        self.force = [0, 1, 2].map(|axis| self.force[axis].wrapping_add(other.force[axis]));
        self.pressure = self.pressure.wrapping_add(other.pressure);
        self.ballast = self.ballast.wrapping_add(other.ballast);
    }

    pub fn reaction(self) -> Load {
        Load { force: self.force.map(i32::wrapping_neg), ..self }
    }

    pub fn force(&self) -> [f32; 3] {
        self.force.map(|part| part as f32 / SCALE)
    }

    pub fn pressure(&self) -> f32 {
        self.pressure as f32 / SCALE
    }

    pub fn ballast(&self) -> f32 {
        self.ballast as f32 / SCALE
    }
}

/// The load on `a`, and the overlap in units. Swapping the two gives exactly the reaction.
pub fn between(a: &Mover, b: &Mover) -> (Load, i32) {
    let above = |a: &Mover, b: &Mover| {
        ((a.z - b.z) as f32 * METRES_PER_UNIT - (b.height - b.radius - a.radius)).max(0.0)
    };
    let mut apart = [
        (a.x - b.x) as f32 * METRES_PER_UNIT,
        (a.y - b.y) as f32 * METRES_PER_UNIT,
        above(a, b) - above(b, a),
    ];
    if apart == [0.0; 3] {
        let toward = crate::si::direction(crate::digest::mix((a.id ^ b.id).into()) as u8);
        let side = if a.id < b.id { METRES_PER_UNIT } else { -METRES_PER_UNIT };
        apart = [toward[0] * side, toward[1] * side, 0.0];
    }
    let dot = |u: [f32; 3], v: [f32; 3]| u[0] * v[0] + u[1] * v[1] + u[2] * v[2];
    let distance = dot(apart, apart).sqrt();
    let normal = apart.map(|part| part / distance);
    let depth = a.radius + b.radius - distance;
    let relative = [0, 1, 2].map(|axis| b.velocity[axis] - a.velocity[axis]);
    let closing = dot(relative, normal);

    let d = depth.clamp(0.0, DEEPEST);
    let stiffening = STIFF * d * d * d;
    let spring = d * (SOFT + stiffening);
    let too_fast = (closing - ((BRACE_DEPTH - depth) * (0.5 / SUBSTEP_SECONDS)).max(BRACE_SPEED)).max(0.0);
    let pressure = spring * (1.0 + closing / REBOUND_SPEED).clamp(0.0, 2.0) + BRACE * too_fast;

    let sliding = [0, 1, 2].map(|axis| relative[axis] - closing * normal[axis]);
    let drag = FRICTION * spring / (dot(sliding, sliding) + CREEP_SPEED * CREEP_SPEED).sqrt();
    let damping = spring / REBOUND_SPEED + drag + if too_fast > 0.0 { BRACE } else { 0.0 };
    let ballast = (damping + 2.0 * stiffening * SUBSTEP_SECONDS) * (0.6 * SUBSTEP_SECONDS);
    let load = Load {
        force: [0, 1, 2].map(|axis| ((pressure * normal[axis] + drag * sliding[axis]) * SCALE) as i32),
        pressure: (pressure * SCALE) as i32,
        ballast: (ballast * SCALE) as i32,
    };
    (load, (depth / METRES_PER_UNIT) as i32)
}

/// Newtons with which two bodies at rest push each other apart when they overlap by `depth` units.
pub fn chest_force(depth: i32) -> f32 {
    let d = (depth as f32 * METRES_PER_UNIT).clamp(0.0, DEEPEST);
    d * (SOFT + STIFF * d * d * d)
}
