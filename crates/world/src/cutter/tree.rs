//! The cuts within cuts, and when one of them is moved or made anew.

use super::PlacementUnit;
use super::cut::{Cut, Leanings, weight};
use crate::{Axis, Bounds};

/// One piece may be this much heavier than its share. A side with n pieces gets 1/√n of that, which leaves
/// room for the cuts within it.
const TOLERANCE: f64 = 0.25;
/// A cut is moved only if that takes at least this part of a share off each piece of its heavier side. So a
/// large placement unit, which tips whichever side it is on, is not passed to and fro.
const WORTH_MOVING: f64 = 0.04;
/// A cut is turned, and all within it made anew, if that makes its seam this many times lighter.
const WORTH_TURNING: u64 = 2;

#[derive(Clone, Debug)]
pub enum Tree {
    /// One piece, or several whose cuts have yet to be made.
    Uncut(Vec<u16>),
    Fork(Cut, Box<[Tree; 2]>),
}

/// What holds throughout one cutting.
pub struct Round {
    /// The mean weight of a piece.
    share: f64,
    /// By piece: the mean of its placement units' centres, if it has any.
    middles: Vec<Option<[i64; 2]>>,
    leanings: Leanings,
    review: bool,
    /// Whether the pieces were made by another cutter, whose cuts are not known.
    pub inherits: bool,
}

impl Tree {
    /// Each dropped piece leaves its ground to whatever is across its last cut.
    pub fn without_pieces_from(self, first: u16) -> Option<Tree> {
        match self {
            Tree::Uncut(mut pieces) => {
                pieces.retain(|&piece| piece < first);
                (!pieces.is_empty()).then_some(Tree::Uncut(pieces))
            }
            Tree::Fork(cut, sides) => match sides.map(|side| side.without_pieces_from(first)) {
                [Some(low), Some(high)] => Some(Tree::Fork(cut, Box::new([low, high]))),
                [low, high] => low.or(high),
            },
        }
    }

    /// Makes it up to one piece for each load. A new piece shares the ground of the heaviest.
    pub fn with_pieces_for(mut self, loads: &[u64]) -> Tree {
        let mut leaves = self.leaves_mut();
        for piece in leaves.len()..loads.len() {
            let heaviest =
                leaves.iter_mut().max_by_key(|leaf| loads[usize::from(leaf[0])] / leaf.len() as u64);
            heaviest.expect("a tree has a leaf").push(piece as u16);
        }
        self
    }

    pub fn deal(&mut self, placement_units: &mut [PlacementUnit], round: &mut Round) {
        match self {
            Tree::Uncut(pieces) => match pieces[..] {
                [piece] => {
                    return placement_units
                        .iter_mut()
                        .for_each(|placement_unit| placement_unit.piece = piece);
                }
                _ => *self = round.fork(pieces, placement_units),
            },
            Tree::Fork(cut, sides) => {
                let [low, high] = sides.each_ref().map(Tree::pieces);
                round.leanings.set(&low, &high);
                *cut = round.balanced(*cut, [low.len(), high.len()], placement_units);
                if round.review && round.should_turn(*cut, [low.len(), high.len()], placement_units) {
                    *self = round.fork(&[low, high].concat(), placement_units);
                }
            }
        }
        let Tree::Fork(cut, sides) = self else { unreachable!("several pieces have been forked") };
        round.leanings.set(&sides[0].pieces(), &sides[1].pieces());
        for (side, placement_units) in sides.iter_mut().zip(cut.divide(placement_units, &round.leanings)) {
            side.deal(placement_units, round);
        }
    }

    pub fn list_cells(&self, cell: Bounds, cells: &mut Vec<(u16, Bounds)>) {
        match self {
            Tree::Uncut(pieces) => cells.extend(pieces.iter().map(|&piece| (piece, cell))),
            Tree::Fork(cut, sides) => {
                sides.iter().zip(cut.halves(cell)).for_each(|(side, half)| side.list_cells(half, cells));
            }
        }
    }

    fn pieces(&self) -> Vec<u16> {
        match self {
            Tree::Uncut(pieces) => pieces.clone(),
            Tree::Fork(_, sides) => sides.iter().flat_map(Tree::pieces).collect(),
        }
    }

    pub fn leaves_mut(&mut self) -> Vec<&mut Vec<u16>> {
        match self {
            Tree::Uncut(pieces) => vec![pieces],
            Tree::Fork(_, sides) => sides.iter_mut().flat_map(Tree::leaves_mut).collect(),
        }
    }
}

impl Round {
    pub fn new(placement_units: &[PlacementUnit], pieces: usize, review: bool) -> Round {
        let mut sums = vec![[0; 3]; pieces];
        for placement_unit in placement_units {
            if let Some([x, y, total]) = sums.get_mut(usize::from(placement_unit.piece)) {
                let weight = i64::from(placement_unit.weight);
                *x += weight * i64::from(placement_unit.centre.x);
                *y += weight * i64::from(placement_unit.centre.y);
                *total += weight;
            }
        }
        let middles = sums.iter().map(|&[x, y, total]| (total > 0).then(|| [x / total, y / total])).collect();
        Round {
            share: weight(placement_units) as f64 / pieces as f64,
            middles,
            leanings: Leanings::new(pieces),
            review,
            inherits: false,
        }
    }

    /// A new cut, along whichever axis has the lighter seam. Pieces go to the side where they are now, and those
    /// that are inherited keep their weight if they may.
    fn fork(&mut self, pieces: &[u16], placement_units: &[PlacementUnit]) -> Tree {
        let counts = [pieces.len() / 2, pieces.len().div_ceil(2)];
        let longer = Bounds::around(placement_units.iter().map(|placement_unit| placement_unit.centre))
            .map_or(Axis::X, Bounds::longer_axis);
        let forks = [longer, longer.other()].map(|axis| {
            let mut low = pieces.to_vec();
            low.sort_by_key(|&piece| self.middles[usize::from(piece)].map(|middle| middle[axis as usize]));
            let high = low.split_off(counts[0]);
            self.leanings.set(&low, &high);
            let mut cut = self.even_cut(axis, counts, placement_units);
            if self.inherits && pieces.iter().all(|&piece| self.middles[usize::from(piece)].is_some()) {
                let held = weight(placement_units.iter().filter(|it| low.contains(&it.piece)));
                cut = self.balanced(
                    Cut::leaving(held, axis, placement_units, &self.leanings),
                    counts,
                    placement_units,
                );
            }
            (cut, [low, high])
        });
        let (cut, sides) =
            forks.into_iter().min_by_key(|(cut, _)| cut.seam(placement_units)).expect("there are two");
        Tree::Fork(cut, Box::new(sides.map(Tree::Uncut)))
    }

    /// The same cut, unless a side is too heavy and moving it helps. `counts` are of each side's pieces.
    fn balanced(&self, cut: Cut, counts: [usize; 2], placement_units: &[PlacementUnit]) -> Cut {
        let total = weight(placement_units);
        let shares = |cut: Cut| {
            let low = cut.weight_below(placement_units, &self.leanings);
            [(low, counts[0]), (total - low, counts[1])]
                .map(|(load, count)| load as f64 / count as f64 / self.share)
        };
        let now = shares(cut);
        if !now.iter().zip(counts).any(|(&load, count)| load > 1.0 + TOLERANCE / (count as f64).sqrt()) {
            return cut;
        }
        let moved = self.even_cut(cut.axis, counts, placement_units);
        let heavier = |[low, high]: [f64; 2]| low.max(high);
        if heavier(now) - heavier(shares(moved)) >= WORTH_MOVING { moved } else { cut }
    }

    fn should_turn(&self, cut: Cut, counts: [usize; 2], placement_units: &[PlacementUnit]) -> bool {
        let seam = cut.seam(placement_units);
        // A seam that is light already is not worth the handoffs.
        seam as f64 > weight(placement_units) as f64 / 8.0
            && self.even_cut(cut.axis.other(), counts, placement_units).seam(placement_units) * WORTH_TURNING
                < seam
    }

    fn even_cut(&self, axis: Axis, [low, high]: [usize; 2], placement_units: &[PlacementUnit]) -> Cut {
        Cut::leaving(
            weight(placement_units) * low as u64 / (low + high) as u64,
            axis,
            placement_units,
            &self.leanings,
        )
    }
}
