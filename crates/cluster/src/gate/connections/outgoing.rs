//! What passes between a gate and the shell that holds its players' connections.

use quayside_wire::{Down, MAX_BATCH, MAX_DATAGRAM, Reason, Seat};
use rustc_hash::FxHashMap;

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

/// Packets that wait for the shell. Messages to one connection share a packet while it has room, and
/// buffers are used again, so that nothing is allocated once the gate is warm.
#[derive(Debug, Default)]
pub struct Outgoing {
    /// Those from `next` up to `end` are waiting. The rest are spare.
    packets: Vec<(ConnectionId, Vec<u8>)>,
    next: usize,
    end: usize,
    /// Each connection's last packet.
    open: FxHashMap<ConnectionId, usize>,
    closes: Vec<(ConnectionId, Reason, String)>,
    closing: String,
    scratch: Vec<u8>,
}

impl Carrier {
    /// What the layers below add to a packet.
    pub(in crate::gate) fn overhead(self) -> usize {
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
        if matches!(&self.packets[self.next..self.end], [.., (last, packet)] if *last == to.connection && fits(packet))
        {
            return &mut self.packets[self.end - 1].1;
        }
        let open = self.open.entry(to.connection).or_insert(usize::MAX);
        let waiting = (self.next..self.end).contains(open);
        if !waiting || !fits(&self.packets[*open].1) {
            if self.end == self.packets.len() {
                self.packets.push((to.connection, Vec::new()));
            }
            self.packets[self.end].0 = to.connection;
            self.packets[self.end].1.clear();
            *open = self.end;
            self.end += 1;
        }
        &mut self.packets[*open].1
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
        self.open.clear();
        let (connection, reason, why) = self.closes.pop()?;
        self.closing = why;
        Some(Transmit::Close(connection, reason, &self.closing))
    }
}
