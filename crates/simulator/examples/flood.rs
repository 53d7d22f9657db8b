//! What a sudden overload of a shard costs. Its players send it about 380 inputs a second.
//!
//!     cargo run --profile hunt --example flood [SHOWS] [INPUTS THAT IT CAN DO IN A SECOND]...

use std::time::Duration;

use quayside_cluster::Layout;
use quayside_simulator::{FaultProfile, Script, SlowLog, Summary, play};
use quayside_wire::FINAL_WITHIN;
use rayon::prelude::*;

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse().expect("a number")));
    let (&count, rates) = numbers.split_first().unwrap_or((&24, &[100, 50, 25]));
    println!(
        "| Inputs a second | Shows with a late tick | Elections | Accepted | Each show's worst tick, ms |"
    );
    for &rate in rates {
        let shows: Vec<Summary> = (0..count).into_par_iter().map(|seed| show(seed.into(), rate)).collect();
        let sum = |figure: fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        let late = sum(|it| (it.received.worst_finality > FINAL_WITHIN).into());
        let worst = Vec::from_iter(shows.iter().map(|it| it.received.worst_finality.as_millis()));
        println!("| {rate} | {late} | {} | {} | {worst:?} |", sum(|it| it.elections), sum(|it| it.accepted));
    }
}

fn show(seed: u64, inputs_a_second: u32) -> Summary {
    let (calm, second) = (Script::with_profile(FaultProfile::Calm, seed), Duration::from_secs(1));
    let script = Script {
        profile: FaultProfile::Storm,
        faults: Vec::new(),
        layout: Layout { shards: 1, ..calm.layout },
        length: 8 * second,
        players: 48,
        capacity: u32::MAX,
        steady: true,
        narrate: std::env::var("NARRATE").is_ok_and(|it| it == seed.to_string()),
        slow_log: SlowLog { during: 4 * second..8 * second, each: second / inputs_a_second, flood: 0 },
        ..calm
    };
    play(&script).unwrap_or_else(|breach| panic!("{seed}: {breach}"))
}
