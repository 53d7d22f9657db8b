//! How much one player is sent in any second, by when their computer received it and not by when the bot read it.
//!
//! A bot that is behind reads one connection's backlog before another's, so packets are put in order before they are
//! counted. And TCP joins what waits to be read, and stamps all of it with the arrival of the last byte. Packets that share
//! such a stamp are spread evenly over the time in which nobody was reading.

use std::time::Duration;

use quayside_wire::{SendTime, Time};
use serde::{Deserialize, Serialize};

use crate::bots::prefetch::prefetch_after;
use crate::record::Arrival;

const SECOND: Duration = Duration::from_secs(1);
/// The guard's.
pub const WHOLE_BUDGET_KBIT: u16 = 300;

#[derive(Clone, Copy, Debug)]
pub struct Packet {
    /// The kernel's stamp.
    pub arrived: Time,
    /// On a stream, when the bot had last read all that there was. The packet came between then and its stamp.
    pub unread_since: Option<Time>,
    pub bytes: u32,
    pub gate: u16,
    pub written: Option<SendTime>,
}

/// A window of one second that slides over a player's packets.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    packets: Vec<Arrival>,
    /// The stamp of the last packet from a stream, from when those that share it may have come, and those.
    joined: (Time, Time, Vec<Arrival>),
    /// Every second that ends by then has been reported.
    reported: Time,
    /// The packets of the second that was last reported, if it was over the whole budget.
    pub excess: Option<Vec<Arrival>>,
}

impl Traffic {
    /// About once a second, gives the most bytes that any second has held since the last time. That is a second late, so
    /// that other connections have been read.
    pub fn add(&mut self, Packet { arrived, unread_since, bytes, gate, written }: Packet) -> Option<u32> {
        let packet = Arrival { at: arrived, bytes, gate, written };
        match unread_since {
            None => self.packets.push(packet),
            // Reading the clocks gives one stamp slightly different times.
            Some(_) if self.joined.0.0.abs_diff(arrived.0) < 100 => self.joined.2.push(packet),
            Some(since) => {
                self.spread_joined();
                (self.joined.0, self.joined.1) = (arrived, since.max(self.joined.0).min(arrived));
                self.joined.2.push(packet);
            }
        }
        if self.reported == Time::default() {
            self.reported = arrived;
        }
        (arrived >= self.reported + 2 * SECOND).then(|| self.report(arrived - SECOND)).flatten()
    }

    pub fn prefetch(&self) {
        self.packets.last().into_iter().for_each(prefetch_after);
    }

    /// What has not been reported yet.
    pub fn rest(&mut self) -> Option<u32> {
        self.spread_joined();
        self.report(Time::NEVER)
    }

    fn spread_joined(&mut self) {
        let (last, since, joined) = &mut self.joined;
        let apart = last.since(*since) / joined.len().max(1) as u32;
        let spread = |(packet, nth): (Arrival, u32)| Arrival { at: *last - apart * nth, ..packet };
        self.packets.extend(joined.drain(..).rev().zip(0..).map(spread));
    }

    fn report(&mut self, until: Time) -> Option<u32> {
        if self.joined.1 < until && self.joined.0 < until {
            self.spread_joined();
        }
        self.packets.sort_by_key(|packet| packet.at);
        let (mut first, mut sum, mut most) = (0, 0, None);
        for (last, &Arrival { at, bytes, .. }) in
            self.packets.iter().take_while(|it| it.at <= until).enumerate()
        {
            while self.packets[first].at + SECOND <= at {
                (sum, first) = (sum - self.packets[first].bytes, first + 1);
            }
            sum += bytes;
            most = most.max((at >= self.reported).then_some((sum, first, last)));
        }
        self.excess = most
            .filter(|it| it.0 > 125 * u32::from(WHOLE_BUDGET_KBIT))
            .map(|(_, first, last)| self.packets[first..=last].to_vec());
        self.packets.drain(..first);
        self.reported = until;
        most.map(|(bytes, ..)| bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is its stamp and since when its stream was unread, in milliseconds, and its bytes.
    fn most_of(packets: impl IntoIterator<Item = (u64, Option<u64>, u32)>) -> u32 {
        let (mut traffic, time) = (Traffic::default(), |ms: u64| Time(7 + ms * 1000));
        let add = |(ms, since, bytes): (_, Option<_>, _)| {
            traffic.add(Packet {
                arrived: time(ms),
                unread_since: since.map(time),
                bytes,
                gate: 0,
                written: None,
            })
        };
        let most = packets.into_iter().filter_map(add).max();
        most.max(traffic.rest()).unwrap()
    }

    /// 25 packets of 1,000 bytes a second.
    fn steady() -> impl Iterator<Item = u64> + Clone {
        (0..6_000).step_by(40)
    }

    #[test]
    fn a_burst_across_two_seconds_is_counted_whole() {
        for from in (0..4_000).step_by(50) {
            let burst = [(900, 500), (1100, 500), (1899, 7), (1900, 1), (2200, 1), (5_000, 1)];
            assert_eq!(
                most_of([(0, None, 1)].into_iter().chain(burst.map(|it| (from + it.0 + 100, None, it.1)))),
                1007
            );
        }
    }

    #[test]
    fn no_second_is_undercounted_by_more_than_came_while_the_bot_was_not_reading() {
        let mut random = fastrand::Rng::with_seed(1);
        for unread in [None, Some(0), Some(4)].into_iter().cycle().take(150) {
            let mut sent = Vec::from_iter((0..150).map(|_| (random.u64(10..6_000), random.u32(1..1_200))));
            sent.extend([(random.u64(10..6_000), 1_000); 8]);
            sent.sort();
            let truth = |span| {
                let from = |first: u64| {
                    sent.iter().filter(|it| (first..first + span).contains(&it.0)).map(|it| it.1).sum()
                };
                sent.iter().map(|it| from(it.0)).max().unwrap_or(0u32)
            };
            let most = most_of(sent.iter().map(|&(ms, bytes)| (ms, unread.map(|for_ms| ms - for_ms), bytes)));
            let doubt = unread.unwrap_or(0);
            assert!((truth(1_000 - doubt)..=truth(1_000 + doubt)).contains(&most), "{unread:?}: {most}");
        }
    }

    #[test]
    fn the_order_in_which_two_connections_are_read_changes_nothing() {
        let own = steady().map(|ms| (ms, None, 1_000));
        let packets = own.clone().take(50).chain([(2_100, Some(2_099), 100)]).chain(own.skip(50));
        assert_eq!(most_of(packets), 25_100);
    }

    #[test]
    fn a_bunch_on_a_stream_counts_unless_it_is_only_that_the_bot_was_not_reading() {
        let bunched = |unread_since: u64| {
            let is_joined = |ms| (2_001..=2_200).contains(&ms);
            most_of(steady().map(|ms| {
                if is_joined(ms) { (2_200, Some(unread_since), 1_000) } else { (ms, Some(ms), 1_000) }
            }))
        };
        assert_eq!([bunched(2_000), bunched(2_195)], [25_000, 29_000]);
    }
}
