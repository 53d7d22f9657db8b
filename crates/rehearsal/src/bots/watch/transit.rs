//! How long a packet takes, at least, between the bots and a gate on another machine.
//!
//! A player's link is the delay that the bots emulate and then the real network. An input that goes onto the socket in the last
//! instant of its window has not been delivered in it, if the gate is a millisecond away.

use std::time::Duration;

use quayside_wire::Time;

/// A wrong clock must not excuse much.
const MOST: Duration = Duration::from_millis(3);
const MEASURED_OVER: Duration = Duration::from_secs(1);

/// By gate.
#[derive(Debug, Default)]
pub struct Transits(Vec<Transit>);

#[derive(Clone, Copy, Debug, Default)]
struct Transit {
    /// In the last period that is over, and in the one that ends at `until`.
    least: Duration,
    least_so_far: Duration,
    until: Time,
}

impl Transits {
    /// A pong that was `sent` by a gate on another machine has `arrived`.
    pub fn note(&mut self, gate: u16, sent: Time, arrived: Time) {
        self.0.resize(self.0.len().max(usize::from(gate) + 1), Transit::default());
        let (transit, took) = (&mut self.0[usize::from(gate)], arrived.since(sent).min(MOST));
        if arrived >= transit.until {
            *transit =
                Transit { least: transit.least_so_far, least_so_far: took, until: arrived + MEASURED_OVER };
        }
        transit.least_so_far = transit.least_so_far.min(took);
    }

    pub fn least_to(&self, gate: u16) -> Duration {
        self.0.get(usize::from(gate)).map_or(Duration::ZERO, |it| it.least.min(it.least_so_far))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_quickest_recent_pong_counts() {
        let mut transits = Transits::default();
        for (sent, took) in [(0, 900), (400_000, 700), (1_100_000, 2_000), (1_200_000, 90_000)] {
            transits.note(1, Time(sent), Time(sent + took));
        }
        assert_eq!([0, 1, 2].map(|gate| transits.least_to(gate).as_micros()), [0, 700, 0]);
    }
}
