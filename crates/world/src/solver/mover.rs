//! A body in the middle of a tick.

use super::{HALO_DEPTH, Load, SUBSTEP_SECONDS};
use crate::ground::Disc;
use crate::si::{self, GRAVITY, MAX_SPEED, METRES_PER_UNIT};
use crate::{Body, Ground, MAX_MOVE, Place};

const MAX_STEP: i32 = MAX_MOVE / HALO_DEPTH as i32;
/// Units moved in a substep at a metre a second.
const STEP_PER_SPEED: f32 = SUBSTEP_SECONDS / METRES_PER_UNIT;

pub struct Mover {
    pub id: u32,
    pub x: i32,
    pub y: i32,
    pub z: i32,
    pub velocity: [f32; 3],
    pub radius: f32,
    pub height: f32,
    mass: f32,
    pressure: f32,
    landed: bool,
}

impl Mover {
    pub fn of(body: &Body) -> Mover {
        Mover {
            id: body.id.0,
            x: body.x,
            y: body.y,
            z: body.z,
            velocity: body.velocity(),
            radius: body.radius_m(),
            height: body.height() as f32 * METRES_PER_UNIT,
            mass: body.mass(),
            pressure: 0.0,
            landed: false,
        }
    }

    pub fn step(&mut self, load: &Load, ground: &Ground) {
        let gain = SUBSTEP_SECONDS / self.mass.max(load.ballast());
        let force = load.force();
        self.velocity[2] -= GRAVITY * SUBSTEP_SECONDS;
        self.velocity = [0, 1, 2].map(|i| (self.velocity[i] + force[i] * gain).clamp(-MAX_SPEED, MAX_SPEED));
        self.pressure = load.pressure();
        let [dx, dy, dz] = self.velocity.map(|speed| (speed * STEP_PER_SPEED) as i32);
        let (mut step, mut floor) = ([dx, dy], 0);
        let centre = Place { x: self.x, y: self.y };
        if !ground.is_open(centre) {
            let disc = Disc { centre, z: self.z, radius: (self.radius / METRES_PER_UNIT) as i32 };
            step = ground.slide(disc, step, MAX_STEP);
            let centre = Place { x: self.x + step[0], y: self.y + step[1] };
            floor = ground.floor(Disc { centre, ..disc });
            if step != [dx, dy] {
                self.velocity[0] = step[0] as f32 / STEP_PER_SPEED;
                self.velocity[1] = step[1] as f32 / STEP_PER_SPEED;
            }
        }
        (self.x, self.y, self.z) = (self.x + step[0], self.y + step[1], self.z + dz);
        self.landed = self.z <= floor;
        if self.landed {
            (self.z, self.velocity[2]) = (floor, 0.0);
        }
    }

    pub fn store(&self, body: &mut Body) {
        (body.x, body.y, body.z) = (self.x, self.y, self.z);
        body.velocity = self.velocity.map(si::units_a_tick);
        body.squeeze = (self.pressure / 2.0) as u16;
        body.aloft = if self.landed { 0 } else { body.aloft.saturating_add(1) };
    }
}
