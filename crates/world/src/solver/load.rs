//! The sum of all that acts on one body in a substep.

use bytemuck::{Pod, Zeroable};
use fearless_simd::{i32x8, prelude::*};

/// What presses on a body, in 16ths of a newton or of a kilogram. Integers, because a float sum
/// depends on the order of its terms, and that order on which node held which body.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C, align(32))]
pub struct Load {
    pub force: [i32; 3],
    /// The forces' sizes, whatever their directions.
    pub pressure: i32,
    /// The mass that the body would need for these contacts not to overshoot in one substep.
    pub ballast: i32,
    /// Three small counts. See [`Load::counted`].
    counts: u32,
    /// Units by which its contacts, together, are too deep for it to grow freely.
    pub tight: i32,
    /// Units by which those in its way are into its stride. Only the last substep sums it.
    pub hemmed: i32,
}

impl Load {
    pub const SCALE: f32 = 16.0;
    /// The bits that count those that it is tangled with, those who hold it up, and the surfers that it holds up.
    pub const TANGLES: u32 = 0x0000_ffff;
    pub const BEARERS: u32 = 0x00ff_0000;
    pub const BURDENS: u32 = 0xff00_0000;

    #[inline(always)]
    pub fn counted(&self, what: u32) -> i32 {
        ((self.counts & what) >> what.trailing_zeros()) as i32
    }

    pub fn count(&mut self, what: u32, one_more: bool) {
        self.counts = self.counts.wrapping_add(u32::from(one_more) << what.trailing_zeros());
    }

    #[inline(always)]
    pub fn add<S: Simd>(&mut self, simd: S, other: i32x8<S>) {
        let sums: &mut [i32; 8] = bytemuck::cast_mut(self);
        (i32x8::load_array_ref(simd, sums) + other).store_array(sums);
    }
}
