//! What stolen time costs: when ticks are sealed, announced and heard, and which inputs are refused.
//!
//!     cargo run --profile hunt --example weather [SHOWS] [WEATHER] [narrow]

use std::ops::Range;
use std::time::Duration;

use quayside_cluster::protocol::address::MachineId;
use quayside_simulator::{Passage, Script, Steal, Summary, Tenant, play};
use quayside_wire::FINAL_WITHIN;
use rayon::prelude::*;

type Weather = fn(u64) -> (u16, Vec<Steal>);

const WEATHERS: [(&str, Weather); 7] = [
    ("noisy neighbours", |_| (6, Steal::noisy_neighbours())),
    ("rented", |seed| (12, Steal::rented(12, 40, seed))),
    ("rented, stalls of 120 ms", |seed| (12, Steal::rented(12, 120, seed))),
    ("24 machines", |seed| (24, Steal::rented(24, 40, seed))),
    ("replicas, 60 ms", |_| {
        (6, vec![Steal { from: Tenant::AnyReplica, stall_ms: 60..62, gap_ms: 140..160 }])
    }),
    ("replicas, up to 600 ms", |_| (6, Steal::one_replica_at_a_time())),
    ("every machine half stolen", |_| {
        let steal = |id| Steal { from: Tenant::Machine(MachineId(id)), stall_ms: 1..40, gap_ms: 1..40 };
        (6, (0..6).map(steal).collect())
    }),
];

fn main() {
    let count = std::env::args().nth(1).map_or(8, |it| it.parse().expect("a number of shows"));
    let wanted = std::env::args().nth(2).unwrap_or_default();
    println!("Times are the median, the 99th percentile, the 99.9th and the worst, in ms.\n");
    println!(
        "| Weather | Ticks | Late | Sealed | Announced | Heard by all | Predicted | Provisional scenes in | Final scenes in | Answered | Refused in time | Elections | Messages a tick |"
    );
    for (name, weather) in WEATHERS.into_iter().filter(|(name, _)| name.contains(&wanted)) {
        let shows = shows(0..count, weather);
        let sum = |figure: fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        let passages = Vec::from_iter(shows.iter().flat_map(|show| &show.passages));
        let spread = |stage: fn(&Passage) -> Duration| spread_of(passages.iter().copied().map(stage));
        println!(
            "| {name} | {} | {} | {:?} | {:?} | {:?} | {:?} | {:?} | {:?} | {:?} | {} of {} | {} | {} |",
            passages.len(),
            passages.iter().filter(|it| it.heard > FINAL_WITHIN).count(),
            spread(|it| it.sealed),
            spread(|it| it.announced),
            spread(|it| it.heard),
            spread(|it| it.predicted),
            spread(|it| it.scenes[0]),
            spread(|it| it.scenes[1]),
            spread_of(shows.iter().flat_map(|show| show.answer_lags.0.iter().copied())),
            sum(|it| it.refused_in_time),
            sum(|it| it.accepted + it.refused_in_time),
            sum(|it| it.elections),
            sum(|it| it.messages) / sum(|it| it.ticks),
        );
    }
}

fn spread_of(times: impl Iterator<Item = Duration>) -> [u128; 4] {
    let mut times = Vec::from_iter(times.map(|it| it.as_millis()));
    times.sort_unstable();
    [500, 990, 999, 1000].map(|per_mille| times[(times.len() - 1) * per_mille / 1000])
}

fn shows(seeds: Range<u64>, weather: Weather) -> Vec<Summary> {
    let show = |seed| {
        let (machines, weather) = weather(seed);
        let script = Script::in_weather(machines, weather, seed);
        let script = if std::env::args().nth(3).is_some() { script.on_narrow_links() } else { script };
        play(&script).unwrap_or_else(|breach| panic!("{seed}: {breach}"))
    };
    seeds.into_par_iter().map(show).collect()
}
