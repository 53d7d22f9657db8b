//! Our packets that are on their way, the round trip, and when to probe (RFC 9002, 5 and 6).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use arrayvec::ArrayVec;
use quinn_proto::congestion::Controller;

use super::black_hole::BlackHoleDetector;
use super::frame::Ack;
use super::parameters::Parameters;
use crate::webtransport::prefetch::Region;
use crate::webtransport::tuning::{IDLE_TIMEOUT, INITIAL_ROUND_TRIP, PACKET_BYTES};
use crate::webtransport::window::{FreshWindow, Gauges};

pub struct Flight {
    /// Those that ask for an acknowledgement, in order.
    packets: Packets,
    bytes: u64,
    /// One more than the largest number that has been acknowledged.
    unacked: u64,
    window: FreshWindow,
    black_hole: BlackHoleDetector,
    round_trip: RoundTrip,
    peers_ack_delay_us: u64,
    peers_ack_exponent: u8,
    /// Timeouts since the last acknowledgement.
    backoff: u8,
    /// The next timeout counts from here.
    last_sent: Option<Instant>,
}

/// A queue that needs no memory apart from its connection's until a round trip takes six frames.
#[derive(Default)]
struct Packets {
    older: VecDeque<Sent>,
    newer: ArrayVec<Sent, 6>,
}

impl Packets {
    fn iter(&self) -> impl Iterator<Item = &Sent> {
        self.older.iter().chain(&self.newer)
    }

    fn oldest(&self) -> Option<&Sent> {
        self.older.front().or(self.newer.first())
    }

    fn push(&mut self, sent: Sent) {
        if self.newer.is_full() {
            self.older.extend(self.newer.drain(..));
        }
        self.newer.push(sent);
    }

    fn take_oldest(&mut self, count: usize) -> impl DoubleEndedIterator<Item = Sent> {
        let of_older = count.min(self.older.len());
        self.older.drain(..of_older).chain(self.newer.drain(..count - of_older))
    }
}

struct Sent {
    number: u64,
    at: Instant,
    bytes: u64,
}

struct RoundTrip {
    smoothed_us: u64,
    variation_us: u64,
    least_us: Option<u64>,
}

impl RoundTrip {
    fn assumed(guess: Duration) -> RoundTrip {
        let smoothed_us = capped_us(guess);
        RoundTrip { smoothed_us, variation_us: smoothed_us / 2, least_us: None }
    }

    fn sample(&mut self, took: Duration, held_us: u64) {
        let took_us = capped_us(took);
        let Some(least_us) = self.least_us.map(|least| least.min(took_us)) else {
            *self = RoundTrip { least_us: Some(took_us), ..RoundTrip::assumed(took) };
            return;
        };
        let path_us = if took_us >= least_us + held_us { took_us - held_us } else { took_us };
        self.variation_us = (3 * self.variation_us + self.smoothed_us.abs_diff(path_us)) / 4;
        self.smoothed_us = (7 * self.smoothed_us + path_us) / 8;
        self.least_us = Some(least_us);
    }
}

/// Or a peer could stretch every timeout without end, by acknowledging ever later.
fn capped_us(round_trip: Duration) -> u64 {
    round_trip.min(FreshWindow::LONGEST_ROUND_TRIP).as_micros() as u64
}

impl Flight {
    pub fn new(window: FreshWindow, round_trip: Duration, unacked: u64, peer: &Parameters) -> Flight {
        Flight {
            packets: Packets::default(),
            bytes: 0,
            unacked,
            window: window.with_own_gauges(),
            black_hole: BlackHoleDetector::default(),
            round_trip: RoundTrip::assumed(round_trip),
            peers_ack_delay_us: peer.max_ack_delay_ms * 1_000,
            peers_ack_exponent: peer.ack_delay_exponent as u8,
            backoff: 0,
            last_sent: None,
        }
    }

    /// Asks memory for the oldest packet, if that is not kept with the connection.
    pub fn prefetch(&self) {
        self.packets.older.front().into_iter().for_each(|it| Region::of(it).prefetch());
    }

    pub fn gauges(&self) -> &Gauges {
        self.window.gauges()
    }

    pub fn unacked(&self) -> u64 {
        self.unacked
    }

    pub fn has_room(&self) -> bool {
        self.bytes + u64::from(PACKET_BYTES) < self.window.window()
    }

    /// Whether the path loses every packet over some length.
    pub fn is_too_narrow(&self) -> bool {
        self.black_hole.is_sure()
    }

    /// When to give up a peer that talks and does not acknowledge. This is what bounds the list of packets.
    pub fn deadline(&self) -> Option<Instant> {
        self.packets.oldest().map(|oldest| oldest.at + 2 * IDLE_TIMEOUT)
    }

    pub fn on_sent(&mut self, now: Instant, number: u64, bytes: u64) {
        self.packets.push(Sent { number, at: now, bytes });
        (self.bytes, self.last_sent) = (self.bytes + bytes, Some(now));
        self.window.on_sent(now, bytes, number);
    }

    /// No datagram is sent again and loss does not shrink the window. So all up to the largest number has left the
    /// path, whether it arrived or not, and nothing needs a timer for loss.
    pub fn on_ack(&mut self, now: Instant, ack: Ack<'_>) {
        self.unacked = self.unacked.max(ack.largest + 1);
        let count = self.packets.iter().take_while(|sent| sent.number <= ack.largest).count();
        if count == 0 {
            return;
        }
        let mut ranges = ack.ranges().peekable();
        for sent in self.packets.take_oldest(count).rev() {
            self.bytes -= sent.bytes;
            while ranges.next_if(|range| *range.start() > sent.number).is_some() {}
            if ranges.peek().is_some_and(|range| range.contains(&sent.number)) {
                self.window.on_arrived(now, sent.at, sent.bytes);
                self.black_hole.on_arrived(sent.bytes as u16);
            } else {
                self.black_hole.on_lost(now, sent.bytes as u16);
            }
            if sent.number == ack.largest {
                let held_us =
                    ack.delay.saturating_mul(1 << self.peers_ack_exponent).min(self.peers_ack_delay_us);
                self.round_trip.sample(now.saturating_duration_since(sent.at), held_us);
            }
        }
        self.window.on_end_acks(now, self.bytes, false, Some(ack.largest));
        (self.backoff, self.last_sent) = (0, self.last_sent.filter(|_| self.packets.oldest().is_some()));
    }

    /// QUIC's PTO: how long an acknowledgement can take.
    pub fn patience(&self) -> Duration {
        let RoundTrip { smoothed_us, variation_us, .. } = self.round_trip;
        Duration::from_micros(smoothed_us + (4 * variation_us).max(1_000) + self.peers_ack_delay_us)
    }

    pub fn timeout(&self) -> Option<Instant> {
        self.last_sent.map(|at| at + self.patience() * (1 << self.backoff))
    }

    /// Returns whether a probe must be sent.
    pub fn on_timeout(&mut self, now: Instant) -> bool {
        let is_due = self.timeout().is_some_and(|at| now >= at);
        if is_due {
            (self.backoff, self.last_sent) = ((self.backoff + 1).min(16), None);
        }
        is_due
    }

    /// Nothing that is known of the old path holds on a new one (RFC 9000, 9.4).
    pub fn start_afresh(&mut self) {
        (self.packets, self.black_hole) = Default::default();
        self.window.start_afresh();
        (self.bytes, self.backoff, self.last_sent) = (0, 0, None);
        self.round_trip = RoundTrip::assumed(INITIAL_ROUND_TRIP);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_keep_their_order_however_many_are_on_their_way() {
        let (mut packets, mut numbers) = (Packets::default(), VecDeque::new());
        let (mut random, at) = (fastrand::Rng::with_seed(1), Instant::now());
        for number in 0..5_000 {
            packets.push(Sent { number, at, bytes: 0 });
            numbers.push_back(number);
            if random.u8(..8) == 0 {
                let count = random.usize(..=numbers.len());
                assert!(
                    packets.take_oldest(count).rev().map(|it| it.number).eq(numbers.drain(..count).rev())
                );
            }
            assert!(packets.iter().map(|it| &it.number).eq(&numbers));
            assert_eq!(packets.oldest().map(|it| &it.number), numbers.front());
        }
    }
}
