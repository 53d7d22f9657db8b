//! The logic of every part of the cluster. Nothing here touches a socket, a disk, a clock or a thread:
//! each part is a [`Part`], which a thin shell drives in production and a seeded simulator in tests.

pub mod address;
pub mod archive;
pub mod calls;
pub mod clock;
pub mod control;
pub mod control_client;
pub mod cues;
pub mod delta;
pub mod director;
pub mod event;
pub mod finality;
pub mod gate;
pub mod lineage;
pub mod log;
pub mod message;
pub mod packed;
pub mod part;
pub mod permissions;
pub mod placement;
pub mod prefetch;
pub mod sim;
mod source;
mod stall;
mod timeouts;
mod token_bucket;

pub use address::{Address, Layout};
pub use event::Event;
pub use message::Message;
pub use part::{Outbox, Part, Worker};
