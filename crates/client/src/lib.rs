//! A player's side of the protocol.
//!
//! [`Session`] is one player, without sockets or clocks. [`transport`] carries its packets.

mod session;

pub use quayside_transport as transport;
pub use session::{Acted, CannotAct, Event, Session};
