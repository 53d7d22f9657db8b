//! A log replica on a real disk.

mod engine;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Instant;
use std::{fs, io};

use anyhow::Context;
use quayside_cluster::address::{Group, ReplicaId};
use quayside_cluster::log::{MOST_UNKEPT_TICKS, Replica, Settings};
use quayside_cluster::{Address, Layout};

pub use self::engine::EngineDisk;
use crate::process::Precedence;
use crate::{Config, Shell, drive, misuse};

pub fn run(shell: Shell, group: Group, replica: ReplicaId) -> anyhow::Result<()> {
    let (config, data) = (&shell.launch.config, &shell.launch.data);
    let settings = Settings {
        layout: config.layout,
        group,
        replica,
        favourite: favourites(config)[&group],
        venue: config.venue.clone(),
        capacity: config.capacity.unwrap_or(u32::MAX),
        most_unkept_ticks: MOST_UNKEPT_TICKS,
    };
    let began = Instant::now();
    let (replica, disk) = recover(&settings, data)
        .with_context(|| misuse!("cannot go on with the log in {}", data.display()))?;
    tracing::info!(ms = began.elapsed().as_millis() as u64, "read the log");
    drive(shell, replica, disk, Precedence::Finality)
}

/// A corrupt log is set aside, and the replica starts empty. That is safe for the same reason that any
/// start is: it is trusted with nothing until it has caught up.
pub fn recover(settings: &Settings, data: &Path) -> io::Result<(Replica, EngineDisk)> {
    claim(settings, data)?;
    let (folder, aside) = (data.join("log"), data.join("log.corrupt"));
    let attempt = || {
        let mut disk = EngineDisk::open(&folder)?;
        Ok((Replica::recover(settings.clone(), getrandom::u64()?, &mut disk)?, disk.in_service()))
    };
    attempt().or_else(|error: io::Error| {
        if error.kind() != io::ErrorKind::InvalidData {
            return Err(error);
        }
        tracing::error!("the log is corrupt ({error}); moving it to {} and starting empty", aside.display());
        if aside.exists() {
            fs::remove_dir_all(&aside)?;
        }
        fs::rename(&folder, &aside)?;
        attempt()
    })
}

/// Another replica's log, or one that was sharded otherwise, would read well and give wrong answers.
fn claim(settings: &Settings, data: &Path) -> io::Result<()> {
    let Layout { shards, replicas, .. } = settings.layout;
    let ours = format!(
        "{} with {shards} shards of {replicas} replicas",
        Address::Log(settings.group, settings.replica)
    );
    match fs::read_to_string(data.join("owner")).unwrap_or_default() {
        theirs if theirs == ours => Ok(()),
        theirs if theirs.is_empty() => fs::write(data.join("owner"), ours),
        theirs => Err(io::Error::other(format!(
            "it belongs to {theirs}, and this is {ours}; a world keeps its layout for life"
        ))),
    }
}

/// For each group in turn, the replica on the machine that has the fewest leaders so far.
fn favourites(config: &Config) -> BTreeMap<Group, ReplicaId> {
    let mut leaders = BTreeMap::new();
    let groups = [Group::Control].into_iter().chain(config.layout.shards().map(Group::Shard));
    let choose = |group| {
        let machine = |replica| config.parts[&Address::Log(group, replica)].machine;
        let replicas = (0..config.layout.replicas).map(ReplicaId);
        let favourite =
            replicas.min_by_key(|&replica| leaders.get(&machine(replica)).copied()).unwrap_or_default();
        *leaders.entry(machine(favourite)).or_insert(0) += 1;
        (group, favourite)
    };
    groups.map(choose).collect()
}

#[cfg(test)]
mod tests;
