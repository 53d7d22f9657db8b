//! One showing of a slice, and its codes.

use quayside_world::{BodyId, Tick};

use super::district_code::{self, DISTRICT_DELTA, DISTRICT_KEY};
use super::districts::District;
use super::entropy::{Coder, Counts, NumberCounts, Reader, Writer};
use super::model::{MOST_MOVE, Model, Moves};
use super::notes::{CodedNotes, Notes};
use super::view::{FarView, Level, SLICES};

/// Bounds the work that damaged bytes can cause. It allows for a crowd of a quarter of a million.
pub const MOST_MEMBERS: usize = 8192;
/// A key learns where its bodies are down to squares of `2^EVEN_BITS` cells, or in a long venue larger ones.
const EVEN_BITS: u32 = 4;
const MOST_LEARNT_BITS: u32 = 6;
/// Cells have at most this many bits, even at the finest level.
pub(super) const CELL_BITS: u32 = 19;
const FINEST: Level = Level(8);
/// In a piece's first byte, beside its periods: the base is taken to have no history.
pub(super) const FORGETS: u8 = 128;
/// A body is in a dense crowd if more than so many of its slice are in its square, of `2^4` cells each way.
const DENSE_ABOVE: u16 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Member {
    pub view: FarView,
    /// Cells that it has moved east and north in its last period, and in the one before. After its first period they are the same.
    pub moves: Option<Moves>,
}

impl Member {
    /// The same a period later.
    #[inline]
    pub(super) fn after(self, moved: [i8; 2], view: FarView) -> Member {
        Member { view, moves: Some([moved, self.moves.map_or(moved, |it| it[0])]) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    pub tick: Tick,
    pub level: Level,
    pub district: District,
    /// By number.
    pub members: Vec<Member>,
    /// As they were decoded. A player who has not asked is sent none.
    pub notes: Notes,
    /// What its delta counted.
    model: Model,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Undecodable {
    #[error("it is a delta from a showing that is not held")]
    LacksBase,
    #[error("it does not decode to its checksum")]
    Damaged,
}

impl Slice {
    /// A showing with no history, as a key gives it. `views` are sorted by number.
    pub(super) fn first(tick: Tick, level: Level, views: &[FarView]) -> Slice {
        let members = views.iter().map(|&view| Member { view, moves: None }).collect();
        Slice::of(tick, level, District::WHOLE, members)
    }

    pub(super) fn of(tick: Tick, level: Level, district: District, members: Vec<Member>) -> Slice {
        Slice { tick, level, district, members, notes: Notes::default(), model: Model::default() }
    }

    /// The showing of a period later, as a delta would leave it but for its counts.
    pub(super) fn followed_by(&self, level: Level, views: &[FarView]) -> Slice {
        let mut olds = self.members.iter().peekable();
        let mut follow = |view: FarView| {
            while olds.next_if(|old| old.view.body < view.body).is_some() {}
            let old = olds.next_if(|old| old.view.body == view.body)?;
            let from = self.cell_at(level, old.view);
            let moved =
                Some([0, 1].map(|axis| view.cell[axis] as i32 - from[axis] as i32)).filter(is_in_reach)?;
            Some(old.after(moved.map(|it| it as i8), view))
        };
        let members = views.iter().map(|&view| follow(view).unwrap_or(Member { view, moves: None }));
        Slice::of(self.tick + SLICES, level, District::WHOLE, members.collect())
    }

    /// A member's cell, among those of a level that may be another.
    #[inline]
    pub(super) fn cell_at(&self, level: Level, view: FarView) -> [u32; 2] {
        if level == self.level {
            view.cell
        } else {
            level.locate(view.body, self.level.middle(view.body, view.cell)).0
        }
    }

    pub(super) fn views(&self) -> Vec<FarView> {
        self.members.iter().map(|member| member.view).collect()
    }

    fn without_history(&self) -> Slice {
        Slice::first(self.tick, self.level, &self.views())
    }

    /// A later showing, and the delta that leads to it. One that `forgets` needs only this showing's views.
    pub(super) fn encode_next(
        &self,
        forgets: bool,
        tick: Tick,
        level: Level,
        views: &[FarView],
    ) -> (Slice, Vec<u8>) {
        let (mut writer, bare) = (Writer::default(), forgets.then(|| self.without_history()));
        let next = bare.as_ref().unwrap_or(self).code_delta(&mut writer, tick, level, views);
        let next = next.expect("the views are within the limits");
        let delta =
            next.piece((tick.since(self.tick) / SLICES) as u8 | if forgets { FORGETS } else { 0 }, writer);
        (next, delta)
    }

    pub(super) fn encode_key(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        code_members(&mut writer, self.tick, &self.views()).expect("the views are within the limits");
        self.piece(0, writer)
    }

    fn piece(&self, periods: u8, writer: Writer) -> Vec<u8> {
        let mut piece = [&[periods, self.level.0][..], &self.checksum().to_le_bytes()].concat();
        writer.finish(&mut piece);
        piece
    }

    /// Decodes the key or delta of `tick`. `held` is the last showing of that slice, if there is one.
    pub fn decode(tick: Tick, piece: &[u8], held: Option<&Slice>) -> Result<Slice, Undecodable> {
        let (notes, piece) = CodedNotes::split(piece).ok_or(Undecodable::Damaged)?;
        let slice = Slice::decode_members(tick, piece, held)?;
        let notes = notes.map_or_else(|| Some(Notes::default()), |notes| notes.decode(&slice));
        Ok(Slice { notes: notes.ok_or(Undecodable::Damaged)?, ..slice })
    }

    fn decode_members(tick: Tick, piece: &[u8], held: Option<&Slice>) -> Result<Slice, Undecodable> {
        let (&[periods, side, a, b, c, d], code) = piece.split_first_chunk().ok_or(Undecodable::Damaged)?;
        let (level, reader) = (Level(side), || Reader::new(code).ok_or(Undecodable::Damaged));
        let base = |periods: u8| {
            let is_base =
                |held: &&Slice| tick.0.checked_sub(held.tick.0) == Some(u64::from(periods) * SLICES);
            held.filter(is_base).ok_or(Undecodable::LacksBase)
        };
        let slice = match periods {
            _ if level < FINEST => None,
            0 => code_members(&mut reader()?, tick, &[]).map(|views| Slice::first(tick, level, &views)),
            FORGETS => None,
            DISTRICT_KEY => district_code::decode(tick, level, code, None),
            DISTRICT_DELTA => district_code::decode(tick, level, code, Some(base(1)?)),
            _ => {
                let base = base(periods & !FORGETS)?;
                let bare = (periods > FORGETS).then(|| base.without_history());
                bare.as_ref().unwrap_or(base).code_delta(&mut reader()?, tick, level, &[])
            }
        };
        slice.filter(|slice| slice.checksum() == u32::from_le_bytes([a, b, c, d])).ok_or(Undecodable::Damaged)
    }

    /// Of the views, and not of the bytes, so that it also catches a wrong base and a decoder's bugs.
    pub fn checksum(&self) -> u32 {
        Slice::checksum_of(self.tick, self.level, self.members.iter().map(|member| member.view))
    }

    /// It goes on from the showing's own, so it also tells bytes that belong to another.
    pub(super) fn checksum_with(&self, bytes: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum());
        hasher.update(bytes);
        hasher.finalize()
    }

    pub fn checksum_of(tick: Tick, level: Level, views: impl Iterator<Item = FarView>) -> u32 {
        Slice::checksum_of_bytes(
            tick,
            level,
            Vec::from_iter(views.map(FarView::checked_bytes)).as_flattened(),
        )
    }

    pub(super) fn checksum_of_bytes(tick: Tick, level: Level, members: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update([tick.0 as u32, level.0.into()].map(u32::to_le_bytes).as_flattened());
        hasher.update(members);
        hasher.finalize()
    }

    /// A reader passes no views.
    fn code_delta(
        &self,
        coder: &mut impl Coder,
        tick: Tick,
        level: Level,
        views: &[FarView],
    ) -> Option<Slice> {
        let (mut model, is_leap) = (self.model.clone(), tick > self.tick + SLICES);
        let (mut members, mut joined) = (Vec::with_capacity(self.members.len()), Vec::new());
        let (mut views, mut squares) = (views.iter().copied().peekable(), [0u16; 1 << 12]);
        self.members.iter().for_each(|member| squares[square_of(member.view)] += 1);
        for &Member { view: mut old, moves } in &self.members {
            let is_dense = squares[square_of(old)] > DENSE_ABOVE;
            old.cell = self.cell_at(level, old);
            let moved = |new: &FarView| [0, 1].map(|axis| new.cell[axis] as i32 - old.cell[axis] as i32);
            joined.extend(std::iter::from_fn(|| views.next_if(|new| new.body < old.body)));
            let new = views.next_if(|new| new.body == old.body && is_in_reach(&moved(new)));
            if model.code_stays(coder, new.is_some()) {
                let new = new.unwrap_or(old);
                let moved = Some(model.code_move(coder, moves, is_dense, moved(&new))).filter(is_in_reach)?;
                let cell =
                    [0, 1].map(|axis| old.cell[axis].wrapping_add_signed(moved[axis]) % (1 << CELL_BITS));
                let (view, last) =
                    (FarView { cell, ..model.code_deeds(coder, old, new) }, moved.map(|it| it as i8));
                members.push(if is_leap {
                    Member { view, moves: None }
                } else {
                    Member { view, moves }.after(last, view)
                });
            }
        }
        joined.extend(views);
        members
            .extend(code_members(coder, tick, &joined)?.into_iter().map(|view| Member { view, moves: None }));
        members.sort_by_key(|member| member.view.body);
        let model = if is_leap { Model::default() } else { model.carried_since(&self.model) };
        (members.len() <= MOST_MEMBERS).then_some(Slice {
            tick,
            level,
            district: District::WHOLE,
            members,
            notes: Notes::default(),
            model,
        })
    }
}

/// One of `2^12`, which repeat across a large venue.
pub(super) fn square_of(view: FarView) -> usize {
    ((view.cell[0] >> 4) % 64 + (view.cell[1] >> 4) % 64 * 64) as usize
}

fn is_in_reach(moved: &[i32; 2]) -> bool {
    moved.iter().all(|cells| cells.abs() <= MOST_MOVE)
}

/// Bodies that the reader knows nothing of: those of a key, or those who have just joined.
fn code_members(coder: &mut impl Coder, tick: Tick, members: &[FarView]) -> Option<Vec<FarView>> {
    let count = coder.number(&mut NumberCounts::default(), members.len() as u32) as usize;
    if count == 0 || count > MOST_MEMBERS {
        return (count == 0).then(Vec::new);
    }
    let furthest = members.iter().flat_map(|view| view.cell).max().unwrap_or(0);
    let mut places = Occupancy::new(coder.even(4, (furthest >> EVEN_BITS | 1).ilog2() + 1));
    let (mut model, mut gaps) = (Model::default(), NumberCounts::default());
    let mut least = tick.0 % SLICES;
    let code = |nth: usize| {
        let view = members.get(nth).copied().unwrap_or_default();
        let gap = coder.number(&mut gaps, (u64::from(view.body.0).saturating_sub(least) / SLICES) as u32);
        let body = BodyId((least + u64::from(gap) * SLICES).try_into().ok()?);
        least = u64::from(body.0) + SLICES;
        let cell = places.code(coder, view.cell);
        Some(model.code_deeds(coder, FarView { body, cell, ..FarView::default() }, view))
    };
    (0..count).map(code).collect()
}

/// Codes a cell by halving the venue again and again, and learns which halves are the fuller.
struct Occupancy {
    learnt_bits: u32,
    even_bits: u32,
    squares: Vec<Counts>,
}

impl Occupancy {
    fn new(high_bits: u32) -> Occupancy {
        let learnt_bits = high_bits.min(MOST_LEARNT_BITS);
        let squares = vec![Counts::default(); 1 << (2 * learnt_bits)];
        Occupancy { learnt_bits, even_bits: high_bits + EVEN_BITS - learnt_bits, squares }
    }

    fn code(&mut self, coder: &mut impl Coder, cell: [u32; 2]) -> [u32; 2] {
        let (mut high, mut node) = ([0; 2], 1);
        for (bit, axis) in (0..self.learnt_bits).rev().flat_map(|bit| [(bit, 0), (bit, 1)]) {
            let value = coder.bit(&mut self.squares[node], cell[axis] >> (self.even_bits + bit) & 1 == 1);
            (high[axis], node) = (high[axis] << 1 | u32::from(value), 2 * node + usize::from(value));
        }
        [0, 1].map(|axis| high[axis] << self.even_bits | coder.even(self.even_bits, cell[axis]))
    }
}
