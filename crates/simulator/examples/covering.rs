//! How soon players are sent final ticks while hosts take time from gates, and what covering for those costs.
//!
//!     cargo run --example covering [SHOWS] [WEATHER] [FIRST SEED]

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::GateId;
use quayside_simulator::{Costs, Script, Steal, Summary, Tenant, play};
use rayon::prelude::*;

/// The last figure is what a packet costs a gate, in µs. With eight players, 300 makes it a fifth busy.
type Weather = (&'static str, fn() -> Vec<Steal>, u64);

const WEATHERS: [Weather; 7] = [
    ("calm", Vec::new, 300),
    ("a full house", || short_stalls([0.52, 0.04, 0.1, 0.35, 0.06, 0.04]), 300),
    ("bad hosts", || bad_hosts([(0, 1..250), (3, 1..125)]), 300),
    ("stalling gates", || bad_hosts([(0, 1..3900), (3, 1..6000)]), 300),
    ("noisy neighbours", Steal::noisy_neighbours, 300),
    ("all lose a tenth", || Vec::from_iter((0..6).map(|id| losing(id, 5..120, 1..1100))), 300),
    ("no time to spare", || short_stalls([0.3, 0.1, 0.1, 0.3, 0.1, 0.1]), 1_300),
];

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

fn main() {
    let number = |nth, default| std::env::args().nth(nth).map_or(default, |it| it.parse().expect("a number"));
    let (count, first, wanted) = (number(1, 4), number(3, 0), std::env::args().nth(2).unwrap_or_default());
    println!(
        "| Weather | Late ticks | Final: p50, p99 | At the last player: p50, p99, worst | Own body shown, % | Sent twice, % | Packets to a player in a second | Heartbeats of a gate in a second | Sent on |"
    );
    for weather in WEATHERS.iter().filter(|it| it.0.contains(&wanted)) {
        let show = |seed| play(&script(weather, seed)).unwrap_or_else(|breach| panic!("{seed}: {breach}"));
        let shows: Vec<Summary> = (first..first + count).into_par_iter().map(show).collect();
        let sum = |figure: &dyn Fn(&Summary) -> u64| shows.iter().map(figure).sum::<u64>();
        let mean = |span: fn(&Summary) -> Duration| shows.iter().map(span).sum::<Duration>() / count as u32;
        let percent = |count: u64| 100.0 * count as f64 / sum(&|it| it.received.finals) as f64;
        let late = |Summary { received, .. }: &Summary| {
            let at_a_player = received.late.iter().map(|it| it.1);
            BTreeSet::from_iter(at_a_player.chain(received.heard_late.iter().map(|it| it.0))).len() as u64
        };
        println!(
            "| {} | {} | {}, {} | {}, {}, {} | {:.2} | {:.1} | {:.1} | {} | {} |",
            weather.0,
            sum(&late),
            mean(|it| it.received.finalities[0]).as_millis(),
            mean(|it| it.received.finalities[1]).as_millis(),
            mean(|it| it.received.ages[0]).as_millis(),
            mean(|it| it.received.ages[1]).as_millis(),
            shows.iter().map(|it| it.received.worst_age.as_millis()).max().unwrap_or(0),
            percent(sum(&|it| it.received.provisionals)),
            percent(sum(&|it| it.received.doubled)),
            0.3 * percent(sum(&|it| it.received.packets)),
            sum(&|it| it.gate_heartbeats) * 30 / 6 / sum(&|it| it.ticks),
            sum(&|it| it.sent_on),
        );
    }
}

fn script((_, steals, packet_us): &Weather, seed: u64) -> Script {
    let mut script =
        Script { weather: steals(), length: ms(16_000), ..Script::on_shared_machines([0.0; 6], seed) };
    (script.network.delay, script.network.jitter) = (ms(1), ms(1));
    let packet = Duration::from_micros(*packet_us);
    script.costs = Costs { packet, read: packet / 2, is_sliced: true, ..Costs::default() };
    script.habits.eager = true;
    script
}

fn losing(gate: u16, stall_ms: Range<u64>, gap_ms: Range<u64>) -> Steal {
    Steal { from: Tenant::Part(Address::Gate(GateId(gate))), stall_ms, gap_ms }
}

fn short_stalls(shares: [f64; 6]) -> Vec<Steal> {
    (0..).zip(shares).flat_map(|(id, share)| Steal::at_a_full_house(GateId(id), share)).collect()
}

/// Every gate loses 9% in short stalls, and these have long ones too, with such gaps.
fn bad_hosts(bad: [(u16, Range<u64>); 2]) -> Vec<Steal> {
    let long = bad.into_iter().map(|(id, gap_ms)| losing(id, 5..120, gap_ms));
    (0..6).map(|id| losing(id, 1..15, 1..160)).chain(long).collect()
}
