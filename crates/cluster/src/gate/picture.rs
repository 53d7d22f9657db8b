//! The crowd in one tick, laid out so that the bodies near any place are quick to find.
//!
//! Bodies are sorted into rows, and each row into buckets from west to east, by counting. A row's buckets
//! span only the ground that it has bodies on, so neither a long venue nor an empty one costs anything.

use quayside_wire::Record;

/// Farther than any two places are apart, in a view's steps.
pub const EVERYWHERE: f32 = (1 << 25) as f32;
const BODIES_PER_BUCKET: u32 = 2;

/// A body that a search has found. They sort by distance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Found(u64);

impl Found {
    pub fn distance_squared(self) -> f32 {
        f32::from_bits((self.0 >> 32) as u32)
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
pub struct Picture {
    south: u32,
    /// A row is 2 to the this many steps deep.
    shift: u32,
    rows: Vec<Row>,
    /// Where each bucket starts in `records`, and then where the last one ends.
    starts: Vec<u32>,
    records: Vec<Record>,
    places: Vec<[f32; 2]>,
    /// Room to work in: each body's bucket, in the order in which they came.
    buckets: Vec<u32>,
}

impl Picture {
    /// Searches are quickest if a row is about half as deep as they reach.
    pub fn draw<'a>(&mut self, records: impl Iterator<Item = &'a Record> + Clone, row_steps: u32) {
        let count = self.lay_rows(records.clone().map(Record::at), row_steps);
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
        self.places.clear();
        self.places.extend(self.records.iter().map(|record| record.at().map(|steps| steps as f32)));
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
    pub fn record(&self, found: Found) -> Record {
        self.records[found.0 as u32 as usize]
    }

    /// Every body within `reach` of `at`, in no order. `found` is only room to work in.
    pub fn within<'a>(&self, at: [u32; 2], reach: f32, found: &'a mut Vec<Found>) -> &'a mut [Found] {
        if found.len() < self.records.len() {
            found.resize(self.records.len(), Found::default());
        }
        let ([x, y], steps, limit) = (at.map(|steps| steps as f32), reach as u32 + 1, reach * reach);
        let row = |y: u32| (y.saturating_sub(self.south) >> self.shift) as usize;
        let (west, east) = (at[0].saturating_sub(steps), at[0] + steps);
        let mut count = 0;
        for row in self.rows.iter().take(row(at[1] + steps) + 1).skip(row(at[1].saturating_sub(steps))) {
            let (west, east) = (west.max(row.west), east.min(row.east));
            if west > east {
                continue;
            }
            let (first, end) = (self.starts[row.bucket(west)], self.starts[row.bucket(east) + 1]);
            // Every candidate is written, and kept or not by a sum: a branch here would be a coin toss.
            for (index, place) in (first..).zip(&self.places[first as usize..end as usize]) {
                let squared = (place[0] - x) * (place[0] - x) + (place[1] - y) * (place[1] - y);
                found[count] = Found(u64::from(squared.to_bits()) << 32 | u64::from(index));
                count += usize::from(squared <= limit);
            }
        }
        &mut found[..count]
    }

    /// Exactly the `count` bodies nearest to `at`, or all if there are fewer. `reach` is a guess at how far
    /// the last of them is, and is left as the truth: a crowd changes little in a tick, so the next search
    /// looks at few that it does not keep.
    pub fn nearest<'a>(
        &self,
        at: [u32; 2],
        count: usize,
        reach: &mut f32,
        found: &'a mut Vec<Found>,
    ) -> &'a [Found] {
        if self.records.len() < count {
            *reach = EVERYWHERE;
            return self.within(at, EVERYWHERE, found);
        }
        let mut guess = *reach * 1.06 + 4.0;
        let enough = loop {
            match self.within(at, guess.min(EVERYWHERE), found).len() {
                enough if enough >= count => break enough,
                few => guess *= if few * 2 > count { 1.3 } else { 2.0 },
            }
        };
        let (_, last, _) = found[..enough].select_nth_unstable(count - 1);
        *reach = last.distance_squared().sqrt();
        &found[..count]
    }
}
