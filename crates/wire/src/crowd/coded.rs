//! All that is made of one tick, whether or not its showing has districts.

use std::ops::Deref;
use std::sync::Arc;

use quayside_world::Tick;

use super::district_code::FULL_DEPTH;
use super::districts::{District, Districts};
use super::fine::FineLayer;
use super::pieces::{Code, Held, Pieces};
use super::view::SLICES;

#[derive(Debug)]
pub struct CodedTick {
    pub(super) tick: Tick,
    pub(super) form: Form,
    /// Of everyone. A disc that lies within a district has the same bytes in that.
    pub fine: FineLayer,
}

#[derive(Debug)]
pub(super) enum Form {
    Whole(Pieces),
    Districts(Districts),
}

/// The bytes of a piece.
#[derive(Clone, Debug)]
pub enum Piece<'a> {
    Whole(&'a [u8]),
    OfADistrict(Arc<[u8]>),
}

impl Deref for Piece<'_> {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match self {
            Piece::Whole(bytes) => bytes,
            Piece::OfADistrict(bytes) => bytes,
        }
    }
}

impl CodedTick {
    #[inline]
    pub fn tick(&self) -> Tick {
        self.tick
    }

    /// Whether the crowd fits, so that every district is all of it.
    #[inline]
    pub fn is_whole(&self) -> bool {
        match &self.form {
            Form::Whole(_) => true,
            Form::Districts(districts) => districts.atlas.places.fit(),
        }
    }

    /// One that has all who are owed to a player at a place, or in the crowd's middle: the `present` one while that will do. This takes some microseconds.
    pub fn district_for(&self, at: Option<[u32; 2]>, present: District) -> District {
        match &self.form {
            Form::Districts(districts) if !self.is_whole() => districts.choose(at, present),
            _ => present,
        }
    }

    /// How to send it to a player, and what they then hold.
    #[inline]
    pub fn code_from(&self, held: Option<Held>, district: District) -> (Code, Held) {
        let districts = match &self.form {
            Form::Whole(pieces) => return pieces.code_from(held.filter(|it| it.district == District::WHOLE)),
            Form::Districts(districts) => districts,
        };
        let is_base = |held: &Held| {
            districts.base.as_ref().is_some_and(|(base, depth)| {
                let is_known = held.district != District::UNKNOWN
                    && base.places.fit() == (held.district == District::WHOLE);
                is_known && held.tick + SLICES == self.tick && held.history.min(FULL_DEPTH) == *depth
            })
        };
        let to = if self.is_whole() { District::WHOLE } else { district };
        let from = held.filter(is_base).map(|held| held.district);
        (Code::District { from, to }, Held { tick: self.tick, history: districts.depth, district: to })
    }

    /// The code must be one that [`CodedTick::code_from`] has given, or for a whole crowd a key or the usual delta. That is empty for a first showing.
    #[inline]
    pub fn bytes(&self, code: Code) -> Piece<'_> {
        match (&self.form, code) {
            (Form::Whole(pieces), _) => Piece::Whole(pieces.bytes(code)),
            (Form::Districts(districts), Code::District { from, to }) => {
                Piece::OfADistrict(districts.piece(from, to))
            }
            (Form::Districts(_), _) => panic!("{code:?} was not offered"),
        }
    }

    /// While anybody is joining, their codes take seven times as long as the usual delta. This makes them now, if an earlier showing
    /// has needed them, and so spares whoever asks first.
    pub fn prepare_like(&self, earlier: &CodedTick) {
        if let (Form::Whole(pieces), Form::Whole(earlier)) = (&self.form, &earlier.form) {
            pieces.prepare_like(earlier);
        }
    }

    /// Empty if the showing needs none.
    #[inline]
    pub fn bends(&self, district: District) -> Piece<'_> {
        match &self.form {
            Form::Whole(pieces) => Piece::Whole(&pieces.bends),
            Form::Districts(districts) if districts.has_bends() => {
                Piece::OfADistrict(districts.shared(district).bends.clone())
            }
            Form::Districts(_) => Piece::Whole(&[]),
        }
    }

    pub fn checksum(&self, district: District) -> u32 {
        match &self.form {
            Form::Whole(pieces) => pieces.checksum,
            Form::Districts(districts) => districts.shared(district).checksum,
        }
    }

    /// About how long the delta is of one who has had every showing.
    pub fn usual_bytes(&self) -> usize {
        match &self.form {
            Form::Whole(pieces) => pieces.bytes(Code::Usual).len(),
            Form::Districts(districts) => districts.usual_bytes,
        }
    }
}
