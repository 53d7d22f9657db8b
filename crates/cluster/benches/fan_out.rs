//! What a gate's logic costs for each frame, at a full house: `cargo bench --bench fan_out`.
//!
//! It counts everything but the network: taking in scenes, indexing the crowd, choosing and writing frames,
//! and each player's ten inputs a second with their repeats and answers. The figure is that of the best
//! half second, so that other work on the machine does not count.

#[path = "../src/gate/tests/crowd.rs"]
mod crowd;
#[path = "../src/gate/tests/rig.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod rig;

use std::time::Duration;

use quayside_cluster::gate::{Carrier, ConnectionId};
use quayside_wire::{Holdings, Receipt, Seat, Stamped, Up, Watch};
use quayside_world::{BodyId, InputNumber, Intent};

use crate::crowd::Crowd;
use crate::rig::{Rig, ms};

const PER_CONNECTION: u32 = 500;

fn main() {
    let (pit, plaza) = ([70.0, 10.0, 130.0, 70.0], [2.0, 75.0, 198.0, 158.0]);
    let full_house = Crowd::scattered(1, 1, &[(20_000, pit), (20_000, plaza)]);
    let parade = Crowd::scattered(1, 1, &[(20_000, pit), (20_000, [2.0, 2.0, 5000.0, 200.0])]);

    println!("crowd                 players   us a frame   bytes a frame   scenes, MB/s   owners, us a tick");
    let only = std::env::args().nth(1).and_then(|players| players.parse::<u32>().ok());
    for (name, crowd, players) in [
        ("full house", &full_house, 400),
        ("full house", &full_house, 1000),
        ("full house", &full_house, 2000),
        ("full house", &full_house, 5000),
        ("full house", &full_house, 10_000),
        ("5 km parade", &parade, 5000),
    ] {
        if only.is_none_or(|only| only == players && name == "full house") {
            measure(name, crowd.clone(), players);
        }
    }
}

fn measure(name: &str, crowd: Crowd, players: u32) {
    let mut rig = Rig::new(crowd, 48);
    rig.keep_packets = false;
    for player in 1..=players {
        if player % PER_CONNECTION == 1 {
            rig.gate.frontends[0].opened(rig.now, ConnectionId(line(player).into()), Carrier::Stream);
            rig.run(ms(100));
        }
        rig.hello(line(player), Seat(player as u16), 1, player);
    }
    rig.run(ms(2500));
    assert_eq!(rig.gate.players(), players as usize);

    let mut best = [Duration::MAX; 2];
    rig.bytes = [0; 2];
    for half_second in 0..8 {
        rig.spent = Default::default();
        (0..500).for_each(|milli| play(&mut rig, players, half_second * 500 + milli));
        best = [0, 1].map(|part| best[part].min(rig.spent[part]));
    }
    let frames = f64::from(players) * 15.0;
    let [gate, owners] = best.map(|spent| spent.as_secs_f64() * 1e6);
    let (frame, scenes) = (rig.bytes[0] as f64 / frames / 8.0, rig.bytes[1] as f64 / 4e6);
    println!(
        "{name:<21} {players:>7} {:>12.2} {frame:>15.0} {scenes:>14.1} {:>22.0}",
        gate / frames,
        owners / 15.0
    );
}

fn line(player: u32) -> u32 {
    (player - 1) / PER_CONNECTION
}

/// Each player sends an input every 100 ms, and repeats the one before. Every second one has a receipt for the whole crowd.
fn play(rig: &mut Rig, players: u32, milli: u32) {
    let (number, tick) = (2 + milli / 100, rig.tick() - 2);
    let mut packets = vec![Vec::new(); line(players) as usize + 1];
    for player in (1 + milli % 100..=players).step_by(100) {
        let inputs =
            [number - 1, number].map(|n| Stamped { number: InputNumber(n), tick, intent: Intent::default() });
        Up::encode_inputs(
            Seat(player as u16),
            BodyId(player),
            inputs.into_iter(),
            &mut packets[line(player) as usize],
        );
        if number % 2 == 0 {
            let receipt = Some(Receipt {
                serial: (milli * 3 / 100).saturating_sub(6) as u16,
                waited_ms: 0,
                heard: u64::MAX,
            });
            let holdings = Some(Holdings::of(tick - 12, (tick - 41).through(tick - 12)));
            let watch = Watch {
                attempt: 1,
                budget_kbit: 300,
                wants_crowd: true,
                knows: quayside_wire::Knows::ALL,
                camera: None,
                receipt,
                holdings,
            };
            Up::Watch(watch).encode(Seat(player as u16), &mut packets[line(player) as usize]);
        }
    }
    (0..).zip(packets).for_each(|(line, packet)| rig.say_bytes(line, &packet));
    let end = rig.now.0 / 1000 * 1000 + 1000;
    rig.run(Duration::from_micros(end - rig.now.0));
}
