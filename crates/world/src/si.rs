//! Between the integers that a body keeps and the metres, seconds and newtons that forces are worked in.
//!
//! The rules use only + - * / and sqrt on floats. IEEE 754 defines those to the bit, and Rust never
//! fuses or reorders them, so every processor gives the same answer.

use crate::{TICKS_PER_SECOND, UNITS_PER_METRE};

pub const METRES_PER_UNIT: f32 = 1.0 / UNITS_PER_METRE as f32;
pub const TICK_SECONDS: f32 = 1.0 / TICKS_PER_SECOND as f32;
pub const GRAVITY: f32 = 9.81;
/// Metres a second in one unit a tick.
pub const SPEED_PER_UNIT: f32 = METRES_PER_UNIT / TICK_SECONDS;

/// Metres a second, from units a tick.
#[inline]
pub fn speed(units_a_tick: i16) -> f32 {
    f32::from(units_a_tick) * SPEED_PER_UNIT
}

/// Units a tick, from a speed that is within the cap. Rounds toward zero, so that a body that slows
/// does come to rest.
#[inline]
pub fn units_a_tick(speed: f32) -> i16 {
    (speed * (1.0 / SPEED_PER_UNIT)) as i16
}

/// The unit vector at an angle in 256ths of a turn.
#[inline]
pub fn direction(angle: u8) -> [f32; 2] {
    [SINES[usize::from(angle.wrapping_add(64))], SINES[usize::from(angle)]]
}

/// Summed from Taylor's series at compile time: the system's `sin` differs from one machine to the next.
static SINES: [f32; 256] = {
    let mut sines = [0.0; 256];
    let mut i = 1;
    while i <= 64 {
        let x = i as f64 * std::f64::consts::TAU / 256.0;
        let (mut term, mut sum, mut n) = (x, x, 2.0);
        while n < 20.0 {
            term *= -x * x / (n * (n + 1.0));
            sum += term;
            n += 2.0;
        }
        sines[i] = sum as f32;
        sines[128 - i] = sum as f32;
        sines[128 + i] = -sum as f32;
        sines[256 - i] = -sum as f32;
        i += 1;
    }
    sines
};
