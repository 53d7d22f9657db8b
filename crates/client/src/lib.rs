//! A player's side of the protocol.
//!
//! [`Client`] is a player, ready to use: it picks a transport, and moves to another gate when one fails.
//! `examples/walk.rs` shows it. Under it, [`Session`] is the same player without sockets or clocks, for
//! those who run thousands or simulate them, and [`transport`] carries its packets.
//!
//! Without the default feature `sockets` there is no I/O, and so no `Client` or `transport`. That core is also the
//! TypeScript client's, by way of `quayside-wasm`.

#[cfg(feature = "sockets")]
mod client;
mod crowd;
mod session;
mod view;

#[cfg(feature = "sockets")]
pub use client::{Admission, Backlog, BadBudget, Client, Error, Update, Waiting};
pub use crowd::{ClipDecoder, Drawing, Figure, Run, Sample, Showing, Track, WholeCrowd};
#[cfg(feature = "sockets")]
pub use quayside_transport as transport;
pub use quayside_wire as wire;
pub use quayside_world as world;
pub use session::{
    Acted, CannotAct, Cloakroom, ConnectionAction, CrowdWish, CuesHad, Event, Platform, QueuePlace, Session,
};
pub use view::{DrawnBody, Floors, Layer, LiveView, Moment};
