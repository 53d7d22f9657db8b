//! Keeps a replica that is far behind from taking the network and the time that the show needs
//! (`journal/catching-up-on-spare-network.md`).
//!
//! There is one rule. It is sent as much as a replica that is level, and beyond that one [`PIECE`] in each round trip. So it
//! always gains, faster on a faster network, and nothing else waits behind more than that piece.
//!
//! Nothing here can make the log wrong: Raft's messages are only delayed or dropped, as a network might.

mod old_entries;
mod snapshots;
#[cfg(test)]
mod tests;

use std::time::Duration;

pub use old_entries::Arrears;
use quayside_cluster::Event;
use quayside_wire::Time;
pub use snapshots::Download;

use crate::Consensus;

/// In bytes. It takes two milliseconds of the slowest network that carries a full house.
pub const PIECE: usize = 64 << 10;
/// A piece that has had no answer for this long may have been lost.
const PIECE_PATIENCE: Duration = Duration::from_millis(100);
/// In entries: about a second of a shard's.
const FAR_BEHIND: u64 = 128;

/// Whether a follower is far behind. It may be trusted all the same, but if commits came to need it they would wait. So
/// operators are told, and restart no other replica meanwhile.
#[derive(Debug, Default)]
pub struct Distance {
    /// By the last status of its leader.
    pub leaders_commit: u64,
    is_far: bool,
}

impl Consensus {
    /// Called in every heartbeat. Tells of a change.
    pub(crate) fn measure_distance(&mut self, now: Time) -> Option<Event> {
        let follows = self.term_led().is_none() && self.has_leader(now);
        let lacks = self.distance.leaders_commit.saturating_sub(self.raft.last().index);
        let is_far = if self.distance.is_far { lacks > 0 } else { follows && lacks > FAR_BEHIND };
        (std::mem::replace(&mut self.distance.is_far, is_far) != is_far).then_some(Event::CatchesUp(is_far))
    }
}
