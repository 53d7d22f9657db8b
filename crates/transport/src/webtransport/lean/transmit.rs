//! What goes into a [`Link`]'s next packet.

use std::ops::Deref;
use std::time::Instant;

use quinn_proto::Transmit;

use super::frame::{DATAGRAM, LAST_DATAGRAM, PING};
use super::keys::{SAMPLE_OFFSET, TAG_BYTES};
use super::protection::CLOSE_AFTER;
use super::wire::put_ints;
use super::{Link, Path, State};

/// A datagram's frame starts with its type, and two bytes of length unless it ends the packet.
const DATAGRAM_HEADER_BYTES: usize = 3;
const PING_BYTES: usize = 1;
/// A packet's flags and longest number.
const HEADER_BYTES: usize = 1 + 4;

/// Datagrams that wait to be sent, oldest first. None is empty.
pub trait Datagrams {
    type Datagram: Deref<Target = [u8]>;

    fn next_bytes(&self) -> Option<usize>;

    fn pop(&mut self) -> Option<Self::Datagram>;

    /// Takes the oldest, if its length is `wanted`.
    fn pop_if(&mut self, wanted: impl FnOnce(usize) -> bool) -> Option<Self::Datagram> {
        if wanted(self.next_bytes()?) { self.pop() } else { None }
    }
}

impl Link {
    /// Writes the next packet, if there is one, over what `packet` holds. Its datagrams are taken from `waiting`.
    pub fn transmit(
        &mut self,
        now: Instant,
        waiting: &mut impl Datagrams,
        packet: &mut Vec<u8>,
    ) -> Option<Transmit> {
        packet.clear();
        let path = match self.state {
            State::Open if self.protection.sealed() >= CLOSE_AFTER => None,
            State::Open if self.is_busy => {
                self.write_probe(now, packet).or_else(|| self.write(now, waiting, packet))
            }
            State::Open if waiting.next_bytes().is_none() && !self.owes_probe && !self.received.is_due() => {
                None
            }
            State::Open => self.write(now, waiting, packet),
            State::Closing { .. } => self.write_farewell(packet),
            State::Draining { .. } | State::Drained => None,
        };
        let Some(Path { remote, local }) = path else {
            packet.clear();
            return None;
        };
        Some(Transmit {
            destination: remote,
            ecn: None,
            size: packet.len(),
            segment_size: None,
            src_ip: local,
        })
    }

    fn write(&mut self, now: Instant, waiting: &mut impl Datagrams, packet: &mut Vec<u8>) -> Option<Path> {
        let longest = self.longest_datagram();
        // One that is too long for the path, or for the peer, is lost, as any datagram may be.
        while waiting.pop_if(|bytes| bytes > longest).is_some() {}
        let end = self.begin(packet)?;
        let (header_bytes, room, has_window) =
            (packet.len(), end - packet.len(), self.flight.has_room() || self.owes_probe);

        // An acknowledgement that rides with a datagram takes only the room which that leaves.
        let beside_datagram = waiting
            .next_bytes()
            .filter(|_| has_window)
            .and_then(|bytes| room.checked_sub(DATAGRAM_HEADER_BYTES + bytes));
        if beside_datagram.is_some() || self.owes_probe || self.received.is_due() {
            self.received.write_ack(now, packet, beside_datagram.unwrap_or(room - PING_BYTES));
        }
        let after_ack = packet.len();
        if self.is_busy && has_window {
            self.rare.control.reliable.write(self.protection.usage().next_number, packet, end);
        }
        if has_window {
            write_datagrams(waiting, longest, packet, end);
        }
        if std::mem::take(&mut self.owes_probe) && packet.len() == after_ack {
            put_ints(packet, [PING]);
        }
        if packet.len() == header_bytes {
            return None;
        }
        let elicits_ack = packet.len() > after_ack;
        let number = self.seal(packet);
        if elicits_ack {
            self.flight.on_sent(now, number, packet.len() as u64);
            if !std::mem::replace(&mut self.has_sent_since_heard, true) {
                self.idle_since = now;
            }
        }
        Some(self.path)
    }

    #[cold]
    fn write_probe(&mut self, now: Instant, packet: &mut Vec<u8>) -> Option<Path> {
        let probe = self.rare.paths.next_probe(now, self.path, self.peer_id, self.flight.patience())?;
        self.protection.begin(packet, &probe.peer_id, self.flight.unacked());
        packet.extend_from_slice(&probe.frame);
        self.protection.seal(packet, &probe.peer_id, probe.bytes);
        self.review();
        Some(probe.path)
    }

    #[cold]
    fn write_farewell(&mut self, packet: &mut Vec<u8>) -> Option<Path> {
        let end = self.begin(packet)?;
        let State::Closing { owes_farewell: owes @ true, .. } = &mut self.state else { return None };
        packet.extend_from_slice(&self.rare.farewell);
        if packet.len() > end {
            return None;
        }
        *owes = false;
        self.seal(packet);
        Some(self.path)
    }

    /// Starts a packet for the path in use, and gives how far its frames may reach.
    fn begin(&mut self, packet: &mut Vec<u8>) -> Option<usize> {
        let allowed = if self.is_busy { self.rare.paths.room() } else { usize::MAX };
        self.protection.begin(packet, &self.peer_id, self.flight.unacked());
        let end = allowed.min(self.limits.packet_bytes.into()).checked_sub(TAG_BYTES)?;
        (end >= packet.len() + SAMPLE_OFFSET).then_some(end)
    }

    fn seal(&mut self, packet: &mut Vec<u8>) -> u64 {
        let number = self.protection.seal(packet, &self.peer_id, 0);
        if self.is_busy {
            self.rare.paths.spend(packet.len());
        }
        number
    }

    fn longest_datagram(&self) -> usize {
        let in_packet = usize::from(self.limits.packet_bytes) - HEADER_BYTES - self.peer_id.len() - TAG_BYTES;
        in_packet.min(self.limits.sent_datagram_bytes.into()).saturating_sub(DATAGRAM_HEADER_BYTES)
    }
}

/// No datagram is empty, so a packet that ends with one needs no padding, which would become part of it.
fn write_datagrams(waiting: &mut impl Datagrams, longest: usize, packet: &mut Vec<u8>, end: usize) {
    let fits = |at: usize, bytes: usize| bytes <= longest && at + DATAGRAM_HEADER_BYTES + bytes <= end;
    let mut next = waiting.pop_if(|bytes| fits(packet.len(), bytes));
    while let Some(datagram) = next {
        next = waiting.pop_if(|bytes| fits(packet.len() + DATAGRAM_HEADER_BYTES + datagram.len(), bytes));
        match next {
            Some(_) => put_ints(packet, [DATAGRAM, datagram.len() as u64]),
            None => put_ints(packet, [LAST_DATAGRAM]),
        }
        packet.extend_from_slice(&datagram);
    }
}
