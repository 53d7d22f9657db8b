//! Solids that can change in any tick, so their index is one that is quick to build.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use super::solid::Solid;
use super::tree::{Group, Question, Tree};
use super::{Disc, MARGIN, note_look};
use crate::strips::{Strips, count_in_both, in_both, in_both_from, is_in_both};
use crate::{Access, Axis, Bounds, Place};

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
    /// If there are many.
    pub zones: Option<Zones>,
}

/// The zones that are rectangles, and have the heights of many others.
#[derive(Clone, Debug)]
pub(super) struct Zones {
    /// One for each [`Solid::storey`].
    trees: Vec<Tree>,
    /// A bit for each solid, set if it is in none of them.
    others: Vec<u64>,
}

impl Zones {
    fn among(solids: &[Solid]) -> Option<Zones> {
        let mut counts = BTreeMap::<_, usize>::new();
        solids.iter().filter_map(Solid::storey).for_each(|storey| *counts.entry(storey).or_default() += 1);
        counts.retain(|_, count| *count > FEW);
        let tree = |&storey| Tree::new(solids, |it| it.storey() == Some(storey));
        let is_other = |solid: &Solid| solid.storey().is_none_or(|storey| !counts.contains_key(&storey));
        let word = |solids: &[Solid]| (0..).zip(solids).map(|(bit, it)| u64::from(is_other(it)) << bit).sum();
        (!counts.is_empty()).then(|| Zones {
            trees: counts.keys().map(tree).collect(),
            others: solids.chunks(64).map(word).collect(),
        })
    }
}

impl Rectangles {
    pub fn new(size: Place, solids: Vec<Solid>) -> Rectangles {
        Rectangles::of_parts(size, solids.into_iter().map(|solid| (solid.bounds, solid)).collect())
    }

    /// Each solid is found only near the part of it that is given.
    pub fn of_parts(size: Place, parts: Vec<(Bounds, Solid)>) -> Rectangles {
        let (parts, solids): (Vec<Bounds>, Vec<Solid>) = parts.into_iter().unzip();
        let near = || parts.iter().map(|part| part.grown(MARGIN));
        Rectangles {
            blocks: solids.partition_point(Solid::is_grounded_block),
            columns: Strips::new(size.x, near().map(|near| near.min.x..=near.max.x)),
            rows: Strips::new(size.y, near().map(|near| near.min.y..=near.max.y)),
            zones: Zones::among(&solids),
            solids,
            tree: OnceLock::new(),
        }
    }

    /// All within [`MARGIN`], and some others.
    #[inline(always)]
    pub fn near(&self, place: Place) -> impl Iterator<Item = &Solid> {
        in_both(self.columns.at(place.x), self.rows.at(place.y)).map(|nth| self.look_at(nth))
    }

    /// The same, but of many blocks or zones only those that decide a question.
    #[inline(always)]
    pub fn deciding_near(
        &self,
        place: Place,
        role: Access,
        question: Question,
    ) -> impl Iterator<Item = &Solid> {
        self.deciding([self.columns.at(place.x), self.rows.at(place.y)], role, question)
    }

    /// All that decide whether a way is clear, and some others. It must be short or along an axis, and a long one costs no more.
    pub fn along(&self, disc: Disc, way @ [from, to]: [Place; 2]) -> impl Iterator<Item = &Solid> {
        let path = Bounds::at(from).union(Bounds::at(to));
        let (columns, rows) = (self.columns.at(path.centre().x), self.rows.at(path.centre().y));
        let is_short = |axis| path.extent(axis) < 2 * MARGIN as u32;
        let strips =
            [if is_short(Axis::X) { columns } else { rows }, if is_short(Axis::Y) { rows } else { columns }];
        self.deciding(strips, disc.role, Question::Way(disc, way))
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
        role: Access,
        question: Question,
    ) -> impl Iterator<Item = &'a Solid> {
        let is_pile = (self.blocks > FEW || self.zones.is_some()) && count_in_both(one, other) > FEW;
        let (found, rest) = if is_pile { self.search([one, other], role, question) } else { (Vec::new(), 0) };
        found.into_iter().chain(in_both_from(one, other, rest)).map(|nth| self.look_at(nth))
    }

    /// The numbers of the solids that decide it, of those before the number that comes with them.
    #[cold]
    fn search(&self, [one, other]: [&[u64]; 2], role: Access, question: Question) -> (Vec<usize>, usize) {
        let is_near = |nth| is_in_both(one, other, nth);
        let numbers = |found: [Option<u32>; 4]| found.into_iter().flatten().map(|nth| nth as usize);
        let (mut found, mut rest) = (Vec::new(), 0);
        if self.blocks > FEW {
            found.extend(numbers(self.tree().deciding(question, &self.solids, is_near, |_| false)));
            rest = self.blocks;
        }
        let Some(Zones { trees, others }) = &self.zones else { return (found, rest) };
        let (blocks, passed) = (found.len(), |it: &Group| it.lets_through(role, question.leaving()));
        found.extend(
            trees.iter().flat_map(|it| numbers(it.deciding(question, &self.solids, is_near, passed))),
        );
        found.extend(in_both_from(one, others, rest).filter(|&nth| is_near(nth)));
        // Of two walls that are as deep, the first counts.
        found[blocks..].sort_unstable();
        (found, self.solids.len())
    }

    fn tree(&self) -> &Tree {
        self.tree.get_or_init(|| Tree::new(&self.solids, Solid::is_grounded_block))
    }

    #[inline(always)]
    fn look_at(&self, nth: usize) -> &Solid {
        note_look();
        &self.solids[nth]
    }
}
