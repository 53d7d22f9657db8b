//! A final scene is whole or is not sent, and its tick still reaches the player.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use quayside_cluster::protocol::address::{DirectorId, GateId, NodeId};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Lane, Movers, Relief};
use quayside_cluster::{Address, Message};
use quayside_wire::{Missed, NEAREST, Seat, Tier, Up};
use quayside_world::{BodyId, Tick};

use super::crowd::Crowd;
use super::frames::{assert_consecutive, final_ticks};
use super::rig::{Rig, SCHEDULE, ms};
use super::small_venue;
use crate::ConnectionId;

/// Two lots, side by side, and a player of the western one who stands at the cut.
fn at_the_cut() -> (Rig, u32) {
    let crowd = Crowd::scattered(1, 1, &[(400, [2.0, 2.0, 20.0, 20.0])]);
    let west = (0..crowd.homes.len()).filter(|&nth| crowd.lot_of(nth, 2) == 0);
    let player = west.map(|nth| crowd.homes[nth]).max_by_key(|(_, home)| home.x).unwrap().0.0;
    let mut rig = Rig::new(crowd, 2);
    rig.admit([player]);
    rig.packets.clear();
    (rig, player)
}

/// One lot's final scene of one tick reaches the gate only after so many ms. Returns that tick.
fn hold_up_a_scene(rig: &mut Rig, lot: u16, for_ms: u64) -> Tick {
    let tick = rig.tick() - 5;
    let held = Rc::new(RefCell::new(Vec::new()));
    let hold = held.clone();
    rig.lose = Box::new(move |from, message| {
        let is_it = matches!(message, Message::Scene(it) if (it.lot, it.lane) == (LotId(lot), Lane::Final) && it.tick >= tick);
        hold.borrow_mut().extend(is_it.then(|| (from, message.clone())));
        is_it
    });
    let until = SCHEDULE.start_of(tick) + ms(320 + for_ms);
    rig.run(until.since(rig.now));
    rig.lose = Box::new(|_, _| false);
    held.take().into_iter().for_each(|(from, message)| rig.tell(from, message));
    rig.run(ms(200));
    tick
}

fn copies(rig: &Rig, player: u32, tick: Tick) -> Vec<BTreeSet<BodyId>> {
    let scenes = rig.scenes(player).map(|(_, scene)| scene).filter(|it| it.is_final() && it.tick == tick);
    scenes.map(|scene| scene.views().map(|view| view.body).collect()).collect()
}

/// A scene with others in their place would have the tick's digest and 31 bodies, so no client could tell.
#[test]
fn a_final_scene_holds_the_true_nearest_and_comes_unasked_though_a_lots_scene_is_late() {
    let shown = |lot, late_ms| {
        let (mut rig, player) = at_the_cut();
        let tick = hold_up_a_scene(&mut rig, lot, late_ms);
        copies(&rig, player, tick)
    };
    let truth = shown(0, 0);
    assert_eq!(truth[0].len(), 1 + NEAREST);
    for (lot, late_ms) in [(1, 40), (1, 80), (1, 200), (0, 80), (0, 200)] {
        assert_eq!(shown(lot, late_ms), truth, "lot {lot}, {late_ms} ms late");
    }
}

#[test]
fn a_gate_fetches_what_it_lacked_of_a_tick_once_it_can_and_sends_it_to_one_who_asks() {
    let lose_scenes: fn(&Message) -> bool =
        |message| matches!(message, Message::Scene(it) if (it.lot, it.lane) == (LotId(1), Lane::Final));
    for is_lost in [lose_scenes, |message| matches!(message, Message::Announcement(_))] {
        let (mut rig, player) = at_the_cut();
        rig.run(ms(100));
        rig.lose = Box::new(move |_, message| is_lost(message));
        rig.run(ms(800));
        rig.lose = Box::new(|_, _| false);
        for _ in 0..5 {
            rig.run(ms(250));
            let had = final_ticks(&rig, player);
            let mut missed = Missed::of(had[0], 0);
            had.into_iter().for_each(|tick| missed.receive(tick));
            rig.say(player, Seat(0), Up::Missed(missed));
        }
        assert_consecutive(&Vec::from_iter(BTreeSet::from_iter(final_ticks(&rig, player))), 60);
    }
}

/// `Move` is sent once. It may be lost, and a newcomer who is still setting their clock ignores it.
#[test]
fn a_player_who_was_asked_to_move_and_has_not_is_sent_the_ticks_that_they_ask_for() {
    let mut rig = small_venue();
    rig.admit([1]);
    let relief = Relief { gate: GateId(1), address: "there:1".into(), who: Movers::Some(1) };
    rig.tell(Address::Director(DirectorId(0)), relief.into());
    let newest = rig.tick() - 20;
    rig.packets.clear();
    rig.say(1, Seat(0), Up::Missed(Missed::of(newest, 0b11111)));
    rig.run(ms(2500));
    assert_eq!(final_ticks(&rig, 1).into_iter().filter(|&tick| tick < newest).count(), 5);
}

#[test]
fn a_final_tick_that_comes_late_does_not_wait_for_a_lots_provisional_scene() {
    let (mut rig, player) = at_the_cut();
    rig.announce_after = |_| ms(395);
    rig.predict_after = |tick| ms(if tick.0 % 5 == 0 { 48 } else { 15 });
    rig.run(ms(500));
    rig.packets.clear();
    rig.run(ms(2000));

    assert_consecutive(&final_ticks(&rig, player), 55);
    let finals = rig.scenes(player).filter(|(_, scene)| scene.is_final());
    let oldest = finals.map(|(sent, scene)| sent.since(SCHEDULE.start_of(scene.tick))).max().unwrap();
    assert!((ms(420)..ms(425)).contains(&oldest), "{oldest:?}");
}

#[test]
fn a_final_tick_waits_half_a_tick_at_most_wherever_in_the_tick_it_comes_and_costs_no_packet() {
    type After = fn(Tick) -> std::time::Duration;
    let phases: [(After, u64); 5] =
        [(|_| ms(316), 316), (|_| ms(323), 323), (|_| ms(329), 329), (|_| ms(335), 335), (|_| ms(340), 340)];
    for (announce_after, announced_ms) in phases {
        let (mut rig, player) = at_the_cut();
        rig.announce_after = announce_after;
        rig.run(ms(1500));
        rig.packets.clear();
        rig.run(ms(2000));

        let scenes = |is_final| rig.scenes(player).filter(move |(_, scene)| scene.is_final() == is_final);
        let oldest = |is_final| scenes(is_final).map(|(at, it)| at.since(SCHEDULE.start_of(it.tick))).max();
        assert!(oldest(true) <= Some(ms(announced_ms + 17)), "{announced_ms}: {:?}", oldest(true));
        assert!(oldest(false) <= Some(ms(20 + 17)), "{announced_ms}: {:?}", oldest(false));
        assert_consecutive(&final_ticks(&rig, player), 59);
        assert_consecutive(&Vec::from_iter(BTreeSet::from_iter(scenes(false).map(|it| it.1.tick))), 59);
        assert!(rig.packets.len() <= 61, "{}", rig.packets.len());
    }
}

/// The path loses every longer datagram for so long, and the player asks for what they lack. Gives how many of the first 300 ticks never come.
fn lost_on_a_path_of(mtu: usize, seconds: usize) -> usize {
    const HEADERS: usize = 60;
    let crowd = Crowd { performers: 16, ..Crowd::scattered(1, 1, &[(3_000, [2.0, 2.0, 60.0, 60.0])]) };
    let (mut rig, player) = (Rig::new(crowd, 2), 100);
    rig.admit([player]);
    rig.run(ms(1000));
    let last = final_ticks(&rig, player).into_iter().max().unwrap();
    let (mut missed, mut lost) = (Missed::of(last, 0), BTreeSet::from_iter((1..=300).map(|nth| last + nth)));
    for tenth in 0..200 {
        rig.packets.clear();
        rig.say(player, Seat(0), Up::Missed(missed));
        rig.run(ms(100));
        rig.packets.retain(|(.., packet)| packet.len() + HEADERS <= mtu || tenth >= 10 * seconds);
        for tick in final_ticks(&rig, player) {
            missed.receive(tick);
            lost.remove(&tick);
        }
    }
    lost.len()
}

#[test]
fn the_narrowest_path_that_quic_allows_loses_no_final_tick() {
    assert_eq!(lost_on_a_path_of(1_228, 20), 0);
}

/// The transport ends such a connection within 3 s, and the player goes on over a WebSocket.
#[test]
fn a_path_of_500_bytes_that_is_left_after_three_seconds_loses_no_final_tick() {
    assert_eq!(lost_on_a_path_of(500, 3), 0, "final ticks never came");
}

/// An open bug, for a connection that stays with quinn and so is not ended: see `journal/bugs/bug-a-path-that-narrows.md`.
#[test]
#[should_panic(expected = "final ticks never came")]
fn a_path_that_narrows_to_500_bytes_loses_no_final_tick() {
    assert_eq!(lost_on_a_path_of(500, 20), 0, "final ticks never came");
}

#[test]
fn a_full_path_is_given_every_final_tick_in_under_five_packets_a_second_and_holds_up_no_other_player() {
    let crowd = Crowd { performers: 16, ..Crowd::scattered(1, 1, &[(3_000, [2.0, 2.0, 60.0, 60.0])]) };
    let (mut rig, player) = (Rig::new(crowd, 2), 100);
    rig.admit([player]);
    rig.run(ms(1_000));
    rig.packets.clear();
    rig.run(ms(100));
    let before = rig.packets.len();
    rig.gate.frontends[0].note_jam(ConnectionId(player.into()), true);
    rig.run(ms(10_000));
    assert!(rig.packets.len() - before < 45, "{} packets", rig.packets.len() - before);
    assert!(rig.gate.frontends[0].status().sent + 11 >= rig.tick(), "partners would cover everyone");
    rig.gate.frontends[0].note_jam(ConnectionId(player.into()), false);
    rig.run(ms(200));
    assert_consecutive(&final_ticks(&rig, player), 308);
}

/// It cannot dial the gate, but it can answer on the gate's own connection.
#[test]
fn an_owner_whose_file_lacks_the_gate_is_called_and_its_lot_is_then_shown() {
    let (mut rig, player) = at_the_cut();
    let (owner, was_called) = (Address::Sim(NodeId(0)), std::cell::Cell::new(false));
    rig.lose = Box::new(move |from, message| {
        let Message::Scene(scene) = message else { return false };
        was_called.set(
            was_called.get()
                || from == owner && scene.lane == Lane::Provisional && scene.delta.stands_alone(),
        );
        from == owner && !was_called.get()
    });
    rig.run(ms(2500));
    rig.packets.clear();
    rig.run(ms(500));

    let own =
        rig.scenes(player).filter(|(_, scene)| !scene.is_final() && matches!(scene.tier, Tier::Own { .. }));
    assert_consecutive(&Vec::from_iter(own.map(|(_, scene)| scene.tick)), 14);
}
