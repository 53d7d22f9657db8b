//! One thread of bots. It turns every millisecond or two: reads what has come, does what is due, and sends.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use quayside_client::transport::{ConnectionId, Event};
use quayside_wire::{Down, Envelope, Time, envelopes};

use super::player::{Due, Player, moment, sampling};
use super::prefetch::{prefetch, prefetch_ahead};
use super::role::Role;
use super::switchboard::{ConnectionSeat, Line, Switchboard};
use super::watch::{RecordWriter, Watch};
use super::wheel::{Slot, Wheel};
use super::{Clock, Performance};
use crate::record::BreachKind;

/// After the script: long enough to see its last ticks become final.
const LISTEN_AT_LEAST: Duration = Duration::from_secs(1);
const LISTEN_AT_MOST: Duration = Duration::from_secs(30);
/// A thread that is behind reads its sockets again after this many milliseconds of script.
const MOST_SCRIPT_IN_A_TURN: u64 = 8;
/// And goes back to its script after this much reading, so that players are not taken for silent.
const MOST_READING_IN_A_TURN: Duration = Duration::from_millis(30);

/// What a thread's players share, apart from their connections.
pub struct ThreadState<'a> {
    pub performance: &'a Performance,
    pub end: Time,
    /// The chance that a player takes a sample in a tick.
    pub sampling: f32,
    pub watch: Watch,
    wheel: Wheel<(u32, Due)>,
    /// For building one packet at a time.
    pub packet: Vec<u8>,
}

impl ThreadState<'_> {
    pub fn schedule(&mut self, at: Time, player: u32, due: Due, bytes: &[u8]) {
        self.wheel.push(at.0 / 1000, (player, due), bytes);
    }

    /// Has a copy of the packet that has been built come out of a player's link at each of `times`.
    pub fn carry(&mut self, times: impl Iterator<Item = Time>, player: u32, due: Due) {
        times.for_each(|at| self.wheel.push(at.0 / 1000, (player, due), &self.packet));
        self.packet.clear();
    }
}

pub struct BotThread<'a> {
    clock: Clock,
    /// In the order in which they act in each tick.
    players: Vec<Player>,
    /// Theirs again, where they can be read without fetching a player.
    first_moments: Vec<Time>,
    next_turn: Turn,
    runs: Vec<Run>,
    /// The packets of a slot that go onto a socket, by their place in it.
    outgoing: Vec<(ConnectionId, usize)>,
    /// The rest, after how many turns their player's comes.
    incoming: Vec<(u32, u32)>,
    turns: Vec<Turn>,
    board: Switchboard<'a>,
    thread_state: ThreadState<'a>,
}

impl<'a> BotThread<'a> {
    pub fn new(
        performance: &'a Performance,
        roles: &[Role],
        record_writer: Arc<RecordWriter>,
        clock: Clock,
    ) -> io::Result<BotThread<'a>> {
        let thread_state = ThreadState {
            performance,
            end: performance.start + performance.scenario.duration,
            sampling: sampling(&performance.scenario),
            watch: Watch::new(record_writer),
            wheel: Wheel::new(clock.now().min(performance.start).0 / 1000),
            packet: Vec::new(),
        };
        let mut roles: Vec<_> = roles.iter().collect();
        roles.sort_by_key(|role| role.phase);
        let player = |(index, role): (u32, &Role)| Player::new(index, role, &thread_state);
        let players: Vec<_> = (0..).zip(roles).map(player).collect();
        let first_moments = players.iter().map(|player| player.moment(0)).collect();
        Ok(BotThread {
            clock,
            players,
            first_moments,
            next_turn: (0, 0),
            runs: Vec::new(),
            outgoing: Vec::new(),
            incoming: Vec::new(),
            turns: Vec::new(),
            board: Switchboard::new(performance)?,
            thread_state,
        })
    }

    pub fn perform(mut self) -> io::Result<()> {
        let (mut slot, turn) = (Slot::default(), u64::from(self.thread_state.performance.turn_ms()) * 1000);
        while !self.is_over() {
            let began = self.clock.now();
            self.read_all()?;
            if !self.board.has_unread() {
                self.thread_state.watch.all_read_at = began;
            }
            let caught_up = self.do_what_is_due(&mut slot)?;
            self.board.flush();
            // Waking for each packet would cost us, and the gate that wakes us, more than reading it does.
            if caught_up && !self.board.has_work() {
                std::thread::sleep(Duration::from_micros(turn - self.clock.now().0 % turn));
            }
        }
        let now = self.clock.now();
        self.players.into_iter().for_each(|player| player.bow_out(now, &mut self.thread_state.watch));
        self.thread_state.watch.record().connections += self.board.most_lines as u32;
        Ok(())
    }

    fn is_over(&self) -> bool {
        let after = self.clock.now().since(self.thread_state.end);
        after >= LISTEN_AT_MOST || (after >= LISTEN_AT_LEAST && self.players.iter().all(Player::is_settled))
    }

    /// Reading comes first. What waits in a socket is counted against the venue, and a script that waits against the bots.
    fn read_all(&mut self) -> io::Result<()> {
        let until = self.clock.now() + MOST_READING_IN_A_TURN;
        self.read()?;
        while self.board.has_unread() && self.clock.now() < until {
            self.read()?;
        }
        Ok(())
    }

    fn read(&mut self) -> io::Result<()> {
        let BotThread { clock, players, board, thread_state, runs, .. } = self;
        thread_state.watch.advance(clock.now());
        board.receive(clock.now(), |line, event| {
            let now = clock.now();
            let Event::Message(packet, arrived) = event else {
                let tell = if let Event::Opened = event { Player::shake_hands } else { Player::lose };
                return line
                    .players()
                    .for_each(|(index, on)| tell(&mut players[index as usize], now, on, thread_state));
            };
            let arrived = clock.at(arrived);
            find_runs(now, line, packet, &thread_state.watch, runs);
            for (nth, (index, connection_seat, bytes)) in runs.iter().cloned().enumerate() {
                let hearer = |nth: usize| Some(&players[runs.get(nth)?.0 as usize]);
                prefetch_ahead::<2>(
                    nth,
                    hearer,
                    Player::prefetch_for_receiving,
                    Player::prefetch_for_traffic,
                );
                players[index as usize].receive_from_socket(
                    (now, arrived),
                    connection_seat,
                    &packet[bytes],
                    thread_state,
                );
            }
        })
    }

    /// Says whether that was all. The links keep their time even if the script cannot: answers that waited
    /// for it would have players repeat all their inputs, and put the thread further behind.
    fn do_what_is_due(&mut self, slot: &mut Slot<(u32, Due)>) -> io::Result<bool> {
        let present = self.clock.now().0 / 1000;
        let (tick, index) = self.next_turn;
        let last = moment(self.first_moments[index], tick).0 / 1000 + MOST_SCRIPT_IN_A_TURN;
        while let Some(millisecond) = self.thread_state.wheel.take(present, slot) {
            slot.prefetch();
            self.send(slot);
            self.take_turns_through(millisecond.min(last));
            self.play(slot, Time(millisecond * 1000 + 500))?;
        }
        Ok(present <= last)
    }

    /// Each player hears what is `due_at` this time just before its turn, when it is in the cache anyway.
    fn play(&mut self, slot: &Slot<(u32, Due)>, due_at: Time) -> io::Result<()> {
        let BotThread { clock, players, board, thread_state, turns, incoming, .. } = self;
        let (first, all) = (turns.first().map_or(0, |&(_, index)| index), players.len());
        let place_in_line = |index: usize| if index < first { index + all - first } else { index - first };
        incoming.clear();
        let heard = slot.iter().enumerate().filter(|(_, ((_, due), _))| !matches!(due, Due::Up(_)));
        incoming
            .extend(heard.map(|(nth, ((index, _), _))| (place_in_line(index as usize) as u32, nth as u32)));
        incoming.sort_unstable();

        // A millisecond's work takes a fraction of one, so the clock is read once.
        let now = clock.now();
        let mut incoming =
            incoming.iter().map(|&(place, nth)| (place as usize, slot.get(nth as usize))).peekable();
        for (nth, &(tick, index)) in turns.iter().enumerate() {
            prefetch_ahead::<2>(
                nth,
                |nth| Some(&players[turns.get(nth)?.1]),
                prefetch,
                Player::prefetch_for_tick,
            );
            let player = &mut players[index];
            while let Some((_, ((_, due), bytes))) = incoming.next_if(|&(place, _)| place == nth) {
                player.handle((now, now.min(due_at)), due, bytes, board, thread_state);
            }
            player.tick(now, player.moment(tick), board, thread_state)?;
        }
        for (_, ((index, due), bytes)) in incoming {
            players[index as usize].handle((now, now.min(due_at)), due, bytes, board, thread_state);
        }
        Ok(())
    }

    /// An input is timed from when it is handled, so only its own packet comes between that and the socket.
    fn send(&mut self, slot: &Slot<(u32, Due)>) {
        let BotThread { clock, players, board, thread_state, outgoing, .. } = self;
        outgoing.clear();
        for (nth, ((_, due), _)) in slot.iter().enumerate() {
            if let Due::Up(connection_seat) = due {
                outgoing.push((connection_seat.connection, nth));
            }
        }
        outgoing.sort_unstable();
        let mut sent = 0;
        for packet in outgoing.chunk_by(|a, b| a.0 == b.0) {
            let now = clock.now();
            for ((index, due), bytes) in packet.iter().map(|&(_, nth)| slot.get(nth)) {
                // Each of these takes far less time than a read of main memory, so prefetch several ahead.
                let sender = |nth: usize| Some(&players[slot.get(outgoing.get(nth)?.1).0.0 as usize]);
                prefetch_ahead::<6>(
                    sent,
                    sender,
                    Player::prefetch_for_transmitting,
                    Player::prefetch_for_sending,
                );
                players[index as usize].handle((now, now), due, bytes, board, thread_state);
                sent += 1;
            }
            board.flush_line(packet[0].0);
        }
    }

    /// Takes the turns that are due by the end of this millisecond.
    fn take_turns_through(&mut self, millisecond: u64) {
        self.turns.clear();
        while let (tick, index) = self.next_turn
            && moment(self.first_moments[index], tick).0 / 1000 <= millisecond
        {
            self.turns.push((tick, index));
            self.next_turn = if index + 1 < self.players.len() { (tick, index + 1) } else { (tick + 1, 0) };
        }
    }
}

/// A tick of the script, and the player whose turn it is.
type Turn = (u64, usize);

/// The messages for one player that stand together in a packet. They would have been one packet on a
/// connection of its own, and so share one fate on its link.
type Run = (u32, ConnectionSeat, Range<usize>);

fn find_runs(now: Time, line: &Line, packet: &[u8], watch: &Watch, runs: &mut Vec<Run>) {
    runs.clear();
    let mut end = 0;
    for envelope in envelopes(packet) {
        let envelope = match envelope {
            Ok(envelope) => envelope,
            Err(error) => return watch.breach(BreachKind::Unreadable, now, || error.to_string()),
        };
        let start = end;
        end += envelope.bytes.len();
        match (line.player_at(envelope.seat), runs.last_mut()) {
            (Some(Some((player, _))), Some((last, _, bytes))) if (*last, bytes.end) == (player, start) => {
                bytes.end = end
            }
            (Some(Some((player, connection_seat))), _) => runs.push((player, connection_seat, start..end)),
            (Some(None), _) => {}
            (None, _) => note_if_admitted(now, envelope, watch),
        }
    }
}

/// Only a forger says hello from a seat that it was not given.
fn note_if_admitted(now: Time, envelope: Envelope, watch: &Watch) {
    if let Ok(Some(Down::Welcome(welcome))) = Down::decode(envelope) {
        watch.breach(BreachKind::ForgeryAdmitted, now, || format!("{welcome:?}"));
    }
}
