//! A spare's disk and file, before it takes a part.

use std::path::Path;

use anyhow::{Context, ensure};
use quayside_cluster::Address;
use quayside_host::Config;
use quayside_host::config::Moves;
use quayside_host::files::{Files, unused};
use quayside_host::home::Home;
use quayside_host::membership::{Found, STAMP_FILE, Stamp};
use quayside_server::whereabouts::{Airs, Answers};

/// In a part's folder that could not be moved: what it held before.
const REPLACED: &str = "replaced";

/// Fails unless a replica could be rebuilt in this data folder.
pub fn check_disk(home: &Path) -> anyhow::Result<()> {
    ensure!(!quayside_store::log::is_nearly_full(home), "{} is nearly full", home.display());
    Moves::try_saving(home).with_context(|| format!("cannot write to {}", home.display()))
}

/// Readies a spare for a part that it has chosen to take. That comes before the move is noted, so no crash can skip it.
pub(super) fn make_ready_for(part: Address, config: &Config, home: &Home, answers: &Answers) {
    if let Err(error) = set_aside(&home.disk(part), &home.0.join("parts.replaced")) {
        tracing::warn!(
            "cannot set the old folder of {part} aside; empty it if that part is refused: {error}"
        );
    }
    if matches!(part, Address::Archive(_))
        && let Err(error) = take_up_broadcast(config, answers)
    {
        tracing::warn!("cannot give this machine's file the other archives' `broadcast`: {error:#}");
    }
}

/// A folder from when this machine last had the part may be of an earlier generation or format, which would be refused.
pub(super) fn set_aside(folder: &Path, aside: &Path) -> std::io::Result<()> {
    if Stamp::read(folder)? == Found::Nothing {
        return Ok(());
    }
    let (files, mut kept) = (Files::real(), unused(aside.join(folder.file_name().unwrap_or_default())));
    if files.create_dir_all(aside).and_then(|()| files.system().rename(folder, &kept)).is_ok() {
        files.sync_name(&kept).and_then(|()| files.sync_name(folder))?;
    } else {
        kept = unused(folder.join(REPLACED));
        empty_into(&files, folder, &kept)?;
    }
    tracing::info!("what was in {} is now in {}", folder.display(), kept.display());
    Ok(())
}

/// For a folder that is a mount point, or on another disk. Its stamp goes last, as that shows that there is more to do.
fn empty_into(files: &Files, folder: &Path, within: &Path) -> std::io::Result<()> {
    let mut paths = files.list(folder)?;
    paths.sort_by_key(|path| path.ends_with(STAMP_FILE));
    files.create_dir(within)?;
    for path in paths {
        let name = path.file_name().unwrap_or_default();
        if name != "lost+found" && name.to_string_lossy().trim_end_matches('+') != REPLACED {
            files.rename(&path, &within.join(name)).and_then(|()| files.sync_name(&path))?;
        }
    }
    Ok(())
}

fn take_up_broadcast(config: &Config, answers: &Answers) -> anyhow::Result<()> {
    let file = Config::load(&config.path)?;
    if let Some(Airs { broadcast }) = Airs::unlike(&file, answers) {
        Config { broadcast, ..file }.save()?;
        tracing::info!("{} now has the `broadcast` of the other archives", config.path.display());
    }
    Ok(())
}
