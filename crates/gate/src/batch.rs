//! Packets that were read together. Each player's rows have left the cache since their last packet, and finding them takes
//! several reads in a row. So all of a batch are looked for first, side by side, and only then handled.

use std::ops::Range;

use quayside_wire::{Time, Up, envelopes};

use crate::outgoing::ConnectionId;
use crate::players::{Players, Slot};

/// So many packets' rows fit the nearest cache.
const MOST_PACKETS: usize = 48;

#[derive(Clone, Debug)]
pub struct Queued {
    pub now: Time,
    pub arrived: Time,
    pub connection: ConnectionId,
    bytes: Range<usize>,
}

#[derive(Debug, Default)]
pub struct Batch {
    packets: Vec<Queued>,
    bytes: Vec<u8>,
    /// Who sent each message, and whether it is more than inputs.
    senders: Vec<(Slot, bool)>,
}

impl Batch {
    /// Returns whether the batch is full.
    pub fn push(&mut self, now: Time, arrived: Time, connection: ConnectionId, packet: &[u8]) -> bool {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(packet);
        self.packets.push(Queued { now, arrived, connection, bytes: start..self.bytes.len() });
        self.packets.len() >= MOST_PACKETS || packet.len() > quayside_wire::MAX_DATAGRAM
    }

    pub fn prefetch(&mut self, players: &Players) {
        self.senders.clear();
        for Queued { connection, bytes, .. } in &self.packets {
            for envelope in
                envelopes(&self.bytes[bytes.clone()]).flatten().filter(|&it| Up::frames_heard(it).is_none())
            {
                let slot = players.slot_at(*connection, envelope.seat);
                self.senders.extend(slot.map(|slot| (slot, Up::inputs(envelope).is_none())));
            }
        }
        self.senders.iter().for_each(|&(slot, _)| players.prefetch_for_inputs(slot));
        self.senders.retain(|&(_, is_more)| is_more);
        for step in 0..3 {
            self.senders.iter().for_each(|&(slot, _)| players.prefetch_for_replies(slot, step));
        }
    }

    pub fn packets(&self) -> impl Iterator<Item = (&Queued, &[u8])> {
        self.packets.iter().map(|packet| (packet, &self.bytes[packet.bytes.clone()]))
    }

    pub fn clear(&mut self) {
        self.packets.clear();
        self.bytes.clear();
    }
}
