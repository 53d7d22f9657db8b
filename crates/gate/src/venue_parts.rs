//! The venue's description, cut into parts that are named by their contents. A change to the venue leaves most parts
//! as they were, so players fetch only the few that are new. See `journal/fetching-a-venue-that-changes.md`.

use std::collections::BTreeMap;

use fastcdc::v2020::FastCDC;
use quayside_wire::{Down, PartName, Terms, VENUE_PART_BYTES, VenuePart, VenueRoot};
use xxhash_rust::xxh3::xxh3_64;

/// So many parts of earlier venues are kept, for players who are still fetching one.
const MOST_OUTDATED: usize = 1024;

#[derive(Debug, Default)]
pub struct VenueParts {
    /// Each with the last edition that it was in.
    parts: BTreeMap<PartName, (u64, Box<[u8]>)>,
    edition: u64,
    root: Vec<u8>,
    depth: u8,
}

impl VenueParts {
    pub fn replace(&mut self, description: Vec<u8>) {
        (self.root, self.depth, self.edition) = (description, 0, self.edition + 1);
        while self.root.len() > VENUE_PART_BYTES {
            let bytes = std::mem::take(&mut self.root);
            (self.root, self.depth) = (self.cut(&bytes), self.depth + 1);
        }
        self.forget_the_oldest();
    }

    /// The part with this name, or else the root of the venue that the terms name.
    pub fn reply(&self, name: PartName, terms: Terms) -> Down<'_> {
        let root =
            VenueRoot { version: terms.version, tag: terms.venue, depth: self.depth, bytes: &self.root };
        self.parts
            .get(&name)
            .map_or(Down::VenueRoot(root), |(_, bytes)| Down::VenuePart(VenuePart { name, bytes }))
    }

    /// Returns the list of the parts' names. The bytes themselves decide where the cuts are, so an insertion moves no later cut.
    fn cut(&mut self, bytes: &[u8]) -> Vec<u8> {
        let (most, mut names) = (VENUE_PART_BYTES as u32, Vec::new());
        for chunk in FastCDC::new(bytes, most / 2, most / 2, most) {
            let part = &bytes[chunk.offset..][..chunk.length];
            let name = PartName(xxh3_64(part).max(PartName::ROOT.0 + 1));
            self.parts.entry(name).or_insert_with(|| (0, part.into())).0 = self.edition;
            names.extend(name.0.to_le_bytes());
        }
        names
    }

    fn forget_the_oldest(&mut self) {
        let editions = self.parts.iter().map(|(&name, &(edition, _))| (edition, name));
        let mut outdated = Vec::from_iter(editions.filter(|&(edition, _)| edition < self.edition));
        outdated.sort_unstable();
        for (_, name) in outdated.iter().rev().skip(MOST_OUTDATED) {
            self.parts.remove(name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn noise(seed: u64, length: usize) -> Vec<u8> {
        let mut bytes = vec![0; length];
        fastrand::Rng::with_seed(seed).fill(&mut bytes);
        bytes
    }

    #[test]
    fn a_block_more_in_the_largest_venue_makes_only_a_few_new_parts() {
        let (mut venue, mut description) = (VenueParts::default(), noise(1, 4 << 20));
        venue.replace(description.clone());
        let before = venue.parts.len();
        for nth in 0..20 {
            description.splice(20..20, noise(nth, 20));
            venue.replace(description.clone());
        }
        let new = venue.parts.len() - before;
        assert!(before > 4_000 && new <= 20 * 6, "{new} parts are new, after {before}");
    }

    #[test]
    fn ever_new_venues_take_only_so_much_room() {
        let mut venue = VenueParts::default();
        (0..100).for_each(|seed| venue.replace(noise(seed, 50_000)));
        assert!((MOST_OUTDATED..MOST_OUTDATED + 100).contains(&venue.parts.len()));
    }
}
