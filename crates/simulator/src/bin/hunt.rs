//! Plays many seeds on every core, or one seed in detail.
//!
//!     cargo run --profile hunt --bin hunt -- 0 1000
//!     cargo run --profile hunt --bin hunt -- 417
//!     cargo run --profile hunt --bin hunt -- concert rules changes 0 1000
//!     cargo run --profile hunt --bin hunt -- mixed 0 1000

use std::process::ExitCode;

use quayside_simulator::{FEATURES, Feature, Script, Summary, play};
use rayon::prelude::*;

fn main() -> ExitCode {
    let mut words = Vec::from_iter(std::env::args().skip(1));
    let mut take = |name: &str| words.extract_if(.., |word| word == name).count() > 0;
    let is_mixed = take("mixed");
    let named = Vec::from_iter(FEATURES.iter().filter(|feature| !is_mixed && take(feature.name)));
    let script = |seed| if is_mixed { Script::mixed(seed) } else { Script::from_seed(seed).with(&named) };
    let drawn = |seed| Vec::from_iter(Feature::drawn_by(seed).iter().filter(|_| is_mixed).map(|it| it.name));
    let seeds: Result<Vec<u64>, _> = words.iter().map(|seed| seed.parse()).collect();
    let kept = match seeds.as_deref() {
        Ok(&[seed]) => one(script(seed)),
        Ok(&[first, end]) => many(first, end, script, drawn),
        _ => {
            eprintln!(
                "give one seed to see its show in detail, or two to play from the first up to the second; \
                 before them `mixed`, or any of: {}",
                FEATURES.map(|feature| feature.name).join(", ")
            );
            return ExitCode::from(2);
        }
    };
    if kept { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn one(script: Script) -> bool {
    let script = Script { narrate: true, ..script };
    println!("{script:?}");
    let outcome = play(&script);
    match &outcome {
        Ok(summary) => println!("{summary:#?}"),
        Err(breach) => println!("{breach}"),
    }
    outcome.is_ok()
}

fn many(
    first: u64,
    end: u64,
    script: impl Fn(u64) -> Script + Sync,
    drawn: impl Fn(u64) -> Vec<&'static str> + Sync,
) -> bool {
    let play = |seed| {
        play(&script(seed)).inspect_err(|breach| println!("seed {seed}: {breach} {:?}", drawn(seed))).ok()
    };
    let kept: Vec<Summary> = (first..end).par_bridge().filter_map(play).collect();
    let total = |count: fn(&Summary) -> u64| kept.iter().map(count).sum::<u64>();
    println!(
        "{} ticks, {} inputs accepted, {} handoffs, {} faults, {} elections, {} reassignments, {} dormant spares assigned, {} restarts of the schedule",
        total(|show| show.ticks),
        total(|show| show.accepted),
        total(|show| show.handoffs),
        total(|show| show.faults),
        total(|show| show.elections),
        total(|show| show.reassignments),
        total(|show| show.dormant_assigned),
        total(|show| show.schedule_restarts),
    );
    if let cues @ 1.. = total(|show| show.cues) {
        let [heard, late] = [total(|show| show.cues_heard), total(|show| show.cues_late)];
        println!("{cues} cues were heard {heard} times, {late} of them late");
    }
    let failed = end.saturating_sub(first) - kept.len() as u64;
    println!("seeds: {} passed, {failed} failed", kept.len());
    failed == 0
}
