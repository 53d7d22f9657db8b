//! What a replica that is slow but alive costs: each fault for 4 s, in 24 shows that are otherwise calm.
//!
//!     cargo run --profile hunt --example slow_replicas

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_simulator::{Fault, FaultProfile, Harm, Script, Summary, Victim, play};
use rayon::prelude::*;

const SHOWS: u64 = 24;

fn main() {
    let replica = |group, replica| Victim::Part(Address::Log(group, ReplicaId(replica)));
    let victims = [
        ("a shard's leader", replica(Group::Shard(ShardId(0)), 0)),
        ("a shard's follower", replica(Group::Shard(ShardId(0)), 1)),
        ("the control leader", replica(Group::Control, 0)),
        ("every replica", Victim::AllReplicas),
    ];
    let stutters = [15, 25, 35, 60].map(|ms| Harm::Stutter { ms });
    let queues = [10, 20, 40, 80].map(|ms| Harm::Congest { ms });
    let calm: u64 = shows(None).iter().map(|show| show.elections).sum();
    println!("| Victim | Harm | Worst tick, ms | Late ticks | Elections | Broken shows |");
    for (name, victim) in victims {
        for harm in stutters.into_iter().chain(queues).chain([Harm::SlowJobs, Harm::Pause]) {
            if victim == Victim::AllReplicas && harm == Harm::Pause {
                continue;
            }
            let shows = shows(Some((harm, victim)));
            let worst = shows.iter().map(|show| show.worst_lag).max().unwrap_or_default().as_millis();
            let late: u64 = shows.iter().map(|show| show.late_ticks).sum();
            let elections = shows.iter().map(|show| show.elections).sum::<u64>().saturating_sub(calm);
            let broken = SHOWS - shows.len() as u64;
            println!("| {name} | {harm:?} | {worst} | {late} | {elections} | {broken} |");
        }
    }
}

/// Those that kept every promise. With every replica slow, no deadline is among them.
fn shows(fault: Option<(Harm, Victim)>) -> Vec<Summary> {
    let show = |seed| {
        let (at, lasts) = (Duration::from_millis(4000 + 7 * seed), Duration::from_secs(4));
        let faults = fault.iter().map(|&(harm, victim)| Fault::plain(at, harm, victim, lasts)).collect();
        let all_are_slow = fault.is_some_and(|(_, victim)| victim == Victim::AllReplicas);
        let profile = if all_are_slow { FaultProfile::Storm } else { FaultProfile::SingleFaults };
        play(&Script { profile, faults, ..Script::with_profile(FaultProfile::Calm, seed) }).ok()
    };
    (0..SHOWS).into_par_iter().filter_map(show).collect()
}
