//! What a showing's members do not say, for clients that ask: who is still small, and who has come or gone since the period
//! before. It goes in front of the key or delta, in the same piece, and needs no earlier showing. Most showings have nothing to note.

use quayside_world::BodyId;

use super::entropy::{Coder, Counts, NumberCounts, Reader, Writer};
use super::level::among;
use super::slice::{MOST_MEMBERS, Slice, square_of};
use super::view::{SAMPLE_EVERY, SLICES};
use crate::frame::{unzigzag, zigzag};
use crate::{STEPS_PER_METRE, Size, View};

/// A passage's way is counted in these many of a view's steps.
const WAY_STEPS: i32 = 32;

/// The first byte of a piece that begins with notes. No key or delta has it.
const NOTED: u8 = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    /// [`Size::coarse`] for each member, or none if all are grown.
    pub(super) sizes: Vec<Size>,
    /// Members who were not in the venue a period before, by number.
    pub newcomers: Vec<Passage>,
    /// Members of the showing a period before who have left the venue, by number, but for specks that were gone 10 ticks later.
    pub leavers: Vec<Passage>,
}

/// The part of a period for which a newcomer or a leaver was seen. That ends at the showing which has a newcomer, and begins at the
/// last to have a leaver.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Passage {
    pub body: BodyId,
    /// How long it is, in thirds of a period: 0, 1 or 2. They may have been there for less than a third more.
    pub thirds: u8,
    /// How far they went in it, east and north, in quarters of a metre.
    pub way: [i8; 2],
}

impl Passage {
    /// `samples` are a third and two thirds of a period after a leaver's `view`, or before a newcomer's.
    pub(super) fn of(view: &View, samples: [&[View]; 2], is_leaver: bool) -> Passage {
        let seen = (1..).zip(samples.into_iter().map_while(|views| among(views, view))).last();
        let (thirds, other) = seen.unwrap_or((0, view));
        let (from, to) = if is_leaver { (view, other) } else { (other, view) };
        let along = |from: u32, to: u32| (to as i32 - from as i32 + WAY_STEPS / 2).div_euclid(WAY_STEPS);
        // One whom a steward has moved has not gone there on foot.
        let way =
            [along(from.x, to.x), along(from.y, to.y)].map(|it| if it.abs() < 32 { it as i8 } else { 0 });
        Passage { body: view.body, thirds, way }
    }

    pub fn ticks(self) -> u64 {
        u64::from(self.thirds) * SAMPLE_EVERY
    }

    pub fn metres(self) -> [f32; 2] {
        self.way.map(|it| (i32::from(it) * WAY_STEPS) as f32 / STEPS_PER_METRE as f32)
    }
}

/// Notes as they were sent.
#[derive(Clone, Copy)]
pub(super) struct CodedNotes<'a> {
    checksum: u32,
    code: &'a [u8],
}

impl Notes {
    pub fn size_of(&self, member: usize) -> Size {
        self.sizes.get(member).copied().unwrap_or(Size::GROWN)
    }

    /// Empty if there is nothing to note.
    pub(super) fn encode(&self, slice: &Slice) -> Vec<u8> {
        if *self == Notes::default() {
            return Vec::new();
        }
        let (mut writer, mut code) = (Writer::default(), Vec::new());
        self.code(&mut writer, slice).expect("the notes are within the limits");
        writer.finish(&mut code);
        let (length, checksum) = (code.len() as u16, slice.checksum_with(&code));
        [&[NOTED][..], &length.to_le_bytes(), &checksum.to_le_bytes(), &code].concat()
    }

    /// A reader has no notes to pass.
    fn code(&self, coder: &mut impl Coder, slice: &Slice) -> Option<Notes> {
        let has_sizes = coder.even(1, (!self.sizes.is_empty()).into()) == 1;
        Some(Notes {
            sizes: if has_sizes { self.code_sizes(coder, slice) } else { Vec::new() },
            newcomers: code_passages(coder, slice, &self.newcomers)?,
            leavers: code_passages(coder, slice, &self.leavers)?,
        })
    }

    /// The small are mostly together: at a door, or where something was built.
    fn code_sizes(&self, coder: &mut impl Coder, slice: &Slice) -> Vec<Size> {
        let (mut smalls, mut quarters) = ([Counts::default(); 2], [Counts::default(); 4]);
        let mut has_small = [false; 1 << 12];
        let code = |nth: usize| {
            let (size, has_small) = (self.size_of(nth), &mut has_small[square_of(slice.members[nth].view)]);
            if !coder.bit(&mut smalls[usize::from(*has_small)], size < Size::GROWN) {
                return Size::GROWN;
            }
            *has_small = true;
            Size(2 * coder.tree(&mut quarters, (size.0 / 2).into()) as u8)
        };
        (0..slice.members.len()).map(code).collect()
    }
}

fn code_passages(coder: &mut impl Coder, slice: &Slice, passages: &[Passage]) -> Option<Vec<Passage>> {
    let count = coder.number(&mut NumberCounts::default(), passages.len() as u32) as usize;
    let ([mut gaps, mut ways], mut lengths) = ([NumberCounts::default(); 2], [Counts::default(); 4]);
    let mut least = slice.tick.0 % SLICES;
    let code = |nth: usize| {
        let passage = passages.get(nth).copied().unwrap_or_default();
        let gap = coder.number(&mut gaps, (u64::from(passage.body.0).saturating_sub(least) / SLICES) as u32);
        let body = BodyId((least + u64::from(gap) * SLICES).try_into().ok()?);
        least = u64::from(body.0) + SLICES;
        let thirds = Some(coder.tree(&mut lengths, passage.thirds.into()) as u8).filter(|&it| it < 3)?;
        let mut along = |way: i8| unzigzag(coder.number(&mut ways, zigzag(way.into()))) as i8;
        Some(Passage { body, thirds, way: if thirds > 0 { passage.way.map(&mut along) } else { [0; 2] } })
    };
    (count <= MOST_MEMBERS).then(|| (0..count).map(code).collect())?
}

impl<'a> CodedNotes<'a> {
    /// Parts a piece's notes, if it has any, from its key or delta.
    pub fn split(piece: &'a [u8]) -> Option<(Option<CodedNotes<'a>>, &'a [u8])> {
        let Some((&NOTED, rest)) = piece.split_first() else { return Some((None, piece)) };
        let (&[low, high, a, b, c, d], rest) = rest.split_first_chunk()?;
        let (code, rest) = rest.split_at_checked(u16::from_le_bytes([low, high]).into())?;
        Some((Some(CodedNotes { checksum: u32::from_le_bytes([a, b, c, d]), code }), rest))
    }

    pub fn decode(self, slice: &Slice) -> Option<Notes> {
        let mut reader =
            Reader::new(self.code).filter(|_| slice.checksum_with(self.code) == self.checksum)?;
        Notes::default().code(&mut reader, slice)
    }
}
