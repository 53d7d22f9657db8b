//! What becomes of inputs when one gate of six stalls now and then, and what their copies cost.
//!
//!     cargo run --example stalling_gates [SHOWS] [FIRST_SEED]

use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::GateId;
use quayside_simulator::{Script, Steal, Summary, Tenant, play};
use rayon::prelude::*;

/// How far away the players are, in ms.
const CROWDS: [Range<u64>; 3] = [15..70, 70..200, 200..300];

fn main() {
    let count = std::env::args().nth(1).map_or(4, |it| it.parse().expect("a number of shows"));
    let first: u64 = std::env::args().nth(2).map_or(0, |it| it.parse().expect("a seed"));
    println!(
        "| Away, ms | Accepted | Missing for over 100 ms | The longest, ms | Refused in time | Answers, ms: p50, p99, p99.9 | For 100 inputs: packets to own gates and partners | From them | Submissions |"
    );
    for delay_ms in CROWDS {
        let show = |seed| {
            let mut script = Script::among_noisy_neighbours(delay_ms.clone(), 0, seed);
            let (any, one) = (Tenant::AnyMachine, Tenant::Part(Address::Gate(GateId(0))));
            script.weather = vec![
                Steal { from: one, stall_ms: 50..200, gap_ms: 500..2500 },
                Steal { from: any, stall_ms: 5..45, gap_ms: 50..150 },
            ];
            script.length = Duration::from_secs(20);
            play(&script).unwrap_or_else(|breach| panic!("{seed}: {breach}"))
        };
        let shows: Vec<Summary> = (first..first + count).into_par_iter().map(show).collect();
        let sum = |figure: fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        let accepted = sum(|it| it.accepted);
        let mut answers = Vec::from_iter(shows.iter().flat_map(|it| &it.answers_left.0));
        answers.sort_unstable();
        let [p50, p99, p999] = [500, 990, 999].map(|it| answers[answers.len() * it / 1000].as_millis());
        println!(
            "| {delay_ms:?} | {accepted} | {} | {} | {} | {p50}, {p99}, {p999} | {}, {} | {}, {} | {} |",
            sum(|it| it.missing_too_long.len() as u64),
            shows.iter().map(|it| it.longest_missing.as_millis()).max().unwrap_or(0),
            sum(|it| it.missed_seals.len() as u64),
            100 * sum(|it| it.own_packets[0]) / accepted,
            100 * sum(|it| it.second_packets[0]) / accepted,
            100 * sum(|it| it.own_packets[1]) / accepted,
            100 * sum(|it| it.second_packets[1]) / accepted,
            100 * sum(|it| it.submitted) / accepted,
        );
    }
}
