//! Several lots' scenes, taken together as one moment.

use quayside_cluster::protocol::delta::Notes;
use quayside_cluster::protocol::packed::Packed;
use quayside_wire::{Record, STEPS_PER_METRE};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use super::index::{Layout, SpatialIndex};

/// A body is looked for within this of where it last was, and then by its id.
const STRIDE: u32 = STEPS_PER_METRE / 3;

#[derive(Debug, Default)]
pub struct MergedScene {
    /// Each by id.
    scenes: Vec<Packed<Record>>,
    pub index: SpatialIndex,
}

impl MergedScene {
    /// Of scenes of one tick, which have no body in common.
    pub fn draw(&mut self, scenes: impl Iterator<Item = Packed<Record>>, layout: Layout) {
        self.scenes = scenes.collect();
        self.index.draw(self.scenes.iter().flat_map(|records| records.iter()), layout);
    }

    /// Of scenes that may have bodies in common, each with how many ticks it is behind the newest.
    pub fn draw_sifted(&mut self, scenes: Vec<(u64, Packed<Record>)>, sieve: &mut Sieve, layout: Layout) {
        self.index.draw(sieve.sift(&scenes).iter(), layout);
        self.scenes = scenes.into_iter().map(|(_, records)| records).collect();
    }

    pub fn scenes(&self) -> &[Packed<Record>] {
        &self.scenes
    }

    /// A body's position in the index. There is no table by id: filling one cost more than the searches, and each
    /// look-up in it missed the cache, while the part of the index around a player is about to be read anyway.
    #[inline]
    pub fn find(&self, body: BodyId, last_seen: Option<[u32; 2]>) -> Option<u32> {
        last_seen.and_then(|at| self.index.find(body, at, STRIDE)).or_else(|| {
            self.scenes.iter().find_map(|records| {
                let copy = records[records.binary_search_by_key(&body, Record::body).ok()?];
                self.index.find(body, copy.at(), 0)
            })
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
