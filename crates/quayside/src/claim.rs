use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::Context;
use quayside_cluster::protocol::lineage::Lineage;
use quayside_host::config::{Sharing, StorePlace};
use quayside_host::home::Home;
use quayside_host::membership::Stamp;
use quayside_host::{Config, misuse};
use quayside_server::Operator;
use quayside_store::archive::{BranchId, Claimed, History, HistoryError};

/// For the archives of a cluster that has just started to reach their store.
const ARCHIVES_WRITE_WITHIN: Duration = Duration::from_secs(15);

/// Says that a running cluster is the real one: its branch of the store becomes the live history.
///
/// It is for a cluster that has been moved to other disks, or beside which a copy has run, and for a store that is new, has lost
/// files for good, or in which some have rotted. It also lets the archives prune a shared store as `[history]` in FILE
/// says. Nothing in the store is replaced or deleted, and a hole stays a hole.
/// The archives go on at once. It then reads the whole store, to accept the rot that is there.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside claim --config show/cluster.toml")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    // Gains a store that has lost its tail while the cluster was moved, or whose last file no archive remembers, or that was
    // copied from before an `upgrade` or a `restore`. Off, because it looks just like one in which another cluster has gone
    // on, whose calls would pass for this one's. Turn it on when `claim` asks for it, and you know that none has.
    // See journal/bugs/bug-166-claim-joins-two-courses.md.
    /// No other cluster has added to the store's history since this one parted from it, though nothing shows that
    #[arg(long)]
    same_history: bool,
    /// As for `run`, after those disks have been moved, or made without --take-over: claims the store beside FILE for the archive in DIR. If that has it already, accepts its holes. It needs no token
    #[arg(long, value_name = "DIR", conflicts_with = "same_history")]
    data: Option<PathBuf>,
    /// Makes this branch the live history, for the cluster that wrote it. That need not run. It needs no token
    #[arg(long, value_name = "ID", conflicts_with_all = ["same_history", "data"])]
    branch: Option<BranchId>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        if let Some(data) = self.data {
            return claim_on_this_machine(&config.at_home(&data)?, &Home(data));
        }
        let place = StorePlace::of(&config)?;
        let cannot = |error| misuse!("cannot claim {place}: {error}");
        if let Some(branch) = self.branch {
            let history = History::open(&place).map_err(cannot)?;
            let claimed = history.make_live(branch).map_err(cannot)?;
            println!("Branch {branch} of {place} is now the live history.");
            if claimed.branch != branch {
                println!("So is branch {}, in which its cluster has gone on since.", claimed.branch);
            }
            tell_of_the_other(&claimed);
            if let Some(rival) = history.tree()?.rival().map(|it| it.line.tip()) {
                println!(
                    "But its cluster may have gone on in branch {rival}, so `restore` will ask. Run `quayside claim` for the real \
                     cluster, or, if that has stopped, claim that branch. To leave the branch out, run this again."
                );
            }
            return agree_to_its_retention(&config).map(|()| ExitCode::SUCCESS);
        }
        let operator = Operator::new(config)?;
        if Sharing::of(&operator.config, &place) == Sharing::Scattered {
            return claim_every_copy(&operator);
        }
        let (mut state, history) = (operator.cluster_state()?, History::create(&place)?);
        once_written(|| {
            state = operator.cluster_state().unwrap_or_else(|_| state.clone());
            Ok(history.knows_of(&state.lineage, state.head.into())?.then_some(()))
        })
        .map_err(cannot)?;
        let (ours, stored) = (&state.lineage, state.head.stored());
        // A full store takes no claim until it has been pruned.
        if history.claim().is_ok_and(|claim| claim.is_some_and(|it| it.is_of(ours))) {
            agree_to_its_retention(&operator.config)?;
        }
        let is_ours = |tick, link| self.same_history || operator.has_stored(tick, link);
        let claimed = history.hand_to(ours, state.head.into(), is_ours).map_err(cannot)?;
        println!("{place} is now claimed by {ours}.");
        agree_to_its_retention(&operator.config)?;
        tell_of_the_other(&claimed);
        if claimed.lacks_its_past {
            println!(
                "Nothing shows that the files there are this cluster's earlier history, so its own begins after tick {stored}. If you \
                 know that no other cluster has added to them, run this again with --same-history."
            );
        } else if claimed.end < stored {
            println!(
                "It lacks ticks {} to {stored}. Unless an archive is about to deliver them, as after an `upgrade` or a `restore`, \
                 `replay` stops there, and so does `restore` until the next checkpoint is stored, which takes 10 s while anybody is in.",
                claimed.end.next(),
            );
            println!("To make it whole from here on, stop the cluster and run `quayside upgrade --anew`.");
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Lets the archives prune a shared store as this file says.
pub fn agree_to_its_retention(config: &Config) -> anyhow::Result<()> {
    let place = StorePlace::of(config)?;
    if Sharing::of(config, &place) == Sharing::Shared {
        History::open(&place).and_then(|history| history.agree_to(config.history)).with_context(|| {
            format!("{place} has not been told of `[history]`; mend that and run this again, or run `quayside claim` where it can be reached")
        })?;
    }
    Ok(())
}

/// Each archive keeps a copy of the history on its own machine.
fn claim_every_copy(operator: &Operator) -> anyhow::Result<ExitCode> {
    let (ours, gives_up) = (operator.cluster_state()?.lineage, Instant::now() + ARCHIVES_WRITE_WITHIN);
    let mut left = Vec::from_iter(operator.config.layout.archives().map(|archive| (archive, String::new())));
    loop {
        left.retain_mut(|(archive, why)| {
            operator.claim_copy(*archive).map_err(|error| *why = format!("{error:#}")).is_err()
        });
        if left.is_empty() {
            println!("Every archive's copy of the history is now claimed for world {}.", ours.world);
            println!(
                "To accept files that all of them have lost, add --data DIR, on each archive's machine."
            );
            return Ok(ExitCode::SUCCESS);
        }
        let failures =
            Vec::from_iter(left.iter().map(|(archive, why)| format!("{archive} ({why})"))).join(", ");
        anyhow::ensure!(
            Instant::now() < gives_up,
            "the copy of the history is not claimed at {failures}; run this again when it can be"
        );
        std::thread::sleep(Duration::from_millis(200));
    }
}

fn tell_of_the_other(claimed: &Claimed) {
    if let Some(other) = claimed.set_aside {
        println!(
            "What only branch {other} holds is no part of it. That is kept, and `claim --branch {other}` goes back to it."
        );
    }
}

/// Asks until there is an answer, or the archives have had their time.
fn once_written<T>(
    mut ask: impl FnMut() -> Result<Option<T>, HistoryError>,
) -> Result<Option<T>, HistoryError> {
    let gives_up = Instant::now() + ARCHIVES_WRITE_WITHIN;
    loop {
        match ask()? {
            None if Instant::now() < gives_up => std::thread::sleep(Duration::from_millis(200)),
            answer => return Ok(answer),
        }
    }
}

fn claim_on_this_machine(config: &Config, home: &Home) -> anyhow::Result<ExitCode> {
    let place = StorePlace::of(config)?;
    anyhow::ensure!(
        Sharing::of(config, &place) != Sharing::Shared,
        misuse!("{place} is not beside the cluster's file; leave out --data")
    );
    let lineage_of = |archive| Stamp::lineage_in_place(&home.disk(archive), config.parts[&archive].host());
    let lineage = || config.layout.archives().filter_map(lineage_of).find(Lineage::is_named);
    let not_run =
        || misuse!("no archive has run in {} where it now is; start the cluster first", home.0.display());
    let mut ours = lineage().ok_or_else(not_run)?;
    let history = History::create(&place)?;
    let claimed = once_written(|| {
        ours = lineage().unwrap_or(ours);
        history.hand_copy_to(&ours, true)
    });
    let claimed = claimed.map_err(|error| misuse!("cannot claim {place}: {error}"))?.ok_or_else(not_run)?;
    match claimed.was_its_own {
        true => println!("{place} was claimed by {ours} already. Whatever it has lost is now accepted."),
        false => println!("{place} is now claimed by {ours}."),
    }
    tell_of_the_other(&claimed);
    Ok(ExitCode::SUCCESS)
}
