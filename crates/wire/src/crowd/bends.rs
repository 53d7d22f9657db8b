//! How far from a straight line those went who turned between two showings. A calm crowd has none.
//!
//! A straight line is over 45 cm out for one mosher in eight. Finer places would not mend that, and cost bytes for everyone.

use super::entropy::{Coder, Counts, NumberCounts, Reader, Writer};
use super::level::each_among;
use super::slice::{Slice, square_of};
use super::view::Level;
use crate::frame::{unzigzag, zigzag};
use crate::{STEPS_PER_METRE, View};

/// In a view's steps: 42 cm. One who would be drawn further out than this is given a bend.
const STRAYS_STEPS: i32 = 54;
/// A showing has bends only if more than one member in so many strays. Otherwise 99% of places are within 45 cm without them.
const STRAYS_ONE_IN: usize = 40;
/// A bend is counted in these many steps.
const BEND_STEPS: i32 = 32;
/// One who is further out has not gone there on foot.
const MOST_BEND: i32 = 15;

/// Where a body was halfway between two showings, east and north of the middle of the line between them, in quarters of a metre.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Bend(pub [i8; 2]);

impl Bend {
    pub fn metres(self) -> [f32; 2] {
        self.0.map(|it| (i32::from(it) * BEND_STEPS) as f32 / STEPS_PER_METRE as f32)
    }

    /// One for each of the `views`. `earlier` are the slice's views 30, 20 and 10 ticks before.
    pub(super) fn of_each(level: Level, views: &[View], earlier: [&[View]; 3]) -> Vec<Bend> {
        let mut finders = earlier.map(each_among);
        let bend = |view: &View| {
            let [first, second, third] = finders.each_mut().map(|find| find(view));
            Some(Bend::of(level, [first?, second?, third?, view]))
        };
        views.iter().map(bend).map(Option::unwrap_or_default).collect()
    }

    fn of(level: Level, path: [&View; 4]) -> Bend {
        let drawn = |view: &View| level.middle(view.body, level.locate(view.body, [view.x, view.y]).0);
        let (from, to) = (drawn(path[0]), drawn(path[3]));
        let off = |thirds: u32| {
            let at = [path[thirds as usize].x, path[thirds as usize].y];
            [0, 1].map(|axis| at[axis] as i32 - ((from[axis] * (3 - thirds) + to[axis] * thirds) / 3) as i32)
        };
        let (early, late) = (off(1), off(2));
        let strays =
            |[x, y]: [i32; 2]| i64::from(x).pow(2) + i64::from(y).pow(2) > STRAYS_STEPS.pow(2).into();
        if !strays(early) && !strays(late) {
            return Bend::default();
        }
        // A parabola is eight ninths as far out at its thirds as at its middle.
        let bend =
            [0, 1].map(|axis| (9 * (early[axis] + late[axis]) + 8 * BEND_STEPS).div_euclid(16 * BEND_STEPS));
        if bend.iter().all(|it| it.abs() <= MOST_BEND) {
            Bend(bend.map(|it| it as i8))
        } else {
            Bend::default()
        }
    }

    /// In a showing of so many members, of whom so many are `bent`.
    pub(super) fn are_needed(bent: usize, members: usize) -> bool {
        bent * STRAYS_ONE_IN > members
    }

    /// The piece for a showing whose members have these `bends`. Empty if too few have any.
    pub(super) fn encode(slice: &Slice, bends: &[Bend]) -> Vec<u8> {
        if !Bend::are_needed(bends.iter().filter(|&&it| it != Bend::default()).count(), bends.len()) {
            return Vec::new();
        }
        let (mut writer, mut code) = (Writer::default(), Vec::new());
        Bend::code(&mut writer, slice, bends);
        writer.finish(&mut code);
        [&slice.checksum_with(&code).to_le_bytes()[..], &code].concat()
    }

    /// One for each member, unless the piece is damaged or was made for another showing.
    pub fn decode(piece: &[u8], slice: &Slice) -> Option<Vec<Bend>> {
        let (&checksum, code) = piece.split_first_chunk()?;
        let mut reader =
            Reader::new(code).filter(|_| slice.checksum_with(code) == u32::from_le_bytes(checksum))?;
        Some(Bend::code(&mut reader, slice, &[]))
    }

    /// Those who turn are mostly together. A reader has no bends to pass.
    fn code(coder: &mut impl Coder, slice: &Slice, bends: &[Bend]) -> Vec<Bend> {
        let (mut bents, mut ways) = ([Counts::default(); 2], NumberCounts::default());
        let mut has_bent = [false; 1 << 12];
        let code = |nth: usize| {
            let bend = bends.get(nth).copied().unwrap_or_default();
            let has_bent = &mut has_bent[square_of(slice.members[nth].view)];
            if !coder.bit(&mut bents[usize::from(*has_bent)], bend != Bend::default()) {
                return Bend::default();
            }
            *has_bent = true;
            Bend(bend.0.map(|way| unzigzag(coder.number(&mut ways, zigzag(way.into()))) as i8))
        };
        (0..slice.members.len()).map(code).collect()
    }
}
