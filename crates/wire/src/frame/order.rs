//! Puts a list's records in the order in which they are written, with no branch that depends on them.

use fearless_simd::{prelude::*, u32x16};

use crate::Record;

pub const SLOTS: usize = super::MOST_VIEWS + 1;

/// With a place more, for a record that is not wanted.
pub type Records = [Record; SLOTS + 4];

#[derive(Debug)]
#[repr(C, align(64))]
pub struct List {
    /// Each in the place that it has in the base.
    pub stayers: Records,
    /// By their numbers.
    pub strangers: Records,
    /// The places of `stayers` that hold one.
    pub kept: u64,
    pub count_of_strangers: usize,
}

impl Default for List {
    fn default() -> List {
        List {
            stayers: [Record::default(); _],
            strangers: [Record::default(); _],
            kept: 0,
            count_of_strangers: 0,
        }
    }
}

/// The first so many of a vector's lanes, as bits.
#[inline(always)]
pub fn first(count: usize) -> u64 {
    (1 << (count % SLOTS)) - 1
}

/// The four words of each of 16 records.
#[inline(always)]
pub fn words<S: Simd>(simd: S, records: &Records, chunk: usize) -> [u32x16<S>; 4] {
    let mut quarters = [u32x16::splat(simd, 0); 4];
    for (quarter, four) in quarters.iter_mut().zip(records[chunk % 4 * 16..].as_chunks::<4>().0) {
        *quarter = u32x16::from_slice(simd, &bytemuck::cast::<_, [u32; 16]>(*four));
    }
    let ((even, odd), (next_even, next_odd)) =
        (quarters[0].deinterleave(quarters[1]), quarters[2].deinterleave(quarters[3]));
    let ((low, body), (high, rest)) = (even.deinterleave(next_even), odd.deinterleave(next_odd));
    [low, high, body, rest]
}

impl List {
    /// In the order in which they were written.
    pub fn iter(&self) -> impl Iterator<Item = &Record> {
        let stayers = self.stayers[..SLOTS].iter().enumerate().filter(|(nth, _)| self.kept >> nth & 1 == 1);
        stayers.map(|(_, record)| record).chain(&self.strangers[..self.count_of_strangers])
    }

    /// Puts all of them among the `strangers`, as a base must have them.
    #[inline]
    pub fn close_up(&mut self) {
        if self.kept != 0 {
            let (mut all, mut count) = (self.strangers, 0);
            for record in self.iter() {
                (all[count], count) = (*record, count + 1);
            }
            (self.strangers, self.kept, self.count_of_strangers) = (all, 0, count);
        }
    }

    /// Of `records` and a `base`, neither of which is longer than so many vectors.
    #[inline(always)]
    pub fn arrange<S: Simd, const VECTORS: usize>(
        &mut self,
        simd: S,
        records: &[Record],
        base: Option<&List>,
    ) {
        self.kept = 0;
        let Some(base) = base else { return self.sort::<S, VECTORS>(simd, records) };
        let mut olds = [u32x16::splat(simd, 0); VECTORS];
        for (chunk, old) in olds.iter_mut().enumerate() {
            *old = words(simd, &base.strangers, chunk)[2];
        }
        let (mut free, mut count) = (first(base.count_of_strangers), 0);
        for record in records {
            let mut same = 0;
            for (chunk, old) in olds.iter().enumerate() {
                same |= old.simd_eq(record.body().0).to_bitmask() << (16 * chunk);
            }
            // A body that is there twice takes no place twice.
            same &= free;
            free ^= same & same.wrapping_neg();
            self.stayers[same.trailing_zeros() as usize] = *record;
            self.strangers[count % SLOTS] = *record;
            count += usize::from(same == 0);
        }
        (self.kept, self.count_of_strangers) = (first(base.count_of_strangers) ^ free, count);
        // They are few, unless the player has been thrown.
        self.strangers[..count].sort_by_key(Record::body);
    }

    /// A record's place is the count of lower numbers.
    #[inline(always)]
    fn sort<S: Simd, const VECTORS: usize>(&mut self, simd: S, records: &[Record]) {
        let mut bodies = [[u32::MAX; 16]; VECTORS];
        for (body, record) in bodies.as_flattened_mut().iter_mut().zip(records) {
            *body = record.body().0;
        }
        let (mut others, mut taken) = ([u32x16::splat(simd, 0); VECTORS], 0u64);
        for (other, bodies) in others.iter_mut().zip(&bodies) {
            *other = u32x16::from_slice(simd, bodies);
        }
        for (&body, record) in bodies.as_flattened().iter().zip(records) {
            let mut lower = 0;
            for (chunk, other) in others.iter().enumerate() {
                lower |= other.simd_lt(body).to_bitmask() << (16 * chunk);
            }
            self.strangers[lower.count_ones() as usize] = *record;
            taken |= 1u64.wrapping_shl(lower.count_ones());
        }
        self.count_of_strangers = records.len();
        if taken != first(records.len()) {
            // A body is there twice.
            std::hint::cold_path();
            self.strangers[..records.len()].copy_from_slice(records);
            self.strangers[..records.len()].sort_by_key(Record::body);
        }
    }
}
