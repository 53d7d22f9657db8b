//! When each newcomer to the queue first said hello, until the control group has answered. While that group is away, clients
//! go from gate to gate, and only the first knows their turn. So a gate goes on speaking for those who have left it.
//! It may restart meanwhile, so it also gives each a stub to show at the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{JoinRequest, SessionRequest, WaitRequest};
use quayside_wire::{Down, PlayerId, SessionId, Stub, Time};
use quayside_world::PlayerRole;

use super::allowance::{ASK_AGAIN_AFTER, Allowance};
use super::arrival::Arrival;
use crate::connections::Connections;
use crate::context::Context;
use crate::outgoing::SeatAttempt;

/// Those beyond these came later than all of them.
const MOST_KEPT: usize = 16_384;
/// A client repeats its hello several times a second until it is answered. Its seat outlasts it.
const GONE_AFTER: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub struct FirstHellos {
    by_player: BTreeMap<PlayerId, FirstHello>,
    /// The last who was spoken for. If the allowance is short, all take turns.
    last_told: u64,
    next_telling: Time,
}

/// All but its time is of their latest hello.
#[derive(Debug)]
struct FirstHello {
    came: Time,
    stub: Option<Time>,
    caller: SeatAttempt,
    session: SessionId,
    ticket: Arc<str>,
    priority: u8,
}

impl FirstHellos {
    pub fn note(
        &mut self,
        Arrival { caller, hello, ticket, token }: &Arrival,
        connections: &mut Connections,
    ) {
        let hello = hello.filter(|it| it.waits && ticket.profile.role != PlayerRole::Spectator);
        let has_room = self.by_player.len() < MOST_KEPT;
        let came = self.came(ticket.player).or(connections.waiting_since(*caller).filter(|_| has_room));
        if let Some((hello, came)) = hello.zip(came) {
            let (caller, session, priority) = (*caller, hello.session, ticket.priority);
            let stub = hello.stub.map(|it| it.came);
            if let Some(entry) = connections.entry(caller.outlet.connection, caller.seat) {
                entry.waiter = Some(ticket.player);
            }
            self.by_player.insert(
                ticket.player,
                FirstHello { came, stub, caller, session, ticket: token.clone(), priority },
            );
        }
    }

    pub fn came(&self, player: PlayerId) -> Option<Time> {
        self.by_player.get(&player).map(|it| it.came)
    }

    /// For a hello that is repeated, if the control group is out of touch or slow to answer it.
    pub fn give_stub(
        &self,
        player: PlayerId,
        caller: SeatAttempt,
        context: &Context,
        connections: &mut Connections,
    ) {
        let came = self.came(player).filter(|&came| !context.may_serve() || context.now > came + GONE_AFTER);
        if let Some((came, numbering)) = came.zip(context.numbering()) {
            connections.outgoing.send(
                caller.outlet,
                caller.seat,
                Down::Stub(Stub::new(numbering, player, came)),
            );
        }
    }

    /// The control group has answered.
    pub fn forget(&mut self, session: SessionKey) {
        if self.by_player.get(&session.player).is_some_and(|it| it.session == session.id) {
            self.by_player.remove(&session.player);
        }
    }

    /// They have a place. It may be for a later hello, which another thread has heard, so an old one has still to be told.
    pub fn note_a_place(&mut self, now: Time, session: SessionKey) {
        self.forget_unless_before(session, now - GONE_AFTER);
    }

    /// The control group has heard of a hello at `known`. Every thread is told so, whichever of them had it.
    pub fn forget_unless_before(&mut self, session: SessionKey, known: Time) {
        if self.came(session.player) >= Some(known) {
            self.forget(session);
        }
    }

    pub fn next_telling(&self) -> Time {
        if self.by_player.is_empty() { Time::NEVER } else { self.next_telling }
    }

    /// The requests that are due for those who have gone.
    pub fn tell(
        &mut self,
        now: Time,
        allowance: &mut Allowance,
        connections: &Connections,
    ) -> Vec<JoinRequest> {
        if now < self.next_telling() {
            return Vec::new();
        }
        self.next_telling = now + ASK_AGAIN_AFTER;
        let first = PlayerId(self.last_told.wrapping_add(1));
        let gone = self.by_player.range(first..).chain(self.by_player.range(..first));
        let gone = gone.filter(|(_, it)| {
            connections.waiting_since(it.caller).is_none_or(|last| now > last + GONE_AFTER)
        });
        let request = |(&player, it): (&PlayerId, &FirstHello)| JoinRequest {
            session: SessionKey { player, id: it.session },
            ticket: it.ticket.clone(),
            asked: now,
            beside: None,
            wait: Some(WaitRequest {
                came: it.came,
                stub: it.stub,
                priority: it.priority,
                is_ready: false,
                has_gone: true,
            }),
        };
        let requests =
            Vec::from_iter(gone.take_while(|_| allowance.take(SessionRequest::TICKET_WEIGHT)).map(request));
        self.last_told = requests.last().map_or(self.last_told, |it| it.session.player.0);
        requests
    }
}
