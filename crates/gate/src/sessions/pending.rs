//! Those who are on their way in or out: tickets that wait to be checked, and what is asked of the control group.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{Admitted, JoinRequest, SessionRequest, WaitRequest};
use quayside_cluster::token_bucket::TokenBucket;
use quayside_cluster::{Address, Layout};
use quayside_wire::{
    BadTicket, Down, PlayerId, Purpose, Reason, Seat, SessionId, Standing, Stub, Ticket, TicketChecker,
    TicketKey, Time, VERSION,
};
use quayside_world::PlayerRole;

use super::allowance::{ASK_AGAIN_AFTER, Allowance};
use super::arrival::{Arrival, Hello, Shown};
use super::bans::BanList;
use super::doubts::Doubts;
use super::early_hellos::EarlyHellos;
use super::fair_queue::FairQueue;
use super::first_hellos::FirstHellos;
use super::renewals::Renewals;
use super::requests::SESSION_REQUEST_EVERY;
use super::standby::{DRAINING, say_ready};
use super::waiter::Waiter;
use crate::Out;
use crate::connections::{Connections, MOST_CONNECTIONS_OF_A_PLAYER, Pass};
use crate::context::Context;
use crate::lookups::Directory;
use crate::outgoing::{ConnectionId, SeatAttempt};
use crate::players::Matchmaker;
use crate::relief::Referrals;
use crate::view::Snapshots;

/// A signature takes about 50 microseconds to check. A rush of joins must not keep inputs waiting.
/// They go by time and not by turn, or a busy gate, whose turns are long, would let hardly anyone back in.
type Checks = TokenBucket<6_000, 48>;
/// Those of players who make their partner their gate wait in no queue. They come in a rush when a gate dies.
type ChecksAtOnce = TokenBucket<6_000, 256>;
const CHECK_EVERY: Duration = Duration::from_millis(1);
/// Hellos beyond these are dropped, and their senders repeat them.
const MOST_JOINING: usize = 16_384;
/// Requests that go to the followers too. Those only say who leads, and see that their leader hears this gate.
type Copies = TokenBucket<10, 4>;
/// A client repeats its hello several times a second. One that has stopped must not be given seats long afterwards (P11).
const RESUME_WANTED_FOR: Duration = Duration::from_secs(2);
/// Nor is a join that has been held let go after its hellos have stopped: the body would appear for nobody (P6).
const HELD_JOIN_WANTED_FOR: Duration = Duration::from_millis(500);
/// While newcomers are kept out, a partner says `Ready` so many times, and then only one time in so many. A crowd that is held at
/// the doors would otherwise lengthen turns just when the gate has no time to spare. See `journal/a-fair-queue.md`.
const FEW_READIES: u64 = 4;
/// How long a join waits to learn where the friend that its ticket names is. The control group tells that, and
/// while it is silent nobody is let in, so this outlasts an election.
const LOOK_FOR_A_FRIEND: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct Joining {
    caller: SeatAttempt,
    session: SessionKey,
    purpose: Purpose,
    role: PlayerRole,
    ticket: Arc<str>,
    asked: Option<Time>,
    /// No leader has been asked.
    is_new: bool,
    /// When they came, or were last asked about.
    in_line_since: Time,
    /// They are due to be asked about, and wait for the allowance. When the gate next tells them that it is still there.
    is_put_off: bool,
    next_word: Time,
    /// The control group is only asked whether the session has begun: see `pairing`.
    is_awaited: bool,
    /// The friend to arrive beside, and until when they are looked for.
    beside: Option<(PlayerId, Time)>,
    waiter: Option<Waiter>,
    /// They resume only to leave the queue. The control group wants their ticket for that.
    gives_up: bool,
    /// When another session of the player's last came. This one may be a tab that has since died, and must not take the body.
    rivalled: Time,
    /// How often a `Ready` has been due.
    readies: u64,
}

impl Joining {
    fn shows_ticket(&self) -> bool {
        let joins = matches!(self.purpose, Purpose::Join | Purpose::Queue);
        self.gives_up || (joins && (!self.is_awaited || self.waiter.is_some()))
    }

    fn wait_request(&self, greeted: Time, first_hellos: &FirstHellos) -> Option<WaitRequest> {
        if self.gives_up {
            let (came, stub) = (greeted, None);
            return Some(WaitRequest {
                came,
                stub,
                priority: 0,
                is_ready: false,
                has_gone: false,
                gives_up: true,
            });
        }
        self.waiter.map(|it| first_hellos.backdate(self.session.player, it.request(!self.is_awaited)))
    }

    fn resumes(&self) -> bool {
        !self.shows_ticket() && !self.is_awaited
    }

    /// Of a plain join, the control group is the judge.
    fn is_wanted(&self, now: Time, greeted: Time) -> bool {
        greeted >= self.rivalled
            && (now <= greeted + RESUME_WANTED_FOR || (self.shows_ticket() && self.waiter.is_none()))
    }

    /// What it takes of the allowance to ask. One who is in never waits to be asked about once.
    fn weight(&self) -> usize {
        if self.shows_ticket() && !self.waiter.is_some_and(|it| it.has_been_told()) {
            SessionRequest::TICKET_WEIGHT
        } else {
            usize::from(!(self.resumes() && self.is_new))
        }
    }

    fn goes_first(&self) -> bool {
        self.resumes() || self.waiter.is_some_and(|it| it.is_called())
    }

    fn is_held_up(&self, now: Time) -> bool {
        self.is_put_off && now >= self.in_line_since + ASK_AGAIN_AFTER
    }

    fn check_again(self, unchecked: &mut FairQueue<Shown>) {
        let hello = Hello {
            version: VERSION,
            session: self.session.id,
            purpose: self.purpose,
            waits: self.waiter.is_some(),
            can_renew: false,
            stub: self.waiter.and_then(|it| it.stub),
        };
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
    pub early_hellos: EarlyHellos,
    pub first_hellos: FirstHellos,
    pub renewals: Renewals,
    /// A few for each player, or a ticket would be good for any amount of memory (P11). With only one, two tabs whose
    /// gates are each other's partners would keep each other out.
    joining: BTreeMap<SessionKey, Joining>,
    /// Those in the queue who are not called, between two of their hellos. Nothing is done for them meanwhile.
    resting: BTreeMap<SessionKey, Joining>,
    /// With when the control group was last asked.
    leaving: BTreeMap<SessionKey, Option<Time>>,
    leader: ReplicaId,
    pub allowance: Allowance,
    copies: Copies,
    next_check: Time,
    next_session_request: Time,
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
            early_hellos: EarlyHellos::default(),
            first_hellos: FirstHellos::default(),
            renewals: Renewals::default(),
            joining: BTreeMap::new(),
            resting: BTreeMap::new(),
            leaving: BTreeMap::new(),
            leader: ReplicaId(0),
            allowance: Allowance::default(),
            copies: Copies::default(),
            next_check: Time::default(),
            next_session_request: Time::default(),
        }
    }

    /// A replica that does not lead has dropped what it was asked.
    pub fn follow(&mut self, leader: ReplicaId) {
        if std::mem::replace(&mut self.leader, leader) != leader {
            self.joining.values_mut().for_each(|joining| joining.asked = None);
            self.leaving.values_mut().for_each(|asked| *asked = None);
            self.allowance.note_new_leader();
        }
    }

    pub fn is_idle(&self) -> bool {
        self.joining.is_empty() && self.leaving.is_empty()
    }

    pub fn next_wake(&self) -> Time {
        let is_all_checked = self.unchecked.is_empty() && self.early_hellos.is_empty();
        let check = if is_all_checked { Time::NEVER } else { self.next_check };
        check.min(self.next_request()).min(self.renewals.next_wake())
    }

    fn next_request(&self) -> Time {
        self.next_session_request.max(if self.is_idle() {
            self.first_hellos.next_telling()
        } else {
            Time::default()
        })
    }

    pub fn has_room_for(&self, connection: ConnectionId) -> bool {
        self.unchecked.has_room_for(connection) && self.joining.len() < MOST_JOINING
    }

    pub fn queue_ticket(&mut self, caller: SeatAttempt, hello: Option<Hello>, ticket: &str) {
        self.unchecked.push(caller.outlet.connection, (caller, hello, Ticket::clip(ticket).into()));
    }

    /// Beyond the allowance it is not checked, and they go the way of any other hello.
    pub fn check_at_once(&mut self, now: Time, token: &str) -> Option<Result<Pass, BadTicket>> {
        let check = || self.tickets.check_with_signer(token, now).map(|(it, key)| Pass::new(token, &it, key));
        self.checks_at_once.take(now).then(check)
    }

    /// A seat has shown a ticket again. If it is a new one, and good, the seat goes by that from now on.
    pub fn renew(
        &mut self,
        now: Time,
        (connection, seat): (ConnectionId, Seat),
        token: &str,
        connections: &mut Connections,
    ) {
        let held = connections.entry(connection, seat).and_then(|it| it.pass.as_deref());
        let held = held.filter(|it| !it.has_seen(token)).map(|it| (it.player, (it.passes, it.reward)));
        if let Some((player, had)) = held
            && connections.holders.show_again(now, player, connection)
            && let Some(Ok(new)) = self.check_at_once(now, token)
        {
            let players = &mut connections.players;
            let seated = players.slot_at(connection, seat).and_then(|slot| players.at(slot));
            let seated = seated.filter(|it| it.role != PlayerRole::Spectator && new.allows(it.role));
            if let Some(seated) = seated.filter(|_| new.player == player && had != (new.passes, new.reward)) {
                self.renewals.note(now, seated.session, &new);
            }
            connections.renew(connection, seat, new);
        }
    }

    /// The log has admitted this session, perhaps long ago and by another ticket than its seat has now.
    pub fn compare_ticket(&mut self, now: Time, admitted: &Admitted, connections: &mut Connections) {
        let session = admitted.session;
        let joining = self.joining.get(&session).or(self.resting.get(&session));
        let Some(joining) = joining.filter(|it| connections.is_waiting(it.caller)) else { return };
        let entry = connections.entry(joining.caller.outlet.connection, joining.caller.seat);
        let Some(pass) = entry.and_then(|it| it.pass.as_deref()).filter(|it| it.allows(admitted.role)) else {
            return;
        };
        // Their own gate tells of a partner's, and the log has read the one with which they have just joined.
        let is_known = matches!(joining.purpose, Purpose::Partner { .. })
            || (joining.shows_ticket()
                && joining.asked.is_some()
                && pass.token.as_ref() == Some(&joining.ticket));
        let differs = pass.passes != admitted.passes || (pass.reward != 0 && !is_known);
        if differs && admitted.role != PlayerRole::Spectator {
            self.renewals.note(now, session, pass);
        }
    }

    /// Whoever has yet to be told what the old keys made of their ticket has it checked again.
    pub fn rotate_to(&mut self, keys: &[TicketKey]) {
        self.tickets.rotate_to(keys);
        for shown @ (SeatAttempt { outlet, .. }, ..) in self.doubts.take_all() {
            self.unchecked.push(outlet.connection, shown);
        }
        self.joining.append(&mut self.resting);
        std::mem::take(&mut self.joining).into_values().for_each(|it| it.check_again(&mut self.unchecked));
    }

    /// The log has admitted this session, but the keys may have changed since its ticket was checked.
    pub fn doubt(&mut self, session: SessionKey) {
        self.joining.remove(&session).into_iter().for_each(|it| it.check_again(&mut self.unchecked));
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
        while !self.early_hellos.is_empty() && self.checks.take(now) {
            let request = self.early_hellos.check_next(now, &self.tickets, context.numbering());
            request.into_iter().for_each(|it| self.first_hellos.hear_of(it));
        }
        while !self.unchecked.is_empty() && self.checks.left(now) > 0 {
            let next = self.unchecked.pop(|connection| connections.holders_of(connection));
            let Some((caller, hello, token)) = next.filter(|&(caller, ..)| connections.is_waiting(caller))
            else {
                continue;
            };
            self.checks.spend(now, 1);
            let why = match self.tickets.check_with_signer(&token, now) {
                Ok((ticket, signer)) => {
                    if let Err(reason) = connections.credit(now, ticket.player, caller.outlet.connection) {
                        let why = "this ticket is shown far too often";
                        connections.expel(context.now, caller.outlet.connection, caller.seat, reason, why);
                        continue;
                    }
                    if ticket.profile.role != PlayerRole::Spectator {
                        connections.identify(caller, ticket.player, hello.map(|it| it.purpose));
                    }
                    if let Some(entry) = connections.entry(caller.outlet.connection, caller.seat) {
                        entry.pass = Some(Pass::new(&token, &ticket, signer).into());
                    }
                    let is_theirs =
                        |stub: &Stub| context.numbering().is_some_and(|it| stub.is_of(it, ticket.player));
                    let hello = hello.map(|it| Hello { stub: it.stub.filter(is_theirs), ..it });
                    let arrival = Arrival { caller, hello, ticket, token };
                    self.first_hellos.note(&arrival, connections);
                    if hello.is_some_and(|it| it.waits && it.stub.is_none()) {
                        self.first_hellos.give_stub(arrival.ticket.player, caller, context, connections);
                    }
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
                Err(BadTicket::NoNumbering) => {
                    connections.forget(caller);
                    continue;
                }
                Err(bad) => bad.to_string(),
            };
            connections.expel(context.now, caller.outlet.connection, caller.seat, Reason::BadTicket, &why);
        }
        None
    }

    /// Of two hellos of one session the later attempt counts, in whichever order they are read.
    pub fn queue_join(&mut self, now: Time, arrival: Arrival, hello: Hello, connections: &mut Connections) {
        let (Arrival { caller, ticket, token, .. }, purpose) = (arrival, hello.purpose);
        let session = SessionKey { player: ticket.player, id: hello.session };
        let beside =
            ticket.beside.filter(|_| purpose == Purpose::Join).map(|it| (it, now + LOOK_FOR_A_FRIEND));
        // A spectator takes no room that the queue waits for.
        let entry = connections.entry(caller.outlet.connection, caller.seat);
        let gives_up =
            entry.as_ref().is_some_and(|it| it.gives_up) && matches!(purpose, Purpose::Resume { .. });
        let waiter =
            entry.filter(|_| hello.waits && ticket.profile.role != PlayerRole::Spectator).map(|entry| {
                entry.waiter = Some(ticket.player);
                Waiter::new(
                    self.first_hellos.came(ticket.player).unwrap_or(entry.greeted),
                    hello.stub,
                    &ticket,
                )
            });
        self.joining.extend(self.resting.extract_if(sessions_of(session.player), |_, _| true));
        self.joining
            .extract_if(sessions_of(session.player), |_, it| !connections.is_waiting(it.caller))
            .for_each(drop);
        let mut joining = Joining {
            caller,
            session,
            purpose,
            role: ticket.profile.role,
            ticket: token,
            asked: None,
            is_new: true,
            in_line_since: now,
            is_put_off: false,
            next_word: now,
            is_awaited: false,
            beside,
            waiter,
            gives_up,
            rivalled: Time::default(),
            readies: 0,
        };
        let others = Vec::from_iter(self.joining.range_mut(sessions_of(session.player)).map(|(&key, it)| {
            it.rivalled = if key == session { it.rivalled } else { now };
            (connections.waiting_since(it.caller), key)
        }));
        let quietest = others.iter().min().filter(|_| others.len() >= MOST_CONNECTIONS_OF_A_PLAYER);
        if let Some(mut other) = self.joining.remove(&session).or_else(|| self.joining.remove(&quietest?.1)) {
            if other.session == joining.session && other.caller.attempt > joining.caller.attempt {
                std::mem::swap(&mut other, &mut joining);
            }
            connections.displace(other.caller.outlet, other.caller.seat);
        }
        self.joining.insert(session, joining);
    }

    /// The control group has decided about this session. Returns who still waits to hear, what they came for, and their ticket's role.
    pub fn take_joining(
        &mut self,
        session: SessionKey,
        connections: &Connections,
    ) -> Option<(SeatAttempt, Purpose, PlayerRole)> {
        self.first_hellos.forget(session);
        self.rouse(session);
        let Joining { caller, purpose, role, .. } = self.joining.remove(&session)?;
        connections.is_waiting(caller).then_some((caller, purpose, role))
    }

    /// Whether this gate keeps a seat as the partner of a newcomer, whose session need not have begun.
    pub fn awaits_as_partner(&self, session: SessionKey, connections: &mut Connections) -> bool {
        let partner = self.joining.get(&session).filter(|it| matches!(it.purpose, Purpose::Partner { .. }));
        partner.is_some_and(|it| connections.pairing_of(it.caller).is_some())
    }

    fn rouse(&mut self, session: SessionKey) {
        self.joining.extend(self.resting.remove_entry(&session));
    }

    /// One who is in the queue has said hello again. Their ticket may have been renewed, and the control group will check it.
    pub fn hear_waiter(
        &mut self,
        player: PlayerId,
        caller: SeatAttempt,
        ticket: &str,
        context: &Context,
        connections: &mut Connections,
    ) {
        let is_theirs = |it: &&mut Joining| {
            (it.caller.outlet.connection, it.caller.seat) == (caller.outlet.connection, caller.seat)
        };
        let [asked_for, resting] = [&mut self.joining, &mut self.resting]
            .map(|table| table.range_mut(sessions_of(player)).map(|(_, it)| it).find(is_theirs));
        let is_asked_for = asked_for.is_some();
        let Some(Joining { waiter: Some(waiter), ticket: kept, session, role, .. }) = asked_for.or(resting)
        else {
            return;
        };
        let session = *session;
        // Its gate and its partner seat a body only by the role that they have checked.
        if **kept != *Ticket::clip(ticket) && Ticket::role_of(ticket).is_none_or(|it| it == *role) {
            *kept = Ticket::clip(ticket).into();
            waiter.expires = Ticket::expiry_of(kept).unwrap_or(waiter.expires);
        }
        if self.tickets.has_passed(waiter.expires, context.now) {
            let why = BadTicket::Expired.to_string();
            return connections.expel(
                context.now,
                caller.outlet.connection,
                caller.seat,
                Reason::BadTicket,
                &why,
            );
        }
        if waiter.is_called() || waiter.repeat(context.now, caller, connections) {
            return;
        }
        // An election must not send everyone who waits to another gate.
        if is_asked_for && waiter.has_been_told() && context.may_serve() {
            connections.outgoing.send(caller.outlet, caller.seat, Down::Backlogged { for_ms: 1000 });
        }
        self.rouse(session);
    }

    pub fn tell_standing(
        &mut self,
        now: Time,
        session: SessionKey,
        standing: Standing,
        connections: &mut Connections,
    ) {
        self.first_hellos.note_a_place(now, session);
        self.rouse(session);
        let joining = self.joining.get_mut(&session).filter(|it| connections.is_waiting(it.caller));
        let Some(Joining { waiter: Some(waiter), caller, asked, is_awaited, .. }) = joining else { return };
        if standing.is_called() && !waiter.is_called() {
            let pairing = connections.pairing_of(*caller).map(|(pairing, _)| pairing.hold_anew(now));
            (*is_awaited, *asked) = (pairing.is_some(), pairing.map(|()| now));
        }
        waiter.tell(now, standing, *caller, connections);
        if !standing.is_called() {
            (*is_awaited, *asked) = (false, None);
            self.resting.extend(self.joining.remove_entry(&session));
        }
    }

    pub fn queue_leave(&mut self, session: SessionKey) {
        self.leaving.entry(session).or_default();
    }

    pub fn note_ended(&mut self, session: SessionKey) {
        self.leaving.remove(&session);
    }

    /// Before each request, sees to the newcomers who are finding their partners, or who wait to be asked about.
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
        for joining in self.joining.values_mut() {
            let is_owed_a_word = joining.is_held_up(now) && now >= joining.next_word;
            let may_say_ready = is_owed_a_word || !joining.is_put_off;
            if is_owed_a_word {
                joining.next_word = now + ASK_AGAIN_AFTER;
                if joining.shows_ticket() && context.may_serve() {
                    say_wait(joining.caller, connections);
                }
            }
            if joining.role == PlayerRole::Spectator || joining.waiter.is_some_and(|it| !it.is_called()) {
                continue;
            }
            let Joining { caller, session, purpose, asked, is_awaited, readies, .. } = joining;
            let is_silent =
                connections.waiting_since(*caller).is_some_and(|it| now > it + HELD_JOIN_WANTED_FOR);
            let Some((pairing, outgoing)) = connections.pairing_of(*caller) else { continue };
            let is_still_awaited = match purpose {
                _ if bans.has(session.player) => false,
                Purpose::Join | Purpose::Queue | Purpose::QueueAgain(_) => {
                    pairing.advance(context, *caller, partners, referrals, outgoing)
                        || (*is_awaited && is_silent)
                }
                Purpose::Partner { .. } => {
                    if may_say_ready && asked.is_none_or(|asked| now >= asked + ASK_AGAIN_AFTER) {
                        *readies += 1;
                        if !context.keeps_newcomers_out
                            || *readies < FEW_READIES
                            || readies.is_multiple_of(FEW_READIES)
                        {
                            say_ready(now, caller.outlet, caller.seat, context, connections);
                        }
                    }
                    true
                }
                Purpose::Resume { .. } | Purpose::Promote { .. } => false,
            };
            if std::mem::replace(is_awaited, is_still_awaited) != is_still_awaited {
                *asked = None;
            }
        }
    }

    /// A performer has the stage door, and still needs their partner.
    pub fn expect_a_refusal(&self, now: Time, session: SessionKey, connections: &mut Connections) {
        let joining = self.joining.get(&session).filter(|it| it.role != PlayerRole::Performer);
        if let Some((pairing, _)) = joining.and_then(|joining| connections.pairing_of(joining.caller)) {
            pairing.expect_a_refusal(now);
        }
    }

    /// Or they would try another gate, and miss their first ticks if a place came just then.
    pub fn tell_to_wait(&self, session: SessionKey, connections: &mut Connections) {
        self.joining.get(&session).into_iter().for_each(|joining| say_wait(joining.caller, connections));
    }

    /// For a drain: closes the seats of those who are in the queue, or still finding their partners.
    pub fn dismiss_newcomers(&mut self, connections: &mut Connections) {
        self.joining.append(&mut self.resting);
        for (_, Joining { caller, .. }) in
            self.joining.extract_if(.., |_, it| it.is_awaited || it.waiter.is_some())
        {
            if connections.is_waiting(caller) {
                connections.close_seat(caller.outlet.connection, caller.seat, Reason::Draining, DRAINING);
            }
        }
    }

    /// What is asked for the first time goes to the leader. What is asked again goes to every replica, a few times a second.
    /// If the allowance is short, those who are in go first, and then whoever has waited longest.
    pub fn send_session_request(
        &mut self,
        now: Time,
        crowded: bool,
        connections: &Connections,
        directory: &mut Directory,
        snapshots: &Snapshots,
        out: &mut Out,
    ) {
        self.renewals.tell(now, self.layout, out);
        if now < self.next_request() {
            return;
        }
        self.next_session_request = now + SESSION_REQUEST_EVERY;
        let mut request = SessionRequest { crowded, ..SessionRequest::default() };
        let is_due = |asked: Option<Time>| asked.is_none_or(|asked| now >= asked + ASK_AGAIN_AFTER);
        let mut due = Vec::new();
        for joining in self.joining.values_mut() {
            let friend = joining.beside.map_or(Some(None), |(friend, until)| {
                directory.seek(now, friend).or((now >= until).then_some(None))
            });
            let Some(friend) = friend.filter(|_| is_due(joining.asked)) else { continue };
            match connections.waiting_since(joining.caller) {
                Some(greeted) if joining.is_wanted(now, greeted) => due.push((joining, greeted, friend)),
                Some(_) => joining.asked = Some(now),
                None => {
                    request.hung_up.extend(joining.waiter.take().map(|_| joining.session));
                    joining.asked = Some(now);
                }
            }
        }
        if due.iter().map(|it| it.0.weight()).sum::<usize>() > self.allowance.left(now) {
            request.want_grants = self.allowance.ask_for_grant().into();
            if self.allowance.left(now) > 0 {
                due.sort_by_cached_key(|it| (!it.0.goes_first(), it.0.in_line_since));
            }
        }
        let mut again = false;
        for (joining, greeted, friend) in due {
            if !self.allowance.take(joining.weight()) {
                joining.is_put_off = true;
                continue;
            }
            again |= joining.asked.replace(now).is_some() || joining.is_held_up(now);
            (joining.in_line_since, joining.is_new, joining.is_put_off) = (now, false, false);
            if joining.shows_ticket() {
                request.joins.push(JoinRequest {
                    session: joining.session,
                    ticket: joining.ticket.clone(),
                    asked: greeted,
                    beside: friend.and_then(|body| snapshots.place_of(body)),
                    wait: joining.wait_request(greeted, &self.first_hellos),
                });
            } else if joining.is_awaited {
                request.awaited.push(joining.session);
            } else {
                request.resumes.push(joining.session);
            }
        }
        let gone = self.first_hellos.tell(now, &mut self.allowance, connections);
        again |= !gone.is_empty();
        request.joins.extend(gone);
        for (&leaver, asked) in self.leaving.iter_mut().filter(|it| is_due(*it.1)) {
            again |= asked.replace(now).is_some();
            request.leaves.push(leaver);
        }
        if again && self.copies.take(now) {
            self.layout.replicas_of(Group::Control).for_each(|replica| out.send(replica, request.clone()));
        } else if request != (SessionRequest { crowded, ..SessionRequest::default() }) {
            out.send(Address::Log(Group::Control, self.leader), request);
        }
    }

    /// Tells the control group who is here, so that their bodies are not shown out. It is not answered, so
    /// it goes to every replica: nothing else would tell a quiet gate that the leader has changed.
    pub fn call_the_roll(&mut self, connections: &Connections, out: &mut Out) {
        self.joining.retain(|_, joining| connections.is_waiting(joining.caller));
        self.resting.retain(|_, resting| connections.is_waiting(resting.caller));
        let present: Vec<_> = connections.players.links().map(|player| player.session).collect();
        for replica in self.layout.replicas_of(Group::Control) {
            out.send(replica, SessionRequest { present: present.clone(), ..SessionRequest::default() });
        }
    }
}

fn sessions_of(player: PlayerId) -> RangeInclusive<SessionKey> {
    SessionKey { player, id: SessionId(0) }..=SessionKey { player, id: SessionId(u64::MAX) }
}

fn say_wait(caller: SeatAttempt, connections: &mut Connections) {
    if connections.is_waiting(caller) {
        let for_ms = ASK_AGAIN_AFTER.as_millis() as u16;
        connections.outgoing.send(caller.outlet, caller.seat, Down::Backlogged { for_ms });
    }
}
