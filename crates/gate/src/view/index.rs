//! The crowd in one tick, laid out so that the bodies near any place are quick to find.
//!
//! Bodies are sorted into rows, and each row into buckets from west to east, by counting. A row's buckets
//! span only the ground that it has bodies on, so neither a long venue nor an empty one costs anything.

use std::ops::{Range, RangeInclusive};

use fearless_simd::{Level, dispatch, prelude::*};
use fearless_simd_macros::simd;
use quayside_wire::{Record, View};
use quayside_world::BodyId;

use super::neighbours::{Neighbours, SPARE_LANES};
use crate::prefetch::prefetch;

/// Farther than any two places are apart, in a view's steps.
const EVERYWHERE: f32 = (1 << 25) as f32;
const BODIES_PER_BUCKET: u32 = 2;
/// For one player. More would wait for the processor's few places for reads that are under way.
const MOST_PREFETCHED: usize = 96;
/// Bodies that are more than so many south of a player's reach are not theirs to ask for.
const SWEPT_BACK: usize = 2_048;
const LANE_NUMBERS: [u32; SPARE_LANES] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];

/// The boundary between a player's nearest neighbours and the rest.
#[derive(Clone, Copy, Debug)]
pub struct Edge {
    /// Of the distance to the last of them.
    pub square: f32,
    /// Someone who is just as far was left out.
    pub tied: bool,
}

/// How an index is to be drawn.
#[derive(Clone, Copy, Debug)]
pub struct Layout {
    /// Searches are quickest if a row is about half as deep as they reach.
    pub row_steps: u32,
    /// Whether distances count height, as they do in a venue that has ceilings.
    pub with_heights: bool,
}

/// Where a search is made from. With no height, as for a camera, distances are measured on the ground.
#[derive(Clone, Copy, Debug)]
pub struct Centre {
    pub at: [u32; 2],
    z: Option<u16>,
}

impl From<[u32; 2]> for Centre {
    #[inline]
    fn from(at: [u32; 2]) -> Centre {
        Centre { at, z: None }
    }
}

impl From<Record> for Centre {
    #[inline]
    fn from(record: Record) -> Centre {
        Centre { at: record.at(), z: Some(record.view().z) }
    }
}

#[derive(Clone, Copy, Debug)]
struct Row {
    west: u32,
    east: u32,
    bodies: u32,
    first_bucket: u32,
    /// A bucket is 2 to the this many steps wide.
    shift: u32,
}

impl Row {
    const EMPTY: Row = Row { west: u32::MAX, east: 0, bodies: 0, first_bucket: 0, shift: 0 };

    #[inline]
    fn bucket(&self, x: u32) -> usize {
        (self.first_bucket + ((x - self.west) >> self.shift)) as usize
    }
}

#[derive(Debug, Default)]
pub struct SpatialIndex {
    south: u32,
    /// A row is 2 to the this many steps deep.
    shift: u32,
    rows: Vec<Row>,
    /// Where each bucket starts in `records`, and then where the last one ends.
    starts: Vec<u32>,
    records: Vec<Record>,
    /// What searches read of the records, a vector at a time.
    xs: Vec<f32>,
    ys: Vec<f32>,
    /// Empty unless distances count height.
    zs: Vec<f32>,
    ids: Vec<u32>,
    /// Room to work in: each body's bucket, in the order in which they came.
    buckets: Vec<u32>,
}

impl SpatialIndex {
    pub fn draw<'a>(&mut self, records: impl Iterator<Item = &'a Record> + Clone, layout: Layout) {
        let count = self.lay_rows(records.clone().map(Record::at), layout.row_steps);
        // Counted two places on, so that filling each bucket leaves its start in its own place.
        self.buckets.clear();
        records.clone().for_each(|record| {
            let [x, y] = record.at();
            let bucket = self.rows[((y - self.south) >> self.shift) as usize].bucket(x);
            self.starts[bucket + 2] += 1;
            self.buckets.push(bucket as u32);
        });
        self.starts.iter_mut().fold(0, |before, start| {
            *start += before;
            *start
        });
        self.records.resize(count, Record::default());
        records.enumerate().for_each(|(nth, record)| {
            let next = &mut self.starts[self.buckets[nth] as usize + 1];
            self.records[*next as usize] = *record;
            *next += 1;
        });
        self.xs.resize(count + SPARE_LANES, 0.0);
        self.ys.resize(count + SPARE_LANES, 0.0);
        self.ids.resize(count + SPARE_LANES, 0);
        for (((record, x), y), id) in
            self.records.iter().zip(&mut self.xs).zip(&mut self.ys).zip(&mut self.ids)
        {
            ([*x, *y], *id) = (record.at().map(|steps| steps as f32), record.body().0);
        }
        self.zs.clear();
        if layout.with_heights {
            self.zs.extend(self.records.iter().map(|record| View::steps_up(record.view().z) as f32));
            self.zs.extend([0.0; SPARE_LANES]);
        }
    }

    /// Returns how many places there are.
    fn lay_rows(&mut self, places: impl Iterator<Item = [u32; 2]> + Clone, row_steps: u32) -> usize {
        let widen = |(count, south, north): (u32, u32, u32), [_, y]: [u32; 2]| {
            (count + 1, south.min(y), north.max(y))
        };
        let (count, south, north) = places.clone().fold((0, u32::MAX, 0), widen);
        let depth = north.saturating_sub(south);
        self.south = south;
        self.shift = row_steps.max(2 * depth / (count + 1)).max(1).ilog2();
        self.rows.clear();
        self.rows.resize((depth >> self.shift) as usize + 1, Row::EMPTY);
        places.for_each(|[x, y]| {
            let row = &mut self.rows[((y - south) >> self.shift) as usize];
            (row.west, row.east, row.bodies) = (row.west.min(x), row.east.max(x), row.bodies + 1);
        });
        let mut buckets = 0;
        for row in self.rows.iter_mut().filter(|row| row.bodies > 0) {
            row.shift = ((row.east - row.west) * BODIES_PER_BUCKET / row.bodies).max(1).ilog2();
            row.first_bucket = buckets;
            buckets = row.bucket(row.east) as u32 + 1;
        }
        self.starts.clear();
        self.starts.resize(buckets as usize + 2, 0);
        count as usize
    }

    #[inline]
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    /// Asks memory for the rows up to `north`, beyond the `asked` bodies that it has been asked for. Players are served
    /// from south to north, so an index passes through the cache once in a round, in long runs.
    #[inline]
    pub fn prefetch_through(&self, north: u32, asked: &mut usize) {
        let nth = (north.saturating_sub(self.south) >> self.shift) as usize;
        let Some(row) = self.rows.get(nth).or(self.rows.last()).filter(|row| row.bodies > 0) else { return };
        let last_bucket = row.bucket(row.east);
        let end = self.starts[last_bucket + 1] as usize;
        if *asked > end + SWEPT_BACK {
            *asked = end - row.bodies as usize;
        }
        let start = (*asked).max(end.saturating_sub(SWEPT_BACK));
        if start < end {
            let bodies = start..end.min(start + MOST_PREFETCHED);
            let first_bucket = last_bucket.saturating_sub((end - start) * last_bucket / end);
            prefetch(&self.starts[first_bucket..last_bucket.min(first_bucket + bodies.len())]);
            prefetch(&self.xs[bodies.clone()]);
            prefetch(&self.ys[bodies.clone()]);
            prefetch(&self.ids[bodies.clone()]);
            *asked = bodies.end;
            prefetch(&self.records[bodies]);
        }
    }

    /// The index of a body that is at most `steps` from `at` along each axis.
    #[inline]
    pub fn find(&self, body: BodyId, at: [u32; 2], steps: u32) -> Option<u32> {
        dispatch!(Level::new(), simd => self.find_with(simd, body, at, steps))
    }

    /// Finds exactly the `count` others who are nearest to the body at index `own`, or all if there are fewer.
    /// `reach` is a guess at how far the last of them is, and is left as the truth: a crowd changes little
    /// in a tick, so the next search looks at few that it does not keep.
    #[inline]
    pub fn neighbours(&self, own: u32, count: usize, reach: &mut f32, found: &mut Neighbours) -> Edge {
        let square = dispatch!(Level::new(), simd => self.neighbours_with(simd, own, count, reach, found));
        let tied = found.indices().len() > count;
        if tied {
            found.break_ties(count, square, &self.ids);
        }
        Edge { square, tied }
    }

    /// Corrects `reach` to how far the last of the `count` bodies nearest to `at` is.
    #[inline]
    pub fn measure(&self, at: Centre, count: usize, reach: &mut f32, found: &mut Neighbours) {
        dispatch!(Level::new(), simd => self.measure_with(simd, at, count, reach, found));
    }

    /// Finds those whose distances from `at` have these `squares`, or only the nearest `most` of them.
    #[inline]
    pub fn ring(&self, at: Centre, squares: RangeInclusive<f32>, most: usize, found: &mut Neighbours) {
        dispatch!(Level::new(), simd => self.ring_with(simd, at, squares, most, found));
    }

    #[simd]
    fn find_with<S: Simd>(&self, simd: S, body: BodyId, at: [u32; 2], steps: u32) -> Option<u32> {
        for run in self.runs(at, steps) {
            for first in run.step_by(S::u32s::LEN) {
                let ids = S::u32s::from_slice(simd, &self.ids[first..][..S::u32s::LEN]);
                let index = first + ids.simd_eq(body.0).to_bitmask().trailing_zeros() as usize;
                if index < self.records.len().min(first + S::u32s::LEN) {
                    return Some(index as u32);
                }
            }
        }
        None
    }

    #[simd]
    fn neighbours_with<S: Simd>(
        &self,
        simd: S,
        own: u32,
        count: usize,
        reach: &mut f32,
        found: &mut Neighbours,
    ) -> f32 {
        let edge = self.widen(simd, self.records[own as usize].into(), 1 + count, reach, found);
        found.keep_within(simd, edge, own);
        edge
    }

    #[simd]
    fn measure_with<S: Simd>(
        &self,
        simd: S,
        at: Centre,
        count: usize,
        reach: &mut f32,
        found: &mut Neighbours,
    ) {
        self.widen(simd, at, count, reach, found);
    }

    #[simd]
    fn ring_with<S: Simd>(
        &self,
        simd: S,
        at: Centre,
        squares: RangeInclusive<f32>,
        most: usize,
        found: &mut Neighbours,
    ) {
        let limit = *squares.end();
        self.scan(simd, at, squares, found);
        if found.indices().len() > most {
            let edge = if most == 0 { 0.0 } else { found.edge(simd, most, limit) };
            found.break_ties(most, edge, &self.ids);
        }
    }

    /// Finds at least the nearest `count`, and returns the square of the distance to the last of them.
    #[inline(always)]
    fn widen<S: Simd>(
        &self,
        simd: S,
        at: Centre,
        count: usize,
        reach: &mut f32,
        found: &mut Neighbours,
    ) -> f32 {
        let too_few = self.records.len() < count;
        let mut guess = if too_few { EVERYWHERE } else { *reach * 1.03 + 4.0 };
        loop {
            let limit = guess.min(EVERYWHERE) * guess.min(EVERYWHERE);
            self.scan(simd, at, 0.0..=limit, found);
            match found.indices().len() {
                few if few < count && !too_few => guess *= if few * 2 > count { 1.15 } else { 2.0 },
                _ => {
                    let edge = if too_few { limit } else { found.edge(simd, count, limit) };
                    *reach = edge.sqrt();
                    return edge;
                }
            }
        }
    }

    #[inline(always)]
    fn scan<S: Simd>(&self, simd: S, centre: Centre, squares: RangeInclusive<f32>, found: &mut Neighbours) {
        match centre.z.filter(|_| !self.zs.is_empty()) {
            Some(z) => self.scan_from(simd, centre.at, Some(View::steps_up(z) as f32), squares, found),
            None => self.scan_from(simd, centre.at, None, squares, found),
        }
    }

    /// It is inlined twice, so the loop has no test of `z`.
    #[inline(always)]
    fn scan_from<S: Simd>(
        &self,
        simd: S,
        at: [u32; 2],
        z: Option<f32>,
        squares: RangeInclusive<f32>,
        found: &mut Neighbours,
    ) {
        let ([x, y], (least, most), lanes) =
            (at.map(|steps| steps as f32), squares.into_inner(), S::f32s::LEN);
        let lane_numbers = S::u32s::from_slice(simd, &LANE_NUMBERS[..lanes]);
        found.begin(self.records.len());
        for run in self.runs(at, most.sqrt() as u32 + 2) {
            let end = run.end as u32;
            for first in run.step_by(lanes) {
                let east = S::f32s::from_slice(simd, &self.xs[first..][..lanes]) - x;
                let north = S::f32s::from_slice(simd, &self.ys[first..][..lanes]) - y;
                let (indices, mut squares) = (lane_numbers + first as u32, east * east + north * north);
                if let Some(z) = z {
                    let up = S::f32s::from_slice(simd, &self.zs[first..][..lanes]) - z;
                    squares += up * up;
                }
                found.add::<S>(
                    indices,
                    squares,
                    squares.simd_ge(least) & squares.simd_le(most) & indices.simd_lt(end),
                );
            }
        }
        found.end();
    }

    /// For each row, the bodies of the buckets that are within `steps` of `at` along each axis.
    #[inline(always)]
    fn runs(&self, [x, y]: [u32; 2], steps: u32) -> impl Iterator<Item = Range<usize>> {
        let row = |y: u32| (y.saturating_sub(self.south) >> self.shift) as usize;
        let rows = row(y.saturating_sub(steps))..self.rows.len().min(row(y + steps) + 1);
        self.rows.get(rows).unwrap_or_default().iter().map(move |row| {
            let (west, east) = (x.saturating_sub(steps).max(row.west), (x + steps).min(row.east));
            if west > east {
                return 0..0;
            }
            self.starts[row.bucket(west)] as usize..self.starts[row.bucket(east) + 1] as usize
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn the_nearest_are_the_same_in_any_index() {
        let view = |id| View { body: BodyId(id), x: id % 9 * 50, y: id / 9 * 50, ..View::default() };
        let mut records = Vec::from_iter((0..81).map(view).map(Record::new));
        let nearest = [16, 1024].map(|row_steps| {
            let (mut index, mut found) = (SpatialIndex::default(), Neighbours::default());
            records.reverse();
            index.draw(records.iter(), Layout { row_steps, with_heights: false });
            let own = index.find(BodyId(40), [200, 200], 0).unwrap();
            assert!(index.neighbours(own, 30, &mut 100.0, &mut found).tied);
            std::collections::BTreeSet::from_iter(found.indices().iter().map(|&at| index.ids[at as usize]))
        });
        assert_eq!(nearest[0], nearest[1]);
    }

    proptest! {
        /// Small grounds are full of ties, and a heap beside a loner is as uneven as a crowd gets.
        #[test]
        fn the_nearest_are_exact_from_any_guess(
            seed: u64,
            with_heights: bool,
            count in 1..400u32,
            side in prop::sample::select(vec![1, 3, 12, 300, 2500]),
            mut reach in 0.0..5000.0f32,
        ) {
            let mut random = fastrand::Rng::with_seed(seed);
            let mut place = |id| if id == 0 && seed.is_multiple_of(2) { 0 } else { 300 + random.u32(..side) };
            let z = |id: u32| ((seed >> (id % 61)) % 3 * 200) as u16;
            let view = |id| View { body: BodyId(id), x: place(id), y: place(id), z: z(id), ..View::default() };
            let records: Vec<_> = (0..count).map(view).map(Record::new).collect();
            let (mut index, mut found, at) = (SpatialIndex::default(), Neighbours::default(), records[0].at());
            index.draw(records.iter(), Layout { row_steps: 64, with_heights });
            let point = |it: &Record| [it.at()[0], it.at()[1], u32::from(it.view().z) / 50 * 128];
            let apart = |it: &Record, axis: usize| point(it)[axis].abs_diff(point(&records[0])[axis]);
            let square = |it: &Record| (0..2 + usize::from(with_heights)).map(|axis| apart(it, axis).pow(2)).sum();
            let squares = |found: &Neighbours| {
                let mut squares: Vec<u32> =
                    found.indices().iter().map(|&at| square(&index.records[at as usize])).collect();
                squares.sort_unstable();
                squares
            };
            let mut truth: Vec<u32> = records[1..].iter().map(square).collect();
            truth.sort_unstable();

            let own = index.find(BodyId(0), at, 0).unwrap();
            let edge = index.neighbours(own, 30, &mut reach, &mut found);
            prop_assert!(!found.indices().contains(&own));
            prop_assert_eq!(&squares(&found)[..], &truth[..truth.len().min(30)]);
            prop_assert_eq!(edge.tied, truth.len() > 30 && truth[29] == truth[30]);

            index.ring(records[0].into(), 1.0..=EVERYWHERE, 50, &mut found);
            prop_assert_eq!(squares(&found), Vec::from_iter(truth.into_iter().filter(|&it| it > 0).take(50)));
        }
    }
}
