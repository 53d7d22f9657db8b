//! What passes between a gate and the shell that holds its players' connections.

use quayside_wire::{Down, MAX_BATCH, MAX_DATAGRAM, Reason, Seat};

use crate::prefetch::prefetch_bytes;

/// So many connections can have a packet that is still being filled.
const MOST_OPEN: usize = 1024;

/// Names a connection. The shell picks it, and does not use it again while it is open.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

/// How a connection carries packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carrier {
    /// Packets hold at most [`quayside_wire::MAX_DATAGRAM`] bytes.
    Datagrams,
    /// Packets hold at most [`quayside_wire::MAX_BATCH`] bytes, so the messages of many seats go together.
    Stream,
}

/// Something for the shell to do to a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transmit<'a> {
    /// Send one packet. It may be dropped if the connection is not keeping up.
    Packet(ConnectionId, &'a [u8]),
    /// End the connection, after the packets before this. The gate has forgotten it.
    Close(ConnectionId, Reason, &'a str),
}

/// One connection's place in the [`Outgoing`] queue.
#[derive(Clone, Copy, Debug)]
pub struct Outlet {
    pub connection: ConnectionId,
    pub carrier: Carrier,
}

/// One attempt to get into one seat.
#[derive(Clone, Copy, Debug)]
pub struct SeatAttempt {
    pub outlet: Outlet,
    pub seat: Seat,
    pub attempt: u32,
    pub reservation: Reservation,
}

/// Ties a seat to the one ticket that it is kept for. A client picks its connection, seat and attempt, and can bring them round
/// again while a check or a join is pending. The gate picks this, and never the same twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reservation(pub u64);

/// Packets that wait for the shell. Messages to one connection share a packet while it has room, and
/// buffers are used again, so that nothing is allocated once the gate is warm.
#[derive(Debug, Default)]
pub struct Outgoing {
    /// Those from `next` up to `end` are waiting. The rest are spare.
    packets: Vec<(ConnectionId, Vec<u8>)>,
    next: usize,
    end: usize,
    /// The last packet of any connection whose number ends so. One that finds another's there starts a packet.
    open: Vec<u32>,
    closes: Vec<(ConnectionId, Reason, String)>,
    closing: String,
    scratch: Vec<u8>,
}

impl Carrier {
    /// What the layers below add to a packet.
    pub(crate) fn overhead(self) -> usize {
        match self {
            // IP, UDP, QUIC with an acknowledgement, and HTTP/3.
            Carrier::Datagrams => 72,
            // IP, TCP, TLS and the WebSocket.
            Carrier::Stream => 78,
        }
    }

    fn limit(self) -> usize {
        match self {
            Carrier::Datagrams => MAX_DATAGRAM,
            Carrier::Stream => MAX_BATCH,
        }
    }
}

impl Outgoing {
    /// A packet to which `bytes` more can be appended.
    pub fn room(&mut self, to: Outlet, bytes: usize) -> &mut Vec<u8> {
        let fits = |packet: &[u8]| packet.len() + bytes <= to.carrier.limit();
        self.open.resize(MOST_OPEN, 0);
        let open = &mut self.open[to.connection.0 as usize % MOST_OPEN];
        // A frame wants a whole packet, and need not wait for the table.
        let may_share = bytes < to.carrier.limit() && *open as usize >= self.next;
        let last = if may_share { self.packets[..self.end].get(*open as usize) } else { None };
        if !last.is_some_and(|(connection, packet)| *connection == to.connection && fits(packet)) {
            if self.end == self.packets.len() {
                self.packets.push((to.connection, Vec::new()));
            }
            self.packets[self.end].0 = to.connection;
            self.packets[self.end].1.clear();
            *open = self.end as u32;
            self.end += 1;
            // The kernel has had the cache since this buffer was last used.
            if let Some((_, spare)) = self.packets.get(self.end) {
                prefetch_bytes(&spare[..], spare.len().min(MAX_DATAGRAM));
            }
        }
        &mut self.packets[*open as usize].1
    }

    /// Queues the message that `write` appends, and returns its length.
    pub fn write(&mut self, to: Outlet, write: impl FnOnce(&mut Vec<u8>)) -> usize {
        let mut message = std::mem::take(&mut self.scratch);
        message.clear();
        write(&mut message);
        if !message.is_empty() {
            self.room(to, message.len()).extend_from_slice(&message);
        }
        self.scratch = message;
        self.scratch.len()
    }

    pub fn send(&mut self, to: Outlet, seat: Seat, message: Down) -> usize {
        self.write(to, |out| message.encode(seat, out))
    }

    /// How many packets wait to be sent.
    pub fn count(&self) -> usize {
        self.end - self.next
    }

    pub fn close(&mut self, connection: ConnectionId, reason: Reason, why: &str) {
        self.closes.push((connection, reason, why.to_owned()));
    }

    pub fn poll(&mut self) -> Option<Transmit<'_>> {
        if self.next < self.end {
            self.next += 1;
            let (connection, packet) = &self.packets[self.next - 1];
            return Some(Transmit::Packet(*connection, packet));
        }
        (self.next, self.end) = (0, 0);
        let (connection, reason, why) = self.closes.pop()?;
        self.closing = why;
        Some(Transmit::Close(connection, reason, &self.closing))
    }
}
