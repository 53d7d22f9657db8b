//! When each newcomer to the queue first said hello, until the control group has answered. While that group is away, clients
//! go from gate to gate, and only the first knows their turn. So a gate goes on speaking for those who have left it.
//! It may restart meanwhile, so it also tells its partners, and gives each player a stub to show at the next gate.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{JoinRequest, SessionRequest, UntoldHellos, WaitRequest};
use quayside_wire::{Down, PlayerId, SessionId, Stub, Time};
use quayside_world::PlayerRole;

use super::allowance::{ASK_AGAIN_AFTER, Allowance};
use super::arrival::Arrival;
use crate::Out;
use crate::connections::Connections;
use crate::context::Context;
use crate::outgoing::SeatAttempt;
use crate::peers::PeerTable;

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
    next_sharing: Time,
}

/// All but its times are of their latest hello.
#[derive(Debug)]
struct FirstHello {
    came: Time,
    stub: Option<Time>,
    /// None if this thread has only heard of it.
    caller: Option<SeatAttempt>,
    session: SessionId,
    ticket: Arc<str>,
    priority: u8,
    /// When the gate's partners were last told of it.
    shared: Time,
}

impl FirstHello {
    fn request(&self, player: PlayerId, now: Time) -> JoinRequest {
        let &FirstHello { came, stub, priority, .. } = self;
        JoinRequest {
            session: SessionKey { player, id: self.session },
            ticket: self.ticket.clone(),
            asked: now,
            beside: None,
            wait: Some(WaitRequest {
                came,
                stub,
                priority,
                is_ready: false,
                has_gone: true,
                gives_up: false,
            }),
        }
    }
}

fn earlier(one: Option<Time>, other: Option<Time>) -> Option<Time> {
    one.into_iter().chain(other).min()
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
            let held = self.by_player.get(&ticket.player).and_then(|it| it.stub);
            let (stub, shared) = (earlier(held, hello.stub.map(|it| it.came)), Time::default());
            if let Some(entry) = connections.entry(caller.outlet.connection, caller.seat) {
                entry.waiter = Some(ticket.player);
            }
            self.by_player.insert(
                ticket.player,
                FirstHello {
                    came,
                    stub,
                    caller: Some(caller),
                    session,
                    ticket: token.clone(),
                    priority,
                    shared,
                },
            );
        }
    }

    /// Takes over a hello that another gate has heard, or this one before it could check tickets. These have only half of the
    /// room, so that no other gate can keep this one from noting its own.
    pub fn hear_of(&mut self, JoinRequest { session, ticket, wait, .. }: JoinRequest) {
        let Some(WaitRequest { came, stub, priority, .. }) = wait else { return };
        if let Some(held) = self.by_player.get_mut(&session.player) {
            (held.came, held.stub) = (held.came.min(came), earlier(held.stub, stub));
        } else if self.by_player.len() < MOST_KEPT / 2 {
            let shared = Time::default();
            let hello =
                FirstHello { came, stub, caller: None, session: session.id, ticket, priority, shared };
            self.by_player.insert(session.player, hello);
        }
    }

    /// A request for one who is here, with the earliest times that are known of them.
    pub fn backdate(&self, player: PlayerId, wait: WaitRequest) -> WaitRequest {
        let Some(first) = self.by_player.get(&player) else { return wait };
        WaitRequest { came: wait.came.min(first.came), stub: earlier(wait.stub, first.stub), ..wait }
    }

    /// While the control group is out of touch, tells the gate's partners of those whom they have gone longest without
    /// hearing of. It never stops, as a partner may restart too.
    pub fn share(&mut self, context: &Context, peers: &PeerTable, out: &mut Out) {
        if context.may_serve() || context.now < self.next_sharing || self.by_player.is_empty() {
            return;
        }
        self.next_sharing = context.now + ASK_AGAIN_AFTER;
        let mut due = Vec::from_iter(&mut self.by_player);
        if due.len() > UntoldHellos::MOST {
            due.select_nth_unstable_by_key(UntoldHellos::MOST, |(_, it)| (it.shared, it.came));
        }
        let hellos = Vec::from_iter(due.into_iter().take(UntoldHellos::MOST).map(|(&player, it)| {
            it.shared = context.now;
            it.request(player, context.now)
        }));
        peers.iter().for_each(|peer| out.send(Address::Gate(peer.gate), UntoldHellos(hellos.clone())));
    }

    pub fn came(&self, player: PlayerId) -> Option<Time> {
        self.by_player.get(&player).map(|it| it.came)
    }

    /// For any hello that the control group has yet to answer. An outage may have begun that the gate does not know of.
    pub fn give_stub(
        &self,
        player: PlayerId,
        caller: SeatAttempt,
        context: &Context,
        connections: &mut Connections,
    ) {
        if let Some((came, numbering)) = self.came(player).zip(context.numbering()) {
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
            it.caller.and_then(|it| connections.waiting_since(it)).is_none_or(|last| now > last + GONE_AFTER)
        });
        let request = |(&player, it): (&PlayerId, &FirstHello)| it.request(player, now);
        let requests =
            Vec::from_iter(gone.take_while(|_| allowance.take(SessionRequest::TICKET_WEIGHT)).map(request));
        self.last_told = requests.last().map_or(self.last_told, |it| it.session.player.0);
        requests
    }
}
