//! Hellos for the queue that come before a gate has heard from the control group, as when it starts during an outage. It
//! can check no ticket until then, but their turns count from now.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{JoinRequest, WaitRequest};
use quayside_wire::{Numbering, SessionId, Stub, Ticket, TicketChecker, Time};
use quayside_world::PlayerRole;

use super::arrival::Hello;

/// Strangers can send any number, and all are checked before any other ticket. So many take two thirds of a second.
const MOST_KEPT: usize = 4096;

/// The first of each session.
#[derive(Debug, Default)]
pub struct EarlyHellos(BTreeMap<SessionId, EarlyHello>);

#[derive(Debug)]
struct EarlyHello {
    came: Time,
    stub: Option<Stub>,
    ticket: Arc<str>,
}

impl EarlyHellos {
    pub fn note(&mut self, came: Time, hello: Hello, ticket: &str) {
        if hello.waits && self.0.len() < MOST_KEPT {
            let first = || EarlyHello { came, stub: hello.stub, ticket: Ticket::clip(ticket).into() };
            self.0.entry(hello.session).or_insert_with(first);
        }
    }

    /// The gate has learnt the venue's time. Until now its clock has counted from `origin`.
    pub fn set_clock(&mut self, origin: Time) {
        for hello in self.0.values_mut().filter(|it| it.came < origin) {
            hello.came = origin + Duration::from_micros(hello.came.0);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Checks one, and returns what the control group is to be told of it, if anything.
    pub fn check_next(
        &mut self,
        now: Time,
        tickets: &TicketChecker,
        numbering: Option<Numbering>,
    ) -> Option<JoinRequest> {
        let (id, EarlyHello { came, stub, ticket: token }) = self.0.pop_first()?;
        let ticket = tickets.check_within(&token, came..=now).ok();
        let Ticket { player, priority, .. } = ticket.filter(|it| it.profile.role != PlayerRole::Spectator)?;
        let stub = stub.filter(|stub| numbering.is_some_and(|it| stub.is_of(it, player))).map(|it| it.came);
        let wait =
            Some(WaitRequest { came, stub, priority, is_ready: false, has_gone: true, gives_up: false });
        Some(JoinRequest {
            session: SessionKey { player, id },
            ticket: token,
            asked: now,
            beside: None,
            wait,
        })
    }
}
