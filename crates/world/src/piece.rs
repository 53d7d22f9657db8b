//! Part of a crowd, with all that is needed to move it through one tick.

use crate::{Body, Bounds, Ground, REACH, Solver, Touch};

/// Some bodies and their halo. It borrows nothing, so it can be advanced on any thread.
#[derive(Clone, Debug, Default)]
pub struct Piece {
    /// Its own, then the halo.
    bodies: Vec<Body>,
    /// Where each of `bodies` is in the crowd.
    indices: Vec<u32>,
    own: usize,
    /// By index in the crowd. A touch across a cut is kept by the piece that owns its lower index.
    touches: Vec<Touch>,
}

impl Piece {
    /// `own` and `halo` are indices into `crowd`.
    pub fn new(crowd: &[Body], own: &[u32], halo: &[u32]) -> Piece {
        let indices = [own, halo].concat();
        let bodies = indices.iter().map(|&index| crowd[index as usize]).collect();
        Piece { bodies, indices, own: own.len(), touches: Vec::new() }
    }

    /// Cuts a crowd into `count` compact pieces of equal size, without regard for islands.
    pub fn cut(crowd: &[Body], count: usize) -> Vec<Piece> {
        let mut pieces = Vec::new();
        let mut everyone: Vec<u32> = (0..crowd.len() as u32).collect();
        bisect(crowd, &mut everyone, Vec::new(), count.max(1), &mut pieces);
        pieces
    }

    pub fn advance(&mut self, ground: &Ground, solver: &mut Solver) {
        solver.advance(ground, &mut self.bodies, self.own);
        let index = |at: u32| self.indices[at as usize];
        let is_ours = |touch: &Touch| {
            let lower = if index(touch.a) < index(touch.b) { touch.a } else { touch.b };
            (lower as usize) < self.own
        };
        let ours = solver.touches().filter(is_ours);
        self.touches.clear();
        self.touches.reserve(4 * self.own);
        ours.for_each(|touch| self.touches.push(Touch { a: index(touch.a), b: index(touch.b), ..touch }));
    }

    /// Its own bodies, each with its index in the crowd.
    pub fn own(&self) -> impl ExactSizeIterator<Item = (usize, Body)> {
        self.indices[..self.own].iter().zip(&self.bodies).map(|(&index, &body)| (index as usize, body))
    }

    pub(crate) fn touches(&self) -> &[Touch] {
        &self.touches
    }
}

/// `others` holds at least everyone else who is within reach of `own`.
fn bisect(crowd: &[Body], own: &mut [u32], mut others: Vec<u32>, count: usize, pieces: &mut Vec<Piece>) {
    let place = |index: &u32| crowd[*index as usize].place();
    let Some(bounds) = Bounds::around(own.iter().map(place)) else { return };
    others.retain(|index| bounds.grown(REACH).contains(place(index)));
    if count == 1 {
        return pieces.push(Piece::new(crowd, own, &others));
    }
    let (axis, middle) = (bounds.longer_axis(), own.len() * (count / 2) / count);
    own.select_nth_unstable_by_key(middle, |index| place(index).along(axis));
    let (low, high) = own.split_at_mut(middle);
    bisect(crowd, low, [&others, &*high].concat(), count / 2, pieces);
    bisect(crowd, high, [&others, &*low].concat(), count - count / 2, pieces);
}
