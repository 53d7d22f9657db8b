//! What it costs a busy shard that its leader's machine loses a third of its time.
//!
//!     cargo run --profile hunt --example shaky_leader [SHOWS] [LONGEST STALL IN MS]...

use std::time::Duration;

use quayside_simulator::{Script, Summary, play};
use rayon::prelude::*;

fn main() {
    let numbers = Vec::from_iter(std::env::args().skip(1).map(|it| it.parse::<u64>().expect("a number")));
    let (&count, stalls) = numbers.split_first().unwrap_or((&8, &[15, 25, 40]));
    println!(
        "| Stalls, ms | Refused in time | Answers over 100 ms | Slowest answer, ms | Late ticks | Elections |"
    );
    for &stall_ms in stalls {
        let show = |seed| {
            play(&Script::with_a_shaky_leader(seed, stall_ms)).unwrap_or_else(|it| panic!("{seed}: {it}"))
        };
        let shows: Vec<Summary> = (0..count).into_par_iter().map(show).collect();
        let sum = |figure: fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        println!(
            "| {stall_ms} | {} of {} | {} | {} | {} | {} |",
            sum(|it| it.refused_in_time),
            sum(|it| it.accepted + it.refused_in_time),
            sum(|it| it.answer_lags.0.iter().filter(|&&lag| lag > Duration::from_millis(100)).count() as u64),
            shows.iter().map(|it| it.slowest_answer).max().unwrap_or_default().as_millis(),
            sum(|it| it.late_ticks),
            sum(|it| it.elections),
        );
    }
}
