use std::path::PathBuf;
use std::process::ExitCode;

use quayside_server::archive::{History, StorePlace};
use quayside_server::{Config, Operator, misuse};

/// Gives the object store to a running cluster whose archives refuse it, and shuts out whichever had it.
///
/// It is for a cluster that has been moved to other disks, for a copy that has been given an empty store, and for
/// a store that has lost files for good, or in which some have rotted. Nothing in the store is replaced, and a hole stays a hole.
/// The archives go on at once. It then reads the whole store, to accept the rot that is there.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside claim --config show/cluster.toml")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        let (place, cluster_state) = (StorePlace::of(&config)?, Operator::new(config)?.cluster_state()?);
        let (history, ours) = (History::create(&place)?, &cluster_state.lineage);
        let last = history
            .hand_to(ours, cluster_state.head.stored())
            .map_err(|error| misuse!("cannot claim {place}: {error}"))?;
        println!("{place} is now claimed by {ours}.");
        if last < cluster_state.head.stored() {
            println!(
                "It lacks ticks {} to {}, so `restore` cannot go past tick {last}.",
                last.next(),
                cluster_state.head.stored()
            );
            println!("To make it whole from here on, stop the cluster and run `quayside upgrade --anew`.");
        }
        Ok(ExitCode::SUCCESS)
    }
}
