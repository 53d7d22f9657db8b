//! Tickets are checked off the sealing thread, as a signature takes about 50 microseconds and a rush brings thousands a second.

use std::ops::RangeInclusive;

use quayside_cluster::Address;
use quayside_cluster::protocol::message::JoinRequest;
use quayside_wire::{BadTicket, Ticket, TicketChecker, Time};

/// A request whose ticket has yet to be checked. It is only its gate's word, so it bears on no other gate's requests.
#[derive(Debug)]
pub struct Unchecked {
    pub gate: Address,
    pub request: JoinRequest,
    pub crowded: bool,
}

/// Some requests on their way to the worker, or back.
#[derive(Debug)]
pub struct TicketChecks {
    checker: TicketChecker,
    /// A ticket need only be good at some moment of this.
    span: RangeInclusive<Time>,
    requests: Vec<Unchecked>,
    verdicts: Vec<Result<Ticket, BadTicket>>,
}

impl TicketChecks {
    pub(super) fn new(checker: TicketChecker, span: RangeInclusive<Time>, requests: Vec<Unchecked>) -> Self {
        TicketChecks { checker, span, requests, verdicts: Vec::new() }
    }

    pub fn run(&mut self) {
        let check = |it: &Unchecked| self.checker.check_within(&it.request.ticket, self.span.clone());
        self.verdicts = self.requests.iter().map(check).collect();
    }

    pub(super) fn into_verdicts(self) -> impl Iterator<Item = (Unchecked, Result<Ticket, BadTicket>)> {
        self.requests.into_iter().zip(self.verdicts)
    }
}
