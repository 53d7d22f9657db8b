//! What a showing's members do not say, for clients that ask: who is still small. It goes in front of the key or delta, in the
//! same piece, and needs no earlier showing. Most showings have nothing to note.

use super::entropy::{Coder, Counts, Reader, Writer};
use super::slice::{Slice, square_of};
use crate::Size;

/// The first byte of a piece that begins with notes. No key or delta has it.
const NOTED: u8 = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Notes {
    /// [`Size::coarse`] for each member, or none if all are grown.
    pub(super) sizes: Vec<Size>,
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
        self.code(&mut writer, slice);
        writer.finish(&mut code);
        let (length, checksum) = (code.len() as u16, slice.checksum_with(&code));
        [&[NOTED][..], &length.to_le_bytes(), &checksum.to_le_bytes(), &code].concat()
    }

    /// A reader has no notes to pass.
    fn code(&self, coder: &mut impl Coder, slice: &Slice) -> Notes {
        let has_sizes = coder.even(1, (!self.sizes.is_empty()).into()) == 1;
        Notes { sizes: if has_sizes { self.code_sizes(coder, slice) } else { Vec::new() } }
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
        Some(Notes::default().code(&mut reader, slice))
    }
}
