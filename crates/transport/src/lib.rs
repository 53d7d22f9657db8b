//! Carries messages between players and gates, over WebTransport datagrams or a WebSocket.
//!
//! A [`Hub`] holds any number of connections on one thread, at either end. It knows nothing of what the
//! messages say, and promises no more than a datagram does: a message arrives whole or not at all. When a
//! path cannot keep up, messages are dropped rather than queued, because a newer one is always coming.

mod allowance;
mod arrival;
mod bypass;
#[cfg(target_os = "linux")]
mod dealer;
mod hub;
mod identity;
mod lobby;
pub mod pem;
mod port;
mod strangers;
#[cfg(test)]
mod tests;
mod tls;
mod websocket;
mod webtransport;

use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::time::{Duration, Instant};
use std::{fmt, io};

use serde::{Deserialize, Serialize};

pub use bypass::{Arrived, Bypass};
pub use hub::{ConnectionId, Hub};
pub use identity::Identity;
pub use mio::Waker;
pub use port::Port;
pub use strangers::Prefix;
pub use tls::{BadCertificate, CertificateHash, Trust};
pub use websocket::{Page, Pages};
#[cfg(feature = "fuzzing")]
pub use webtransport::fuzz as fuzz_own_data_path;

/// The longest message that fits a WebTransport datagram on any path.
pub const MAX_DATAGRAM_BYTES: usize = 1160;
/// The longest message that a WebSocket takes.
pub const MAX_WEBSOCKET_BYTES: usize = 64 * 1024;

/// Where a gate takes players, over either transport.
const PATH: &str = "/play";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    WebTransport,
    WebSocket,
}

/// How to reach a gate. It takes WebTransport on this UDP port and WebSocket on the same TCP port.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Route {
    pub address: SocketAddr,
    /// The name in its certificate. With a pinned certificate, any name will do.
    pub name: String,
}

impl From<SocketAddr> for Route {
    fn from(address: SocketAddr) -> Route {
        Route { address, name: address.ip().to_string() }
    }
}

/// As [`Route::resolve`] takes it.
impl std::fmt::Display for Route {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (name, port) = (&self.name, self.address.port());
        if name.contains(':') { write!(f, "[{name}]:{port}") } else { write!(f, "{name}:{port}") }
    }
}

impl Route {
    /// Looks up `host:port`, which may block. Its addresses come in the order that this computer prefers.
    pub fn resolve_all(gate: &str) -> io::Result<Vec<Route>> {
        let name = gate.rsplit_once(':').map_or(gate, |(host, _)| host).trim_matches(['[', ']']);
        let routes =
            Vec::from_iter(gate.to_socket_addrs()?.map(|address| Route { address, name: name.into() }));
        if routes.is_empty() { Err(io::ErrorKind::NotFound.into()) } else { Ok(routes) }
    }

    /// For a caller who dials only one address. Of several, it is the first that answers, which may take seconds to learn.
    pub fn resolve(gate: &str) -> io::Result<Route> {
        let mut routes = Route::resolve_all(gate)?;
        let answers =
            |route: &Route| TcpStream::connect_timeout(&route.address, Duration::from_secs(1)).is_ok();
        let nth = routes.iter().position(|route| routes.len() == 1 || answers(route));
        Ok(routes.swap_remove(nth.unwrap_or(0)))
    }

    fn authority(&self) -> String {
        let port = self.address.port();
        if self.name.contains(':') {
            format!("[{}]:{port}", self.name)
        } else {
            format!("{}:{port}", self.name)
        }
    }
}

/// What happened on a connection.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// What is sent now leaves at once. It comes before any message, and may come to the dialler first.
    Opened,
    /// With when it reached this computer, or a little after: never before.
    Message(&'a [u8], Instant),
    /// The last event of a connection that was opened or dialled, unless [`Hub::close`] ended it.
    Closed(Ending),
}

/// QUIC packets of one connection, bare acknowledgements included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PacketCounts {
    pub sent: u64,
    pub received: u64,
}

impl PacketCounts {
    pub fn since(self, earlier: PacketCounts) -> PacketCounts {
        PacketCounts {
            sent: self.sent.saturating_sub(earlier.sent),
            received: self.received.saturating_sub(earlier.received),
        }
    }
}

impl std::ops::Add for PacketCounts {
    type Output = PacketCounts;

    fn add(self, more: PacketCounts) -> PacketCounts {
        PacketCounts { sent: self.sent + more.sent, received: self.received + more.received }
    }
}

/// Why a connection ended, in a sentence for a person.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ending(pub String);

impl Ending {
    const BUSY: &str = "the gate is too busy to shake hands";

    /// Whether a gate has refused the connection because its handshake had waited too long.
    pub fn is_busy(&self) -> bool {
        self.0 == Self::BUSY
    }

    fn because(reason: impl fmt::Display) -> Ending {
        Ending(reason.to_string())
    }

    /// As much of the reason as both transports can carry.
    fn brief(&self) -> &str {
        &self.0[..self.0.floor_char_boundary(123)]
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Whoever is told of events. It is called from the middle of a read, so that no message is copied.
type Listener<'a> = &'a mut dyn FnMut(ConnectionId, Event<'_>);
