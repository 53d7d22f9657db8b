//! What a gate's logic costs for each frame, at a full house: `cargo bench --bench fan_out`.
//!
//! It counts everything but the network: taking in scenes, indexing the crowd, choosing and writing frames,
//! and each player's ten inputs a second with their repeats and answers. Figures are CPU time, by stage.
//! The checksum is of a second of packets: a change that is only for speed must leave it as it was.

#[path = "../src/tests/crowd.rs"]
mod crowd;
#[path = "../src/tests/rig.rs"]
#[expect(dead_code, reason = "the tests use the rest")]
mod rig;

use std::rc::Rc;
use std::time::Duration;

use quayside_gate::{Carrier, ConnectionId};
use quayside_wire::{FrameReceipt, Held, Holdings, Receipt, Seat, Stamped, Up, Watch};
use quayside_world::{Body, BodyId, Input, InputNumber, Intent, act_all, units};
use rustix::time::{ClockId, clock_gettime};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::crowd::Crowd;
use crate::rig::{Rig, ms};

/// A busy frontend looks for packets about so often.
const READ_EVERY_MS: u32 = 5;
/// The first second of play is not timed.
const TIMED_UNTIL_MS: u32 = 4000;

fn main() {
    let (pit, plaza) = ([70.0, 10.0, 130.0, 70.0], [2.0, 75.0, 198.0, 158.0]);
    let full_house = lively(Crowd::scattered(1, 1, &[(20_000, pit), (20_000, plaza)]));
    let quarter = lively(Crowd::scattered(1, 1, &[(5_000, [85.0, 10.0, 115.0, 40.0]), (5_000, plaza)]));
    let with_poses =
        lively(Crowd { performers: 4, ..Crowd::scattered(1, 1, &[(20_000, pit), (20_000, plaza)]) });
    let parade = lively(Crowd::scattered(1, 1, &[(20_000, pit), (20_000, [2.0, 2.0, 5000.0, 200.0])]));

    println!("                    us a player-second     us a tick");
    println!("crowd        players   frames   inputs  backend   owners bytes a frame scenes, MB/s  checksum");
    let only = std::env::args().nth(1).and_then(|players| players.parse::<u32>().ok());
    for (name, crowd, players) in [
        ("a quarter", &quarter, 2000),
        ("full house", &full_house, 400),
        ("full house", &full_house, 1000),
        ("with poses", &with_poses, 1000),
        ("full house", &full_house, 2000),
        ("full house", &full_house, 5000),
        ("full house", &full_house, 10_000),
        ("5 km parade", &parade, 5000),
    ] {
        if only.is_none_or(|only| only == players && name != "5 km parade") {
            measure(name, crowd.clone(), players);
        }
    }
}

fn measure(name: &str, crowd: Crowd, players: u32) {
    let mut rig = Rig::new(crowd, 48);
    (rig.keep_packets, rig.dancers) = (false, 1..1 + rig.crowd.performers);
    for player in 1..=players {
        if player % 500 == 1 {
            rig.run(ms(100));
        }
        rig.gate.frontends[0].opened(rig.now, ConnectionId(player.into()), Carrier::Datagrams);
        rig.hello(player, Seat(0), 1, player);
    }
    rig.run(ms(2500));
    assert_eq!(rig.gate.players(), players as usize);

    (0..1000).for_each(|milli| play(&mut rig, players, milli));
    rig.bytes = [0; 2];
    rig.cpu_clock = Some(cpu_time);
    (1000..TIMED_UNTIL_MS).for_each(|milli| play(&mut rig, players, milli));
    let (spent, bytes, seconds) = (rig.spent, rig.bytes, f64::from(TIMED_UNTIL_MS - 1000) / 1e3);

    rig.keep_packets = true;
    let mut checksum = 0;
    for milli in TIMED_UNTIL_MS..TIMED_UNTIL_MS + 1000 {
        play(&mut rig, players, milli);
        checksum = rig.packets.drain(..).fold(checksum, |sum, (.., packet)| xxh3_64_with_seed(&packet, sum));
    }

    let [frames, inputs, backend, owners] =
        [spent.frames, spent.inputs, spent.backend, spent.owners].map(|it| it.as_secs_f64() * 1e6 / seconds);
    let players = f64::from(players);
    println!(
        "{name:<12} {players:>7} {:>8.1} {:>8.1} {:>8.0} {:>8.0} {:>13.0} {:>12.1}  {checksum:016x}",
        frames / players,
        inputs / players,
        backend / 30.0,
        owners / 30.0,
        bytes[0] as f64 / (players * seconds * 30.0),
        bytes[1] as f64 / seconds / 1e6,
    );
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

/// The same crowd, but all are grown, half of them jump, and a third keep turning.
fn lively(plain: Crowd) -> Crowd {
    let mut crowd = plain.clone();
    crowd.motion = Some(Rc::new(move |tick| {
        let (mut bodies, mut inputs, tick) = (plain.at(tick), Vec::new(), tick.0 as u32);
        for body in &mut bodies {
            let (id, beat) = (body.id.0, (tick + body.id.0 % 5) % 14);
            let elevation = (id % 2 * beat * (14 - beat)) as i32 * units(0.006);
            *body = Body::grown(body.id, body.place()).at_elevation(elevation).in_role(body.role());
            let intent = Intent { facing: (id + u32::from(id % 3 == 0) * tick) as u8, ..Intent::default() };
            inputs.push(Input { body: body.id, number: InputNumber(1 + (tick + id % 3) / 3), intent });
        }
        act_all(&mut bodies, &inputs);
        bodies
    }));
    crowd
}

/// Each player sends an input every 100 ms, repeats the one before, and confirms frames. Every second one has a receipt for the whole crowd.
fn play(rig: &mut Rig, players: u32, milli: u32) {
    let (number, tick) = (2 + milli / 100, rig.tick() - 2);
    let (mut packets, first) = (Vec::new(), 1 + milli % 100 / READ_EVERY_MS);
    let senders = (first..=players).step_by((100 / READ_EVERY_MS) as usize);
    for player in senders.filter(|_| milli.is_multiple_of(READ_EVERY_MS)) {
        let mut packet = Vec::new();
        let inputs =
            [number - 1, number].map(|n| Stamped { number: InputNumber(n), tick, intent: Intent::default() });
        Up::encode_inputs(Seat(0), BodyId(player), inputs.into_iter(), &mut packet);
        let newest = (tick - 2).0 as u32;
        Up::FramesHeard(FrameReceipt { attempt: 1, newest, own: !0, farther: !0 })
            .encode(Seat(0), &mut packet);
        if number % 2 == 0 {
            let receipt = Some(Receipt {
                serial: (milli * 3 / 100).saturating_sub(6) as u16,
                waited_ms: 0,
                came_ms: milli as u16,
                bunched_ms: 0,
                heard: u64::MAX,
            });
            let holdings = Some(Holdings::of(tick - 12, (tick - 41).through(tick - 12).map(Held::in_full)));
            let watch =
                Watch { attempt: 1, budget_kbit: 300, wants_crowd: true, camera: None, receipt, holdings };
            Up::Watch(watch).encode(Seat(0), &mut packet);
        }
        packets.push((player, packet));
    }
    if !packets.is_empty() {
        rig.say_together(packets.iter().map(|(player, packet)| (*player, &packet[..])));
    }
    let end = rig.now.0 / 1000 * 1000 + 1000;
    rig.run(Duration::from_micros(end - rig.now.0));
}
