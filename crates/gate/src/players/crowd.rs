//! The whole crowd, for one player. It encodes nothing: it chooses which shared bytes fill the rest of each packet.
//!
//! The order is: what was lost, deltas, a key or a leap for a slice that the player lacks, and then bends and the fine layer. A newcomer
//! is sent no deltas for the slices that they lack, and that is what pays for their keys. Room that nothing needs is left unused.

use std::collections::VecDeque;

use quayside_wire::{
    Code, CodedTick, CrowdWriter, Disc, District, FarView, Fragment, Held, Holdings, PieceKind, Receipt,
    SLICES,
};
use quayside_world::Tick;

use crate::prefetch::prefetch;
use crate::view::PieceRing;

const ALL: u32 = (1 << SLICES) - 1;
/// Slices are taken on while their deltas would use less than this share of the room.
const FULLEST: f32 = 0.97;
/// A slice is given up when its delta has waited this many ticks, or the second
/// number if there is no room to catch up in.
const LONGEST_WAIT: u64 = 75;
const LONGEST_HOPELESS_WAIT: u64 = 20;
/// The room is averaged over so many frames. Until half of them have been sent, it says nothing against any slice.
const ROOM_OVER_FRAMES: u8 = 90;
/// After a change of budget the old average is wrong, and so many frames have to do.
const ROOM_AGAIN_OVER_FRAMES: u8 = 8;
/// A delta into another district is as dear as a key if it is so many times the usual length.
const FAR_DISTRICT_TIMES: f32 = 3.0;
/// A player with no room to spare gives up a slice of their old district this often. That pays for the new one's keys.
const LEAVE_DISTRICT_EVERY: u64 = 2 * SLICES;
/// For this many ticks after the end of a key, the player is not expected to say that they hold it.
const KEY_GRACE: u64 = 3 * SLICES;
/// A message is taken for lost once the player has one that is this much later.
const OVERTAKEN_BY: u16 = 2;
/// A player who is this many messages behind has no time to ask twice. What they have lost is sent at once, and once more
/// so many messages later, which outlasts a burst of loss.
const FAR_IN_MESSAGES: u16 = 7;
const SECOND_COPY_AFTER: u16 = 4;
/// A delta that has waited this many ticks leaves a far player no time to ask for it again.
const LATE_AFTER: u64 = 6;
/// The fine layer comes in one tick of so many, which goes round all slices. It is there for the facings of those who stand near.
const FINE_EVERY: u64 = 7;
/// That is a slice's share of the nearest thousand or so.
const MOST_FINE: usize = 48;
/// Bends and the fine layer wait for room for so many ticks.
const DETAIL_WAITS: u64 = 10;
/// A slice is not drawn before its first showing. So a newcomer's last keys are of the showing before the newest, which costs a delta each and gains a second.
const LAST_KEYS: u32 = 6;
/// About two seconds' worth. Older ones are taken to have arrived, and if they have not, the player's holdings will say so.
const MOST_IN_FLIGHT: usize = 128;

#[derive(Clone, Copy, Debug)]
struct Span {
    tick: Tick,
    code: Code,
    from: u16,
    to: u16,
    /// Of the message that it went in.
    serial: u16,
}

/// What a frame reads of a player who needs only deltas comes first.
#[derive(Debug, Default)]
#[repr(C)]
pub struct CrowdSender {
    /// The first tick whose delta has not been considered.
    cursor: Tick,
    /// The same for bends and the fine layer.
    next_detail: Tick,
    in_flight: VecDeque<Span>,
    /// Where the player looks from.
    at: Option<[u32; 2]>,
    /// By slice: whether the player is sent its deltas.
    follows: u32,
    /// In bytes a tick.
    mean_room: f32,
    /// Of a crowd that has districts: theirs, and when that is next looked at.
    district: District,
    next_choice: Tick,
    /// The ring's, when the cursor last went back for them.
    latecomers: u16,
    frames: u8,
    fine_radius: u8,
    /// Nothing is under way or waiting, in any of the fields from `delta` on.
    is_idle: bool,
    /// It has been sending keys, and has not run out of those that there is room for.
    is_joining: bool,
    /// This gate is only the player's partner, and so gets no receipts.
    pub is_standing_in: bool,
    has_changed_budget: bool,

    delta: Option<Span>,
    key: Option<Span>,
    repairs: VecDeque<Span>,
    /// Each with the serial of the message that it is due in.
    second_copies: VecDeque<Span>,
    /// Deltas that were so late that there is no time to repair them. They go a second time, if nothing else needs the room.
    spares: VecDeque<Span>,
    /// What it has sent as a partner, each with the newest tick then. Only the player's holdings tell whether they came.
    unconfirmed: VecDeque<(Tick, Span)>,
    /// The slices that have lately been sent a key, and when the last one ended.
    keyed: (u32, Tick),
    /// From when another slice may be given up for being of the wrong district.
    next_leaving: Tick,
    /// By slice, the last showing that the player has been sent, or holds.
    shown: [Option<Held>; SLICES as usize],
}

impl CrowdSender {
    pub const IDLE_BYTES: usize = std::mem::offset_of!(CrowdSender, delta);

    #[inline]
    pub fn prefetch_oldest(&self) {
        let (oldest, _) = self.in_flight.as_slices();
        prefetch(&oldest[..oldest.len().min(16)]);
    }

    #[inline]
    pub fn prefetch_queue(&self) {
        self.in_flight.back().into_iter().for_each(prefetch);
        prefetch(&self.shown[FarView::slice_of_tick(self.cursor)]);
    }

    /// A player who comes from another gate goes on from what they hold.
    pub fn new(holdings: Option<Holdings>, pieces: &PieceRing) -> CrowdSender {
        let mut sender =
            CrowdSender { cursor: pieces.newest().next(), fine_radius: 4, ..CrowdSender::default() };
        let all = holdings.into_iter().flat_map(|it| it.ticks().map(move |tick| it.held(tick)));
        for held in all.filter(|held| held.tick + SLICES + LONGEST_WAIT > pieces.newest()) {
            sender.follow(held);
            sender.cursor = sender.cursor.min(held.tick + SLICES);
        }
        sender.district = holdings.and_then(|it| it.districts).map_or(District::WHOLE, |[(last, _), _]| last);
        sender
    }

    pub fn hear_holdings(&mut self, holdings: Holdings, pieces: &PieceRing) {
        let has_all = holdings.ages.iter().fold(0, |all, word| all | word) == ALL;
        if has_all && self.is_idle && self.follows == ALL && holdings.newest < self.cursor {
            return;
        }
        let mut held = 0;
        for tick in holdings.ticks() {
            let slice = FarView::slice_of_tick(tick);
            held |= 1 << slice;
            // What the gate before had sent may arrive after this one has begun.
            if self.shown_tick(tick) < Some(tick) {
                self.shown[slice] = Some(holdings.held(tick));
            }
        }
        let is_overtaken = |(sent, _): &mut (Tick, _)| *sent + u64::from(OVERTAKEN_BY) < holdings.newest;
        while let Some((_, span)) = self.unconfirmed.pop_front_if(is_overtaken) {
            let has_come = holdings.ticks().any(|it| it >= span.tick && it.since(span.tick) % SLICES == 0);
            self.repairs.extend((!has_come && self.repairs.len() < MOST_IN_FLIGHT).then_some(span));
        }
        if pieces.newest() > self.keyed.1 + KEY_GRACE && self.key.is_none() {
            self.keyed.0 = 0;
        }
        let sound = held | self.keyed.0;
        self.follows &= sound;
        if sound != ALL {
            (0..SLICES as usize)
                .filter(|slice| sound >> slice & 1 == 0)
                .for_each(|slice| self.shown[slice] = None);
        }
    }

    /// `next_serial` is that of the next message.
    pub fn hear_receipt(&mut self, receipt: Receipt, next_serial: u16) {
        // Until they have every slice, keys are the better use of the room.
        let is_far = next_serial.wrapping_sub(receipt.serial) > FAR_IN_MESSAGES && !self.is_joining;
        let age = |span: &Span| receipt.serial.wrapping_sub(span.serial) as i16;
        while let Some(span) = self.in_flight.pop_front_if(|span| age(span) >= OVERTAKEN_BY as i16) {
            let is_lost = receipt.heard.checked_shr(age(&span) as u32).is_some_and(|heard| heard & 1 == 0);
            if is_lost && self.repairs.len() + self.second_copies.len() < MOST_IN_FLIGHT {
                self.is_idle = false;
                self.repairs.push_back(span);
                let second = Span { serial: next_serial.wrapping_add(SECOND_COPY_AFTER), ..span };
                self.second_copies.extend((is_far && !span.code.is_key()).then_some(second));
            }
        }
    }

    /// Notes that a frame has left this many bytes for each of the ticks that it covers.
    #[inline]
    pub fn note_room(&mut self, bytes_a_tick: usize) {
        self.frames = self.frames.saturating_add(1).min(ROOM_OVER_FRAMES);
        self.mean_room += (bytes_a_tick as f32 - self.mean_room) / f32::from(self.frames);
    }

    /// Whether some deltas have waited for so long that their slices will soon be given up.
    pub fn is_about_to_give_up(&self, pieces: &PieceRing) -> bool {
        self.follows != 0 && pieces.newest().since(self.cursor) > 2 * SLICES
    }

    /// For how many ticks the oldest delta has waited, counting the present one.
    #[inline]
    pub fn backlog(&self, pieces: &PieceRing) -> u64 {
        pieces.newest().next().since(self.cursor)
    }

    #[inline]
    pub fn has_every_slice(&self) -> bool {
        self.follows == ALL && !self.is_joining
    }

    pub fn note_new_budget(&mut self) {
        (self.frames, self.has_changed_budget) = (0, true);
    }

    /// Fills the message with this `serial`. Returns whether nothing is left to send, but for bends and the fine layer.
    #[inline]
    pub fn fill(
        &mut self,
        pieces: &PieceRing,
        at: Option<[u32; 2]>,
        serial: u16,
        writer: &mut CrowdWriter,
    ) -> bool {
        self.at = at.or(self.at);
        if std::mem::replace(&mut self.latecomers, pieces.latecomers()) != pieces.latecomers() {
            self.go_back(pieces);
        }
        self.shed(pieces);
        if self.is_idle && self.follows == ALL {
            while let Some(span) = self.next_delta(pieces, serial) {
                if let Some(rest) = self.write(span, pieces, serial, writer) {
                    (self.delta, self.is_idle) = (Some(rest), false);
                    return false;
                }
            }
            if self.is_idle && self.follows == ALL {
                return true;
            }
        }
        let is_done = self.fill_in_order(pieces, serial, writer);
        self.is_idle =
            is_done && self.second_copies.is_empty() && self.spares.is_empty() && self.unconfirmed.is_empty();
        is_done
    }

    #[inline(never)]
    fn fill_in_order(&mut self, pieces: &PieceRing, serial: u16, writer: &mut CrowdWriter) -> bool {
        let is_stale = |span: &mut Span| pieces.newest().since(span.tick) > LONGEST_WAIT;
        while self.spares.pop_front_if(is_stale).is_some() {}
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
        while let Some(span) = self.delta.take().or_else(|| self.next_delta(pieces, serial)) {
            self.delta = self.write(span, pieces, serial, writer);
            if self.delta.is_some() {
                return false;
            }
        }
        while let Some(span) = self.key.take().or_else(|| self.next_key(pieces)) {
            (self.key, self.keyed.1) = (self.write(span, pieces, serial, writer), pieces.newest());
            if self.key.is_some() {
                self.is_joining = self.follows != ALL;
                return false;
            }
        }
        self.is_joining = false;
        let is_due = |span: &mut Span| serial.wrapping_sub(span.serial) as i16 >= 0;
        while let Some(span) = self.spares.pop_front_if(is_due) {
            if let Some(rest) = self.write(span, pieces, serial, writer) {
                self.spares.push_front(rest);
                return false;
            }
            while self.spares.pop_front_if(is_stale).is_some() {}
        }
        true
    }

    /// To the first showing that was passed while the gate lacked it.
    #[cold]
    fn go_back(&mut self, pieces: &PieceRing) {
        let followed = (0..).zip(&self.shown).filter(|(slice, _)| self.follows >> slice & 1 == 1);
        let nexts = followed.filter_map(|(_, shown)| Some(shown.as_ref()?.tick + SLICES));
        self.cursor = nexts.filter(|&tick| pieces.get(tick).is_some()).fold(self.cursor, Tick::min);
    }

    fn follow(&mut self, shown: Held) {
        let slice = FarView::slice_of_tick(shown.tick);
        (self.follows, self.shown[slice]) = (self.follows | 1 << slice, Some(shown));
    }

    /// Of the slice that this tick shows.
    fn shown_tick(&self, tick: Tick) -> Option<Tick> {
        self.shown[FarView::slice_of_tick(tick)].map(|shown| shown.tick)
    }

    fn give_up(&mut self, tick: Tick) {
        self.follows &= !(1 << FarView::slice_of_tick(tick));
    }

    /// The share of the room that the deltas of so many slices take.
    fn load(&self, slices: u32, pieces: &PieceRing) -> f32 {
        pieces.mean_delta() * slices as f32 / SLICES as f32 / self.mean_room.max(1.0)
    }

    /// A line that is too thin gets fewer slices, not later ones.
    #[inline]
    fn shed(&mut self, pieces: &PieceRing) {
        self.cursor = self.cursor.max(pieces.newest() - (LONGEST_WAIT + SLICES));
        let enough = if self.has_changed_budget { ROOM_AGAIN_OVER_FRAMES } else { ROOM_OVER_FRAMES / 2 };
        loop {
            let is_hopeless = || self.frames >= enough && self.load(self.follows.count_ones(), pieces) > 1.0;
            match pieces.newest().since(self.cursor) {
                waited if waited > LONGEST_WAIT || (waited > LONGEST_HOPELESS_WAIT && is_hopeless()) => {
                    if self.shown_tick(self.cursor) < Some(self.cursor) {
                        self.give_up(self.cursor);
                    }
                    self.cursor = self.cursor.next();
                }
                _ => return,
            }
        }
    }

    fn next_delta(&mut self, pieces: &PieceRing, serial: u16) -> Option<Span> {
        while self.cursor <= pieces.newest() {
            let tick = self.cursor;
            self.cursor = tick.next();
            if self.follows >> FarView::slice_of_tick(tick) & 1 == 0 || self.shown_tick(tick) >= Some(tick) {
                continue;
            }
            let Some(planned) = self.plan(tick, pieces) else { continue };
            let (span, shown) = self.leap_over(planned.0, pieces).unwrap_or(planned);
            // Only a player who has been sent everything can afford a key at once, or a district that is far from their last.
            let is_up_to_date =
                tick == pieces.newest() && self.follows == ALL && (self.is_idle || self.key.is_none());
            let (span, shown) = match span.code {
                _ if is_up_to_date => (span, shown),
                Code::District { from: Some(from), to }
                    if from != to
                        && from.max(to) < District::UNKNOWN
                        && f32::from(span.to) > FAR_DISTRICT_TIMES * pieces.mean_delta() =>
                {
                    if tick >= self.next_leaving {
                        self.give_up(tick);
                        self.next_leaving = tick + LEAVE_DISTRICT_EVERY;
                        continue;
                    }
                    self.plan_in(from, pieces.get(span.tick)?)
                }
                code if code.is_key() => {
                    self.give_up(tick);
                    continue;
                }
                _ => (span, shown),
            };
            self.follow(shown);
            if pieces.newest().since(span.tick) >= LATE_AFTER && !self.is_standing_in {
                self.is_idle = false;
                let has_room_twice = self.load(3 * SLICES as u32, pieces) < FULLEST;
                let copies = if has_room_twice { &mut self.second_copies } else { &mut self.spares };
                copies.extend(
                    (copies.len() < MOST_IN_FLIGHT)
                        .then_some(Span { serial: serial.wrapping_add(1), ..span }),
                );
            }
            return Some(span);
        }
        None
    }

    /// One who is behind skips showings, if that is shorter than going through each. With room to catch up in, they skip only
    /// those that are too old to be drawn.
    #[inline]
    fn leap_over(&mut self, span: Span, pieces: &PieceRing) -> Option<(Span, Held)> {
        let behind = Some(pieces.newest().since(span.tick) / SLICES).filter(|&periods| periods > 0)?;
        let periods = behind - u64::from(self.load(3 * SLICES as u32 / 2, pieces) < FULLEST);
        let leap = self.plan(span.tick + periods * SLICES, pieces).filter(|_| periods > 0);
        leap.filter(|(leap, _)| u64::from(leap.to) < (periods + 1) * u64::from(span.to))
    }

    /// Takes on a slice. One that was given up lately needs only a leap, and comes first.
    fn next_key(&mut self, pieces: &PieceRing) -> Option<Span> {
        if self.follows == ALL || self.load(self.follows.count_ones() + 1, pieces) > FULLEST {
            return None;
        }
        let newest_first = (pieces.newest() - (SLICES - 1)).through(pieces.newest()).rev();
        let lacking = newest_first.filter(|&tick| {
            let is_followed = self.follows >> FarView::slice_of_tick(tick) & 1 == 1;
            !is_followed && self.shown_tick(tick) < Some(tick) && pieces.get(tick).is_some()
        });
        let tick = lacking.min_by_key(|&tick| self.shown_tick(tick).is_none())?;
        let is_pressed =
            self.follows.count_zeros() - ALL.count_zeros() <= LAST_KEYS && self.shown_tick(tick).is_none();
        let earlier =
            Some(tick - SLICES).filter(|_| is_pressed && self.load(3 * SLICES as u32 / 2, pieces) < FULLEST);
        let (span, shown) =
            earlier.and_then(|tick| self.plan(tick, pieces)).or_else(|| self.plan(tick, pieces))?;
        self.follow(shown);
        self.cursor = self.cursor.min(span.tick + SLICES);
        self.keyed.0 |= 1 << FarView::slice_of_tick(tick);
        Some(span)
    }

    /// The piece that would bring the player to a showing, if the gate has it.
    #[inline]
    fn plan(&mut self, tick: Tick, pieces: &PieceRing) -> Option<(Span, Held)> {
        let coded = pieces.get(tick)?;
        if !coded.is_whole() && (pieces.newest() >= self.next_choice || self.district >= District::UNKNOWN) {
            (self.district, self.next_choice) =
                (coded.district_for(self.at, self.district), pieces.newest() + SLICES);
        }
        Some(self.plan_in(self.district, coded))
    }

    #[inline]
    fn plan_in(&self, district: District, coded: &CodedTick) -> (Span, Held) {
        let (code, held) = coded.code_from(self.shown[FarView::slice_of_tick(coded.tick())], district);
        (Span { tick: coded.tick(), code, from: 0, to: coded.bytes(code).len() as u16, serial: 0 }, held)
    }

    /// Returns what of it did not fit.
    fn write(
        &mut self,
        span: Span,
        pieces: &PieceRing,
        serial: u16,
        writer: &mut CrowdWriter,
    ) -> Option<Span> {
        let Span { tick, code, from, .. } = span;
        let Some(coded) = pieces.get(tick) else {
            self.give_up(tick);
            self.shown[FarView::slice_of_tick(tick)] = None;
            return None;
        };
        let piece = coded.bytes(code);
        let kind = if code.is_key() { PieceKind::Key } else { PieceKind::Delta };
        let to = span.to.min(from.saturating_add(writer.room() as u16));
        if to > from {
            let (bytes, is_last) = (&piece[from.into()..to.into()], usize::from(to) == piece.len());
            writer.fragment(Fragment { tick, kind, offset: from, is_last, bytes });
            let sent = Span { to, serial, ..span };
            if self.is_standing_in {
                self.unconfirmed.drain(..self.unconfirmed.len().saturating_sub(MOST_IN_FLIGHT - 1));
                self.unconfirmed.push_back((pieces.newest(), sent));
                self.is_idle = false;
            } else {
                if self.in_flight.len() == MOST_IN_FLIGHT {
                    self.in_flight.pop_front();
                }
                self.in_flight.push_back(sent);
            }
        }
        (to < span.to).then_some(Span { from: to, ..span })
    }

    /// Sends what the showings that have just gone have of bends, and now and then the fine layer around the player.
    #[inline]
    pub fn add_detail(&mut self, pieces: &PieceRing, writer: &mut CrowdWriter) {
        self.next_detail = self.next_detail.max(pieces.newest() - DETAIL_WAITS);
        while self.next_detail < self.cursor {
            let tick = self.next_detail;
            let shown = self.shown[FarView::slice_of_tick(tick)].filter(|shown| shown.tick == tick);
            if let Some((Held { district, .. }, coded)) = shown.zip(pieces.get(tick)) {
                let bytes = &*coded.bends(district);
                if bytes.len() > writer.room() {
                    return;
                } else if !bytes.is_empty() {
                    writer.fragment(Fragment {
                        tick,
                        kind: PieceKind::Bends,
                        offset: 0,
                        is_last: true,
                        bytes,
                    });
                }
                if let Some(at) =
                    self.at.filter(|_| tick.0.is_multiple_of(FINE_EVERY) && !self.is_standing_in)
                {
                    let widest = coded.fine.disc(at, Disc::WIDEST.min(self.fine_radius + 1));
                    self.fine_radius = writer.fine(coded, district, widest, MOST_FINE).unwrap_or(1);
                }
            }
            self.next_detail = tick.next();
        }
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::{CrowdEncoder, CrowdLimits, Record, Seat, View};
    use quayside_world::BodyId;

    use super::*;

    #[test]
    fn a_player_who_has_room_for_only_some_slices_changes_district_too() {
        let everyone = |tick: Tick| {
            let mut random = fastrand::Rng::with_seed(1);
            let view = |body| {
                let walked = (tick.0 / 15 * random.u64(..400) % 300) as u32;
                let [x, y] = [0; 2].map(|_| random.u32(..20_000) + walked);
                Record::new(View { body: BodyId(body), x, y, z: 0, facing: 0, pose: 0 })
            };
            Vec::from_iter((1..6_000).map(view))
        };
        let mut encoder = CrowdEncoder::within(CrowdLimits { members: 100, ..CrowdLimits::default() });
        let (mut pieces, room) = (PieceRing::default(), 60);
        let mut sender = CrowdSender::new(None, &pieces);
        let mut ticks = (1..).map(Tick);
        for at in [[1_000; 2], [19_000; 2]] {
            for tick in ticks.by_ref().take(60 * SLICES as usize) {
                encoder.encode(tick, everyone(tick).iter()).into_iter().for_each(|it| pieces.add(it.into()));
                let mut packet = Vec::new();
                let mut writer =
                    CrowdWriter::new(Seat(0), 0, Default::default(), pieces.newest(), room, &mut packet);
                sender.note_room(writer.room());
                sender.fill(&pieces, Some(at), 0, &mut writer);
            }
            let newest = pieces.get(pieces.newest()).unwrap();
            let followed = (0..).zip(sender.shown).filter(|(slice, _)| sender.follows >> slice & 1 == 1);
            let districts = Vec::from_iter(followed.map(|(_, shown)| shown.unwrap().district));
            assert!((5..25).contains(&districts.len()), "{districts:?}");
            assert!(
                districts.iter().all(|&it| newest.district_for(Some(at), it) == it),
                "{districts:?} at {at:?}"
            );
        }
    }
}
