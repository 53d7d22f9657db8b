//! A log replica's process.

use std::collections::BTreeMap;
use std::time::Instant;

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_host::files::Files;
use quayside_host::launch::FIRST_START;
use quayside_host::priority::Priority;
use quayside_host::{Config, misuse};
use quayside_log::{
    DisklessWorker, INPUTS_DECIDED_IN_A_WAKE, LONGEST_STRIDE, MOST_UNKEPT_TICKS, Secret, Settings,
};
use quayside_store::log::{FOLDER, MARKS, Slot, TAILS, recover};

use crate::drive::{Driven, WorkerThreads};
use crate::{Shell, stand_ins};

pub fn run(mut shell: Shell, group: Group, replica: ReplicaId) -> anyhow::Result<()> {
    let (config, data) = (&shell.launch.config, shell.launch.data.clone());
    let mut secret = Secret::default();
    getrandom::fill(&mut secret)?;
    let settings = Settings {
        layout: config.layout,
        group,
        replica,
        preferred_leader: preferred_leaders(config)[&group],
        venue: config.venue.clone(),
        capacity: config.capacity.unwrap_or(u32::MAX),
        queue: config.queue.unwrap_or_default(),
        tickets: quayside_host::keys::ticket_checker(config)?,
        most_unkept_ticks: MOST_UNKEPT_TICKS,
        inputs_in_a_wake: INPUTS_DECIDED_IN_A_WAKE,
        longest_stride: LONGEST_STRIDE,
        disks_never_roll_back: config.disks_never_roll_back,
        secret,
        copy_of: shell.copy_of(),
    };
    let began = Instant::now();
    let recovered = shell
        .wait_for_space(|| recover(&Files::real(), &settings, &data))
        .with_context(|| misuse!("cannot go on with the log in {}", data.display()))?;
    let Some((mut replica, disk)) = recovered else { return Ok(()) };
    if std::env::var_os(FIRST_START).is_some() {
        replica.be_the_first();
    }
    tracing::info!(ms = began.elapsed().as_millis() as u64, "read the log");
    // In the order of `Replica::worker_of`.
    let mut workers = WorkerThreads::new();
    workers.add(&shell, shell.monitor.watch_disk(disk), Priority::Finality)?;
    workers.add(&shell, DisklessWorker, Priority::Spare)?;
    workers.add(&shell, DisklessWorker, Priority::Players)?;
    let (files, folder) = (Files::real(), data.join(FOLDER));
    for slot in
        Slot::open_all(&MARKS, &files, &folder).into_iter().chain(Slot::open_all(&TAILS, &files, &folder))
    {
        workers.add(&shell, shell.monitor.watch_disk(slot), Priority::Finality)?;
    }
    let post = Driven::post(shell, replica, workers)?;
    stand_ins::start(vec![post.clone()], Priority::Finality)?;
    post.serve().map(Driven::close)
}

/// For each group in turn, the replica on the machine that has the fewest leaders so far, and then in such a zone.
fn preferred_leaders(config: &Config) -> BTreeMap<Group, ReplicaId> {
    let (mut leaders, mut in_zone) = (BTreeMap::new(), BTreeMap::new());
    let groups = [Group::Control].into_iter().chain(config.layout.shards().map(Group::Shard));
    let choose = |group| {
        let machine = |replica| config.parts[&Address::Log(group, replica)].machine;
        let zone = |replica| &config.parts[&Address::Log(group, replica)].zone;
        let replicas = (0..config.layout.replicas).map(ReplicaId);
        let preferred_leader = replicas
            .min_by_key(|&replica| {
                (leaders.get(&machine(replica)).copied(), in_zone.get(zone(replica)).copied())
            })
            .unwrap_or_default();
        *leaders.entry(machine(preferred_leader)).or_insert(0) += 1;
        *in_zone.entry(zone(preferred_leader).clone()).or_insert(0) += 1;
        (group, preferred_leader)
    };
    groups.map(choose).collect()
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Ports, Size};

    use super::*;

    #[test]
    fn leaders_are_spread_over_the_machines() {
        for machines in 3..=9 {
            let size = Size { nodes: 1, gates: 2, gate_threads: None, shards: 5, machines };
            let mut config = Config::new("cluster.toml".into(), size.layout());
            config.place(size, Ports::on_hosts(&vec!["host".into(); machines.into()], 7000)).unwrap();

            let mut leaders = BTreeMap::new();
            for (group, replica) in preferred_leaders(&config) {
                *leaders.entry(config.parts[&Address::Log(group, replica)].machine).or_insert(0) += 1;
            }
            assert!(leaders.values().all(|&count| count <= 2), "{leaders:?}");
        }
    }
}
