//! Lays a cluster out for a crowd: how many parts of each kind, and on which machines. `init`, `change --players` and
//! `fleet plan --like-init` all go by this.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::protocol::address::{Group, MachineId};
use quayside_cluster::{Address, Layout};

use super::hosts::{Host, Hosts, Role, spread};
use super::needs::{PLAYERS_PER_SHARD, fits, of_a_keeper, players_per_thread, working_nodes};
use super::plan::{MOST_SHARDS, fewest_gates, shards_for};
use super::pools::{FEWEST_MACHINES, Pools, Taken};
use super::{Config, Dealer, Ports, Size, teams, threads_for_cores};
use crate::{Misuse, misuse};

/// Those of each machine, unless an operator says otherwise.
pub const USUAL_CORES: u16 = 8;
pub const FEWEST_NODES: u16 = 4;

/// For sim nodes and gates together. A larger cluster would take minutes to lay out, and none could run it.
const MOST_MACHINES: usize = 1000;

/// A crowd, and whatever an operator has settled by hand.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub players: u32,
    /// Of each machine.
    pub cores: u16,
    pub replicas: Option<u8>,
    pub shards: Option<u8>,
    pub nodes: Option<u16>,
    pub gates: Option<u16>,
    /// Of each gate.
    pub gate_threads: Option<u16>,
}

/// Where every part is to be.
pub struct Deal {
    pub size: Size,
    pub layout: Layout,
    pub parts: Vec<(Address, MachineId)>,
}

/// Enough that `working` are left after the loss of one, or of a zone.
fn with_slack(working: u32, zones: usize) -> u32 {
    working + if zones >= 3 { working.div_ceil(zones as u32 - 1) } else { 1 }
}

pub(super) fn zones_of(hosts: &Hosts) -> usize {
    BTreeSet::from_iter(hosts.values().filter_map(|it| it.zone.as_ref())).len()
}

fn saturated(count: u32) -> u16 {
    count.try_into().unwrap_or(u16::MAX)
}

impl Demand {
    pub fn new(players: u32) -> Demand {
        let (replicas, shards, nodes, gates, gate_threads) = Default::default();
        Demand { players, cores: USUAL_CORES, replicas, shards, nodes, gates, gate_threads }
    }

    /// It takes no time, so it comes before all else.
    pub fn check(&self) -> Result<(), Misuse> {
        let wanted = Demand { gates: None, ..*self };
        if self.sims(0).0 + usize::from(wanted.gates(0, u16::MAX.into())) > MOST_MACHINES {
            let players = self.players;
            return Err(misuse!(
                "{players} players would take over {MOST_MACHINES} machines; ask for fewer, or give each more cores"
            ));
        }
        Ok(())
    }

    /// The players of a dead one, or of a zone's, fit on the rest.
    pub fn gates(&self, zones: usize, room_for: usize) -> u16 {
        let threads = self.gate_threads.unwrap_or(threads_for_cores(self.cores.into()).into());
        let working = self.players.div_ceil(players_per_thread(self.players) * u32::from(threads));
        let room_for = saturated(room_for as u32);
        let wanted = saturated(with_slack(working, zones)).min(room_for);
        self.gates.unwrap_or(wanted.max(fewest_gates(self.players, room_for)))
    }

    /// How many machines they take, and how many there are.
    pub fn sims(&self, zones: usize) -> (usize, u16) {
        let working = working_nodes(self.players);
        let busy = working.div_ceil(self.cores.into()).max(FEWEST_MACHINES as u32 - 1);
        let machines = with_slack(busy, zones);
        (
            machines as usize,
            self.nodes.unwrap_or(saturated(machines * working.div_ceil(busy)).max(FEWEST_NODES)),
        )
    }

    pub fn layout(&self, replicas: u8) -> Layout {
        let shards = self.shards.unwrap_or(shards_for(self.players, MOST_SHARDS));
        Layout { shards, replicas, directors: 3, archives: 3 }
    }

    /// How many machines each [`Role`] takes, if it has them to itself. They carry any smaller crowd too.
    pub fn machines(&self, zones: usize, replicas: u8) -> [usize; 3] {
        // Replicas of a shard fewer are fuller, so fewer of them may fit on a machine.
        let smaller = self.players.saturating_sub(1) / PLAYERS_PER_SHARD * PLAYERS_PER_SHARD;
        let least = Demand { players: smaller, ..*self }.log_machines(zones, replicas, 0);
        let log = self.log_machines(zones, replicas, least);
        [log, self.sims(zones).0, self.gates(zones, u16::MAX.into()).into()]
    }

    fn log_machines(&self, zones: usize, replicas: u8, at_least: usize) -> usize {
        let layout = self.layout(replicas);
        let is_enough = |&count: &usize| {
            let host =
                |nth: usize| Host { zone: (zones > 0).then(|| (nth % zones).to_string()), ..Host::default() };
            let hosts = Hosts::from_iter((0..count).map(|nth| (MachineId(nth as u16), host(nth))));
            let mut cores = vec![0.0; count];
            for (part, machine) in
                deal_the_log(layout, &hosts, &Vec::from_iter(hosts.keys().copied()), &BTreeMap::new())
            {
                cores[machine.index()] += of_a_keeper(part, self.players, layout).cores;
            }
            cores.into_iter().all(|need| fits(need, self.cores))
        };
        let most = usize::from(replicas) * (usize::from(layout.shards) + 1);
        let all: f64 =
            teams(layout).concat().into_iter().map(|it| of_a_keeper(it, self.players, layout).cores).sum();
        let least = ((all / f64::from(self.cores)) as usize).max(replicas.into()).max(at_least);
        (least..most).find(is_enough).unwrap_or(most)
    }

    /// Five wherever five machines for the log can fail apart.
    pub fn replicas_on(&self, hosts: &Hosts) -> Result<u8, Misuse> {
        let zones = Vec::from_iter(hosts.values().filter(|it| it.may(Role::Log)).map(|it| &it.zone));
        // With three zones or more, none may have a majority.
        let room_in = |name| zones.iter().filter(|&zone| zone == name).count().min(2);
        let room = if zones_of(hosts) < 3 {
            zones.len()
        } else {
            BTreeSet::from_iter(&zones).into_iter().map(room_in).sum()
        };
        match self.replicas {
            _ if zones.len() < FEWEST_MACHINES => {
                Err(misuse!("three replicas need three machines for the log; add to --hosts"))
            }
            Some(5) if room < 5 => Err(misuse!(
                "five replicas need five machines, at most two of them in any one zone; add to --hosts"
            )),
            asked => Ok(asked.unwrap_or(if room < 5 { 3 } else { 5 })),
        }
    }

    /// How many sim nodes and gates there are to be, and the machines that they take.
    pub(super) fn fill(&self, hosts: &Hosts, [log, sims, gates]: &Pools) -> [(u16, Vec<MachineId>); 2] {
        let zones = zones_of(hosts);
        let (machines, nodes) = self.sims(zones);
        // More than a crowd needs take whatever machines there are. So do those that share them.
        let is_apart = |pool: &[MachineId]| pool.iter().all(|it| !log.contains(it));
        let machines = if self.nodes.is_none() && is_apart(sims) { machines } else { sims.len() };
        let cores = if is_apart(gates) { self.cores } else { self.cores.div_ceil(2) };
        let count = Demand { cores, ..*self }.gates(zones, gates.len());
        [(nodes, sims, machines.min(nodes.into())), (count, gates, count.into())]
            .map(|(parts, pool, machines)| (parts, spread(hosts, Vec::new(), pool, machines)))
    }

    /// Moves replicas that have been `dealt` off machines that they would overload. The deal counts parts and not cores, which
    /// is not close enough where the `fixed` ones were placed for another crowd.
    pub(super) fn even_out(
        &self,
        dealt: &mut [(Address, MachineId)],
        layout: Layout,
        hosts: &Hosts,
        pool: &[MachineId],
        fixed: &BTreeMap<Address, MachineId>,
    ) {
        let cores = |part| of_a_keeper(part, self.players, layout).cores;
        for nth in 0..dealt.len() {
            let (part @ Address::Log(group, _), from) = dealt[nth] else { continue };
            let all = || dealt.iter().copied().chain(fixed.iter().map(|(&part, &machine)| (part, machine)));
            let load = |machine| all().filter(|it| it.1 == machine).map(|it| cores(it.0)).sum::<f64>();
            let mates =
                || all().filter(|it| it.0 != part && matches!(it.0, Address::Log(its, _) if its == group));
            let will_do = |to: &MachineId| {
                let in_zone = 1 + mates().filter(|it| hosts[&it.1].zone == hosts[to].zone).count();
                (hosts[to].zone == hosts[&from].zone || 2 * in_zone < layout.replicas.into())
                    && mates().all(|it| it.1 != *to)
                    && fits(load(*to) + cores(part), self.cores)
            };
            if !fits(load(from), self.cores) {
                dealt[nth].1 = pool.iter().copied().find(will_do).unwrap_or(from);
            }
        }
    }

    /// Of the ways to share the machines out, it takes the first that lacks least.
    pub fn deal(&self, hosts: &Hosts) -> Result<Deal, Misuse> {
        self.check()?;
        let layout = self.layout(self.replicas_on(hosts)?);
        let names = vec!["host".to_owned(); hosts.keys().last().map_or(0, |last| last.index() + 1)];
        let flaws = |deal: &Deal| {
            let mut config = Config::new(Default::default(), layout);
            let is_placed = config.place_as_dealt(deal, Ports::on_hosts(&names, 1), hosts).is_ok();
            let load = config.under(self.players);
            let is_valid = is_placed && config.validate().is_ok();
            (!is_valid, load.fatal_losses().len(), !load.lacks(self.cores).is_empty())
        };
        let ways = self.pools(hosts, layout.replicas, &Taken::default())?;
        let deals = ways.into_iter().map(|pools| self.deal_among(hosts, layout, pools));
        Ok(deals.min_by_key(flaws).expect("there is a way"))
    }

    fn deal_among(&self, hosts: &Hosts, layout: Layout, mut pools: Pools) -> Deal {
        // Whoever names a machine for the log means it to be used.
        let named = Vec::from_iter(hosts.keys().copied().filter(|it| hosts[it].roles.contains(&Role::Log)));
        pools[0] = spread(hosts, std::mem::take(&mut pools[0]), &named, usize::MAX);
        let [(nodes, sims), (gates, gates_on)] = self.fill(hosts, &pools);
        let gate_threads = self.gate_threads.map(|each| each.saturating_mul(gates));
        let size = Size {
            nodes,
            gates,
            gate_threads,
            shards: layout.shards,
            machines: saturated(hosts.len() as u32),
        };
        let (mut dealer, [log, ..]) = (Dealer::of(hosts), &pools);
        let mut parts = Vec::new();
        if pools.iter().all(|pool| pool.len() == hosts.len()) {
            let kinds = teams(layout).into_iter().chain([size.gates().collect(), size.sims().collect()]);
            parts.extend(kinds.flat_map(|team| dealer.deal(team)));
        } else {
            parts = deal_the_log(layout, hosts, log, &BTreeMap::new());
            parts.iter().for_each(|&(_, machine)| dealer.count(machine));
            parts.extend(dealer.deal_among(size.gates(), &gates_on));
            parts.extend(dealer.deal_among(size.sims(), &sims));
        }
        Deal { size, layout, parts }
    }
}

/// The control group, the directors and the archives keep to few machines, so that the others are free when shards go.
/// It deals the teams that are not `fixed`.
pub(super) fn deal_the_log(
    layout: Layout,
    hosts: &Hosts,
    pool: &[MachineId],
    fixed: &BTreeMap<Address, MachineId>,
) -> Vec<(Address, MachineId)> {
    let (few, mut dealer) = (spread(hosts, Vec::new(), pool, layout.replicas.into()), Dealer::of(hosts));
    fixed.values().for_each(|&machine| dealer.count(machine));
    let is_a_shard = |team: &Vec<Address>| matches!(team[0], Address::Log(Group::Shard(_), _));
    let mut teams = teams(layout);
    teams.retain(|team| !fixed.contains_key(&team[0]));
    teams.sort_by_key(is_a_shard);
    let deal = |team: Vec<Address>| {
        let among = if is_a_shard(&team) { pool } else { &few };
        dealer.deal_among(team, among)
    };
    teams.into_iter().flat_map(deal).collect()
}
