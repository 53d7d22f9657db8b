//! The venue's clock, and when each tick starts on it.

use std::ops::{Add, Sub};
use std::time::Duration;

use quayside_world::{TICKS_PER_SECOND, Tick};
use serde::{Deserialize, Serialize};

/// From the start of a tick to the last moment at which an input for it may reach a gate (P3).
pub const INPUT_WINDOW: Duration = Duration::from_millis(300);
/// From the start of a tick to the moment by which it must be final (P4).
pub const FINAL_WITHIN: Duration = Duration::from_millis(400);
/// A tick's length, rounded down. Use a [`Schedule`] to count many of them.
pub const TICK: Duration = Duration::from_micros(MICROS_PER_SECOND / TICKS_PER_SECOND);
/// How far ahead of the present an input may be stamped when it reaches a gate.
pub const MAX_LEAD_TICKS: u64 = 30;
/// For how many final ticks back a player can ask for exact state. Lanes keep a little more.
pub const KEPT_TICKS: u64 = 4 * TICKS_PER_SECOND;
/// A seat that has sent nothing for this long is closed. A ping every second or two keeps it.
pub const IDLE_AFTER: Duration = Duration::from_secs(30);

const MICROS_PER_SECOND: u64 = 1_000_000;

/// Microseconds since 1970, on the venue's clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Time = Time(u64::MAX);

    /// How long this is after `earlier`, or zero if it is not.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl Add<Duration> for Time {
    type Output = Time;

    fn add(self, span: Duration) -> Time {
        Time(self.0.saturating_add(span.as_micros() as u64))
    }
}

impl Sub<Duration> for Time {
    type Output = Time;

    fn sub(self, span: Duration) -> Time {
        Time(self.0.saturating_sub(span.as_micros() as u64))
    }
}

/// Pins one tick to the clock, and so all the others. It changes only after the venue has had to wait, as for
/// a majority of the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub tick: Tick,
    pub starts: Time,
}

impl Schedule {
    pub fn start_of(self, tick: Tick) -> Time {
        let ticks = i128::from(tick.0) - i128::from(self.tick.0);
        // Rounded up, so that `tick_at(start_of(tick))` is `tick`.
        let micros = -divide(-ticks * i128::from(MICROS_PER_SECOND), TICKS_PER_SECOND);
        Time(saturate(i128::from(self.starts.0) + micros))
    }

    /// The last tick to have started by `time`.
    pub fn tick_at(self, time: Time) -> Tick {
        let micros = i128::from(time.0) - i128::from(self.starts.0);
        let ticks = divide(micros * i128::from(TICKS_PER_SECOND), MICROS_PER_SECOND);
        Tick(saturate(i128::from(self.tick.0) + ticks))
    }

    pub fn window_closes(self, tick: Tick) -> Time {
        self.start_of(tick) + INPUT_WINDOW
    }
}

/// Rounds down. Only a hostile stamp needs the wide division, which is a call where the other is a multiply.
#[inline]
fn divide(wide: i128, by: u64) -> i128 {
    i64::try_from(wide).map_or_else(|_| wide.div_euclid(by.into()), |it| it.div_euclid(by as i64).into())
}

fn saturate(wide: i128) -> u64 {
    wide.clamp(0, u64::MAX.into()) as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tick_lasts_from_its_start_to_the_next() {
        let schedule = Schedule { tick: Tick(100), starts: Time(1_800_000_000_000_000) };
        for tick in Tick(1).through(Tick(200)) {
            let start = schedule.start_of(tick);
            assert_eq!(schedule.tick_at(start), tick);
            assert_eq!(schedule.tick_at(Time(start.0 - 1)), tick - 1);
        }
    }
}
