//! What a caller has shown at the door.

use std::sync::Arc;

use quayside_wire::{Purpose, SessionId, Stub, Ticket};

use crate::outgoing::SeatAttempt;

/// What a hello says, apart from its ticket.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    pub version: u16,
    pub session: SessionId,
    /// Never `Queue` or `QueueAgain`: each is a `Join` that `waits`. Nor `Promote`, which is a `Resume` that `can_renew`.
    pub purpose: Purpose,
    pub waits: bool,
    pub can_renew: bool,
    /// It is checked with the ticket, so that of an [`Arrival`] is the player's own.
    pub stub: Option<Stub>,
}

impl Hello {
    pub fn new(version: u16, session: SessionId, purpose: Purpose) -> Hello {
        let stub = if let Purpose::QueueAgain(stub) = purpose { Some(stub) } else { None };
        let waits = purpose == Purpose::Queue || stub.is_some();
        let (purpose, can_renew) = match purpose {
            Purpose::Promote { last_input } => (Purpose::Resume { last_input }, true),
            _ if waits => (Purpose::Join, false),
            other => (other, false),
        };
        Hello { version, session, purpose, waits, can_renew, stub }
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
