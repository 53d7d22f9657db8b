//! Two links that are joined with no handshake, for tests and the fuzzer. Either can be made to say anything.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use quinn_proto::{ConnectionId, Side};

use super::control::Control;
use super::keys::Secret;
use super::parameters::Parameters;
use super::protection::{Secrets, Usage};
use super::received::Seen;
use super::{Inheritance, Link, Path};
use crate::port::{ID_BYTES, OwnIds, Share};
use crate::webtransport::window::FreshWindow;

/// Both ends begin on path 0. Paths 0 and 1 differ only in their port.
pub fn path(nth: u8) -> Path {
    Path { remote: SocketAddr::from(([127, 0, 0, 1 + nth / 2], 1_000 + u16::from(nth))), local: None }
}

pub fn parameters(side: Side) -> Parameters {
    Parameters {
        idle_timeout_ms: 12_000,
        reset_token: None,
        packet_bytes: 1_472,
        data: 16 << 10,
        stream_data: 8 << 10,
        streams: [1, 4],
        ack_delay_exponent: 3,
        max_ack_delay_ms: 25,
        active_ids: 5,
        first_id: ConnectionId::new(&[side as u8; ID_BYTES]),
        datagram_frame_bytes: 8 << 10,
    }
}

/// One end, when each has already sent so many `packets` with its first key.
pub fn twin(now: Instant, side: Side, packets: u64, peer: Parameters) -> Link {
    let (ours, mut seen) = (parameters(side), Seen::default());
    packets.checked_sub(1).map(|last| seen.insert(last));
    let inheritance = Inheritance {
        secrets: Secrets { ours: Secret([side as u8; 32]), peers: Secret([!side as u8; 32]) },
        usage: Usage { next_number: packets, ..Usage::default() },
        seen,
        control: Control::new(side, &ours, &peer),
        ours,
        peer,
        unacked: packets,
        window: FreshWindow::default(),
        round_trip: Duration::from_millis(20),
        path: path(0),
    };
    Link::new(now, inheritance, OwnIds::new(Share::WHOLE))
}

/// A packet of `link`'s that holds `frames`, whatever they are.
pub fn sealed(link: &mut Link, frames: &[u8]) -> Vec<u8> {
    let mut packet = Vec::new();
    link.protection.begin(&mut packet, &link.peer_id, link.flight.unacked());
    packet.extend_from_slice(frames);
    link.protection.seal(&mut packet, &link.peer_id, 0);
    packet
}
