//! Notices final state that keeps coming, but too late. Clients leave a gate that sends nothing, and cannot tell one
//! that is behind from a venue that is. So it is for the gate to send them on (P7).

use std::time::Duration;

use quayside_wire::Time;

use crate::timeouts::STALE_FOR;

/// Of the final ticks that reach a frontend, or of those that one player is sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Staleness {
    since: Option<Time>,
    lasted: Duration,
}

impl Staleness {
    /// Called as ticks come, with whether the newest is stale. So a pause counts for nothing: its backlog comes all at once.
    pub fn note(&mut self, now: Time, is_stale: bool) {
        self.since = is_stale.then(|| self.since.unwrap_or(now));
        self.lasted = self.since.map_or(Duration::ZERO, |since| now.since(since));
    }

    pub fn has_lasted(self) -> bool {
        self.lasted >= STALE_FOR
    }
}
