//! How soon a partner steps in, for whom, and with what.

use std::collections::BTreeSet;

use quayside_cluster::protocol::address::GateId;
use quayside_cluster::protocol::message::{GateHeartbeat, Partners};
use quayside_wire::{PartnerState, Roles, TICK, Tier};
use quayside_world::Tick;

use super::ceiling::{Pair, oldest_final};
use super::rig::{SCHEDULE, ms};
use crate::Out;
use crate::peers::{Own, Peers};
use crate::players::Partnership;
use crate::spare::Spare;
use crate::twin::{Budget, Steps, Twin};

/// The first of the players has the full budget, and the last the lowest.
const FULL: u32 = 1;
const LOWEST: u32 = 4;

/// The players' own gate hears of one tick in ten 12 ms after their partner, which is so busy.
fn a_little_late(partners_busy_percent: u8) -> Pair {
    let mut pair = Pair::new();
    pair.gates[1].gate.frontends[0].note_busy(partners_busy_percent);
    pair.gates[0].announce_after = |tick| ms(if tick.0.is_multiple_of(10) { 332 } else { 320 });
    pair.run(ms(2_000));
    pair
}

#[test]
fn a_tick_that_a_gate_is_a_little_late_for_comes_from_the_partner_to_those_who_have_room() {
    let pair = a_little_late(30);
    let covered = pair.finals(1, FULL);
    assert!(covered.len() >= 5 && covered.iter().all(|tick| tick.0.is_multiple_of(10)), "{covered:?}");
    assert!(oldest_final(&pair) <= ms(325), "{:?}", oldest_final(&pair));
    assert_eq!(pair.finals(1, LOWEST), BTreeSet::new());
}

#[test]
fn a_partner_with_little_time_to_spare_covers_only_for_a_stall() {
    let mut pair = a_little_late(80);
    assert_eq!(pair.finals(1, FULL), BTreeSet::new());
    pair.gates[0].starved_until = pair.now() + ms(200);
    pair.run(ms(500));
    let covered = pair.gates[1].scenes(FULL).filter(|(_, scene)| scene.is_final());
    let ages = Vec::from_iter(covered.map(|(at, scene)| at.since(SCHEDULE.start_of(scene.tick)).as_millis()));
    assert_eq!(ages, [370; 4]);
}

#[test]
fn a_gate_that_is_always_a_little_later_than_its_partner_is_not_covered() {
    let mut pair = Pair::new();
    pair.gates[0].announce_after = |_| ms(328);
    pair.run(ms(1_000));
    pair.gates[1].packets.clear();
    pair.run(ms(2_000));
    assert_eq!(pair.finals(1, FULL), BTreeSet::new());
}

/// Of each gate: the ticks in which it has shown a player their own provisional state, while the first stalls for 200 ms.
fn shown_in_a_stall(mut pair: Pair) -> [BTreeSet<Tick>; 2] {
    pair.run(ms(500));
    pair.gates[0].starved_until = pair.now() + ms(200);
    pair.run(ms(700));
    pair.gates.each_ref().map(|rig| {
        let own = rig.scenes(FULL).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. }));
        own.filter(|(at, it)| *at <= SCHEDULE.start_of(it.tick) + ms(100)).map(|it| it.1.tick).collect()
    })
}

#[test]
fn a_player_is_shown_provisional_state_in_every_tick_of_their_gates_stall() {
    let [own, partners] = shown_in_a_stall(Pair::new());
    assert!(own.len() <= 33, "the gate hardly stalled");
    super::frames::assert_consecutive(&Vec::from_iter(&own | &partners), 35);
}

/// It could not say which input the scene has had.
#[test]
fn a_partner_that_has_had_none_of_a_players_inputs_shows_them_no_provisional_state() {
    assert_eq!(shown_in_a_stall(Pair::with_copies(1))[1], BTreeSet::new());
}

#[test]
fn a_final_tick_that_comes_a_tick_later_than_usual_waits_for_no_round_if_there_is_time() {
    let oldest = |busy_percent| {
        let mut pair = Pair::new();
        pair.gates[0].gate.frontends[0].note_busy(busy_percent);
        for rig in &mut pair.gates {
            rig.announce_after = |tick| ms([372, 340, 320][(tick.0 % 15).min(2) as usize]);
            rig.predict_after = |_| ms(12);
        }
        pair.run(ms(2_000));
        let finals = pair.gates[0].scenes(FULL).filter(|(_, scene)| scene.is_final());
        finals.map(|(at, scene)| at.since(SCHEDULE.start_of(scene.tick))).max().unwrap()
    };
    assert!(oldest(30) <= ms(373) && oldest(80) > ms(377), "{:?}", [30, 80].map(oldest));
}

/// It may only be cut off from this gate, and be covering for it.
#[test]
fn a_gate_leaves_room_for_a_silent_partner_until_the_player_has_reached_the_next() {
    let (mut peers, mut now) = (Peers::default(), SCHEDULE.starts);
    peers.set_regulars(now, Partners { gates: vec![GateId(1), GateId(2)], ..Partners::default() });
    let mut hear_from = |now, gate| {
        let heartbeat = GateHeartbeat { address: Some("partner:1".into()), ..GateHeartbeat::default() };
        peers.hear_heartbeat(now, GateId(gate), heartbeat);
        let (spare, sent, offered, foremost, overloaded, lag, address) = Default::default();
        let own = Own { spare, sent, offered, foremost, overloaded, lag, address };
        peers.wake(now, SCHEDULE, own, &mut Out::default()).unwrap()
    };
    let roles = |serial, partner| Roles { serial, partner, ..Roles::default() };
    let (mut partnership, table) = (Partnership::default(), hear_from(now, 1));
    partnership.name(table.get(GateId(1)), &table);
    partnership.hear(roles(1, PartnerState::Ready), Tick::OPENING);

    now = now + ms(1_300);
    let table = hear_from(now, 2);
    partnership.name(table.get(GateId(2)), &table);
    let is_alone = [PartnerState::Dialling, PartnerState::Ready].map(|state| {
        partnership.hear(roles(2, state), Tick::OPENING);
        partnership.alone_until(now, Budget::Ample, &table) > now
    });
    assert_eq!(is_alone, [false, true]);
}

/// The partner's backend undertakes to send them, and its frontend never runs.
#[test]
fn a_gate_that_hears_of_a_tick_too_late_does_not_leave_it_to_the_partner() {
    let mut pair = Pair::new();
    pair.gates[1].starved_until = pair.now() + ms(2_000);
    pair.gates[0].announce_after = |tick| ms([410, 380, 350, 320][(tick.0 % 10).min(3) as usize]);
    pair.run(ms(1_500));
    super::frames::assert_consecutive(&Vec::from_iter(pair.finals(0, FULL)), 40);
    assert!(oldest_final(&pair) <= ms(425), "{:?}", oldest_final(&pair));
}

#[test]
fn a_partner_that_takes_on_several_ticks_at_once_is_left_room_for_each() {
    let (heard, mut twin) = (SCHEDULE.start_of(SCHEDULE.tick + 3) + ms(320), Twin::default());
    let ours = SCHEDULE.tick.through(SCHEDULE.tick + 3).map(|tick| Steps { tick, heard, offered: None });
    let word = GateHeartbeat { sent: SCHEDULE.tick - 1, ..GateHeartbeat::default() };
    twin.wake(heard + ms(25), SCHEDULE, &word, &ours.collect(), Spare::Enough);
    assert!(twin.covers[Budget::Ample as usize].until >= heard + ms(25) + 4 * TICK);
}
