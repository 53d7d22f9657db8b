//! Several lots' scenes, taken together as one moment.

use quayside_cluster::protocol::delta::Notes;
use quayside_cluster::protocol::packed::Packed;
use quayside_wire::{Record, STEPS_PER_METRE};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use super::index::{Layout, Run, Scratch, SpatialIndex};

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
    pub fn draw(
        &mut self,
        scenes: impl Iterator<Item = Packed<Record>>,
        layout: Layout,
        scratch: &mut Scratch,
    ) {
        self.scenes = scenes.collect();
        self.index.draw(
            &Vec::from_iter(self.scenes.iter().map(|records| (&records[..], 0))),
            layout,
            scratch,
        );
    }

    /// Of scenes that may have bodies in common, each with how many ticks it is behind the newest.
    pub fn draw_sifted(
        &mut self,
        scenes: Vec<(u64, Packed<Record>)>,
        sieve: &mut Sieve,
        layout: Layout,
        scratch: &mut Scratch,
    ) {
        self.index.draw(&sieve.sift(&scenes), layout, scratch);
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
    /// Of each of those: its age, its scene and its place in that.
    newest: FxHashMap<BodyId, (u8, usize, usize)>,
    outdated: Vec<(usize, usize)>,
}

impl Sieve {
    /// The scenes, cut where a copy is left out.
    fn sift<'a>(&mut self, scenes: &'a [(u64, Packed<Record>)]) -> Vec<Run<'a>> {
        let words = (scenes.iter().map(|(_, records)| records.len()).sum::<usize>() / 8).next_power_of_two();
        let bit =
            |record: &Record| ((record.body().0 as usize / 64) & (words - 1), 1 << (record.body().0 % 64));
        for bits in [&mut self.seen, &mut self.suspect] {
            bits.clear();
            bits.resize(words, 0);
        }
        let (seen, suspect, mut has_suspects) = (&mut self.seen[..words], &mut self.suspect[..words], false);
        for (_, records) in scenes {
            for (word, bit) in records.iter().map(bit) {
                if seen[word] & bit != 0 {
                    (suspect[word], has_suspects) = (suspect[word] | bit, true);
                }
                seen[word] |= bit;
            }
        }

        self.newest.clear();
        for (scene, (behind, records)) in scenes.iter().enumerate().filter(|_| has_suspects) {
            let is_suspect = |(_, record): &(usize, &Record)| suspect[bit(record).0] & bit(record).1 != 0;
            for (place, record) in records.iter().enumerate().filter(is_suspect) {
                let copy = (record.aged(*behind).age(), scene, place);
                let newest = self.newest.entry(record.body()).or_insert(copy);
                let (_, scene, place) = copy.max(*newest);
                self.outdated.extend((copy != *newest).then_some((scene, place)));
                *newest = copy.min(*newest);
            }
        }

        self.outdated.sort_unstable();
        let (mut outdated, mut runs) = (self.outdated.drain(..).peekable(), Vec::new());
        for (scene, (behind, records)) in scenes.iter().enumerate() {
            let mut from = 0;
            while let Some((_, place)) = outdated.next_if(|&(of, _)| of == scene) {
                runs.push((&records[from..place], *behind));
                from = place + 1;
            }
            runs.push((&records[from..], *behind));
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use quayside_wire::View;

    use super::*;

    proptest! {
        /// Ids are so far apart that their bits wrap round.
        #[test]
        fn each_body_is_kept_once_and_from_its_newest_scene(
            lots in prop::collection::vec((0..3u64, prop::collection::btree_set(0..60u32, 0..40)), 0..5),
        ) {
            let record = |&id: &u32| Record::new(View { body: BodyId(id * 96), ..View::default() });
            let scenes = Vec::from_iter(lots.iter().map(|(behind, ids)| (*behind, ids.iter().map(record).collect())));
            let runs = Sieve::default().sift(&scenes);
            let kept = runs.iter().flat_map(|&(run, behind)| run.iter().map(move |it| (it.body().0 / 96, behind)));
            let mut kept = Vec::from_iter(kept);
            kept.sort_unstable();
            let newest = |id| Some((id, lots.iter().filter(|it| it.1.contains(&id)).map(|it| it.0).min()?));
            prop_assert_eq!(kept, Vec::from_iter((0..60).filter_map(newest)));
        }
    }
}
