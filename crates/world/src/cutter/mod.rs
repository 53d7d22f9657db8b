//! Divides a crowd into compact pieces of about equal weight, and moves few when it does so again.
//!
//! It is recursive coordinate bisection (Berger and Bokhari, 1987) with a memory: a cut stays where it
//! is until one side is too heavy or the crowd has changed its shape, and whoever is close to a cut stays
//! on the side that they were on. It deals in *placement units*, which it never divides: a whole island, or one
//! body of an island that is too big.

mod cut;
mod tree;

use crate::{Bounds, Place};
use tree::{Round, Tree};

/// Something to be kept in one piece.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlacementUnit {
    pub centre: Place,
    pub weight: u32,
    /// The piece that it is in, or [`PlacementUnit::NO_PIECE`].
    pub piece: u16,
    /// For the caller to know it by.
    pub label: u32,
}

impl PlacementUnit {
    pub const NO_PIECE: u16 = u16::MAX;
}

/// The cuts that were last made.
#[derive(Clone, Debug, Default)]
pub struct Cutter {
    tree: Option<Tree>,
    rounds: u64,
}

impl Cutter {
    /// Asking whether a cut should be turned costs more than all the rest, so it is done once in this many.
    const REVIEW_EVERY: u64 = 5;

    /// Puts each placement unit in a piece below `pieces`, and leaves them in another order. One that
    /// outweighs a piece's share is given a piece, and from then on weighs that share.
    pub fn cut(&mut self, placement_units: &mut [PlacementUnit], pieces: usize) {
        let pieces = pieces.clamp(1, PlacementUnit::NO_PIECE.into());
        level(placement_units, pieces);
        let mut loads = vec![0; pieces];
        for placement_unit in &*placement_units {
            if let Some(load) = loads.get_mut(usize::from(placement_unit.piece)) {
                *load += u64::from(placement_unit.weight);
            }
        }
        let mut tree = match self.tree.take().and_then(|tree| tree.without_pieces_from(pieces as u16)) {
            Some(tree) => tree.with_pieces_for(&loads),
            None => Tree::Uncut((0..pieces as u16).collect()),
        };
        self.rounds += 1;
        let mut round = Round::new(placement_units, pieces, self.rounds.is_multiple_of(Self::REVIEW_EVERY));
        round.inherits = self.rounds == 1;
        tree.deal(placement_units, &mut round);
        self.tree = Some(tree);
    }

    /// Gives each piece's ground to the one that `new` names for it. No two may be given the same.
    pub fn renumber(&mut self, new: impl Fn(u16) -> u16) {
        let pieces = self.tree.iter_mut().flat_map(Tree::leaves_mut).flatten();
        pieces.for_each(|piece| *piece = new(*piece));
    }

    /// Where in `ground` each piece is, give or take what overhangs its cuts. By piece.
    pub fn cells(&self, ground: Bounds) -> Vec<(u16, Bounds)> {
        let mut cells = Vec::new();
        self.tree.iter().for_each(|tree| tree.list_cells(ground, &mut cells));
        cells.sort_unstable_by_key(|&(piece, _)| piece);
        cells
    }
}

/// Lowers the heaviest placement units to the share that the other pieces are left with. Otherwise such a placement unit
/// would claim several pieces, and all but one of them would be empty.
fn level(placement_units: &mut [PlacementUnit], pieces: usize) {
    let mut share = u64::MAX;
    for _ in 0..pieces {
        let heavy =
            placement_units.iter().filter(|placement_unit| u64::from(placement_unit.weight) > share).count();
        let rest = cut::weight(
            placement_units.iter().filter(|placement_unit| u64::from(placement_unit.weight) <= share),
        );
        let lower = rest.div_ceil(pieces.saturating_sub(heavy).max(1) as u64).max(1);
        if lower >= share {
            break;
        }
        share = lower;
    }
    placement_units
        .iter_mut()
        .for_each(|placement_unit| placement_unit.weight = share.min(placement_unit.weight.into()) as u32);
}
