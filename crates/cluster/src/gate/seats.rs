//! Connections, the seats on them, and what is done with each message that comes in.

use quayside_wire::{
    Close, Down, Envelope, IDLE_AFTER, PartnerState, Pong, Reason, Seat, Time, TurnedAway, Up,
    VENUE_PART_BYTES, VenuePart, envelopes,
};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use super::Frontend;
use super::door::Hello;
use super::line::{Carrier, ConnectionId, Outlet};
use super::meters::{ConnectionMeter, Verdict};
use super::partnership::Duty;
use super::player::Player;
use crate::message::Epoch;

/// For this many seconds a seat remembers how it ended, in case the message that said so was lost.
const ENDING_KEPT: u8 = 10;
const IDLE_SECONDS: u8 = IDLE_AFTER.as_secs() as u8;

#[derive(Debug)]
pub struct Line {
    pub outlet: Outlet,
    pub seats: FxHashMap<Seat, Sitting>,
    pub meter: ConnectionMeter,
    /// For how many seconds it has had no seat at all.
    vacant: u8,
}

impl Line {
    pub fn bodies(&self) -> impl Iterator<Item = BodyId> {
        self.seats.values().filter_map(|it| if let State::In(body) = it.state { Some(body) } else { None })
    }
}

#[derive(Debug, Default)]
pub struct Sitting {
    pub attempt: u32,
    pub state: State,
    /// The body that this seat had before. Stray messages about it are not forgeries.
    pub former: Option<BodyId>,
    /// Seconds since it came to this state, or last said hello.
    pub age: u8,
    /// When its latest hello arrived.
    pub greeted: Time,
    /// Its session has ended, and may still ask for the answers that it had under this epoch.
    pub retired: Option<(BodyId, Epoch)>,
}

impl Sitting {
    pub fn waits_with(&self, attempt: u32) -> bool {
        self.attempt == attempt && matches!(self.state, State::Waiting)
    }
}

#[derive(Debug, Default)]
pub enum State {
    /// Its ticket or its join is being seen to.
    #[default]
    Waiting,
    /// It has shown a ticket, and not yet said hello.
    StandingBy,
    In(BodyId),
    Ended(Ending),
}

#[derive(Clone, Debug)]
pub enum Ending {
    Bye,
    Left(BodyId),
    TurnedAway(TurnedAway),
    Closed(Reason, Box<str>),
}

impl Ending {
    pub fn message(&self, attempt: u32) -> Option<Down<'_>> {
        match *self {
            Ending::Bye => None,
            Ending::Left(body) => Some(Down::Left { body }),
            Ending::TurnedAway(refusal) => Some(Down::TurnedAway(refusal)),
            Ending::Closed(reason, ref why) => Some(Down::Close(Close { attempt, reason, why })),
        }
    }
}

impl Frontend {
    pub fn opened(&mut self, _now: Time, connection: ConnectionId, carrier: Carrier) {
        let outlet = Outlet { connection, carrier };
        let line = Line { outlet, seats: FxHashMap::default(), meter: ConnectionMeter::default(), vacant: 0 };
        self.closed(connection);
        self.lines.insert(connection, line);
    }

    /// Starts to bring into the cache those whom a packet is from. It pays to do this for several packets
    /// before any of them is [`Frontend::received`].
    pub fn expect(&self, connection: ConnectionId, packet: &[u8]) {
        let slots = envelopes(packet).flatten().filter_map(|it| self.players.slot_at(connection, it.seat));
        slots.for_each(|slot| self.players.warm(slot, Player::BYTES_FOR_AN_INPUT));
    }

    /// `arrived` is when the packet reached this computer, which decides whether an input was in time.
    pub fn received(&mut self, now: Time, arrived: Time, connection: ConnectionId, packet: &[u8]) {
        self.now = self.now.max(now);
        self.egress.queue = now.since(arrived);
        for envelope in envelopes(packet) {
            match envelope {
                Ok(envelope) => self.read(now, arrived, connection, envelope),
                Err(fault) => self.refuse_packet(connection, &fault.to_string()),
            }
        }
    }

    /// The connection has ended. Its players' bodies stay.
    pub fn closed(&mut self, connection: ConnectionId) {
        self.recounted.remove(&connection);
        for sitting in self.lines.remove(&connection).into_iter().flat_map(|line| line.seats.into_values()) {
            if let State::In(body) = sitting.state {
                self.players.remove(body);
            }
        }
    }

    /// A connection, and how many players with tickets now use it. The shell sizes its allowances by this,
    /// and closes one that has had none after a few seconds.
    pub fn poll_recount(&mut self) -> Option<(ConnectionId, usize)> {
        let connection = self.recounted.pop_first()?;
        let line = &self.lines[&connection];
        Some((connection, line.meter.holders.min(line.seats.len()).max(1)))
    }

    fn read(&mut self, now: Time, arrived: Time, connection: ConnectionId, envelope: Envelope) {
        let (seat, mut own, mut is_spectator) = (envelope.seat, None, false);
        if let Some(slot) = self.players.slot_at(connection, seat) {
            let player = self.players.at(slot).expect("a seat's player is in");
            player.silent = 0;
            player.heard.note(arrived);
            if !player.meter.messages.take(now) {
                return player.slow_down(now, &mut self.outgoing);
            }
            // Nearly every message ends here, having needed nothing but its player.
            if let Some((_, inputs)) =
                Up::inputs(envelope).filter(|&(body, _)| body == player.body && !player.is_spectator())
            {
                return self.take_inputs(now, arrived, slot, inputs);
            }
            (own, is_spectator) = (Some(player.body), player.is_spectator());
        }
        let Some(line) = self.lines.get_mut(&connection) else { return };
        match own.map_or_else(|| line.meter.charge_unseated(now, envelope.bytes.len()), |_| Verdict::Read) {
            Verdict::Read => {}
            Verdict::Drop => return,
            Verdict::HangUp => {
                return self.hang_up(
                    connection,
                    Reason::Flood,
                    "far too much was sent for seats that are not in",
                );
            }
        }
        let (outlet, former) = (line.outlet, line.seats.get(&seat).and_then(|sitting| sitting.former));
        match (Up::decode(envelope), own) {
            (Err(fault), _) => self.expel(connection, seat, Reason::Malformed, &fault.to_string()),
            (Ok(Up::Hello { version, attempt, session, purpose, ticket }), _) => {
                self.hello(arrived, outlet, seat, Hello { version, attempt, session, purpose }, ticket)
            }
            (Ok(Up::Ping { echo }), _) => self.pong(arrived, outlet, seat, own, echo),
            (Ok(Up::Bye { attempt }), _) => self.bye(connection, seat, attempt),
            (Ok(Up::StandBy { ticket }), _) => self.stand_by(now, outlet, seat, ticket),
            (Ok(Up::Inputs { body, inputs }), None) => {
                self.take_retired_inputs(now, connection, seat, body, inputs);
                self.repeat_ending(connection, seat);
            }
            (Ok(Up::Watch(_)), None) => {}
            (Ok(_), None) => self.repeat_ending(connection, seat),
            (Ok(Up::Leave { .. }), Some(own)) if is_spectator => self.let_spectator_go(own),
            (Ok(Up::Leave { body }), Some(own)) if body == own => self.leave(own),
            (Ok(Up::Inputs { body, .. } | Up::Leave { body }), Some(_)) => {
                if Some(body) != former {
                    self.expel(connection, seat, Reason::Forbidden, "a player may move only their own body");
                }
            }
            (Ok(Up::Watch(watch)), Some(own)) => {
                self.players
                    .get(own)
                    .into_iter()
                    .for_each(|player| self.egress.hear_watch(player, arrived, watch));
            }
            (Ok(Up::Hush { attempt }), Some(own)) => self.hush(own, attempt),
            (Ok(Up::Partnered { serial, state }), Some(own)) => self.partnered(own, serial, state),
            (Ok(Up::AskExact { tick, body }), Some(own)) => self.ask_exact(now, own, tick, body),
            (Ok(Up::Cue(message)), Some(own)) => {
                let player = self.players.get(own).expect("a seat's player is in");
                self.cues.hear(now, message, &self.egress.snapshots().cues, player, &mut self.outgoing);
            }
            (Ok(Up::Who(question)), Some(own)) => {
                let player = self.players.get(own).expect("a seat's player is in");
                self.directory.hear_player(now, question, player, &mut self.outgoing);
            }
            (Ok(Up::AskVenue { offset }), Some(own)) => self.send_venue(now, own, offset),
        }
    }

    /// Nothing says whose fault it is, so it is the connection's.
    fn refuse_packet(&mut self, connection: ConnectionId, why: &str) {
        if let Some(line) = self.lines.get(&connection).filter(|line| line.seats.len() <= 1) {
            let seat = line.seats.keys().next().copied().unwrap_or_default();
            self.close_seat(connection, seat, Reason::Malformed, why);
        }
        self.hang_up(connection, Reason::Malformed, why);
    }

    fn pong(&mut self, received: Time, outlet: Outlet, seat: Seat, own: Option<BodyId>, echo: u64) {
        let Some(posted) = &self.posted else { return };
        let pong = Pong { echo, received, sent: self.now, terms: posted.terms };
        match own.and_then(|body| self.players.get(body)) {
            Some(player) => player.send(self.now, Down::Pong(pong), &mut self.outgoing),
            None => _ = self.outgoing.send(outlet, seat, Down::Pong(pong)),
        }
    }

    fn send_venue(&mut self, now: Time, body: BodyId, offset: u32) {
        let (Some(player), Some(posted)) = (self.players.get(body), &self.posted) else { return };
        if player.traffic.spare(now) == 0 {
            return player.slow_down(now, &mut self.outgoing);
        }
        let rest = posted.venue.get(offset as usize..).unwrap_or_default();
        let bytes = &rest[..rest.len().min(VENUE_PART_BYTES)];
        let part = VenuePart { tag: posted.terms.venue, total: posted.venue.len() as u32, offset, bytes };
        player.send(now, Down::VenuePart(part), &mut self.outgoing);
    }

    fn bye(&mut self, connection: ConnectionId, seat: Seat, attempt: u32) {
        let player = self.players.slot_at(connection, seat).and_then(|slot| self.players.at(slot));
        let is_partner = attempt == 0 && player.is_some_and(|player| player.is_covered_only());
        if is_partner || self.sitting(connection, seat).is_some_and(|sitting| sitting.attempt == attempt) {
            self.end_seat(connection, seat, Ending::Bye);
            // No ticket would pay for remembering it.
            if let Some(line) = self.lines.get_mut(&connection).filter(|line| line.meter.holders == 0) {
                line.seats.remove(&seat);
            }
        }
    }

    fn partnered(&mut self, body: BodyId, serial: u32, state: PartnerState) {
        if let Some(Player { duty: Duty::Serve(partnership), traffic, .. }) = self.players.get(body) {
            partnership.hear(serial, state, self.announcements.latest().next());
            traffic.leave_room_for_a_partner();
        }
    }

    fn hush(&mut self, body: BodyId, attempt: u32) {
        let Some(player) = self.players.get(body).filter(|player| player.attempt == attempt) else { return };
        match &player.duty {
            Duty::Serve(partnership) => player.duty = Duty::Hushed { sends_finals: partnership.is_ready() },
            Duty::Spectate => player.duty = Duty::Hushed { sends_finals: false },
            Duty::Hushed { .. } | Duty::Cover(_) => {}
        }
    }

    pub(super) fn sitting(&mut self, connection: ConnectionId, seat: Seat) -> Option<&mut Sitting> {
        self.lines.get_mut(&connection)?.seats.get_mut(&seat)
    }

    pub(super) fn end_seat(&mut self, connection: ConnectionId, seat: Seat, ending: Ending) {
        let Some(sitting) = self.sitting(connection, seat) else { return };
        sitting.age = 0;
        if let State::In(body) = std::mem::replace(&mut sitting.state, State::Ended(ending)) {
            sitting.former = Some(body);
            let player = self.players.get(body).expect("a seat's player is in");
            player.send_answers(&mut self.outgoing);
            self.players.remove(body);
        }
        self.repeat_ending(connection, seat);
    }

    pub(super) fn repeat_ending(&mut self, connection: ConnectionId, seat: Seat) {
        if let Some(line) = self.lines.get(&connection)
            && let Some(Sitting { attempt, state: State::Ended(ending), .. }) = line.seats.get(&seat)
            && let Some(message) = ending.message(*attempt)
        {
            self.outgoing.send(line.outlet, seat, message);
        }
    }

    /// Ends one seat, and its connection unless others sit on it.
    pub(super) fn close_seat(&mut self, connection: ConnectionId, seat: Seat, reason: Reason, why: &str) {
        let Some(line) = self.lines.get_mut(&connection) else { return };
        line.seats.entry(seat).or_default();
        let shared = line.seats.len() > 1;
        self.end_seat(connection, seat, Ending::Closed(reason, why.into()));
        if !shared {
            self.hang_up(connection, reason, why);
        }
    }

    /// Closes a seat for something that its client did wrong.
    pub(super) fn expel(&mut self, connection: ConnectionId, seat: Seat, reason: Reason, why: &str) {
        let Some(line) = self.lines.get_mut(&connection) else { return };
        if matches!(line.seats.get(&seat), Some(Sitting { state: State::Ended(Ending::Closed(..)), .. })) {
            return;
        }
        // Only tickets tell a shared connection from a stranger's, whose garbage names seats at random.
        if reason != Reason::BadTicket && line.meter.holders <= 1 {
            self.close_seat(connection, seat, reason, why);
            self.hang_up(connection, reason, why);
        } else if line.meter.charge_fault(self.now) {
            self.close_seat(connection, seat, reason, why);
        } else {
            self.hang_up(connection, Reason::Flood, "too many of this connection's seats were at fault");
        }
    }

    pub(super) fn hang_up(&mut self, connection: ConnectionId, reason: Reason, why: &str) {
        if self.lines.contains_key(&connection) {
            self.closed(connection);
            self.outgoing.close(connection, reason, why);
        }
    }

    /// Called once a second. It counts calls and not time, so that a pause of this process, or a jump of
    /// its clock, closes nobody.
    pub(super) fn sweep_seats(&mut self) {
        let mut vacant = Vec::new();
        for (&connection, line) in &mut self.lines {
            let seats = line.seats.len();
            line.seats.retain(|_, sitting| {
                sitting.age = sitting.age.saturating_add(1);
                match sitting.state {
                    State::Waiting | State::StandingBy => sitting.age <= IDLE_SECONDS,
                    State::In(_) => true,
                    State::Ended(_) => sitting.age <= ENDING_KEPT,
                }
            });
            self.recounted.extend((line.meter.holders > 1 && line.seats.len() < seats).then_some(connection));
            line.vacant = if line.seats.is_empty() { line.vacant + 1 } else { 0 };
            vacant.extend((line.vacant > IDLE_SECONDS).then_some(connection));
        }
        for connection in vacant {
            self.hang_up(connection, Reason::Idle, "nobody has said hello on this connection for 30 seconds");
        }

        self.holders.sweep(self.now, |connection| self.lines.contains_key(&connection));
        self.players.forget_rested_meters(self.now);
        self.players.iter_mut().for_each(|player| player.silent += 1);
        let idle = "this seat has sent nothing for 30 seconds; send a ping every second or two";
        self.close_players(Reason::Idle, idle, |player| player.silent > IDLE_SECONDS);
        self.retire_the_gone();
        self.retired.sweep(self.now);
    }

    pub(super) fn close_players(&mut self, reason: Reason, why: &str, which: impl Fn(&Player) -> bool) {
        let chosen = self.players.iter().filter(|player| which(player));
        for (connection, seat) in
            chosen.map(|player| (player.outlet.connection, player.seat)).collect::<Vec<_>>()
        {
            self.close_seat(connection, seat, reason, why);
        }
    }
}
