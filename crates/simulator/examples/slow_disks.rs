//! What slow disks cost, in shows that are otherwise calm.
//!
//!     cargo run --profile hunt --example slow_disks -- [SHOWS]

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_simulator::{Fault, FaultProfile, Harm, Script, Summary, Victim, play};
use quayside_wire::FINAL_WITHIN;
use rayon::prelude::*;

fn main() {
    let count = std::env::args().nth(1).map_or(24, |it| it.parse().expect("a number of shows"));
    println!(
        "| Syncs | Shards | Median tick, ms | p99 | Worst | Late ticks | Shows with overload | Elections | Answers: median, p99 | Submitted for each accepted |"
    );
    for (name, script) in [
        ("all 5 to 30 ms", Script::on_slow_disks as fn(_, _) -> _),
        ("control up to 60 ms", slow_control),
        ("100 a second, in turn", Script::on_capped_disks),
    ] {
        for shards in [1, 4] {
            // In a storm the oracle demands no deadline, so every show is played to its end.
            let show = |seed| play(&Script { profile: FaultProfile::Storm, ..script(seed, shards) });
            let shows: Vec<Summary> =
                (0..count).into_par_iter().map(|seed| show(seed).expect("no promise is broken")).collect();
            let mut lags = Vec::from_iter(shows.iter().flat_map(|show| show.lags.0.iter().copied()));
            lags.sort_unstable();
            let [median, p99, worst] = [50, 99, 100].map(|it| lags[(lags.len() - 1) * it / 100].as_millis());
            let (late, all) = (lags.iter().filter(|&&lag| lag > FINAL_WITHIN).count(), lags.len());
            let closed = shows.iter().filter(|show| !show.overloaded.is_empty()).count();
            let elections: u64 = shows.iter().map(|show| show.elections).sum();
            let sum = |figure: fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>() as f64;
            let submitted = sum(|it| it.submitted) / sum(|it| it.accepted);
            let mut answers = Vec::from_iter(shows.iter().flat_map(|show| &show.answer_lags.0));
            answers.sort_unstable();
            let answers = [50, 99].map(|it| answers[(answers.len() - 1) * it / 100].as_millis());
            println!(
                "| {name} | {shards} | {median} | {p99} | {worst} | {late} of {all} | {closed} | {elections} | {answers:?} | {submitted:.2} |"
            );
        }
    }
}

fn slow_control(seed: u64, shards: u8) -> Script {
    let mut script = Script::with_profile(FaultProfile::Calm, seed);
    let (from, control) = (Duration::from_secs(1), |id| Address::Log(Group::Control, ReplicaId(id)));
    let slow = |id| Fault::plain(from, Harm::SlowJobs, Victim::Part(control(id)), script.length - from);
    script.faults = (0..script.layout.replicas).map(slow).collect();
    script.layout.shards = shards;
    Script { longest_slow_job: Duration::from_millis(60), players: 12, ..script }
}
