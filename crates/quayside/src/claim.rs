use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::lineage::Lineage;
use quayside_server::archive::{History, Outbox, Sharing, StorePlace};
use quayside_server::launcher::Home;
use quayside_server::membership::Stamp;
use quayside_server::{Config, Operator, misuse};

/// For the archives to compare their ticks with the last that the store has.
const LENT_FOR: Duration = Duration::from_secs(15);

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
    // Gains a store that has lost its tail while the cluster was moved, or whose last file no archive remembers, or that was
    // copied from before an `upgrade` or a `restore`. Off, because it looks just like one in which another cluster has gone
    // on, whose calls would be lost. Turn it on when `claim` asks for it, and you know that none has.
    // See journal/bugs/bug-166-claim-joins-two-courses.md.
    /// No other cluster has added to the store's history since this one parted from it, though nothing shows that
    #[arg(long)]
    same_history: bool,
    /// As for `run`, after those disks have been moved, or made without --take-over: gives the store beside FILE to the archive in DIR. If that has it already, accepts its holes. It needs no token
    #[arg(long, value_name = "DIR", conflicts_with = "same_history")]
    data: Option<PathBuf>,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        if let Some(data) = self.data {
            return claim_on_this_machine(&config.at_home(&data)?, &Home(data));
        }
        let (place, operator) = (StorePlace::of(&config)?, Operator::new(config)?);
        let (found, history) = (operator.cluster_state()?, History::create(&place)?);
        let (ours, cannot) = (&found.lineage, |error| misuse!("cannot claim {place}: {error}"));
        let reaches = |last| {
            let gives_up = Instant::now() + LENT_FOR;
            while Instant::now() < gives_up {
                if operator.cluster_state().is_ok_and(|it| it.head.stored() >= last) {
                    return true;
                }
                std::thread::sleep(Duration::from_millis(200));
            }
            false
        };
        history.lend_to(ours, (found.archived, found.head), reaches).map_err(cannot)?;
        let cluster_state = operator.cluster_state()?;
        history.check_takes(cluster_state.head, &[]).map_err(cannot)?;
        let is_same = self.same_history
            || history
                .ends_with_a_file_of(ours, |tick, link| operator.has_stored(tick, link))
                .map_err(cannot)?;
        let hand_to = if is_same { History::hand_on_trust_to } else { History::hand_to };
        let last = hand_to(&history, ours, cluster_state.head.stored()).map_err(cannot)?;
        println!("{place} is now claimed by {ours}.");
        if last < cluster_state.head.stored() {
            println!(
                "It lacks ticks {} to {}. Unless an archive is about to deliver them, as after an `upgrade` or a `restore`, \
                 `replay` stops there, and so does `restore` until the next checkpoint is stored, which takes 10 s while anybody is in.",
                last.next(),
                cluster_state.head.stored()
            );
            println!("To make it whole from here on, stop the cluster and run `quayside upgrade --anew`.");
        }
        Ok(ExitCode::SUCCESS)
    }
}

fn claim_on_this_machine(config: &Config, home: &Home) -> anyhow::Result<ExitCode> {
    let place = StorePlace::of(config)?;
    anyhow::ensure!(
        Sharing::of(config, &place) != Sharing::Shared,
        misuse!("{place} is not beside the cluster's file; leave out --data")
    );
    let lineage_of = |archive| Stamp::lineage_in_place(&home.disk(archive), config.parts[&archive].host());
    let ours = config.layout.archives().filter_map(lineage_of).find(Lineage::is_named).ok_or_else(|| {
        misuse!("no archive has run in {} where it now is; start the cluster first", home.0.display())
    })?;
    let (history, cannot) = (History::create(&place)?, |error| misuse!("cannot claim {place}: {error}"));
    for archive in config.layout.archives() {
        Outbox::of(&home.disk(archive)).check_follows(&history, &ours).map_err(cannot)?;
    }
    if let Some(claim) = history.claim().map_err(cannot)?.filter(|claim| claim.is_of(&ours)) {
        history.accept_losses(&claim).map_err(cannot)?;
        println!("{place} was claimed by {ours} already. Whatever it has lost is now accepted.");
        return Ok(ExitCode::SUCCESS);
    }
    history.rename_claim(&ours).map_err(cannot)?;
    println!("{place} is now claimed by {ours}.");
    Ok(ExitCode::SUCCESS)
}
