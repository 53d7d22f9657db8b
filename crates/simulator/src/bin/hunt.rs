//! Plays many seeds on every core, or one seed in detail.
//!
//!     cargo run --profile hunt --bin hunt -- 0 1000
//!     cargo run --profile hunt --bin hunt -- 417

use std::process::ExitCode;

use quayside_simulator::{Script, Summary, play};
use rayon::prelude::*;

fn main() -> ExitCode {
    let seeds: Result<Vec<u64>, _> = std::env::args().skip(1).map(|seed| seed.parse()).collect();
    let kept = match seeds.as_deref() {
        Ok(&[seed]) => one(seed),
        Ok(&[first, end]) => many(first, end),
        _ => {
            eprintln!(
                "give one seed to see its show in detail, or two to play from the first up to the second"
            );
            return ExitCode::from(2);
        }
    };
    if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn one(seed: u64) -> bool {
    let script = Script { narrate: true, ..Script::from_seed(seed) };
    println!("{script:?}");
    let outcome = play(&script);
    match &outcome {
        Ok(summary) => println!("{summary:#?}"),
        Err(breach) => println!("{breach}"),
    }
    outcome.is_ok()
}

fn many(first: u64, end: u64) -> bool {
    let play =
        |seed| play(&Script::from_seed(seed)).inspect_err(|breach| println!("seed {seed}: {breach}")).ok();
    let kept: Vec<Summary> = (first..end).par_bridge().filter_map(play).collect();
    let total = |count: fn(&Summary) -> u64| kept.iter().map(count).sum::<u64>();
    println!(
        "{} ticks, {} inputs accepted, {} handoffs, {} faults, {} elections, {} recasts, {} dozing spares cast, {} restarts of the schedule",
        total(|show| show.ticks),
        total(|show| show.accepted),
        total(|show| show.handoffs),
        total(|show| show.faults),
        total(|show| show.elections),
        total(|show| show.recasts),
        total(|show| show.roused),
        total(|show| show.schedule_restarts),
    );
    let failed = end.saturating_sub(first) - kept.len() as u64;
    println!("seeds: {} passed, {failed} failed", kept.len());
    failed == 0
}
