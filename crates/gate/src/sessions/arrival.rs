//! What a caller has shown at the door.

use std::sync::Arc;

use quayside_wire::{Purpose, SessionId, Stub, Ticket};

use crate::outgoing::SeatAttempt;

/// What a hello says, apart from its ticket.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    pub version: u16,
    pub session: SessionId,
    /// Never `Queue` or `QueueAgain`: each is a `Join` that `waits`.
    pub purpose: Purpose,
    pub waits: bool,
    /// It is checked with the ticket, so that of an [`Arrival`] is the player's own.
    pub stub: Option<Stub>,
}

impl Hello {
    pub fn new(version: u16, session: SessionId, purpose: Purpose) -> Hello {
        let stub = if let Purpose::QueueAgain(stub) = purpose { Some(stub) } else { None };
        let waits = purpose == Purpose::Queue || stub.is_some();
        Hello { version, session, purpose: if waits { Purpose::Join } else { purpose }, waits, stub }
    }
}

/// A caller, with the hello that they said, if any, and their ticket.
pub type Shown = (SeatAttempt, Option<Hello>, Arc<str>);

/// A caller whose ticket has been checked, and is good.
#[derive(Debug)]
pub struct Arrival {
    pub caller: SeatAttempt,
    /// One with none only stands by.
    pub hello: Option<Hello>,
    pub ticket: Ticket,
    pub token: Arc<str>,
}
