//! How a player moves under each movement cue. It knows only where its own connection last showed it.

use std::f32::consts::{PI, TAU};

use fastrand::Rng;
use glam::Vec2;
use quayside_world::{Bounds, Intent, Place, Stance, metres};
use serde::{Deserialize, Serialize};

use super::huddle::{Huddles, Phase};
use crate::scenario::Movement;

/// Radians a second: about-face in half a second.
const TURN_RATE: f32 = TAU;
/// Near enough to a goal, in metres.
const ARRIVED: f32 = 0.3;
/// A player slows so as to cover what is left in this long, plus the time until it next decides. That
/// allows for its legs and for a view that is a third of a second old.
const BRAKING_SECONDS: f32 = 0.9;

pub fn point(place: Place) -> Vec2 {
    Vec2::new(metres(place.x) as f32, metres(place.y) as f32)
}

/// What a player knows when it decides.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub at: Vec2,
    /// Seconds since its movement cue was given, and since it last decided.
    pub elapsed: f32,
    pub gap: f32,
}

/// A way to go. For [`Stance::Press`] the pace is an effort from 0 to 1, and otherwise metres a second.
#[derive(Clone, Copy, Debug)]
struct Wish {
    stance: Stance,
    toward: Vec2,
    pace: f32,
}

impl Wish {
    fn walk(toward: Vec2, pace: f32) -> Wish {
        Wish { stance: Stance::Walk, toward, pace }
    }

    fn stop_at(goal: Vec2, speed: f32, moment: Moment) -> Wish {
        let way = goal - moment.at;
        if way.length() < ARRIVED {
            return Wish::walk(Vec2::ZERO, 0.0);
        }
        Wish::walk(way, speed.min(way.length() / (BRAKING_SECONDS + moment.gap)))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Steering {
    heading: f32,
    /// This person's own speeds, as a multiple of the usual ones.
    vigour: f32,
    /// What it has in mind, a point or a direction by the movement, and until when.
    #[serde(with = "super::saved::point")]
    aim: Vec2,
    aim_until: f32,
    /// Where it stood when the movement began or, for a wanderer, when it last checked its progress.
    #[serde(with = "super::saved::any_point")]
    mark: Option<Vec2>,
}

impl Steering {
    pub fn new(rng: &mut Rng) -> Steering {
        let vigour = between(rng, 0.8, 1.2);
        Steering { heading: rng.f32() * TAU, vigour, aim: Vec2::ZERO, aim_until: 0.0, mark: None }
    }

    /// For a new movement, or a new body.
    pub fn start_afresh(&mut self) {
        (self.aim_until, self.mark) = (0.0, None);
    }

    pub fn decide(&mut self, movement: Movement, huddles: &Huddles, moment: Moment, rng: &mut Rng) -> Intent {
        let wish = match movement {
            Movement::Idle => self.idle(moment, rng),
            Movement::Wander { area } => self.wander(area, moment, rng),
            Movement::Walk { to, speed, .. } => Wish::stop_at(point(to), speed as f32, moment),
            Movement::Press { to, effort } => {
                Wish { stance: Stance::Press, toward: point(to) - moment.at, pace: effort as f32 }
            }
            Movement::Mosh { area } => self.mosh(area, moment, rng),
            Movement::Circle { centre, radius } => self.circle(point(centre), radius as f32, moment),
            Movement::Huddle { size, period } => {
                let home = *self.mark.get_or_insert(moment.at);
                self.huddle(huddles.phase(home, size, period, moment.elapsed), home, moment)
            }
        };
        self.follow(wish, moment.gap)
    }

    /// Walks toward a place on its way, and does not slow for it.
    pub fn pass(&mut self, waypoint: Place, speed: f32, moment: Moment) -> Intent {
        self.follow(Wish::walk(point(waypoint) - moment.at, speed), moment.gap)
    }

    pub fn surf(&mut self, to: Place, moment: Moment) -> Intent {
        let wish = Wish::stop_at(point(to), 1.3, moment);
        self.follow(Wish { stance: Stance::Surf, ..wish }, moment.gap)
    }

    /// Turns toward the wish as fast as a person can.
    fn follow(&mut self, wish: Wish, gap: f32) -> Intent {
        if wish.toward != Vec2::ZERO {
            let turn = (wish.toward.to_angle() - self.heading + PI).rem_euclid(TAU) - PI;
            self.heading = (self.heading + turn.clamp(-TURN_RATE * gap, TURN_RATE * gap)).rem_euclid(TAU);
        }
        let scale = if wish.stance == Stance::Press { 255.0 } else { Intent::PACE_PER_METRE_A_SECOND };
        let heading = (self.heading / TAU * 256.0).round() as u32 as u8;
        Intent::new(wish.stance, heading, (wish.pace * scale).round() as u8)
    }

    fn tires_of_aim(&mut self, moment: Moment, seconds: f32) -> bool {
        let tired = moment.elapsed >= self.aim_until;
        if tired {
            self.aim_until = moment.elapsed + seconds;
        }
        tired
    }

    /// Looks about, and shifts its weight: toward where it began, if it has drifted.
    fn idle(&mut self, moment: Moment, rng: &mut Rng) -> Wish {
        let drift = *self.mark.get_or_insert(moment.at) - moment.at;
        if self.tires_of_aim(moment, between(rng, 1.0, 4.0)) {
            let strayed = (0.15..0.5).contains(&drift.length());
            self.aim = if strayed { drift } else { Vec2::from_angle(self.heading + between(rng, -1.5, 1.5)) };
        }
        let sway = (moment.elapsed * self.vigour * PI).sin().max(0.0);
        Wish::walk(self.aim, 0.1 * sway)
    }

    /// Picks another point when it gets there, or finds that it is getting nowhere.
    fn wander(&mut self, area: Bounds, moment: Moment, rng: &mut Rng) -> Wish {
        const PATIENCE_SECONDS: f32 = 4.0;
        let stuck = self.tires_of_aim(moment, PATIENCE_SECONDS)
            && self.mark.replace(moment.at).is_none_or(|mark| mark.distance(moment.at) < 0.5);
        let speed = 1.3 * self.vigour;
        if stuck || self.aim.distance(moment.at) < speed * (0.5 + moment.gap) {
            self.aim = somewhere_in(area, rng);
        }
        Wish::walk(self.aim - moment.at, speed)
    }

    /// Keeps a direction for a second or two, and turns back in before it would leave the area.
    fn mosh(&mut self, area: Bounds, moment: Moment, rng: &mut Rng) -> Wish {
        let speed = 2.5 * self.vigour;
        let (min, max) = (point(area.min), point(area.max));
        if self.tires_of_aim(moment, between(rng, 0.7, 2.0)) {
            self.aim = Vec2::from_angle(rng.f32() * TAU);
        }
        let ahead = moment.at + self.aim * speed * (0.5 + moment.gap);
        let beyond = ahead - ahead.clamp(min, max);
        if beyond.dot(self.aim) > 0.0 || beyond.length() > speed {
            self.aim = (somewhere_in(area, rng) - moment.at).normalize_or_zero();
        }
        Wish::walk(self.aim, speed)
    }

    /// Anticlockwise, as circle pits go, each on a track of its own near the radius.
    fn circle(&self, centre: Vec2, radius: f32, moment: Moment) -> Wish {
        let track = radius * self.vigour;
        let out = (moment.at - centre).normalize_or(Vec2::X);
        let astray = (moment.at.distance(centre) - track) / (0.3 * radius).clamp(1.0, 3.0);
        // Legs can hold only so tight a curve, and have to lean into it before they get there.
        let speed = (2.5 * self.vigour).min((1.5 * track).sqrt());
        let lean = (speed / track * (0.7 + moment.gap / 2.0)).min(1.0);
        Wish::walk(out.perp() - out * (astray + lean), speed)
    }

    fn huddle(&self, phase: Phase, home: Vec2, moment: Moment) -> Wish {
        let hurry = 1.8 * self.vigour;
        match phase {
            // Nobody stops short of the middle, so those who are there are leant on.
            Phase::Pack { at } => {
                let way = at - moment.at;
                Wish::walk(way, (way.length() / (0.6 + moment.gap)).clamp(0.3, hurry))
            }
            Phase::Scatter => Wish::stop_at(home, hurry, moment),
        }
    }
}

fn between(rng: &mut Rng, least: f32, most: f32) -> f32 {
    least + (most - least) * rng.f32()
}

fn somewhere_in(area: Bounds, rng: &mut Rng) -> Vec2 {
    let (min, max) = (point(area.min), point(area.max));
    min + (max - min) * Vec2::new(rng.f32(), rng.f32())
}
