//! How hard a body pushes where its player wants to go. It reads no neighbour, only what the last advance noted
//! of them: how squeezed the body is, and how hemmed in.

use bytemuck::{Pod, Zeroable};

use crate::si::{self, METRES_PER_UNIT, TICK_SECONDS};
use crate::{Body, Intent, Stance};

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
const PATIENCE: f32 = 0.0105;
/// The share of their effort that those who press keep, whoever is in the way, and the squeeze by which that is gone
/// at full effort. So they close up and lean where walkers would queue.
const LEAN: f32 = 0.31;
const LEAN_STOPS: f32 = 125.0;
/// The share that they keep even then, at full effort.
const WEIGHT: f32 = 0.06;
/// The same for walkers, who close up in a queue until they brush against each other.
const CLOSE_UP: f32 = 0.26;
const CLOSE_UP_STOPS: f32 = 80.0;
/// Metres a second: a run starts at the first, and is wild at the second.
pub(crate) const JOG: f32 = 1.6;
pub(crate) const RUN: f32 = 2.4;
/// The share of their effort that the wild keep, whoever is in the way.
const RECKLESS: f32 = 0.12;
/// Metres a second that they keep beyond that while they only bump into others, and the squeeze by which that is gone.
/// As a share it would carry a crowd of sprinters into a jam at full speed.
const ABANDON: f32 = 1.8;
const ABANDON_STOPS: f32 = 60.0;
/// Newtons with which a body steps aside, for each metre that it is into a runner's stride and each newton of its
/// squeeze. So it is gentle in the open, where only the second figure counts as squeeze, and holds back a crush.
const DODGE: f32 = 28.0;
const DODGE_IN_THE_OPEN: f32 = 70.0;
/// Metres a second: whoever already moves this fast steps aside no more, or runners together would fling them.
const DODGE_SPEED: f32 = 2.0;

/// Where a body wants to go, as its neighbours see it. It follows from the body alone.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(16))]
pub(crate) struct Aim {
    /// The velocity that its player asks for.
    pub wish: [f32; 2],
    /// Its stride, in seconds of that velocity. It is negated for one who presses.
    pub headway: f32,
    /// Newtons with which it steps aside, for each metre that it is into a runner's stride.
    pub dodge: f32,
}

impl Body {
    /// One tick's push with the legs.
    #[inline]
    pub(crate) fn stride(&mut self) {
        let ([vx, vy, _], asked) = (self.velocity(), self.asked_speed());
        let (ahead, [east, north]) = (asked * self.will(asked), self.course());
        let [bx, by] = self.keep_balance((asked * (1.0 / PRESS_SPEED)).min(1.0));
        let ax = (east * ahead + bx - vx) * (1.0 / RESPONSE_SECONDS);
        let ay = (north * ahead + by - vy) * (1.0 / RESPONSE_SECONDS);
        let wanted_squared = ax * ax + ay * ay;
        let seconds = if wanted_squared > GRIP * GRIP {
            TICK_SECONDS * GRIP / wanted_squared.sqrt()
        } else {
            TICK_SECONDS
        };
        self.velocity[0] = si::units_a_tick(vx + ax * seconds);
        self.velocity[1] = si::units_a_tick(vy + ay * seconds);
    }

    #[inline(always)]
    pub(crate) fn aim(&self) -> Aim {
        let speed = if self.recline == 0 { self.asked_speed() } else { 0.0 };
        let ([x, y], [vx, vy, _]) = (self.course(), self.velocity());
        let (squeeze, haste) = (self.squeeze(), (vx * vx + vy * vy) * (1.0 / (DODGE_SPEED * DODGE_SPEED)));
        // The wild claim their whole stride even before they have room to take it.
        let stride = ((vx * x + vy * y).min(speed) * HEADWAY).max(wildness(speed) * LONGEST_STRIDE);
        let headway = stride.clamp(1e-6, LONGEST_STRIDE) / speed.max(1e-3);
        Aim {
            wish: [x * speed, y * speed],
            headway: if self.intent.stance() == Stance::Press { -headway } else { headway },
            dodge: DODGE * (squeeze + DODGE_IN_THE_OPEN) * (1.0 - squeeze * (1.0 / PINNED) - haste).max(0.0),
        }
    }

    #[inline(always)]
    fn course(&self) -> [f32; 2] {
        si::direction(self.intent.heading.wrapping_add_signed(self.veer))
    }

    /// Metres a second.
    #[inline(always)]
    fn asked_speed(&self) -> f32 {
        let presses = self.intent.stance() == Stance::Press;
        let step = if presses { PRESS_SPEED / 255.0 } else { 1.0 / Intent::PACE_PER_METRE_A_SECOND };
        (f32::from(self.intent.pace) * step).min(SPRINT)
    }

    /// The share of the speed that is asked for that it still tries for.
    ///
    /// That fades as others get into its stride, which slows a walk as it gets denser. Each in a pit is left with a
    /// few newtons, which add up from its rim to its front. It also fades with squeeze, which bounds that sum.
    #[inline(always)]
    fn will(&self, asked: f32) -> f32 {
        let (squeeze, hemmed) = (self.squeeze(), f32::from(u16::from(self.hemmed).pow(2)) * METRES_PER_UNIT);
        let until = |stops: f32| (1.0 - squeeze / stops).max(0.0);
        let borne = PATIENCE * asked + 1e-4;
        let free = borne * borne / (borne * borne + hemmed * hemmed);
        let (regardless, stops) = if self.intent.stance() == Stance::Press {
            let effort = asked * (1.0 / PRESS_SPEED);
            (LEAN * until(effort * effort * LEAN_STOPS + 1.0) + effort * WEIGHT, PINNED)
        } else {
            let wild = (RECKLESS + ABANDON / asked.max(JOG) * until(ABANDON_STOPS)) * wildness(asked);
            (CLOSE_UP * until(CLOSE_UP_STOPS) + wild, WALKER_STOPS * (1.0 + asked))
        };
        (free + (1.0 - free) * regardless.min(1.0)) * until(stops)
    }
}

/// From 0 for a walk to 1 for a run.
#[inline(always)]
fn wildness(speed: f32) -> f32 {
    ((speed - JOG) * (1.0 / (RUN - JOG))).clamp(0.0, 1.0)
}
