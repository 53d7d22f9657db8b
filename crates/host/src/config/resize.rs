//! Gives a cluster the shards, sim nodes and gates for another crowd. Whatever can stay where it is, stays.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group, MachineId, NodeId};

use super::demand::deal_the_log;
use super::pools::{Pools, Taken};
use super::{Config, Demand, Host, Hosts, Listen, Post, Role, USUAL_CORES, address};
use crate::{Misuse, misuse};

/// What is left to do after [`Config::resize`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Resized {
    /// Sim nodes that are still in the file, to carry the show until the new ones run. A second change removes them.
    pub relieved: Vec<Address>,
    /// Gates that the crowd does not need where they are. They stay, as only the operator knows when players have been told of others.
    pub outstaying: Vec<Address>,
}

fn is_of_a_shard(part: Address) -> bool {
    matches!(part, Address::Log(Group::Shard(_), _))
}

impl Config {
    pub fn cores(&self) -> u16 {
        self.machine_cores.map_or(USUAL_CORES, u16::from)
    }

    /// It uses the machines that are `running`, and refuses if those would not carry the crowd. It moves shards' replicas
    /// only if there are to be other shards, or if the crowd would not fit otherwise and no number of `shards` is asked for.
    pub fn resize(
        &mut self,
        players: u32,
        shards: Option<u8>,
        running: &BTreeSet<MachineId>,
    ) -> Result<Resized, Misuse> {
        if self.is_on_one_computer() {
            return Err(misuse!("on one computer, start `up` again with --players and --nodes"));
        }
        let old = &self.clone();
        let gate_threads = old.parts.values().filter_map(|it| Some(u16::from(it.threads?.get()))).min();
        let demand = Demand { cores: old.cores(), shards, gate_threads, ..Demand::new(players) };
        demand.check()?;
        let keeps_shards = demand.layout(old.layout.replicas).shards == old.layout.shards;
        let lay_out = |keeps_replicas| old.laid_out_for(demand, running, keeps_replicas);
        *self = match lay_out(keeps_shards) {
            Err(_) if keeps_shards && shards.is_none() => lay_out(false)?,
            Err(why) if keeps_shards && lay_out(false).is_ok() => {
                return Err(misuse!(
                    "the shards' replicas must be spread over more machines, which takes a switch; leave out --shards. \
                     As they are, {why}"
                ));
            }
            new => new?,
        };
        self.remember(old);

        let serving = |role| {
            let parts = old
                .parts
                .iter()
                .filter(move |(part, post)| Role::of(**part) == role && running.contains(&post.machine));
            parts.map(|(&part, _)| part)
        };
        let is_gone = |part: &Address| !self.parts.contains_key(part);
        // The login service has listed the eldest gates for longest.
        let outstaying = Vec::from_iter(serving(Role::Gate).take(self.gates().count()).filter(is_gone));
        let has_new_nodes =
            self.parts.keys().any(|it| Role::of(*it) == Role::Sim && !old.parts.contains_key(it));
        let keeps_the_log = self.layout == old.layout
            && self.parts.iter().all(|(part, post)| !is_of_a_shard(*part) || old.parts[part] == *post);
        let relieved =
            Vec::from_iter(serving(Role::Sim).filter(|it| has_new_nodes && keeps_the_log && is_gone(it)));
        self.parts.extend(outstaying.iter().chain(&relieved).map(|part| (*part, old.parts[part].clone())));
        self.validate().map_err(Misuse).map(|()| Resized { relieved, outstaying })
    }

    /// By the first way to share the machines out that carries the crowd. If none does, the error is that of the first.
    fn laid_out_for(
        &self,
        demand: Demand,
        running: &BTreeSet<MachineId>,
        keeps_replicas: bool,
    ) -> Result<Config, Misuse> {
        let (mut base, mut taken) = (self.clone(), Taken::default());
        base.layout.shards = demand.layout(self.layout.replicas).shards;
        base.parts.retain(|&part, _| keeps_replicas || !is_of_a_shard(part));
        self.parts.iter().for_each(|(&part, post)| taken.by_role[Role::of(part) as usize].push(post.machine));
        let keepers = base.parts.iter().filter(|(part, _)| Role::of(**part) == Role::Log);
        taken.fixed = keepers.map(|(&part, post)| (part, post.machine)).collect();
        let hosts = self.hosts_among(running, &taken);
        let lay_out = |pools: Pools| {
            let mut new = base.clone();
            new.fill_pools(demand, &pools, &hosts, &taken, self)?;
            new.check_carries(demand, hosts.len()).map(|()| new)
        };
        let mut outcomes = demand.pools(&hosts, self.layout.replicas, &taken)?.into_iter().map(lay_out);
        outcomes.next().expect("there is a way").or_else(|why| outcomes.find_map(Result::ok).ok_or(why))
    }

    fn fill_pools(
        &mut self,
        demand: Demand,
        pools: &Pools,
        hosts: &Hosts,
        taken: &Taken,
        old: &Config,
    ) -> Result<(), Misuse> {
        if pools[0].len() < old.layout.replicas.into() {
            return Err(misuse!("too few of the log's machines run"));
        }
        let mut dealt = deal_the_log(self.layout, hosts, &pools[0], &taken.fixed);
        demand.even_out(&mut dealt, self.layout, hosts, &pools[0], &taken.fixed);
        for (part, machine) in dealt {
            match old.parts.get(&part).filter(|post| post.machine == machine) {
                Some(post) => _ = self.parts.insert(part, post.clone()),
                None => self.add_on(part, machine, &hosts[&machine], old)?,
            }
        }
        for (role, (count, machines)) in [Role::Sim, Role::Gate].into_iter().zip(demand.fill(hosts, pools)) {
            self.refill(role, count.into(), &machines, hosts, old)?;
        }
        self.validate().map_err(Misuse)
    }

    fn check_carries(&self, demand: Demand, machines: usize) -> Result<(), Misuse> {
        let (players, lacks) = (demand.players, self.under(demand.players).lacks(demand.cores));
        if lacks.is_empty() {
            return Ok(());
        }
        let [log, sim, gate] = demand.machines(self.zones().len(), self.layout.replicas);
        Err(misuse!(
            "the {machines} machines that answer would not carry {players} players: {}. That takes {log} for the log, {sim} for sim \
             nodes and {gate} for gates. Start more, or add some as docs/changing.md says",
            lacks.join("; ")
        ))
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

    /// Leaves so many parts of a role, spread evenly over these machines. No new one has the name of an `old` one, and new
    /// gates are numbered after all of those, so that a gate's number tells its age.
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
        let is_too_low = |it: &Address| role == Role::Gate && old.gates().any(|(gate, _)| *it < gate);
        let names = (0..=u16::MAX).map(name).filter(|it| !old.parts.contains_key(it) && !is_too_low(it));
        let places = machines.iter().flat_map(|machine| std::iter::repeat_n(*machine, room[machine]));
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
