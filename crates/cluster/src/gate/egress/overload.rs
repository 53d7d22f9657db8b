//! Whether the gate keeps up (P9), measured by how long it takes to send every player a frame.
//!
//! Frames follow that figure at once, since a machine can turn slow within a tick. Overload, which turns
//! players away, is declared only once it has lasted.

use std::time::Duration;

use quayside_wire::TICK;

const SLOW: Duration = Duration::from_millis(37);
/// So many more slow rounds than timely ones are overload, and not a hiccup.
const STRAINED_AT: u32 = 12;
/// A very slow round counts for more, but one pause of the process is never enough.
const MOST_FOR_A_ROUND: u32 = 4;
/// Two seconds of them, as an overloaded gate makes one in every second tick.
const CALM_AFTER_ROUNDS: u32 = 30;
/// Beyond this, packets that hold only answers would leave too few for final state.
const TOO_SLOW_FOR_LONE_ANSWERS: Duration = Duration::from_millis(60);

#[derive(Debug, Default)]
pub struct OverloadDetector {
    last_rounds: [Duration; 2],
    slow: u32,
    calm: u32,
    overloaded: bool,
}

/// How often a gate has time to send each player a frame.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    round: Duration,
    /// Of the last two rounds, and the one that is under way.
    longest: Duration,
    overloaded: bool,
}

impl Pace {
    pub fn has_time_to_spare(self) -> bool {
        self.longest < TICK / 3
    }

    /// Not even one packet for each player fits in a tick.
    pub fn is_slow(self) -> bool {
        self.round > SLOW
    }

    /// Frames come less often than ticks, so each must hold several final ones.
    pub fn is_thin(self) -> bool {
        self.overloaded || self.is_slow()
    }

    /// From one of a player's frames to the next.
    pub fn period(self) -> Duration {
        let unhurried = TICK * (1 + u32::from(self.overloaded));
        if self.is_slow() { self.round.max(unhurried) } else { unhurried }
    }

    pub fn allows_lone_answers(self) -> bool {
        self.round <= TOO_SLOW_FOR_LONE_ANSWERS
    }
}

impl OverloadDetector {
    pub fn is_overloaded(&self) -> bool {
        self.overloaded
    }

    /// When the round that is under way has taken `so_far`. It goes by the middle one of that and the last two,
    /// so a single pause changes nothing.
    pub fn pace(&self, so_far: Duration) -> Pace {
        let [one, other] = self.last_rounds;
        Pace {
            round: so_far.clamp(one.min(other), one.max(other)),
            longest: so_far.max(one).max(other),
            overloaded: self.overloaded,
        }
    }

    pub fn note_round(&mut self, took: Duration) {
        self.last_rounds = [self.last_rounds[1], took];
        if took > SLOW {
            let ticks = (took.as_micros() / TICK.as_micros()).min(MOST_FOR_A_ROUND.into()) as u32;
            (self.slow, self.calm) = (self.slow + ticks, 0);
        } else {
            (self.slow, self.calm) = (self.slow.saturating_sub(1), self.calm + 1);
        }
        if self.slow >= STRAINED_AT || self.calm >= CALM_AFTER_ROUNDS {
            (self.overloaded, self.slow, self.calm) = (self.slow >= STRAINED_AT, 0, 0);
        }
    }
}
