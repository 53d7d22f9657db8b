//! Notices final state that keeps coming, but too late. Clients leave a gate that sends nothing, and cannot tell one
//! that is behind from a venue that is. So it is for the gate to send them on (P7).

use quayside_cluster::timeouts::STALE_FOR;
use quayside_wire::Time;

/// Of the final ticks that reach a frontend, or of those that one player is sent.
#[derive(Clone, Copy, Debug, Default)]
pub struct Staleness {
    since: Option<Time>,
}

impl Staleness {
    /// Called as ticks come, with whether the newest is stale. So a pause counts for nothing: its backlog comes all at once.
    pub fn note(&mut self, now: Time, is_stale: bool) {
        self.since = is_stale.then(|| self.since.unwrap_or(now));
    }

    /// A silence after a stale tick counts too, as each stale frame has renewed its client's patience.
    pub fn has_lasted(self, now: Time) -> bool {
        self.since.is_some_and(|since| now >= since + STALE_FOR)
    }
}
