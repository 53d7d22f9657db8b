//! Solids that can change in any tick, so their index is one that is quick to build.

use std::sync::OnceLock;

use super::solid::Solid;
use super::tree::{Group, Question, Tree};
use super::{Disc, MARGIN, note_look};
use crate::strips::{Strips, count_in_both, in_both, in_both_from, is_in_both};
use crate::{Axis, Bounds, Place};

/// So many near one place are quicker to look at than to search.
const FEW: usize = 32;

#[derive(Clone, Debug)]
pub(super) struct Rectangles {
    /// The blocks that stand on the ground, and then the raised ones and the zones.
    pub solids: Vec<Solid>,
    /// How many stand on the ground.
    pub blocks: usize,
    columns: Strips,
    rows: Strips,
    /// Of the blocks. Most venues never need it.
    tree: OnceLock<Tree>,
}

impl Rectangles {
    pub fn new(size: Place, solids: Vec<Solid>) -> Rectangles {
        Rectangles::of_parts(size, solids.into_iter().map(|solid| (solid.bounds, solid)).collect())
    }

    /// Each solid is found only near the part of it that is given.
    pub fn of_parts(size: Place, parts: Vec<(Bounds, Solid)>) -> Rectangles {
        let near = || parts.iter().map(|(part, _)| part.grown(MARGIN));
        Rectangles {
            blocks: parts.partition_point(|(_, solid)| solid.is_grounded_block()),
            columns: Strips::new(size.x, near().map(|near| near.min.x..=near.max.x)),
            rows: Strips::new(size.y, near().map(|near| near.min.y..=near.max.y)),
            solids: parts.into_iter().map(|(_, solid)| solid).collect(),
            tree: OnceLock::new(),
        }
    }

    /// All within [`MARGIN`], and some others.
    #[inline(always)]
    pub fn near(&self, place: Place) -> impl Iterator<Item = &Solid> {
        in_both(self.columns.at(place.x), self.rows.at(place.y)).map(|nth| self.look_at(nth))
    }

    /// The same, but of many blocks only those that decide a question.
    #[inline(always)]
    pub fn deciding_near(&self, place: Place, question: Question) -> impl Iterator<Item = &Solid> {
        self.deciding([self.columns.at(place.x), self.rows.at(place.y)], question)
    }

    /// All that decide whether a way is clear, and some others. It must be short or along an axis, and a long one costs no more.
    pub fn along(&self, disc: Disc, way @ [from, to]: [Place; 2]) -> impl Iterator<Item = &Solid> {
        let path = Bounds::at(from).union(Bounds::at(to));
        let (columns, rows) = (self.columns.at(path.centre().x), self.rows.at(path.centre().y));
        let is_short = |axis| path.extent(axis) < 2 * MARGIN as u32;
        let strips =
            [if is_short(Axis::X) { columns } else { rows }, if is_short(Axis::Y) { rows } else { columns }];
        self.deciding(strips, Question::Way(disc, way))
    }

    #[inline(always)]
    pub fn none_near(&self, place: Place) -> bool {
        self.columns.at(place.x).iter().zip(self.rows.at(place.y)).all(|(one, other)| one & other == 0)
    }

    /// As [`Tree::best`], of the blocks near a place. There must be some blocks.
    pub fn best_near<S: Ord + Copy>(
        &self,
        place: Place,
        score: impl Fn(&Group) -> Option<S>,
    ) -> Option<&Solid> {
        let is_near = |nth| is_in_both(self.columns.at(place.x), self.rows.at(place.y), nth);
        self.tree().best(is_near, score).map(|nth| &self.solids[nth as usize])
    }

    #[inline(always)]
    fn deciding<'a>(
        &'a self,
        [one, other]: [&'a [u64]; 2],
        question: Question,
    ) -> impl Iterator<Item = &'a Solid> {
        let is_pile = self.blocks > FEW && count_in_both(one, other) > FEW;
        let (found, count) = if is_pile { self.search([one, other], question) } else { ([0; 4], 0) };
        let rest = in_both_from(one, other, if is_pile { self.blocks } else { 0 });
        (0..count).map(move |nth| found[nth] as usize).chain(rest).map(|nth| self.look_at(nth))
    }

    /// The numbers of the blocks that decide it, and how many they are.
    #[cold]
    fn search(&self, [one, other]: [&[u64]; 2], question: Question) -> ([u32; 4], usize) {
        let found = self.tree().deciding(question, &self.solids, |nth| is_in_both(one, other, nth));
        let (mut numbers, mut count) = ([0; 4], 0);
        for nth in found.into_iter().flatten() {
            numbers[count] = nth;
            count += 1;
        }
        (numbers, count)
    }

    fn tree(&self) -> &Tree {
        self.tree.get_or_init(|| Tree::new(&self.solids[..self.blocks]))
    }

    #[inline(always)]
    fn look_at(&self, nth: usize) -> &Solid {
        note_look();
        &self.solids[nth]
    }
}
