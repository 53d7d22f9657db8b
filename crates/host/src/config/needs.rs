//! What each part of a cluster needs at a crowd's peak, and what its machines then lack. Every figure for sizing is here.
//! They come from the full houses in `benchmarks/runs/shared-machines`; see `journal/sizing-a-cluster.md`.

use std::collections::BTreeMap;
use std::iter::Sum;

use quayside_cluster::protocol::address::{Group, MachineId};
use quayside_cluster::{Address, Layout};

use super::{Config, Role, threads_for_cores};
use crate::config::{Sharing, StorePlace};

/// The crowd for which the figures were measured.
const FULL_HOUSE: f64 = 40_000.0;
/// The most that any model or run has tried.
pub const MOST_MODELLED: u32 = 100_000;
/// For a gate's thread on a cloud's shared cores, with 30 inputs a second from each.
const PLAYERS_PER_THREAD: f64 = 600.0;
/// Beyond a full house a player costs a gate more, as the crowd to this power.
const DEARER_BY_THE_POWER: f64 = 0.7;
/// At 30 inputs a second each they keep a leader half busy. A further shard costs most of a core, however idle it is.
pub(super) const PLAYERS_PER_SHARD: u32 = 10_000;
/// The wildest crowd is cut into lots of twice as many, and as many nodes again check their results.
const BODIES_PER_NODE: u32 = 750;
/// The limit on traffic to one player.
const MBIT_PER_PLAYER: f64 = 0.3;
/// What every gate is sent of a full house.
const SCENES_MBIT: f64 = 25.0;
const HISTORY_GB_AN_HOUR: f64 = 4.3;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Needs {
    /// Several times what is used, but for a gate: a machine's packets and stalls make ticks late long before its cores are busy.
    pub cores: f64,
    pub memory_gb: f64,
    /// A replica's has room for an hour in which the store takes nothing.
    pub disk_gb: f64,
    /// For a copy of the history, on top of that.
    pub disk_gb_an_hour: f64,
    /// In the busier direction.
    pub mbit: f64,
}

impl Sum for Needs {
    fn sum<I: Iterator<Item = Needs>>(parts: I) -> Needs {
        parts.fold(Needs::default(), |all, one| Needs {
            cores: all.cores + one.cores,
            memory_gb: all.memory_gb + one.memory_gb,
            disk_gb: all.disk_gb + one.disk_gb,
            disk_gb_an_hour: all.disk_gb_an_hour + one.disk_gb_an_hour,
            mbit: all.mbit + one.mbit,
        })
    }
}

fn houses(players: u32) -> f64 {
    f64::from(players) / FULL_HOUSE
}

pub(super) fn players_per_thread(players: u32) -> u32 {
    (PLAYERS_PER_THREAD / houses(players).max(1.0).powf(DEARER_BY_THE_POWER)).max(1.0) as u32
}

/// How many sim nodes must be left after a failure, each with a core.
pub(super) fn working_nodes(players: u32) -> u32 {
    players.div_ceil(BODIES_PER_NODE)
}

/// For a replica, a director or an archive.
pub(super) fn of_a_keeper(part: Address, players: u32, layout: Layout) -> Needs {
    let (houses, none) = (houses(players), Needs::default());
    let cores = |most: f64, share: f64| (most * share).clamp(0.25, most);
    match part {
        Address::Log(Group::Shard(_), _) => {
            let full = f64::from(players) / f64::from(PLAYERS_PER_SHARD * u32::from(layout.shards));
            let mbit = full * (90.0 + 25.0 * f64::from(layout.replicas - 1));
            Needs { cores: cores(3.0, full), memory_gb: 0.5, disk_gb: 1.0 + 11.0 * full, mbit, ..none }
        }
        Address::Log(..) => {
            Needs { cores: cores(2.0, houses), memory_gb: 0.5, disk_gb: 2.0, mbit: 50.0 * houses, ..none }
        }
        Address::Archive(_) => Needs {
            cores: cores(1.0, houses),
            memory_gb: 0.25 + houses,
            disk_gb: 1.0,
            mbit: 100.0 * houses,
            ..none
        },
        _ => Needs { cores: cores(0.5, houses), memory_gb: 0.25, mbit: 50.0 * houses, ..none },
    }
}

/// A cluster with a crowd in it, once it has lost a machine, or a zone if it has three.
pub struct Load<'a> {
    config: &'a Config,
    players: u32,
    /// How many of each there are, and how many are left.
    gates: (u32, u32),
    nodes: (u32, u32),
    keeps_copies: bool,
    is_by_zone: bool,
}

impl Config {
    pub fn under(&self, players: u32) -> Load<'_> {
        let by_zone = self.zones().len() >= 3;
        let count = |is_of_the_kind: fn(&Address) -> bool| {
            let mut together = BTreeMap::new();
            for (_, post) in self.parts.iter().filter(|(part, _)| is_of_the_kind(part)) {
                let domain = if by_zone { (post.zone.as_deref(), None) } else { (None, Some(post.machine)) };
                *together.entry(domain).or_insert(0) += 1;
            }
            let all: u32 = together.values().sum();
            (all, (all - together.values().max().unwrap_or(&0)).max(1))
        };
        let (gates, nodes) =
            (count(|it| matches!(it, Address::Gate(_))), count(|it| matches!(it, Address::Sim(_))));
        let keeps_copies =
            StorePlace::of(self).is_ok_and(|store| Sharing::of(self, &store) != Sharing::Shared);
        Load { config: self, players, gates, nodes, keeps_copies, is_by_zone: by_zone }
    }
}

impl Load<'_> {
    /// What each gate needs.
    pub fn gate_threads(&self) -> u32 {
        self.players.div_ceil(self.gates.1 * players_per_thread(self.players)).max(1)
    }

    pub fn history_gb_an_hour(&self) -> f64 {
        HISTORY_GB_AN_HOUR * houses(self.players)
    }

    pub fn of_part(&self, part: Address) -> Needs {
        let (houses, none) = (houses(self.players), Needs::default());
        match part {
            Address::Gate(_) => {
                let (own, threads) = (f64::from(self.players.div_ceil(self.gates.1)), self.gate_threads());
                let cores =
                    (threads..2 * threads).find(|&it| u32::from(threads_for_cores(it as usize)) >= threads);
                // Each player also has a connection to a partner gate.
                let memory_gb = 0.25 + 1.25 * houses + own * 2e-4;
                let mbit = MBIT_PER_PLAYER * own + SCENES_MBIT * houses;
                Needs { cores: cores.unwrap_or(2 * threads).into(), memory_gb, mbit, ..none }
            }
            Address::Sim(_) => {
                let (working, left) = (f64::from(working_nodes(self.players)), f64::from(self.nodes.1));
                // Only the owners of lots send scenes, and they may be spread unevenly.
                let mbit = 2.0 * houses * (SCENES_MBIT * f64::from(self.gates.0) + 400.0) / left;
                let cores = (working / left).min(1.0);
                Needs { cores, memory_gb: 0.05 + 0.2 * cores, mbit, ..none }
            }
            _ => {
                let has_a_copy = self.keeps_copies && matches!(part, Address::Archive(_));
                let disk_gb_an_hour = if has_a_copy { self.history_gb_an_hour() } else { 0.0 };
                Needs { disk_gb_an_hour, ..of_a_keeper(part, self.players, self.config.layout) }
            }
        }
    }

    pub fn of_machine(&self, machine: MachineId) -> Needs {
        self.config.parts_on(machine).map(|part| self.of_part(part)).sum()
    }

    /// Each machine or zone that has all of the gates, or all of the sim nodes, in words.
    pub(super) fn fatal_losses(&self) -> Vec<String> {
        let fatal = |(role, name): (Role, &str)| {
            let posts = self.config.parts.iter().filter(|(part, _)| Role::of(**part) == role);
            let mut places = posts.map(|(_, post)| match &post.zone {
                Some(zone) if self.is_by_zone => format!("zone {zone}"),
                _ => format!("machine {}", post.machine.0),
            });
            let first = places.next()?;
            places.all(|it| it == first).then(|| format!("no {name} would be left after the loss of {first}"))
        };
        [(Role::Gate, "gate"), (Role::Sim, "sim node")].into_iter().filter_map(fatal).collect()
    }

    /// Why the cluster would not carry its crowd on machines of so many cores. It is empty if it would.
    pub fn lacks(&self, cores: u16) -> Vec<String> {
        let (config, mut lacks) = (self.config, self.fatal_losses());
        let shards = self.players.div_ceil(PLAYERS_PER_SHARD);
        if u32::from(config.layout.shards) < shards {
            lacks.push(format!("the log needs {shards} shards, and has {}", config.layout.shards));
        }
        let (nodes, threads) = (working_nodes(self.players), self.gate_threads());
        if self.nodes.1 < nodes {
            lacks.push(format!(
                "{nodes} sim nodes must be left after a failure, and {} would be",
                self.nodes.1
            ));
        }
        let fewest = config.parts.values().filter_map(|post| post.threads).min();
        if let Some(fewest) = fewest.filter(|it| u32::from(it.get()) < threads) {
            lacks.push(format!("after a failure each gate needs {threads} threads, and has {fewest}"));
        }
        let needs = config.machines().into_iter().map(|it| (it, self.of_machine(it).cores));
        let short = Vec::from_iter(needs.filter(|&(_, need)| !fits(need, cores)));
        if let Some(&(MachineId(worst), need)) = short.iter().max_by(|one, other| one.1.total_cmp(&other.1)) {
            let others = match short.len() - 1 {
                0 => String::new(),
                more => format!(", and {more} more of the machines are short too"),
            };
            lacks.push(format!("machine {worst} needs {:.0} cores, and has {cores}{others}", need.ceil()));
        }
        lacks
    }
}

/// A sum of shares may be a hair over.
pub(super) fn fits(need: f64, cores: u16) -> bool {
    need <= f64::from(cores) + 1e-6
}
