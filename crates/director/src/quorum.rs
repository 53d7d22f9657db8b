//! Whose word makes a lot's result final: that of two machines, always, so that no one faulty machine can make a wrong
//! tick final. Where sim nodes are on too few, the second is an archive that has been called as a *verifier*.
//!
//! Silence only ever calls for more verifiers. So a director that is wrong about who is alive costs work, and no more.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::last_heard::LastHeard;
use quayside_cluster::protocol::address::{MachineId, NodeId};
use quayside_cluster::protocol::message::NodeHeartbeat;
use quayside_cluster::timeouts::{CALL_VERIFIERS_AFTER, MACHINE_COUNTS_FOR, VERIFIER_STAYS_FOR};
use quayside_wire::Time;

use super::assigning::LANES;

/// Long enough for the next node of a machine to be tried, and to show that it hears no shard either.
const DOUBTED_FOR: Duration = Duration::from_secs(5);

/// Those who have reported the same of one lot in one tick.
#[derive(Default)]
pub struct Agreeing {
    pub nodes: Vec<NodeId>,
    pub verifiers: Vec<(Address, MachineId)>,
}

impl Agreeing {
    pub fn parts(&self) -> impl Iterator<Item = Address> {
        self.nodes.iter().copied().map(Address::Sim).chain(self.verifiers.iter().map(|&(part, _)| part))
    }
}

#[derive(Default)]
pub struct Quorum {
    machines: BTreeMap<NodeId, MachineId>,
    /// Those on which a node can step a lot and is not draining, and when one last said so.
    stepping: LastHeard<MachineId>,
    /// The same of any node. One that is draining keeps the lanes that no other can take.
    last_able: Option<Time>,
    /// Until then a machine does not count.
    doubted: BTreeMap<MachineId, Time>,
    short_since: Option<Time>,
    wants_verifiers: bool,
    last_wanted: Option<Time>,
}

impl Quorum {
    pub fn hear(&mut self, now: Time, node: NodeId, heartbeat: &NodeHeartbeat, hears_the_log: bool) {
        self.machines.insert(node, heartbeat.machine);
        if hears_the_log {
            self.last_able = Some(now);
            let is_doubted = self.doubted.get(&heartbeat.machine).is_some_and(|&until| now < until);
            if !heartbeat.draining && !is_doubted {
                self.stepping.hear(now, heartbeat.machine);
            }
        }
    }

    /// A node there gets no inputs. Its spares seem able only because they ask for none.
    pub fn doubt(&mut self, now: Time, machine: MachineId) {
        self.doubted.insert(machine, now + DOUBTED_FOR);
        self.stepping.forget(machine);
    }

    /// Without a sim node, verifiers are of no use.
    pub fn hears_any(&self, now: Time) -> bool {
        self.last_able.is_some_and(|heard| now.since(heard) <= MACHINE_COUNTS_FOR)
    }

    /// Forgets the machines that have fallen silent.
    pub fn review(&mut self, now: Time) {
        self.stepping.forget_the_silent(now, MACHINE_COUNTS_FOR);
        self.short_since = (self.stepping.known().len() < LANES).then(|| self.short_since.unwrap_or(now));
        self.wants_verifiers = self.short_since.is_some_and(|since| now.since(since) >= CALL_VERIFIERS_AFTER);
        let lately = self.last_wanted.filter(|&then| now.since(then) < VERIFIER_STAYS_FOR);
        self.last_wanted = self.wants_verifiers.then_some(now).or(lately);
    }

    /// Whether a lot cannot have all its lanes, so that one more failure would stop finality, or has.
    pub fn wants_verifiers(&self) -> bool {
        self.wants_verifiers
    }

    /// They are heard for as long as they go on. Machines that have just come back have no lanes yet.
    pub fn heeds_verifiers(&self) -> bool {
        self.last_wanted.is_some()
    }

    /// As many of the machines that can step as a lot has use for.
    pub fn stepping(&self) -> impl ExactSizeIterator<Item = MachineId> {
        self.stepping.known().take(LANES)
    }

    /// One of the two must be a sim node's, as gates have their scenes from those.
    pub fn is_met(&self, agreeing: &Agreeing) -> bool {
        let mut machines = agreeing.nodes.iter().filter_map(|node| self.machines.get(node));
        let Some(first) = machines.next() else { return false };
        machines.chain(agreeing.verifiers.iter().map(|(_, machine)| machine)).any(|other| other != first)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DRAINED: u16 = 5;

    /// Nodes 0 and 1 share a machine, and so do 2 and 3, and 4 and 5.
    fn after(heartbeats: impl IntoIterator<Item = (u64, u16)>) -> Quorum {
        let mut quorum = Quorum::default();
        for (ms, node) in heartbeats {
            let (machine, draining) = (MachineId(node / 2), node == DRAINED);
            let heartbeat = NodeHeartbeat { machine, draining, ..NodeHeartbeat::default() };
            quorum.hear(Time(1000 * ms), NodeId(node), &heartbeat, true);
            quorum.review(Time(1000 * ms));
        }
        quorum
    }

    fn is_met(quorum: &Quorum, nodes: &[u16], verifiers: &[u16]) -> bool {
        quorum.is_met(&Agreeing {
            nodes: nodes.iter().copied().map(NodeId).collect(),
            verifiers: verifiers
                .iter()
                .map(|&it| (Address::Archive(Default::default()), MachineId(it)))
                .collect(),
        })
    }

    fn for_ten_seconds(nodes: &[u16]) -> impl Iterator<Item = (u64, u16)> {
        (0..200).flat_map(move |nth| nodes.iter().map(move |&node| (50 * nth, node)))
    }

    #[test]
    fn all_that_run_on_one_machine_count_as_one() {
        let quorum = after([(0, 0), (0, 1), (0, 2)]);
        assert!(!is_met(&quorum, &[0, 1], &[0]) && !is_met(&quorum, &[0], &[]));
        assert!(is_met(&quorum, &[1, 2], &[]) && is_met(&quorum, &[1], &[1]));
    }

    #[test]
    fn no_silence_of_the_other_machines_lets_one_lane_count() {
        for others in [&[][..], &[(0, 2), (0, 4)]] {
            let quorum = after(others.iter().copied().chain(for_ten_seconds(&[0])));
            assert!(!is_met(&quorum, &[0], &[]) && quorum.wants_verifiers());
        }
    }

    /// It takes no lane, so every tick would wait for the slower of the other two.
    #[test]
    fn a_machine_whose_nodes_are_drained_is_made_up_for_by_a_verifier() {
        let quorum = after(for_ten_seconds(&[0, 2, DRAINED]));
        assert!(quorum.wants_verifiers() && quorum.stepping().eq([0, 1].map(MachineId)));
        assert!(after(for_ten_seconds(&[DRAINED])).hears_any(Time(10_000_000)));
    }

    #[test]
    fn verifiers_count_until_machines_that_have_come_back_have_had_time_to_catch_up() {
        let heeds =
            |ms| after(for_ten_seconds(&[0]).chain([0, 2, 4].map(|node| (ms, node)))).heeds_verifiers();
        let back = after(
            for_ten_seconds(&[0]).chain(for_ten_seconds(&[0, 2, 4]).map(|(ms, node)| (ms + 10_000, node))),
        );
        assert!(heeds(10_000) && !back.heeds_verifiers());
    }

    #[test]
    fn three_machines_need_no_verifier_even_if_the_director_was_paused() {
        assert!(after(for_ten_seconds(&[0, 1, 2])).wants_verifiers());
        assert!(!after(for_ten_seconds(&[0, 2, 4]).chain([(20_000, 0)])).wants_verifiers());
    }
}
