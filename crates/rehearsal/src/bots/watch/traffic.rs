//! How much one player is sent in any second.

use std::collections::VecDeque;

use quayside_wire::Time;

const SECOND_MICROS: u64 = 1_000_000;

/// A window of one second that slides over a player's packets, by when the kernel received them.
#[derive(Debug, Default)]
pub struct Traffic {
    packets: VecDeque<(Time, u32)>,
    bytes: u32,
    /// The most that the window has held since it was last reported.
    peak: u32,
    reported: Time,
}

impl Traffic {
    /// About once a second, gives the most bytes that any second has held since the last time.
    pub fn add(&mut self, arrived: Time, bytes: u32) -> Option<u32> {
        while let Some((_, old)) = self.packets.pop_front_if(|(at, _)| at.0 + SECOND_MICROS <= arrived.0) {
            self.bytes -= old;
        }
        if self.reported == Time::default() {
            self.reported = arrived;
        }
        self.packets.push_back((arrived, bytes));
        self.bytes += bytes;
        self.peak = self.peak.max(self.bytes);
        (arrived.0 >= self.reported.0 + SECOND_MICROS).then(|| {
            self.reported = arrived;
            std::mem::take(&mut self.peak)
        })
    }

    /// What has not been reported yet.
    pub fn rest(&self) -> Option<u32> {
        (self.peak > 0).then_some(self.peak)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_across_two_seconds_is_counted_whole() {
        let mut traffic = Traffic::default();
        let packets = [(0, 1), (900, 500), (1100, 500), (1899, 7), (1900, 1), (2200, 1)];
        let peaks =
            Vec::from_iter(packets.iter().filter_map(|&(ms, bytes)| traffic.add(Time(7 + ms * 1000), bytes)));
        assert_eq!(peaks, [1000, 1007]);
    }
}
