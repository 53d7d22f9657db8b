//! A group's share of the [relaying](crate::bots::relay): its mail, and the bots that leave it and come to it.

use std::io;
use std::ops::Range;
use std::time::Duration;

use quayside_wire::{INPUT_WINDOW, TICK, Terms, Time, Up, envelopes};
use serde::{Deserialize, Serialize};

use super::BotGroup;
use crate::bots::exchange::Exchange;
use crate::bots::player::{Due, Player};
use crate::bots::relay::{Errand, LEAD, Letter, Sequence};
use crate::bots::saved::Packer;
use crate::bots::sockets::Finding;
use crate::bots::switchboard::{ConnectionSeat, LineId};
use crate::bots::wheel::{Slot, Wheel};
use crate::record::MOST_BEHIND;

/// An errand is due at a whole millisecond, a group turns in every other one, and a stand-in takes a turn that is 2 ms late.
const PUNCTUAL_WITHIN: Duration = Duration::from_millis(5);

pub struct Mailroom<'a> {
    exchange: &'a Exchange,
    group: usize,
    mail: Slot<u32>,
    /// For other machines' bots, each with when it is due.
    errands: Wheel<(ConnectionSeat, Time, Errand)>,
    due: Slot<(ConnectionSeat, Time, Errand)>,
    packer: Packer,
    has_settled: bool,
}

/// All that a bot takes along besides itself.
#[derive(Serialize, Deserialize)]
struct Luggage {
    /// What is on its link, each with the millisecond in which it is due.
    under_way: Slot<(u64, Due)>,
    lines: Vec<(LineId, Sequence)>,
    terms: Vec<Terms>,
}

impl<'a> Mailroom<'a> {
    pub fn new(exchange: &'a Exchange, group: usize, now: Time) -> Mailroom<'a> {
        let (mail, due, has_settled) = Default::default();
        let packer = Packer::new();
        Mailroom { exchange, group, mail, errands: Wheel::new(now.0 / 1000), due, packer, has_settled }
    }

    /// For a group whose own bots have nothing to wait for. Says whether that is so of all, on every machine.
    pub fn settle(&mut self) -> bool {
        if !std::mem::replace(&mut self.has_settled, true) {
            self.exchange.note_settled();
        }
        self.exchange.is_over()
    }
}

impl BotGroup<'_> {
    pub(super) fn open_mail(&mut self, room: &mut Mailroom) -> io::Result<()> {
        let now = self.clock.now();
        room.exchange.serve(now)?;
        room.exchange.collect(room.group, &mut room.mail);
        for (player, letter) in room.mail.iter() {
            match postcard::take_from_bytes(letter).map_err(io::Error::other)? {
                (Letter::Errand { on, from, at, what }, packet) => {
                    self.board.relay.hear_from(player, from);
                    match what {
                        Errand::Dial => self.board.dial_for_another(now, on)?,
                        _ => room.errands.push(at.0.div_ceil(1000), (on, at, what), packet),
                    }
                }
                (Letter::News(tidings), packet) => match self.board.relay.find(player) {
                    None => self.board.relay.pass_on(tidings, packet),
                    Some(index) => {
                        let (player, group_state) =
                            (&mut self.players[index as usize], &mut self.group_state);
                        self.board.take_news(index, (tidings, packet), |it, packet| {
                            if let Finding::Packet { .. } = it.what {
                                group_state.watch.relay_delay(now.since(it.read_at + player.delay_down()));
                            }
                            player.take_news(it.on, it.read_at, it.what, packet, group_state);
                        });
                    }
                },
                (Letter::Bot { moves }, packed) => {
                    self.take_in(now, (player, moves), packed, &mut room.packer)?
                }
            }
        }
        self.run_errands(room);
        Ok(())
    }

    /// A packet that leaves late is timed as if it had not, so that counts against the venue. One that leaves with the turn in
    /// which it is due is in an input's window only if that was still open, as one is that the bot sends itself.
    fn run_errands(&mut self, Mailroom { errands, due, .. }: &mut Mailroom) {
        let now = self.clock.now();
        while errands.take(now.0 / 1000, due).is_some() {
            for ((on, at, what), packet) in due.iter() {
                if self.board.run_errand(on, what, packet) && what == Errand::Send {
                    self.group_state.watch.relay_delay(now.since(at));
                    if now > at + MOST_BEHIND {
                        tracing::warn!(on.line.player, late = ?now.since(at), "a packet was relayed so late that the run is void");
                    }
                    if now > at + TICK {
                        self.board.relay.tell(on, now, Finding::RelayedLate(at), &[]);
                    } else if now <= at + PUNCTUAL_WITHIN && self.closes_a_window(at..now, packet) {
                        self.board.relay.tell(on, now, Finding::RelayedPastWindow(at), packet);
                    }
                }
            }
        }
        self.board.flush_own_lines();
    }

    /// Of any input in the packet.
    fn closes_a_window(&self, span: Range<Time>, packet: &[u8]) -> bool {
        let Some(schedule) = self.group_state.watch.schedule() else { return false };
        let mut inputs = envelopes(packet).flatten().filter_map(Up::inputs).flat_map(|(_, inputs)| inputs);
        let last_closed = schedule.tick_at(span.end - INPUT_WINDOW);
        span.contains(&schedule.window_closes(last_closed)) && inputs.any(|it| it.tick == last_closed)
    }

    pub(super) fn send_mail(&mut self, room: &mut Mailroom) -> io::Result<()> {
        // A group that is short of time has few turns, and each bot that leaves it is a relief.
        while let Some(index) = self.leavers.pop() {
            self.send_away(index, room)?;
        }
        room.exchange.post(&mut self.board.relay.outbox);
        Ok(())
    }

    fn send_away(
        &mut self,
        index: usize,
        Mailroom { exchange, packer, .. }: &mut Mailroom,
    ) -> io::Result<()> {
        let BotGroup { clock, players, line, board, group_state, .. } = self;
        let (now, player) = (clock.now(), &mut players[index]);
        let Some(part) = player.destination(now, group_state).filter(|&part| exchange.take_pass(part)) else {
            return Ok(());
        };
        let (mut all, mut under_way) = (Slot::default(), Slot::default());
        group_state.wheel.revise_all(|millisecond, (whose, due), bytes| {
            if *whose as usize == index && !matches!(due, Due::Nothing) {
                all.push((millisecond, std::mem::replace(due, Due::Nothing)), bytes);
            }
        });
        for ((millisecond, due), bytes) in all.iter() {
            let time = Time(millisecond * 1000);
            match due {
                // It will not be there in time to send these.
                Due::Up(on, _) if time < now + LEAD && !player.is_stalled() => {
                    player.handle((now, now), Due::UpToRelay(on, time), bytes, board, group_state);
                }
                _ => under_way.push((millisecond, due), bytes),
            }
        }
        let lines = board.part_with(player.number());
        let luggage = Luggage { under_way, lines, terms: group_state.watch.terms().into() };
        board.relay.send_away(player.number(), part, packer.pack(&(&*player, luggage))?);
        player.move_out();
        line.remove(index);
        group_state.watch.record().handed_over += 1;
        Ok(())
    }

    fn take_in(
        &mut self,
        now: Time,
        (number, moves): (u32, u32),
        packed: &[u8],
        packer: &mut Packer,
    ) -> io::Result<()> {
        let BotGroup { players, line, board, group_state, .. } = self;
        let (mut player, Luggage { under_way, lines, terms }): (Player, _) = packer.unpack(packed)?;
        terms.into_iter().for_each(|terms| group_state.watch.hear_terms(terms));
        let index = line.add(player.moment(0), now);
        player.move_in(index as u32, group_state);
        board.relay.take_in(number, moves, index as u32);
        board.take_on(lines, index as u32);
        for ((millisecond, due), bytes) in under_way.iter() {
            let time = Time(millisecond * 1000);
            let (time, due) = match due {
                Due::Up(on, _) => player.way_up(on, time, group_state),
                Due::UpToRelay(on, at) => player.way_up(on, at, group_state),
                _ => (time, due),
            };
            group_state.schedule(time, index as u32, due, bytes);
        }
        match players.get_mut(index) {
            Some(place) => *place = player,
            None => players.push(player),
        }
        Ok(())
    }
}
