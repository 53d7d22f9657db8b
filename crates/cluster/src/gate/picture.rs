//! The crowd in one tick, laid out so that the bodies near any place are quick to find.
//!
//! Bodies are sorted into rows, and each row into buckets from west to east, by counting. A row's buckets
//! span only the ground that it has bodies on, so neither a long venue nor an empty one costs anything.

use quayside_wire::Record;
use quayside_world::BodyId;

use crate::audience::Notes;

/// Farther than any two places are apart, in a view's steps.
pub const EVERYWHERE: f32 = (1 << 25) as f32;
const BODIES_PER_BUCKET: u32 = 2;
const NOBODY: u32 = u32::MAX;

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
}

impl Picture {
    /// Searches are quickest if a row is about half as deep as they reach.
    pub fn draw(&mut self, records: &[Record], row_steps: u32) {
        self.lay_rows(records, row_steps);
        // Counted two places on, so that filling each bucket leaves its start in its own place.
        for record in records {
            let bucket = self.bucket(record.at());
            self.starts[bucket + 2] += 1;
        }
        self.starts.iter_mut().fold(0, |before, start| {
            *start += before;
            *start
        });
        self.records.resize(records.len(), Record::default());
        self.places.resize(records.len(), [0.0; 2]);
        for record in records {
            let (at, bucket) = (record.at(), self.bucket(record.at()));
            let index = self.starts[bucket + 1] as usize;
            self.starts[bucket + 1] += 1;
            (self.records[index], self.places[index]) = (*record, at.map(|steps| steps as f32));
        }
    }

    fn lay_rows(&mut self, records: &[Record], row_steps: u32) {
        let ys = records.iter().map(|record| record.at()[1]);
        let (south, north) = ys.fold((u32::MAX, 0), |(south, north), y| (south.min(y), north.max(y)));
        let depth = north.saturating_sub(south);
        self.south = south;
        self.shift = row_steps.max(2 * depth / (records.len() as u32 + 1)).max(1).ilog2();
        self.rows.clear();
        self.rows.resize((depth >> self.shift) as usize + 1, Row::EMPTY);
        for [x, y] in records.iter().map(Record::at) {
            let row = &mut self.rows[((y - south) >> self.shift) as usize];
            (row.west, row.east, row.bodies) = (row.west.min(x), row.east.max(x), row.bodies + 1);
        }
        let mut buckets = 0;
        for row in self.rows.iter_mut().filter(|row| row.bodies > 0) {
            row.shift = ((row.east - row.west) * BODIES_PER_BUCKET / row.bodies).max(1).ilog2();
            row.first_bucket = buckets;
            buckets = row.bucket(row.east) as u32 + 1;
        }
        self.starts.clear();
        self.starts.resize(buckets as usize + 2, 0);
    }

    #[inline]
    fn bucket(&self, [x, y]: [u32; 2]) -> usize {
        self.rows[((y - self.south) >> self.shift) as usize].bucket(x)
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

/// The bodies of several lots' scenes, each once, and a way to find one by its id.
#[derive(Debug, Default)]
pub struct Roll {
    records: Vec<Record>,
    /// Open addressing, at most half full.
    table: Vec<u32>,
}

impl Roll {
    /// Of two copies of a body, which a handoff can make in the provisional lane, the newer is kept.
    pub fn gather(&mut self, most: usize, records: impl Iterator<Item = Record>) {
        self.records.clear();
        self.table.clear();
        self.table.resize((2 * most + 1).next_power_of_two(), NOBODY);
        records.for_each(|record| {
            let slot = self.slot(record.body());
            match self.records.get_mut(self.table[slot] as usize) {
                Some(held) if record.age() < held.age() => *held = record,
                Some(_) => {}
                None => {
                    self.table[slot] = self.records.len() as u32;
                    self.records.push(record);
                }
            }
        });
    }

    pub fn records(&self) -> &[Record] {
        &self.records
    }

    #[inline]
    pub fn find(&self, body: BodyId) -> Option<Record> {
        if self.records.is_empty() {
            return None;
        }
        self.records.get(self.table[self.slot(body)] as usize).copied()
    }

    #[inline]
    fn slot(&self, body: BodyId) -> usize {
        let mask = self.table.len() - 1;
        let mut slot = share_of(body, self.table.len());
        while self.records.get(self.table[slot] as usize).is_some_and(|held| held.body() != body) {
            slot = (slot + 1) & mask;
        }
        slot
    }
}

/// Deals bodies evenly into `shares`, whatever pattern their ids have.
#[inline]
pub fn share_of(body: BodyId, shares: usize) -> usize {
    ((u64::from(body.0.wrapping_mul(0x9e37_79b1)) * shares as u64) >> 32) as usize
}
