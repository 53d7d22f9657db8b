//! Working out a configuration: how many of each part, on which machines, at which ports.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::num::NonZeroU8;
use std::ops::Range;
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use quayside_cluster::protocol::address::{GateId, MachineId, NodeId};
use quayside_cluster::{Address, Layout};

use super::needs::PLAYERS_PER_SHARD;
use super::{Config, Deal, Dealer, Demand, Hosts, Listen, Post, address, teams};
use crate::{Misuse, misuse};

/// Below those that Linux usually hands to outgoing connections, so that a part's port is still free when it
/// comes back from a crash.
const LOCAL_PORTS: Range<u16> = 10_240..32_768;
const PORTS_IN_A_BLOCK: u16 = 32;
/// The most for a gate's thread, once another gate has failed. On a quiet core their round then takes 20 ms of a tick's 33.
const LOCAL_PLAYERS_PER_THREAD: u32 = 1250;
/// Each gate follows the whole crowd, so few are cheapest. With this many, players still have partners when one has failed.
const ENOUGH_GATES: u16 = 3;
/// A smaller show makes do with one less.
const FEW_PLAYERS: u32 = 400;
pub(super) const MOST_SHARDS: u16 = 64;
const NODES_PER_MACHINE: u16 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Size {
    pub nodes: u16,
    pub gates: u16,
    /// Of all gates together. Without it, each has [`threads_for_cores`].
    pub gate_threads: Option<u16>,
    pub shards: u8,
    pub machines: u16,
}

impl Size {
    /// There are enough gates, of so many `threads` each, that the players of a dead one fit on the rest.
    pub fn for_machines(machines: u16, nodes: u16, players: u32, threads: Option<u16>) -> Size {
        let gates = Demand { gate_threads: threads, ..Demand::new(players) }.gates(0, machines.into());
        Size { nodes, gates, gate_threads: None, shards: shards_for(players, MOST_SHARDS), machines }
    }

    /// On one computer a machine is only a label, and more threads than its cores can serve would not help.
    /// Nor would many shards: they share one disk, and each has every lane and every gate to talk to.
    pub fn for_this_computer(nodes: u16, players: u32) -> Size {
        let cores = std::thread::available_parallelism().map_or(1, |cores| cores.get() as u16);
        let machines = nodes.clamp(3, 6).max(nodes / NODES_PER_MACHINE);
        let most_threads = (cores * 5 / 8).max(2);
        let gates = fewest_gates(players, most_threads);
        let each = players.div_ceil(LOCAL_PLAYERS_PER_THREAD * u32::from(gates - 1)).max(1);
        let threads = (each * u32::from(gates)).min(most_threads.into()) as u16;
        let shards = shards_for(players, (cores / 8).clamp(2, MOST_SHARDS));
        Size { nodes, gates, gate_threads: Some(threads), shards, machines }
    }

    pub fn layout(self) -> Layout {
        Layout { shards: self.shards, replicas: 3, directors: 3, archives: 3 }
    }

    fn threads_of_a_gate(self) -> Option<NonZeroU8> {
        let each = (self.gate_threads? + self.gates / 2) / self.gates;
        NonZeroU8::new(each.clamp(1, u8::MAX.into()) as u8)
    }

    pub fn gates(self) -> impl Iterator<Item = Address> {
        (0..self.gates).map(|gate| Address::Gate(GateId(gate)))
    }

    pub fn sims(self) -> impl Iterator<Item = Address> {
        (0..self.nodes).map(|node| Address::Sim(NodeId(node)))
    }

    fn deal(self, layout: Layout, zones: &[String]) -> impl Iterator<Item = (Address, MachineId)> {
        let mut dealer = Dealer::new(0..self.machines, zones);
        let kinds = teams(layout).into_iter().chain([self.gates().collect(), self.sims().collect()]);
        kinds.flat_map(move |team| dealer.deal(team))
    }
}

pub(super) fn fewest_gates(players: u32, room_for: u16) -> u16 {
    (ENOUGH_GATES - u16::from(players <= FEW_PLAYERS)).min(room_for).max(ENOUGH_GATES - 1)
}

/// How many threads of a gate serve players, unless its file says. One core in eight is left to those that all of them wait for.
pub fn threads_for_cores(cores: usize) -> u8 {
    (cores - cores / 8).clamp(1, u8::MAX.into()) as u8
}

pub(super) fn shards_for(players: u32, most: u16) -> u8 {
    players.div_ceil(PLAYERS_PER_SHARD).clamp(1, most.into()) as u8
}

/// Hands out addresses.
pub enum Ports {
    /// Loopback, at ports that are free now, and if possible in `blocks` that no other cluster will pick from.
    Local { blocks: BTreeSet<u32>, first: u16, taken: BTreeSet<u16>, ephemeral: Option<RangeInclusive<u16>> },
    /// Each machine's host, and its next port.
    Hosts(Vec<(String, u16)>),
}

impl Ports {
    pub fn local() -> Ports {
        Ports::Local {
            blocks: BTreeSet::new(),
            first: fastrand::u16(LOCAL_PORTS) / PORTS_IN_A_BLOCK * PORTS_IN_A_BLOCK,
            taken: BTreeSet::new(),
            ephemeral: ephemeral_ports(),
        }
    }

    pub fn on_hosts(hosts: &[String], first_port: u16) -> Ports {
        Ports::Hosts(hosts.iter().map(|host| (host.clone(), first_port)).collect())
    }

    /// On this computer, `earlier`'s port is given again if it is free, and no other cluster has reserved it.
    pub fn next(&mut self, machine: MachineId, earlier: Option<&str>) -> Result<String, Misuse> {
        match self {
            Ports::Local { blocks, first, taken, ephemeral } => {
                let earlier = earlier.and_then(|address| address.rsplit_once(':')?.1.parse().ok());
                let earlier = earlier.filter(|&port| reserve(blocks, block_of(port)));
                let drawn = (*first..LOCAL_PORTS.end).chain(LOCAL_PORTS.start..*first);
                // Between now and the part's start, another part's dialling could be given such a port.
                let safe =
                    drawn.clone().filter(|port| !ephemeral.as_ref().is_some_and(|it| it.contains(port)));
                let is_ours = |&port: &u16| match port.is_multiple_of(PORTS_IN_A_BLOCK) {
                    true => reserve(blocks, block_of(port)),
                    false => blocks.contains(&block_of(port)),
                };
                let port = earlier
                    .into_iter()
                    .chain(safe.filter(is_ours))
                    .chain(drawn)
                    .find(|&port| taken.insert(port) && is_free(port));
                let port = port.ok_or_else(|| misuse!("too few ports are free; ask for fewer nodes"))?;
                Ok(format!("{}:{port}", Ipv4Addr::LOCALHOST))
            }
            Ports::Hosts(hosts) => {
                let (host, port) = &mut hosts[machine.index()];
                let address = address::join(host, *port);
                *port = port.checked_add(1).ok_or_else(|| misuse!("the ports run out; start lower"))?;
                Ok(address)
            }
        }
    }
}

/// A port that is never drawn was chosen by an operator, who may have given the next one to another cluster. So it is a
/// block by itself.
fn block_of(port: u16) -> u32 {
    if LOCAL_PORTS.contains(&port) { (port / PORTS_IN_A_BLOCK).into() } else { 1 << 16 | u32::from(port) }
}

/// Keeps other clusters on this computer from planning with a block until this process ends. A port that is free may
/// be that of a part which has yet to start, or has been killed. Says whether the block is now among `ours`.
fn reserve(ours: &mut BTreeSet<u32>, block: u32) -> bool {
    let bind =
        || UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(format!("quayside-ports-{block}"))?);
    ours.contains(&block) || bind().map(std::mem::forget).is_ok() && ours.insert(block)
}

/// Those that the system gives to outgoing connections, where it says which they are.
fn ephemeral_ports() -> Option<RangeInclusive<u16>> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = range.trim().split_once(char::is_whitespace)?;
    Some(first.parse().ok()?..=last.trim().parse().ok()?)
}

fn is_free(port: u16) -> bool {
    let address = (Ipv4Addr::LOCALHOST, port);
    TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok()
}

impl Config {
    /// Replaces the parts. The layout stays, as a world's log is sharded by it for life.
    pub fn place(&mut self, size: Size, ports: Ports) -> Result<(), Misuse> {
        self.place_in_zones(size, ports, &[])
    }

    /// `zones` has each machine's, or is empty.
    pub fn place_in_zones(&mut self, size: Size, ports: Ports, zones: &[String]) -> Result<(), Misuse> {
        self.put(size.deal(self.layout, zones), size, ports, |machine| zones.get(machine.index()).cloned())
    }

    /// It notes under `[hosts]` what the parts' own lines do not say of their machines.
    pub fn place_as_dealt(&mut self, deal: &Deal, ports: Ports, hosts: &Hosts) -> Result<(), Misuse> {
        self.layout = deal.layout;
        self.put(deal.parts.iter().copied(), deal.size, ports, |machine| hosts[&machine].zone.clone())?;
        let busy = self.machines();
        self.hosts = hosts.clone();
        self.hosts.retain(|machine, host| {
            host.zone.take_if(|_| busy.contains(machine));
            *host != Default::default()
        });
        Ok(())
    }

    fn put(
        &mut self,
        dealt: impl Iterator<Item = (Address, MachineId)>,
        size: Size,
        mut ports: Ports,
        zone_of: impl Fn(MachineId) -> Option<String>,
    ) -> Result<(), Misuse> {
        let earlier = std::mem::take(&mut self.parts);
        for (part, machine) in dealt {
            let earlier = earlier.get(&part);
            let inner = ports.next(machine, earlier.map(|post| post.inner.as_str()))?;
            let public = matches!(part, Address::Gate(_))
                .then(|| ports.next(machine, earlier.and_then(|post| post.public.as_deref())));
            let monitor = Some(ports.next(machine, earlier.and_then(|post| post.monitor.as_deref()))?);
            let threads = size.threads_of_a_gate().filter(|_| public.is_some());
            self.parts.insert(
                part,
                Post {
                    machine,
                    zone: zone_of(machine),
                    inner,
                    public: public.transpose()?,
                    threads,
                    xdp: earlier.and_then(|post| post.xdp.clone()),
                    is_feeder: false,
                    monitor,
                    listen: Listen::default(),
                    replaces: Vec::new(),
                    is_pending: false,
                },
            );
        }
        for (&machine, address) in &mut self.supervisors {
            *address = ports.next(machine, Some(address))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use quayside_world::Venue;

    use super::*;

    fn local(folder: &std::path::Path, nodes: u16, players: u32) -> Config {
        let size = Size::for_this_computer(nodes, players);
        let mut config = Config::new(folder.join("cluster.toml"), size.layout());
        config.place(size, Ports::local()).unwrap();
        config
    }

    #[test]
    fn gates_are_few_and_have_room_for_the_players_of_one_that_fails() {
        let gates = |machines, players, threads| Size::for_machines(machines, 4, players, threads).gates;
        assert_eq!([0, 400, 401, 10_000, 40_000].map(|players| gates(50, players, None)), [2, 2, 3, 4, 11]);
        assert_eq!(
            [gates(50, 40_000, Some(4)), gates(50, 40_000, Some(28)), gates(5, 40_000, None)],
            [18, 4, 5]
        );
        assert_eq!([1, 4, 8, 16, 1000].map(threads_for_cores), [1, 4, 7, 14, 255]);
        assert!(Size::for_this_computer(16, 40_000).gates <= 3);
    }

    #[test]
    fn two_clusters_that_are_planned_before_either_starts_share_no_port() {
        let plan = || {
            let mut ports = Ports::Local {
                blocks: BTreeSet::new(),
                first: 20_480,
                taken: BTreeSet::new(),
                ephemeral: None,
            };
            BTreeSet::from_iter((0..50).map(|_| ports.next(MachineId(0), None).unwrap()))
        };
        assert!(plan().is_disjoint(&plan()));
    }

    #[test]
    fn a_cluster_that_comes_back_takes_no_port_of_a_part_that_is_down() {
        let folder = tempfile::tempdir().unwrap();
        let ports = |config: &Config| {
            let posts = config.parts.values();
            BTreeSet::from_iter(
                posts
                    .flat_map(|it| [Some(it.inner.clone()), it.public.clone(), it.monitor.clone()])
                    .flatten(),
            )
        };
        let running = local(folder.path(), 4, 100);
        let mut back = running.clone();
        back.place(Size::for_this_computer(4, 100), Ports::local()).unwrap();
        assert!(ports(&running).is_disjoint(&ports(&back)));
    }

    #[test]
    fn a_cluster_that_comes_back_keeps_its_ports_and_no_other_is_given_them() {
        // Below those that are drawn, so that no other test has them.
        let port = (fastrand::u16(2000..9000)..).find(|&port| is_free(port) && is_free(port + 1)).unwrap();
        let earlier = [port, port + 1].map(|port| format!("127.0.0.1:{port}"));
        let (mut one, mut other) = (Ports::local(), Ports::local());
        assert_eq!(one.next(MachineId(0), Some(&earlier[0])).unwrap(), earlier[0]);
        assert_ne!(other.next(MachineId(0), Some(&earlier[0])).unwrap(), earlier[0]);
        assert_eq!(other.next(MachineId(0), Some(&earlier[1])).unwrap(), earlier[1]);
    }

    #[test]
    fn a_planned_cluster_of_any_size_is_valid_and_reads_back_the_same() {
        let folder = tempfile::tempdir().unwrap();
        for (nodes, players, machines) in [(1, 0, 3), (4, 100, 4), (12, 3000, 6), (400, 40_000, 100)] {
            let mut config = local(folder.path(), nodes, players);
            let thin_wall = "blocks = [{ rect = [0.1, 1, 0.2, 9], height = 1 }]";
            config.venue = Venue::from_toml("venue", thin_wall).unwrap();
            config.save().unwrap();

            assert_eq!(Config::load(&config.path).unwrap(), config);
            assert_eq!(config.machines().len(), machines);
            assert!(config.gates().count() >= 2);
        }
    }

    #[test]
    fn a_cluster_in_which_no_second_machine_could_agree_is_refused() {
        let folder = tempfile::tempdir().unwrap();
        let mut config = local(folder.path(), 1, 100);
        config.layout.archives = 1;
        config.parts.retain(|part, _| !matches!(part, Address::Archive(id) if id.0 > 0));
        for (machine, is_valid) in [(0, false), (1, true)] {
            config.parts.get_mut(&"sim-0".parse().unwrap()).unwrap().machine = MachineId(0);
            config.parts.get_mut(&"archive-0".parse().unwrap()).unwrap().machine = MachineId(machine);
            assert_eq!(config.save().is_ok(), is_valid);
        }
    }

    #[test]
    fn two_replicas_on_one_machine_are_refused_by_name() {
        let folder = tempfile::tempdir().unwrap();
        let mut config = local(folder.path(), 4, 100);
        config.parts.get_mut(&"control-2".parse().unwrap()).unwrap().machine = MachineId(0);

        let error = config.save().unwrap_err().to_string();
        assert!(error.contains("`control-0` and `control-2` would fail together"), "{error}");
    }
}
