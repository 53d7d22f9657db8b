//! What the legs do of their own accord in a press of people. None of it acts on a body that touches nobody.
//!
//! Someone who is packed in cannot stand their ground. They step along with the crowd, and then back toward where
//! they stood, so each is a slow pendulum that any motion feeds. Contacts damp all but wide swings, and hundreds come
//! to sway together. Each also works at a way of their own, which keeps the crowd from setting: a solid would swing as
//! one, from end to end.

use std::ops::Range;

use crate::act::{SHOVE_TICKS, WINDED_TICKS};
use crate::si::{self, TICK_SECONDS};
use crate::{Body, Stance};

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
const LUNGE_STOPS: f32 = 900.0;
/// That follows the push of its arms, and lasts a little over half a second.
const LUNGING: Range<u8> = WINDED_TICKS - 24..WINDED_TICKS - SHOVE_TICKS / 2 - 1;

impl Body {
    /// The velocity that this adds to what its legs aim for. `keen` is from 0 for the idle to 1 at a walk or more.
    #[inline(always)]
    pub(crate) fn keep_balance(&mut self, keen: f32) -> [f32; 2] {
        let squeeze = self.squeeze();
        let packed = ((squeeze - LOOSE) * (1.0 / (PACKED - LOOSE))).clamp(0.0, 1.0);
        let halves =
            if self.intent.stance() == Stance::Press { PRESSING_JOSTLE_HALVES } else { JOSTLE_HALVES };
        let jostle = (JOSTLE * keen + FIDGET) * squeeze / (squeeze + halves);
        let worm = WORM * keen * squeeze * squeeze / (squeeze * squeeze + WORM_HALVES * WORM_HALVES);
        let (quick, slow, sway) = (self.whim(JOSTLE_TICKS), self.whim(WORM_TICKS), self.sway());
        self.drift(packed, keen);
        let sum = |axis: usize| quick[axis] * jostle + slow[axis] * worm + sway[axis] * packed;
        [sum(0), sum(1)]
    }

    #[inline(always)]
    fn sway(&self) -> [f32; 2] {
        let ([vx, vy, _], [east, north]) = (self.velocity(), si::direction(self.intent.facing));
        let fade = 1.0 / (1.0 + (vx * vx + vy * vy) * (1.0 / (STEP_FADES * STEP_FADES)));
        let lunge = if LUNGING.contains(&self.winded) { LUNGE } else { 0.0 };
        let ahead = (vx * east + vy * north) * STEP_ALONG * fade
            + lunge * (1.0 - self.squeeze() * (1.0 / LUNGE_STOPS)).max(0.0);
        let aside = (vy * east - vx * north) * STEP_ASIDE * fade;
        let back = |axis: usize| f32::from(self.astray[axis]) * (STEP_BACK / ASTRAY_STEPS_A_METRE);
        [east * ahead - north * aside - back(0), north * ahead + east * aside - back(1)]
    }

    /// Notes how far this tick carries it.
    #[inline(always)]
    fn drift(&mut self, packed: f32, keen: f32) {
        let velocity = self.velocity();
        let fading = 1.0 / FORGETTING + packed * keen * (1.0 / REMEMBERING - 1.0 / FORGETTING);
        for (astray, &speed) in self.astray.iter_mut().zip(&velocity) {
            let kept = f32::from(*astray) * (1.0 - TICK_SECONDS * fading);
            *astray = (kept + packed * speed * (TICK_SECONDS * ASTRAY_STEPS_A_METRE)) as i16;
        }
    }

    /// A direction that changes at random after every so many ticks, at other moments for each body.
    #[inline(always)]
    fn whim(&self, ticks: u32) -> [f32; 2] {
        let own = (self.id.0 ^ ticks << 24).wrapping_mul(0x9e37_79b9);
        let spell = (u32::from(self.age) + (own >> 24)) / ticks;
        let hash = (own ^ spell).wrapping_mul(0x85eb_ca6b);
        si::direction(((hash ^ hash >> 15).wrapping_mul(0xc2b2_ae35) >> 24) as u8)
    }
}
