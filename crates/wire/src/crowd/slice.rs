//! One showing of a slice, and its two codes.

use quayside_world::{BodyId, Tick};

use super::entropy::{Coder, Counts, NumberCounts, Reader, Writer};
use super::model::{MOST_MOVE, Model, Moves};
use super::view::{FarView, Level, SLICES};

/// Bounds the work that damaged bytes can cause. It allows for a crowd of a quarter of a million.
pub const MOST_MEMBERS: usize = 8192;
/// A key learns where its bodies are down to squares of `2^EVEN_BITS` cells, or in a long venue larger ones.
const EVEN_BITS: u32 = 4;
const MOST_LEARNT_BITS: u32 = 6;
/// Cells have at most this many bits, even at the finest level.
const CELL_BITS: u32 = 19;
const FINEST: Level = Level(16);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Member {
    pub view: FarView,
    /// Cells that it has moved east and north in its last period, and in the one before. Zeros where that is unknown.
    pub moves: Moves,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Slice {
    pub tick: Tick,
    pub level: Level,
    /// By number.
    pub members: Vec<Member>,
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
    /// The first showing. `views` are sorted by number.
    pub(super) fn first(tick: Tick, level: Level, views: &[FarView]) -> Slice {
        let members = views.iter().map(|&view| Member { view, ..Member::default() }).collect();
        Slice { tick, level, members, model: Model::default() }
    }

    /// A later showing, and the delta that leads to it.
    pub(super) fn encode_next(&self, tick: Tick, level: Level, views: &[FarView]) -> (Slice, Vec<u8>) {
        let mut writer = Writer::default();
        let next = self.code_delta(&mut writer, tick, level, views).expect("the views are within the limits");
        let delta = next.piece((tick.since(self.tick) / SLICES) as u8, writer);
        (next, delta)
    }

    pub(super) fn encode_key(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        self.code_key(&mut writer).expect("the views are within the limits");
        self.piece(0, writer)
    }

    fn piece(&self, periods: u8, writer: Writer) -> Vec<u8> {
        let mut piece = [&[periods, self.level.0][..], &self.checksum().to_le_bytes()].concat();
        writer.finish(&mut piece);
        piece
    }

    /// Decodes the key or delta of `tick`. `held` is the last showing of that slice, if there is one.
    pub fn decode(tick: Tick, piece: &[u8], held: Option<&Slice>) -> Result<Slice, Undecodable> {
        let (&[periods, side, a, b, c, d], code) = piece.split_first_chunk().ok_or(Undecodable::Damaged)?;
        let (level, mut reader) = (Level(side), Reader::new(code).ok_or(Undecodable::Damaged)?);
        let slice = match periods {
            _ if level < FINEST => None,
            0 => Slice::first(tick, level, &[]).code_key(&mut reader),
            _ => {
                let base =
                    held.filter(|held| tick.0.checked_sub(held.tick.0) == Some(u64::from(periods) * SLICES));
                base.ok_or(Undecodable::LacksBase)?.code_delta(&mut reader, tick, level, &[])
            }
        };
        slice.filter(|slice| slice.checksum() == u32::from_le_bytes([a, b, c, d])).ok_or(Undecodable::Damaged)
    }

    /// Of the views, and not of the bytes, so that it also catches a wrong base and a decoder's bugs.
    pub fn checksum(&self) -> u32 {
        Slice::checksum_of(self.tick, self.level, self.members.iter().map(|member| member.view))
    }

    pub fn checksum_of(tick: Tick, level: Level, views: impl Iterator<Item = FarView>) -> u32 {
        let mut words = vec![tick.0 as u32, level.0.into()];
        for FarView { body, cell, height, pose, onset } in views {
            words.extend([body.0, cell[0], cell[1], u32::from_le_bytes([height, pose, onset, 0])]);
        }
        crc32fast::hash(&Vec::from_iter(words.into_iter().flat_map(u32::to_le_bytes)))
    }

    /// A reader passes no views.
    fn code_delta(
        &self,
        coder: &mut impl Coder,
        tick: Tick,
        level: Level,
        views: &[FarView],
    ) -> Option<Slice> {
        let (mut model, periods) = (self.model.clone(), (tick.since(self.tick) / SLICES) as i32);
        let (mut members, mut joined) = (Vec::with_capacity(self.members.len()), Vec::new());
        let mut views = views.iter().map(|&view| Member { view, ..Member::default() }).peekable();
        for &Member { view: mut old, moves } in &self.members {
            if level != self.level {
                old.cell = level.locate(old.body, self.level.middle(old.body, old.cell)).0;
            }
            let moved = |new: &FarView| [0, 1].map(|axis| new.cell[axis] as i32 - old.cell[axis] as i32);
            joined.extend(std::iter::from_fn(|| views.next_if(|new| new.view.body < old.body)));
            let is_near = |new: &FarView| moved(new).iter().all(|cells| cells.abs() <= MOST_MOVE);
            let new = views.next_if(|new| new.view.body == old.body && is_near(&new.view));
            if model.code_stays(coder, new.is_some()) {
                let new = new.map_or(old, |new| new.view);
                let moved = Some(model.code_move(coder, moves, moved(&new))).filter(is_in_reach)?;
                let cell =
                    [0, 1].map(|axis| old.cell[axis].wrapping_add_signed(moved[axis]) % (1 << CELL_BITS));
                let view = FarView { cell, ..model.code_deeds(coder, old, new) };
                members.push(Member { view, moves: [moved.map(|cells| (cells / periods) as i8), moves[0]] });
            }
        }
        joined.extend(views);
        members.extend(code_members(coder, tick, &joined)?);
        members.sort_by_key(|member| member.view.body);
        let model = model.carried_since(&self.model);
        (members.len() <= MOST_MEMBERS).then_some(Slice { tick, level, members, model })
    }

    /// A reader passes an empty slice of the right tick and level.
    fn code_key(&self, coder: &mut impl Coder) -> Option<Slice> {
        let members = code_members(coder, self.tick, &self.members)?;
        Some(Slice { members, model: self.model.code(coder)?, ..*self })
    }
}

fn is_in_reach(moved: &[i32; 2]) -> bool {
    moved.iter().all(|cells| cells.abs() <= MOST_MOVE)
}

/// Bodies that the reader knows nothing of: those of a key, or those who have just joined.
fn code_members(coder: &mut impl Coder, tick: Tick, members: &[Member]) -> Option<Vec<Member>> {
    let count = coder.number(&mut NumberCounts::default(), members.len() as u32) as usize;
    if count == 0 || count > MOST_MEMBERS {
        return (count == 0).then(Vec::new);
    }
    let furthest = members.iter().flat_map(|member| member.view.cell).max().unwrap_or(0);
    let mut places = Occupancy::new(coder.even(4, (furthest >> EVEN_BITS | 1).ilog2() + 1));
    let (mut model, mut gaps) = (Model::default(), NumberCounts::default());
    let mut least = tick.0 % SLICES;
    let code = |nth: usize| {
        let Member { view, moves: [last, before] } = members.get(nth).copied().unwrap_or_default();
        let gap = coder.number(&mut gaps, (u64::from(view.body.0).saturating_sub(least) / SLICES) as u32);
        let body = BodyId((least + u64::from(gap) * SLICES).try_into().ok()?);
        least = u64::from(body.0) + SLICES;
        let cell = places.code(coder, view.cell);
        let mut code_move = |earlier: [i8; 2], moved: [i8; 2]| {
            let moved =
                Some(model.code_move(coder, [earlier; 2], moved.map(i32::from))).filter(is_in_reach)?;
            Some(moved.map(|cells| cells as i8))
        };
        let before = code_move([0; 2], before)?;
        let moves = [code_move(before, last)?, before];
        Some(Member {
            view: model.code_deeds(coder, FarView { body, cell, ..FarView::default() }, view),
            moves,
        })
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
