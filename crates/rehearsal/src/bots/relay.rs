//! On a fleet, every connection is made by the bots of its gate's machine, as no network between shared machines carries one
//! for each player. A bot has its connections to other gates *relayed*, and moves to the machine of any that becomes its own.
//! See `journal/bots-that-follow.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{INPUT_WINDOW, Time};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::exchange::Outbox;
use super::sockets::Finding;
use super::switchboard::{ConnectionSeat, LineId};

/// A packet for a relay leaves up to this long before its link would deliver it, and waits there for its time. So a stall of the
/// bot's machine does not hold up what a real player would have had on the way already.
pub const LEAD: Duration = INPUT_WINDOW;

/// Some bytes follow each.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Letter {
    /// For a connection's machine, to be done `at` that time.
    Errand { on: ConnectionSeat, from: Abode, at: Time, what: Errand },
    /// For a bot: what was read from one of its connections, and when. Each connection's are numbered from 0.
    News(Tidings),
    /// A bot, packed.
    Bot { moves: u32 },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Errand {
    Dial,
    Send,
    HangUp,
    Abandon,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tidings {
    pub on: ConnectionSeat,
    nth: u32,
    pub read_at: Time,
    pub what: Finding,
}

/// Puts one connection's news back in order. When a bot moves, the first that is sent to its new machine overtakes the
/// last that was sent to its old one, and a frame may need the one before.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sequence {
    next: u32,
    early: BTreeMap<u32, (Tidings, Vec<u8>)>,
    /// When the last packet that a relay was given for it is due.
    pub last_errand: Time,
}

impl Sequence {
    /// Gives `hear` all that is now in order.
    pub fn take(&mut self, tidings: Tidings, packet: &[u8], mut hear: impl FnMut(Tidings, &[u8])) {
        if tidings.nth != self.next {
            self.early.insert(tidings.nth, (tidings, packet.into()));
            return;
        }
        hear(tidings, packet);
        self.next += 1;
        while let Some((tidings, packet)) = self.early.remove(&self.next) {
            hear(tidings, &packet);
            self.next += 1;
        }
    }
}

/// Where a bot is played after so many moves.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Abode {
    moves: u32,
    part: u16,
}

/// One group's letters, and what it knows of where bots are.
#[derive(Debug, Default)]
pub struct Relay {
    pub part: u16,
    /// By player, with their place in the group if they are here. News that follows these finds its bot, as each
    /// is later than the last, and a bot is ahead of the news on every trunk.
    abodes: FxHashMap<u32, (Abode, Option<u32>)>,
    /// How much news each connection of this group has had.
    told: FxHashMap<LineId, u32>,
    pub outbox: Outbox,
    letter: Vec<u8>,
}

impl Relay {
    pub fn new(part: u16) -> Relay {
        Relay { part, ..Relay::default() }
    }

    /// Their place in the group, if they are here.
    pub fn find(&self, player: u32) -> Option<u32> {
        self.abodes.get(&player)?.1
    }

    pub fn take_in(&mut self, player: u32, moves: u32, index: u32) {
        self.abodes.insert(player, (Abode { moves, part: self.part }, Some(index)));
    }

    pub fn send_away(&mut self, player: u32, part: u16, packed: &[u8]) {
        let moves = self.abodes[&player].0.moves + 1;
        self.abodes.insert(player, (Abode { moves, part }, None));
        self.post(part, player, Letter::Bot { moves }, packed);
    }

    pub fn hear_from(&mut self, player: u32, abode: Abode) {
        let known = &mut self.abodes.entry(player).or_insert((abode, None)).0;
        if known.moves < abode.moves {
            *known = abode;
        }
    }

    /// For a bot that is here.
    pub fn ask(&mut self, on: ConnectionSeat, at: Time, what: Errand, packet: &[u8]) {
        let LineId { player, .. } = on.line;
        self.post(on.gate, player, Letter::Errand { on, from: self.abodes[&player].0, at, what }, packet);
    }

    /// For a connection of this group.
    pub fn tell(&mut self, on: ConnectionSeat, read_at: Time, what: Finding, packet: &[u8]) {
        let told = self.told.entry(on.line).or_default();
        let nth = std::mem::replace(told, *told + 1);
        self.pass_on(Tidings { on, nth, read_at, what }, packet);
    }

    /// For a bot that has been here, or been heard from.
    pub fn pass_on(&mut self, tidings: Tidings, packet: &[u8]) {
        let LineId { player, .. } = tidings.on.line;
        self.post(self.abodes[&player].0.part, player, Letter::News(tidings), packet);
    }

    /// Whether all news of this group's connection has reached its bot.
    pub fn has_delivered(&self, line: LineId, heard: &Sequence) -> bool {
        self.told.get(&line).copied().unwrap_or(0) == heard.next
    }

    fn post(&mut self, part: u16, player: u32, letter: Letter, bytes: &[u8]) {
        self.letter.clear();
        postcard::to_io(&letter, &mut self.letter)
            .expect("memory takes every write")
            .extend_from_slice(bytes);
        self.outbox.push((part, player), &self.letter);
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::Seat;

    use super::*;
    use crate::bots::timetable::Timetable;

    /// Each machine's letters for another are in order, and that is all.
    #[test]
    fn a_bot_hears_all_news_once_and_in_order_however_it_moves_meanwhile() {
        let line = LineId { player: 7, nth: 1 };
        let on =
            ConnectionSeat { line, seat: Seat(0), gate: 0, timetable: Timetable::NONE, is_at_gate: true };
        for seed in 0..200 {
            let (mut rng, mut relays) = (fastrand::Rng::with_seed(seed), [0, 1, 2, 3].map(Relay::new));
            let mut trunks: [[std::collections::VecDeque<Vec<u8>>; 4]; 4] = Default::default();
            let (mut sequence, mut told, mut heard) = (Sequence::default(), 0, Vec::new());
            relays[0].take_in(7, 0, 0);
            for step in 0..20_000 {
                let (here, there) = (rng.usize(..4), rng.usize(..4));
                let relay = &mut relays[here];
                match rng.u8(..8) {
                    0 if step < 2_000 && here == 0 => {
                        relay.tell(on, Time(told), Finding::Opened, &[]);
                        told += 1;
                    }
                    1 if step < 2_000 && relay.find(7).is_some() => relay.ask(on, Time(0), Errand::Send, &[]),
                    2 if step < 2_000 && relay.find(7).is_some() && there != here => {
                        relay.send_away(7, there as u16, &[]);
                    }
                    _ => match trunks[there][here].pop_front().map(|it| postcard::from_bytes(&it).unwrap()) {
                        Some(Letter::Bot { moves }) => relay.take_in(7, moves, 0),
                        Some(Letter::Errand { from, .. }) => relay.hear_from(7, from),
                        Some(Letter::News(it)) if relay.find(7).is_none() => relay.pass_on(it, &[]),
                        Some(Letter::News(it)) => sequence.take(it, &[], |it, _| heard.push(it.read_at.0)),
                        None => {}
                    },
                }
                for ((to, _), letter) in std::mem::take(&mut relay.outbox).iter() {
                    trunks[here][usize::from(to)].push_back(letter.into());
                }
            }
            assert_eq!(heard, Vec::from_iter(0..told), "seed {seed}");
        }
    }
}
