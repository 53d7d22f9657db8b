//! One group's connections, and who sits where on each.

use std::io;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use quayside_client::transport::{ConnectionId, PacketCounts, Transport};
use quayside_wire::{MAX_BATCH, MAX_DATAGRAM, Seat, Time};
use rustc_hash::FxHashMap;

use super::Performance;
use super::prefetch::prefetch_line;
use super::sockets::{News, Sockets};
use super::timetable::Timetable;
use super::wheel::Slot;
use crate::record::BotKind;

/// A shared connection that has been silent for this long gets no new players: its gate may be dead.
const SUSPECT_AFTER: Duration = Duration::from_millis(500);

/// A seat on a connection. Neither is ever used again, so one that is over does nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionSeat {
    pub connection: ConnectionId,
    pub seat: Seat,
    /// By its place in the list of gates.
    pub gate: u16,
    pub timetable: Timetable,
}

#[derive(Debug)]
pub struct Line {
    connection: ConnectionId,
    gate: usize,
    shared: bool,
    timetable: Timetable,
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
        ConnectionSeat {
            connection: self.connection,
            seat,
            gate: self.gate as u16,
            timetable: self.timetable,
        }
    }

    pub fn players(&self) -> impl Iterator<Item = (u32, ConnectionSeat)> {
        (0..self.seats.len()).filter_map(|seat| self.player_at(Seat(seat as u16))?)
    }
}

pub struct Switchboard<'a> {
    performance: &'a Performance,
    sockets: &'a Mutex<Sockets>,
    lines: FxHashMap<ConnectionId, Line>,
    /// The shared lines, oldest first.
    shared: Vec<ConnectionId>,
    pub most_lines: usize,
}

/// Another thread can read the sockets only while they are not locked, so nothing else is done meanwhile.
fn lock(sockets: &Mutex<Sockets>) -> MutexGuard<'_, Sockets> {
    sockets.lock().expect("no bot has panicked")
}

impl<'a> Switchboard<'a> {
    pub fn new(performance: &'a Performance, sockets: &'a Mutex<Sockets>) -> Switchboard<'a> {
        Switchboard { performance, sockets, lines: FxHashMap::default(), shared: Vec::new(), most_lines: 0 }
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
        self.lines.remove(&connection);
        self.shared.retain(|&other| other != connection);
    }

    /// Also says whether the connection is open already.
    pub fn connect(
        &mut self,
        now: Time,
        player: u32,
        gate: usize,
        alone: bool,
    ) -> io::Result<(ConnectionSeat, bool)> {
        let room = self.performance.sharing_to(gate);
        let shared = !alone && room > 1;
        let has_room = |line: &Line| {
            let serves = line.gate == gate && now.since(line.heard) < SUSPECT_AFTER;
            shared && serves && line.seated < room && line.seats.len() < usize::from(u16::MAX)
        };
        let connection = match self.shared.iter().rfind(|connection| has_room(&self.lines[connection])) {
            Some(&connection) => connection,
            None => self.dial(now, gate, shared)?,
        };
        let line = self.lines.get_mut(&connection).expect("it was just found or dialled");
        line.seats.push(Some(player));
        line.seated += 1;
        lock(self.sockets).hub.admit(connection, line.seated.into());
        let seat = Seat(line.seats.len() as u16 - 1);
        Ok((line.connection_seat(seat), line.is_open))
    }

    fn dial(&mut self, now: Time, gate: usize, shared: bool) -> io::Result<ConnectionId> {
        let connection = lock(self.sockets)
            .hub
            .dial(&self.performance.gates[gate], self.performance.transport_to(gate))?;
        let (players, turn_ms) = (self.performance.sharing_to(gate), self.performance.turn_ms(BotKind::Lean));
        let jitters = self.performance.scenario.crowds.iter().map(|crowd| crowd.link.jitter);
        let jitter = jitters.min().unwrap_or_default();
        let timetable = if shared {
            Timetable::shared(players, jitter, self.shared.len(), turn_ms)
        } else {
            Timetable::NONE
        };
        let line = Line {
            connection,
            gate,
            shared,
            timetable,
            is_open: false,
            seats: Vec::new(),
            seated: 0,
            heard: now,
            outbox: Vec::new(),
        };
        self.lines.insert(connection, line);
        self.shared.extend(shared.then_some(connection));
        self.most_lines = self.most_lines.max(self.lines.len());
        Ok(connection)
    }

    /// Says whether it will go with the next flush.
    pub fn send(&mut self, connection_seat: ConnectionSeat, packet: &[u8]) -> bool {
        let most = if connection_seat.connection.transport() == Transport::WebSocket {
            MAX_BATCH
        } else {
            MAX_DATAGRAM
        };
        let Some(line) = self.lines.get_mut(&connection_seat.connection) else { return false };
        // A line that is not shared ends with its one seat.
        if line.shared && line.seats[usize::from(connection_seat.seat.0)].is_none() {
            return false;
        }
        if !line.shared {
            lock(self.sockets).hub.send(line.connection, packet);
            return true;
        }
        if line.outbox.len() + packet.len() > most {
            lock(self.sockets).hub.send(line.connection, &line.outbox);
            line.outbox.clear();
        }
        line.outbox.extend_from_slice(packet);
        true
    }

    /// `bye` frees the seat, if others go on using its connection.
    pub fn hang_up(&mut self, connection_seat: ConnectionSeat, bye: &[u8]) {
        if self.lines.get(&connection_seat.connection).is_some_and(|line| line.seated > 1) {
            self.send(connection_seat, bye);
        }
        let Some(line) = self.lines.get_mut(&connection_seat.connection) else { return };
        line.seated -= u16::from(line.seats[usize::from(connection_seat.seat.0)].take().is_some());
        if line.seated == 0 {
            lock(self.sockets).hub.close(connection_seat.connection, "goodbye");
            self.forget(connection_seat.connection);
        }
    }

    /// Says nothing to the gate, then or later.
    pub fn abandon(&mut self, connection_seat: ConnectionSeat) {
        let Some(line) = self.lines.get_mut(&connection_seat.connection) else { return };
        line.seated -= u16::from(line.seats[usize::from(connection_seat.seat.0)].take().is_some());
        if line.seated == 0 {
            lock(self.sockets).hub.abandon(connection_seat.connection);
            self.forget(connection_seat.connection);
        }
    }

    /// Those of its connection so far, if that is QUIC and not shared.
    pub fn packets(
        &self,
        ConnectionSeat { connection, .. }: ConnectionSeat,
    ) -> Option<(ConnectionId, PacketCounts)> {
        self.lines.get(&connection).filter(|line| !line.shared)?;
        Some((connection, lock(self.sockets).hub.packets(connection)?))
    }

    pub fn deafen(&mut self, connection_seat: ConnectionSeat) {
        lock(self.sockets).hub.deafen(connection_seat.connection);
    }

    /// Replaces `news`, and says whether more is waiting. It does not wait.
    pub fn read(&mut self, news: &mut Slot<News>) -> io::Result<bool> {
        let mut sockets = lock(self.sockets);
        sockets.read()?;
        sockets.take_news(news);
        Ok(sockets.hub.has_unread())
    }

    /// Sends what this line holds, and all that has been sent on lines that are not shared.
    pub fn flush_line(&mut self, connection: ConnectionId) {
        if let Some(line) = self.lines.get_mut(&connection).filter(|line| !line.outbox.is_empty()) {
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
