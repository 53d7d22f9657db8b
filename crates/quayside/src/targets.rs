use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_host::Config;
use serde_json::{Value, json};

/// Prints the address and labels of every part's monitor and every spare, as a file for Prometheus's `file_sd_configs`.
#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  quayside targets --config show/cluster.toml > /etc/prometheus/targets.json"
)]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        let targets = config.parts.iter().filter_map(|(&part, post)| {
            let (name, machine) = (part.to_string(), post.machine.0.to_string());
            let team = name.rsplit_once('-').map(|(team, _)| team);
            let labels = json!({ "part": name, "role": role(part), "team": team, "machine": machine });
            Some(json!({ "targets": [post.monitor.as_ref()?], "labels": labels }))
        });
        let spares = config.spares.iter().filter_map(|spare| {
            let machine = spare.machine.0.to_string();
            let labels = json!({ "part": format!("spare-{machine}"), "role": "spare", "team": "spare", "machine": machine });
            Some(json!({ "targets": [config.supervisors.get(&spare.machine)?], "labels": labels }))
        });
        writeln!(stdout(), "{:#}", Value::from_iter(targets.chain(spares)))?;
        Ok(ExitCode::SUCCESS)
    }
}

fn role(part: Address) -> &'static str {
    match part {
        Address::Log(Group::Control, _) => "control",
        Address::Log(Group::Shard(_), _) => "shard",
        Address::Sim(_) => "sim",
        Address::Director(_) => "director",
        Address::Gate(_) => "gate",
        Address::Archive(_) => "archive",
    }
}
