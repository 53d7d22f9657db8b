//! What log replicas think of each other. Spares act on it (`docs/repair.md`).

use serde::{Deserialize, Serialize};

use crate::protocol::address::ReplicaId;

/// What a trusted replica says of the others in its group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdicts {
    /// It has refused connections for a third of a second, or been silent for ten.
    pub dead: Vec<ReplicaId>,
    /// Only a leader says this: within the last second it was far slower than the leader to sync an entry.
    pub lagging: Vec<ReplicaId>,
    /// It is excused, the group goes on without it, and another process may take its place.
    pub released: Vec<ReplicaId>,
}
