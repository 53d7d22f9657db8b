//! Connections, the seats on them, the players in those seats, and what waits to be sent to them.

mod meters;
mod pairing;
mod pass;
mod seat;

use std::collections::BTreeSet;
use std::sync::Arc;

use quayside_cluster::protocol::message::Admitted;
use quayside_wire::{
    Answer, BadTicket, Down, IDLE_AFTER, MAX_ANSWERS, PlayerId, Pong, Purpose, Reason, Seat, Stamped, Time,
};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use self::meters::{ConnectionMeter, Holders, Showing, Verdict};
pub use self::meters::{MOST_CONNECTIONS_OF_A_PLAYER, Riders};
pub use self::pairing::Pairing;
pub use self::pass::Pass;
pub use self::seat::{Ending, SeatEntry, SeatState};
use super::context::Context;
use super::outgoing::{ConnectionId, Outgoing, Outlet, Reservation, SeatAttempt};
use super::players::{Caller, Duty, Player, Players};

/// For this many seconds a seat remembers how it ended, in case the message that said so was lost.
const ENDING_KEPT: u8 = 10;
const IDLE_SECONDS: u8 = IDLE_AFTER.as_secs() as u8;
/// One that may be owed answers does so until a connection with no other seat would be closed.
pub const RETIRED_KEPT: u8 = ENDING_KEPT + IDLE_SECONDS + 1;
/// For so many seconds a banned player may ask for their last answers: as long as the log keeps those.
const BANNED_KEPT: u8 = 60;

/// A gate's connections, their seats and their players. Only this type seats or unseats a player, so a seat that is
/// in always has its player.
#[derive(Debug, Default)]
pub struct Connections {
    by_id: FxHashMap<ConnectionId, Connection>,
    /// Those whose number of players the shell has yet to be told.
    recounted: BTreeSet<ConnectionId>,
    last_reservation: Reservation,
    pub holders: Holders,
    /// Those whose welcome waits until the gate may serve again.
    unwelcomed: BTreeSet<BodyId>,
    pub players: Players,
    pub outgoing: Outgoing,
    /// How many since this was last taken, and why the last was.
    pub refused_tickets: Option<(u32, String)>,
}

#[derive(Debug)]
struct Connection {
    outlet: Outlet,
    seats: FxHashMap<Seat, SeatEntry>,
    meter: ConnectionMeter,
    /// For how many seconds it has had no seat that has shown a good ticket.
    vacant: u8,
    /// A player who was told here that they are banned, and for how many seconds nobody else has used it since.
    banned: Option<(PlayerId, u8)>,
}

impl Connection {
    /// Counts a second. A banned player's ticket is still good, so each new hello would otherwise keep the connection.
    fn outstays_a_ban(&mut self) -> bool {
        let player_of = |it: &SeatEntry| it.pass.as_ref().map(|pass| pass.player);
        let is_told =
            |it: &&SeatEntry| matches!(it.state, SeatState::Ended(Ending::Closed(Reason::Banned, _)));
        let told = || self.seats.values().filter(is_told).find_map(player_of).map(|player| (player, 0));
        let Some((player, seconds)) = self.banned.or_else(told) else { return false };
        let is_used = self.seats.values().any(|it| match it.state {
            SeatState::In(_) | SeatState::StandingBy => true,
            SeatState::Waiting => player_of(it).is_some_and(|other| other != player),
            SeatState::Ended(_) => false,
        });
        self.banned = (!is_used).then_some((player, seconds + 1));
        !is_used && seconds >= BANNED_KEPT
    }

    fn bodies(&self) -> impl Iterator<Item = BodyId> {
        self.seats
            .values()
            .filter_map(|it| if let SeatState::In(body) = it.state { Some(body) } else { None })
    }
}

impl Connections {
    pub fn opened(&mut self, outlet: Outlet) {
        let open = Connection {
            outlet,
            seats: FxHashMap::default(),
            meter: ConnectionMeter::default(),
            vacant: 0,
            banned: None,
        };
        self.closed(outlet.connection);
        self.by_id.insert(outlet.connection, open);
    }

    pub fn closed(&mut self, connection: ConnectionId) {
        self.recounted.remove(&connection);
        for entry in self.by_id.remove(&connection).into_iter().flat_map(|open| open.seats.into_values()) {
            if let SeatState::In(body) = entry.state {
                self.players.remove(body);
            }
        }
    }

    pub fn poll_recount(&mut self) -> Option<(ConnectionId, usize)> {
        let connection = self.recounted.pop_first()?;
        let open = self.by_id.get(&connection)?;
        Some((connection, open.meter.holders.min(open.seats.len()).max(1)))
    }

    /// Hands over each player who is in through one connection, with how many those are.
    pub fn for_players_on(&mut self, connection: ConnectionId, mut visit: impl FnMut(&mut Player, usize)) {
        let Some(open) = self.by_id.get(&connection) else { return };
        let count = open.bodies().count();
        for body in open.bodies() {
            self.players.get(body).into_iter().for_each(|mut player| visit(&mut player, count));
        }
    }

    /// Returns where replies go, if the message is to be read. It is for a seat that is not in. Unless a hello has paid for it, the connection does.
    pub fn accept(
        &mut self,
        now: Time,
        connection: ConnectionId,
        is_paid: bool,
        bytes: usize,
    ) -> Option<Outlet> {
        let open = self.by_id.get_mut(&connection)?;
        match if is_paid { Verdict::Read } else { open.meter.charge_unseated(now, bytes) } {
            Verdict::Read => return Some(open.outlet),
            Verdict::Drop => {}
            Verdict::HangUp => {
                self.hang_up(connection, Reason::Flood, "far too much was sent for seats that are not in");
            }
        }
        None
    }

    /// How many players' tickets pay for a connection.
    pub fn holders_of(&self, connection: ConnectionId) -> usize {
        self.by_id.get(&connection).map_or(0, |open| open.meter.holders)
    }

    /// Has a player's ticket pay for a connection, unless it is shown too often. A client stays out for good after `Flood`,
    /// so that is not the reason for what its player's other clients have done.
    pub fn credit(&mut self, now: Time, player: PlayerId, connection: ConnectionId) -> Result<(), Reason> {
        match self.holders.show(now, player, connection, |other| self.by_id.contains_key(&other)) {
            Showing::TooOften => return Err(Reason::Flood),
            Showing::TooOftenElsewhere => return Err(Reason::Displaced),
            Showing::Again => {}
            Showing::First { instead_of } => {
                self.by_id.entry(connection).and_modify(|open| open.meter.holders += 1);
                instead_of.into_iter().for_each(|oldest| self.debit(oldest));
            }
        }
        self.recounted.insert(connection);
        Ok(())
    }

    fn debit(&mut self, connection: ConnectionId) {
        let Some(Connection { meter, .. }) = self.by_id.get_mut(&connection) else { return };
        meter.holders = meter.holders.saturating_sub(1);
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

    /// For a message that shows a ticket.
    pub fn new_caller(&mut self, outlet: Outlet, seat: Seat, attempt: u32) -> SeatAttempt {
        self.last_reservation.0 += 1;
        SeatAttempt { outlet, seat, attempt, reservation: self.last_reservation }
    }

    /// Ends whatever the seat had, and keeps it for the caller while their ticket is checked.
    pub fn reserve(
        &mut self,
        SeatAttempt { outlet, seat, attempt, reservation }: SeatAttempt,
        greeted: Time,
    ) {
        self.end_seat(outlet.connection, seat, Ending::Bye);
        let Some(Connection { seats, .. }) = self.by_id.get_mut(&outlet.connection) else { return };
        let former = seats.get(&seat).and_then(|entry| entry.former);
        seats.insert(seat, SeatEntry { attempt, reservation, former, greeted, ..SeatEntry::default() });
    }

    /// The caller's ticket is this player's. Their packets count as heard from the hello on, with or without a seat (P6).
    pub fn identify(&mut self, caller: SeatAttempt, player: PlayerId, purpose: Option<Purpose>) {
        let Some(entry) = self.entry(caller.outlet.connection, caller.seat) else { return };
        let claims_a_body = match purpose {
            // Their session has given no intent.
            Some(Purpose::Join | Purpose::Queue | Purpose::QueueAgain(_)) => return,
            Some(Purpose::Resume { .. } | Purpose::Promote { .. }) => true,
            Some(Purpose::Partner { .. }) => entry.pairing.is_none(),
            None => false,
        };
        let (caller, greeted) = (*entry.caller.insert(Caller { player, claims_a_body }), entry.greeted);
        self.players.callers.hear(caller, greeted);
    }

    /// A packet has come for a seat that is not in.
    pub fn hear_caller(&mut self, arrived: Time, connection: ConnectionId, seat: Seat) {
        if let Some(&mut SeatEntry {
            caller: Some(caller),
            state: SeatState::Waiting | SeatState::StandingBy,
            ..
        }) = self.entry(connection, seat)
        {
            self.players.callers.hear(caller, arrived);
        }
    }

    /// When the caller last said hello, if their seat is still kept for them.
    pub fn waiting_since(&self, caller: SeatAttempt) -> Option<Time> {
        let entry = self.by_id.get(&caller.outlet.connection)?.seats.get(&caller.seat)?;
        entry.waits_for(caller).then_some(entry.greeted)
    }

    pub fn is_waiting(&self, caller: SeatAttempt) -> bool {
        self.waiting_since(caller).is_some()
    }

    pub fn is_untold(&self, caller: SeatAttempt) -> bool {
        let entry = self.by_id.get(&caller.outlet.connection).and_then(|open| open.seats.get(&caller.seat));
        entry.is_some_and(|it| {
            it.reservation == caller.reservation && matches!(it.state, SeatState::Ended(Ending::Untold))
        })
    }

    pub fn pairing_of(&mut self, caller: SeatAttempt) -> Option<(&mut Pairing, &mut Outgoing)> {
        let entry = self.by_id.get_mut(&caller.outlet.connection)?.seats.get_mut(&caller.seat)?;
        let waits = entry.waits_for(caller);
        Some((entry.pairing.as_deref_mut().filter(|_| waits)?, &mut self.outgoing))
    }

    /// Stops keeping a seat for a caller, as if their hello had been lost.
    pub fn forget(&mut self, caller: SeatAttempt) {
        if self.is_waiting(caller) {
            self.by_id.entry(caller.outlet.connection).and_modify(|open| _ = open.seats.remove(&caller.seat));
        }
    }

    /// Puts a player in their seat, if that is still kept for them.
    pub fn seat(
        &mut self,
        now: Time,
        admitted: Admitted,
        caller: SeatAttempt,
        duty: Duty,
    ) -> Option<Player<'_>> {
        let seats = &mut self.by_id.get_mut(&caller.outlet.connection)?.seats;
        let is_theirs = |pass: &Pass| pass.player == admitted.session.player && pass.allows(admitted.role);
        let entry = seats
            .get_mut(&caller.seat)
            .filter(|it| it.waits_for(caller) && it.pass.as_deref().is_some_and(is_theirs))?;
        let mut player = self.players.insert(now, admitted, caller, duty)?;
        entry.state = SeatState::In(player.body);
        if let Some(watch) = &entry.watch {
            player.traffic.set_limits(watch.budget_kbit, None);
            *player.first_watch = watch.wants_crowd.then(|| watch.clone());
        }
        player.shares = seats.len() > 1;
        Some(player)
    }

    pub fn welcome(&mut self, context: &Context, body: BodyId) {
        if !context.may_serve() {
            self.unwelcomed.insert(body);
        } else if let (Some(mut player), Some(config)) = (self.players.get(body), &context.config) {
            let welcome = player.welcome(config.terms, &config.cluster_state.lineage, context.numbering());
            player.send(context.now, welcome, &mut self.outgoing);
        }
    }

    pub fn welcome_all(&mut self, context: &Context) {
        let bodies = Vec::from_iter(self.players.links().map(|player| player.body));
        bodies.into_iter().for_each(|body| self.welcome(context, body));
    }

    pub fn send_waiting_welcomes(&mut self, context: &Context) {
        std::mem::take(&mut self.unwelcomed).into_iter().for_each(|body| self.welcome(context, body));
    }

    pub fn pong(&mut self, outlet: Outlet, seat: Seat, pong: Pong, has_time: bool) {
        match self.players.slot_at(outlet.connection, seat).and_then(|slot| self.players.at(slot)) {
            Some(mut player) => {
                // Ten a second would take a fifth of a full path, or of a gate's share of the lowest budget, and leave cues no room.
                let has_room =
                    !(player.is_jammed || (player.traffic.is_shared() && player.traffic.is_short()));
                if (has_time && has_room) || player.cold.pongs.take(pong.sent) {
                    player.send(pong.sent, Down::Pong(pong), &mut self.outgoing)
                }
            }
            None => _ = self.outgoing.send(outlet, seat, Down::Pong(pong)),
        }
    }

    pub fn bye(&mut self, connection: ConnectionId, seat: Seat, attempt: u32) {
        let player = self.players.slot_at(connection, seat).and_then(|slot| self.players.at(slot));
        let is_partner = attempt == 0 && player.is_some_and(|player| player.is_covered_only());
        let is_meant = |it: &mut SeatEntry| it.attempt == attempt || (attempt == 0 && it.pairing.is_some());
        if is_partner || self.entry(connection, seat).is_some_and(is_meant) {
            self.end_seat(connection, seat, Ending::Bye);
            // A stranger's seat is not remembered, as no ticket pays for the memory.
            if let Some(open) = self.by_id.get_mut(&connection).filter(|open| open.meter.holders == 0) {
                open.seats.remove(&seat);
            }
        }
    }

    pub fn displace(&mut self, outlet: Outlet, seat: Seat) {
        self.close_seat(outlet.connection, seat, Reason::Displaced, "the same player has connected again");
    }

    /// Refuses a malformed packet. It cannot be blamed on one seat, so the connection is charged for it.
    pub fn refuse_packet(&mut self, connection: ConnectionId, why: &str) {
        if let Some(open) = self.by_id.get(&connection).filter(|open| open.seats.len() <= 1) {
            let seat = open.seats.keys().next().copied().unwrap_or_default();
            self.close_seat(connection, seat, Reason::Malformed, why);
        }
        self.hang_up(connection, Reason::Malformed, why);
    }

    pub fn entry(&mut self, connection: ConnectionId, seat: Seat) -> Option<&mut SeatEntry> {
        self.by_id.get_mut(&connection)?.seats.get_mut(&seat)
    }

    pub fn end_seat(&mut self, connection: ConnectionId, seat: Seat, ending: Ending) {
        let Some(entry) = self.entry(connection, seat) else { return };
        // Ending a seat again and again must not keep it.
        if !matches!(&entry.state, SeatState::Ended(earlier) if !matches!(earlier, Ending::Untold)) {
            entry.age = 0;
        }
        if let SeatState::In(body) = std::mem::replace(&mut entry.state, SeatState::Ended(ending)) {
            entry.former = Some(body);
            if let Some(mut player) = self.players.get(body) {
                while player.send_answers(0, &mut self.outgoing) > 0 {}
            }
            self.players.remove(body);
        }
        self.repeat_ending(connection, seat);
    }

    pub fn repeat_ending(&mut self, connection: ConnectionId, seat: Seat) {
        if let Some(open) = self.by_id.get(&connection)
            && let Some(SeatEntry { attempt, state: SeatState::Ended(ending), .. }) = open.seats.get(&seat)
            && let Some(message) = ending.message(*attempt)
        {
            self.outgoing.send(open.outlet, seat, message);
        }
    }

    /// The log may end a session without knowing its body, as after a restore. Its inputs still get an answer (P3).
    pub fn answer_if_forgotten(
        &mut self,
        connection: ConnectionId,
        seat: Seat,
        body: BodyId,
        inputs: &[Stamped],
    ) {
        if let Some(open) = self.by_id.get(&connection)
            && let Some(SeatEntry { state: SeatState::Ended(ending), retired, .. }) = open.seats.get(&seat)
            && matches!(ending, Ending::Closed(Reason::ShownOut | Reason::Banned, _))
            && retired.is_none_or(|(had, _)| had != body)
        {
            let answers = Vec::from_iter(inputs.iter().map(|input| (input.number, Answer::TooOldToTell)));
            for some in answers.chunks(MAX_ANSWERS) {
                self.outgoing.write(open.outlet, |out| Down::encode_answers(seat, body, some, out));
            }
        }
    }

    /// Ends one seat, and its connection unless others sit on it.
    pub fn close_seat(&mut self, connection: ConnectionId, seat: Seat, reason: Reason, why: &str) {
        let Some(open) = self.by_id.get_mut(&connection) else { return };
        open.seats.entry(seat).or_default();
        let shared = open.seats.len() > 1;
        if reason == Reason::BadTicket {
            let (count, last) = self.refused_tickets.get_or_insert_default();
            *count += 1;
            why.clone_into(last);
        }
        self.end_seat(connection, seat, Ending::Closed(reason, why.into()));
        if !shared {
            self.hang_up(connection, reason, why);
        }
    }

    /// For a seat that has been told its ending, and is owed nothing.
    pub fn hang_up_if_alone(&mut self, SeatAttempt { outlet, .. }: SeatAttempt, reason: Reason) {
        if self.by_id.get(&outlet.connection).is_some_and(|open| open.seats.len() <= 1) {
            self.hang_up(outlet.connection, reason, reason.ending());
        }
    }

    /// Closes a seat for something that its client did wrong.
    pub fn expel(&mut self, now: Time, connection: ConnectionId, seat: Seat, reason: Reason, why: &str) {
        let Some(open) = self.by_id.get_mut(&connection) else { return };
        if matches!(
            open.seats.get(&seat),
            Some(SeatEntry { state: SeatState::Ended(Ending::Closed(..)), .. })
        ) {
            return;
        }
        // Only tickets tell a shared connection from a stranger's, whose garbage names seats at random.
        if reason != Reason::BadTicket && open.meter.holders <= 1 {
            self.close_seat(connection, seat, reason, why);
            self.hang_up(connection, reason, why);
        } else if self.charge_fault(now, connection) {
            self.close_seat(connection, seat, reason, why);
        }
    }

    /// Counts a seat's fault against its connection, and returns whether that has been left open.
    pub fn charge_fault(&mut self, now: Time, connection: ConnectionId) -> bool {
        let may_stay = self.by_id.get_mut(&connection).is_some_and(|open| open.meter.charge_fault(now));
        if !may_stay {
            self.hang_up(connection, Reason::Flood, "too many of this connection's seats were at fault");
        }
        may_stay
    }

    pub fn hang_up(&mut self, connection: ConnectionId, reason: Reason, why: &str) {
        if self.by_id.contains_key(&connection) {
            self.closed(connection);
            self.outgoing.close(connection, reason, why);
        }
    }

    /// Called once a second. It counts calls and not time, so that a pause of this process, or a jump of
    /// its clock, closes nobody.
    pub fn sweep(&mut self, now: Time) {
        let mut vacant = Vec::new();
        for (&connection, open) in &mut self.by_id {
            let seats = open.seats.len();
            open.seats.retain(|_, entry| {
                entry.age = entry.age.saturating_add(1);
                match entry.state {
                    SeatState::Waiting | SeatState::StandingBy => entry.age <= IDLE_SECONDS,
                    SeatState::In(_) => true,
                    SeatState::Ended(_) if entry.retired.is_some() => entry.age <= RETIRED_KEPT,
                    SeatState::Ended(_) => entry.age <= ENDING_KEPT,
                }
            });
            self.recounted.extend((open.meter.holders > 1 && open.seats.len() < seats).then_some(connection));
            let is_over = |it: &SeatEntry| {
                it.pass.is_none() || (matches!(it.state, SeatState::Ended(_)) && it.age > ENDING_KEPT)
            };
            open.vacant = if open.seats.values().all(is_over) { open.vacant + 1 } else { 0 };
            vacant.extend((open.outstays_a_ban() || open.vacant > IDLE_SECONDS).then_some(connection));
        }
        for connection in vacant {
            self.hang_up(connection, Reason::Idle, "nobody has said hello on this connection for 30 seconds");
        }

        self.holders.sweep(now, |connection| self.by_id.contains_key(&connection));
        self.players.forget_rested_meters(now);
        self.unwelcomed.retain(|&body| self.players.get(body).is_some());
        self.players.iter_mut().for_each(|mut player| player.silent += 1);
        let idle = "this seat has sent nothing for 30 seconds; send a ping every second or two";
        self.close_players(Reason::Idle, idle, |player| player.silent > IDLE_SECONDS);
    }

    /// Ends the seats that are in, or stand by, on a ticket that is no longer good.
    pub fn revoke(&mut self, why: BadTicket, is_revoked: impl Fn(&Pass) -> bool) {
        let mut revoked = Vec::new();
        for (&connection, open) in &self.by_id {
            let seats = open.seats.iter().filter(|(_, it)| {
                matches!(it.state, SeatState::In(_) | SeatState::StandingBy)
                    && it.pass.as_deref().is_none_or(&is_revoked)
            });
            revoked.extend(seats.map(|(&seat, _)| (connection, seat)));
        }
        let why = why.to_string();
        for (connection, seat) in revoked {
            self.close_seat(connection, seat, Reason::BadTicket, &why);
        }
    }

    /// Takes a good ticket that a seat has shown in place of its last, whatever that gives or takes away. Tickets need not
    /// say when they were issued, so an old one that was delayed holds until the client repeats the new.
    pub fn renew(&mut self, connection: ConnectionId, seat: Seat, new: Pass) {
        let role =
            self.players.slot_at(connection, seat).and_then(|slot| self.players.at(slot)).map(|it| it.role);
        let Some(held) = self.entry(connection, seat).and_then(|it| it.pass.as_mut()) else { return };
        let is_own = new.player == held.player;
        if is_own && role.map_or(new.role == held.role, |role| new.allows(role)) {
            *held = new.into();
        } else if is_own && role.is_some() {
            self.close_seat(
                connection,
                seat,
                Reason::BadTicket,
                "the new ticket has another role; say hello with it",
            );
        } else {
            Arc::make_mut(held).pass_over(&new);
        }
    }

    /// Panics unless seats and players agree, and each seat that is served has a ticket of its own player and role.
    #[cfg(test)]
    pub fn audit(&mut self) {
        let mut seated = 0;
        for (&connection, open) in &self.by_id {
            for (&seat, entry) in &open.seats {
                assert!(
                    entry.pass.is_some() || matches!(entry.state, SeatState::Waiting | SeatState::Ended(_)),
                    "{entry:?}"
                );
                let (SeatState::In(body), Some(pass)) = (&entry.state, &entry.pass) else { continue };
                assert_eq!(self.players.slot_at(connection, seat), self.players.slot_of(*body));
                let player = self.players.get(*body).expect("a seat's player is in");
                assert!(pass.player == player.session.player && pass.allows(player.role), "{entry:?}");
                assert_eq!((player.attempt, player.cold.reservation), (entry.attempt, entry.reservation));
                seated += 1;
            }
        }
        assert_eq!(seated, self.players.count());
    }

    pub fn close_players(&mut self, reason: Reason, why: &str, which: impl Fn(&Player) -> bool) {
        let chosen = self.players.iter_mut().filter(|player| which(player));
        for (connection, seat) in
            chosen.map(|player| (player.outlet.connection, player.seat)).collect::<Vec<_>>()
        {
            self.close_seat(connection, seat, reason, why);
        }
    }
}
