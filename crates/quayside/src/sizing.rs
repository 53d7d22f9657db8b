use clap::builder::{PossibleValuesParser, TypedValueParser};
use quayside_server::config::Size;
use quayside_server::{Misuse, misuse};

/// Options that every command which lays out a cluster shares.
#[derive(clap::Args)]
pub struct Sizing {
    /// How many sim nodes to run
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=4000))]
    pub nodes: u16,
    /// How many gates to run [default: by the number of players]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=1000))]
    gates: Option<u16>,
    /// How many threads of each gate serve players [default: on one computer by the number of players, else by its cores]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=64))]
    pub gate_threads: Option<u16>,
    /// How many shards a new world's log has [default: by the number of players]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    shards: Option<u8>,
}

impl Sizing {
    pub fn or(&self, size: Size) -> Size {
        let gates = self.gates.unwrap_or(size.gates);
        let gate_threads = self.gate_threads.map(|each| each * gates).or(size.gate_threads);
        Size { gates, gate_threads, shards: self.shards.unwrap_or(size.shards), ..size }
    }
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
