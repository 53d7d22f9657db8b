//! What the legs do of their own accord in a press of people. None of it acts on a body that touches nobody.
//!
//! Someone who is packed in cannot stand their ground. They step along with the crowd, and then back toward where
//! they stood, so each is a slow pendulum that any motion feeds. Contacts damp all but wide swings, and hundreds come
//! to sway together. Each also works at a way of their own, which keeps the crowd from setting: a solid would swing as
//! one, from end to end.

use std::ops::Range;

use fearless_simd::prelude::*;

use crate::act::{SHOVE_TICKS, WINDED_TICKS};
use crate::batch::Batch;
use crate::lanes::{direction, share};
use crate::si::TICK_SECONDS;

/// Newtons of squeeze between which a body comes to move with the crowd.
const LOOSE: f32 = 40.0;
const PACKED: f32 = 100.0;
/// It then steps along at this multiple of its speed, to and fro and from side to side. Over 1, a jostle grows into
/// a sway, and a wave is not lost to the legs of those whom it passes.
const STEP_ALONG: f32 = 1.16;
const STEP_ASIDE: f32 = 0.92;
/// Metres a second at which that is halved. It bounds the sway.
const STEP_FADES: f32 = 1.4;
/// Metres a second at which it steps back, for each metre that it was carried. With legs that respond in half a
/// second, the sway's period is near 2π √(0.5 / STEP_BACK) seconds.
const STEP_BACK: f32 = 0.075;
/// It forgets where it stood in about this many seconds: slowly while it strives in a crush, and else at once, so that
/// a crowd that eases off is free to spread.
const REMEMBERING: f32 = 25.0;
const FORGETTING: f32 = 4.0;
const ASTRAY_STEPS_A_METRE: f32 = 4096.0;

/// Metres a second of quick jostling, this way and that, by someone who is going somewhere and is stuck, and the squeeze
/// at which it is half that. It breaks the arches that would block a gate.
const JOSTLE: f32 = 0.68;
const JOSTLE_HALVES: f32 = 22.0;
/// Those who press mean to be squeezed. If they jostled as soon, a small knot of them would shake itself apart.
const PRESSING_JOSTLE_HALVES: f32 = 70.0;
const JOSTLE_TICKS: u32 = 14;
/// Even the idle shift when squeezed, which is what parts two who join on the very same spot.
const FIDGET: f32 = 0.02;
/// Metres a second of working one way for seconds on end, by the same, and the squeeze at which it is half that.
const WORM: f32 = 0.65;
const WORM_TICKS: u32 = 128;
const WORM_HALVES: f32 = 200.0;
/// Metres a second with which a packed body throws its weight into a shove, and the squeeze at which it cannot.
const LUNGE: f32 = 4.5;
const LUNGE_STOPS: f32 = 1600.0;
/// That follows the push of its arms, and lasts a third of a second.
const LUNGING: Range<u8> = WINDED_TICKS - 17..WINDED_TICKS - SHOVE_TICKS / 2 - 1;

impl<S: Simd> Batch<S> {
    /// The velocity that this adds to what its legs aim for. `keen` is from 0 for the idle to 1 at a walk or more.
    #[inline(always)]
    pub(crate) fn keep_balance(&self, keen: S::f32s) -> [S::f32s; 2] {
        let (squeeze, packed) = (self.squeeze(), self.packed());
        let halves = self.presses().select(self.all(PRESSING_JOSTLE_HALVES), self.all(JOSTLE_HALVES));
        let jostle = (keen * JOSTLE + FIDGET) * squeeze / (squeeze + halves);
        let worm = keen * WORM * squeeze * squeeze / (squeeze * squeeze + WORM_HALVES * WORM_HALVES);
        let (quick, slow, sway) = (self.whim(JOSTLE_TICKS), self.whim(WORM_TICKS), self.sway());
        [
            quick[0] * jostle + slow[0] * worm + sway[0] * packed,
            quick[1] * jostle + slow[1] * worm + sway[1] * packed,
        ]
    }

    /// How far the crowd has carried it, with this tick.
    #[inline(always)]
    pub(crate) fn drift(&self, keen: S::f32s) -> [S::i32s; 2] {
        let fading = self.packed() * keen * (1.0 / REMEMBERING - 1.0 / FORGETTING) + 1.0 / FORGETTING;
        let (kept, carried) =
            (fading * -TICK_SECONDS + 1.0, self.packed() * (TICK_SECONDS * ASTRAY_STEPS_A_METRE));
        let ([x, y], [vx, vy], most) = (self.astray(), self.velocity(), f32::from(i16::MAX));
        let (x, y) = (x * kept + vx * carried, y * kept + vy * carried);
        [x.max(-most).min(most).to_int(), y.max(-most).min(most).to_int()]
    }

    /// From 0 for someone who stands their ground to 1 for someone who moves with the crowd.
    #[inline(always)]
    fn packed(&self) -> S::f32s {
        share::<S>((self.squeeze() - LOOSE) * (1.0 / (PACKED - LOOSE)))
    }

    #[inline(always)]
    fn sway(&self) -> [S::f32s; 2] {
        let ([vx, vy], [east, north], [x, y]) = (self.velocity(), self.facing(), self.astray());
        let fade = ((vx * vx + vy * vy) * (1.0 / (STEP_FADES * STEP_FADES)) + 1.0).recip();
        let lunges =
            self.winded().simd_ge(i32::from(LUNGING.start)) & self.winded().simd_lt(i32::from(LUNGING.end));
        let lunge = lunges.select(self.until(LUNGE_STOPS) * LUNGE, self.all(0.0));
        let ahead = (vx * east + vy * north) * STEP_ALONG * fade + lunge;
        let aside = (vy * east - vx * north) * STEP_ASIDE * fade;
        let back = STEP_BACK / ASTRAY_STEPS_A_METRE;
        [east * ahead - north * aside - x * back, north * ahead + east * aside - y * back]
    }

    /// A direction that changes at random after every so many ticks, at other moments for each body.
    #[inline(always)]
    fn whim(&self, ticks: u32) -> [S::f32s; 2] {
        let own = (self.id() ^ (ticks << 24)) * 0x9e37_79b9;
        let clock = (self.age() + (own >> 24).bitcast::<S::i32s>()).to_float::<S::f32s>();
        let spell = ((clock + 0.5) * (1.0 / ticks as f32)).to_int::<S::i32s>();
        let hash = (own ^ spell.bitcast::<S::u32s>()) * 0x85eb_ca6b;
        direction::<S>((((hash ^ (hash >> 15)) * 0xc2b2_ae35) >> 24).bitcast())
    }
}
