//! Coming in and going out: tickets, and what is asked of the control group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{
    MAX_TICKET_BYTES, PlayerId, Purpose, Reason, Seat, SessionId, TicketChecker, Time, Turnaway, TurnedAway,
    VERSION,
};
use quayside_world::{BodyId, PlayerRole};

use super::allowance::Allowance;
use super::cues::CueCursor;
use super::fair_queue::FairQueue;
use super::line::{ConnectionId, Outlet};
use super::meters::Showing;
use super::partnership::{Duty, Partnership};
use super::player::Player;
use super::seats::{Ending, Line, Sitting, State};
use super::{DRAINING, Frontend, Out};
use crate::Address;
use crate::address::{GateId, Group, ReplicaId};
use crate::calls::Sanctions;
use crate::message::{Admitted, JoinRequest, SessionEnd, SessionKey, Usher, Ushered};

/// A signature takes about 50 microseconds to check. A rush of joins must not keep inputs waiting.
/// They go by time and not by turn, or a busy gate, whose turns are long, would let hardly anyone back in.
type Checks = Allowance<6_000, 48>;
const CHECK_EVERY: Duration = Duration::from_millis(1);
/// Hellos beyond these are dropped, and their senders repeat them.
const MOST_JOINING: usize = 16_384;
const USHER_EVERY: Duration = Duration::from_millis(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);
/// How long a join waits to learn where the friend that its ticket names is.
const LOOK_FOR_A_FRIEND: Duration = Duration::from_millis(300);

/// One try by one seat.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub outlet: Outlet,
    pub seat: Seat,
    pub attempt: u32,
}

/// What a hello says, apart from its ticket.
#[derive(Clone, Copy, Debug)]
pub struct Hello {
    pub version: u16,
    pub attempt: u32,
    pub session: SessionId,
    pub purpose: Purpose,
}

#[derive(Debug)]
struct Joining {
    caller: Caller,
    session: SessionKey,
    purpose: Purpose,
    ticket: Arc<str>,
    asked: Option<Time>,
    /// The friend to arrive beside, and until when they are looked for.
    beside: Option<(PlayerId, Time)>,
}

#[derive(Debug)]
pub struct Door {
    pub tickets: TicketChecker,
    /// One with no hello only stands by.
    unchecked: FairQueue<(Caller, Option<Hello>, Arc<str>)>,
    checks: Checks,
    /// One for each player, or a ticket would be good for any amount of memory (P11).
    joining: BTreeMap<PlayerId, Joining>,
    /// With when the control group was last asked.
    leaving: BTreeMap<SessionKey, Option<Time>>,
    leader: ReplicaId,
    next_check: Time,
    next_usher: Time,
}

impl Door {
    pub fn new(tickets: TicketChecker) -> Door {
        Door {
            tickets,
            unchecked: FairQueue::new(),
            checks: Checks::default(),
            joining: BTreeMap::new(),
            leaving: BTreeMap::new(),
            leader: ReplicaId(0),
            next_check: Time::default(),
            next_usher: Time::default(),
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
        check.min(if self.is_idle() { Time::NEVER } else { self.next_usher })
    }
}

impl Frontend {
    pub(super) fn hello(&mut self, arrived: Time, outlet: Outlet, seat: Seat, hello: Hello, ticket: &str) {
        let (connection, attempt) = (outlet.connection, hello.attempt);
        if let Some(sitting) = self.sitting(connection, seat).filter(|sitting| attempt <= sitting.attempt) {
            match sitting.state {
                State::Waiting | State::StandingBy => (sitting.age, sitting.greeted) = (0, arrived),
                State::In(body) => self.welcome(body),
                State::Ended(_) => self.repeat_ending(connection, seat),
            }
            return;
        }
        if !self.promote(outlet, seat, hello) {
            self.knock(arrived, outlet, seat, Some(hello), ticket);
        }
    }

    /// A partner already knows the session, so it becomes the player's own gate without asking anyone.
    fn promote(&mut self, outlet: Outlet, seat: Seat, hello: Hello) -> bool {
        let player = self.players.slot_at(outlet.connection, seat).and_then(|slot| self.players.at(slot));
        let player = player.filter(|player| player.session.id == hello.session && self.drain.is_none());
        let (Some(player), Purpose::Resume { last_input }) = (player, hello.purpose) else { return false };
        let Duty::Cover(former) = player.duty else { return false };
        // It goes on where the former gate is known to have got to.
        let unsent = self.partners.peers.get(former).map(|peer| peer.sent.next());
        player.sight.next_final = player.sight.next_final.max(unsent).filter(|_| unsent.is_some());
        player.traffic.take_over(self.now);
        player.answers.resume_at(last_input);
        player.attempt = hello.attempt;
        let body = player.body;
        self.players.promote(body);
        self.sitting(outlet.connection, seat).expect("the player sits there").attempt = hello.attempt;
        self.welcome(body);
        self.introduce(body, hello.purpose);
        true
    }

    /// Names a partner to a player who has just been welcomed.
    fn introduce(&mut self, body: BodyId, purpose: Purpose) {
        let player = self.players.get(body).expect("the player has just been seated");
        if purpose == Purpose::Join {
            self.referrals.meet_newcomer(self.now, player, &self.partners, &mut self.outgoing);
        }
        if let Duty::Serve(partnership) = &mut player.duty {
            self.partners.review(partnership);
        }
        player.tell_partner(self.now, &self.partners, &mut self.outgoing);
    }

    /// Has a ticket checked. Without a hello, the caller only stands by.
    pub(super) fn knock(
        &mut self,
        arrived: Time,
        outlet: Outlet,
        seat: Seat,
        hello: Option<Hello>,
        ticket: &str,
    ) {
        let connection = outlet.connection;
        let (version, attempt) = hello.map_or((VERSION, 0), |hello| (hello.version, hello.attempt));
        let crowded =
            !self.door.unchecked.has_room_for(connection) || self.door.joining.len() >= MOST_JOINING;
        if crowded
            || self.posted.as_ref().is_none_or(|it| self.bans.is_unknown(it.notice.admission.sanctions))
        {
            return;
        }
        self.end_seat(connection, seat, Ending::Bye);
        let Line { seats, .. } = self.lines.get_mut(&connection).expect("the hello came over it");
        let former = seats.get(&seat).and_then(|sitting| sitting.former);
        seats.insert(seat, Sitting { attempt, former, greeted: arrived, ..Sitting::default() });

        if version != VERSION {
            let why =
                format!("this venue speaks version {VERSION} of the protocol, and the client {version}");
            self.expel(connection, seat, Reason::Version, &why);
        } else if self.drain.is_some() {
            self.close_seat(connection, seat, Reason::Draining, DRAINING);
        } else {
            // One that is too long stays so, and is refused when its turn comes.
            let ticket = &ticket[..ticket.ceil_char_boundary(MAX_TICKET_BYTES + 1)];
            self.door.unchecked.push(connection, (Caller { outlet, seat, attempt }, hello, ticket.into()));
        }
    }

    pub(super) fn leave(&mut self, body: BodyId) {
        let player = self.players.get(body).expect("a seat's player is in");
        self.door.leaving.entry(player.session).or_default();
    }

    pub(super) fn hear_ushered(&mut self, ushered: Ushered) {
        for (session, end) in ushered.ended {
            self.door.leaving.remove(&session);
            let seated = end.body().and_then(|(body, _)| self.players.get(body));
            if let Some(&mut Player { outlet, seat, attempt, .. }) = seated.filter(|it| it.session == session)
            {
                self.retire(Caller { outlet, seat, attempt }, session.player, end);
            }
            if let Some(Joining { caller, .. }) = self.take_joining(session) {
                self.retire(caller, session.player, end);
            }
        }
        for admitted in ushered.admitted {
            if let Some(joining) = self.take_joining(admitted.session) {
                self.seat_player(joining, admitted);
            }
        }
    }

    pub(super) fn wake_door(&mut self, now: Time, out: &mut Out) {
        if now >= self.door.next_check {
            self.door.next_check = now + CHECK_EVERY;
            while !self.door.unchecked.is_empty() && self.door.checks.left(now) > 0 {
                self.check_ticket(now);
            }
        }
        if now >= self.door.next_usher && !self.door.is_idle() {
            self.door.next_usher = now + USHER_EVERY;
            self.usher(now, out);
        }
    }

    /// Tells the control group who is here, so that their bodies are not shown out. It is not answered, so
    /// it goes to every replica: nothing else would tell a quiet gate that the leader has changed.
    pub(super) fn call_the_roll(&mut self, out: &mut Out) {
        let mut joining = std::mem::take(&mut self.door.joining);
        joining.retain(|_, joining| self.is_waiting(joining.caller));
        self.door.joining = joining;

        let present: Vec<_> =
            self.players.iter().filter(|it| !it.is_spectator()).map(|player| player.session).collect();
        for replica in self.layout.replicas_of(Group::Control) {
            out.send(replica, Usher { present: present.clone(), ..Usher::default() });
        }
    }

    pub(super) fn welcome(&mut self, body: BodyId) {
        if let (Some(player), Some(posted)) = (self.players.get(body), &self.posted) {
            player.send(self.now, player.welcome(posted.terms), &mut self.outgoing);
        }
    }

    fn check_ticket(&mut self, now: Time) {
        let holders = |connection| self.lines.get(&connection).map_or(0, |line| line.meter.holders);
        let Some((caller, hello, token)) = self.door.unchecked.pop(holders) else { return };
        if !self.is_waiting(caller) {
            return;
        }
        self.door.checks.spend(now, 1);
        match self.door.tickets.check(&token, now) {
            Ok(ticket) if !self.credit(now, ticket.player, caller.outlet.connection) => self.expel(
                caller.outlet.connection,
                caller.seat,
                Reason::Flood,
                "this ticket is shown far too often",
            ),
            // One who resumes with a body may be owed answers, so the log tells them.
            Ok(ticket)
                if self.bans.has(ticket.player)
                    && (ticket.profile.role == PlayerRole::Spectator
                        || !hello.is_some_and(|it| matches!(it.purpose, Purpose::Resume { .. }))) =>
            {
                self.close_seat(
                    caller.outlet.connection,
                    caller.seat,
                    Reason::Banned,
                    Reason::Banned.ending(),
                )
            }
            Ok(ticket) => {
                let Some(Hello { session: id, purpose, .. }) = hello else {
                    return self.let_stand_by(now, caller.outlet, caller.seat, ticket.player);
                };
                let session = SessionKey { player: ticket.player, id };
                if ticket.profile.role == PlayerRole::Spectator {
                    return self.seat_spectator(caller, session, purpose);
                }
                let beside = ticket
                    .beside
                    .filter(|_| purpose == Purpose::Join)
                    .map(|it| (it, now + LOOK_FOR_A_FRIEND));
                self.queue(Joining { caller, session, purpose, ticket: token, asked: None, beside });
            }
            Err(bad) => {
                self.expel(caller.outlet.connection, caller.seat, Reason::BadTicket, &bad.to_string())
            }
        }
    }

    /// Has a player's ticket pay for a connection, unless it is shown too often.
    fn credit(&mut self, now: Time, player: PlayerId, connection: ConnectionId) -> bool {
        let showing = self.holders.show(now, player, connection, |other| self.lines.contains_key(&other));
        if let Showing::First { instead_of } = showing {
            self.lines.get_mut(&connection).expect("the ticket came over it").meter.holders += 1;
            instead_of.into_iter().for_each(|oldest| self.debit(oldest));
        }
        self.recounted.extend((showing != Showing::TooOften).then_some(connection));
        showing != Showing::TooOften
    }

    fn debit(&mut self, connection: ConnectionId) {
        let meter = &mut self.lines.get_mut(&connection).expect("it is open").meter;
        meter.holders -= 1;
        if meter.holders == 0 {
            self.hang_up(
                connection,
                Reason::Displaced,
                "the same player has opened several newer connections",
            );
        } else {
            self.recounted.insert(connection);
        }
    }

    /// Of two hellos of one session the later attempt counts, in whichever order they are read.
    fn queue(&mut self, mut joining: Joining) {
        let player = joining.session.player;
        if let Some(mut other) = self.door.joining.remove(&player).filter(|it| self.is_waiting(it.caller)) {
            if other.session == joining.session && other.caller.attempt > joining.caller.attempt {
                std::mem::swap(&mut other, &mut joining);
            }
            self.displace(other.caller.outlet, other.caller.seat);
        }
        self.door.joining.insert(player, joining);
    }

    /// What is asked for the first time goes to the leader. What is asked again goes to every replica.
    fn usher(&mut self, now: Time, out: &mut Out) {
        let mut again = false;
        let mut is_due = |asked: &mut Option<Time>| {
            let due = asked.is_none_or(|asked| now >= asked + ASK_AGAIN_AFTER);
            again |= due && asked.replace(now).is_some();
            due
        };
        let mut usher = Usher { crowded: self.is_overloaded(), ..Usher::default() };
        for Joining { caller, session, purpose, ticket, asked, beside } in self.door.joining.values_mut() {
            let friend = beside.map_or(Some(None), |(friend, until)| {
                self.directory.seek(now, friend).or((now >= until).then_some(None))
            });
            if friend.is_none() || !is_due(asked) {
                continue;
            }
            let sitting = self.lines.get(&caller.outlet.connection).and_then(|it| it.seats.get(&caller.seat));
            let Some(sitting) = sitting.filter(|sitting| sitting.waits_with(caller.attempt)) else {
                continue;
            };
            match purpose {
                Purpose::Resume { .. } | Purpose::Partner { .. } => usher.resumes.push(*session),
                Purpose::Join => usher.joins.push(JoinRequest {
                    session: *session,
                    ticket: ticket.clone(),
                    asked: sitting.greeted,
                    beside: friend.flatten().and_then(|body| self.egress.snapshots().place_of(body)),
                }),
            }
        }
        for (&leaver, asked) in &mut self.door.leaving {
            usher.leaves.extend(is_due(asked).then_some(leaver));
        }
        if again {
            self.layout.replicas_of(Group::Control).for_each(|replica| out.send(replica, usher.clone()));
        } else if !usher.joins.is_empty() || !usher.resumes.is_empty() || !usher.leaves.is_empty() {
            out.send(Address::Log(Group::Control, self.door.leader), usher);
        }
    }

    fn seat_player(&mut self, Joining { caller, purpose, .. }: Joining, admitted: Admitted) {
        let Admitted { session, body, epoch, since, .. } = admitted;
        if let Some(end) = self.bans.end_of(session.player, since, body, epoch) {
            return self.retire(caller, session.player, end);
        }
        if let Some(&mut Player { outlet, seat, attempt, epoch: seated, .. }) = self.players.get(body) {
            if seated > epoch {
                return self.retire(caller, session.player, SessionEnd::Replaced(body, epoch));
            } else if seated < epoch {
                self.retire(
                    Caller { outlet, seat, attempt },
                    session.player,
                    SessionEnd::Replaced(body, seated),
                );
            } else if attempt > caller.attempt {
                return self.displace(caller.outlet, caller.seat);
            } else {
                self.displace(outlet, seat);
            }
        }
        let Some(sitting) = self.sitting(caller.outlet.connection, caller.seat) else { return };
        sitting.state = State::In(admitted.body);
        let duty = match purpose {
            Purpose::Partner { gate } => Duty::Cover(GateId(gate)),
            _ => Duty::Serve(Partnership::default()),
        };
        let player = Player::new(self.now, admitted, caller.outlet, caller.seat, caller.attempt, duty);
        let player = self.players.insert(player);
        if let Purpose::Resume { last_input } = purpose {
            player.traffic.take_over(self.now);
            player.answers.resume_at(last_input);
        }
        if purpose == Purpose::Join {
            // Not by the clock, which during an outage runs far ahead of the ticks.
            player.cues = CueCursor::of_newcomer(self.announcements.latest().max(admitted.since));
        }
        player.heard.note(self.now);
        player.shares = self.lines[&caller.outlet.connection].seats.len() > 1;
        if player.is_covered_only() {
            player.sight.next_final = Some(self.announcements.latest());
        }
        self.welcome(body);
        self.introduce(body, purpose);
    }

    pub(super) fn displace(&mut self, outlet: Outlet, seat: Seat) {
        self.close_seat(outlet.connection, seat, Reason::Displaced, "the same player has connected again");
    }

    /// Tells a seat that its session is over. The connection stays, as it may want answers or to join anew.
    pub(super) fn retire(
        &mut self,
        Caller { outlet, seat, attempt }: Caller,
        player: PlayerId,
        end: SessionEnd,
    ) {
        let closed = |reason: Reason| Ending::Closed(reason, reason.ending().into());
        let ending = match end {
            SessionEnd::TurnedAway(reason) => {
                self.verdicts.turned_away += 1;
                Ending::TurnedAway(TurnedAway { attempt, reason, retry_ms: retry_ms(reason, player) })
            }
            SessionEnd::BadTicket => {
                let why =
                    "the venue's log does not accept this ticket; tell the operator that its keys differ";
                return self.expel(outlet.connection, seat, Reason::BadTicket, why);
            }
            SessionEnd::Left(body, _) => Ending::Left(body),
            SessionEnd::Replaced(..) => closed(Reason::Replaced),
            SessionEnd::Removed(..) => closed(Reason::Removed),
            SessionEnd::Banned(_) => closed(Reason::Banned),
            SessionEnd::ShownOut(..) | SessionEnd::Unknown => closed(Reason::ShownOut),
        };
        self.end_seat(outlet.connection, seat, ending);
        if let (Some(had), Some(sitting)) = (end.body(), self.sitting(outlet.connection, seat)) {
            (sitting.former, sitting.retired) = (Some(had.0), Some(had));
            self.retired.seat(had, player, outlet, seat);
        }
    }

    /// The session ends because its body is no longer in final state.
    pub(super) fn retire_the_gone(&mut self) {
        let gone = self.players.iter().filter(|player| player.sight.is_gone());
        for (caller, player, end) in Vec::from_iter(gone.map(|it| {
            let caller = Caller { outlet: it.outlet, seat: it.seat, attempt: it.attempt };
            (caller, it.session.player, SessionEnd::ShownOut(it.body, it.epoch))
        })) {
            self.retire(caller, player, end);
        }
    }

    /// Ends the seats of those whom stewards have removed or banned, whether this is their own gate or their partner.
    pub(super) fn impose(&mut self, news: &Sanctions) {
        self.bans.hear(news, self.announcements.latest());
        self.impose_on_spectators();
        let end_of = |it: &Player| self.bans.end_of(it.session.player, it.answers.since, it.body, it.epoch);
        let ended =
            self.players.iter().filter_map(|player| Some((player.session, end_of(player)?))).collect();
        self.hear_ushered(Ushered { ended, ..Ushered::default() });
    }

    fn take_joining(&mut self, session: SessionKey) -> Option<Joining> {
        self.door.joining.get(&session.player).filter(|joining| joining.session == session)?;
        self.door.joining.remove(&session.player).filter(|joining| self.is_waiting(joining.caller))
    }

    fn is_waiting(&mut self, caller: Caller) -> bool {
        self.sitting(caller.outlet.connection, caller.seat).is_some_and(|it| it.waits_with(caller.attempt))
    }
}

/// It differs among players, so that those who were turned away together do not come back together.
fn retry_ms(reason: Turnaway, player: PlayerId) -> u32 {
    let least = match reason {
        Turnaway::Overloaded => 2000,
        Turnaway::Full | Turnaway::Closed => 5000,
        Turnaway::NoSuchArea | Turnaway::TooOften => 30_000,
    };
    least + (player.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 % least
}
