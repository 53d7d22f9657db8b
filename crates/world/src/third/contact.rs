//! The force between two bodies that touch.

use super::arms;
use super::mover::{Mover, SUBSTEP_SECONDS};
use crate::si::{METRES_PER_UNIT, SPEED_PER_UNIT};

const DEEPEST: f32 = 0.11;
const SLIGHTEST_PAIR: f32 = 0.339;
const REBOUND_SPEED: f32 = 0.25;
const BRACE: f32 = 28.0 / SUBSTEP_SECONDS;
const CREEP_SPEED: f32 = 0.2;

type Vector = [f32; 3];

/// Adds it to both their loads.
pub fn press(a: &mut Mover, b: &mut Mover) {
    let apart = apart(a, b);
    let (normal, distance) = direction(apart);
    let radii = (a.radius + b.radius + 1) as f32 * METRES_PER_UNIT;
    let firmness = (radii - SLIGHTEST_PAIR).min(0.0) * -4.0 + 1.0;
    let depth = (radii - distance) * firmness;
    let approach = [0, 1, 2].map(|axis| (a.velocity[axis] - b.velocity[axis]) as f32 * -SPEED_PER_UNIT);
    let closing = dot(approach, normal);

    let d = depth.clamp(0.0, DEEPEST);
    let stiffening = d * d * (d * 6.25e7);
    let spring = d * (stiffening + 3500.0);
    let allowed = ((depth - 0.05) * (-0.5 / SUBSTEP_SECONDS)).max(0.4);
    let brace = (closing - allowed).max(0.0) * BRACE;
    let easing = (depth - DEEPEST).max(0.0) * (1.0 / 0.08);
    let pressure = spring * ((closing + easing) * (1.0 / REBOUND_SPEED) + 1.0).clamp(0.0, 1.0) + brace;

    let sliding_squared = (dot(approach, approach) - closing * closing).max(0.0);
    let drag = spring * 0.12 / (sliding_squared + CREEP_SPEED * CREEP_SPEED).sqrt();
    let (away, kick) = kick(apart, approach, radii);
    let force = [0, 1, 2]
        .map(|axis| normal[axis] * (pressure - drag * closing) + approach[axis] * drag + away[axis] * kick);
    let damping =
        spring * (1.0 / REBOUND_SPEED) + drag + (brace * 100.0).min(BRACE) + (kick * 100.0).min(BRACE);
    let ballast = (damping + stiffening * firmness * (2.0 * SUBSTEP_SECONDS)) * (0.6 * SUBSTEP_SECONDS);

    for (load, force) in [(&mut a.load, force), (&mut b.load, force.map(|part| -part))] {
        load.push(force, pressure);
        load.ballast = load.ballast.wrapping_add((ballast * 16.0) as i32);
        load.is_tangled |= depth > 0.1;
        load.tight = load.tight.wrapping_add(((depth - 0.045).max(0.0) * (1.0 / METRES_PER_UNIT)) as i32);
    }
}

/// Between the nearest points of their axes, in metres.
fn apart(a: &Mover, b: &Mover) -> Vector {
    let [mut x, mut y, z] = [0, 1, 2].map(|axis| a.centre[axis] - b.centre[axis]);
    if a.body.recline > 0 || b.body.recline > 0 {
        [x, y] = arms::between_spines(a, b).map(|metres| (metres / METRES_PER_UNIT) as i32);
    }
    let trunks = a.trunk + b.trunk + 1;
    [x, y, z - z.min(trunks).max(-trunks)].map(|units| units as f32 * METRES_PER_UNIT)
}

/// The level direction in which a foot and a speck are kept apart, and the newtons that it takes.
fn kick(apart: Vector, approach: Vector, radii: f32) -> (Vector, f32) {
    let (away, distance) = direction([apart[0], apart[1], 0.0]);
    let allowed = ((distance - radii.min(0.05)) * (0.5 / SUBSTEP_SECONDS)).max(0.0);
    let applies = radii < SLIGHTEST_PAIR && apart[2].abs() <= radii + 0.02;
    (away, if applies { (dot(approach, away) - allowed).max(0.0) * BRACE } else { 0.0 })
}

/// With its length.
fn direction(way: Vector) -> (Vector, f32) {
    let length = dot(way, way).sqrt();
    (way.map(|part| part * length.max(METRES_PER_UNIT).recip()), length)
}

fn dot(u: Vector, v: Vector) -> f32 {
    u[0] * v[0] + u[1] * v[1] + u[2] * v[2]
}
