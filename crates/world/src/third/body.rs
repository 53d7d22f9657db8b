//! A body, and the half of a tick in which it takes its inputs.

use bytemuck::{Pod, Zeroable};

use super::FURTHEST;
use crate::digest::mix;
use crate::si::{self, SPEED_PER_UNIT, TICK_SECONDS};
use crate::{BodyId, Input, InputNumber, Intent, Place, units};

pub const MIN_RADIUS: i32 = units(0.17);
pub const FLAT: u8 = 32;
pub const GROWN: u16 = 64;
pub const SHOVE_TICKS: u8 = 12;
/// Newtons of squeeze at which nobody can push any more.
pub const PINNED: f32 = 900.0;
/// Stances.
const PRESS: u8 = 1;
const SURF: u8 = 2;

/// As its checkpoints have it. The fields mean what they do in today's [`crate::Body`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Body {
    pub id: BodyId,
    pub(super) x: i32,
    pub(super) y: i32,
    pub(super) z: i32,
    pub(super) velocity: [i16; 3],
    pub(super) squeeze: u16,
    pub(super) intent: Intent,
    last_input: InputNumber,
    trail: u32,
    pub(super) age: u16,
    pub(super) aloft: u8,
    jump_wait: u8,
    pub(super) shove_left: u8,
    emote: u8,
    emote_left: u8,
    pub(super) recline: u8,
    pub(super) spine: u8,
    girth: u8,
    stature: u8,
    weight: u8,
}

impl Body {
    pub fn all_in(bytes: &[u8]) -> Vec<Body> {
        bytes.chunks_exact(size_of::<Body>()).map(bytemuck::pod_read_unaligned).collect()
    }

    /// The sum of their hashes.
    pub fn sum(bodies: &[Body]) -> u64 {
        let hash =
            |&body| bytemuck::cast::<Body, [u64; 6]>(body).into_iter().fold(0, |hash, word| mix(hash ^ word));
        bodies.iter().map(hash).fold(0, u64::wrapping_add)
    }

    /// As a body of today's rules, in the same place and as far grown.
    pub fn carried_over(&self) -> crate::Body {
        let body = crate::Body::carried_over(self.id, self.place(), self.z, self.intent, self.last_input);
        crate::Body { age: self.age.min(GROWN), ..body }
    }

    pub(super) fn arrive(id: BodyId, place: Place) -> Body {
        let [x, y] = [place.x, place.y].map(|at| at.clamp(0, FURTHEST));
        let [girth, a, b, ..] = mix(id.0.into()).to_le_bytes();
        let stature = a.midpoint(b);
        Body { id, x, y, girth, stature, weight: girth.midpoint(stature), ..Body::zeroed() }
    }

    pub(super) fn place(&self) -> Place {
        Place { x: self.x, y: self.y }
    }

    pub(super) fn full_radius(&self) -> i32 {
        MIN_RADIUS + i32::from(self.girth) * ((units(0.21) - MIN_RADIUS) / 255)
    }

    pub(super) fn radius(&self) -> i32 {
        self.scaled(self.full_radius())
    }

    pub(super) fn height(&self) -> i32 {
        let full = units(1.52) + i32::from(self.stature) * ((units(1.94) - units(1.52)) / 255);
        2 * self.radius() + self.scaled(self.scaled(full - 2 * self.full_radius()))
    }

    pub(super) fn mass_sixteenths(&self) -> i32 {
        50 * 16 + 3 * i32::from(self.weight)
    }

    pub(super) fn means_to_surf(&self) -> bool {
        self.intent.deeds & 3 == SURF
    }

    /// `inputs` are its own, by number.
    pub(super) fn act(&mut self, inputs: &[Input]) {
        self.age = self.age.checked_add(1).unwrap_or(GROWN);
        for left in [&mut self.jump_wait, &mut self.shove_left, &mut self.emote_left] {
            *left = left.saturating_sub(1);
        }
        self.emote = if self.emote_left == 0 { 0 } else { self.emote };
        inputs.iter().for_each(|input| self.take(input));
        if self.jump_wait > 0 && self.aloft == 0 {
            (self.velocity[2], self.aloft, self.jump_wait) = (units_a_tick(2.12), 1, 0);
        }
        if self.recline == 0 && (self.aloft <= 16 || self.squeeze > 0) {
            self.stride();
        }
    }

    fn scaled(&self, length: i32) -> i32 {
        length * i32::from(self.age.min(GROWN)) / i32::from(GROWN)
    }

    fn take(&mut self, &Input { number, intent, .. }: &Input) {
        let what = u64::from(number.0) << 32 | u64::from(u32::from_le_bytes(bytemuck::cast(intent)));
        self.trail = mix(mix(u64::from(self.trail) << 16 | u64::from(self.age)) ^ what) as u32;
        self.last_input = self.last_input.max(number);
        self.intent = Intent { deeds: intent.deeds & 3, ..intent };
        if intent.jumps() {
            self.jump_wait = 4;
        }
        if intent.shoves() && self.shove_left == 0 {
            self.shove_left = SHOVE_TICKS;
        }
        if intent.emote() != 0 {
            (self.emote, self.emote_left) = (intent.emote(), 45);
        }
    }

    fn stride(&mut self) {
        const RESPONSE_SECONDS: f32 = 0.55;
        const GRIP: f32 = 3.0;
        let ([vx, vy, _], [wx, wy]) = (self.velocity.map(si::speed), self.wanted_velocity());
        let (ax, ay) = ((wx - vx) * (1.0 / RESPONSE_SECONDS), (wy - vy) * (1.0 / RESPONSE_SECONDS));
        let squared = ax * ax + ay * ay;
        let seconds = if squared > GRIP * GRIP { TICK_SECONDS * GRIP / squared.sqrt() } else { TICK_SECONDS };
        self.velocity[0] = units_a_tick(vx + ax * seconds);
        self.velocity[1] = units_a_tick(vy + ay * seconds);
    }

    fn wanted_velocity(&self) -> [f32; 2] {
        const PRESS_SPEED: f32 = 1.34;
        let (pace, squeeze) = (f32::from(self.intent.pace), f32::from(self.squeeze));
        let (speed, will, jostles, digs_in) = if self.intent.deeds & 3 == PRESS {
            (pace * (PRESS_SPEED / 255.0), 110.0 / (110.0 + squeeze), 1.3, 0.0)
        } else {
            let speed = (pace * (1.0 / 50.0)).min(4.0);
            (speed, 1.0 - squeeze / (42.0 * (1.0 + speed)), 0.7, 0.5)
        };
        let ahead = (speed * will).max(-1.3) * (1.0 - squeeze * (1.0 / PINNED)).max(0.0);
        let (stuck, keen) = ((1.0 - will).min(1.0), (speed * (1.0 / PRESS_SPEED)).min(1.0));
        let (aside, back) = ((jostles * keen + 0.02) * stuck, digs_in * (speed - 1.4).max(0.0) * stuck);
        let (heading, whim) = (si::direction(self.intent.heading), si::direction(self.whim()));
        [0, 1].map(|axis| heading[axis] * ahead + whim[axis] * aside - si::speed(self.velocity[axis]) * back)
    }

    fn whim(&self) -> u8 {
        let own = self.id.0.wrapping_mul(0x9e37_79b9);
        let spell = (u32::from(self.age) + (own >> 24)) / 14;
        let hash = (own ^ spell).wrapping_mul(0x85eb_ca6b);
        ((hash ^ hash >> 15).wrapping_mul(0xc2b2_ae35) >> 24) as u8
    }
}

/// Toward zero, but not quite as a cast would round.
fn units_a_tick(speed: f32) -> i16 {
    const WHOLE: f32 = (3 << 22) as f32;
    (speed * (1.0 / SPEED_PER_UNIT) - 0.5f32.copysign(speed) + WHOLE).to_bits() as i16
}
