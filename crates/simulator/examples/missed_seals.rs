//! Which inputs are refused among noisy neighbours though they came in time, and why.
//!
//!     cargo run --profile hunt --example missed_seals [SHOWS] [list]

use std::ops::Range;

use quayside_cluster::timeouts::GRACE;
use quayside_simulator::{MissedSeal, Script, Summary, play};
use rayon::prelude::*;

/// How far away the players are, and by how much their lines lag for a while, in ms.
const CROWDS: [(Range<u64>, u64); 4] = [(200..250, 0), (250..300, 0), (100..150, 150), (250..300, 150)];

fn main() {
    let count = std::env::args().nth(1).map_or(4, |it| it.parse().expect("a number of shows"));
    let lists = std::env::args().nth(2).is_some();
    println!(
        "| Away, ms | Lag, ms | Accepted | Late | Refused in time | Read in time | Late at the other gate | Neither |"
    );
    for (delay_ms, lag_ms) in CROWDS {
        let show = |seed| {
            play(&Script::among_noisy_neighbours(delay_ms.clone(), lag_ms, seed))
                .unwrap_or_else(|breach| panic!("{seed}: {breach}"))
        };
        let shows: Vec<Summary> = (0..count).into_par_iter().map(show).collect();
        let sum = |figure: fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        let missed = Vec::from_iter(shows.iter().flat_map(|show| &show.missed_seals));
        let [read, late, neither] = [0, 1, 2].map(|nth| missed.iter().filter(|it| cause(it) == nth).count());
        println!(
            "| {delay_ms:?} | {lag_ms} | {} | {} | {} | {read} | {late} | {neither} |",
            sum(|it| it.accepted),
            sum(|it| it.refused) - missed.len() as u64,
            missed.len(),
        );
        for MissedSeal { body, tick, copies } in missed.into_iter().filter(|_| lists) {
            let ms = Vec::from_iter(copies.iter().take(6).map(|copy| copy.map(|micros| micros / 1000)));
            println!("body {body}, tick {tick}: arrived and read at {ms:?}");
        }
    }
}

/// Its column. What was read in time was lost on the way to the log. What was neither met two stalls, or a stall and a lost packet.
fn cause(missed: &MissedSeal) -> usize {
    let read = || missed.copies.iter().filter(|[_, read]| *read < GRACE.as_micros() as i64);
    if read().any(|[arrived, _]| *arrived <= 0) { 0 } else { 1 + usize::from(read().count() == 0) }
}
