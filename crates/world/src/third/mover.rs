//! A body in the middle of a tick, and how it moves under its load.

use super::body::{Body, FLAT, GROWN};
use super::ground::{Disc, Ground};
use super::{MAX_MOVE, arms};
use crate::digest::mix;
use crate::si::{GRAVITY, SPEED_PER_UNIT, TICK_SECONDS};
use crate::{Place, Venue, units};

pub const SUBSTEPS: i32 = 2;
pub const SUBSTEP_SECONDS: f32 = TICK_SECONDS / SUBSTEPS as f32;
const GAIN: f32 = SUBSTEP_SECONDS / SPEED_PER_UNIT;

/// What presses on a body in a substep, in 16ths of a newton or of a kilogram.
#[derive(Default)]
pub struct Load {
    force: [i32; 3],
    pressure: i32,
    pub ballast: i32,
    pub is_tangled: bool,
    pub tight: i32,
    pub bearers: i32,
}

impl Load {
    pub fn push(&mut self, force: [f32; 3], pressure: f32) {
        self.pressure = self.pressure.wrapping_add((pressure * 16.0) as i32);
        self.force = [0, 1, 2].map(|axis| self.force[axis].wrapping_add((force[axis] * 16.0) as i32));
    }
}

pub struct Mover {
    /// As the tick began.
    pub body: Body,
    pub centre: [i32; 3],
    pub velocity: [i32; 3],
    pub radius: i32,
    /// Half the length of its upright axis.
    pub trunk: i32,
    pub load: Load,
    /// If any wall is near.
    ground: Option<Ground>,
    landed: bool,
}

impl Mover {
    pub fn of(&body: &Body, venue: &Venue) -> Mover {
        let radius = body.radius();
        let trunk = (body.height() / 2 - radius) * i32::from(FLAT - body.recline) / i32::from(FLAT);
        let (centre, velocity) = ([body.x, body.y, body.z + radius + trunk], body.velocity.map(i32::from));
        let ground = Ground::unless_open(venue, body.place(), clearance(&body) + MAX_MOVE);
        Mover { body, centre, velocity, radius, trunk, load: Load::default(), ground, landed: false }
    }

    pub fn bottom(&self) -> i32 {
        self.centre[2] - self.radius - self.trunk
    }

    pub fn top(&self) -> i32 {
        self.centre[2] + self.radius + self.trunk
    }

    pub fn step(&mut self) {
        const ONE: i64 = 1 << 20;
        let mass = self.body.mass_sixteenths().max(self.load.ballast);
        let gain = i64::from((GAIN * ONE as f32) as u32 / mass as u32);
        let fastest = if self.load.is_tangled { (1.0 / SPEED_PER_UNIT) as i32 } else { MAX_MOVE };
        self.velocity[2] -= (GRAVITY * GAIN) as i32;
        for (velocity, force) in self.velocity.iter_mut().zip(self.load.force) {
            let gained = (i64::from(force) * gain + ONE / 2) >> ONE.ilog2();
            *velocity = velocity.wrapping_add(gained as i32).clamp(-fastest, fastest);
        }
        let floor = self.walk();
        let bottom = self.bottom() + self.velocity[2] / SUBSTEPS;
        self.landed = bottom <= floor;
        self.centre[2] = bottom.max(floor) + self.radius + self.trunk;
        self.velocity[2] = if self.landed { 0 } else { self.velocity[2] };
    }

    pub fn finish(self) -> Body {
        let (mut body, load) = (self.body, &self.load);
        (body.x, body.y, body.z) = (self.centre[0], self.centre[1], self.bottom());
        body.velocity = self.velocity.map(|part| part as i16);
        body.squeeze = (load.pressure as u32 / 32).min(u16::MAX.into()) as u16;
        body.aloft = if self.landed { 0 } else { body.aloft.saturating_add(1) };
        let luck = mix(u64::from(body.x as u32) << 32 | u64::from(body.y as u32));
        if body.age < GROWN && (luck.trailing_zeros() as i32) < load.tight / units(0.008) {
            body.age = body.age.saturating_sub(1);
        } else if body.age < GROWN && load.ballast == 0 {
            body.age += 3;
        }
        arms::recline(&mut body, load);
        body
    }

    /// Returns the height of the floor where it ends.
    fn walk(&mut self) -> i32 {
        let wanted = [self.velocity[0] / SUBSTEPS, self.velocity[1] / SUBSTEPS];
        let centre = Place { x: self.centre[0], y: self.centre[1] };
        let disc = Disc { centre, z: self.bottom(), radius: self.radius };
        let (step, kept, floor) = match &self.ground {
            Some(ground) => ground.walk(disc, clearance(&self.body), wanted),
            None => (wanted, wanted, 0),
        };
        [self.centre[0], self.centre[1]] = [centre.x + step[0], centre.y + step[1]];
        if kept != wanted {
            let [x, y] = [0, 1].map(|axis| ((wanted[axis] - kept[axis]) * SUBSTEPS) as f32);
            let taken = (x * x + y * y).sqrt() * self.body.mass_sixteenths() as f32 / GAIN;
            self.load.pressure = self.load.pressure.wrapping_add(taken as i32);
            [self.velocity[0], self.velocity[1]] = kept.map(|step| step * SUBSTEPS);
        }
        floor
    }
}

/// How far it keeps from walls.
fn clearance(body: &Body) -> i32 {
    body.full_radius() + arms::half_spine(body)
}
