//! Who pays for what a gate does (P11).
//!
//! A seated player pays from their own [`PlayerMeter`](crate::players::PlayerMeter), which follows them from seat to seat. All that comes
//! before a seat is paid by the connection, from a [`ConnectionMeter`] that grows with the players whose
//! tickets it has shown. [`Holders`] keeps one ticket from being good for more than a few connections.

use quayside_cluster::token_bucket::TokenBucket;
use quayside_wire::{Envelope, PlayerId, Seat, Time, Up};
use rustc_hash::FxHashMap;

use crate::outgoing::ConnectionId;

/// At one gate: a seat, a standby, and the two that these are replacing.
pub const MOST_CONNECTIONS_OF_A_PLAYER: usize = 4;
/// A message that is long enough to hold a ticket draws no reply that is longer than itself.
const TICKET_BYTES_AT_LEAST: usize = 128;
/// What a connection's buckets count in, so that a cost can be split among its players.
const PARTS: usize = 1_000;

#[derive(Debug, Default)]
pub struct ConnectionMeter {
    /// How many players' tickets pay for it.
    pub holders: usize,
    /// Messages for seats that are not in: 50 a second and 100 at once, for each holder or for a stranger.
    unseated: TokenBucket<50_000, 100_000>,
    /// The long ones apart, as a shared connection opens with hundreds of hellos before any has been checked.
    long_unseated: TokenBucket<1_000_000, 2_000_000>,
    dropped: TokenBucket<2_000, 4_000>,
    /// Seats that are ended for a fault, each of which may have cost the check of a signature: one a second and
    /// four at once, for each holder or for a stranger.
    faults: TokenBucket<1_000, 4_000>,
}

/// What is to become of a message for a seat that is not in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Read,
    Drop,
    HangUp,
}

impl ConnectionMeter {
    pub fn charge_unseated(&mut self, now: Time, bytes: usize) -> Verdict {
        let is_paid = match bytes {
            ..TICKET_BYTES_AT_LEAST => self.unseated.take_many(now, self.share()),
            _ => self.long_unseated.take_many(now, self.share()),
        };
        if is_paid {
            Verdict::Read
        } else if self.dropped.take(now) {
            Verdict::Drop
        } else {
            Verdict::HangUp
        }
    }

    /// Whether the connection may stay.
    pub fn charge_fault(&mut self, now: Time) -> bool {
        self.faults.take_many(now, self.share())
    }

    fn share(&self) -> usize {
        PARTS.div_ceil(self.holders.max(1))
    }
}

/// A hello pays for the `Roles` and the `Watch` that follow it in its packet. They would otherwise be charged at a
/// stranger's rate, while the tickets of those who share a connection wait to be checked.
#[derive(Debug, Default)]
pub struct Riders {
    seat: Seat,
    left: u8,
}

impl Riders {
    pub fn of_hello(seat: Seat) -> Riders {
        Riders { seat, left: 2 }
    }

    /// Whether this message is one of them.
    pub fn cover(&mut self, envelope: Envelope) -> bool {
        let rides = self.left > 0
            && envelope.seat == self.seat
            && matches!(Up::decode(envelope), Ok(Up::Roles(_) | Up::Watch(_)));
        self.left -= u8::from(rides);
        rides
    }
}

/// The players who have shown a ticket, and on which connections.
#[derive(Debug, Default)]
pub struct Holders(FxHashMap<PlayerId, Holder>);

#[derive(Debug, Default)]
struct Holder {
    showings: TokenBucket<10, 30>,
    /// The latest last.
    connections: Vec<ConnectionId>,
}

/// What comes of showing a valid ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Showing {
    TooOften,
    /// And this connection is not to blame, as it shows it for the first time.
    TooOftenElsewhere,
    /// It already paid for this connection.
    Again,
    /// It now pays for this connection, perhaps in place of its oldest.
    First {
        instead_of: Option<ConnectionId>,
    },
}

impl Holders {
    pub fn show(
        &mut self,
        now: Time,
        player: PlayerId,
        on: ConnectionId,
        is_open: impl Fn(ConnectionId) -> bool,
    ) -> Showing {
        let Holder { showings, connections } = self.0.entry(player).or_default();
        let is_known = connections.contains(&on);
        if !showings.take(now) {
            return if is_known { Showing::TooOften } else { Showing::TooOftenElsewhere };
        }
        connections.retain(|&other| other != on && is_open(other));
        connections.push(on);
        if is_known {
            return Showing::Again;
        }
        Showing::First {
            instead_of: (connections.len() > MOST_CONNECTIONS_OF_A_PLAYER).then(|| connections.remove(0)),
        }
    }

    /// Whether they may show their ticket again on a seat that they have. It counts as any other showing.
    pub fn show_again(&mut self, now: Time, player: PlayerId) -> bool {
        self.0.entry(player).or_default().showings.take(now)
    }

    /// Forgets those who owe nothing and have no connection left.
    pub fn sweep(&mut self, now: Time, is_open: impl Fn(ConnectionId) -> bool) {
        self.0.retain(|_, holder| {
            holder.connections.retain(|&connection| is_open(connection));
            !holder.connections.is_empty() || !holder.showings.is_full(now)
        });
    }
}
