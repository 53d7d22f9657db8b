//! What every machine of a rehearsal is given: the cluster, its keys, the scenario, and who plays which bots.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::{SocketAddr, ToSocketAddrs};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, ensure};
use quayside_cluster::protocol::address::MachineId;
use quayside_cluster::{Address, Layout};
use quayside_host::config::{Dealer, Ports, Post, Size, teams};
use quayside_host::{Config, keys, misuse};
use serde::{Deserialize, Serialize};

use crate::feeding::Feeding;
use crate::manifest::RunFolder;
use crate::scenario::Scenario;

const FILE: &str = "fleet.toml";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// `host:port` of each, at which it hears the others.
    pub machines: Vec<String>,
    /// `host:port` at which the bots of each gate listen for those of the others.
    #[serde(default)]
    pub bots: Vec<String>,
    /// So many run no part, and only play witnesses. They come after all others but the feeders'.
    pub witness_machines: u16,
    pub witnesses: u32,
    /// If only so many players go through gates, the last `feeder_machines` each run a feeder and its bots.
    pub connected: Option<u32>,
    #[serde(default)]
    pub feeder_machines: u16,
    /// To a gate on the bots' own machine, and to any other. Witnesses share nothing.
    pub players_per_connection: u16,
    pub players_per_far_connection: u16,
    /// As the bots' `--transport` takes it.
    pub transport: Option<String>,
    /// Marks what the machines send each other. It keeps out accidents, not an attacker.
    pub secret: u64,
}

/// The hosts, in the order of their work: the log, directors and archives; sim nodes; gates; witnesses; feeders. Each kind
/// has machines of its own, so that no tick waits behind a busy gate.
pub struct Machines {
    pub hosts: Vec<String>,
    /// That of each host, or none.
    pub zones: Vec<String>,
    /// It comes before them all, and runs no part.
    pub first_only_checks: bool,
    /// See [`Config::real_time`].
    pub real_time: bool,
    pub log: u16,
    /// Of each group of the log.
    pub replicas: u8,
    pub gates: u16,
    /// Where `init` would put each part. With it, `log` and `gates` do not count.
    pub dealt: Option<Vec<(Address, MachineId)>>,
    /// Each host's ports are taken from this one up.
    pub first_port: u16,
}

impl Machines {
    /// Among the first so many hosts.
    fn deal(&self, layout: Layout, size: Size, servers: usize) -> anyhow::Result<Vec<(Address, MachineId)>> {
        let first_log = usize::from(self.first_only_checks);
        let (log, first_gate) =
            (first_log + usize::from(self.log), servers.saturating_sub(self.gates.into()));
        ensure!(self.log >= 3, misuse!("three replicas need three machines; raise --log-machines"));
        ensure!(
            self.log >= self.replicas.into(),
            misuse!("five replicas need five machines; raise --log-machines")
        );
        ensure!(
            log < first_gate && first_gate < servers,
            misuse!("no machine is left for sim nodes or for gates; add to --hosts")
        );

        let pools: [(Vec<Vec<Address>>, Range<usize>); 3] = [
            (teams(layout), first_log..log),
            (vec![size.sims().collect()], log..first_gate),
            (vec![size.gates().collect()], first_gate..servers),
        ];
        let deal = |(teams, pool): (Vec<Vec<Address>>, Range<usize>)| {
            let mut dealer = Dealer::new(pool.map(|machine| machine as u16), &self.zones);
            teams.into_iter().flat_map(move |team| dealer.deal(team))
        };
        Ok(pools.into_iter().flat_map(deal).collect())
    }
}

impl Plan {
    pub fn load(folder: &Path) -> anyhow::Result<Plan> {
        let path = folder.join(FILE);
        let read = || anyhow::Ok(toml::from_str(&fs::read_to_string(&path)?)?);
        read()
            .with_context(|| misuse!("cannot read {}; name a folder that `fleet plan` wrote", path.display()))
    }

    /// Lays the cluster out, fills in `machines`, `bots` and `secret`, and writes everything into a new folder.
    pub fn write(
        mut self,
        folder: &Path,
        script: &Path,
        size: Size,
        machines: &Machines,
        store: Option<String>,
    ) -> anyhow::Result<Config> {
        let scenario = Scenario::load(script).map_err(|error| misuse!("{error}"))?;
        scenario.check_zones(&machines.zones)?;
        if scenario.changes_the_cluster() {
            return Err(misuse!("only `rehearse` plays a call that changes the cluster").into());
        }
        let (folder, feeding) = (RunFolder::new(folder), Feeding::new(&scenario, self.connected)?);
        let mut config = Config::new(folder.home().config(), size.layout());
        ensure!(
            !config.path.exists(),
            misuse!("{} exists; give --out another folder", config.path.display())
        );
        (config.venue, config.capacity) = (scenario.venue, scenario.capacity);
        (config.layout.replicas, config.real_time) = (machines.replicas, machines.real_time);
        config.bodies_per_node = scenario.bodies_per_node;
        config.broadcast = scenario.broadcast.then(Default::default);
        config.store = store.unwrap_or(config.store);
        self.place(&mut config, size, machines, feeding)?;
        self.secret = fastrand::u64(..i64::MAX as u64);

        fs::create_dir_all(&folder.0)?;
        config.save()?;
        keys::make_missing(&config)?;
        fs::write(folder.scenario_file(), Scenario::standalone(script)?)?;
        fs::write(folder.0.join(FILE), toml::to_string(&self)?)?;
        Ok(config)
    }

    fn place(
        &mut self,
        config: &mut Config,
        size: Size,
        machines: &Machines,
        feeding: Option<Feeding>,
    ) -> anyhow::Result<()> {
        let first_feeder = machines.hosts.len().saturating_sub(self.feeder_machines.into());
        let servers = first_feeder.saturating_sub(self.witness_machines.into());
        let dealt = machines.dealt.clone().map_or_else(|| machines.deal(config.layout, size, servers), Ok)?;

        // One host may stand for several machines, as when a plan is tried out on one computer.
        let mut ports = BTreeMap::new();
        let mut address = |machine: usize| {
            let host = &machines.hosts[machine];
            let next = ports.entry(host).or_insert(u32::from(machines.first_port));
            *next += 1;
            quayside_host::config::address::join(host, *next - 1)
        };
        self.machines = (0..machines.hosts.len()).map(&mut address).collect();

        config.place(Size { machines: 1, ..size }, Ports::on_hosts(&machines.hosts, 0))?;
        for (part, id) in dealt {
            let (post, machine): (&mut Post, _) =
                (config.parts.get_mut(&part).expect("every team was placed"), id.index());
            (post.machine, post.zone, post.inner) =
                (id, machines.zones.get(machine).cloned(), address(machine));
            post.public = post.public.as_ref().map(|_| address(machine));
            post.monitor = Some(address(machine));
        }
        self.bots = size.gates().map(|gate| address(config.parts[&gate].machine.index())).collect();
        if let Some(feeding) = feeding {
            let feeder = |machine: usize| (MachineId(machine as u16), machines.zones.get(machine).cloned());
            let feeders = Vec::from_iter((first_feeder..machines.hosts.len()).map(feeder));
            feeding.add_feeders(config, &feeders, |machine| Ok(address(machine.index())))?;
        }
        Ok(())
    }

    /// Its place among the machines of witnesses and then of feeders, if it is one of those.
    pub(super) fn nth_apart(&self, machine: MachineId) -> Option<u32> {
        (machine.index() + usize::from(self.witness_machines) + usize::from(self.feeder_machines))
            .checked_sub(self.machines.len())
            .map(|nth| nth as u32)
    }

    /// If so, a host's counters of traffic say nothing about one machine.
    pub(super) fn shares_a_host(&self) -> bool {
        let hosts = self.machines.iter().filter_map(|address| Some(address.rsplit_once(':')?.0));
        BTreeSet::from_iter(hosts).len() < self.machines.len()
    }

    pub(super) fn address(&self, machine: usize) -> anyhow::Result<SocketAddr> {
        let name = &self.machines[machine];
        let found =
            name.to_socket_addrs().ok().and_then(|addresses| addresses.min_by_key(SocketAddr::is_ipv6));
        found.with_context(|| misuse!("cannot find {name}; check its name in {FILE}"))
    }
}
