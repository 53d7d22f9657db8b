use quayside_wire::{Seat, Up};
use quayside_world::BodyId;

use super::crowd::Crowd;
use super::inputs::input;
use super::rig::{Rig, ms};
use crate::{Carrier, ConnectionId};

const PLAYERS: u32 = 200;
const TO_A_CONNECTION: u32 = 10;

/// Everyone comes in over new connections, acts and asks through a stall of the gate, and is cut off.
fn play_a_set(rig: &mut Rig, set: u32, random: &mut fastrand::Rng) {
    let place = |player| (set * PLAYERS + player / TO_A_CONNECTION, Seat((player % TO_A_CONNECTION) as u16));
    let connections = || (0..PLAYERS).map(|player| ConnectionId(place(player).0.into()));
    connections().for_each(|connection| rig.gate.frontends[0].opened(rig.now, connection, Carrier::Stream));
    (0..PLAYERS).for_each(|player| rig.hello(place(player).0, place(player).1, 1, player));
    rig.run(ms(500));
    assert_eq!(rig.gate.players(), PLAYERS as usize);
    for turn in 0..20 {
        for player in 0..PLAYERS {
            let (connection, seat) = place(player);
            rig.say(connection, seat, input(player, set * 20 + turn + 1, rig.tick()));
            if random.u8(..20) == 0 {
                rig.say(connection, seat, Up::AskExact { tick: rig.tick() - 20, body: BodyId(player) });
            }
        }
        if turn == 10 {
            rig.now = rig.now + ms(random.u64(..400));
        }
        rig.run(ms(100));
    }
    connections().for_each(|connection| rig.gate.frontends[0].closed(connection));
    while rig.gate.frontends[0].poll_recount().is_some() {}
    rig.run(ms(500));
    (rig.answered, rig.events, rig.closes) = Default::default();
}

#[test]
fn a_gate_holds_no_more_after_many_crowds_have_come_and_gone_than_after_a_few() {
    let mut rig = Rig::new(Crowd::scattered(1, 0, &[(600, [2.0, 2.0, 20.0, 20.0])]), 3);
    rig.keep_packets = false;
    let mut random = fastrand::Rng::with_seed(1);
    let mut growth = |sets: std::ops::Range<u32>| {
        allocation_counter::measure(|| sets.for_each(|set| play_a_set(&mut rig, set, &mut random)))
            .bytes_current
    };
    // Buffers and tables grow to the most that they have had to hold, ever more seldom.
    let (early, late) = (growth(0..50), growth(50..100));
    assert!(early > 500_000, "the count misses the gate");
    assert!(late < 32_000, "{late} bytes more after 10,000 joins, 200,000 inputs and over 4,500 ticks");
}
