//! What is said to the archives, and what they answer.

use std::sync::Arc;

use quayside_world::{Body, Tick};
use serde::{Deserialize, Serialize};

use crate::control::LotId;
use crate::finality::Checkpoint;
use crate::packed::Packed;

/// One lot's bodies at a checkpoint's tick. A lane sends it to every archive unasked. It is also the answer
/// to a [`Withdraw`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Deposit {
    pub tick: Tick,
    pub lot: LotId,
    /// By id.
    pub bodies: Packed<Body>,
}

/// Anyone to an archive, which answers with a [`Deposit`] or, if it has none, not at all. The asker checks
/// the answer against the [`Checkpoint`].
///
/// An archive that is told to [`Keep`] a checkpoint and lacks one of its lots sends this to the other
/// archives, and to the nodes that are cast for that lot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdraw {
    pub tick: Tick,
    pub lot: LotId,
}

/// A director to every archive, once the tick is announced, and again until it is [`Stored`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Keep {
    pub checkpoint: Arc<Checkpoint>,
}

/// An archive to a director: every body of this checkpoint is synced to my disk. It stays there until a
/// later checkpoint is logged as kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub tick: Tick,
}
