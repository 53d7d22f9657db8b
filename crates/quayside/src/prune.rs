use std::path::{Component, Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use quayside_cluster::protocol::address::Group;
use quayside_host::config::{Age, StorePlace};
use quayside_host::home::Home;
use quayside_host::membership::Stamp;
use quayside_host::{Config, misuse};
use quayside_rehearsal::replay;
use quayside_server::Operator;
use quayside_store::archive::History;
use quayside_store::archive::broadcast::Outlet;
use quayside_store::generation;
use quayside_world::Tick;

/// Deletes old history for good. What is left still replays and restores. The cluster may be running.
///
/// Nothing else deletes history, unless `[history]` in the cluster's file says so. The record of operators' and stewards' calls goes with it, but bans stay.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside prune show --older-than 30d")]
pub struct Options {
    /// The --data folder of `up`, or an object store: a folder or s3://bucket/prefix
    dir: PathBuf,
    /// Such as 90s, 20m, 12h or 30d
    #[arg(long, value_name = "AGE")]
    older_than: Age,
    // Gains the deletion of history that has aged across a reboot, or that e83258b wrote. Off, because a
    // clock that was behind would have young history deleted. Turn it on when `prune` says that it has kept
    // some for that reason, and you know that the stop was real. No gain was measured. See
    // journal/bugs/bug-06-prune-with-clocks-behind.md.
    /// The clocks were right when the history was written. Without this, a stop counts towards its age only if the
    /// archive's machine has not booted since
    #[arg(long)]
    trust_clocks: bool,
    // Gains one retention period for history and for what was published of it. Off, because a broadcast may be meant as the
    // lasting recording of a show whose history is dropped. Turn it on if it is not. See journal/a-broadcast-of-files.md.
    /// Also delete this broadcast's clips of the ticks that history no longer has: a folder or s3://bucket/prefix
    #[arg(long, value_name = "PLACE")]
    broadcast: Option<String>,
}

fn broadcast_in(place: &str) -> anyhow::Result<Outlet> {
    let place = StorePlace::parse(place, Path::new(""))?;
    let is_absent = matches!(&place, StorePlace::Folder(folder) if !folder.is_dir());
    let outlet = (!is_absent).then(|| Outlet::open(&place)).transpose()?;
    let index = outlet.as_ref().map(Outlet::index).transpose()?.flatten();
    index.and(outlet).with_context(|| misuse!("{place} holds no broadcast"))
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let place = replay::locate(&self.dir).map_err(|error| misuse!("{error}"))?;
        // The folder may be a backup, whose file names production's store.
        let is_outside = Home(self.dir.clone()).config().exists() && place.within(&self.dir).is_none();
        if is_outside && self.links_to_its_own(&place) != Some(true) {
            let dir = self.dir.display();
            anyhow::bail!(misuse!(
                "the store of {dir} is {place}, which is outside it; to prune that, name it"
            ));
        }
        let _lock = generation::hold_off_upgrades(&place)?;
        let history = History::open(&place)?;
        history.check_has_no_rival().map_err(|error| misuse!("cannot prune {place}: {error}"))?;
        let outlet = self.broadcast.as_deref().map(broadcast_in).transpose()?;
        let kept = self.kept_by_its_cluster();
        let pruned = generation::prune_older_than(&history, self.older_than.0, kept, self.trust_clocks)?;
        if pruned.is_in_doubt {
            println!(
                "Some history is kept, though its dates are old enough. The cluster has been stopped since, and clocks \
                 that were put right meanwhile would look the same. If they were right, add --trust-clocks."
            );
        }
        if let Some(branch) = pruned.held_by {
            println!(
                "Some history is kept, as branch {branch} goes on from it and has been added to within that age."
            );
        }
        let (files, megabytes) = (pruned.files, pruned.bytes as f64 / 1e6);
        println!(
            "Deleted {files} files, of {megabytes:.1} MB. History begins after tick {}.",
            pruned.begins_after
        );
        if let Some(outlet) = outlet {
            let clips = outlet.prune(history.last_stretch()?.header.world, pruned.begins_after);
            println!("Deleted {} clips of the broadcast.", clips.context("cannot prune the broadcast")?);
        } else if let Some(place) = self.own_broadcast().filter(|_| pruned.files > 0) {
            println!(
                "The broadcast keeps its clips of those ticks. To delete them too, add --broadcast {place}"
            );
        }
        Ok(ExitCode::SUCCESS)
    }

    fn own_broadcast(&self) -> Option<StorePlace> {
        let config = Config::load(&Home(self.dir.clone()).config()).ok()?;
        config.broadcast.as_ref()?.place(&config).ok()
    }

    /// Whether the store is a symbolic link in the folder of the very cluster that has claimed it. A copy has the link too.
    fn links_to_its_own(&self, place: &StorePlace) -> Option<bool> {
        let home = Home(self.dir.clone());
        let (config, claim) = (Config::load(&home.config()).ok()?, History::open(place).ok()?.claim().ok()??);
        let is_claimant = |part| {
            Stamp::lineage_in_place(&home.disk(part), config.parts[&part].host())
                .is_some_and(|it| claim.is_of(&it))
        };
        let is_named_within =
            Path::new(&config.store).components().all(|it| matches!(it, Component::Normal(_)));
        Some(is_named_within && config.layout.replicas_of(Group::Control).any(is_claimant))
    }

    /// The tick of the kept checkpoint, if the folder is that of a cluster which is running.
    fn kept_by_its_cluster(&self) -> Option<Tick> {
        let config = Config::load(&Home(self.dir.clone()).config()).ok()?;
        Some(Operator::new(config).ok()?.cluster_state().ok()?.kept.tick)
    }
}
