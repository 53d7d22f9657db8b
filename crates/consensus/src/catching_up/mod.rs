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
pub use snapshots::Download;

/// In bytes. It takes two milliseconds of the slowest network that carries a full house.
pub const PIECE: usize = 64 << 10;
/// A piece that has had no answer for this long may have been lost.
const PIECE_PATIENCE: Duration = Duration::from_millis(100);
