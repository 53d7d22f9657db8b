//! A gate: where players meet the cluster. It keeps nothing that matters, and decides nothing that lasts.
//!
//! It is one [`Backend`], which talks to the cluster and follows the whole crowd (`view`), and a [`Frontend`] for each
//! core, which serves players. A frontend only hands each message and each moment to the part that it concerns:
//!
//! - `connections` holds the connections, their seats, the players in those, and what waits to be sent to them;
//! - `sessions` decides who gets a seat and who loses one: tickets, bans, standbys, partners and draining;
//! - `ingress` takes inputs to the log, and brings back their answers;
//! - `egress` cuts each player's frames from the crowd;
//! - `lookups` answers questions: a body's exact state, who is who, and the venue;
//! - `cues` takes performers' cues to the log, and every cue to every player.

mod backend;
mod batcher;
mod connections;
mod context;
mod cues;
mod egress;
mod frontend;
mod ingress;
mod inline;
mod lookups;
mod peers;
mod sessions;
#[cfg(test)]
mod tests;
mod view;

use std::convert::Infallible;

pub use self::backend::{Backend, Identity, Status, Update};
pub use self::connections::{Carrier, ConnectionId, Transmit};
pub use self::frontend::Frontend;
pub use self::inline::Gate;
use crate::Outbox;

pub type Out = Outbox<Infallible>;
