//! Whether the gate keeps up (P9), measured by whether its rounds end within a tick.

use std::time::Duration;

use quayside_wire::TICK;

const SLOW: Duration = Duration::from_millis(37);
/// So many more slow rounds than timely ones are overload, and not a hiccup.
const STRAINED_AT: u32 = 12;
/// A very slow round counts for more, but one pause of the process is never enough.
const MOST_FOR_A_ROUND: u32 = 4;
const CALM_AFTER_ROUNDS: u32 = 60;

#[derive(Debug, Default)]
pub struct Strain {
    slow: u32,
    calm: u32,
    overloaded: bool,
}

impl Strain {
    pub fn is_overloaded(&self) -> bool {
        self.overloaded
    }

    /// Each player gets a frame in one round out of this many. Under overload a frame holds two final ticks,
    /// so only provisional state is thinned. A third would not fit the packet, and so would save nothing.
    pub fn stride(&self) -> u32 {
        1 + u32::from(self.overloaded)
    }

    pub fn note_round(&mut self, took: Duration) {
        if took > SLOW {
            let ticks = (took.as_micros() / TICK.as_micros()).min(MOST_FOR_A_ROUND.into()) as u32;
            (self.slow, self.calm) = (self.slow + ticks, 0);
        } else {
            (self.slow, self.calm) = (self.slow.saturating_sub(1), self.calm + 1);
        }
        if self.slow >= STRAINED_AT || self.calm >= CALM_AFTER_ROUNDS {
            *self = Strain { overloaded: self.slow >= STRAINED_AT, ..Strain::default() };
        }
    }
}
