//! One group's connections, and who sits where on each.

use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use quayside_client::transport::{ConnectionId, PacketCounts, Transport};
use quayside_wire::{MAX_BATCH, MAX_DATAGRAM, Seat, Time};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::prefetch::prefetch_line;
use super::relay::{Errand, Relay, Sequence, Tidings};
use super::role::Role;
use super::sockets::{Finding, News, Sockets};
use super::timetable::Timetable;
use super::wheel::Slot;
use super::{Clock, Performance};
use crate::record::BotKind;

/// A shared connection that has been silent for this long gets no new players: its gate may be dead.
const SUSPECT_AFTER: Duration = Duration::from_millis(500);

/// In place of a player's place in the group, for one who is played on another machine.
pub const ELSEWHERE: u32 = u32::MAX;

/// Names a connection on every machine: it is the player's who dialled it, and their `nth`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LineId {
    pub player: u32,
    pub nth: u32,
}

/// A seat on a connection. Neither is ever used again, so one that is over does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConnectionSeat {
    pub line: LineId,
    pub seat: Seat,
    /// By its place in the list of gates.
    pub gate: u16,
    pub timetable: Timetable,
    /// The connection is made on its gate's machine, wherever the bot is.
    pub is_at_gate: bool,
}

impl ConnectionSeat {
    /// For a bot of that part.
    pub fn is_relayed(self, part: u16) -> bool {
        self.is_at_gate && self.gate != part
    }
}

#[derive(Debug)]
pub struct Line {
    /// The others differ only in their number.
    first_seat: ConnectionSeat,
    is_open: bool,
    /// Each seat's player, by its place in the group, until it hangs up.
    seats: Vec<Option<u32>>,
    seated: u16,
    heard: Time,
    /// What its players have sent since the last flush, if it is shared.
    outbox: Vec<u8>,
}

impl Line {
    /// None for a seat that was never given out, and `Some(None)` for one that is over.
    pub fn player_at(&self, seat: Seat) -> Option<Option<(u32, ConnectionSeat)>> {
        let player = self.seats.get(usize::from(seat.0))?;
        Some(player.map(|player| (player, self.connection_seat(seat))))
    }

    fn connection_seat(&self, seat: Seat) -> ConnectionSeat {
        ConnectionSeat { seat, ..self.first_seat }
    }

    pub fn players(&self) -> impl Iterator<Item = (u32, ConnectionSeat)> {
        (0..self.seats.len()).filter_map(|seat| self.player_at(Seat(seat as u16))?)
    }
}

pub struct Switchboard<'a> {
    performance: &'a Performance,
    sockets: &'a Mutex<Sockets>,
    clock: Clock,
    lines: FxHashMap<ConnectionId, Line>,
    connections: FxHashMap<LineId, ConnectionId>,
    /// The shared lines, oldest first.
    shared: Vec<ConnectionId>,
    /// The lines of this group's bots that are [at their gates](ConnectionSeat::is_at_gate), here or elsewhere.
    in_use: FxHashMap<LineId, Sequence>,
    /// By player, of those who ask for one.
    gate_threads: FxHashMap<u32, u8>,
    pub relay: Relay,
    /// All that had come by then has been handed to the players.
    pub all_read_at: Time,
    pub most_lines: usize,
}

/// Another thread can read the sockets only while they are not locked, so nothing else is done meanwhile.
fn lock(sockets: &Mutex<Sockets>) -> MutexGuard<'_, Sockets> {
    sockets.lock().expect("no bot has panicked")
}

impl<'a> Switchboard<'a> {
    pub fn new(
        performance: &'a Performance,
        roles: &[Role],
        sockets: &'a Mutex<Sockets>,
        clock: Clock,
    ) -> Switchboard<'a> {
        let (lines, connections, shared, in_use, all_read_at, most_lines) = Default::default();
        let relay = Relay::new(performance.part as u16);
        Switchboard {
            performance,
            sockets,
            clock,
            lines,
            connections,
            shared,
            in_use,
            gate_threads: roles.iter().filter_map(|it| Some((it.player.0 as u32, it.gate_thread?))).collect(),
            relay,
            all_read_at,
            most_lines,
        }
    }

    pub fn line(&self, connection: ConnectionId) -> Option<&Line> {
        self.lines.get(&connection)
    }

    pub fn note_heard(&mut self, now: Time, connection: ConnectionId) {
        if let Some(line) = self.lines.get_mut(&connection) {
            (line.heard, line.is_open) = (now, true);
            line.seats.first().into_iter().for_each(prefetch_line);
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some(Line { first_seat, seats, .. }) = self.lines.remove(&connection) {
            self.connections.remove(&first_seat.line);
            if seats != [Some(ELSEWHERE)] {
                self.in_use.remove(&first_seat.line);
            }
        }
        self.shared.retain(|&other| other != connection);
    }

    /// For the player at `index`. A new connection is named `id`. Also says whether it is open already.
    pub fn connect(
        &mut self,
        now: Time,
        (index, id): (u32, LineId),
        gate: usize,
        alone: bool,
    ) -> io::Result<(ConnectionSeat, bool)> {
        let (room, is_at_gate) = (self.performance.sharing_to(gate), self.performance.relays() && !alone);
        let shared = !alone && room > 1;
        let mut new = ConnectionSeat {
            line: id,
            seat: Seat(0),
            gate: gate as u16,
            timetable: Timetable::NONE,
            is_at_gate,
        };
        self.in_use.extend(is_at_gate.then(|| (id, Sequence::default())));
        if new.is_relayed(self.relay.part) {
            self.relay.ask(new, now, Errand::Dial, &[]);
            return Ok((new, false));
        }
        let has_room = |line: &Line| {
            let serves = line.first_seat.gate == new.gate && now.since(line.heard) < SUSPECT_AFTER;
            shared && serves && line.seated < room && line.seats.len() < usize::from(u16::MAX)
        };
        let connection = match self.shared.iter().rfind(|connection| has_room(&self.lines[connection])) {
            Some(&connection) => connection,
            None if shared => {
                let jitters = self.performance.scenario.crowds.iter().map(|crowd| crowd.link.jitter);
                let (jitter, turn_ms) = (jitters.min(), self.performance.turn_ms(BotKind::Lean));
                new.timetable =
                    Timetable::shared(room, jitter.unwrap_or_default(), self.shared.len(), turn_ms);
                self.dial(now, new)?
            }
            None => self.dial(now, new)?,
        };
        Ok(self.seat(connection, index))
    }

    fn seat(&mut self, connection: ConnectionId, index: u32) -> (ConnectionSeat, bool) {
        let line = self.lines.get_mut(&connection).expect("it was just found or dialled");
        line.seats.push(Some(index));
        line.seated += 1;
        lock(self.sockets).hub.admit(connection, line.seated.into());
        (line.connection_seat(Seat(line.seats.len() as u16 - 1)), line.is_open)
    }

    fn dial(&mut self, now: Time, first_seat: ConnectionSeat) -> io::Result<ConnectionId> {
        let (performance, gate) = (self.performance, usize::from(first_seat.gate));
        let (route, transport) = (&performance.gates[gate], performance.transport_to(gate));
        let connection = match self.gate_threads.get(&first_seat.line.player) {
            Some(&thread) if transport == Transport::WebTransport => {
                lock(self.sockets).hub.dial_thread(route, thread)?
            }
            _ => lock(self.sockets).hub.dial(route, transport)?,
        };
        let (is_open, seats, seated, outbox) = Default::default();
        self.lines.insert(connection, Line { first_seat, is_open, seats, seated, heard: now, outbox });
        self.connections.insert(first_seat.line, connection);
        self.shared.extend(first_seat.timetable.is_shared().then_some(connection));
        self.most_lines = self.most_lines.max(self.lines.len());
        Ok(connection)
    }

    pub fn dial_for_another(&mut self, now: Time, on: ConnectionSeat) -> io::Result<()> {
        let connection = self.dial(now, on)?;
        self.seat(connection, ELSEWHERE);
        Ok(())
    }

    /// Says whether it will go with the next flush.
    pub fn send(&mut self, on: ConnectionSeat, packet: &[u8]) -> bool {
        let Some(&connection) = self.connections.get(&on.line) else { return false };
        // A line that is not shared ends with its one seat.
        if !on.timetable.is_shared() {
            lock(self.sockets).hub.send(connection, packet);
            return true;
        }
        let most = if connection.transport() == Transport::WebSocket { MAX_BATCH } else { MAX_DATAGRAM };
        let line = self.lines.get_mut(&connection).expect("a connection is a line");
        if line.seats[usize::from(on.seat.0)].is_none() {
            return false;
        }
        if line.outbox.len() + packet.len() > most {
            lock(self.sockets).hub.send(connection, &line.outbox);
            line.outbox.clear();
        }
        line.outbox.extend_from_slice(packet);
        true
    }

    /// Has the bots of its gate's machine send it `at` that time. Says whether they will, as far as is known here.
    pub fn send_by_relay(&mut self, on: ConnectionSeat, at: Time, packet: &[u8]) -> bool {
        let Some(sequence) = self.in_use.get_mut(&on.line) else { return false };
        sequence.last_errand = sequence.last_errand.max(at);
        self.relay.ask(on, at, Errand::Send, packet);
        true
    }

    /// `bye` frees the seat, if others go on using its connection.
    pub fn hang_up(&mut self, on: ConnectionSeat, bye: &[u8]) {
        self.leave(on, Errand::HangUp, bye);
    }

    /// Says nothing to the gate, then or later.
    pub fn abandon(&mut self, on: ConnectionSeat) {
        self.leave(on, Errand::Abandon, &[]);
    }

    fn leave(&mut self, on: ConnectionSeat, how: Errand, bye: &[u8]) {
        let (now, here) = (self.clock.now(), self.connections.get(&on.line));
        match self.in_use.remove(&on.line) {
            // After every packet that a relay has been given, which this group may be if the bot has moved since.
            Some(Sequence { last_errand, .. }) if here.is_none() || last_errand >= now => {
                here.and_then(|it| self.lines.get_mut(it))
                    .into_iter()
                    .for_each(|it| it.seats[0] = Some(ELSEWHERE));
                self.relay.ask(on, now.max(last_errand) + Duration::from_millis(1), how, bye);
            }
            _ => _ = self.run_errand(on, how, bye),
        }
    }

    /// Says whether its connection was still there.
    pub fn run_errand(&mut self, on: ConnectionSeat, what: Errand, packet: &[u8]) -> bool {
        if what == Errand::Send {
            return self.send(on, packet);
        }
        let Some(&connection) = self.connections.get(&on.line) else { return false };
        if what == Errand::HangUp && self.lines[&connection].seated > 1 {
            self.send(on, packet);
        }
        let line = self.lines.get_mut(&connection).expect("a connection is a line");
        line.seated -= u16::from(line.seats[usize::from(on.seat.0)].take().is_some());
        if line.seated == 0 {
            match what {
                Errand::HangUp => lock(self.sockets).hub.close(connection, "goodbye"),
                _ => lock(self.sockets).hub.abandon(connection),
            }
            self.forget(connection);
        }
        true
    }

    /// For relayed news of the bot at `index`. Gives `hear` what is now in order, if the bot still has that connection.
    pub fn take_news(&mut self, index: u32, news: (Tidings, &[u8]), mut hear: impl FnMut(Tidings, &[u8])) {
        let (line, mut has_closed) = (news.0.on.line, false);
        let Some(sequence) = self.in_use.get_mut(&line) else { return };
        sequence.take(news.0, news.1, |tidings, packet| {
            has_closed |= tidings.what == Finding::Closed;
            hear(tidings, packet);
        });
        match has_closed {
            true => drop(self.in_use.remove(&line)),
            false => self.stop_relaying(line, index),
        }
    }

    /// Gives the lines of a bot that moves away. Those that are here are relayed from now on.
    pub fn part_with(&mut self, player: u32) -> Vec<(LineId, Sequence)> {
        let lines = Vec::from_iter(self.in_use.extract_if(|line, _| line.player == player));
        for connection in lines.iter().filter_map(|(line, _)| self.connections.get(line)) {
            self.lines.get_mut(connection).expect("a connection is a line").seats[0] = Some(ELSEWHERE);
        }
        lines
    }

    /// Those of a bot that has come, and is at `index`.
    pub fn take_on(&mut self, lines: Vec<(LineId, Sequence)>, index: u32) {
        for (line, sequence) in lines {
            self.in_use.insert(line, sequence);
            self.stop_relaying(line, index);
        }
    }

    /// If the connection is here too, and none of its news is still on the way.
    fn stop_relaying(&mut self, line: LineId, index: u32) {
        if let Some(connection) = self.connections.get(&line)
            && self.relay.has_delivered(line, &self.in_use[&line])
        {
            self.lines.get_mut(connection).expect("a connection is a line").seats[0] = Some(index);
        }
    }

    /// Those of its connection so far, if that is QUIC, on this machine, and not shared.
    pub fn packets(&self, on: ConnectionSeat) -> Option<(LineId, PacketCounts)> {
        let &connection = self.connections.get(&on.line).filter(|_| !on.timetable.is_shared())?;
        Some((on.line, lock(self.sockets).hub.packets(connection)?))
    }

    pub fn deafen(&mut self, on: ConnectionSeat) {
        self.connections.get(&on.line).inspect(|&&connection| lock(self.sockets).hub.deafen(connection));
    }

    /// Replaces `news`, and says whether more is waiting. It does not wait.
    pub fn read(&mut self, news: &mut Slot<News>) -> io::Result<bool> {
        let mut sockets = lock(self.sockets);
        sockets.read()?;
        sockets.take_news(news);
        self.all_read_at = sockets.all_read_at();
        Ok(sockets.hub.has_unread())
    }

    /// Sends what this seat's line holds, and all that has been sent on lines that are not shared.
    pub fn flush_line(&mut self, on: ConnectionSeat) {
        if on.timetable.is_shared()
            && let Some(&connection) = self.connections.get(&on.line)
            && let Some(line) = self.lines.get_mut(&connection).filter(|line| !line.outbox.is_empty())
        {
            lock(self.sockets).hub.send(connection, &line.outbox);
            line.outbox.clear();
        }
        self.flush_own_lines();
    }

    pub fn flush_own_lines(&mut self) {
        lock(self.sockets).flush();
    }

    pub fn flush(&mut self) {
        for connection in &self.shared {
            let line = self.lines.get_mut(connection).expect("a shared line is a line");
            if !line.outbox.is_empty() {
                lock(self.sockets).hub.send(*connection, &line.outbox);
                line.outbox.clear();
            }
        }
        lock(self.sockets).flush();
    }

    pub fn has_work(&self) -> bool {
        lock(self.sockets).hub.patience().is_zero()
    }
}

impl Drop for Switchboard<'_> {
    fn drop(&mut self) {
        self.lines
            .keys()
            .for_each(|&connection| lock(self.sockets).hub.close(connection, "the script is over"));
        lock(self.sockets).flush();
    }
}
