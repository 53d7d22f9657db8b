//! Whose word makes a lot's result final: that of two nodes on different machines, so that no one faulty machine can
//! make a wrong tick final. Only a cluster whose sim nodes all run on one machine goes by one lane, as it has no other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_wire::Time;

use crate::protocol::address::{MachineId, NodeId};
use crate::protocol::assignment::LotAssignment;
use crate::timeouts::{ALONE_AFTER, SPARE_HEARTBEAT_EVERY};

/// A machine that is silent for this long may have stalled together with all the others, or this director has.
const BREAK: Duration = SPARE_HEARTBEAT_EVERY.saturating_mul(2);

#[derive(Default)]
pub struct Quorum {
    machines: BTreeMap<NodeId, MachineId>,
    /// Those whose last word was that one turn goes on and on.
    busy: BTreeSet<NodeId>,
    run: Option<Run>,
}

/// Heartbeats that all came from one machine.
struct Run {
    machine: MachineId,
    first: Time,
    last: Time,
}

impl Quorum {
    pub fn hear(&mut self, now: Time, node: NodeId, machine: MachineId) {
        self.machines.insert(node, machine);
        self.busy.remove(&node);
        let knows_no_other = || self.machines.values().all(|&other| other == machine);
        match &mut self.run {
            Some(run) if run.machine == machine && (now.since(run.last) < BREAK || knows_no_other()) => {
                run.last = now
            }
            run => *run = Some(Run { machine, first: now, last: now }),
        }
    }

    pub fn hear_busy(&mut self, node: NodeId) {
        self.busy.insert(node);
    }

    /// The only machine on which sim nodes still run, if it has come to that.
    pub fn sole_machine(&self) -> Option<MachineId> {
        self.run.as_ref().filter(|run| run.last.since(run.first) >= ALONE_AFTER).map(|run| run.machine)
    }

    /// Whether it is enough that these nodes agree.
    pub fn is_met(&self, agreeing: &[NodeId], assigned: Option<&LotAssignment>) -> bool {
        let mut machines = agreeing.iter().filter_map(|node| self.machines.get(node));
        let Some(&first) = machines.next() else { return false };
        // This director may be deaf to the other machines. So the log must have struck their nodes off, or they
        // must say themselves that they are stuck.
        let is_no_help = |node| self.machines.get(&node) == Some(&first) || self.busy.contains(&node);
        machines.any(|&other| other != first)
            || self.sole_machine() == Some(first) && assigned.is_some_and(|it| it.nodes().all(is_no_help))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 0 and 1 share a machine, and so do 2 and 3.
    fn after(heartbeats: impl IntoIterator<Item = (u64, u16)>) -> Quorum {
        let mut quorum = Quorum::default();
        for (ms, node) in heartbeats {
            quorum.hear(Time(1000 * ms), NodeId(node), MachineId(node / 2));
        }
        quorum
    }

    fn is_met(quorum: &Quorum, agreeing: &[u16], understudies: &[u16]) -> bool {
        let nodes = |ids: &[u16]| Vec::from_iter(ids.iter().copied().map(NodeId));
        quorum.is_met(
            &nodes(agreeing),
            Some(&LotAssignment { owner: NodeId(0), understudies: nodes(understudies) }),
        )
    }

    fn node_0_for_a_second() -> impl Iterator<Item = (u64, u16)> {
        (0..20).map(|nth| (50 * nth, 0))
    }

    #[test]
    fn two_nodes_on_one_machine_are_one_witness() {
        let quorum = after([(0, 0), (0, 1), (0, 2)]);
        assert!(!is_met(&quorum, &[0, 1], &[1, 2]) && !is_met(&quorum, &[0], &[]));
        assert!(is_met(&quorum, &[1, 2], &[1, 2]));
    }

    #[test]
    fn a_director_that_is_deaf_to_the_other_machines_does_not_go_by_one_lane() {
        let mut quorum = after([(0, 2)].into_iter().chain(node_0_for_a_second()));
        assert!(!is_met(&quorum, &[0], &[2]));
        assert!(is_met(&quorum, &[0], &[]), "the log has struck the other off");
        quorum.hear_busy(NodeId(2));
        assert!(is_met(&quorum, &[0], &[2]), "the other hangs");
    }

    #[test]
    fn the_first_machine_to_come_back_waits_for_the_others() {
        assert!(!is_met(&after([(0, 2), (0, 0), (5000, 0), (5050, 0)]), &[0], &[]));
        assert!(
            is_met(&after(node_0_for_a_second().chain([(5000, 0)])), &[0], &[]),
            "there never were others"
        );
    }
}
