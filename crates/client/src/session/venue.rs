//! Fetches the venue's description, part by part. Parts are named by their contents, so those that a change
//! leaves alone are not fetched again. A version that has been begun is finished before the next is asked for.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use quayside_wire::{PartName, Terms, VENUE_PART_BYTES, VenuePart, VenueRoot, read_venue_on, venue_tag};
use quayside_world::{Terrain, Venue};
use serde::{Deserialize, Serialize};

use super::NEVER;

/// A list of more parts is refused: 32 MiB at the most.
const MOST_PARTS: usize = (32 << 20) / VENUE_PART_BYTES;
/// About 110 kbit/s, however far the player is. A gate has no room for parts that are asked for all at once.
const ASK_EVERY: Duration = Duration::from_millis(60);
/// About 14 kbit/s, for a player who draws nothing.
const HIDDEN_ASKS_EVERY: Duration = Duration::from_millis(600);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct VenueFetch {
    terms: Option<Terms>,
    /// Of the newest root that has come.
    version: Option<u64>,
    layer: Option<Layer>,
    parts: BTreeMap<PartName, Vec<u8>>,
    /// The tag of the last venue that came whole.
    told: Option<u32>,
    terrain: Terrain,
    due: Duration,
}

/// How far down one version's tree the fetch has got.
#[derive(Debug, Serialize, Deserialize)]
struct Layer {
    tag: u32,
    depth: u8,
    bytes: Vec<u8>,
    /// The parts that these bytes name, and that have yet to come, each with when to ask for it.
    missing: VecDeque<(PartName, Duration)>,
    /// All that the tree has named so far.
    named: BTreeSet<PartName>,
}

impl VenueFetch {
    pub fn due(&self) -> Duration {
        let is_behind = |terms: Terms| self.told != Some(terms.venue) && self.version < Some(terms.version);
        match self.layer.as_ref().and_then(|layer| layer.missing.front()) {
            Some(&(_, due)) => due.max(self.due),
            None if self.terms.is_some_and(is_behind) => self.due,
            None => NEVER,
        }
    }

    pub fn on_terms(&mut self, terms: Terms) {
        self.terms = Some(terms);
    }

    /// The part to ask for now, if any.
    pub fn ask(&mut self, now: Duration, again_at: Duration, is_hidden: bool) -> Option<PartName> {
        if self.due() > now {
            return None;
        }
        let Some(layer) = &mut self.layer else {
            self.due = again_at;
            return Some(PartName::ROOT);
        };
        let (name, _) = layer.missing.pop_front()?;
        layer.missing.push_back((name, again_at));
        self.due = now + if is_hidden { HIDDEN_ASKS_EVERY } else { ASK_EVERY };
        Some(name)
    }

    /// Gives the venue, if all of it is here. No root is taken after a newer one or newer terms, so venues are told in order.
    pub fn on_root(&mut self, VenueRoot { version, tag, depth, bytes }: VenueRoot<'_>) -> Option<Venue> {
        let is_overtaken = self.terms.is_some_and(|terms| version < terms.version && tag != terms.venue);
        if is_overtaken || Some(version) <= self.version {
            return None;
        }
        (self.version, self.layer) = (Some(version), None);
        let (missing, named) = Default::default();
        self.descend(Layer { tag, depth, bytes: bytes.to_vec(), missing, named })
    }

    /// Gives the venue, once all of it has come.
    pub fn on_part(&mut self, part: VenuePart<'_>) -> Option<Venue> {
        let missing = &mut self.layer.as_mut()?.missing;
        missing.remove(missing.iter().rposition(|&(name, _)| name == part.name)?);
        self.parts.insert(part.name, part.bytes.to_vec());
        let whole = self.layer.take_if(|layer| layer.missing.is_empty())?;
        self.descend(whole)
    }

    fn descend(&mut self, mut layer: Layer) -> Option<Venue> {
        self.due = Duration::ZERO;
        while layer.depth > 0 {
            let names = Vec::from_iter(PartName::all_in(&layer.bytes));
            if names.len() > MOST_PARTS {
                return None;
            }
            let lacked =
                names.iter().filter(|&name| layer.named.insert(*name) && !self.parts.contains_key(name));
            layer.missing.extend(lacked.map(|&name| (name, Duration::ZERO)));
            if !layer.missing.is_empty() {
                self.layer = Some(layer);
                return None;
            }
            layer.bytes = Vec::from_iter(names.iter().map(|name| &self.parts[name][..])).concat();
            layer.depth -= 1;
        }
        self.parts.retain(|name, _| layer.named.contains(name));
        let venue = read_venue_on(&layer.bytes, &self.terrain)
            .ok()
            .filter(|_| venue_tag(&layer.bytes) == layer.tag)?;
        self.terrain = venue.terrain.clone();
        (self.told.replace(layer.tag) != Some(layer.tag)).then_some(venue)
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::describe_venue;
    use quayside_world::{Footing, Place, Slab};

    use super::*;

    fn hall(side: f64) -> Venue {
        Venue::hall(Place::from_metres(side, side), Vec::new())
    }

    #[test]
    fn a_root_that_a_newer_one_has_overtaken_does_not_bring_the_old_venue_back() {
        let mut fetch = VenueFetch::default();
        let told = [(2, hall(30.0)), (1, hall(20.0))].map(|(version, venue)| {
            let bytes = &describe_venue(&venue);
            fetch.on_root(VenueRoot { version, tag: venue_tag(bytes), depth: 0, bytes })
        });
        assert_eq!(told, [Some(hall(30.0)), None]);
    }

    #[test]
    fn a_root_that_newer_terms_have_overtaken_does_not_bring_the_old_venue_back() {
        let (mut fetch, [old, new]) =
            (VenueFetch::default(), [20.0, 30.0].map(|it| describe_venue(&hall(it))));
        let schedule = quayside_wire::Schedule { tick: Default::default(), starts: Default::default() };
        fetch.on_terms(Terms { version: 2, schedule, venue: venue_tag(&new) });
        let told = [(1, &old), (2, &new)].map(|(version, bytes)| {
            fetch.on_root(VenueRoot { version, tag: venue_tag(bytes), depth: 0, bytes })
        });
        assert_eq!(told, [None, Some(hall(30.0))]);
    }

    #[test]
    fn a_change_to_the_venue_does_not_read_its_terrain_again() {
        let corners = [(0.0, 0.0), (4.0, 0.0), (0.0, 4.0)].map(|(x, y)| Place::from_metres(x, y)).into();
        let slab = Slab { corners, height: 100, slope: [0; 2], footing: Footing::Floor, underside: 0 };
        let (mut fetch, terrain) = (VenueFetch::default(), Terrain::new(&[slab], 0).unwrap());
        let [first, second] = [1, 2].map(|version| {
            let bytes = &describe_venue(&Venue { terrain: terrain.clone(), ..hall(20.0 * version as f64) });
            fetch.on_root(VenueRoot { version, tag: venue_tag(bytes), depth: 0, bytes }).unwrap()
        });
        assert!(first.terrain == terrain && std::ptr::eq(first.terrain.slabs(), second.terrain.slabs()));
    }

    #[test]
    fn a_player_who_draws_nothing_fetches_the_venue_at_under_15_kbit_a_second() {
        let (mut fetch, bytes) = (VenueFetch::default(), Vec::from_iter((1..100).flat_map(u64::to_le_bytes)));
        fetch.on_root(VenueRoot { version: 1, tag: 0, depth: 1, bytes: &bytes });
        let asked = (0..12_000).filter_map(|ms| fetch.ask(Duration::from_millis(ms), NEVER, true)).count();
        assert!((1..12 * 15_000 / 8).contains(&(asked * VENUE_PART_BYTES)), "{asked}");
    }

    #[test]
    fn at_a_gate_that_lacks_the_version_begun_only_what_differs_is_fetched() {
        let (mut fetch, description) = (VenueFetch::default(), describe_venue(&hall(30.0)));
        let ((start, end), tag) = (description.split_at(16), venue_tag(&description));
        let [old, new] = [[1, 2], [3, 2]].map(|names| names.map(u64::to_le_bytes).concat());
        fetch.on_root(VenueRoot { version: 1, tag: 0, depth: 1, bytes: &old });
        fetch.on_part(VenuePart { name: PartName(2), bytes: end });
        fetch.on_root(VenueRoot { version: 2, tag, depth: 1, bytes: &new });
        assert_eq!(fetch.ask(Duration::ZERO, NEVER, false), Some(PartName(3)));
        assert_eq!(fetch.on_part(VenuePart { name: PartName(3), bytes: start }), Some(hall(30.0)));
    }
}
