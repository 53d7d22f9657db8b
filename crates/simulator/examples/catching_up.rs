//! How long ticks stay late after one fault, in a scale model of an oversold house whose sim machines are short of packets.
//!
//!     cargo run --profile hunt --example catching_up [SEEDS] [PACKET_US] [LOTS] [SEEDS_TO_SKIP]

use std::time::Duration;

use quayside_simulator::scale_model::{Model, Plan, Report};

const SECOND: Duration = Duration::from_secs(1);

fn main() {
    let argument =
        |nth, default| std::env::args().nth(nth).map_or(default, |it| it.parse().expect("a number"));
    let (seeds, packet_us, lots) = (argument(1, 1), argument(2, 30), argument(3, 27));
    println!(
        "| Seed | Stopped | Late ticks in each second | Final: p50, worst | Lanes started | Machines with owners; lanes | Busiest | Writes a second |"
    );
    for seed in (1..=seeds).map(|it| it + argument(4, 0)) {
        let plan = Plan {
            players: 60 * lots,
            inputs_a_second: 10,
            lot: 60,
            gates: 48,
            shards: 6,
            nodes: 150,
            sim_machines: 15,
            work_percent: 0,
            pass_ms: 8,
            step_us: 4000,
            packet_us: packet_us as u16,
            seed: seed.into(),
            ..Plan::default()
        };
        let [log, sims, _] = plan.machines_by_kind();
        let mut model = Model::open(&plan);
        let faults = [
            ("nothing", 0..0, Duration::ZERO, 8),
            ("the log, 0.5 s", log.clone(), SECOND / 2, 4),
            ("a sim machine, 2 s", sims.start + 2..sims.start + 3, 2 * SECOND, 4),
        ];
        for (name, machines, lasts, seconds) in faults {
            machines.for_each(|machine| model.pause(machine, lasts));
            let each = Vec::from_iter((0..seconds).map(|_| model.run_for(SECOND)));
            let last = each.last().expect("some seconds");
            println!(
                "| {seed} | {name} | {:?} | {}, {} | {} | {}; {} | {:.0}% | {} |",
                Vec::from_iter(each.iter().map(Report::late_ticks)),
                last.heard.at(50).as_millis(),
                each.iter().map(|it| it.heard.at(100).as_millis()).max().unwrap_or_default(),
                each.iter().filter_map(|it| it.upsets.get("lanes started")).sum::<u32>(),
                last.machines_at_work[0].len(),
                last.machines_at_work[1].len(),
                100.0 * last.busiest[1].0.as_secs_f64(),
                last.all_sent().writes,
            );
        }
    }
}
