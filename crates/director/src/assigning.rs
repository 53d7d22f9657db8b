//! Chooses which nodes step each lot. It is a pure function of the last assignment and the nodes' health.
//!
//! It never lets go of a lane that works before another has caught up. So replacing a slow node, draining
//! one, and spreading work onto a new one are all the same two moves: add an understudy, and later drop one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::protocol::address::{MachineId, NodeId, ZoneId};
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::ids::{AssignmentId, LotId};

/// The load of owning a lot, against that of understudying one. An owner also runs the provisional lane, which costs
/// about twice the final one. It is no higher because every lane takes the same memory, and understudies would pile
/// up on the few nodes that own nothing.
const OWNING: u32 = 3;
const UNDERSTUDYING: u32 = 1;
const WHOLE_LOT: u32 = OWNING + (LANES as u32 - 1) * UNDERSTUDYING;

/// How many machines step each lot, if there are so many. Two must agree, so with three one may be dead or slow.
pub const LANES: usize = 3;

/// A live sim node that could be given a lane.
#[derive(Hash)]
pub struct Candidate<'a> {
    pub machine: MachineId,
    pub zone: ZoneId,
    /// Neither quarantined, nor leaving, nor busy for so long that it may be hung.
    pub fit: bool,
    /// It is in the middle of a long turn.
    pub busy: bool,
    /// Some node on its machine has lately been unhealthy.
    pub avoided: bool,
    /// Its machine [keeps losing time](super::slow_machines). It gives up its lanes to nodes that have no more to do, while their
    /// machines have room.
    pub slow: bool,
    /// It is heard from so seldom that it may have been dead for a second.
    pub dormant: bool,
    /// The lots for which it has a lane that has caught up.
    pub ready: &'a BTreeSet<LotId>,
    /// The lots that it has had long enough to have said so.
    pub due: BTreeSet<LotId>,
}

/// The next assignment, if it should change. `nodes` are those alive. Lots from `in_use` on are empty.
pub fn reassign(
    assignment: &Assignment,
    in_use: usize,
    nodes: &BTreeMap<NodeId, Candidate>,
) -> Option<Assignment> {
    let (owned, loads, machine_loads, machine_owns) = Default::default();
    let work = in_use as u32 * WHOLE_LOT;
    let fair_load = work.div_ceil(nodes.values().filter(|node| node.fit).count().max(1) as u32) + OWNING;
    let sound = nodes.values().filter(|it| it.fit && !it.slow && !it.avoided).map(|it| it.machine).collect();
    let machines = BTreeSet::from_iter(nodes.values().filter(|it| it.fit).map(|it| it.machine)).len() as u32;
    let fair_machine_load = work.div_ceil(machines.max(1)) + OWNING;
    let mut assigner = Assigner {
        nodes,
        sound,
        in_use,
        fair_load,
        fair_machine_load,
        owned,
        loads,
        machine_loads,
        machine_owns,
    };
    assignment.lots().for_each(|(lot, assigned)| assigner.count_load(lot, assigned, 1));
    // Evening out the load can wait for a quiet moment, and goes a lot at a time so that loads hold still.
    let mut may_even_out = assignment.lots().all(|(lot, assigned)| assigner.is_settled(lot, assigned));

    let mut by_lot = Vec::new();
    for lot in (0..assignment.by_lot.len().max(in_use) as u16).map(LotId) {
        let old = assignment.of(lot);
        old.inspect(|assigned| assigner.count_load(lot, assigned, -1));
        let Some(mut assigned) = assigner.repair(lot, old).or(old.cloned()) else { break };
        if may_even_out && old == Some(&assigned) && lot.index() < in_use {
            assigned.understudies.extend(assigner.relief(&assigned));
        }
        may_even_out &= old == Some(&assigned);
        assigner.count_load(lot, &assigned, 1);
        by_lot.push(assigned);
    }
    (by_lot != assignment.by_lot).then_some(Assignment { id: AssignmentId(assignment.id.0 + 1), by_lot })
}

/// Decides one lot at a time, and keeps count of each node's and each machine's load.
struct Assigner<'a> {
    nodes: &'a BTreeMap<NodeId, Candidate<'a>>,
    /// The machines that are neither slow nor avoided.
    sound: BTreeSet<MachineId>,
    in_use: usize,
    /// The most that a node has when the load is even: the mean, and one lot that it owns.
    fair_load: u32,
    /// The same of a machine. Its nodes share its network, however many of them are idle.
    fair_machine_load: u32,
    /// These counts leave out the lot that is being decided. Owners are evened out first, and understudies then
    /// fill the gaps.
    owned: BTreeMap<NodeId, u32>,
    loads: BTreeMap<NodeId, u32>,
    machine_loads: BTreeMap<MachineId, u32>,
    /// An owner sends every gate two scenes a tick, which is most of what a machine's network has to carry.
    machine_owns: BTreeMap<MachineId, u32>,
}

impl Assigner<'_> {
    /// The lot's nodes, with the dead replaced and the best node as owner, unless nobody at all is alive.
    fn repair(&self, lot: LotId, old: Option<&LotAssignment>) -> Option<LotAssignment> {
        let mut chosen: Vec<NodeId> = old
            .into_iter()
            .flat_map(LotAssignment::nodes)
            .filter(|node| self.nodes.contains_key(node))
            .collect();
        while let Some(recruit) = self.recruit(&chosen) {
            chosen.push(recruit);
        }

        let old_owner = old.map(|assigned| assigned.owner);
        let burden = |node| {
            // An empty lot is no work, so it stays where it is.
            let stays = Some(node) == old_owner && lot.index() >= self.in_use;
            (!stays, self.owned(node), self.crowding(node), Some(node) != old_owner, self.load(node))
        };
        // Lanes that start together catch up together. A change of owner costs frames, and the order of their
        // heartbeats is no reason for one.
        let is_starting = |node| {
            let Candidate { fit, ref due, .. } = self.nodes[&node];
            Some(node) == old_owner && fit && !due.contains(&lot)
        };
        let rank = |node| if is_starting(node) { Default::default() } else { self.rank(lot, node) };
        let owner = chosen.iter().copied().min_by_key(|&node| (rank(node), burden(node)))?;

        // Keep the best understudies, and also healthy ones that are still catching up, since they may soon be better.
        chosen.retain(|&node| node != owner);
        let is_coming = |node: &NodeId| self.nodes[node].fit && !self.is_ready(lot, *node);
        let mut best = vec![owner];
        while best.len() < LANES {
            let is_beside = |node| best.iter().any(|&other| self.machine(other) == self.machine(node));
            // A third lane is only for speed, so an unfit node has one only until it is relieved.
            let may_be_third =
                |node| !is_beside(node) && (self.nodes[&node].fit || chosen.iter().any(is_coming));
            let others = chosen.iter().copied().filter(|node| !best.contains(node));
            let others = others.filter(|&node| best.len() == 1 || may_be_third(node));
            let merit = |node| (is_beside(node), self.rank(lot, node), self.shares_a_zone(node, &best));
            let Some(next) = others.min_by_key(|&node| (merit(node), self.load(node), self.is_slow(node)))
            else {
                break;
            };
            best.push(next);
        }
        let (mut understudies, others): (Vec<_>, Vec<_>) =
            chosen.iter().partition(|node| best.contains(node));
        understudies
            .extend(others.into_iter().filter(is_coming).take(LANES - usize::from(self.nodes[&owner].fit)));

        // A busy node may be about to deliver what everyone is waiting for.
        let mut assigned = LotAssignment { owner, understudies };
        if assigned.nodes().filter(|&node| self.is_ready(lot, node) && !self.nodes[&node].busy).count()
            < LANES
        {
            chosen.retain(|&node| self.nodes[&node].busy && !assigned.has(node));
            assigned.understudies.extend(chosen);
        }
        Some(assigned)
    }

    /// A node to add, until the lot has fit nodes on three machines; or, failing that, any nodes on two machines.
    fn recruit(&self, chosen: &[NodeId]) -> Option<NodeId> {
        [(true, LANES), (false, 2)].into_iter().find_map(|(must_be_fit, wanted)| {
            let counts = |node: &&NodeId| self.nodes[*node].fit || !must_be_fit;
            let machines: BTreeSet<_> =
                chosen.iter().filter(counts).map(|&node| self.machine(node)).collect();
            let others =
                self.nodes.keys().filter(counts).filter(|&&node| !machines.contains(&self.machine(node)));
            let kept = Vec::from_iter(chosen.iter().filter(counts).copied());
            let afar = others.clone().copied().filter(|&node| self.would_spread(node, &kept));
            (machines.len() < wanted).then(|| self.idlest(afar).or_else(|| self.idlest(others.copied())))?
        })
    }

    /// A node that would put the lot in one more zone, or do the owner's or an understudy's work at less cost to the rest
    /// of the assignment.
    fn relief(&self, assigned: &LotAssignment) -> Option<NodeId> {
        let lanes = Vec::from_iter(assigned.nodes());
        let zones = |nodes: &mut dyn Iterator<Item = NodeId>| {
            BTreeSet::from_iter(nodes.map(|it| self.zone(it))).len()
        };
        let others = self.nodes.iter().filter(|&(&node, other)| other.fit && !assigned.has(node));
        let (others, spread) = (others.map(|(&node, _)| node), zones(&mut assigned.nodes()));
        if spread < lanes.len()
            && let Some(afar) = self.idlest(others.clone().filter(|&node| self.would_spread(node, &lanes)))
        {
            return Some(afar);
        } else if assigned.nodes().all(|node| self.load(node) == 0 && !self.is_slow(node)) {
            return None;
        }
        let may_replace = |node, understudy| {
            (self.load(node), false) < (self.load(understudy), self.is_slow(understudy))
                && assigned
                    .nodes()
                    .all(|other| other == understudy || self.machine(other) != self.machine(node))
                && zones(&mut assigned.nodes().map(|it| if it == understudy { node } else { it })) >= spread
        };
        let helps = |&node: &NodeId| {
            let is_better =
                self.is_slow(assigned.owner) && self.crowding(node) < self.crowding(assigned.owner);
            (self.owned(node), false) < (self.owned(assigned.owner), is_better)
                || assigned.understudies.iter().any(|&understudy| may_replace(node, understudy))
        };
        self.idlest(others.filter(|&node| !self.is_slow(node)).filter(helps))
    }

    /// Whether it is in a zone that these lack, and has room. A zone of few nodes or machines is not given a lane of every lot.
    fn would_spread(&self, node: NodeId, lanes: &[NodeId]) -> bool {
        let machine_load = self.machine_loads.get(&self.machine(node)).copied().unwrap_or(0);
        !self.shares_a_zone(node, lanes)
            && self.load(node) <= self.fair_load
            && machine_load <= self.fair_machine_load
    }

    fn shares_a_zone(&self, node: NodeId, others: &[NodeId]) -> bool {
        others.iter().any(|&other| self.zone(other) == self.zone(node))
    }

    fn zone(&self, node: NodeId) -> ZoneId {
        self.nodes[&node].zone
    }

    fn idlest(&self, nodes: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let machine_load = |node| self.machine_loads.get(&self.machine(node)).copied().unwrap_or(0);
        let doubts = |node| {
            (
                self.is_slow(node),
                self.nodes[&node].dormant,
                self.nodes[&node].avoided && self.can_be_spared(node),
            )
        };
        // A lot takes only one node of a machine, so the last idle ones must not all be on the same.
        let mut idle = BTreeMap::<MachineId, u32>::new();
        let free = Vec::from_iter(nodes.filter(|node| !self.nodes[node].busy));
        free.iter()
            .filter(|&&node| self.load(node) == 0)
            .for_each(|&node| *idle.entry(self.machine(node)).or_default() += 1);
        let room = |node| (Reverse(idle.get(&self.machine(node))), machine_load(node));
        free.into_iter().min_by_key(|&node| (self.load(node), doubts(node), room(node)))
    }

    /// Lower is better. A slow lane that has caught up is of more use than a quick one that has not.
    fn rank(&self, lot: LotId, node: NodeId) -> (bool, bool) {
        (!self.is_ready(lot, node), !self.nodes[&node].fit)
    }

    /// How many owners its machine has. A slow one counts as having one more, and loses a tie.
    fn crowding(&self, node: NodeId) -> (u32, bool) {
        let Candidate { machine, slow, .. } = self.nodes[&node];
        (self.machine_owns.get(&machine).copied().unwrap_or(0) + u32::from(slow), slow)
    }

    fn is_slow(&self, node: NodeId) -> bool {
        self.nodes[&node].slow && self.can_be_spared(node)
    }

    /// Whether the sound machines have room for the lanes of this node's: they have at most one lot's load more than it has.
    /// All of a machine's nodes share its network, so one that took more would become slow in turn, however many are idle.
    /// See `journal/lanes-that-fell-behind.md`.
    fn can_be_spared(&self, node: NodeId) -> bool {
        let load = |machine| self.machine_loads.get(machine).copied().unwrap_or(0);
        let sound: u32 = self.sound.iter().map(load).sum();
        sound <= (load(&self.machine(node)) + WHOLE_LOT) * self.sound.len() as u32
    }

    fn is_ready(&self, lot: LotId, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.ready.contains(&lot))
    }

    fn is_settled(&self, lot: LotId, assigned: &LotAssignment) -> bool {
        assigned.understudies.len() < LANES && assigned.nodes().all(|node| self.is_ready(lot, node))
    }

    fn machine(&self, node: NodeId) -> MachineId {
        self.nodes[&node].machine
    }

    fn owned(&self, node: NodeId) -> u32 {
        self.owned.get(&node).copied().unwrap_or(0)
    }

    fn load(&self, node: NodeId) -> u32 {
        self.loads.get(&node).copied().unwrap_or(0)
    }

    /// Adds a lot's load to the counts if `times` is 1, and takes it off if it is -1.
    fn count_load(&mut self, lot: LotId, assigned: &LotAssignment, times: i32) {
        for node in assigned.nodes().filter(|_| lot.index() < self.in_use) {
            let Some(candidate) = self.nodes.get(&node) else { continue };
            for owned in
                [self.owned.entry(node).or_default(), self.machine_owns.entry(candidate.machine).or_default()]
            {
                *owned = owned.strict_add_signed(if node == assigned.owner { times } else { 0 });
            }
            let cost = times * if node == assigned.owner { OWNING } else { UNDERSTUDYING } as i32;
            for load in [
                self.loads.entry(node).or_default(),
                self.machine_loads.entry(candidate.machine).or_default(),
            ] {
                *load = load.strict_add_signed(cost);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DORMANT_FROM: u16 = 168;

    /// Two nodes to a machine. A lane catches up in the round after it is assigned.
    struct TestCluster {
        assignment: Assignment,
        lots: usize,
        alive: BTreeSet<u16>,
        unfit: BTreeSet<u16>,
        /// These two are by machine.
        slow: BTreeSet<u16>,
        zone_of: fn(u16) -> u16,
        /// By node.
        machine_of: fn(u16) -> u16,
    }

    impl TestCluster {
        fn of(nodes: u16, lots: usize) -> TestCluster {
            TestCluster::in_zones(nodes, lots, |_| 0)
        }

        fn in_zones(nodes: u16, lots: usize, zone_of: fn(u16) -> u16) -> TestCluster {
            let (assignment, unfit, slow) = Default::default();
            let mut cluster = TestCluster {
                assignment,
                lots,
                alive: (0..nodes).collect(),
                unfit,
                slow,
                zone_of,
                machine_of: |node| node / 2,
            };
            cluster.settle();
            cluster
        }

        /// Reassigns until nothing changes, checking that no lot ever loses its last working lane.
        fn settle(&mut self) {
            for _ in 0..200 {
                let lots_of =
                    |node| self.assignment.lots().filter(move |(_, assigned)| assigned.has(NodeId(node)));
                let ready: Vec<BTreeSet<_>> =
                    self.alive.iter().map(|&node| lots_of(node).map(|(lot, _)| lot).collect()).collect();
                let nodes = self.alive.iter().zip(&ready).map(|(&node, ready)| {
                    let fit = !self.unfit.contains(&node);
                    let (machine, avoided) =
                        (MachineId((self.machine_of)(node)), !fit || self.unfit.contains(&(node ^ 1)));
                    (
                        NodeId(node),
                        Candidate {
                            machine,
                            zone: ZoneId((self.zone_of)(machine.0).into()),
                            fit,
                            busy: false,
                            avoided,
                            slow: self.slow.contains(&machine.0),
                            dormant: node >= DORMANT_FROM,
                            ready,
                            due: ready.clone(),
                        },
                    )
                });
                let Some(assignment) = reassign(&self.assignment, self.lots, &nodes.collect()) else {
                    return;
                };
                for (old, new) in self.assignment.by_lot.iter().zip(&assignment.by_lot) {
                    let survivors = old.nodes().any(|node| self.alive.contains(&node.0));
                    assert!(!survivors || old.has(new.owner), "{old:?} became {new:?}");
                }
                self.assignment = assignment;
            }
            panic!("the assignment never settles: {:?}", self.assignment);
        }

        fn owned(&self, node: u16) -> usize {
            self.assignment.by_lot.iter().filter(|assigned| assigned.owner.0 == node).count()
        }

        fn assert_sound(&self) {
            assert_eq!(self.assignment.by_lot.len(), self.lots);
            for assigned in &self.assignment.by_lot {
                assert!(
                    assigned
                        .nodes()
                        .all(|node| self.alive.contains(&node.0) && !self.unfit.contains(&node.0))
                );
                let machines = BTreeSet::from_iter(assigned.nodes().map(|node| node.0 / 2));
                assert!(machines.len() == LANES && assigned.nodes().count() == LANES, "{assigned:?}");
            }
            let fair = self.lots.div_ceil(self.alive.difference(&self.unfit).count());
            assert!(self.alive.iter().all(|&node| self.owned(node) <= fair), "{:?}", self.assignment);
        }
    }

    #[test]
    fn each_lot_is_in_every_zone_and_spreads_again_when_a_lost_one_is_back() {
        for (nodes, lots) in [(6, 1), (12, 2), (12, 9), (18, 5), (18, 18), (396, 48)] {
            let mut cluster = TestCluster::in_zones(nodes, lots, |machine| machine % 3);
            let assert_in = |cluster: &TestCluster, zones| {
                for assigned in &cluster.assignment.by_lot {
                    let found = BTreeSet::from_iter(assigned.nodes().map(|node| node.0 / 2 % 3));
                    assert_eq!(found.len(), zones, "{assigned:?} of {lots} lots on {nodes} nodes");
                }
            };
            assert_in(&cluster, 3);
            for lost in 0..3 {
                cluster.alive.retain(|node| node / 2 % 3 != lost);
                cluster.settle();
                assert_in(&cluster, 2);
                cluster.alive.extend(0..nodes);
                cluster.settle();
                cluster.assert_sound();
                assert_in(&cluster, 3);
            }
        }
    }

    #[test]
    fn a_zone_of_one_machine_is_not_given_every_lot() {
        let cluster = TestCluster::in_zones(40, 20, |machine| if machine == 0 { 2 } else { machine % 2 });
        cluster.assert_sound();
        let lanes = cluster.assignment.by_lot.iter().filter(|assigned| assigned.has(NodeId(0))).count();
        assert!(lanes <= 7, "{lanes}");
    }

    #[test]
    fn the_last_machine_of_a_zone_is_not_given_all_of_its_lanes_though_it_has_idle_nodes() {
        let (machines, lots) = (6, 27);
        let mut cluster = TestCluster::in_zones(162, 0, |machine| machine % 3);
        (cluster.machine_of, cluster.lots) = (|node| node % 6, lots);
        cluster.settle();
        let lanes = |cluster: &TestCluster, machine| {
            cluster
                .assignment
                .by_lot
                .iter()
                .flat_map(LotAssignment::nodes)
                .filter(|it| it.0 % machines == machine)
                .count()
        };
        cluster.alive.retain(|node| node % machines != 0);
        cluster.settle();
        assert!(
            (1..machines).all(|machine| lanes(&cluster, machine) <= 22),
            "{:?}",
            [1, 2, 3, 4, 5].map(|it| lanes(&cluster, it))
        );
        cluster.alive.extend(0..162);
        cluster.settle();
        let zones = |assigned: &LotAssignment| BTreeSet::from_iter(assigned.nodes().map(|it| it.0 % 3)).len();
        assert!(cluster.assignment.by_lot.iter().all(|assigned| zones(assigned) == 3));
    }

    #[test]
    fn a_dormant_spare_is_assigned_only_when_no_other_is_idle() {
        let mut cluster = TestCluster::of(400, 48);
        let dormant = |cluster: &TestCluster| {
            cluster
                .assignment
                .by_lot
                .iter()
                .flat_map(LotAssignment::nodes)
                .filter(|node| node.0 >= DORMANT_FROM)
                .count()
        };
        assert_eq!(dormant(&cluster), 0);
        cluster.alive.retain(|&node| node >= 30);
        cluster.settle();
        cluster.assert_sound();
        assert_eq!(dormant(&cluster), 6);
    }

    #[test]
    fn every_lot_ends_on_three_fit_machines_with_the_load_even_whoever_fails_or_returns() {
        for (nodes, lots) in [(6, 1), (6, 6), (8, 5), (8, 8), (16, 10), (400, 48)] {
            let mut cluster = TestCluster::of(nodes, lots);
            cluster.assert_sound();
            for victim in 0..nodes.min(12) {
                cluster.alive.remove(&victim);
                cluster.unfit.insert((victim + 3) % nodes);
                cluster.settle();
                cluster.assert_sound();

                cluster.alive.insert(victim);
                cluster.unfit.clear();
                cluster.settle();
                cluster.assert_sound();
            }
        }
    }

    #[test]
    fn the_few_nodes_that_own_nothing_are_not_given_every_understudy() {
        let assignment = TestCluster::of(32, 27).assignment;
        let lanes = |node| assignment.by_lot.iter().filter(|assigned| assigned.has(NodeId(node))).count();
        assert!((0..32).all(|node| lanes(node) <= 4), "{assignment:?}");
    }

    #[test]
    fn an_ill_node_is_not_replaced_by_an_idle_one_on_the_same_machine() {
        let mut cluster = TestCluster::of(16, 4);
        let ill = cluster.assignment.by_lot[0].owner.0;
        cluster.unfit.insert(ill);
        cluster.settle();
        assert!(
            cluster.assignment.by_lot.iter().flat_map(LotAssignment::nodes).all(|node| node.0 / 2 != ill / 2)
        );
    }

    #[test]
    fn nodes_that_are_all_on_one_machine_still_share_the_lots() {
        let mut cluster = TestCluster::of(1, 2);
        cluster.alive.insert(1);
        cluster.settle();
        assert_eq!([0, 1].map(|node| cluster.owned(node)), [1, 1]);
    }

    #[test]
    fn lanes_leave_slow_machines_for_idle_nodes_and_do_not_go_back() {
        for zone_of in [|_| 0, |machine| machine % 3] {
            let mut cluster = TestCluster::in_zones(48, 8, zone_of);
            cluster.slow =
                cluster.assignment.by_lot[..2].iter().flat_map(|it| it.nodes()).map(|it| it.0 / 2).collect();
            cluster.settle();
            cluster.assert_sound();
            let moved = cluster.assignment.clone();
            assert!(
                moved
                    .by_lot
                    .iter()
                    .flat_map(LotAssignment::nodes)
                    .all(|it| !cluster.slow.contains(&(it.0 / 2)))
            );
            cluster.slow.clear();
            cluster.settle();
            assert_eq!(cluster.assignment, moved);
        }
    }

    #[test]
    fn with_no_idle_node_a_slow_machine_keeps_its_understudies_and_owns_only_what_no_other_can() {
        for (lots, left) in [(3, 0), (4, 0), (6, 2)] {
            let mut cluster = TestCluster::of(6, lots);
            cluster.slow.insert(0);
            cluster.settle();
            cluster.assert_sound();
            assert_eq!(cluster.owned(0) + cluster.owned(1), left, "{:?}", cluster.assignment);
        }
    }

    /// Half of the nodes are idle. The seven that are slow have become so one after another.
    #[test]
    fn slow_machines_keep_the_lanes_that_would_crowd_the_others() {
        let (machines, lots) = (15, 27);
        let mut cluster = TestCluster::of(160, 0);
        (cluster.machine_of, cluster.lots) = (|node| node % 15, lots);
        for slow in 0..7 {
            cluster.slow.insert(slow);
            cluster.settle();
        }
        let count = |nodes: &dyn Fn(&LotAssignment) -> Vec<NodeId>, machine| {
            cluster.assignment.by_lot.iter().flat_map(nodes).filter(|it| it.0 % machines == machine).count()
        };
        let owners = Vec::from_iter((0..machines).map(|machine| count(&|it| vec![it.owner], machine)));
        let lanes = Vec::from_iter((0..machines).map(|machine| count(&|it| it.nodes().collect(), machine)));
        assert!(owners.iter().all(|&it| it <= 3) && lanes.iter().all(|&it| it <= 8), "{owners:?} {lanes:?}");
        assert!(lanes[..7].iter().all(|&it| it <= 5), "{lanes:?}");
    }

    #[test]
    fn the_assignment_settles_whichever_machines_are_slow_or_ill_however_full_they_are() {
        let machines: [fn(u16) -> u16; 3] = [|node| node % 4, |node| node % 6, |node| node % 9];
        let zones: [fn(u16) -> u16; 2] = [|_| 0, |machine| machine % 3];
        for (nth, machine_of) in (0..).zip(machines) {
            for (zone_of, (nodes, lots)) in zones.into_iter().flat_map(|zone_of| {
                [(9, 2), (12, 4), (12, 9), (18, 18), (36, 5), (36, 11), (72, 7), (72, 19)]
                    .map(|it| (zone_of, it))
            }) {
                let mut cluster =
                    TestCluster { machine_of, lots, ..TestCluster::in_zones(nodes, 0, zone_of) };
                cluster.settle();
                for turn in 0..6 {
                    cluster.slow = (0..=nth).map(|it| machine_of(turn + it * (1 + turn % 3))).collect();
                    cluster.unfit = (0..turn % 3).map(|it| (5 * turn + it) % nodes).collect();
                    cluster.settle();
                }
            }
        }
    }

    #[test]
    fn empty_lots_keep_their_owners_when_the_others_move() {
        let mut cluster = TestCluster::of(6, 6);
        let before = cluster.assignment.clone();
        cluster.lots = 2;
        cluster.alive.remove(&before.by_lot[0].owner.0);
        cluster.settle();
        let owners = |it: &Assignment| Vec::from_iter(it.by_lot[2..].iter().map(|assigned| assigned.owner));
        assert_eq!(owners(&cluster.assignment), owners(&before));
    }

    #[test]
    fn slow_nodes_are_better_than_none() {
        let mut cluster = TestCluster::of(4, 2);
        cluster.unfit = cluster.alive.clone();
        cluster.alive.remove(&cluster.assignment.by_lot[0].owner.0);
        cluster.settle();
        assert!(cluster.assignment.by_lot.iter().all(|assigned| assigned.nodes().count() == 2));
    }
}
