//! Several lots' scenes, taken together as one moment.

use quayside_wire::{Record, STEPS_PER_METRE};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use super::picture::{Found, Picture};
use crate::audience::Notes;
use crate::packed::Packed;

/// A body is looked for within this of where it last was, and then by its id.
const STRIDE: f32 = 0.35 * STEPS_PER_METRE as f32;

#[derive(Debug, Default)]
pub struct Tableau {
    /// Each by id, with how many ticks it is behind the newest.
    scenes: Vec<(u64, Packed<Record>)>,
    pub picture: Picture,
}

impl Tableau {
    /// Of scenes of one tick, which have no body in common.
    pub fn draw(&mut self, scenes: impl Iterator<Item = Packed<Record>>, row_steps: u32) {
        self.scenes = scenes.map(|records| (0, records)).collect();
        self.picture.draw(self.scenes.iter().flat_map(|(_, records)| records.iter()), row_steps);
    }

    /// Of scenes that may be of different ticks, and have bodies in common.
    pub fn draw_sifted(&mut self, scenes: Vec<(u64, Packed<Record>)>, sieve: &mut Sieve, row_steps: u32) {
        self.picture.draw(sieve.sift(&scenes).iter(), row_steps);
        self.scenes = scenes;
    }

    /// There is no table by id: filling one cost more than the searches, and each look-up in it missed the
    /// cache, while the part of the picture around a player is about to be read anyway.
    pub fn find(&self, body: BodyId, last_seen: Option<[u32; 2]>, found: &mut Vec<Found>) -> Option<Record> {
        let close = last_seen.map(|at| &*self.picture.within(at, STRIDE, found)).unwrap_or_default();
        let close = close.iter().map(|&one| self.picture.record(one)).find(|record| record.body() == body);
        close.or_else(|| {
            let copies = self.scenes.iter().filter_map(|(behind, records)| {
                Some(records[records.binary_search_by_key(&body, Record::body).ok()?].aged(*behind))
            });
            copies.min_by_key(Record::age)
        })
    }
}

/// Keeps only the newest copy of a body that a handoff has put in two lots' provisional scenes.
#[derive(Debug, Default)]
pub struct Sieve {
    /// Bits by id, wrapping round. They fit the cache, and pick out the few bodies that need a closer look.
    seen: Vec<u64>,
    suspect: Vec<u64>,
    places: FxHashMap<BodyId, usize>,
    records: Vec<Record>,
}

impl Sieve {
    pub fn records(&self) -> &[Record] {
        &self.records
    }

    fn sift(&mut self, scenes: &[(u64, Packed<Record>)]) -> &[Record] {
        let words = (scenes.iter().map(|(_, records)| records.len()).sum::<usize>() / 8).next_power_of_two();
        let bit =
            |record: &Record| ((record.body().0 as usize / 64) & (words - 1), 1 << (record.body().0 % 64));
        for bits in [&mut self.seen, &mut self.suspect] {
            bits.clear();
            bits.resize(words, 0);
        }
        scenes.iter().flat_map(|(_, records)| records.iter().map(bit)).for_each(|(word, bit)| {
            self.suspect[word] |= self.seen[word] & bit;
            self.seen[word] |= bit;
        });

        self.places.clear();
        self.records.clear();
        for (behind, records) in scenes {
            for record in records.iter().map(|record| record.aged(*behind)) {
                let ((word, bit), next) = (bit(&record), self.records.len());
                let suspect = self.suspect[word] & bit != 0;
                let place = if suspect { *self.places.entry(record.body()).or_insert(next) } else { next };
                if place == next {
                    self.records.push(record);
                } else if record.age() < self.records[place].age() {
                    self.records[place] = record;
                }
            }
        }
        &self.records
    }
}
