//! What it costs that a zone comes back, in a scale model of one shard of a full house, on networks that are short of bytes.
//!
//!     cargo run --profile hunt --example healing [SEEDS] [MEGABYTES_A_SECOND] [SECONDS_AWAY] [SECONDS_AFTER] [ZONE]

use std::time::Duration;

use quayside_cluster::protocol::address::ZoneId;
use quayside_simulator::scale_model::{Model, Plan, Report};

const SECOND: Duration = Duration::from_secs(1);

fn main() {
    let argument =
        |nth, default| std::env::args().nth(nth).map_or(default, |it| it.parse().expect("a number"));
    let (seeds, megabytes, away, after) = (argument(1, 1), argument(2, 40), argument(3, 15), argument(4, 10));
    println!(
        "| Seed | Second | Late ticks | Accepted | Answers: p99 | In a view: p99 | MB: between replicas; of inputs; of all | Upsets |"
    );
    for seed in 1..=seeds {
        let plan = Plan {
            players: 9000,
            gates: 12,
            shards: 1,
            nodes: 24,
            log_machines: 12,
            most_lost: 0,
            work_percent: 0,
            kilobyte_ns: 1_000_000 / megabytes,
            seed: seed.into(),
            ..Plan::default()
        };
        let mut model = Model::open(&plan);
        let row = |second: &str, report: Report| {
            println!(
                "| {seed} | {second} | {} | {:.2}% | {} | {} | {:.1}; {:.1}; {:.1} | {:?} |",
                report.late_ticks(),
                100.0 * report.accepted as f64 / report.answered.max(1) as f64,
                report.answers.at(99).as_millis(),
                report.shown.at(99).as_millis(),
                report.sent["PeerEnvelope"].bytes as f64 / 1e6,
                report.sent["Inputs"].bytes as f64 / 1e6,
                report.all_sent().bytes as f64 / 1e6,
                report.upsets,
            )
        };
        row("before", model.run_for(SECOND));
        // Its gates stay, as their players would have gone to others.
        let [.., gates] = plan.machines_by_kind();
        for machine in (0..gates.start).filter(|&it| Plan::zone_of(it) == ZoneId(argument(5, 0))) {
            model.pause(machine, away * SECOND);
        }
        model.run_for((away - 1) * SECOND);
        row("away", model.run_for(SECOND));
        (1..=after).for_each(|second| row(&second.to_string(), model.run_for(SECOND)));
    }
}
