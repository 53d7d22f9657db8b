//! Chooses which nodes step each lot. It is a pure function of the last cast and the nodes' health.
//!
//! It never lets go of a lane that works before another has caught up. So replacing a slow node, draining
//! one, and spreading work onto a new one are all the same two moves: add an understudy, and later drop one.

use std::collections::{BTreeMap, BTreeSet};

use crate::address::{MachineId, NodeId};
use crate::control::{Cast, CastId, LotId, Role};

/// The load of owning a lot, against that of understudying one. An owner also runs the provisional lane, which costs
/// about twice the final one. It is no higher because every lane takes the same memory, and understudies would pile
/// up on the few nodes that own nothing.
const OWNING: u32 = 3;
const UNDERSTUDYING: u32 = 1;

/// A live sim node that could be given a lane.
pub struct Candidate<'a> {
    pub machine: MachineId,
    /// Neither quarantined, nor leaving, nor busy for so long that it may be hung.
    pub fit: bool,
    /// It is in the middle of a long turn.
    pub busy: bool,
    /// Some node on its machine has lately been unhealthy.
    pub avoided: bool,
    /// It is heard from so seldom that it may have been dead for a second.
    pub dozes: bool,
    /// The lots for which it has a lane that has caught up.
    pub ready: &'a BTreeSet<LotId>,
}

/// The next cast, if it should change. `nodes` are those alive. Lots from `in_use` on are empty.
pub fn recast(cast: &Cast, in_use: usize, nodes: &BTreeMap<NodeId, Candidate>) -> Option<Cast> {
    let (owned, loads, machine_loads) = Default::default();
    let mut assigner = Assigner { nodes, in_use, owned, loads, machine_loads };
    cast.lots().for_each(|(lot, role)| assigner.count_load(lot, role, 1));
    // Evening out the load can wait for a quiet moment, and goes a lot at a time so that loads hold still.
    let mut may_even_out = cast.lots().all(|(lot, role)| assigner.is_settled(lot, role));

    let mut roles = Vec::new();
    for lot in (0..cast.roles.len().max(in_use) as u16).map(LotId) {
        let old = cast.role(lot);
        old.inspect(|role| assigner.count_load(lot, role, -1));
        let Some(mut role) = assigner.repair(lot, old).or(old.cloned()) else { break };
        if may_even_out && old == Some(&role) && lot.index() < in_use {
            role.understudies.extend(assigner.relief(&role));
        }
        may_even_out &= old == Some(&role);
        assigner.count_load(lot, &role, 1);
        roles.push(role);
    }
    (roles != cast.roles).then_some(Cast { id: CastId(cast.id.0 + 1), roles })
}

/// Decides one lot at a time, and keeps count of each node's and each machine's load.
struct Assigner<'a> {
    nodes: &'a BTreeMap<NodeId, Candidate<'a>>,
    in_use: usize,
    /// These three counts leave out the lot that is being decided. Owners are evened out first, and understudies then
    /// fill the gaps.
    owned: BTreeMap<NodeId, u32>,
    loads: BTreeMap<NodeId, u32>,
    machine_loads: BTreeMap<MachineId, u32>,
}

impl Assigner<'_> {
    /// The lot's role with the dead replaced and the best node as owner, unless nobody at all is alive.
    fn repair(&self, lot: LotId, old: Option<&Role>) -> Option<Role> {
        let mut chosen: Vec<NodeId> =
            old.into_iter().flat_map(Role::nodes).filter(|node| self.nodes.contains_key(node)).collect();
        while let Some(recruit) = self.recruit(&chosen) {
            chosen.push(recruit);
        }

        let old_owner = old.map(|role| role.owner);
        let burden = |node| (self.owned(node), Some(node) != old_owner, self.load(node));
        let owner = chosen.iter().copied().min_by_key(|&node| (self.rank(lot, node), burden(node)))?;

        // Keep the best understudy, and also healthy ones that are still catching up, since they may soon be better.
        chosen.retain(|&node| node != owner);
        let beside_owner = |node| self.machine(node) == self.machine(owner);
        chosen.sort_by_key(|&node| (beside_owner(node), self.rank(lot, node), self.load(node)));
        let mut understudies: Vec<NodeId> = chosen.first().copied().into_iter().collect();
        let others =
            chosen.iter().skip(1).filter(|&&node| self.nodes[&node].fit && !self.is_ready(lot, node));
        understudies.extend(others.take(if self.nodes[&owner].fit { 1 } else { 2 }));

        // A busy node may be about to deliver what everyone is waiting for.
        let mut role = Role { owner, understudies };
        if role.nodes().filter(|&node| self.is_ready(lot, node) && !self.nodes[&node].busy).count() < 2 {
            chosen.retain(|&node| self.nodes[&node].busy && !role.has(node));
            role.understudies.extend(chosen);
        }
        Some(role)
    }

    /// A node to add, until the lot has fit nodes on two machines; or, failing that, any nodes on two machines.
    fn recruit(&self, chosen: &[NodeId]) -> Option<NodeId> {
        [true, false].into_iter().find_map(|must_be_fit| {
            let counts = |node: &&NodeId| self.nodes[*node].fit || !must_be_fit;
            let machines: BTreeSet<_> =
                chosen.iter().filter(counts).map(|&node| self.machine(node)).collect();
            let others =
                self.nodes.keys().filter(counts).filter(|&&node| !machines.contains(&self.machine(node)));
            (machines.len() < 2).then(|| self.idlest(others.copied()))?
        })
    }

    /// A node that would do the owner's or the understudy's work at less cost to the rest of the cast.
    fn relief(&self, role: &Role) -> Option<NodeId> {
        // A lot has none while all nodes are on one machine.
        let understudy_load = role.understudies.first().map_or(0, |&understudy| self.load(understudy));
        if self.load(role.owner) + understudy_load == 0 {
            return None;
        }
        let others = self.nodes.iter().filter(|&(&node, other)| other.fit && !role.has(node));
        let helps = |&node: &NodeId| {
            self.owned(node) < self.owned(role.owner)
                || self.load(node) < understudy_load && self.machine(node) != self.machine(role.owner)
        };
        self.idlest(others.map(|(&node, _)| node).filter(helps))
    }

    fn idlest(&self, nodes: impl Iterator<Item = NodeId>) -> Option<NodeId> {
        let machine_load = |node| self.machine_loads.get(&self.machine(node)).copied().unwrap_or(0);
        let doubts = |node| (self.nodes[&node].dozes, self.nodes[&node].avoided);
        let free = nodes.filter(|node| !self.nodes[node].busy);
        free.min_by_key(|&node| (self.load(node), doubts(node), machine_load(node)))
    }

    /// Lower is better. A slow lane that has caught up is of more use than a quick one that has not.
    fn rank(&self, lot: LotId, node: NodeId) -> (bool, bool) {
        (!self.is_ready(lot, node), !self.nodes[&node].fit)
    }

    fn is_ready(&self, lot: LotId, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.ready.contains(&lot))
    }

    fn is_settled(&self, lot: LotId, role: &Role) -> bool {
        role.understudies.len() <= 1 && role.nodes().all(|node| self.is_ready(lot, node))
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
    fn count_load(&mut self, lot: LotId, role: &Role, times: i32) {
        for node in role.nodes().filter(|_| lot.index() < self.in_use) {
            let Some(candidate) = self.nodes.get(&node) else { continue };
            let owned = self.owned.entry(node).or_default();
            *owned = owned.strict_add_signed(if node == role.owner { times } else { 0 });
            let cost = times * if node == role.owner { OWNING } else { UNDERSTUDYING } as i32;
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

    const DOZING_FROM: u16 = 120;

    /// Two nodes to a machine. A lane catches up in the round after it is cast.
    struct TestCluster {
        cast: Cast,
        lots: usize,
        alive: BTreeSet<u16>,
        unfit: BTreeSet<u16>,
    }

    impl TestCluster {
        fn of(nodes: u16, lots: usize) -> TestCluster {
            let (cast, unfit) = Default::default();
            let mut cluster = TestCluster { cast, lots, alive: (0..nodes).collect(), unfit };
            cluster.settle();
            cluster
        }

        /// Recasts until nothing changes, checking that no lot ever loses its last working lane.
        fn settle(&mut self) {
            for _ in 0..200 {
                let lots_of = |node| self.cast.lots().filter(move |(_, role)| role.has(NodeId(node)));
                let ready: Vec<BTreeSet<_>> =
                    self.alive.iter().map(|&node| lots_of(node).map(|(lot, _)| lot).collect()).collect();
                let nodes = self.alive.iter().zip(&ready).map(|(&node, ready)| {
                    let fit = !self.unfit.contains(&node);
                    let (machine, avoided) = (MachineId(node / 2), !fit || self.unfit.contains(&(node ^ 1)));
                    (
                        NodeId(node),
                        Candidate { machine, fit, busy: false, avoided, dozes: node >= DOZING_FROM, ready },
                    )
                });
                let Some(cast) = recast(&self.cast, self.lots, &nodes.collect()) else { return };
                for (old, new) in self.cast.roles.iter().zip(&cast.roles) {
                    let survivors = old.nodes().any(|node| self.alive.contains(&node.0));
                    assert!(!survivors || old.has(new.owner), "{old:?} became {new:?}");
                }
                self.cast = cast;
            }
            panic!("the cast never settles: {:?}", self.cast);
        }

        fn owned(&self, node: u16) -> usize {
            self.cast.roles.iter().filter(|role| role.owner.0 == node).count()
        }

        fn assert_sound(&self) {
            assert_eq!(self.cast.roles.len(), self.lots);
            for role in &self.cast.roles {
                assert!(
                    role.nodes().all(|node| self.alive.contains(&node.0) && !self.unfit.contains(&node.0))
                );
                assert!(matches!(role.understudies[..], [one] if one.0 / 2 != role.owner.0 / 2), "{role:?}");
            }
            let fair = self.lots.div_ceil(self.alive.difference(&self.unfit).count());
            assert!(self.alive.iter().all(|&node| self.owned(node) <= fair), "{:?}", self.cast);
        }
    }

    #[test]
    fn a_spare_that_dozes_is_cast_only_when_no_other_is_idle() {
        let mut cluster = TestCluster::of(400, 48);
        let dozing = |cluster: &TestCluster| {
            cluster.cast.roles.iter().flat_map(Role::nodes).filter(|node| node.0 >= DOZING_FROM).count()
        };
        assert_eq!(dozing(&cluster), 0);
        cluster.alive.retain(|&node| node >= 30);
        cluster.settle();
        cluster.assert_sound();
        assert_eq!(dozing(&cluster), 6);
    }

    #[test]
    fn every_lot_ends_on_two_fit_machines_with_the_load_even_whoever_fails_or_returns() {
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
        let cast = TestCluster::of(32, 27).cast;
        let lanes = |node| cast.roles.iter().filter(|role| role.has(NodeId(node))).count();
        assert!((0..32).all(|node| lanes(node) <= 4), "{cast:?}");
    }

    #[test]
    fn an_ill_node_is_not_replaced_by_an_idle_one_on_the_same_machine() {
        let mut cluster = TestCluster::of(16, 4);
        let ill = cluster.cast.roles[0].owner.0;
        cluster.unfit.insert(ill);
        cluster.settle();
        assert!(cluster.cast.roles.iter().flat_map(Role::nodes).all(|node| node.0 / 2 != ill / 2));
    }

    #[test]
    fn nodes_that_are_all_on_one_machine_still_share_the_lots() {
        let mut cluster = TestCluster::of(1, 2);
        cluster.alive.insert(1);
        cluster.settle();
        assert_eq!([0, 1].map(|node| cluster.owned(node)), [1, 1]);
    }

    #[test]
    fn slow_nodes_are_better_than_none() {
        let mut cluster = TestCluster::of(4, 2);
        cluster.unfit = cluster.alive.clone();
        cluster.alive.remove(&cluster.cast.roles[0].owner.0);
        cluster.settle();
        assert!(cluster.cast.roles.iter().all(|role| role.nodes().count() == 2));
    }
}
