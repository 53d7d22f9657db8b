//! Whether newcomers are as well covered as those who have long been in, while one gate of six stalls.
//!
//!     cargo run --example rush [SHOWS [FIRST_SEED]]

use std::ops::Range;

use quayside_simulator::{Script, Summary, play};
use rayon::prelude::*;

/// How long the stalls are, and the gaps between them, in ms.
const WEATHERS: [(Range<u64>, Range<u64>); 4] =
    [(5..120, 10..240), (50..200, 300..1500), (200..550, 300..900), (550..1500, 500..1500)];
/// A body counts as a newcomer's for so many ticks.
const NEW_FOR: u64 = 60;

fn main() {
    let number = |nth, usual| std::env::args().nth(nth).map_or(usual, |it| it.parse().expect("a number"));
    let (count, first): (u64, u64) = (number(1, 8), number(2, 0));
    println!(
        "| Stalls, ms | Final ticks sent | Late to a newcomer | Late to another | Shows with any | Refused in time |"
    );
    for (stall_ms, gap_ms) in WEATHERS {
        let show = |seed| {
            play(&Script::in_a_rush(stall_ms.clone(), gap_ms.clone(), seed))
                .unwrap_or_else(|breach| panic!("{seed}: {breach}"))
        };
        let shows: Vec<Summary> = (first..first + count).into_par_iter().map(show).collect();
        let late = || shows.iter().flat_map(|show| &show.received.late_by_age);
        let new = late().filter(|&&(.., age)| age < NEW_FOR).count();
        println!(
            "| {stall_ms:?} | {} | {new} | {} | {} | {} |",
            shows.iter().map(|show| show.received.finals).sum::<u64>(),
            late().count() - new,
            shows.iter().filter(|show| !show.received.late_by_age.is_empty()).count(),
            shows.iter().map(|show| show.refused_in_time).sum::<u64>(),
        );
    }
}
