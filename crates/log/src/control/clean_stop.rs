//! Lets a venue that waits seal on for a clean stop. Only whole segments are stored, so its last inputs would otherwise stay in
//! the log. See `journal/bugs/bug-sl1-a-waiting-venue-is-stopped.md`.

use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_cluster::timeouts::CLOSED_FOR;
use quayside_wire::Time;
use quayside_world::Tick;

use crate::shard::MOST_TICKS_AHEAD;

#[derive(Debug, Default)]
pub struct CleanStop {
    /// It may be sealed, however far finality and checkpoints are behind.
    pub seals_through: Tick,
    closed_until: Time,
}

impl CleanStop {
    /// The stop looks at the seal a moment after this, so one more segment is allowed for.
    pub fn hear_closing(&mut self, now: Time, sealed: Tick) {
        if now >= std::mem::replace(&mut self.closed_until, now + CLOSED_FOR) {
            self.seals_through =
                Tick((sealed.0 + MOST_TICKS_AHEAD).next_multiple_of(SEGMENT_TICKS)) + SEGMENT_TICKS;
        }
    }
}
