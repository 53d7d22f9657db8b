//! What a player has asked, and asks again until there is a reply.

use std::time::Duration;

use quayside_wire::{Finding, Seat, Up, VenuePart, read_venue, venue_tag};
use quayside_world::{BodyId, Tick, Venue};

use super::NEVER;

/// As many as fit a packet that is full of inputs.
const MOST_EXACT: usize = 4;
/// A gate that is cut off, or whose nodes are being replaced, cannot find out. These outlast either.
const MOST_TRIES: u8 = 4;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);
const MOST_VENUE_BYTES: u32 = 16 << 20;

#[derive(Debug, Default)]
pub struct Questions {
    exact: Vec<Query>,
    venue: Option<Box<Fetch>>,
}

#[derive(Debug)]
struct Query {
    about: (Tick, BodyId),
    due: Duration,
    tries: u8,
}

#[derive(Debug, Default)]
struct Fetch {
    tag: u32,
    description: Vec<u8>,
    due: Duration,
}

impl Questions {
    pub fn ask_exact(&mut self, tick: Tick, body: BodyId) -> bool {
        let has_room = self.exact.len() < MOST_EXACT;
        self.exact.extend(has_room.then_some(Query { about: (tick, body), due: Duration::ZERO, tries: 0 }));
        has_room
    }

    /// Returns whether this had been asked, and is now settled.
    pub fn on_exact(&mut self, now: Duration, about: (Tick, BodyId), finding: &Finding) -> bool {
        let Some(at) = self.exact.iter().position(|query| query.about == about) else { return false };
        let query = &mut self.exact[at];
        (query.tries, query.due) = (query.tries + 1, now + TRY_AGAIN_AFTER);
        let settled = *finding != Finding::TryAgain || query.tries == MOST_TRIES;
        if settled {
            self.exact.remove(at);
        }
        settled
    }

    pub fn follow_venue(&mut self) {
        self.venue.get_or_insert_default();
    }

    /// The terms have changed, and name this venue.
    pub fn on_venue_tag(&mut self, tag: u32) {
        if let Some(fetch) = self.venue.as_deref_mut().filter(|fetch| fetch.tag != tag) {
            *fetch = Fetch { tag, ..Fetch::default() };
        }
    }

    /// Gives the venue, once all of it has come.
    pub fn on_venue_part(&mut self, part: VenuePart<'_>) -> Option<Venue> {
        let fetch = self.venue.as_deref_mut().filter(|fetch| fetch.due != NEVER)?;
        if part.tag != fetch.tag {
            *fetch = Fetch { tag: part.tag, ..Fetch::default() };
        }
        if part.offset as usize != fetch.description.len() || part.total > MOST_VENUE_BYTES {
            return None;
        }
        fetch.description.extend_from_slice(part.bytes);
        fetch.due = Duration::ZERO;
        if fetch.description.len() < part.total as usize {
            return None;
        }
        let description = std::mem::take(&mut fetch.description);
        let venue = read_venue(&description).ok().filter(|_| venue_tag(&description) == fetch.tag)?;
        fetch.due = NEVER;
        Some(venue)
    }

    pub fn due(&self) -> Duration {
        let exact = self.exact.iter().map(|query| query.due);
        exact.chain(self.venue.as_ref().map(|fetch| fetch.due)).min().unwrap_or(NEVER)
    }

    pub fn write(&mut self, now: Duration, again_at: Duration, seat: Seat, out: &mut Vec<u8>) {
        for Query { about: (tick, body), due, .. } in self.exact.iter_mut().filter(|query| query.due <= now) {
            Up::AskExact { tick: *tick, body: *body }.encode(seat, out);
            *due = again_at;
        }
        if let Some(fetch) = self.venue.as_deref_mut().filter(|fetch| fetch.due <= now) {
            Up::AskVenue { offset: fetch.description.len() as u32 }.encode(seat, out);
            fetch.due = again_at;
        }
    }
}
