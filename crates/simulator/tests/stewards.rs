//! Shows of every weather in which a steward bans, removes and moves players.

use std::time::Duration;

use quayside_simulator::{Script, Summary, Weather, play};
use rayon::prelude::*;

/// A player was banned just as their shard lost its majority for 10 s, and their client gave up an answer.
const ONCE_FAILED: [u64; 1] = [54];

#[test]
fn a_stewards_calls_hold_under_every_fault() {
    let seeds = std::env::var("STEWARD_SEEDS").map_or(20, |count| count.parse().unwrap());
    let show = |seed| {
        let script = Script { steward: true, ..Script::from_seed(seed) };
        play(&script)
            .map(|summary| (script.weather, summary))
            .map_err(|breach| format!("seed {seed}: {breach}"))
    };
    let outcomes: Vec<_> = (0..seeds).into_par_iter().chain(ONCE_FAILED).map(show).collect();
    let breaches = Vec::from_iter(outcomes.iter().filter_map(|outcome| outcome.as_ref().err()));
    assert!(breaches.is_empty(), "{breaches:#?}");

    for weather in [Weather::Calm, Weather::Squalls, Weather::Storm] {
        let shows = || outcomes.iter().flatten().filter(|(its, _)| *its == weather).map(|(_, show)| show);
        let sum = |count: fn(&Summary) -> u64| shows().map(count).sum::<u64>();
        let (bans, moves) = (sum(|show| show.bans), sum(|show| show.relocations));
        let slowest = shows().map(|show| show.slowest_ban).max().unwrap();
        println!(
            "{weather:?}: {bans} bans, {moves} moves, {} faults, slowest ban {slowest:?}",
            sum(|it| it.faults)
        );
        assert!(bans > 10 && moves > 10, "the steward did little in {weather:?}");
        assert!(sum(|show| show.gatecrasher_served) > 100, "the gatecrasher was hardly ever let in");
        assert!(weather != Weather::Calm || slowest < Duration::from_millis(200), "{slowest:?}");
    }
}
