//! Fetches the venue's description, a few parts at a time. A terrain that it has is not fetched again.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{VENUE_PART_BYTES, VenuePart, describes_terrain, read_venue, venue_tag};
use quayside_world::{Terrain, Venue};

use super::NEVER;

const MOST_BYTES: u32 = 16 << 20;
/// So many parts are asked for in each round trip.
const WINDOW: usize = 4;

#[derive(Debug, Default)]
pub struct VenueFetch {
    tag: u32,
    /// By offset.
    parts: BTreeMap<u32, Vec<u8>>,
    total: u32,
    /// How many of those last asked for have yet to come.
    awaited: usize,
    due: Duration,
    /// Of the last venue that came whole.
    terrain: Terrain,
}

impl VenueFetch {
    pub fn due(&self) -> Duration {
        self.due
    }

    pub fn on_tag(&mut self, tag: u32) {
        if self.tag != tag {
            *self = VenueFetch { tag, terrain: self.terrain.clone(), ..VenueFetch::default() };
        }
    }

    /// The offsets to ask for now.
    pub fn ask(&mut self, now: Duration, again_at: Duration) -> Vec<u32> {
        if self.due > now {
            return Vec::new();
        }
        let offsets = Vec::from_iter(self.missing().take(WINDOW));
        (self.awaited, self.due) = (offsets.len(), again_at);
        offsets
    }

    /// Gives the venue, once all of it has come.
    pub fn on_part(&mut self, part: VenuePart<'_>) -> Option<Venue> {
        // Only the terms say which of two venues is the later.
        if self.due == NEVER || part.total > MOST_BYTES || part.tag != self.tag {
            return None;
        }
        self.missing().take(WINDOW).find(|&offset| offset == part.offset)?;
        self.parts.insert(part.offset, part.bytes.to_vec());
        (self.total, self.awaited) = (part.total, self.awaited.saturating_sub(1));
        self.due = if self.awaited == 0 { Duration::ZERO } else { self.due };
        if self.missing().next().is_some() {
            return None;
        }
        let (fetched, held) = (self.wanted() as usize, self.held().to_vec());
        let parts = std::mem::take(&mut self.parts).into_values();
        let description = Vec::from_iter(parts.flatten().take(fetched).chain(held));
        let venue = read_venue(&description).ok().filter(|_| venue_tag(&description) == self.tag)?;
        (self.terrain, self.due) = (venue.terrain.clone(), NEVER);
        Some(venue)
    }

    /// Only the first, until that has told how long the rest is.
    fn missing(&self) -> impl Iterator<Item = u32> {
        (0..self.wanted().max(1)).step_by(VENUE_PART_BYTES).filter(|offset| !self.parts.contains_key(offset))
    }

    fn wanted(&self) -> u32 {
        self.total.saturating_sub(self.held().len() as u32)
    }

    /// The end of the description, if that is the terrain that it has.
    fn held(&self) -> &[u8] {
        let is_same = self.parts.get(&0).is_some_and(|start| describes_terrain(start, &self.terrain));
        if is_same { self.terrain.bytes() } else { &[] }
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::describe_venue;
    use quayside_world::Place;

    use super::*;

    #[test]
    fn a_part_that_newer_terms_have_overtaken_does_not_bring_the_old_venue_back() {
        let venues = [20.0, 30.0].map(|side| Venue::hall(Place::from_metres(side, side), Vec::new()));
        let [old, new] = venues.each_ref().map(describe_venue);
        let mut fetch = VenueFetch::default();
        for description in [&old, &new] {
            fetch.on_tag(venue_tag(description));
            fetch.ask(Duration::ZERO, Duration::from_secs(1));
        }
        let told = [&old, &new].map(|bytes| {
            fetch.on_part(VenuePart { tag: venue_tag(bytes), total: bytes.len() as u32, offset: 0, bytes })
        });
        assert_eq!(told, [None, Some(venues[1].clone())]);
    }
}
