//! One thread of bots. It turns once a millisecond: reads what has come, does what is due, and sends.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{Down, Envelope, Time, envelopes};

use super::player::{Due, Player, sampling};
use super::role::Role;
use super::seating::Seating;
use super::switchboard::{Line, Switchboard};
use super::watch::{Scribe, Watch};
use super::wheel::{Slot, Wheel};
use super::{Clock, Performance};
use crate::record::BreachKind;

/// After the script: long enough to see its last ticks become final.
const LISTEN_AT_LEAST: Duration = Duration::from_secs(1);
const LISTEN_AT_MOST: Duration = Duration::from_secs(30);
/// A thread that is behind reads its sockets again after this many milliseconds of script.
const MOST_SLOTS_IN_A_TURN: usize = 4;

/// What a thread's players share, apart from their connections.
pub struct Backstage<'a> {
    pub performance: &'a Performance,
    pub end: Time,
    /// The chance that a player takes a sample in a tick.
    pub sampling: f32,
    pub watch: Watch,
    wheel: Wheel<(u32, Due)>,
    /// For building one packet at a time.
    pub packet: Vec<u8>,
}

impl Backstage<'_> {
    pub fn schedule(&mut self, at: Time, player: u32, due: Due, bytes: &[u8]) {
        self.wheel.push(at.0 / 1000, (player, due), bytes);
    }

    /// Has a copy of the packet that has been built come out of a player's link at each of `times`.
    pub fn carry(&mut self, times: impl Iterator<Item = Time>, player: u32, due: Due) {
        times.for_each(|at| self.wheel.push(at.0 / 1000, (player, due), &self.packet));
        self.packet.clear();
    }
}

pub struct Troupe<'a> {
    clock: Clock,
    /// In the order in which they act in each tick.
    players: Vec<Player>,
    /// The tick of the script, and the player, that come next.
    next_turn: (u64, usize),
    board: Switchboard<'a>,
    backstage: Backstage<'a>,
}

impl<'a> Troupe<'a> {
    pub fn new(
        performance: &'a Performance,
        cast: &[(Role, Seating)],
        scribe: Arc<Scribe>,
        clock: Clock,
    ) -> io::Result<Troupe<'a>> {
        let backstage = Backstage {
            performance,
            end: performance.start + performance.scenario.duration,
            sampling: sampling(&performance.scenario),
            watch: Watch::new(scribe),
            wheel: Wheel::new(clock.now().min(performance.start).0 / 1000),
            packet: Vec::new(),
        };
        let mut cast: Vec<_> = cast.iter().collect();
        cast.sort_by_key(|(role, _)| role.phase);
        let player =
            |(index, (role, seating)): (u32, &(Role, Seating))| Player::new(index, role, seating, &backstage);
        let players = (0..).zip(cast).map(player).collect();
        Ok(Troupe { clock, players, next_turn: (0, 0), board: Switchboard::new(performance)?, backstage })
    }

    pub fn perform(mut self) -> io::Result<()> {
        let mut slot = Slot::default();
        while !self.is_over() {
            self.read()?;
            let caught_up = self.do_what_is_due(&mut slot)?;
            self.board.flush();
            // Waking for each packet would cost us, and the gate that wakes us, more than reading it does.
            if caught_up && !self.board.has_work() {
                std::thread::sleep(Duration::from_micros(1000 - self.clock.now().0 % 1000));
            }
        }
        self.players.into_iter().for_each(|player| player.bow_out(&mut self.backstage.watch));
        self.backstage.watch.record().connections += self.board.most_lines as u32;
        Ok(())
    }

    fn is_over(&self) -> bool {
        let after = self.clock.now().since(self.backstage.end);
        after >= LISTEN_AT_MOST || (after >= LISTEN_AT_LEAST && self.players.iter().all(Player::is_settled))
    }

    fn read(&mut self) -> io::Result<()> {
        let Troupe { clock, players, board, backstage, .. } = self;
        backstage.watch.advance(clock.now());
        board.receive(clock.now(), |line, packet| match packet {
            Some(packet) => deal_out(clock.now(), line, packet, players, backstage),
            None => line.players().for_each(|(player, hookup)| {
                players[player as usize].lose(clock.now(), hookup, backstage);
            }),
        })
    }

    /// Says whether that was all.
    fn do_what_is_due(&mut self, slot: &mut Slot<(u32, Due)>) -> io::Result<bool> {
        let Troupe { clock, players, next_turn, board, backstage } = self;
        for _ in 0..MOST_SLOTS_IN_A_TURN {
            let now = clock.now();
            let Some(millisecond) = backstage.wheel.take(now.0 / 1000, slot) else { return Ok(true) };
            for ((player, due), bytes) in slot.iter() {
                players[player as usize].handle(now, due, bytes, board, backstage)?;
            }
            loop {
                let (tick, index) = *next_turn;
                let moment = players[index].moment(tick);
                if moment.0 / 1000 > millisecond {
                    break;
                }
                players[index].tick(clock.now(), moment, board, backstage)?;
                *next_turn = if index + 1 < players.len() { (tick, index + 1) } else { (tick + 1, 0) };
            }
        }
        Ok(false)
    }
}

/// Gives each player its messages. Those that stand together would have been one packet on a connection
/// of its own, and so share one fate on its link.
fn deal_out(now: Time, line: &Line, packet: &[u8], players: &mut [Player], backstage: &mut Backstage) {
    let (mut start, mut end) = (0, 0);
    let mut envelopes = envelopes(packet).peekable();
    while let Some(envelope) = envelopes.next() {
        let envelope = match envelope {
            Ok(envelope) => envelope,
            Err(error) => return backstage.watch.breach(BreachKind::Unreadable, now, || error.to_string()),
        };
        end += envelope.bytes.len();
        if matches!(envelopes.peek(), Some(Ok(next)) if next.seat == envelope.seat) {
            continue;
        }
        match line.player_at(envelope.seat) {
            Some(Some((player, hookup))) => {
                players[player as usize].overhear(now, hookup, &packet[start..end], backstage);
            }
            Some(None) => {}
            None => note_if_admitted(now, envelope, &backstage.watch),
        }
        start = end;
    }
}

/// Only a forger says hello from a seat that it was not given.
fn note_if_admitted(now: Time, envelope: Envelope, watch: &Watch) {
    if let Ok(Some(Down::Welcome(welcome))) = Down::decode(envelope) {
        watch.breach(BreachKind::ForgeryAdmitted, now, || format!("{welcome:?}"));
    }
}
