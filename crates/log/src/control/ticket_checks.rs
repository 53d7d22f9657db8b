//! Tickets are checked off the sealing thread, as a signature takes about 50 microseconds and a rush brings thousands a second.

use std::ops::RangeInclusive;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::message::JoinRequest;
use quayside_cluster::timeouts::JOIN_BELIEVED_FOR;
use quayside_wire::{BadTicket, Ticket, TicketChecker, Time};

/// About 3 ms of the worker's time.
pub const CHECKS_IN_A_JOB: usize = 64;
/// A gate may think that a ticket has begun a moment before the leader does.
const CLOCKS_DIFFER_BY: Duration = Duration::from_millis(500);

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
    pub(super) fn new(checker: TicketChecker, now: Time, requests: Vec<Unchecked>) -> Self {
        // A ticket may have expired since its gate read it.
        let span = now - JOIN_BELIEVED_FOR..=now + CLOCKS_DIFFER_BY;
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
