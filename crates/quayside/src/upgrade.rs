use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use quayside_cluster::Address;
use quayside_host::process::at_once;
use quayside_host::{Config, misuse};
use quayside_operations::change::check_has_no_draft;
use quayside_server::ask::Monitors;
use quayside_store::generation::{Upgrade, Upgraded};

/// Moves a stopped world, made by this program or an older one, to this program's rules and formats.
///
/// Every body stays where it stood, and its player stays in. If this fails or is killed, the folder is as it
/// was. A cluster that runs, on one computer or on many, is upgraded by `change`.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside upgrade --data show --shards 4")]
pub struct Options {
    /// The folder that `up` was given
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// How many shards the log is to have [default: as many as now]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    shards: Option<u8>,
    /// How many replicas each group is to have [default: as many as now]
    #[arg(long, value_name = "N", value_parser = crate::change::replicas())]
    replicas: Option<u8>,
    // Gains a history that is whole again, once `prune` has taken what came before. Off, because an upgrade
    // with nothing to change should change nothing. Turn it on after a file of history is lost or has rotted.
    // No gain was measured. See journal/bugs/bug-04-restore-past-a-rotten-file.md for such holes.
    /// Open a new generation even if nothing changes, so that `restore` needs no earlier history
    #[arg(long)]
    anew: bool,
    // Gains a new generation that keeps its store. Off, because gathered folders look like a trial's copy,
    // which must not write to production's store. Turn it on for the live cluster's own folders. No gain was
    // measured. See journal/an-attack-on-our-own-mending.md.
    /// These are the live cluster's folders, as when they have been gathered from it, and its object store is to go with them
    #[arg(long)]
    take_over: bool,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let Options { data, shards, replicas, anew, take_over } = self;
        let here = std::env::current_dir()
            .ok()
            .filter(|it| data.canonicalize().is_ok_and(|data| it.starts_with(data)));
        let upgrade = Upgrade { folder: &data, shards, replicas, anew, take_over, build: crate::BUILD };
        let check = |config: &Config| {
            check_has_no_draft(config)?;
            if take_over { check_has_stopped(config) } else { Ok(()) }
        };
        let Some(Upgraded {
            lineage,
            opens_after,
            bodies,
            account,
            earlier_build,
            old_parts,
            claim_step,
            is_unchecked,
        }) = upgrade.run(check)?
        else {
            println!("{} is up to date.", data.display());
            return Ok(ExitCode::SUCCESS);
        };
        let replayer = earlier_build.map_or("this program".into(), |build| format!("build {build}"));
        let mut report = format!(
            "{} now holds {lineage}, with {bodies} bodies. It goes on after tick {opens_after}.\nIt was {account}\n\
             The history before that stays, with every accepted input, and {replayer} replays it.\n",
            data.display()
        );
        if shards.or(replicas).is_some() {
            report +=
                "On several machines, each needs the new cluster.toml and its keys too, as in its bundle.\n";
        }
        if is_unchecked {
            report += "Nothing here shows whether the cluster has run since these folders were gathered. The archives check that \
                when they start, and nothing is confirmed until they have. So keep the machines' old folders until `quayside \
                status` exits 0.\n";
        }
        report.extend(claim_step.map(|step| step + "\n"));
        if let Some(here) = here {
            crate::logging::say(&format!(
                "Your shell is still in the folder that was replaced. Run `cd {}`.",
                here.display()
            ));
        }
        // It has been done, even if that cannot be said.
        let _ = writeln!(io::stdout(), "{report}The old disks are kept in {}.", old_parts.display());
        Ok(ExitCode::SUCCESS)
    }
}

/// Folders that were gathered from a cluster which still runs lack all that it confirms from then on.
fn check_has_stopped(config: &Config) -> anyhow::Result<()> {
    // Keys that are missing are named later, in better words.
    let Ok(monitors) = Monitors::new(config) else { return Ok(()) };
    let replicas = config.parts.keys().copied().filter(|it| matches!(it, Address::Log(..)));
    let running =
        at_once(replicas, |it| monitors.ask(it, "", "GET /healthz").is_ok().then(|| it.to_string()));
    let running = Vec::from_iter(running.into_iter().flatten()).join(", ");
    anyhow::ensure!(
        running.is_empty(),
        misuse!(
            "the cluster still runs ({running}), so these folders are out of date. Stop every machine, and gather them \
             again. Or upgrade it as it runs, with `quayside change`"
        )
    );
    Ok(())
}
