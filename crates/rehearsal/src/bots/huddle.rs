//! How huddlers agree where to meet without talking.
//!
//! Each round lays a grid over the venue, turned and shifted by the seed, with cells that hold about `size`
//! huddlers. Each huddler makes for the middle of the cell that its home is in, and then goes home again.
//! So the groups are new in every round, and the crowd as a whole neither clumps nor drifts.

use std::f32::consts::TAU;
use std::time::Duration;

use fastrand::Rng;
use glam::Vec2;
use quayside_world::{Axis, Bounds, metres};
use serde::{Deserialize, Serialize};

use crate::record::mix;
use crate::scenario::{Crowd, Cue, Deed, Movement};

/// The share of a round that is spent coming and being together.
const PACKING: f32 = 0.65;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Phase {
    Pack { at: Vec2 },
    Scatter,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Huddles {
    seed: u64,
    square_metres_each: f32,
}

impl Huddles {
    /// For the huddle that `crowd` is cued to at `since`. How thick on the ground its players are follows
    /// from the script: where most of the crowd was last sent, and how many of them huddle.
    pub fn new(seed: u64, crowd: &Crowd, since: Duration) -> Huddles {
        let is_huddle =
            |cue: &Cue| cue.at == since && matches!(cue.deed, Deed::Move(Movement::Huddle { .. }));
        let mut from_huddle = crowd.cues.iter().skip_while(|cue| !is_huddle(cue));
        let Some(huddle) = from_huddle.next() else { return Huddles::default() };
        let rivals = from_huddle.filter(|cue| cue.at == since && matches!(cue.deed, Deed::Move(_)));
        let called_away = rivals.filter(|cue| cue.within.is_none());
        let share = called_away.fold(huddle.share, |share, cue| share * (1.0 - cue.share));

        let earlier =
            crowd.cues.iter().filter(|cue| cue.at < since && cue.share > 0.5 && cue.within.is_none());
        let last_area = earlier.filter_map(|cue| Some((cue.at, roamed(cue)?))).max_by_key(|&(at, _)| at);
        let ground = last_area.map_or(crowd.spawn, |(_, area)| area);
        let [width, depth] = [Axis::X, Axis::Y].map(|axis| metres(ground.extent(axis) as i32));
        // However small the area, a body takes a sixth of a square metre.
        let square_metres_each = (width * depth / f64::from(crowd.count)).max(1.0 / 6.0) / share.max(1e-3);
        Huddles { seed: mix(seed ^ since.as_micros() as u64), square_metres_each: square_metres_each as f32 }
    }

    pub fn phase(&self, home: Vec2, size: u32, period: Duration, elapsed: f32) -> Phase {
        let rounds = elapsed / period.as_secs_f32();
        if rounds.fract() >= PACKING {
            return Phase::Scatter;
        }
        let mut rng = Rng::with_seed(mix(self.seed ^ rounds as u64));
        let side = (size as f32 * self.square_metres_each).sqrt();
        let (turn, shift) = (Vec2::from_angle(rng.f32() * TAU), Vec2::new(rng.f32(), rng.f32()));
        let middle = ((turn.rotate(home) / side + shift).round() - shift) * side;
        Phase::Pack { at: Vec2::new(turn.x, -turn.y).rotate(middle) }
    }
}

fn roamed(cue: &Cue) -> Option<Bounds> {
    match cue.deed {
        Deed::Move(Movement::Wander { area } | Movement::Mosh { area }) => Some(area),
        _ => None,
    }
}
