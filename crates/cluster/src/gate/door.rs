//! Coming in and going out: tickets, and what is asked of the control group.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_wire::{Area, PlayerId, Reason, Seat, TicketChecker, Time, Turnaway, TurnedAway, VERSION};
use quayside_world::BodyId;

use super::allowance::Allowance;
use super::line::Outlet;
use super::player::Player;
use super::seats::{Ending, Line, Sitting, State};
use super::{DRAINING, Gate, Out};
use crate::Address;
use crate::address::{Group, ReplicaId};
use crate::message::{Admitted, Usher, Ushered};

/// A signature takes about 50 microseconds to check. A rush of joins must not keep inputs waiting.
/// They go by time and not by turn, or a busy gate, whose turns are long, would let hardly anyone back in.
type Checks = Allowance<6_000, 48>;
const CHECK_EVERY: Duration = Duration::from_millis(1);
/// Hellos beyond these are dropped, and their senders repeat them.
const MOST_UNCHECKED: usize = 2048;
const MOST_JOINING: usize = 16_384;
const USHER_EVERY: Duration = Duration::from_millis(10);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// One try by one seat.
#[derive(Clone, Copy, Debug)]
struct Caller {
    outlet: Outlet,
    seat: Seat,
    attempt: u32,
}

#[derive(Clone, Copy, Debug)]
enum Purpose {
    Play,
    StandBy,
}

#[derive(Debug)]
struct Joining {
    caller: Caller,
    area: Area,
    asked: Option<Time>,
}

#[derive(Debug)]
pub struct Door {
    tickets: TicketChecker,
    unchecked: VecDeque<(Caller, Purpose, Box<str>)>,
    checks: Checks,
    joining: BTreeMap<PlayerId, Joining>,
    /// With when the control group was last asked.
    leaving: BTreeMap<(PlayerId, BodyId), Option<Time>>,
    leader: ReplicaId,
    next_check: Time,
    next_usher: Time,
}

impl Door {
    pub fn new(tickets: TicketChecker) -> Door {
        Door {
            tickets,
            unchecked: VecDeque::new(),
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

impl Gate {
    pub(super) fn hello(&mut self, outlet: Outlet, seat: Seat, version: u16, attempt: u32, ticket: &str) {
        let connection = outlet.connection;
        if let Some(sitting) = self.sitting(connection, seat).filter(|sitting| attempt <= sitting.attempt) {
            match sitting.state {
                State::Waiting | State::StandingBy => sitting.age = 0,
                State::In(body) => self.welcome(body),
                State::Ended(_) => self.repeat_ending(connection, seat),
            }
            return;
        }
        self.knock(outlet, seat, Some((version, attempt)), ticket);
    }

    /// Has a ticket checked. Without a hello's version and attempt, the caller only stands by.
    pub(super) fn knock(&mut self, outlet: Outlet, seat: Seat, hello: Option<(u16, u32)>, ticket: &str) {
        let (connection, (version, attempt)) = (outlet.connection, hello.unwrap_or((VERSION, 0)));
        let crowded = self.door.unchecked.len() >= MOST_UNCHECKED || self.door.joining.len() >= MOST_JOINING;
        if crowded || self.posted.is_none() {
            return;
        }
        let stood_by = self.stands_by(connection, seat);
        self.end_seat(connection, seat, Ending::Bye);
        let Line { seats, tickets, .. } = self.lines.get_mut(&connection).expect("the hello came over it");
        // The same ticket, shown again, does not make it a shared connection.
        *tickets -= usize::from(stood_by);
        let former = seats.get(&seat).and_then(|sitting| sitting.former);
        seats.insert(seat, Sitting { attempt, state: State::Waiting, former, age: 0 });

        if version != VERSION {
            let why =
                format!("this venue speaks version {VERSION} of the protocol, and the client {version}");
            self.expel(connection, seat, Reason::Version, &why);
        } else if self.drain.is_some() {
            self.close_seat(connection, seat, Reason::Draining, DRAINING);
        } else {
            let purpose = if hello.is_some() { Purpose::Play } else { Purpose::StandBy };
            self.door.unchecked.push_back((Caller { outlet, seat, attempt }, purpose, ticket.into()));
        }
    }

    pub(super) fn leave(&mut self, body: BodyId) {
        let player = self.players.get(body).expect("a seat's player is in");
        self.door.leaving.entry((player.id, body)).or_default();
    }

    pub(super) fn hear_ushered(&mut self, ushered: Ushered) {
        for (player, body) in ushered.leaving {
            self.door.leaving.remove(&(player, body));
            if let Some(&mut Player { outlet, seat, .. }) = self.players.get(body) {
                self.end_seat(outlet.connection, seat, Ending::Left(body));
            }
        }
        for admitted in ushered.admitted {
            if let Some(caller) = self.take_caller(admitted.player) {
                self.seat_player(caller, admitted);
            }
        }
        for (player, reason) in ushered.turned_away {
            if let Some(Caller { outlet, seat, attempt }) = self.take_caller(player) {
                self.verdicts.turned_away += 1;
                let refusal = TurnedAway { attempt, reason, retry_ms: retry_ms(reason, player) };
                self.end_seat(outlet.connection, seat, Ending::TurnedAway(refusal));
            }
        }
    }

    pub(super) fn wake_door(&mut self, now: Time, out: &mut Out) {
        if now >= self.door.next_check {
            self.door.next_check = now + CHECK_EVERY;
            while !self.door.unchecked.is_empty() && self.door.checks.take(now) {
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

        let present: Vec<_> = self.players.iter().map(|player| player.body).collect();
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
        let Some((caller, purpose, ticket)) = self.door.unchecked.pop_front() else { return };
        if !self.is_waiting(caller) {
            return;
        }
        match self.door.tickets.check(&ticket, now) {
            Ok(ticket) => {
                self.lines.get_mut(&caller.outlet.connection).expect("the caller waits on it").tickets += 1;
                self.recounted.insert(caller.outlet.connection);
                if let Purpose::StandBy = purpose {
                    return self.let_stand_by(now, caller.outlet, caller.seat, ticket.player);
                }
                if let Some(earlier) = self.take_caller(ticket.player) {
                    self.replace(earlier.outlet, earlier.seat);
                }
                self.door.joining.insert(ticket.player, Joining { caller, area: ticket.area, asked: None });
            }
            Err(bad) => {
                self.expel(caller.outlet.connection, caller.seat, Reason::BadTicket, &bad.to_string())
            }
        }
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
        for (&player, joining) in &mut self.door.joining {
            usher.joins.extend(is_due(&mut joining.asked).then(|| (player, joining.area.clone())));
        }
        for (&leaver, asked) in &mut self.door.leaving {
            usher.leaves.extend(is_due(asked).then_some(leaver));
        }
        if again {
            self.layout.replicas_of(Group::Control).for_each(|replica| out.send(replica, usher.clone()));
        } else if !usher.joins.is_empty() || !usher.leaves.is_empty() {
            out.send(Address::Log(Group::Control, self.door.leader), usher);
        }
    }

    fn seat_player(&mut self, caller: Caller, admitted: Admitted) {
        if let Some(&mut Player { outlet, seat, .. }) = self.players.get(admitted.body) {
            self.replace(outlet, seat);
        }
        let Some(sitting) = self.sitting(caller.outlet.connection, caller.seat) else { return };
        sitting.state = State::In(admitted.body);
        let player = Player::new(self.now, admitted, caller.outlet, caller.seat, caller.attempt);
        let player = self.players.insert(player);
        player.shares = self.lines[&caller.outlet.connection].seats.len() > 1;
        self.welcome(admitted.body);
    }

    fn replace(&mut self, outlet: Outlet, seat: Seat) {
        self.close_seat(outlet.connection, seat, Reason::Replaced, "the same player has connected again");
    }

    fn take_caller(&mut self, player: PlayerId) -> Option<Caller> {
        let caller = self.door.joining.remove(&player)?.caller;
        self.is_waiting(caller).then_some(caller)
    }

    fn is_waiting(&mut self, caller: Caller) -> bool {
        let sitting = self.sitting(caller.outlet.connection, caller.seat);
        sitting.is_some_and(|now| now.attempt == caller.attempt && matches!(now.state, State::Waiting))
    }
}

/// It differs among players, so that those who were turned away together do not come back together.
fn retry_ms(reason: Turnaway, player: PlayerId) -> u32 {
    let least = match reason {
        Turnaway::Overloaded => 2000,
        Turnaway::Full | Turnaway::Closed => 5000,
        Turnaway::NoSuchArea => 30_000,
    };
    least + (player.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32 % least
}
