//! What is expected of one body from one showing to the next.
//!
//! There are no trained tables. Every chance is counted in the piece itself, starting from what the slice's last delta
//! counted, so the code fits any crowd within a second.

use super::entropy::{Coder, Counts};
use super::view::FarView;
use crate::frame::{unzigzag, zigzag};

/// Cells in one period, along one axis. A body that moves further is coded as leaving and joining.
pub const MOST_MOVE: i32 = 31;
/// The last delta's counts are scaled down to this, so that a crowd which changes its ways is soon learnt again.
const MOST_CARRIED: u32 = 63;

/// Where each kind of context starts.
const STAYS: usize = 0;
const ACTS_ALIKE: usize = STAYS + 1;
const FLAGS: usize = ACTS_ALIKE + 8;
const SAME_EMOTE: usize = FLAGS + 2 * 16;
const EMOTE: usize = SAME_EMOTE + 2;
const ONSET: usize = EMOTE + 16;
const SAME_HEIGHT: usize = ONSET + 2 * 4;
const HEIGHT: usize = SAME_HEIGHT + 2;
const MOVE: usize = HEIGHT + 32;
const SPEEDS: usize = 4;
const TRENDS: usize = 5;
/// Sets of contexts for a move: those of bodies with a history, and then those of bodies without one.
const KNOWN: usize = SPEEDS * TRENDS * 2;
const UNKNOWN: usize = 4;
/// In each set: whether a move is as expected, on which side it is not, and by how much.
const MOVE_BITS: usize = 16;
/// All twice over, as those in a dense crowd sway and the rest walk.
const CONTEXTS: usize = MOVE + 2 * (KNOWN + UNKNOWN) * MOVE_BITS;

/// The two moves before the one that is coded, newest first.
pub type Moves = [[i8; 2]; 2];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Model(Vec<Counts>);

impl Default for Model {
    fn default() -> Model {
        Model(vec![Counts::default(); CONTEXTS])
    }
}

impl Model {
    /// What has been counted since `start`, for the next delta to start from.
    pub fn carried_since(mut self, start: &Model) -> Model {
        for (counts, start) in self.0.iter_mut().zip(&start.0) {
            counts.0 = [0, 1].map(|bit| counts.0[bit] - start.0[bit]);
            while counts.0[0] + counts.0[1] > MOST_CARRIED {
                counts.0 = counts.0.map(|count| count / 2);
            }
        }
        self
    }

    pub fn code_stays(&mut self, coder: &mut impl Coder, stays: bool) -> bool {
        coder.bit(&mut self.0[STAYS], stays)
    }

    /// A body is expected to go on as it has, and one that is turning or jostled along one axis to be so along both.
    #[inline]
    pub fn code_move(
        &mut self,
        coder: &mut impl Coder,
        moves: Option<Moves>,
        is_dense: bool,
        moved: [i32; 2],
    ) -> [i32; 2] {
        let first = usize::from(is_dense) * (KNOWN + UNKNOWN);
        let Some([last, before]) = moves.map(|moves| moves.map(|it| it.map(i32::from))) else {
            let east = self.code_miss(coder, first + KNOWN, moved[0]);
            return [east, self.code_miss(coder, first + KNOWN + 1 + east.abs().min(2) as usize, moved[1])];
        };
        let pace = |axis: usize| last[axis].abs() + before[axis].abs();
        let (east, miss) =
            self.code_along(coder, [last[0], before[0]], first + usize::from(pace(1) > 2), moved[0]);
        let is_busy = miss.abs() > 1 || pace(0) + east.abs() > 2;
        [east, self.code_along(coder, [last[1], before[1]], first + usize::from(is_busy), moved[1]).0]
    }

    /// Returns the move, and by how much it was not the expected one.
    #[inline]
    fn code_along(
        &mut self,
        coder: &mut impl Coder,
        [last, before]: [i32; 2],
        first: usize,
        moved: i32,
    ) -> (i32, i32) {
        // Mirrored, so that east and west share their counts.
        let sign = if (last + before, last) < (0, 0) { -1 } else { 1 };
        let (speed, trend) = (sign * (last + before), (sign * (last - before)).clamp(-2, 2));
        let expected = if (last - before).abs() > 2 { sign * last } else { speed / 2 };
        let set = first + 2 * (speed.min(2 + speed % 2) as usize * TRENDS + (trend + 2) as usize);
        let miss = self.code_miss(coder, set, sign * moved - expected);
        (sign * (expected + miss), miss)
    }

    #[inline]
    fn code_miss(&mut self, coder: &mut impl Coder, set: usize, off: i32) -> i32 {
        let counts = &mut self.0[MOVE + set * MOVE_BITS..][..MOVE_BITS];
        if !coder.bit(&mut counts[0], off != 0) {
            return 0;
        }
        let is_short = coder.bit(&mut counts[1], off < 0);
        let mut goes_on = |miss: i32| {
            coder.bit(&mut counts[2 * miss.min(7) as usize + usize::from(is_short)], off.abs() > miss)
        };
        let miss = (1..2 * MOST_MOVE).find(|&miss| !goes_on(miss)).unwrap_or(2 * MOST_MOVE);
        if is_short { -miss } else { miss }
    }

    /// Gives `old` with the height, pose and onset of `new`.
    #[inline]
    pub fn code_deeds(&mut self, coder: &mut impl Coder, old: FarView, new: FarView) -> FarView {
        let (surfed, jumped, emoted) =
            (usize::from(old.pose & 1), usize::from(old.pose >> 1 & 1), usize::from(old.pose > 15));
        let is_alike = (new.height, new.pose, new.onset) == (old.height, old.pose, 0);
        if coder.bit(&mut self.0[ACTS_ALIKE + surfed + 2 * jumped + 4 * emoted], is_alike) {
            return FarView { onset: 0, ..old };
        }
        let flags = coder.tree(&mut self.0[FLAGS + 16 * jumped..][..16], ((old.pose ^ new.pose) & 15).into());
        let mut pose = old.pose ^ flags as u8;
        if !coder.bit(&mut self.0[SAME_EMOTE + emoted], old.pose >> 4 == new.pose >> 4) {
            pose = pose & 15 | (coder.tree(&mut self.0[EMOTE..][..16], (new.pose >> 4).into()) as u8) << 4;
        }
        let onset = if FarView::is_acting(pose) {
            coder.tree(&mut self.0[ONSET + 4 * jumped..][..4], new.onset.into()) as u8
        } else {
            0
        };
        let mut height = old.height;
        if !coder.bit(&mut self.0[SAME_HEIGHT + surfed], old.height == new.height) {
            let counts = (&mut self.0[HEIGHT..][..32]).try_into().expect("that is a number's contexts");
            let rise = coder.number(counts, zigzag(i32::from(new.height) - i32::from(old.height)));
            height = height.wrapping_add(unzigzag(rise) as u8);
        }
        FarView { height, pose, onset, ..old }
    }
}
