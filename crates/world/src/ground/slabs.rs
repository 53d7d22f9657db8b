//! Finds the slabs near a place. It is a list for each square of a grid: slow to build and quick to ask, which suits
//! a terrain that never changes.

use std::ops::Range;

use super::solid::Solid;
use super::{MARGIN, note_look, note_lookup};
use crate::{Bounds, Place, Slab};

/// Squares are a metre wide, or as much wider as leaves no more than this.
const MOST_SQUARES: usize = 1 << 17;
/// And as much wider again as lists no more slabs than this, over all squares. A client indexes whatever a gate sends.
const MOST_LISTED: usize = 1 << 22;
const METRE_SHIFT: u32 = 16;
/// On fine terrain a square lists thousands, of which a body touches few. Slabs that follow each other lie together,
/// as the importer writes them, so runs of these lengths can be passed over at once.
const RUNS: [usize; 3] = [512, 64, 8];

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
    /// For each of [`RUNS`], the bounds of each such run of `listed`.
    runs: [Vec<Bounds>; 3],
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
        let listed = lists.concat();
        let around = |run: &[u32]| run.iter().map(|&nth| solids[nth as usize].bounds).reduce(Bounds::union);
        SlabIndex {
            starts: [0].into_iter().chain(ends).collect(),
            runs: RUNS.map(|length| listed.chunks(length).filter_map(around).collect()),
            listed,
            solids,
            extent: Some(all),
            shift,
            columns,
        }
    }

    /// All within [`MARGIN`] of a place that meet an area, and some others, in the terrain's order.
    #[inline]
    pub(super) fn near(&self, place: Place, area: Bounds) -> impl Iterator<Item = &Solid> {
        let [column, row] = [place.x, place.y].map(|at| (at.max(0) >> self.shift) as usize);
        let square = (column < self.columns).then(|| row * self.columns + column);
        let (start, end) = match square.and_then(|square| self.starts.get(square..square + 2)) {
            Some(&[start, end]) => (start as usize, end as usize),
            _ => (0, 0),
        };
        // A short list is one run.
        let mut next = if end - start <= RUNS[1] { end } else { start };
        let mut run = self.listed[start..next].iter();
        std::iter::from_fn(move || {
            if run.len() == 0 && next < end {
                let found = self.first_run_that_meets(area, next..end);
                (next, run) = (found.end, self.listed[found].iter());
            }
            run.next().inspect(|_| note_look()).map(|&nth| &self.solids[nth as usize])
        })
    }

    /// Of a stretch of `listed`. If there is none, it is empty and at the end.
    #[inline(never)]
    fn first_run_that_meets(&self, area: Bounds, Range { mut start, end }: Range<usize>) -> Range<usize> {
        let after = |start: usize, length| (start + 1).next_multiple_of(length).min(end);
        while start < end {
            note_look();
            let misses = |&(length, runs): &(usize, &Vec<Bounds>)| !runs[start / length].meets(area);
            let Some((length, _)) = RUNS.into_iter().zip(&self.runs).find(misses) else { break };
            start = after(start, length);
        }
        start..after(start, RUNS[2])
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
        over_terrain
            .into_iter()
            .flat_map(places)
            .inspect(|_| note_lookup())
            .flat_map(move |at| self.near(at, path))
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
        let index = SlabIndex::new(&vec![
            Slab {
                corners,
                height: 0,
                slope: [0; 2],
                footing: Footing::Floor,
                underside: 0
            };
            500
        ]);
        assert!(index.listed.len() <= MOST_LISTED, "{} for 10 kB of terrain", index.listed.len());
        let place = Place::from_metres(360.9, 7.0);
        assert_eq!(index.near(place, Bounds::at(place).grown(MARGIN)).count(), 500);
    }
}
