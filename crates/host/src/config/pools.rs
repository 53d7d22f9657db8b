//! Shares machines out among the log, the sim nodes and the gates.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;

use super::Demand;
use super::demand::zones_of;
use super::hosts::{Hosts, Role, spread};
use super::plan::fewest_gates;
use crate::{Misuse, misuse};

/// Gates are kept apart only if that leaves machines for five replicas.
const LEFT_BESIDE_GATES: usize = 5;
/// So many are needed for a lot's three lanes, or for three replicas.
pub(super) const FEWEST_MACHINES: usize = 3;

/// The machines of each [`Role`], in its order. They may be the same.
pub(super) type Pools = [Vec<MachineId>; 3];

/// What a running cluster has already.
#[derive(Default)]
pub(super) struct Taken {
    /// The machines that have parts of each [`Role`], with that of the eldest part first.
    pub by_role: [Vec<MachineId>; 3],
    /// The parts of the log that must stay where they are.
    pub fixed: BTreeMap<Address, MachineId>,
}

struct Choice<'a> {
    hosts: &'a Hosts,
    taken: &'a Taken,
    fixed: Vec<MachineId>,
}

impl Choice<'_> {
    /// Those that are meant for the role come first, then those that it has, and then those that no other has. Beyond that
    /// the zone with most machines left goes first, so that each role leaves the next an even choice.
    fn candidates(&self, role: Role, others: &[MachineId]) -> Vec<MachineId> {
        let Choice { hosts, taken, .. } = self;
        let is_free =
            |it: &MachineId| hosts[it].may(role) && !(hosts[it].roles.is_empty() && others.contains(it));
        let (mut left, mut ranked) = (BTreeMap::new(), Vec::new());
        for machine in hosts.keys().copied().filter(is_free).rev() {
            let left_in_zone = left.entry(&hosts[&machine].zone).or_insert(0);
            *left_in_zone += 1;
            let own = taken.by_role[role as usize].iter().position(|&it| it == machine);
            let holder = Role::ALL.into_iter().rfind(|&it| taken.by_role[it as usize].contains(&machine));
            // Sim nodes move at no cost, and gates only when the operator has told players of new ones.
            let cost = holder.map(|it| (it == Role::Gate, it == Role::Log));
            let is_for_any = hosts[&machine].roles.is_empty();
            ranked.push((is_for_any, own.unwrap_or(usize::MAX), cost, Reverse(*left_in_zone), machine));
        }
        ranked.sort();
        ranked.into_iter().map(|(.., machine)| machine).collect()
    }

    /// The log and the gates get so many machines, if there are, and sim nodes get the rest.
    fn apart(&self, first: Role, log: usize, gates: usize) -> Pools {
        let for_the_log =
            |others: &[_]| spread(self.hosts, self.fixed.clone(), &self.candidates(Role::Log, others), log);
        let for_gates =
            |others: &[_]| spread(self.hosts, Vec::new(), &self.candidates(Role::Gate, others), gates);
        let gates = for_gates(&if first == Role::Gate { self.fixed.clone() } else { for_the_log(&[]) });
        let log = for_the_log(&gates);
        let sims = self.candidates(Role::Sim, &[&log[..], &gates].concat());
        [log, sims, gates]
    }

    /// Only the gates have machines of their own.
    fn beside_the_log(&self, first: Role, log: usize, gates: usize) -> Pools {
        let [.., gates] = self.apart(first, log, gates);
        let log = spread(self.hosts, self.fixed.clone(), &self.candidates(Role::Log, &gates), usize::MAX);
        let sims = self.candidates(Role::Sim, &gates);
        [log, sims, gates]
    }

    fn together(&self) -> Pools {
        Role::ALL.map(|role| self.candidates(role, &[]))
    }
}

impl Demand {
    /// The ways to share the machines out, best first. Each role gets machines of its own while there are enough. With fewer,
    /// sim nodes go beside the log, and then gates do too. A later way may be the only one that leaves each role in several zones.
    pub(super) fn pools(&self, hosts: &Hosts, replicas: u8, taken: &Taken) -> Result<Vec<Pools>, Misuse> {
        if let Some(role) = Role::ALL.into_iter().find(|&role| !hosts.values().any(|it| it.may(role))) {
            return Err(misuse!("no machine has the role `{}`; give it to some", role.name()));
        }
        let [mut log, sim, mut gates] = self.machines(zones_of(hosts), replicas);
        let fixed = Vec::from_iter(BTreeSet::from_iter(taken.fixed.values().copied()));
        let (mut has_room_for_gates, mut has_room_for_sims) = (true, true);
        if hosts.values().all(|it| it.roles.is_empty()) {
            let (all, wanted) = (hosts.len(), log + sim + gates);
            let share = if self.gates.is_some() { gates } else { (gates * all).div_ceil(wanted) };
            gates = share.max(fewest_gates(self.players, u16::MAX).into()).min(gates);
            let rest = all.saturating_sub(gates);
            log = (log * rest / (log + sim)).clamp(replicas.into(), log).max(fixed.len());
            has_room_for_gates = rest >= LEFT_BESIDE_GATES.max(fixed.len());
            has_room_for_sims = has_room_for_gates && rest - log >= FEWEST_MACHINES;
        }
        let has_gates = !taken.by_role[Role::Gate as usize].is_empty();
        let orders = if has_gates { [Role::Gate, Role::Log] } else { [Role::Log, Role::Gate] };
        let (choice, nothing) = (Choice { hosts, taken, fixed: fixed.clone() }, Taken::default());
        // What each role has may leave the last one too few machines in some zone.
        let afresh = Choice { hosts, taken: &nothing, fixed };
        let choices = [&choice].into_iter().chain(has_gates.then_some(&afresh)).filter(|_| has_room_for_sims);
        let apart = choices.flat_map(|choice| orders.map(|first| choice.apart(first, log, gates)));
        let beside = orders.iter().filter(|_| has_room_for_gates);
        let ways = apart.chain(beside.map(|&first| choice.beside_the_log(first, log, gates)));
        let ways =
            ways.filter(|pools| pools[0].len() >= replicas.into() && pools.iter().all(|it| !it.is_empty()));
        Ok(ways.chain([choice.together()]).collect())
    }
}
