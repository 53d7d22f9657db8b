//! Who leads, and when that changes. Nothing here can make the log wrong: it only chooses when to call the methods of
//! [`RaftNode`](super::safety::RaftNode), and delays or drops messages as a network might.

mod election;
mod eviction;
mod hearing;
mod hold_off;
mod lag;
mod leading;
mod recent_elections;
mod round_trips;
mod transfer;
mod verdicts;

pub use election::Election;
pub use hold_off::HoldOff;
pub use lag::LagMeter;
pub use round_trips::RoundTrips;
pub use transfer::LeaderTerm;
pub use verdicts::Judge;
