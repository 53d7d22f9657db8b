//! Tells an operator what a cluster's machines need for a crowd, and what they lack.

use std::fmt::Write;

use quayside_cluster::protocol::address::MachineId;
use quayside_host::Config;
use quayside_host::config::{Demand, MOST_MODELLED, Needs, Role};

/// A table with a row for each kind of machine, which has the most that any of them needs.
pub fn needs(config: &Config, players: u32) -> String {
    let (load, mut kinds) = (config.under(players), Vec::<(String, Vec<MachineId>)>::new());
    for machine in config.machines() {
        let has = |role: &Role| config.parts_on(machine).any(|part| Role::of(part) == *role);
        let kind = Vec::from_iter(Role::ALL.into_iter().filter(has).map(Role::name)).join("+");
        match kinds.iter_mut().find(|it| it.0 == kind) {
            Some((_, machines)) => machines.push(machine),
            None => kinds.push((kind, vec![machine])),
        }
    }
    let count = |role| config.parts.keys().filter(|&&part| Role::of(part) == role).count();
    let (shards, replicas) = (config.layout.shards, config.layout.replicas);
    let mut text = format!(
        "For {players} players: {} gates, {} sim nodes, and {shards} {} of {replicas} replicas. Each machine needs:\n  \
         Role          Count  Cores  Memory     Disk      Network  Machines\n",
        count(Role::Gate),
        count(Role::Sim),
        if shards == 1 { "shard" } else { "shards" },
    );
    for (kind, machines) in kinds {
        let most = |of: fn(Needs) -> f64| {
            machines.iter().map(|&it| of(load.of_machine(it))).fold(0.0, f64::max).ceil()
        };
        let [cores, memory, disk] =
            [most(|it| it.cores - 1e-6), most(|it| it.memory_gb), most(|it| it.disk_gb)];
        let (count, network) = (machines.len(), 10.0 * most(|it| it.mbit / 10.0));
        _ = writeln!(
            text,
            "  {kind:<12} {count:>6} {cores:>6} {memory:>4} GB {disk:>5} GB {network:>5} Mbit/s  {}",
            runs(&machines)
        );
    }
    let copies =
        Vec::from_iter(config.machines().into_iter().filter(|&it| load.of_machine(it).disk_gb_an_hour > 0.0));
    let place =
        if copies.is_empty() { "the store".into() } else { format!("each of machines {}", runs(&copies)) };
    _ = write!(text, "History adds up to {:.1} GB an hour to {place}.", load.history_gb_an_hour().max(0.1));
    let is_idle = |it: &MachineId| !config.machines_and_spares().contains(it);
    let idle = Vec::from_iter(config.machines_and_idle_ones().into_iter().filter(is_idle));
    if !idle.is_empty() {
        _ = write!(
            text,
            "\nThese machines have no part, and may be off until `change --players` needs them: {}.",
            runs(&idle)
        );
    }
    if players > MOST_MODELLED {
        _ = write!(
            text,
            "\nNo crowd over {MOST_MODELLED} has been run or modelled, so these figures are guesses."
        );
    }
    text
}

/// As in `0-4,7`.
fn runs(machines: &[MachineId]) -> String {
    let run = |run: &[MachineId]| match run {
        [first, .., last] => format!("{}-{}", first.0, last.0),
        _ => run[0].0.to_string(),
    };
    Vec::from_iter(machines.chunk_by(|one, next| one.0 + 1 == next.0).map(run)).join(",")
}

/// Its needs, and whatever it lacks.
pub fn of(config: &Config, demand: Demand) -> String {
    let (Demand { players, cores, .. }, mut text) = (demand, needs(config, demand.players));
    let lacks = config.under(players).lacks(cores);
    lacks.iter().for_each(|lack| _ = write!(text, "\nLACKING: {lack}"));
    if !lacks.is_empty() {
        let unfettered = Demand { cores, ..Demand::new(players) };
        let [log, sim, gate] = unfettered.machines(config.zones().len(), config.layout.replicas);
        _ = write!(
            text,
            "\nSo this cluster may not carry {players} players. They take {} machines of {cores} cores: {log} for the log, {sim} for \
             sim nodes and {gate} for gates.",
            log + sim + gate
        );
    }
    text
}
