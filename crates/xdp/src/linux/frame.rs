//! Packets with their Ethernet, IP and UDP headers, end to end in one buffer.

use std::net::{IpAddr, SocketAddr};
use std::ops::Range;

use etherparse::PacketBuilder;

use super::routes::Hop;

const TIME_TO_LIVE: u8 = 64;

#[derive(Default)]
pub struct Frames {
    spans: Vec<Range<usize>>,
    bytes: Vec<u8>,
}

impl Frames {
    /// Returns false if no such packet can be.
    pub fn push(&mut self, hop: Hop, from: SocketAddr, to: SocketAddr, packet: &[u8]) -> bool {
        let (ethernet, start) = (PacketBuilder::ethernet2(hop.from, hop.to), self.bytes.len());
        let ip = match (from.ip(), to.ip()) {
            (IpAddr::V4(from), IpAddr::V4(to)) => ethernet.ipv4(from.octets(), to.octets(), TIME_TO_LIVE),
            (IpAddr::V6(from), IpAddr::V6(to)) => ethernet.ipv6(from.octets(), to.octets(), TIME_TO_LIVE),
            _ => return false,
        };
        let is_written = ip.udp(from.port(), to.port()).write(&mut self.bytes, packet).is_ok();
        self.spans.extend(is_written.then_some(start..self.bytes.len()));
        is_written
    }

    pub fn count(&self) -> usize {
        self.spans.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.spans.iter().map(|span| &self.bytes[span.clone()])
    }

    pub fn clear(&mut self) {
        self.spans.clear();
        self.bytes.clear();
    }
}
