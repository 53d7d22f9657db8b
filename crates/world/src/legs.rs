//! How hard a body pushes where its player wants to go. It reads no neighbour, only what the last advance noted
//! of them: how squeezed the body is, and how hemmed in.

use bytemuck::{Pod, Zeroable};
use fearless_simd::prelude::*;

use crate::Intent;
use crate::batch::Batch;
use crate::lanes::share;
use crate::si::{METRES_PER_UNIT, SPEED_PER_UNIT, TICK_SECONDS};

/// Metres a second.
const SPRINT: f32 = 4.0;
/// The pace of someone who presses with all their effort and meets nobody.
const PRESS_SPEED: f32 = 1.34;
/// Legs close the gap to the speed that is wanted in about this long.
const RESPONSE_SECONDS: f32 = 0.5;
/// The most that legs gain or lose, in metres a second each second.
const GRIP: f32 = 2.7;
/// Newtons of squeeze at which nobody can push any more.
const PINNED: f32 = 1500.0;
/// A walker stops pushing at this squeeze, and as much again for each metre a second of pace.
const WALKER_STOPS: f32 = 200.0;

/// A body's *stride* is the ground that it covers in this many seconds, up to so many metres.
const HEADWAY: f32 = 0.58;
const LONGEST_STRIDE: f32 = 0.6;
/// Effort is halved when others are this many metres into the stride, for each metre a second that is asked for.
const PATIENCE: f32 = 0.012;
/// The share of their effort that those who press keep, whoever is in the way, and the squeeze by which that is gone
/// at full effort. So they close up and lean where walkers would queue.
const LEAN: f32 = 0.31;
const LEAN_STOPS: f32 = 100.0;
/// The share that they keep even then, at full effort. It falls off faster than effort does.
const WEIGHT: f32 = 0.066;
/// The same for walkers, who close up in a queue until they brush against each other.
const CLOSE_UP: f32 = 0.35;
const CLOSE_UP_STOPS: f32 = 45.0;
/// Metres a second: a run starts at the first, and is wild at the second.
const JOG: f32 = 1.6;
const RUN: f32 = 2.4;
/// The share of their effort that the wild keep, whoever is in the way.
const RECKLESS: f32 = 0.03;
/// Metres a second that they keep beyond that while they only bump into others, and the squeeze by which that is gone.
/// As a share it would carry a crowd of sprinters into a jam at full speed.
const ABANDON: f32 = 1.8;
const ABANDON_STOPS: f32 = 60.0;
/// Newtons with which a body steps aside, for each metre that it is into a runner's stride and each newton of its
/// squeeze. So it is gentle in the open, where only the second figure counts as squeeze, and holds back a crush.
const DODGE: f32 = 27.0;
const DODGE_IN_THE_OPEN: f32 = 58.0;
/// Metres a second: whoever already moves this fast steps aside no more, or runners together would fling them.
const DODGE_SPEED: f32 = 2.0;

/// Where a body wants to go, as its neighbours see it. It follows from the body alone.
#[derive(Clone, Copy)]
pub(crate) struct Aim<S: Simd> {
    /// The velocity that its player asks for.
    pub wish: [S::f32s; 2],
    /// Its stride, in seconds of that velocity.
    pub headway: S::f32s,
    pub presses: S::mask32s,
    /// Newtons with which it steps aside, for each metre that it is into a runner's stride.
    pub dodge: S::f32s,
}

/// One body's [`Aim`], in four words.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(16))]
pub(crate) struct PackedAim(pub [i32; 4]);

impl<S: Simd> Aim<S> {
    #[inline(always)]
    pub fn pack(self) -> [S::i32s; 4] {
        let headway = self.presses.select(-self.headway, self.headway);
        [self.wish[0].bitcast(), self.wish[1].bitcast(), headway.bitcast(), self.dodge.bitcast()]
    }

    #[inline(always)]
    pub fn unpack([x, y, headway, dodge]: [S::i32s; 4]) -> Self {
        let (wish, headway) = ([x.bitcast(), y.bitcast()], headway.bitcast::<S::f32s>());
        Aim { wish, headway: headway.abs(), presses: headway.simd_lt(0.0), dodge: dodge.bitcast() }
    }
}

/// What one tick's push with the legs leaves in the fields of a [`crate::Body`] that have these names.
pub(crate) struct Stride<S: Simd> {
    pub velocity: [S::i32s; 2],
    pub astray: [S::i32s; 2],
}

impl<S: Simd> Batch<S> {
    #[inline(always)]
    pub(crate) fn stride(&self) -> Stride<S> {
        let ([vx, vy], asked) = (self.velocity(), self.asked_speed());
        let (ahead, [east, north]) = (asked * self.will(asked), self.course());
        let keen = (asked * (1.0 / PRESS_SPEED)).min(1.0);
        let [bx, by] = self.keep_balance(keen);
        let ax = (east * ahead + bx - vx) * (1.0 / RESPONSE_SECONDS);
        let ay = (north * ahead + by - vy) * (1.0 / RESPONSE_SECONDS);
        let seconds = self.all(TICK_SECONDS * GRIP) / (ax * ax + ay * ay).sqrt().max(GRIP);
        // Rounded toward zero, so that a body that slows does come to rest.
        let (x, y) =
            ((vx + ax * seconds) * (1.0 / SPEED_PER_UNIT), (vy + ay * seconds) * (1.0 / SPEED_PER_UNIT));
        Stride { velocity: [x.to_int(), y.to_int()], astray: self.drift(keen) }
    }

    #[inline(always)]
    pub(crate) fn aim(&self) -> Aim<S> {
        let speed = self.is_upright().select(self.asked_speed(), self.all(0.0));
        let ([x, y], [vx, vy]) = (self.course(), self.velocity());
        let haste = (vx * vx + vy * vy) * (1.0 / (DODGE_SPEED * DODGE_SPEED));
        // The wild claim their whole stride even before they have room to take it.
        let stride = ((vx * x + vy * y).min(speed) * HEADWAY).max(wildness::<S>(speed) * LONGEST_STRIDE);
        Aim {
            wish: [x * speed, y * speed],
            headway: stride.max(1e-6).min(LONGEST_STRIDE) / speed.max(1e-3),
            presses: self.presses(),
            dodge: (self.squeeze() + DODGE_IN_THE_OPEN) * DODGE * (self.until(PINNED) - haste).max(0.0),
        }
    }

    /// From 1 when it is not squeezed to 0 at so many newtons.
    #[inline(always)]
    pub(crate) fn until(&self, stops: f32) -> S::f32s {
        (self.squeeze() * (-1.0 / stops) + 1.0).max(0.0)
    }

    /// Metres a second.
    #[inline(always)]
    fn asked_speed(&self) -> S::f32s {
        let steps = [PRESS_SPEED / 255.0, 1.0 / Intent::PACE_PER_METRE_A_SECOND];
        (self.pace() * self.presses().select(self.all(steps[0]), self.all(steps[1]))).min(SPRINT)
    }

    /// The share of the speed that is asked for that it still tries for.
    ///
    /// That fades as others get into its stride, which slows a walk as it gets denser. Each in a pit is left with a
    /// few newtons, which add up from its rim to its front. It also fades with squeeze, which bounds that sum.
    #[inline(always)]
    fn will(&self, asked: S::f32s) -> S::f32s {
        let (one, hemmed) = (self.all(1.0), self.hemmed() * self.hemmed() * METRES_PER_UNIT);
        let borne = asked * PATIENCE + 1e-4;
        let free = borne * borne / (borne * borne + hemmed * hemmed);

        let effort = asked * (1.0 / PRESS_SPEED);
        let leaning = (one - self.squeeze() / (effort * effort * LEAN_STOPS + 1.0)).max(0.0);
        let wild = (self.until(ABANDON_STOPS) * ABANDON / asked.max(JOG) + RECKLESS) * wildness::<S>(asked);
        let regardless = self.presses().select(
            leaning * LEAN + effort * (effort + 1.0) * (0.5 * WEIGHT),
            self.until(CLOSE_UP_STOPS) * CLOSE_UP + wild,
        );
        let stops = self.presses().select(self.all(PINNED), (asked + 1.0) * WALKER_STOPS);
        (free + (one - free) * regardless.min(1.0)) * (one - self.squeeze() / stops).max(0.0)
    }
}

/// From 0 for a walk to 1 for a run.
#[inline(always)]
pub(crate) fn wildness<S: Simd>(speed: S::f32s) -> S::f32s {
    share::<S>((speed - JOG) * (1.0 / (RUN - JOG)))
}
