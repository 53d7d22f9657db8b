//! The second half of a tick: a body takes its own inputs and pushes with its legs. It reads no neighbour.

use crate::digest::mix;
use crate::si::{self, TICK_SECONDS};
use crate::{Body, Input, Intent, Stance};

/// Metres a second.
const SPRINT: f32 = 4.0;
/// The pace of someone who presses with all their effort and meets nobody.
const PRESS_SPEED: f32 = 1.34;
/// Legs close the gap to the speed that is wanted in about this long.
const RESPONSE_SECONDS: f32 = 0.5;
/// The most that legs gain or lose, in metres a second each second.
const GRIP: f32 = 3.5;
/// The squeeze at which a walker stops pushing on, in newtons.
const WALKER_YIELDS: f32 = 300.0;
/// The same for someone who presses with all their effort.
const PRESSER_YIELDS: f32 = 1000.0;

/// Rises 0.22 m, and lands in time for a beat of 140 a minute.
const JUMP_SPEED: f32 = 2.12;
/// A jump that is asked for just before landing is made on landing.
const JUMP_WAIT_TICKS: u8 = 4;
/// Someone who hops steers with each landing. We spread that push over the hop, which lasts this long.
const HOP_TICKS: u8 = 16;
const SHOVE_TICKS: u8 = 6;
const EMOTE_TICKS: u8 = 45;

/// Has every body act. Both slices are sorted. Inputs of bodies that are not there are skipped.
pub fn act_all(bodies: &mut [Body], mut inputs: &[Input]) {
    for body in bodies {
        let others = inputs.iter().take_while(|input| input.body < body.id).count();
        let own = inputs[others..].iter().take_while(|input| input.body == body.id).count();
        body.act(&inputs[others..others + own]);
        inputs = &inputs[others + own..];
    }
}

impl Body {
    /// The second half of every tick. `inputs` are the body's own for this tick, by number.
    #[inline]
    pub fn act(&mut self, inputs: &[Input]) {
        self.count_tick();
        inputs.iter().for_each(|input| self.take(input));
        if self.jump_wait > 0 && self.aloft == 0 {
            self.jump();
        }
        if self.aloft <= HOP_TICKS {
            self.stride();
        }
    }

    fn count_tick(&mut self) {
        self.age = self.age.wrapping_add(1);
        self.jump_wait = self.jump_wait.saturating_sub(1);
        self.shove_left = self.shove_left.saturating_sub(1);
        self.emote_left = self.emote_left.saturating_sub(1);
        if self.emote_left == 0 {
            self.emote = 0;
        }
    }

    fn take(&mut self, input: &Input) {
        let intent = input.intent;
        let what = u64::from(input.number.0) << 32 | u64::from(u32::from_le_bytes(bytemuck::cast(intent)));
        self.trail = mix(mix(u64::from(self.trail) << 16 | u64::from(self.age)) ^ what) as u32;
        self.last_input = self.last_input.max(input.number);
        self.intent = intent.held();
        if intent.jumps() {
            self.jump_wait = JUMP_WAIT_TICKS;
        }
        if intent.shoves() {
            self.shove_left = SHOVE_TICKS;
        }
        if intent.emote() != 0 {
            (self.emote, self.emote_left) = (intent.emote(), EMOTE_TICKS);
        }
    }

    fn jump(&mut self) {
        self.velocity[2] = si::units_a_tick(JUMP_SPEED);
        (self.aloft, self.jump_wait) = (1, 0);
    }

    #[inline]
    fn stride(&mut self) {
        let [vx, vy, _] = self.velocity();
        let [east, north] = si::direction(self.intent.heading);
        let speed = self.wanted_speed();
        let (ax, ay) = ((east * speed - vx) / RESPONSE_SECONDS, (north * speed - vy) / RESPONSE_SECONDS);
        let seconds = TICK_SECONDS * GRIP / (ax * ax + ay * ay).sqrt().max(GRIP);
        self.velocity[0] = si::units_a_tick(vx + ax * seconds);
        self.velocity[1] = si::units_a_tick(vy + ay * seconds);
    }

    /// Effort fades as a body is squeezed. If it did not, the pushes of a deep crowd would add up to
    /// ten times the load of the worst real crush.
    fn wanted_speed(&self) -> f32 {
        let pace = f32::from(self.intent.pace);
        let (speed, yields) = match self.intent.stance() {
            Stance::Press => {
                let effort = pace / 255.0;
                (PRESS_SPEED * effort, WALKER_YIELDS + (PRESSER_YIELDS - WALKER_YIELDS) * effort)
            }
            Stance::Walk | Stance::Surf => {
                ((pace / Intent::PACE_PER_METRE_A_SECOND).min(SPRINT), WALKER_YIELDS)
            }
        };
        speed * (1.0 - self.squeeze() / yields).max(0.0)
    }
}
