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

/// The first so many of six gates are the bad ones.
type Weather = (&'static str, u16, fn(u64) -> Script);

const WEATHERS: [Weather; 9] = [
    ("two lose half", 2, |seed| long_stalls(seed, 2, 1..125, 1)),
    ("two lose half, slow hops", 2, |seed| long_stalls(seed, 2, 1..125, 7)),
    ("four lose a third", 4, |seed| long_stalls(seed, 4, 1..250, 1)),
    ("all lose a tenth", 6, |seed| long_stalls(seed, 6, 1..1100, 1)),
    ("all lose a tenth, slow hops", 6, |seed| long_stalls(seed, 6, 1..1100, 7)),
    ("short stalls", 2, |seed| Script::on_shared_machines([0.5, 0.3, 0.2, 0.1, 0.05, 0.02], seed)),
    ("a peak, within 80 ms", 0, |seed| peak(seed, 15..80)),
    ("a peak, from 80 to 160 ms", 0, |seed| peak(seed, 80..160)),
    ("a peak, from 160 to 300 ms", 0, |seed| peak(seed, 160..300)),
];

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn main() {
    let count = std::env::args().nth(1).map_or(8, |it| it.parse().expect("a number of shows"));
    let wanted = std::env::args().nth(2).unwrap_or_default();
    println!(
        "| Weather | Late ticks | Of those, after the first 5 s | Late at a player | Refused in time | Sent on | Left on bad hosts | Sent twice, % | Heartbeats of a gate in a second | Own body shown, % | Packets of a player in a second: to a partner, and from it |"
    );
    for (name, bad, script) in WEATHERS.iter().filter(|it| it.0.contains(&wanted)) {
        let show = |seed| play(&script(seed)).unwrap_or_else(|breach| panic!("{seed}: {breach}"));
        let shows: Vec<Summary> = (0..count).into_par_iter().map(show).collect();
        let sum = |figure: &dyn Fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        let percent = |count: u64| 100.0 * count as f64 / sum(&|it| it.received.finals) as f64;
        let at_a_player = |show: &Summary| BTreeSet::from_iter(show.received.late.iter().map(|it| it.1));
        let late =
            |show: &Summary| &at_a_player(show) | &show.received.heard_late.iter().map(|it| it.0).collect();
        let later = |show: &Summary| late(show).range(show.passages[150].tick..).count() as u64;
        println!(
            "| {name} | {} of {} | {} | {} | {} of {} | {} | {} | {:.2} | {} | {:.2} | {:.1}, {:.1} |",
            sum(&|it| late(it).len() as u64),
            sum(&|it| it.passages.len() as u64),
            sum(&later),
            sum(&|it| at_a_player(it).len() as u64),
            sum(&|it| it.refused_in_time),
            sum(&|it| it.accepted + it.refused_in_time),
            sum(&|it| it.sent_on),
            sum(&|it| it.players_at.values().take((*bad).into()).map(|&count| u64::from(count)).sum()),
            percent(sum(&|it| it.received.doubled)),
            sum(&|it| it.gate_heartbeats) * 30 / 6 / sum(&|it| it.ticks),
            percent(sum(&|it| it.received.provisionals)),
            0.3 * percent(sum(&|it| it.second_packets[0])),
            0.3 * percent(sum(&|it| it.second_packets[1])),
        );
    }
}

/// So many gates stall for 5 to 120 ms, with such gaps. The last figure is what each hop between parts takes.
fn long_stalls(seed: u64, bad: u16, gap_ms: Range<u64>, hop_ms: u64) -> Script {
    let steal = |id| Steal {
        from: Tenant::Part(Address::Gate(GateId(id))),
        stall_ms: 5..120,
        gap_ms: gap_ms.clone(),
    };
    let mut script =
        Script { players: 48, nodes: 6, ..Script::in_weather(6, (0..bad).map(steal).collect(), seed) };
    (script.sizing.largest_lot, script.network.delay) = (60, ms(hop_ms));
    script.habits.line = Some((ms(15)..ms(300), ms(15), 0.005));
    script
}

/// Players who act in every tick, from so far away.
fn peak(seed: u64, delay_ms: Range<u64>) -> Script {
    let mut script =
        Script { players: 18, ..Script::on_shared_machines([0.3, 0.3, 0.2, 0.1, 0.05, 0.02], seed) };
    script.habits.line = Some((ms(delay_ms.start)..ms(delay_ms.end), ms(15), 0.005));
    script.habits.eager = true;
    script
}
