//! What a player has asked, and asks again until there is a reply.

use std::time::Duration;

use quayside_wire::{Finding, Seat, Up};
use quayside_world::{BodyId, Tick};
use serde::{Deserialize, Serialize};

use super::NEVER;
use super::venue::VenueFetch;

/// As many as fit a packet that is full of inputs.
const MOST_EXACT: usize = 4;
/// A gate that is cut off, or whose nodes are being replaced, cannot find out. These outlast either.
const MOST_TRIES: u8 = 4;
const TRY_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Questions {
    exact: Vec<Query>,
    venue: Option<Box<VenueFetch>>,
}

#[derive(Debug, Serialize, Deserialize)]
struct Query {
    about: (Tick, BodyId),
    due: Duration,
    tries: u8,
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

    /// None unless the venue is followed.
    pub fn venue(&mut self) -> Option<&mut VenueFetch> {
        self.venue.as_deref_mut()
    }

    pub fn due(&self) -> Duration {
        let exact = self.exact.iter().map(|query| query.due);
        exact.chain(self.venue.as_ref().map(|fetch| fetch.due())).min().unwrap_or(NEVER)
    }

    pub fn write(&mut self, now: Duration, again_at: Duration, seat: Seat, out: &mut Vec<u8>) {
        for Query { about: (tick, body), due, .. } in self.exact.iter_mut().filter(|query| query.due <= now) {
            Up::AskExact { tick: *tick, body: *body }.encode(seat, out);
            *due = again_at;
        }
    }

    pub fn write_venue(
        &mut self,
        now: Duration,
        again_at: Duration,
        is_hidden: bool,
        seat: Seat,
        out: &mut Vec<u8>,
    ) {
        if let Some(name) = self.venue().and_then(|fetch| fetch.ask(now, again_at, is_hidden)) {
            Up::AskVenue { name }.encode(seat, out);
        }
    }
}
