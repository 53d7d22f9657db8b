//! Finds the slabs near a place. It is a list for each square of a grid: slow to build and quick to ask, which suits
//! a terrain that never changes.

use super::solid::Solid;
use super::{MARGIN, note_lookup};
use crate::{Bounds, Place, Slab};

/// Squares are a metre wide, or as much wider as leaves no more than this.
const MOST_SQUARES: usize = 1 << 17;
/// And as much wider again as lists no more slabs than this, over all squares. A client indexes whatever a gate sends.
const MOST_LISTED: usize = 1 << 22;
const METRE_SHIFT: u32 = 16;

#[derive(Debug, Default)]
pub(crate) struct SlabIndex {
    solids: Vec<Solid>,
    /// Around them all, if there are any.
    extent: Option<Bounds>,
    /// A square is 2 to this power units wide.
    shift: u32,
    columns: usize,
    /// Where each square's list starts in `listed`, and where the last ends.
    starts: Vec<u32>,
    listed: Vec<u32>,
}

impl SlabIndex {
    pub fn new(slabs: &[Slab]) -> SlabIndex {
        let solids = Vec::from_iter(slabs.iter().map(Solid::slab));
        let Some(all) = solids.iter().map(|solid| solid.bounds.grown(MARGIN)).reduce(Bounds::union) else {
            return SlabIndex::default();
        };
        let shape = |shift: u32| [all.max.x, all.max.y].map(|most| (most >> shift) as usize + 1);
        let covered = |solid: &Solid, shift: u32| {
            let Bounds { min, max } = solid.bounds.grown(MARGIN);
            let across = |from: i32, to: i32| ((to >> shift) - (from.max(0) >> shift)) as usize + 1;
            across(min.x, max.x) * across(min.y, max.y)
        };
        let fits = |&shift: &u32| {
            shape(shift).iter().product::<usize>() <= MOST_SQUARES
                && solids.iter().map(|solid| covered(solid, shift)).sum::<usize>() <= MOST_LISTED
        };
        let shift = (METRE_SHIFT..31).find(fits).expect("four squares span all");
        let ([columns, rows], half) = (shape(shift), 1 << (shift - 1));
        let mut lists = vec![Vec::new(); columns * rows];
        for (nth, solid) in solids.iter().enumerate() {
            let Bounds { min, max } = solid.bounds.grown(MARGIN);
            let squares = |from: i32, to: i32| from.max(0) >> shift..=to >> shift;
            for (column, row) in
                squares(min.y, max.y).flat_map(|row| squares(min.x, max.x).map(move |it| (it, row)))
            {
                let middle = Place { x: (column << shift) + half, y: (row << shift) + half };
                // A square's corners are less than one and a half halves from its middle.
                if solid.surrounds(middle, -(MARGIN + half + half / 2)) {
                    lists[row as usize * columns + column as usize].push(nth as u32);
                }
            }
        }
        let ends =
            lists.iter().scan(0, |end, list| Some(*end + list.len() as u32).inspect(|&next| *end = next));
        SlabIndex {
            starts: [0].into_iter().chain(ends).collect(),
            listed: lists.concat(),
            solids,
            extent: Some(all),
            shift,
            columns,
        }
    }

    /// All within [`MARGIN`] of a place, and some others, in the terrain's order.
    #[inline]
    pub(super) fn near(&self, place: Place) -> impl Iterator<Item = &Solid> + Clone {
        let [column, row] = [place.x, place.y].map(|at| (at.max(0) >> self.shift) as usize);
        let square = (column < self.columns).then(|| row * self.columns + column);
        let list = match square.and_then(|square| self.starts.get(square..square + 2)) {
            Some(&[start, end]) => &self.listed[start as usize..end as usize],
            _ => &[],
        };
        list.iter().map(|&nth| &self.solids[nth as usize])
    }

    /// All that meet a path which is short or along an axis, and some others, some of them more than once.
    pub(super) fn along(&self, path: Bounds) -> impl Iterator<Item = &Solid> {
        let places = |path: Bounds| {
            let (length, margin) = (path.extent(path.longer_axis()), MARGIN as u32);
            (margin..=length + margin).step_by(2 * margin as usize).map(move |by| Place {
                x: path.min.x.saturating_add_unsigned(by).min(path.max.x),
                y: path.min.y.saturating_add_unsigned(by).min(path.max.y),
            })
        };
        let over_terrain = self.extent.and_then(|extent| extent.overlap(path));
        over_terrain.into_iter().flat_map(places).inspect(|_| note_lookup()).flat_map(|at| self.near(at))
    }

    pub(super) fn all(&self) -> &[Solid] {
        &self.solids
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Footing;

    #[test]
    fn many_wide_slabs_make_a_small_index_that_still_finds_them_all() {
        let corners = [[0.0, 0.0], [360.0, 0.0], [360.0, 360.0], [0.0, 360.0]];
        let corners = corners.map(|[x, y]| Place::from_metres(x, y)).to_vec();
        let index =
            SlabIndex::new(&vec![Slab { corners, height: 0, slope: [0; 2], footing: Footing::Floor }; 500]);
        assert!(index.listed.len() <= MOST_LISTED, "{} for 10 kB of terrain", index.listed.len());
        assert_eq!(index.near(Place::from_metres(360.9, 7.0)).count(), 500);
    }
}
