//! Those who are on their way in or out: tickets that wait to be checked, and what is asked of the control group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{
    BadTicket, MAX_TICKET_BYTES, PlayerId, Purpose, Reason, SessionId, Ticket, TicketChecker, TicketKey,
    Time, VERSION,
};
use quayside_world::PlayerRole;

use super::bans::BanList;
use super::doubts::Doubts;
use super::drain::DRAINING;
use super::fair_queue::FairQueue;
use super::partnership::Matchmaker;
use super::relief::Referrals;
use super::standby::say_ready;
use crate::gate::Out;
use crate::gate::connections::{ConnectionId, Connections, SeatAttempt};
use crate::gate::context::Context;
use crate::gate::lookups::Directory;
use crate::gate::view::Snapshots;
use crate::protocol::address::{Group, ReplicaId};
use crate::protocol::ids::SessionKey;
use crate::protocol::message::{JoinRequest, SessionRequest};
use crate::token_bucket::TokenBucket;
use crate::{Address, Layout};

/// A signature takes about 50 microseconds to check. A rush of joins must not keep inputs waiting.
/// They go by time and not by turn, or a busy gate, whose turns are long, would let hardly anyone back in.
type Checks = TokenBucket<6_000, 48>;
/// Those of players who make their partner their gate wait in no queue. They come in a rush when a gate dies.
type ChecksAtOnce = TokenBucket<6_000, 256>;
const CHECK_EVERY: Duration = Duration::from_millis(1);
/// Hellos beyond these are dropped, and their senders repeat them.
const MOST_JOINING: usize = 16_384;
const SESSION_REQUEST_EVERY: Duration = Duration::from_millis(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// A client repeats its hello several times a second. One that has stopped must not be given seats long afterwards (P11).
const RESUME_WANTED_FOR: Duration = Duration::from_secs(2);
/// Nor is a join that has been held let go after its hellos have stopped: the body would appear for nobody (P6).
const HELD_JOIN_WANTED_FOR: Duration = Duration::from_millis(500);
/// How long a join waits to learn where the friend that its ticket names is.
const LOOK_FOR_A_FRIEND: Duration = Duration::from_millis(300);

/// What a hello says, apart from its ticket.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    pub version: u16,
    pub session: SessionId,
    pub purpose: Purpose,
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

#[derive(Debug)]
struct Joining {
    caller: SeatAttempt,
    session: SessionKey,
    purpose: Purpose,
    role: PlayerRole,
    ticket: Arc<str>,
    asked: Option<Time>,
    /// The control group is only asked whether the session has begun: see `pairing`.
    is_awaited: bool,
    /// A spectator who resumes, and has to join as the log has no record of them.
    is_unrecorded: bool,
    /// The friend to arrive beside, and until when they are looked for.
    beside: Option<(PlayerId, Time)>,
}

impl Joining {
    fn check_again(self, unchecked: &mut FairQueue<Shown>) {
        let hello = Hello { version: VERSION, session: self.session.id, purpose: self.purpose };
        unchecked.push(self.caller.outlet.connection, (self.caller, Some(hello), self.ticket));
    }
}

#[derive(Debug)]
pub struct PendingSessions {
    layout: Layout,
    pub tickets: TicketChecker,
    /// Tickets that wait to be checked. One that came with no hello is for a standby connection.
    unchecked: FairQueue<Shown>,
    checks: Checks,
    checks_at_once: ChecksAtOnce,
    pub doubts: Doubts,
    /// One for each player, or a ticket would be good for any amount of memory (P11).
    joining: BTreeMap<PlayerId, Joining>,
    /// With when the control group was last asked.
    leaving: BTreeMap<SessionKey, Option<Time>>,
    leader: ReplicaId,
    next_check: Time,
    next_session_request: Time,
    /// This gate was overloaded when it last asked.
    is_crowded: bool,
}

impl PendingSessions {
    pub fn new(layout: Layout, tickets: TicketChecker) -> PendingSessions {
        PendingSessions {
            layout,
            tickets,
            unchecked: FairQueue::new(),
            checks: Checks::default(),
            checks_at_once: ChecksAtOnce::default(),
            doubts: Doubts::default(),
            joining: BTreeMap::new(),
            leaving: BTreeMap::new(),
            leader: ReplicaId(0),
            next_check: Time::default(),
            next_session_request: Time::default(),
            is_crowded: false,
        }
    }

    /// A replica that does not lead has dropped what it was asked.
    pub fn follow(&mut self, leader: ReplicaId) {
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.joining.values_mut().for_each(|joining| joining.asked = None);
            self.leaving.values_mut().for_each(|asked| *asked = None);
        }
    }

    pub fn is_idle(&self) -> bool {
        self.joining.is_empty() && self.leaving.is_empty()
    }

    pub fn next_wake(&self) -> Time {
        let check = if self.unchecked.is_empty() { Time::NEVER } else { self.next_check };
        check.min(if self.is_idle() { Time::NEVER } else { self.next_session_request })
    }

    pub fn has_room_for(&self, connection: ConnectionId) -> bool {
        self.unchecked.has_room_for(connection) && self.joining.len() < MOST_JOINING
    }

    pub fn queue_ticket(&mut self, caller: SeatAttempt, hello: Option<Hello>, ticket: &str) {
        // One that is too long stays so, and is refused when its turn comes.
        let ticket = &ticket[..ticket.ceil_char_boundary(MAX_TICKET_BYTES + 1)];
        self.unchecked.push(caller.outlet.connection, (caller, hello, ticket.into()));
    }

    /// Whether it is a good ticket of this player's. Beyond the allowance none is, and they go the way of any other hello.
    pub fn vouches_for(&mut self, now: Time, token: &str, player: PlayerId) -> bool {
        self.checks_at_once.take(now)
            && self
                .tickets
                .check(token, now)
                .is_ok_and(|it| it.player == player && it.profile.role != PlayerRole::Spectator)
    }

    /// Whoever has yet to be told what the old keys made of their ticket has it checked again.
    pub fn rotate_to(&mut self, keys: &[TicketKey]) {
        self.tickets.rotate_to(keys);
        for shown @ (SeatAttempt { outlet, .. }, ..) in self.doubts.take_all() {
            self.unchecked.push(outlet.connection, shown);
        }
        std::mem::take(&mut self.joining).into_values().for_each(|it| it.check_again(&mut self.unchecked));
    }

    /// The log has admitted this session, but the keys may have changed since its ticket was checked.
    pub fn doubt(&mut self, session: SessionKey) {
        let joining = self.joining.extract_if(session.player..=session.player, |_, it| it.session == session);
        joining.for_each(|(_, it)| it.check_again(&mut self.unchecked));
    }

    /// Whether it is time for a round of [`PendingSessions::next_arrival`].
    pub fn start_checks(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_check;
        if is_due {
            self.next_check = now + CHECK_EVERY;
        }
        is_due
    }

    /// Checks tickets until one is good or the allowance is spent, and expels those who showed the others.
    pub fn next_arrival(
        &mut self,
        now: Time,
        context: &Context,
        connections: &mut Connections,
    ) -> Option<Arrival> {
        while !self.unchecked.is_empty() && self.checks.left(now) > 0 {
            let next = self.unchecked.pop(|connection| connections.holders_of(connection));
            let Some((caller, hello, token)) = next.filter(|&(caller, ..)| connections.is_waiting(caller))
            else {
                continue;
            };
            self.checks.spend(now, 1);
            let (reason, why) = match self.tickets.check(&token, now) {
                Ok(ticket) if connections.credit(now, ticket.player, caller.outlet.connection) => {
                    if ticket.profile.role != PlayerRole::Spectator
                        && hello.is_none_or(|it| it.purpose != Purpose::Join)
                    {
                        connections.identify(caller, ticket.player);
                    }
                    let arrival = Arrival { caller, hello, ticket, token };
                    if context.may_serve() {
                        return Some(arrival);
                    }
                    self.doubts.hold_good(arrival, connections);
                    continue;
                }
                Err(BadTicket::Forged) => {
                    self.doubts.hold_forged(context.now, (caller, hello, token), connections);
                    continue;
                }
                Ok(_) => (Reason::Flood, "this ticket is shown far too often".to_owned()),
                Err(bad) => (Reason::BadTicket, bad.to_string()),
            };
            connections.expel(context.now, caller.outlet.connection, caller.seat, reason, &why);
        }
        None
    }

    /// Of two hellos of one session the later attempt counts, in whichever order they are read.
    pub fn queue_join(&mut self, now: Time, arrival: Arrival, hello: Hello, connections: &mut Connections) {
        let (Arrival { caller, ticket, token, .. }, purpose) = (arrival, hello.purpose);
        let session = SessionKey { player: ticket.player, id: hello.session };
        let beside =
            ticket.beside.filter(|_| purpose == Purpose::Join).map(|it| (it, now + LOOK_FOR_A_FRIEND));
        let mut joining = Joining {
            caller,
            session,
            purpose,
            role: ticket.profile.role,
            ticket: token,
            asked: None,
            is_awaited: false,
            is_unrecorded: false,
            beside,
        };
        if let Some(mut other) =
            self.joining.remove(&session.player).filter(|it| connections.is_waiting(it.caller))
        {
            if other.session == joining.session && other.caller.attempt > joining.caller.attempt {
                std::mem::swap(&mut other, &mut joining);
            }
            connections.displace(other.caller.outlet, other.caller.seat);
        }
        self.joining.insert(session.player, joining);
    }

    /// The control group has decided about this session. Returns who still waits to hear, what they came for, and their ticket's role.
    pub fn take_joining(
        &mut self,
        session: SessionKey,
        connections: &Connections,
    ) -> Option<(SeatAttempt, Purpose, PlayerRole)> {
        self.joining.get(&session.player).filter(|joining| joining.session == session)?;
        let Joining { caller, purpose, role, .. } = self.joining.remove(&session.player)?;
        connections.is_waiting(caller).then_some((caller, purpose, role))
    }

    /// Returns false unless a spectator is waiting to resume this session. In an overload the log would turn their join
    /// away, and that would show them out. So they go on asking to resume until it is over.
    pub fn join_as_spectator(&mut self, session: SessionKey, is_overloaded: bool) -> bool {
        let joining = self.joining.get_mut(&session.player);
        let joining = joining.filter(|it| {
            it.session == session && it.role == PlayerRole::Spectator && it.purpose != Purpose::Join
        });
        let Some(joining) = joining else { return false };
        joining.is_unrecorded = !is_overloaded;
        joining.asked.take_if(|_| !is_overloaded && !self.is_crowded);
        true
    }

    pub fn queue_leave(&mut self, session: SessionKey) {
        self.leaving.entry(session).or_default();
    }

    pub fn note_ended(&mut self, session: SessionKey) {
        self.leaving.remove(&session);
    }

    /// Before each request, sees to the newcomers who are finding their partners.
    pub fn pair(
        &mut self,
        now: Time,
        bans: &BanList,
        partners: &mut Matchmaker,
        referrals: &mut Referrals,
        context: &Context,
        connections: &mut Connections,
    ) {
        if now < self.next_session_request {
            return;
        }
        for joining in self.joining.values_mut().filter(|it| it.role != PlayerRole::Spectator) {
            let Joining { caller, session, purpose, asked, is_awaited, .. } = joining;
            let is_silent =
                connections.waiting_since(*caller).is_some_and(|it| now > it + HELD_JOIN_WANTED_FOR);
            let Some((pairing, outgoing)) = connections.pairing_of(*caller) else { continue };
            let is_still_awaited = match purpose {
                _ if bans.has(session.player) => false,
                Purpose::Join => {
                    pairing.advance(context, *caller, partners, referrals, outgoing)
                        || (*is_awaited && is_silent)
                }
                Purpose::Partner { .. } => {
                    if asked.is_none_or(|asked| now >= asked + ASK_AGAIN_AFTER) {
                        say_ready(now, caller.outlet, caller.seat, context, connections);
                    }
                    true
                }
                Purpose::Resume { .. } => false,
            };
            if std::mem::replace(is_awaited, is_still_awaited) != is_still_awaited {
                *asked = None;
            }
        }
    }

    pub fn expect_a_refusal(&self, now: Time, session: SessionKey, connections: &mut Connections) {
        let joining = self.joining.get(&session.player).filter(|joining| joining.session == session);
        if let Some((pairing, _)) = joining.and_then(|joining| connections.pairing_of(joining.caller)) {
            pairing.expect_a_refusal(now);
        }
    }

    /// For a drain: closes the seats of those who are still finding their partners.
    pub fn dismiss_newcomers(&mut self, connections: &mut Connections) {
        for (_, Joining { caller, .. }) in self.joining.extract_if(.., |_, it| it.is_awaited) {
            if connections.is_waiting(caller) {
                connections.close_seat(caller.outlet.connection, caller.seat, Reason::Draining, DRAINING);
            }
        }
    }

    /// What is asked for the first time goes to the leader. What is asked again goes to every replica.
    pub fn send_session_request(
        &mut self,
        now: Time,
        crowded: bool,
        connections: &Connections,
        directory: &mut Directory,
        snapshots: &Snapshots,
        out: &mut Out,
    ) {
        if now < self.next_session_request || self.is_idle() {
            return;
        }
        (self.next_session_request, self.is_crowded) = (now + SESSION_REQUEST_EVERY, crowded);
        let mut again = false;
        let mut is_due = |asked: &mut Option<Time>| {
            let due = asked.is_none_or(|asked| now >= asked + ASK_AGAIN_AFTER);
            again |= due && asked.replace(now).is_some();
            due
        };
        let mut session_request = SessionRequest { crowded, ..SessionRequest::default() };
        for Joining { caller, session, purpose, ticket, asked, is_awaited, is_unrecorded, beside, .. } in
            self.joining.values_mut()
        {
            let friend = beside.map_or(Some(None), |(friend, until)| {
                directory.seek(now, friend).or((now >= until).then_some(None))
            });
            if friend.is_none() || !is_due(asked) {
                continue;
            }
            let Some(greeted) = connections.waiting_since(*caller) else { continue };
            match if *is_unrecorded && !crowded { Purpose::Join } else { *purpose } {
                _ if *is_awaited => {
                    session_request.awaited.extend((now <= greeted + RESUME_WANTED_FOR).then_some(*session))
                }
                Purpose::Resume { .. } | Purpose::Partner { .. } if now > greeted + RESUME_WANTED_FOR => {}
                Purpose::Resume { .. } | Purpose::Partner { .. } => session_request.resumes.push(*session),
                Purpose::Join => session_request.joins.push(JoinRequest {
                    session: *session,
                    ticket: ticket.clone(),
                    asked: greeted,
                    beside: friend.flatten().and_then(|body| snapshots.place_of(body)),
                }),
            }
        }
        for (&leaver, asked) in &mut self.leaving {
            session_request.leaves.extend(is_due(asked).then_some(leaver));
        }
        if again {
            self.layout
                .replicas_of(Group::Control)
                .for_each(|replica| out.send(replica, session_request.clone()));
        } else if !session_request.joins.is_empty()
            || !session_request.resumes.is_empty()
            || !session_request.awaited.is_empty()
            || !session_request.leaves.is_empty()
        {
            out.send(Address::Log(Group::Control, self.leader), session_request);
        }
    }

    /// Tells the control group who is here, so that their bodies are not shown out. It is not answered, so
    /// it goes to every replica: nothing else would tell a quiet gate that the leader has changed.
    pub fn call_the_roll(&mut self, connections: &Connections, out: &mut Out) {
        self.joining.retain(|_, joining| connections.is_waiting(joining.caller));
        let present: Vec<_> = connections.players.iter().map(|player| player.session).collect();
        for replica in self.layout.replicas_of(Group::Control) {
            out.send(replica, SessionRequest { present: present.clone(), ..SessionRequest::default() });
        }
    }
}
