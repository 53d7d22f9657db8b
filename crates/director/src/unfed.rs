//! Finds the sim nodes that hear the control group and not a shard. Two of a lot's hold up finality, so that they are
//! never behind it. They are known by waiting for inputs that another node has had, which no outage of a shard causes.

use std::collections::BTreeMap;

use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::message::NodeHeartbeat;
use quayside_world::Tick;

/// In heartbeats, so that a pause does not count. In so many a lane has asked every replica.
const PATIENCE: u8 = 8;
/// Inputs that are so many ticks old may have to be read from a busy disk.
const OLD_AFTER_TICKS: u64 = 90;
const PATIENCE_FOR_OLD: u8 = 40;

#[derive(Default)]
pub struct Unfed {
    /// The last tick whose inputs any node has had.
    had: Tick,
    /// The tick that each waits for, and for how many more heartbeats it may.
    waiting: BTreeMap<NodeId, (Tick, u8)>,
}

impl Unfed {
    /// Returns whether the node is unfed.
    pub fn hear(&mut self, node: NodeId, heartbeat: &NodeHeartbeat) -> bool {
        self.had = self.had.max(heartbeat.inputs_had);
        let before = self.waiting.remove(&node);
        let Some(tick) = heartbeat.inputs_awaited.filter(|&tick| tick <= self.had) else { return false };
        let left = match before {
            Some((awaited, left)) if awaited == tick => left.saturating_sub(1),
            _ if heartbeat.tick_events > Some(tick + OLD_AFTER_TICKS) => PATIENCE_FOR_OLD,
            _ => PATIENCE,
        };
        self.waiting.insert(node, (tick, left));
        left == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_node_is_blamed_for_a_shard_that_answers_nobody() {
        let mut unfed = Unfed::default();
        let mut hear = |node, had| {
            let (inputs_had, inputs_awaited) = (Tick(had), Some(Tick(had + 1)));
            unfed.hear(NodeId(node), &NodeHeartbeat { inputs_had, inputs_awaited, ..Default::default() })
        };
        assert!(!(0..100).any(|nth| hear(nth % 2, 7)));
        assert!(!hear(0, 8) && !hear(1, 7));
        assert!((0..PATIENCE).any(|_| hear(1, 7)));
    }
}
