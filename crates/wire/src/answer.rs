//! What the log says to a player.

use quayside_world::Tick;
use serde::{Deserialize, Serialize};

/// Names a person, as their ticket does. A player has at most one body at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PlayerId(pub u64);

/// Names one client's stay in the venue, over all its connections. The client picks it at random, and picks
/// another for each new try at joining.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// The one answer that an input gets, however often and through whichever gate it is sent (P2, P3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Answer {
    /// Saved, and applied exactly once, at this tick.
    Accepted(Tick),
    /// Never applied.
    Refused(Refusal),
    /// The answer to this number, if it had one, has been forgotten. This sending has no effect.
    TooOldToTell,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Refusal {
    /// It missed its tick's window.
    Late,
    /// It was stamped too far ahead.
    Early,
    /// The body had not joined by that tick, has left, or has been taken over by a newer session.
    Absent,
}

/// Why a join was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Turnaway {
    /// The venue holds as many bodies as it may.
    Full,
    /// The cluster is struggling with those who are in (P9).
    Overloaded,
    /// An operator has closed the doors, or the venue has not opened yet.
    Closed,
    /// The ticket's area is not in this venue, or has no ground to stand on.
    NoSuchArea,
    /// The player has had too many new bodies lately.
    TooOften,
    /// The player was willing to wait, and the queue is as long as it may be.
    QueueFull,
}
