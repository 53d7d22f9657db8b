use std::path::PathBuf;
use std::process::ExitCode;

use quayside_cluster::Address;
use quayside_server::{Config, Launch};

/// Runs one part of a cluster. SIGTERM makes it hand its work over and leave; Ctrl-C stops it at once.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside run --config cluster.toml --data /var/lib/quayside sim-7")]
pub struct Options {
    /// The part's name in the configuration file, such as control-0, shard1-2, sim-7 or gate-0
    part: Address,
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The part keeps what it must in a folder of its own name in here
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Record the part's events in this folder, for `quayside check`
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// For rehearsals only: suffer the faults that are written in this folder
    #[arg(long, value_name = "DIR")]
    sabotage: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Options { part: me, config, data, record, sabotage } = self;
        let (config, data) = (Config::load(&config)?, data.join(me.to_string()));
        quayside_server::run(Launch { config, me, data, record, sabotage })?;
        Ok(ExitCode::SUCCESS)
    }
}
