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
    /// `Inputs` pay for the `Hedged` and the `FramesHeard` that follow them, which only set a field.
    after_inputs: u8,
}

impl Riders {
    pub fn of_hello(seat: Seat) -> Riders {
        Riders { seat, left: 2, after_inputs: 0 }
    }

    pub fn of_inputs(seat: Seat) -> Riders {
        Riders { seat, left: 0, after_inputs: 2 }
    }

    /// Whether this message of a seated player is paid for by their inputs.
    #[inline]
    pub fn ride_with_inputs(&mut self, envelope: Envelope) -> bool {
        let rides = self.after_inputs > 0
            && envelope.seat == self.seat
            && (Up::frames_heard(envelope).is_some() || matches!(Up::decode(envelope), Ok(Up::Hedged)));
        self.after_inputs -= u8::from(rides);
        rides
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

type Showings = TokenBucket<10, 30>;

#[derive(Debug, Default)]
struct Holder {
    showings: Showings,
    /// The latest last. Each has its own share of the showings, which decides only who is blamed.
    connections: Vec<(ConnectionId, Showings)>,
}

/// What comes of showing a valid ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Showing {
    TooOften,
    /// And this connection is not to blame, as its own showings would have been allowed.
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
        let mut own = connections.iter_mut().find(|it| it.0 == on).map(|it| &mut it.1);
        let is_to_blame = own.as_mut().is_some_and(|own| !own.take(now));
        let own = own.copied();
        if !showings.take(now) {
            return if is_to_blame { Showing::TooOften } else { Showing::TooOftenElsewhere };
        }
        connections.retain(|&(other, _)| other != on && is_open(other));
        if let Some(own) = own {
            connections.push((on, own));
            return Showing::Again;
        }
        let mut own = Showings::default();
        own.spend(now, 1);
        connections.push((on, own));
        Showing::First {
            instead_of: (connections.len() > MOST_CONNECTIONS_OF_A_PLAYER).then(|| connections.remove(0).0),
        }
    }

    /// Whether they may show their ticket again on a seat that they have. It counts as any other showing.
    pub fn show_again(&mut self, now: Time, player: PlayerId, on: ConnectionId) -> bool {
        let Holder { showings, connections } = self.0.entry(player).or_default();
        connections.iter_mut().filter(|it| it.0 == on).for_each(|(_, own)| _ = own.take(now));
        showings.take(now)
    }

    /// Forgets those who owe nothing and have no connection left.
    pub fn sweep(&mut self, now: Time, is_open: impl Fn(ConnectionId) -> bool) {
        self.0.retain(|_, holder| {
            holder.connections.retain(|&(connection, _)| is_open(connection));
            !holder.connections.is_empty() || !holder.showings.is_full(now)
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_is_blamed_only_for_its_own_showings() {
        for (tabs, refusal) in [(1_u64, Showing::TooOften), (3, Showing::TooOftenElsewhere)] {
            let mut holders = Holders::default();
            let mut show = |nth: u64| holders.show(Time(0), PlayerId(1), ConnectionId(nth % tabs), |_| true);
            assert!((0..30).all(|nth| matches!(show(nth), Showing::First { .. } | Showing::Again)));
            assert_eq!(show(30), refusal);
            assert!((31..90).all(|nth| show(nth) == refusal));
            assert_eq!(show(90), Showing::TooOften);
        }
    }
}
