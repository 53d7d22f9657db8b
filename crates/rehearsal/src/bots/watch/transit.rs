//! When a packet that the bots put onto a socket reaches its gate, by the venue's clock. It matters only between machines.
//!
//! A player's link is the delay that the bots emulate and then the real network. An input that goes onto the socket in the last
//! instant of its window has not been delivered in it, if the gate is a millisecond away or the bots' clock is that much behind.
//! Both are measured as NTP does, from players' pings. The venue's clock is taken from the median gate, so that one gate whose
//! clock is wrong is not excused by it. The guards on accepting inputs allow for none of this: it is only reported beside them.

use std::time::Duration;

use quayside_wire::{Pong, Time};

use crate::bots::switchboard::ConnectionSeat;

/// Neither a slow network nor a wrong clock may excuse more.
const MOST_MICROS: i64 = 3_000;
const MEASURED_OVER: Duration = Duration::from_secs(1);
/// One ping to each gate is followed at a time, and no longer than this.
const FOLLOWED_FOR: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub struct Transits {
    /// By gate.
    paths: Vec<Path>,
    /// How far the bots' clock is ahead of the venue's, in microseconds.
    ahead: i64,
    /// The longest of the paths' least ways down, in this period and their last.
    most_down: Option<i64>,
    period_ends: Time,
}

#[derive(Clone, Copy, Debug, Default)]
struct Path {
    /// Who sent the ping that is followed, and its echo.
    ping: Option<(ConnectionSeat, u64)>,
    pinged: Time,
    /// The least way up and way down in this period, in microseconds. Each is off by the difference between two clocks.
    least: Option<[i64; 2]>,
    /// Half their sum, in the last period that had any.
    transit: i64,
    /// The least way down in that period. The gate's clock was no further behind the bots'.
    down: Option<i64>,
}

impl Transits {
    pub fn wants_a_ping(&self, now: Time, gate: u16) -> bool {
        self.paths.get(usize::from(gate)).is_none_or(|path| now >= path.pinged + FOLLOWED_FOR)
    }

    pub fn note_ping(&mut self, now: Time, connection_seat: ConnectionSeat, echo: u64) {
        self.paths.resize(self.paths.len().max(usize::from(connection_seat.gate) + 1), Path::default());
        let path = &mut self.paths[usize::from(connection_seat.gate)];
        (path.ping, path.pinged) = (Some((connection_seat, echo)), now);
    }

    pub fn note_pong(&mut self, arrived: Time, connection_seat: ConnectionSeat, pong: &Pong) {
        let path = self.paths.get_mut(usize::from(connection_seat.gate));
        if let Some(path) = path.filter(|path| path.ping == Some((connection_seat, pong.echo))) {
            let times = [path.pinged, pong.received, pong.sent, arrived];
            self.measure(connection_seat.gate, times);
        }
    }

    pub(super) fn measure(&mut self, gate: u16, [pinged, received, sent, arrived]: [Time; 4]) {
        self.paths.resize(self.paths.len().max(usize::from(gate) + 1), Path::default());
        if arrived >= self.period_ends {
            self.end_period();
            self.period_ends = arrived + MEASURED_OVER;
        }
        let (up, down) = (received.0 as i64 - pinged.0 as i64, arrived.0 as i64 - sent.0 as i64);
        let least = self.paths[usize::from(gate)].least.get_or_insert([up, down]);
        *least = [least[0].min(up), least[1].min(down)];
        let downs = self.paths.iter().flat_map(|path| [path.down, path.least.map(|[_, down]| down)]);
        self.most_down = downs.flatten().max();
    }

    fn end_period(&mut self) {
        let mut offsets = Vec::new();
        for path in &mut self.paths {
            let Some([up, down]) = path.least.take() else { continue };
            path.transit = ((up + down) / 2).clamp(0, MOST_MICROS);
            path.down = Some(down);
            offsets.push((down - up) / 2);
        }
        offsets.sort_unstable();
        // Of two in the middle, the one that excuses less.
        self.ahead =
            offsets.get(offsets.len() / 2).map_or(self.ahead, |it| *it.clamp(&-MOST_MICROS, &MOST_MICROS));
    }

    /// The least that any gate's clock can have read at that moment. No pong arrives before it is sent.
    pub fn on_the_slowest_clock(&self, now: Time) -> Time {
        Time(now.0.saturating_add_signed(-self.most_down.unwrap_or(0)))
    }

    pub fn delivered(&self, now: Time, gate: u16) -> Time {
        let transit = self.paths.get(usize::from(gate)).map_or(0, |path| path.transit);
        Time(now.0.saturating_add_signed((transit - self.ahead).min(MOST_MICROS)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each gate is 500 µs away at best. Clocks are so many microseconds ahead of the venue's.
    fn added_micros(bots: i64, gates: [i64; 3]) -> [i64; 3] {
        let mut transits = Transits::default();
        for (nth, queued) in (0..40).zip([[0, 900], [4_000, 0], [70, 30]].into_iter().cycle()) {
            let pinged = 1_000_000 + nth * 50_000;
            let (received, arrived) = (pinged + 500 + queued[0], pinged + 3_000 + queued[0] + queued[1]);
            for (gate, ahead) in (0..).zip(gates) {
                let times = [pinged + bots, received + ahead, received + 2_000 + ahead, arrived + bots];
                transits.measure(gate, times.map(|micros| Time(micros as u64)));
            }
        }
        [0, 1, 2].map(|gate| transits.delivered(Time(9_000_000), gate).0 as i64 - 9_000_000)
    }

    #[test]
    fn an_input_is_timed_by_the_venues_clock_whichever_way_the_bots_clock_is_wrong() {
        assert_eq!([0, 800, -800].map(|bots| added_micros(bots, [0; 3])), [[500; 3], [-300; 3], [1_300; 3]]);
    }

    #[test]
    fn one_gates_wrong_clock_excuses_nothing_and_nothing_excuses_much() {
        assert_eq!([added_micros(0, [2_000, 0, 0]), added_micros(0, [0, -2_000, 0])], [[500; 3]; 2]);
        assert_eq!(added_micros(-50_000, [0; 3]), [MOST_MICROS; 3]);
    }
}
