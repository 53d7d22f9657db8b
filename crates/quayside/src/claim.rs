use std::path::PathBuf;
use std::process::ExitCode;

use quayside_server::archive::{Claim, History, Kind, StorePlace};
use quayside_server::{Config, Operator, misuse};

/// Gives the object store to a running cluster whose archives refuse it, and shuts out whichever had it.
///
/// It is for a cluster that has been moved to other disks, for a copy that has been given an empty store, and for
/// a store that has lost files for good. Nothing in the store is replaced, and a hole stays a hole.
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
        let (place, notice) = (StorePlace::of(&config)?, Operator::new(config)?.notice()?);
        let (history, ours) = (History::create(&place)?, &notice.lineage);
        let earlier = history.claim()?;
        if let Some(claim) = earlier.filter(|it| it.world != ours.world || it.generation > ours.generation) {
            return Err(misuse!("{}", claim.refuse(ours)).into());
        }
        let stored = [history.segments()?, history.ticks(Kind::Opening)?].concat();
        let last = stored.iter().map(|&(tick, _)| tick).max().unwrap_or_default();
        if !earlier.is_some_and(|claim| claim.is_of(ours)) && last > notice.archived {
            let reached = notice.archived;
            return Err(misuse!(
                "{place} holds another cluster's history up to tick {last}, and this one's has reached only \
                 {reached}; give this one an empty `store`"
            )
            .into());
        }
        history.put(&[Claim { excused_through: notice.archived, ..Claim::after(earlier, ours) }.file()])?;
        println!("{place} is now claimed by {ours}.");
        if last < notice.archived {
            println!(
                "It lacks ticks {} to {}, so `restore` cannot go past tick {last}.",
                last.next(),
                notice.archived
            );
            println!("To make it whole from here on, stop the cluster and run `quayside upgrade --anew`.");
        }
        Ok(ExitCode::SUCCESS)
    }
}
