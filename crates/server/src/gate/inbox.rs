//! Players' packets, on their way from the hub to the gate.

use std::ops::Range;

use quayside_cluster::gate::{Carrier, ConnectionId, Frontend};
use quayside_transport::{Event, Hub, Transport};
use quayside_wire::Time;

use super::shared::Shared;

/// A few dozen players' worth. More would push the first of them out of the cache again.
const BATCH_BYTES: usize = 4 << 10;

/// Packets wait here for a moment, while the gate prefetches their players' state.
#[derive(Default)]
pub struct Inbox {
    bytes: Vec<u8>,
    /// With when each arrived.
    packets: Vec<(ConnectionId, Time, Range<usize>)>,
}

impl Inbox {
    /// Gives the gate all that the hub has, in order. Returns how many packets came.
    pub fn hear(&mut self, now: Time, shared: &Shared, hub: &mut Hub, gate: &mut Frontend) -> u32 {
        let (deaf, mut count) = (shared.is_deaf(), 0);
        hub.receive(|id, event| {
            let connection = ConnectionId(id.0);
            match event {
                Event::Opened => gate.opened(now, connection, carrier(id.transport())),
                Event::Message(..) if deaf => {}
                Event::Message(packet, arrived) => {
                    if self.bytes.len() >= BATCH_BYTES {
                        self.deliver(now, gate);
                    }
                    gate.expect(connection, packet);
                    let start = self.bytes.len();
                    self.bytes.extend_from_slice(packet);
                    self.packets.push((connection, shared.time_at(arrived), start..self.bytes.len()));
                    count += 1;
                }
                Event::Closed(ending) => {
                    tracing::debug!(connection = id.0, "a player's connection ended: {ending}");
                    self.deliver(now, gate);
                    gate.closed(connection);
                }
            }
        });
        self.deliver(now, gate);
        hub.held_up().for_each(|(id, delay)| gate.held_up(now, ConnectionId(id.0), delay));
        count
    }

    fn deliver(&mut self, now: Time, gate: &mut Frontend) {
        for (connection, arrived, packet) in self.packets.drain(..) {
            gate.received(now.max(arrived), arrived, connection, &self.bytes[packet]);
        }
        self.bytes.clear();
    }
}

fn carrier(transport: Transport) -> Carrier {
    match transport {
        Transport::WebTransport => Carrier::Datagrams,
        Transport::WebSocket => Carrier::Stream,
    }
}
