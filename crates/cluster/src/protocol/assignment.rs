//! Which sim nodes step each lot.

use serde::{Deserialize, Serialize};

use crate::protocol::address::NodeId;
use crate::protocol::ids::{AssignmentId, LotId};

/// Which nodes step each lot. It never gets shorter: a lot that is not needed is only empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    pub id: AssignmentId,
    pub by_lot: Vec<LotAssignment>,
}

impl Assignment {
    pub fn of(&self, lot: LotId) -> Option<&LotAssignment> {
        self.by_lot.get(lot.index())
    }

    pub fn lots(&self) -> impl Iterator<Item = (LotId, &LotAssignment)> {
        (0..).map(LotId).zip(&self.by_lot)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LotAssignment {
    pub owner: NodeId,
    /// They run the lot's final lane on the owner's behalf, on other machines. Usually two; more while
    /// one takes over from another.
    pub understudies: Vec<NodeId>,
}

impl LotAssignment {
    /// The owner first.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone {
        std::iter::once(self.owner).chain(self.understudies.iter().copied())
    }

    /// The understudy that also runs the provisional lane, and shows the gates what the owner is late with.
    pub fn deputy(&self) -> Option<NodeId> {
        self.understudies.first().copied()
    }

    /// Whether gates take the node's provisional scenes.
    pub fn is_shown_by(&self, node: NodeId) -> bool {
        node == self.owner || Some(node) == self.deputy()
    }

    pub fn has(&self, node: NodeId) -> bool {
        self.nodes().any(|other| other == node)
    }
}
