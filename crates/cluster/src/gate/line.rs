//! What passes between a gate and the shell that holds its players' connections.

use quayside_wire::Reason;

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
