//! Our own QUIC, for a connection whose session is open. It does the work of quinn at a fraction of the cost, as it has
//! only datagrams to carry. quinn still shakes hands, and is all that a stranger meets. See journal/own-data-path.md.
//!
//! There are no sockets or clocks here, and an ordinary packet allocates nothing. A [`Link`] serves either end.

mod black_hole;
mod control;
mod fewer_acks;
mod flight;
mod frame;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzz;
mod ids;
mod keys;
mod parameters;
mod paths;
mod protection;
mod receive;
mod received;
mod reliable;
mod streams;
mod takeover;
mod tap;
#[cfg(test)]
mod tests;
mod transmit;
#[cfg(any(test, feature = "fuzzing"))]
mod twins;
mod wire;

use std::time::{Duration, Instant};

use quinn_proto::{ConnectionError, ConnectionId, Side};

use self::control::Control;
use self::flight::Flight;
pub use self::ids::IdChange;
use self::parameters::Parameters;
pub use self::paths::Path;
use self::paths::Paths;
use self::protection::{CLOSE_AFTER, Protection, Secrets, Usage};
pub use self::receive::Heard;
use self::received::{Received, Seen};
pub use self::takeover::{Impossible, Progress, Takeover};
pub use self::tap::{SecretLog, Tap};
pub use self::transmit::Datagrams;
use self::wire::{Violation, encode};
use super::prefetch::Region;
use super::tuning::{KEEP_ALIVE, PACKET_BYTES};
use super::window::{FreshWindow, Gauges};
use crate::Ending;
use crate::port::{OwnId, OwnIds};

/// One end of a QUIC connection whose handshake is over.
pub struct Link {
    state: State,
    side: Side,
    protection: Protection,
    received: Received,
    flight: Flight,
    path: Path,
    peer_id: ConnectionId,
    /// What the peer last called us on that path.
    called: Option<OwnId>,
    /// The idle timeout counts from the peer's last packet, or from the first that we have sent since (RFC 9000, 10.1).
    idle_since: Instant,
    has_sent_since_heard: bool,
    limits: Limits,
    /// Whether a packet must ask for an acknowledgement, however full the window is.
    owes_probe: bool,
    /// Whether anything in `rare` needs attention. If not, an ordinary packet leaves it out of the cache.
    is_busy: bool,
    rare: Box<Rare>,
}

struct Limits {
    idle_ms: u32,
    packet_bytes: u16,
    /// Of a frame that holds a datagram.
    sent_datagram_bytes: u16,
    received_datagram_bytes: u16,
}

struct Rare {
    control: Control,
    paths: Paths,
    ids: OwnIds,
    /// The frame that says why we have closed.
    farewell: Vec<u8>,
}

/// RFC 9000, 10.2.
enum State {
    Open,
    /// We have closed. The peer is told again after 1, 2, 4, 8... of its packets have been `heard`.
    Closing {
        until: Instant,
        heard: u32,
        owes_farewell: bool,
    },
    /// The peer has closed.
    Draining {
        until: Instant,
    },
    Drained,
}

/// Where a connection stands when it is taken over.
struct Inheritance {
    secrets: Secrets,
    usage: Usage,
    seen: Seen,
    ours: Parameters,
    peer: Parameters,
    control: Control,
    unacked: u64,
    window: FreshWindow,
    round_trip: Duration,
    path: Path,
}

impl Link {
    fn new(now: Instant, inheritance: Inheritance, ids: OwnIds) -> Link {
        let Inheritance { secrets, usage, seen, ours, peer, control, unacked, window, round_trip, path } =
            inheritance;
        let flight = Flight::new(window, round_trip, unacked.min(usage.next_number), &peer);
        let peers_idle_ms = if peer.idle_timeout_ms == 0 { u64::MAX } else { peer.idle_timeout_ms };
        let short = |bytes: u64| bytes.try_into().unwrap_or(u16::MAX);
        let mut link = Link {
            state: State::Open,
            side: control.side,
            protection: Protection::new(secrets, usage, now + 3 * flight.patience()),
            received: Received::new(now, seen),
            flight,
            path,
            peer_id: control.peer_ids.current(),
            called: None,
            idle_since: now,
            has_sent_since_heard: false,
            limits: Limits {
                idle_ms: ours.idle_timeout_ms.min(peers_idle_ms) as u32,
                packet_bytes: short(peer.packet_bytes).min(PACKET_BYTES),
                sent_datagram_bytes: short(peer.datagram_frame_bytes),
                received_datagram_bytes: short(ours.datagram_frame_bytes),
            },
            owes_probe: false,
            is_busy: true,
            rare: Box::new(Rare { control, paths: Paths::default(), ids, farewell: Vec::new() }),
        };
        // Nothing times the packets that quinn has sent.
        link.rare.control.reliable.send_all_again();
        link.review();
        link
    }

    pub fn keys_region(&self, for_sending: bool) -> Region {
        self.protection.keys_region(for_sending)
    }

    pub fn gauges(&self) -> &Gauges {
        self.flight.gauges()
    }

    pub fn prefetch_flight(&self) {
        self.flight.prefetch();
    }

    /// Whether all that it owes the peer is an acknowledgement, which can wait.
    pub fn is_at_ease(&self) -> bool {
        !self.is_busy && !self.received.is_pressing()
    }

    /// If it owes an acknowledgement that is not yet worth a packet.
    pub fn ack_waits_until(&self) -> Option<Instant> {
        self.received.timeout().filter(|_| !self.received.is_due())
    }

    /// Of our packets, and of the peer's.
    pub fn next_numbers(&self) -> (u64, u64) {
        (self.protection.usage().next_number, self.received.expected())
    }

    pub fn is_drained(&self) -> bool {
        matches!(self.state, State::Drained)
    }

    /// Tells which ids now lead here, and which no longer do.
    pub fn tell_id_changes(&mut self, tell: impl FnMut(IdChange)) {
        if self.is_busy {
            self.rare.control.issued_ids.tell_changes(tell);
            self.review();
        }
    }

    /// Those that it has told of, and not withdrawn.
    pub fn routed_ids(&self) -> &[OwnId] {
        self.rare.control.issued_ids.routed()
    }

    /// Ends the session's stream with these bytes.
    pub fn finish_session(&mut self, bytes: &[u8]) {
        let Control { streams, reliable, .. } = &mut self.rare.control;
        streams.finish_session(bytes, reliable);
        self.review();
    }

    /// Closes on the application's account.
    pub fn close(&mut self, now: Instant, code: u32, reason: &str) {
        self.close_with(
            now,
            encode([frame::APPLICATION_CLOSE, code.into(), reason.len() as u64], reason.as_bytes()),
        );
    }

    /// When [`Link::on_timeout`] is next needed, given that it has sent all that it can.
    pub fn timeout(&self) -> Option<Instant> {
        match self.state {
            State::Open if self.protection.sealed() >= CLOSE_AFTER => Some(self.idle_since),
            State::Open => {
                let trial = self.is_busy.then(|| self.rare.paths.timeout()).flatten();
                let others = [
                    self.received.timeout(),
                    self.flight.timeout(),
                    self.flight.deadline(),
                    self.keep_alive_at(),
                    trial,
                ];
                Some(others.into_iter().flatten().fold(self.idle_since + self.idle_limit(), Instant::min))
            }
            State::Closing { until, .. } | State::Draining { until } => Some(until),
            State::Drained => None,
        }
    }

    /// Fails if that ends the connection.
    pub fn on_timeout(&mut self, now: Instant) -> Result<(), Ending> {
        if !matches!(self.state, State::Open) {
            if self.timeout().is_some_and(|until| now >= until) {
                self.state = State::Drained;
            }
            return Ok(());
        }
        let is_deaf = self.flight.deadline().is_some_and(|at| now >= at);
        if is_deaf || now >= self.idle_since + self.idle_limit() {
            self.state = State::Drained;
            return Err(Ending::because(ConnectionError::TimedOut));
        }
        if self.protection.sealed() >= CLOSE_AFTER {
            let code = quinn_proto::TransportErrorCode::AEAD_LIMIT_REACHED;
            return Err(self.fail(now, Violation(code, "the key could not be updated in time")));
        }
        self.received.on_timeout(now);
        if self.flight.on_timeout(now) || self.keep_alive_at().is_some_and(|at| now >= at) {
            self.owes_probe = true;
            self.rare.control.reliable.send_all_again();
        }
        if self.is_busy {
            self.path = self.rare.paths.on_timeout(now).unwrap_or(self.path);
            self.review();
        }
        Ok(())
    }

    fn idle_limit(&self) -> Duration {
        Duration::from_millis(self.limits.idle_ms.into()).max(3 * self.flight.patience())
    }

    /// Once it has asked, the probes of [`Flight`] go on asking.
    fn keep_alive_at(&self) -> Option<Instant> {
        (self.side.is_client() && !self.has_sent_since_heard).then(|| self.idle_since + KEEP_ALIVE)
    }

    /// After any change to `rare`.
    fn review(&mut self) {
        let Rare { control, paths, ids, .. } = &mut *self.rare;
        control.issued_ids.top_up(ids, &mut control.reliable);
        self.peer_id = control.peer_ids.current();
        self.is_busy = control.reliable.len() > 0 || paths.is_busy() || control.issued_ids.has_changed();
    }

    /// A peer that has taken a new id for us does not want its two addresses linked, so we do the same (RFC 9000, 9.5).
    #[cold]
    fn move_to(&mut self, now: Instant, path: Path, takes_new_id: bool) {
        let Rare { control, paths, .. } = &mut *self.rare;
        paths.on_moved(now, self.path, self.peer_id, path, self.flight.patience());
        self.path = path;
        if takes_new_id {
            control.peer_ids.advance(&mut control.reliable);
        }
        self.review();
    }

    #[cold]
    fn fail(&mut self, now: Instant, Violation(code, reason): Violation) -> Ending {
        let ints = [frame::TRANSPORT_CLOSE, code.into(), frame::PADDING, reason.len() as u64];
        self.close_with(now, encode(ints, reason.as_bytes()));
        Ending::because(format_args!("the peer broke the rules of QUIC: {reason}"))
    }

    fn close_with(&mut self, now: Instant, farewell: Vec<u8>) {
        if matches!(self.state, State::Open) {
            self.state =
                State::Closing { until: now + 3 * self.flight.patience(), heard: 0, owes_farewell: true };
            self.rare.farewell = farewell;
        }
    }
}
