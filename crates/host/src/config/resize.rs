//! Gives a cluster the shards, sim nodes and gates for another crowd. Whatever can stay where it is, stays.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group, MachineId, NodeId};

use super::demand::{Taken, deal_the_log};
use super::{Config, Demand, Host, Hosts, Listen, Post, Role, USUAL_CORES, address};
use crate::{Misuse, misuse};

impl Config {
    pub fn cores(&self) -> u16 {
        self.machine_cores.map_or(USUAL_CORES, u16::from)
    }

    /// It uses the machines that are `running`, and refuses if those would not carry the crowd. Players need a gate that they know,
    /// so if none would stay the old ones are left in, and it gives false: they go when it is called again.
    pub fn resize(
        &mut self,
        players: u32,
        shards: Option<u8>,
        running: &BTreeSet<MachineId>,
    ) -> Result<bool, Misuse> {
        if self.is_on_one_computer() {
            return Err(misuse!("on one computer, start `up` again with --players and --nodes"));
        }
        let old = self.clone();
        let gate_threads = old.parts.values().filter_map(|it| Some(u16::from(it.threads?.get()))).min();
        let demand = Demand { cores: self.cores(), shards, gate_threads, ..Demand::new(players) };
        demand.check()?;
        self.layout.shards = demand.layout(old.layout.replicas).shards;
        // Other shards take a switch, which gives every replica a new disk anyway.
        let keeps_shards = self.layout == old.layout;
        self.parts.retain(|part, _| keeps_shards || !matches!(part, Address::Log(Group::Shard(_), _)));

        let mut taken = Taken::default();
        old.parts
            .iter()
            .for_each(|(&part, post)| _ = taken.by_role[Role::of(part) as usize].insert(post.machine));
        let keepers = self.parts.iter().filter(|(part, _)| Role::of(**part) == Role::Log);
        taken.fixed = keepers.map(|(&part, post)| (part, post.machine)).collect();
        let hosts = old.hosts_among(running, &taken);
        let pools = demand.pools(&hosts, old.layout.replicas, &taken)?;
        if pools[0].len() < old.layout.replicas.into() {
            return Err(misuse!("too few of the log's machines run"));
        }
        for (part, machine) in deal_the_log(self.layout, &hosts, &pools[0], &taken.fixed) {
            match old.parts.get(&part).filter(|post| post.machine == machine) {
                Some(post) => _ = self.parts.insert(part, post.clone()),
                None => self.add_on(part, machine, &hosts[&machine], &old)?,
            }
        }
        for (role, (count, machines)) in [Role::Sim, Role::Gate].into_iter().zip(demand.fill(&hosts, &pools))
        {
            self.refill(role, count.into(), &machines, &hosts, &old)?;
        }
        let lacks = self.under(players).lacks(demand.cores);
        if !lacks.is_empty() {
            let [log, sim, gate] = demand.machines(old.zones().len(), old.layout.replicas);
            return Err(misuse!(
                "the {} machines that answer would not carry {players} players: {}. That takes {log} for the log, {sim} for sim \
                 nodes and {gate} for gates. Start more, or add some as docs/changing.md says",
                hosts.len(),
                lacks.join("; ")
            ));
        }
        let keeps_a_gate = old.gates().any(|(gate, _)| self.parts.contains_key(&gate));
        if !keeps_a_gate {
            let serving = old.gates().filter(|(gate, _)| running.contains(&old.parts[gate].machine));
            self.parts.extend(serving.map(|(gate, _)| (gate, old.parts[&gate].clone())));
        }
        self.remember(&old);
        self.validate().map_err(Misuse).map(|()| keeps_a_gate)
    }

    /// A spare is left to its own work.
    fn hosts_among(&self, running: &BTreeSet<MachineId>, taken: &Taken) -> Hosts {
        let is_spare = |machine: &MachineId| self.spares.iter().any(|it| it.machine == *machine);
        let machines = running.iter().filter(|it| !is_spare(it)).chain(taken.fixed.values());
        let host = |&machine: &MachineId| {
            let mut host = self.hosts.get(&machine).cloned().unwrap_or_default();
            let post = self.parts.values().find(|post| post.machine == machine);
            host.zone = post.map_or(host.zone, |post| post.zone.clone());
            (machine, host)
        };
        machines.map(host).collect()
    }

    /// Leaves so many parts of a role, spread evenly over these machines. No new one has the name of an `old` one.
    fn refill(
        &mut self,
        role: Role,
        count: usize,
        machines: &[MachineId],
        hosts: &Hosts,
        old: &Config,
    ) -> Result<(), Misuse> {
        let quota = |nth| count / machines.len() + usize::from(nth < count % machines.len());
        let mut room = BTreeMap::from_iter(machines.iter().enumerate().map(|(nth, &it)| (it, quota(nth))));
        self.parts.retain(|&part, post| {
            Role::of(part) != role
                || room.get_mut(&post.machine).filter(|it| **it > 0).map(|it| *it -= 1).is_some()
        });
        let name = |number| {
            if role == Role::Gate { Address::Gate(GateId(number)) } else { Address::Sim(NodeId(number)) }
        };
        let names = (0..=u16::MAX).map(name).filter(|it| !old.parts.contains_key(it));
        let places = room.into_iter().flat_map(|(machine, room)| std::iter::repeat_n(machine, room));
        names.zip(places).try_for_each(|(part, machine)| self.add_on(part, machine, &hosts[&machine], old))
    }

    /// It takes the first ports after its supervisor's that no part has, or has just had. A gate is set up like the others.
    fn add_on(&mut self, part: Address, machine: MachineId, host: &Host, old: &Config) -> Result<(), Misuse> {
        let number = machine.0;
        let supervisor = self.supervisors.get(&machine).and_then(|it| address::split(it));
        let (name, first) =
            supervisor.ok_or_else(|| misuse!("machine {number} is not in the file's [supervisors]"))?;
        if host.zone.is_none() != old.zones().is_empty() {
            return Err(misuse!(
                "give machine {number} its zone, as in `{number} = {{ zone = \"a\" }}` under [hosts]"
            ));
        }
        let neighbours = self.parts.values().chain(old.parts.values()).filter(|post| post.machine == machine);
        let used =
            neighbours.flat_map(|it| [Some(&it.inner), it.monitor.as_ref(), it.public.as_ref()]).flatten();
        let used = BTreeSet::from_iter(used.chain(&host.public).filter_map(|it| Some(address::split(it)?.1)));
        let mut free = (first..=u16::MAX)
            .skip(1)
            .filter(|port| !used.contains(port))
            .map(|port| address::join(name, port));
        let mut next = || free.next().ok_or_else(|| misuse!("the ports of machine {number} run out"));
        let model =
            old.gates().map(|(gate, _)| &old.parts[&gate]).next().filter(|_| Role::of(part) == Role::Gate);
        let inner = next()?;
        let public = match (Role::of(part), &host.public) {
            (Role::Gate, None) if model.is_some_and(has_its_own_name) => {
                return Err(misuse!(
                    "say where players reach a gate on machine {number}, as in `{number} = {{ public = \"name:443\" }}` under [hosts]"
                ));
            }
            (Role::Gate, public) => Some(public.clone().map_or_else(&mut next, Ok)?),
            _ => None,
        };
        let post = Post {
            machine,
            zone: host.zone.clone(),
            inner,
            listen: if public.is_some() { host.listen.clone() } else { Listen::default() },
            public,
            threads: model.and_then(|it| it.threads),
            xdp: model.and_then(|it| it.xdp.clone()).filter(|_| self.parts_on(machine).next().is_none()),
            is_feeder: false,
            monitor: Some(next()?),
            replaces: Vec::new(),
            is_pending: false,
        };
        self.parts.insert(part, post);
        Ok(())
    }

    /// Notes in `[hosts]` what only the parts that have gone said of their machines.
    fn remember(&mut self, old: &Config) {
        let busy = self.machines();
        for (part, post) in &old.parts {
            if post.zone.is_some() && !busy.contains(&post.machine) {
                self.hosts.entry(post.machine).or_default().zone = post.zone.clone();
            }
            if has_its_own_name(post) && !self.parts.contains_key(part) {
                let host = self.hosts.entry(post.machine).or_default();
                (host.public, host.listen.public) = (post.public.clone(), post.listen.public.clone());
            }
        }
    }
}

/// Whether players reach it by another host than the other parts do.
fn has_its_own_name(post: &Post) -> bool {
    post.public.as_ref().and_then(|it| it.rsplit_once(':')).is_some_and(|(host, _)| host != post.host())
}
