//! The logic of every part of the cluster. Nothing here touches a socket, a disk, a clock or a thread:
//! each part is a [`Part`], which a thin shell drives in production and a seeded simulator in tests.

// Benchmarks share some of the tests' files, which therefore call this crate by its name.
#[cfg(test)]
extern crate self as quayside_cluster;

pub mod archive;
pub mod clock;
pub mod control_client;
pub mod cues;
pub mod director;
pub mod gate;
mod hails;
pub mod log;
mod lookahead;
pub mod part;
pub mod permissions;
pub mod placement;
pub mod prefetch;
pub mod protocol;
pub mod sim;
mod source;
mod stall;
#[cfg(test)]
mod tests;
mod timeouts;
mod token_bucket;

pub use part::{Outbox, Part, Worker};
pub use protocol::address::{Address, Layout};
pub use protocol::event::Event;
pub use protocol::message::Message;
pub use timeouts::{OLD_LEASES_END_WITHIN, SEAL_EVENTS_AFTER};
