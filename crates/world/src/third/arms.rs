//! Shoving, and carrying a surfer.

use super::body::{Body, FLAT, MIN_RADIUS, PINNED, SHOVE_TICKS};
use super::mover::{Load, Mover};
use crate::si::{self, GRAVITY, METRES_PER_UNIT, SPEED_PER_UNIT};
use crate::units;

const SHOVE_REACH: i32 = units(0.2);
const HOLD_ABOVE: f32 = 0.15;
const LIFT_SPEED: f32 = 0.9;

type Flat = [f32; 2];

/// How much further than its radius a body reaches.
pub fn span(body: &Body) -> i32 {
    match (surfs(body), shoves(body)) {
        (true, _) => half_spine(body) + bearers_within(body) - 2 * MIN_RADIUS,
        (false, true) => SHOVE_REACH,
        (false, false) => 0,
    }
}

pub fn half_spine(body: &Body) -> i32 {
    units(0.4) / i32::from(FLAT) * i32::from(body.recline)
}

/// From the nearest point of `b`'s spine to the nearest of `a`'s, in metres.
pub fn between_spines(a: &Mover, b: &Mover) -> Flat {
    if a.body.id > b.body.id {
        return between_spines(b, a).map(|part| -part);
    }
    let centres = between_centres(a, b);
    let [(u, u_half), (v, v_half)] =
        [a, b].map(|it| (si::direction(it.body.spine), metres(half_spine(&it.body))));
    let (along_u, along_v, cosine) = (dot(centres, u), dot(centres, v), dot(u, v));
    let s = ((cosine * along_v - along_u) / (1.0 - cosine * cosine).max(1e-3)).clamp(-u_half, u_half);
    let t = (along_v + s * cosine).clamp(-v_half, v_half);
    let s = (t * cosine - along_u).clamp(-u_half, u_half);
    [0, 1].map(|axis| centres[axis] + s * u[axis] - t * v[axis])
}

/// Adds to both their loads what comes of the first one's surfing or shoving.
pub fn reach(one: &mut Mover, other: &mut Mover) {
    if surfs(&one.body) {
        carry(one, other);
    } else if shoves(&one.body) {
        shove(one, other);
    }
}

/// At the end of an advance, a surfer lies further back if it is held, and else comes upright.
pub fn recline(body: &mut Body, load: &Load) {
    if !surfs(body) {
        return;
    } else if body.recline == 0 {
        body.spine = body.intent.heading;
    }
    let turn = (body.intent.heading.wrapping_sub(body.spine) as i8).clamp(-2, 2);
    body.spine = body.spine.wrapping_add_signed(turn);
    body.recline = match load.bearers >= 2 && body.means_to_surf() {
        true => (body.recline + u8::from(load.ballast < 8 * 16)).min(FLAT),
        false => body.recline.saturating_sub(2),
    };
}

fn shove(shover: &mut Mover, shoved: &mut Mover) {
    let (toward, ahead) = (between_centres(shoved, shover), si::direction(shover.body.intent.facing));
    let distance = dot(toward, toward).sqrt().max(METRES_PER_UNIT);
    let aim = (dot(toward, ahead) / distance - 0.5) / 0.5;
    let is_level = (shover.centre[2] - shoved.centre[2]).abs() < shover.body.height() / 2;
    if aim > 0.0 && distance < metres(shover.radius + shoved.radius + SHOVE_REACH) && is_level {
        let fleeing = dot([0, 1].map(|axis| shoved.velocity[axis] as f32 * SPEED_PER_UNIT), ahead);
        let strength = (1.0 - f32::from(shover.body.squeeze) / PINNED).max(0.0);
        let pressure = 550.0 * aim * (strength * (1.0 - fleeing / 2.5).clamp(0.0, 1.0));
        let force = [ahead[0] * pressure, ahead[1] * pressure, 0.0];
        shover.load.push(force.map(|part| part * -0.5), pressure);
        shoved.load.push(force, pressure);
    }
}

fn carry(surfer: &mut Mover, bearer: &mut Mover) {
    let (body, height) = (surfer.body, metres(surfer.bottom() - bearer.bottom()));
    let too_low = metres(bearer.top() - surfer.bottom()) + HOLD_ABOVE;
    let (apart, within) = (between_spines(surfer, bearer), metres(bearers_within(&body)));
    if surfs(&bearer.body) || too_low < -HOLD_ABOVE || height < -0.5 || dot(apart, apart) > within * within {
        return;
    }
    let (speed, mass) =
        (surfer.velocity.map(|it| it as f32 * SPEED_PER_UNIT), body.mass_sixteenths() as f32 / 16.0);
    let rise = if body.means_to_surf() { (4.0 * too_low).min(LIFT_SPEED) } else { -LIFT_SPEED };
    let lift = (0.17 + 0.2 * (rise - speed[2])).clamp(0.0, 0.3) * mass * GRAVITY;
    let pace = (f32::from(body.intent.pace) / 50.0).min(1.0) * f32::from(body.recline) / f32::from(FLAT)
        * (1.0 - f32::from(body.squeeze) / 100.0).max(0.0);
    let heading = si::direction(body.intent.heading);
    let [x, y] = [0, 1].map(|axis| (heading[axis] * pace - speed[axis]).clamp(-1.0, 1.0) * 0.25 * lift);
    surfer.load.push([x, y, lift], 0.0);
    bearer.load.push([-x, -y, -lift], 0.0);
    surfer.load.bearers += i32::from(height > 1.5);
}

fn surfs(body: &Body) -> bool {
    body.recline > 0 || body.means_to_surf()
}

fn shoves(body: &Body) -> bool {
    body.shove_left > SHOVE_TICKS / 2
}

fn bearers_within(body: &Body) -> i32 {
    units(0.65) - (units(0.65) - units(0.42)) / i32::from(FLAT) * i32::from(body.recline)
}

fn between_centres(a: &Mover, b: &Mover) -> Flat {
    [0, 1].map(|axis| metres(a.centre[axis] - b.centre[axis]))
}

fn metres(units: i32) -> f32 {
    units as f32 * METRES_PER_UNIT
}

fn dot(u: Flat, v: Flat) -> f32 {
    u[0] * v[0] + u[1] * v[1]
}
