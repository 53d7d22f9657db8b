//! What gates on bad hosts cost their players, and how many are sent elsewhere.
//!
//!     cargo run --profile hunt --example slow_gates [SHOWS] [WEATHER]

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::GateId;
use quayside_simulator::{Script, Steal, Summary, Tenant, play};
use rayon::prelude::*;

/// So many of six gates stall for so long, with such gaps. The last figure is what each hop between parts takes. All are in ms.
type Weather = (&'static str, u16, Range<u64>, Range<u64>, u64);

const WEATHERS: [Weather; 5] = [
    ("two lose half", 2, 5..120, 1..125, 1),
    ("two lose half, slow hops", 2, 5..120, 1..125, 7),
    ("four lose a third", 4, 5..120, 1..250, 1),
    ("all lose a tenth", 6, 5..120, 1..1100, 1),
    ("all lose a tenth, slow hops", 6, 5..120, 1..1100, 7),
];

fn main() {
    let count = std::env::args().nth(1).map_or(8, |it| it.parse().expect("a number of shows"));
    let wanted = std::env::args().nth(2).unwrap_or_default();
    println!(
        "| Weather | Late ticks | Of those, after the first 5 s | Late at a player | Refused in time | Sent on | Left on bad hosts | Messages a tick |"
    );
    for weather @ (name, bad, ..) in WEATHERS.iter().filter(|it| it.0.contains(&wanted)) {
        let show = |seed| play(&script(seed, weather)).unwrap_or_else(|breach| panic!("{seed}: {breach}"));
        let shows: Vec<Summary> = (0..count).into_par_iter().map(show).collect();
        let sum = |figure: &dyn Fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        let at_a_player = |show: &Summary| BTreeSet::from_iter(show.received.late.iter().map(|it| it.1));
        let late =
            |show: &Summary| &at_a_player(show) | &show.received.heard_late.iter().map(|it| it.0).collect();
        let later = |show: &Summary| late(show).range(show.passages[150].tick..).count() as u64;
        println!(
            "| {name} | {} of {} | {} | {} | {} of {} | {} | {} | {} |",
            sum(&|it| late(it).len() as u64),
            sum(&|it| it.passages.len() as u64),
            sum(&later),
            sum(&|it| at_a_player(it).len() as u64),
            sum(&|it| it.refused_in_time),
            sum(&|it| it.accepted + it.refused_in_time),
            sum(&|it| it.sent_on),
            sum(&|it| it.players_at.values().take((*bad).into()).map(|&count| u64::from(count)).sum()),
            sum(&|it| it.messages) / sum(&|it| it.ticks),
        );
    }
}

fn script(seed: u64, (_, bad, stall_ms, gap_ms, hop_ms): &Weather) -> Script {
    let ms = Duration::from_millis;
    let steal = |id| Steal {
        from: Tenant::Part(Address::Gate(GateId(id))),
        stall_ms: stall_ms.clone(),
        gap_ms: gap_ms.clone(),
    };
    let mut script =
        Script { players: 48, nodes: 6, ..Script::in_weather(6, (0..*bad).map(steal).collect(), seed) };
    (script.sizing.largest_lot, script.network.delay) = (60, ms(*hop_ms));
    script.habits.line = Some((ms(15)..ms(300), ms(15), 0.005));
    script
}
