//! When a shared connection sends.
//!
//! A write costs both ends more than a dozen packets in it do, so a connection leaves every few milliseconds.
//! A packet takes the departure that is nearest to the delay which it drew, of those that its link could have
//! drawn. If its link has too little jitter to reach any, it goes by itself. So no delay is ever outside what
//! the scenario asks for.

use std::ops::RangeInclusive;
use std::time::Duration;

use quayside_wire::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timetable {
    /// Zero for a connection that is not shared.
    every_ms: u8,
    phase_ms: u8,
}

impl Timetable {
    pub const NONE: Timetable = Timetable { every_ms: 0, phase_ms: 0 };

    /// For the `nth` connection of a thread that wakes every `turn_ms`. Connections take turns to leave.
    ///
    /// Neither period divides the time between two pings. If it did, all of a player's pings would wait
    /// equally long for their departure, and its path would seem longer than it is.
    pub fn shared(players: u16, least_jitter: Duration, nth: usize, turn_ms: u8) -> Timetable {
        let every_ms = if players < 300 && least_jitter >= Duration::from_millis(14) { 14 } else { 6 };
        Timetable { every_ms, phase_ms: (nth * usize::from(turn_ms) % usize::from(every_ms)) as u8 }
    }

    pub fn is_shared(self) -> bool {
        self.every_ms > 0
    }

    /// When a packet that was sent `now` goes onto the socket.
    #[inline]
    pub fn departure(self, now: Time, drawn: Duration, possible: &RangeInclusive<Duration>) -> Time {
        let (drawn, possible) = (now + drawn, now + *possible.start()..=now + *possible.end());
        if self.every_ms == 0 {
            return drawn;
        }
        let (every, past_ms) = (u64::from(self.every_ms), drawn.0 / 1000 - u64::from(self.phase_ms));
        let before = Time((past_ms / every * every + u64::from(self.phase_ms)) * 1000);
        let after = Time(before.0 + every * 1000);
        let by_nearness =
            if drawn.0 - before.0 < after.0 - drawn.0 { [before, after] } else { [after, before] };
        by_nearness.into_iter().find(|time| possible.contains(time)).unwrap_or(drawn)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_quickest_of_a_players_pings_has_hardly_waited() {
        let possible = Duration::ZERO..=Duration::from_millis(15);
        for (players, apart_ms) in [50, 500].into_iter().flat_map(|k| [(k, 100), (k, 200), (k, 1000)]) {
            let timetable = Timetable::shared(players, *possible.end(), 0, 2);
            for first in (0..14_000).step_by(250) {
                let pings = (0..8).map(|nth| Time((1 << 50) + first + nth * apart_ms * 1000));
                let waits = pings.map(|now| timetable.departure(now, Duration::ZERO, &possible).since(now));
                assert!(waits.min() <= Some(Duration::from_millis(2)));
            }
        }
    }

    #[test]
    fn waiting_for_a_departure_keeps_the_range_and_the_mean_of_a_links_delay() {
        let mut rng = fastrand::Rng::with_seed(1);
        for jitter in [0, 3_000, 15_000, 60_000] {
            let possible = Duration::from_millis(40)..=Duration::from_micros(40_000 + jitter);
            let trip = |_| {
                let (now, drawn) = (Time(rng.u64(1 << 50..1 << 51)), 40_000 + rng.u64(..=jitter));
                let leaves = Timetable::shared(50, Duration::from_micros(jitter), 2, 2).departure(
                    now,
                    Duration::from_micros(drawn),
                    &possible,
                );
                assert!(jitter < 14_000 || leaves.0 % 14_000 == 4_000);
                leaves.since(now)
            };
            let trips: Vec<_> = (0..10_000).map(trip).collect();
            let mean = trips.iter().sum::<Duration>() / 10_000;
            assert!(trips.iter().all(|trip| possible.contains(trip)));
            assert!(mean.abs_diff(Duration::from_micros(40_000 + jitter / 2)).as_micros() < 400, "{mean:?}");
        }
    }
}
