//! As many bodies as a vector has lanes, read field by field.

use std::mem::offset_of;

use fearless_simd::{i32x8, prelude::*};

use crate::si::SPEED_PER_UNIT;
use crate::{Body, Intent, Stance, lanes};

const WORDS: usize = size_of::<Body>() / 4;
const _: () =
    assert!(cfg!(target_endian = "little") && WORDS <= 16, "fields are picked out of two times 8 words");

/// Each method is the field or the method of that name in [`Body`] or its [`Intent`].
pub(crate) struct Batch<S: Simd> {
    simd: S,
    /// The first eight words of each, and the last eight.
    words: [[S::i32s; 8]; 2],
}

impl<S: Simd> Batch<S> {
    /// `body` gives the one for a lane.
    #[inline(always)]
    pub fn gather<'a>(simd: S, body: impl Fn(usize) -> &'a Body) -> Self {
        let mut words = [[S::i32s::splat(simd, 0); 8]; 2];
        for (columns, first) in words.iter_mut().zip([0, WORDS - 8]) {
            *columns = lanes::gather(
                simd,
                #[inline(always)]
                |lane| {
                    let words: &[i32; WORDS] = bytemuck::cast_ref(body(lane));
                    i32x8::from_slice(simd, &words[first..first + 8])
                },
            );
        }
        Batch { simd, words }
    }

    /// If there are too few, the last fills the other lanes.
    #[inline(always)]
    pub fn of(simd: S, bodies: &[Body]) -> Self {
        match bodies.get(..S::i32s::LEN) {
            Some(enough) => Batch::gather(simd, |lane| &enough[lane]),
            None => Batch::gather(simd, |lane| &bodies[lane.min(bodies.len() - 1)]),
        }
    }

    /// The same number in every lane.
    #[inline(always)]
    pub fn all(&self, value: f32) -> S::f32s {
        S::f32s::splat(self.simd, value)
    }

    #[inline(always)]
    pub fn id(&self) -> S::u32s {
        self.word(offset_of!(Body, id)).bitcast()
    }

    #[inline(always)]
    pub fn place(&self) -> [S::i32s; 2] {
        [self.word(offset_of!(Body, x)), self.word(offset_of!(Body, y))]
    }

    #[inline(always)]
    pub fn elevation(&self) -> S::i32s {
        self.word(offset_of!(Body, z))
    }

    /// Upward, in units a tick.
    #[inline(always)]
    pub fn rise(&self) -> S::i32s {
        self.signed(offset_of!(Body, velocity) + 4, 16)
    }

    /// Along the ground, in units a tick.
    #[inline(always)]
    pub fn step(&self) -> [S::i32s; 2] {
        [self.signed(offset_of!(Body, velocity), 16), self.signed(offset_of!(Body, velocity) + 2, 16)]
    }

    /// The same in metres a second.
    #[inline(always)]
    pub fn velocity(&self) -> [S::f32s; 2] {
        let [x, y] = self.step();
        [x.to_float::<S::f32s>() * SPEED_PER_UNIT, y.to_float::<S::f32s>() * SPEED_PER_UNIT]
    }

    #[inline(always)]
    pub fn squeeze(&self) -> S::f32s {
        self.unsigned(offset_of!(Body, squeeze), 16).to_float()
    }

    /// Its heading and its veer, as a unit vector.
    #[inline(always)]
    pub fn course(&self) -> [S::f32s; 2] {
        let is_free = (self.byte(offset_of!(Body, barred)) & i32::from(Body::EASED)).simd_eq(0);
        let heading = self.byte(offset_of!(Body, intent.heading));
        lanes::direction::<S>(is_free.select(heading + self.byte(offset_of!(Body, veer)), heading))
    }

    /// As a unit vector.
    #[inline(always)]
    pub fn facing(&self) -> [S::f32s; 2] {
        lanes::direction::<S>(self.byte(offset_of!(Body, intent.facing)))
    }

    #[inline(always)]
    pub fn pace(&self) -> S::f32s {
        self.byte(offset_of!(Body, intent.pace)).to_float()
    }

    #[inline(always)]
    pub fn presses(&self) -> S::mask32s {
        self.has_stance(Stance::Press)
    }

    /// All who surf or shove, and some who only mean to.
    #[inline(always)]
    pub fn may_use_arms(&self) -> S::mask32s {
        self.has_stance(Stance::Surf)
            | !self.is_upright()
            | self.byte(offset_of!(Body, shove_left)).simd_gt(0)
    }

    #[inline(always)]
    pub fn age(&self) -> S::i32s {
        self.unsigned(offset_of!(Body, age), 16)
    }

    #[inline(always)]
    pub fn is_upright(&self) -> S::mask32s {
        self.recline().simd_eq(0)
    }

    #[inline(always)]
    pub fn recline(&self) -> S::i32s {
        self.byte(offset_of!(Body, recline))
    }

    #[inline(always)]
    pub fn radius(&self) -> S::i32s {
        self.scaled(self.full_radius())
    }

    #[inline(always)]
    pub fn height(&self) -> S::i32s {
        let full = self.byte(offset_of!(Body, build.stature)) * Body::STATURE_STEP + Body::MIN_HEIGHT;
        self.radius() * 2 + self.scaled(self.scaled(full - self.full_radius() * 2))
    }

    #[inline(always)]
    pub fn mass_sixteenths(&self) -> S::i32s {
        let build = self.byte(offset_of!(Body, build.girth)) + self.byte(offset_of!(Body, build.stature));
        (build >> 1) * Body::MASS_STEP + Body::MIN_MASS
    }

    #[inline(always)]
    pub fn full_radius(&self) -> S::i32s {
        self.byte(offset_of!(Body, build.girth)) * Body::GIRTH_STEP + Body::MIN_RADIUS
    }

    #[inline(always)]
    pub fn winded(&self) -> S::i32s {
        self.byte(offset_of!(Body, winded))
    }

    #[inline(always)]
    pub fn hemmed(&self) -> S::f32s {
        self.byte(offset_of!(Body, hemmed)).to_float()
    }

    #[inline(always)]
    pub fn astray(&self) -> [S::f32s; 2] {
        let first = offset_of!(Body, astray);
        [self.signed(first, 16).to_float(), self.signed(first + 2, 16).to_float()]
    }

    #[inline(always)]
    fn scaled(&self, length: S::i32s) -> S::i32s {
        (length * self.age().min(i32::from(Body::GROWN))) >> Body::GROWN.ilog2()
    }

    #[inline(always)]
    fn has_stance(&self, stance: Stance) -> S::mask32s {
        (self.byte(offset_of!(Body, intent.deeds)) & i32::from(Intent::STANCE)).simd_eq(stance as i32)
    }

    /// The word that holds the byte at `offset`.
    #[inline(always)]
    fn word(&self, offset: usize) -> S::i32s {
        if offset / 4 < 8 { self.words[0][offset / 4] } else { self.words[1][offset / 4 + 8 - WORDS] }
    }

    #[inline(always)]
    fn byte(&self, offset: usize) -> S::i32s {
        self.unsigned(offset, 8)
    }

    #[inline(always)]
    fn unsigned(&self, offset: usize, bits: u32) -> S::i32s {
        (self.word(offset) >> (8 * (offset % 4) as u32)) & ((1 << bits) - 1)
    }

    #[inline(always)]
    fn signed(&self, offset: usize, bits: u32) -> S::i32s {
        (self.word(offset) << (32 - bits - 8 * (offset % 4) as u32)) >> (32 - bits)
    }
}

#[cfg(test)]
mod tests {
    use fearless_simd::{Level, dispatch};

    use super::*;
    use crate::{BodyId, Place};

    fn sizes<S: Simd>(simd: S, body: Body) -> [i32; 3] {
        let batch = Batch::of(simd, &[body]);
        [batch.radius()[0], batch.height()[0], batch.mass_sixteenths()[0]]
    }

    #[test]
    fn a_body_has_the_same_size_in_a_batch_as_alone() {
        for id in 0..1000 {
            let body = Body { age: id as u16 % 100, ..Body::arrive(BodyId(id), Place::default()) };
            let alone = [body.radius(), body.height(), body.mass_sixteenths()];
            assert_eq!(dispatch!(Level::new(), simd => sizes(simd, body)), alone);
        }
    }
}
