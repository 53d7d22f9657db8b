//! Whether the gate keeps up (P9), measured by how long it takes to send every player a frame.
//!
//! Frames follow that figure at once, since a machine can turn slow within a tick. Overload, which halves
//! them, is declared only once it has lasted.

use std::time::Duration;

use quayside_cluster::protocol::message::Load;
use quayside_wire::{TICK, Time};

use crate::spare::Spare;

const SLOW: Duration = Duration::from_millis(37);
/// So many more slow rounds than timely ones are overload, and not a hiccup.
const STRAINED_AT: u32 = 12;
/// A very slow round counts for more, but one pause of the process is never enough.
const MOST_FOR_A_ROUND: u32 = 4;
/// Two seconds of them, as an overloaded gate makes one in every second tick.
const CALM_AFTER_ROUNDS: u32 = 30;
/// Beyond this, packets that hold only answers would leave too few for final state.
const TOO_SLOW_FOR_LONE_ANSWERS: Duration = Duration::from_millis(60);
/// A final tick comes at about 340 ms, and may wait for a whole round. Beyond this it is soon late (P4).
const STARVED: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct OverloadDetector {
    last_rounds: [Duration; 2],
    slow: u32,
    calm: u32,
    overloaded: bool,
    /// How much of the time the thread has lately had no rest.
    pub busy_percent: u8,
}

/// What a round has cost so far. A host that takes the core away stretches one turn, which says nothing of whether there is
/// time for everyone. So the frames of the longest turn count as if they had gone at the pace of the others.
#[derive(Clone, Copy, Debug)]
pub struct RoundCost {
    /// When the turn that is under way began, and how many frames it has sent.
    turn: (Time, u32),
    /// How long the turns before it took and how many frames they sent: all together, and the longest.
    all: (Duration, u32),
    longest: (Duration, u32),
}

impl RoundCost {
    pub fn new(now: Time) -> RoundCost {
        RoundCost { turn: (now, 0), all: Default::default(), longest: Default::default() }
    }

    pub fn begin_turn(&mut self, now: Time) {
        let (began, frames) = std::mem::replace(&mut self.turn, (now, 0));
        self.all = (self.all.0 + now.since(began), self.all.1 + frames);
        self.longest = self.longest.max((now.since(began), frames));
    }

    pub fn count_frames(&mut self, frames: usize) {
        self.turn.1 += frames as u32;
    }

    pub fn frames_in_this_turn(&self) -> usize {
        self.turn.1 as usize
    }

    /// What a round of so many `frames` will take, if it goes on like this.
    pub fn projected(&self, frames: usize) -> Option<Duration> {
        let is_telling = self.all.1 > self.longest.1;
        is_telling.then(|| self.so_far() * (frames as u32).max(self.all.1) / self.all.1)
    }

    pub fn so_far(&self) -> Duration {
        let (took, frames) = self.all;
        ((took - self.longest.0) * frames).checked_div(frames - self.longest.1).unwrap_or(took).min(took)
    }
}

/// How often a gate has time to send each player a frame.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    round: Duration,
    overloaded: bool,
}

impl Pace {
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
}

impl OverloadDetector {
    pub fn is_overloaded(&self) -> bool {
        self.overloaded
    }

    /// When the round that is under way has taken `so_far`. It goes by the middle one of that and the last two,
    /// so a single pause changes nothing.
    pub fn pace(&self, so_far: Duration) -> Pace {
        let [one, other] = self.last_rounds;
        Pace { round: so_far.clamp(one.min(other), one.max(other)), overloaded: self.overloaded }
    }

    /// It also goes by what the round under way is `projected` to take. By the time that a whole round has shown a thread to be
    /// slow, whatever else it has sent meanwhile has made final ticks late.
    pub fn spare(&self, projected: Option<Duration>) -> Spare {
        let [before, last] = self.last_rounds;
        let round = projected.unwrap_or(last);
        match round.max(last) {
            _ if round > TOO_SLOW_FOR_LONE_ANSWERS => Spare::Nothing,
            longer if longer > SLOW || self.overloaded => Spare::Hardly,
            _ if self.at_full_pace() > Load::ROOM_UP_TO => Spare::Little,
            longer if longer.max(before) >= TICK / 3 => Spare::Enough,
            _ => Spare::Plenty,
        }
    }

    /// Whether final ticks are in danger, so that frames hold only those and the nearest.
    pub fn is_starved(&self, projected: Option<Duration>) -> bool {
        projected.unwrap_or(self.last_rounds[1]) > STARVED
    }

    /// How busy the thread would be if it sent a frame in every tick, and not only as many as it has time for.
    pub fn at_full_pace(&self) -> u8 {
        (f32::from(self.busy_percent) * self.pace(Duration::ZERO).period().div_duration_f32(TICK)) as u8
    }

    pub fn note_round(&mut self, took: Duration) {
        self.last_rounds = [self.last_rounds[1], took];
        // A host that takes the core away stretches one round. Too many players stretch every one.
        let took = took.min(self.last_rounds[0]);
        if took > SLOW {
            let ticks = (took.as_micros() / TICK.as_micros()).min(MOST_FOR_A_ROUND.into()) as u32;
            (self.slow, self.calm) = (self.slow + ticks, self.calm.saturating_sub(MOST_FOR_A_ROUND * ticks));
        } else {
            (self.slow, self.calm) = (self.slow.saturating_sub(1), self.calm + 1);
        }
        if self.slow >= STRAINED_AT || self.calm >= CALM_AFTER_ROUNDS {
            (self.overloaded, self.slow, self.calm) = (self.slow >= STRAINED_AT, 0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_overloaded_after(detector: &mut OverloadDetector, rounds_ms: &[u64]) -> Vec<bool> {
        let rounds = rounds_ms.iter().cycle().take(120).map(|&ms| Duration::from_millis(ms));
        Vec::from_iter(rounds.map(|took| {
            detector.note_round(took);
            detector.is_overloaded()
        }))
    }

    #[test]
    fn stalls_neither_begin_an_overload_nor_keep_it_up() {
        let (mut detector, stalling) = (OverloadDetector::default(), [15, 130, 15, 70, 15, 15, 110, 45, 15]);
        assert!(!is_overloaded_after(&mut detector, &stalling).contains(&true));
        assert!(!is_overloaded_after(&mut detector, &[45])[15..].contains(&false));
        assert!(!is_overloaded_after(&mut detector, &stalling)[100..].contains(&true));
    }
}
