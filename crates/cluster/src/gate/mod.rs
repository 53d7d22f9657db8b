//! A gate: where players meet the cluster.

mod line;

use quayside_wire::{TicketChecker, Time};

pub use self::line::{Carrier, ConnectionId, Transmit};
use crate::address::GateId;
use crate::{Address, Layout, Message, Outbox, Part};

/// Its shell hands over all that has arrived from players and from the cluster, calls [`Part::wake`], and
/// then empties the outbox and [`Gate::poll_transmit`].
pub struct Gate {}

impl Gate {
    pub fn new(_layout: Layout, _id: GateId, _tickets: TicketChecker) -> Gate {
        Gate {}
    }

    pub fn opened(&mut self, _now: Time, _connection: ConnectionId, _carrier: Carrier) {}

    /// `arrived` is when the packet came off the socket, which decides whether an input was in time.
    pub fn received(&mut self, _arrived: Time, _connection: ConnectionId, _packet: &[u8]) {}

    /// The connection has ended. Its players' bodies stay.
    pub fn closed(&mut self, _connection: ConnectionId) {}

    pub fn poll_transmit(&mut self) -> Option<Transmit<'_>> {
        None
    }
}

impl Part for Gate {
    type Job = std::convert::Infallible;
    type Done = std::convert::Infallible;

    fn handle(&mut self, _: Time, _: Address, _: Message, _: &mut Outbox<Self::Job>) {}

    fn finish(&mut self, _: Time, done: Self::Done, _: &mut Outbox<Self::Job>) {
        match done {}
    }

    fn wake(&mut self, _: Time, _: &mut Outbox<Self::Job>) {}

    fn next_wake(&self) -> Time {
        Time::NEVER
    }
}
