use std::ops::Range;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use quayside_cluster::protocol::address::MachineId;
use quayside_host::config::{Demand, FEWEST_NODES, Host, Hosts, Role, Size, USUAL_CORES};
use quayside_host::{Misuse, misuse};

/// Options that every command which lays out a cluster shares.
#[derive(clap::Args)]
pub struct Sizing {
    /// How many sim nodes to run [default: 4, or for `init` by the number of players]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=4000))]
    nodes: Option<u16>,
    /// How many gates to run [default: by the number of players]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    gates: Option<u16>,
    /// How many threads of each gate serve players [default: on one computer by the number of players, else by its cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=64))]
    gate_threads: Option<u16>,
    /// How many shards a new world's log has [default: by the number of players]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    shards: Option<u8>,
}

impl Sizing {
    pub fn nodes(&self) -> u16 {
        self.nodes.unwrap_or(FEWEST_NODES)
    }

    pub fn demand(&self, players: u32, cores: Option<u16>, replicas: Option<u8>) -> Demand {
        let Sizing { nodes, gates, gate_threads, shards } = *self;
        Demand { players, cores: cores.unwrap_or(USUAL_CORES), replicas, shards, nodes, gates, gate_threads }
    }

    pub fn or(&self, size: Size) -> Size {
        let gates = self.gates.unwrap_or(size.gates);
        let gate_threads = self.gate_threads.map(|each| each * gates).or(size.gate_threads);
        Size { gates, gate_threads, shards: self.shards.unwrap_or(size.shards), ..size }
    }
}

/// For `--cores`.
pub fn cores() -> impl TypedValueParser<Value = u16> {
    clap::value_parser!(u16).range(1..=1024)
}

/// For `--replicas`.
pub fn replicas() -> impl TypedValueParser<Value = u8> {
    PossibleValuesParser::new(["3", "5"]).try_map(|typed| typed.parse::<u8>())
}

/// What `--zones` says of `--hosts`. It may say nothing.
pub fn zone_of_each(hosts: &[String], zones: &[String]) -> Result<Vec<String>, Misuse> {
    let zones = Vec::from_iter(zones.iter().map(|zone| zone.trim().to_owned()));
    if !zones.is_empty() && (zones.len() != hosts.len() || zones.contains(&String::new())) {
        return Err(misuse!("--zones takes a name for each of the {} hosts, in the same order", hosts.len()));
    }
    Ok(zones)
}

/// The machines of these numbers. `zones` has each machine's by its number, and `roles` what `--roles` says of these alone.
/// Either may be empty.
pub fn hosts_of(numbers: Range<usize>, zones: &[String], roles: &[String]) -> Result<Hosts, Misuse> {
    let mut each = Vec::new();
    for typed in roles {
        let (names, times) = typed.split_once(':').unwrap_or((typed, "1"));
        let read: Option<Vec<Role>> = names.split('+').map(|it| it.trim().parse().ok()).collect();
        let (read, times) = read.zip(times.parse::<u16>().ok()).ok_or_else(|| {
            misuse!(
                "`{typed}` is no role; write log, sim or gate, log+sim for two, or gate:11 for eleven hosts"
            )
        })?;
        each.extend(std::iter::repeat_n(read, times.into()));
    }
    if !roles.is_empty() && each.len() != numbers.len() {
        return Err(misuse!("--roles is for {} hosts, and there are {}", each.len(), numbers.len()));
    }
    let mut each = each.into_iter();
    let host = |number: usize| {
        let machine = number.try_into().map_err(|_| misuse!("that is too many hosts"))?;
        let (roles, zone) = (each.next().unwrap_or_default(), zones.get(number).cloned());
        Ok((MachineId(machine), Host { roles, zone, ..Host::default() }))
    };
    numbers.map(host).collect()
}
