//! The whole crowd, for one player. It encodes nothing: it chooses which shared bytes fill the rest of each packet.
//!
//! The order is: what was lost, deltas, a key for a slice that the player lacks, and the fine layer around them. A newcomer
//! is sent no deltas for the slices that they lack, and that is what pays for their keys.

use std::collections::VecDeque;

use quayside_wire::{CrowdWriter, FarView, Fragment, Holdings, PieceKind, Receipt, SLICES};
use quayside_world::Tick;

use crate::gate::view::PieceRing;

const ALL: u32 = (1 << SLICES) - 1;
/// Slices are taken on while their deltas would use less than this share of the room.
const FULLEST: f32 = 0.97;
/// A key costs what seven deltas do, so a slice is given up only when its delta has waited this many ticks, or the second
/// number if there is no room to catch up in.
const LONGEST_WAIT: u64 = 75;
const LONGEST_HOPELESS_WAIT: u64 = 20;
/// For this many ticks after the end of a key, the player is not expected to say that they hold it.
const KEY_GRACE: u64 = 3 * SLICES;
/// A message is taken for lost once the player has one that is this much later.
const OVERTAKEN_BY: u16 = 2;
/// A player who is this many messages behind has no time to ask twice. What they have lost is sent at once, and once more
/// so many messages later, which outlasts a burst of loss.
const FAR_IN_MESSAGES: u16 = 7;
const SECOND_COPY_AFTER: u16 = 4;
/// About two seconds' worth. Older ones are taken to have arrived, and if they have not, the player's holdings will say so.
const MOST_IN_FLIGHT: usize = 128;
/// In tiles, of 2.5 m.
const WIDEST_FINE: u8 = 16;

#[derive(Clone, Copy, Debug)]
struct Span {
    tick: Tick,
    kind: PieceKind,
    from: u16,
    to: u16,
    /// Of the message that it went in.
    serial: u16,
}

#[derive(Debug, Default)]
pub struct CrowdSender {
    /// By slice: whether the player is sent its deltas, and the last showing that they have been sent or hold.
    follows: u32,
    shown: [Tick; SLICES as usize],
    /// The first tick whose delta has not been considered.
    cursor: Tick,
    delta: Option<Span>,
    key: Option<Span>,
    /// The slices that have lately been sent a key, and when the last one ended.
    keyed: (u32, Tick),
    repairs: VecDeque<Span>,
    /// Each with the serial of the message that it is due in.
    second_copies: VecDeque<Span>,
    in_flight: VecDeque<Span>,
    /// In bytes a tick.
    mean_room: f32,
    frames: u8,
    next_fine: Tick,
    fine_radius: u8,
}

impl CrowdSender {
    /// A player who comes from another gate goes on from what they hold.
    pub fn new(holdings: Option<Holdings>, pieces: &PieceRing) -> CrowdSender {
        let mut sender =
            CrowdSender { cursor: pieces.newest().next(), fine_radius: 2, ..CrowdSender::default() };
        for tick in holdings
            .into_iter()
            .flat_map(Holdings::ticks)
            .filter(|tick| *tick + SLICES + LONGEST_WAIT > pieces.newest())
        {
            sender.follow(tick);
            sender.cursor = sender.cursor.min(tick + SLICES);
        }
        sender
    }

    pub fn hear_holdings(&mut self, holdings: Holdings, pieces: &PieceRing) {
        let mut held = 0;
        for tick in holdings.ticks() {
            let slice = FarView::slice_of_tick(tick);
            held |= 1 << slice;
            // What the gate before had sent may arrive after this one has begun.
            self.shown[slice] = self.shown[slice].max(tick);
        }
        if pieces.newest() > self.keyed.1 + KEY_GRACE && self.key.is_none() {
            self.keyed.0 = 0;
        }
        self.follows &= held | self.keyed.0;
    }

    /// `next_serial` is that of the next message.
    pub fn hear_receipt(&mut self, receipt: Receipt, next_serial: u16) {
        let is_far = next_serial.wrapping_sub(receipt.serial) > FAR_IN_MESSAGES;
        let age = |span: &Span| receipt.serial.wrapping_sub(span.serial) as i16;
        while let Some(span) = self.in_flight.pop_front_if(|span| age(span) >= OVERTAKEN_BY as i16) {
            let is_lost = receipt.heard.checked_shr(age(&span) as u32).is_some_and(|heard| heard & 1 == 0);
            if is_lost && self.repairs.len() + self.second_copies.len() < MOST_IN_FLIGHT {
                self.repairs.push_back(span);
                let second = Span { serial: next_serial.wrapping_add(SECOND_COPY_AFTER), ..span };
                self.second_copies.extend((is_far && span.kind == PieceKind::Delta).then_some(second));
            }
        }
    }

    /// Notes that a frame has left this many bytes for each of the ticks that it covers.
    pub fn note_room(&mut self, bytes_a_tick: usize) {
        self.frames = self.frames.saturating_add(1).min(45);
        self.mean_room += (bytes_a_tick as f32 - self.mean_room) / f32::from(self.frames);
    }

    /// Fills the message with this `serial`. Returns whether nothing is left to send, but for the fine layer.
    pub fn fill(&mut self, pieces: &PieceRing, serial: u16, writer: &mut CrowdWriter) -> bool {
        self.shed(pieces);
        while let Some(span) =
            self.second_copies.pop_front_if(|span| serial.wrapping_sub(span.serial) as i16 >= 0)
        {
            self.repairs.push_back(span);
        }
        while let Some(span) = self.repairs.pop_front() {
            if let Some(rest) = self.write(span, pieces, serial, writer) {
                self.repairs.push_front(rest);
                return false;
            }
        }
        while let Some(span) = self.delta.take().or_else(|| self.next_delta(pieces)) {
            self.delta = self.write(span, pieces, serial, writer);
            if self.delta.is_some() {
                return false;
            }
        }
        while let Some(span) = self.key.take().or_else(|| self.next_key(pieces)) {
            (self.key, self.keyed.1) = (self.write(span, pieces, serial, writer), pieces.newest());
            if self.key.is_some() {
                return false;
            }
        }
        true
    }

    fn follow(&mut self, tick: Tick) {
        let slice = FarView::slice_of_tick(tick);
        (self.follows, self.shown[slice]) = (self.follows | 1 << slice, tick);
    }

    fn give_up(&mut self, tick: Tick) {
        self.follows &= !(1 << FarView::slice_of_tick(tick));
    }

    /// The share of the room that the deltas of so many slices take.
    fn load(&self, slices: u32, pieces: &PieceRing) -> f32 {
        pieces.mean_delta() * slices as f32 / SLICES as f32 / self.mean_room.max(1.0)
    }

    /// A line that is too thin gets fewer slices, not later ones.
    fn shed(&mut self, pieces: &PieceRing) {
        self.cursor = self.cursor.max(pieces.newest() - (LONGEST_WAIT + SLICES));
        loop {
            let is_hopeless = || self.load(self.follows.count_ones(), pieces) > 1.0;
            match pieces.newest().since(self.cursor) {
                waited if waited > LONGEST_WAIT || (waited > LONGEST_HOPELESS_WAIT && is_hopeless()) => {
                    if self.shown[FarView::slice_of_tick(self.cursor)] < self.cursor {
                        self.give_up(self.cursor);
                    }
                    self.cursor = self.cursor.next();
                }
                _ => return,
            }
        }
    }

    fn next_delta(&mut self, pieces: &PieceRing) -> Option<Span> {
        while self.cursor <= pieces.newest() {
            let (tick, slice) = (self.cursor, FarView::slice_of_tick(self.cursor));
            self.cursor = tick.next();
            match pieces.get(tick).filter(|_| self.follows >> slice & 1 == 1 && self.shown[slice] < tick) {
                Some(made) if made.base == Some(self.shown[slice]) => {
                    self.shown[slice] = tick;
                    return Some(Span {
                        tick,
                        kind: PieceKind::Delta,
                        from: 0,
                        to: made.delta.len() as u16,
                        serial: 0,
                    });
                }
                Some(_) => self.give_up(tick),
                None => {}
            }
        }
        None
    }

    fn next_key(&mut self, pieces: &PieceRing) -> Option<Span> {
        if self.follows == ALL || self.load(self.follows.count_ones() + 1, pieces) > FULLEST {
            return None;
        }
        let newest_first = (pieces.newest() - (SLICES - 1)).through(pieces.newest()).rev();
        let mut lacking = newest_first.filter(|&tick| self.follows >> FarView::slice_of_tick(tick) & 1 == 0);
        let made = lacking.find_map(|tick| pieces.get(tick))?;
        self.follow(made.tick);
        self.keyed.0 |= 1 << FarView::slice_of_tick(made.tick);
        Some(Span { tick: made.tick, kind: PieceKind::Key, from: 0, to: made.key.len() as u16, serial: 0 })
    }

    /// Returns what of it did not fit.
    fn write(
        &mut self,
        span: Span,
        pieces: &PieceRing,
        serial: u16,
        writer: &mut CrowdWriter,
    ) -> Option<Span> {
        let Span { tick, kind, from, .. } = span;
        let Some(made) = pieces.get(tick) else {
            self.give_up(tick);
            return None;
        };
        let piece = if kind == PieceKind::Key { &made.key } else { &made.delta };
        let to = span.to.min(from.saturating_add(writer.room() as u16));
        if to > from {
            let (bytes, is_last) = (&piece[from.into()..to.into()], usize::from(to) == piece.len());
            writer.fragment(Fragment { tick, kind, offset: from, is_last, bytes });
            if self.in_flight.len() == MOST_IN_FLIGHT {
                self.in_flight.pop_front();
            }
            self.in_flight.push_back(Span { to, serial, ..span });
        }
        (to < span.to).then_some(Span { from: to, ..span })
    }

    /// Sends the widest disc that fits, of the next tick that has had none.
    pub fn add_fine(&mut self, pieces: &PieceRing, at: [u32; 2], writer: &mut CrowdWriter) {
        self.next_fine = self.next_fine.max(pieces.newest() - 3);
        let is_shown = |tick: &Tick| self.shown[FarView::slice_of_tick(*tick)] == *tick;
        let Some(made) =
            self.next_fine.through(pieces.newest()).find(is_shown).and_then(|tick| pieces.get(tick))
        else {
            return;
        };
        let mut radii = (1..=WIDEST_FINE.min(self.fine_radius + 1)).rev();
        if let Some(radius) =
            radii.find(|&radius| writer.fine(made.tick, &made.fine, made.fine.disc(at, radius)))
        {
            (self.fine_radius, self.next_fine) = (radius, made.tick.next());
        }
    }
}
