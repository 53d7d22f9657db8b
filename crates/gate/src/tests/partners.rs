//! What a gate tells its partners, and believes of them. The simulator has them at work.

use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, GateId};
use quayside_cluster::protocol::message::{GateHeartbeat, Partners};
use quayside_cluster::{Address, Message, Part};
use quayside_wire::{
    Down, Missed, PartnerState, Purpose, Reason, Seat, SessionId, TICK, Time, Up, VERSION, Watch, envelopes,
};
use quayside_world::{InputNumber, Tick};

use super::frames::final_ticks;
use super::rig::{Rig, SCHEDULE, hello, ms, roles, ticket};
use super::small_venue;
use crate::{Carrier, ConnectionId};

/// Partners step in for all of a gate's players at once, which doubles their final frames and thins all else.
#[test]
fn a_player_who_wastes_their_own_traffic_does_not_make_the_gate_seem_stalled() {
    for pings_in_ten_steps in [1, 4, 7, 9] {
        let mut rig = small_venue();
        rig.admit([1, 2]);
        for player in [1, 2] {
            rig.say(
                player,
                Seat(0),
                Up::Roles(quayside_wire::Roles { attempt: 1, has_former: true, ..Default::default() }),
            );
        }
        let (camera, receipt, holdings) = Default::default();
        let watch = Watch { attempt: 1, budget_kbit: 100, wants_crowd: false, camera, receipt, holdings };
        rig.say(2, Seat(0), Up::Watch(watch));
        for step in 0..800 {
            if step % 10 < pings_in_ten_steps {
                rig.say(2, Seat(0), Up::Ping { echo: u64::MAX });
            }
            rig.run(ms(5));
            let unsent = rig.gate.frontends[0].status().sent.next();
            let age = rig.now.since(rig.cluster_state.schedule.start_of(unsent));
            assert!(age < ms(430), "{pings_in_ten_steps} in ten, at step {step}: {age:?}");
        }
    }
}

/// Its players have left it. Their partners go on from what it says that it has sent.
#[test]
fn a_gate_without_its_lease_does_not_say_that_it_has_sent_any_tick() {
    let mut rig = small_venue();
    rig.lose = Box::new(|_, message| matches!(message, Message::LogPosition(_)));
    rig.run(ms(1000));
    let sent = |rig: &Rig| rig.gate.frontends[0].status().sent;
    let before = sent(&rig);
    rig.run(ms(500));
    assert_eq!(sent(&rig), before);
    rig.lose = Box::new(|_, _| false);
    rig.run(ms(500));
    assert!(sent(&rig) > before + 25);
}

#[test]
fn a_gate_that_claims_to_have_sent_the_future_does_not_starve_the_players_who_leave_it() {
    let (mut rig, ticket) = (small_venue(), ticket(1));
    let hello = |attempt, purpose| Up::Hello {
        version: VERSION,
        attempt,
        session: SessionId(0),
        purpose,
        ticket: &ticket,
    };
    rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
    rig.say(1, Seat(0), hello(1, Purpose::Partner { gate: 1 }));
    let lie = GateHeartbeat { heard: Tick(u64::MAX), sent: Tick(u64::MAX), ..GateHeartbeat::default() };
    rig.tell(Address::Gate(GateId(1)), lie.into());
    rig.run(ms(500));
    rig.say(1, Seat(0), hello(2, Purpose::Resume { last_input: InputNumber(0) }));
    rig.run(ms(1000));
    assert!(rig.scenes(1).filter(|(_, scene)| scene.is_final()).count() >= 29);
}

#[test]
fn a_player_is_sent_the_final_ticks_that_they_ask_for_in_the_packets_that_they_get_anyway() {
    let mut rig = small_venue();
    rig.admit([1, 2]);
    rig.run(ms(2000));
    let finals = |rig: &Rig, player| {
        Vec::from_iter(
            rig.scenes(player)
                .map(|(_, it)| it)
                .filter(|it| it.is_final())
                .map(|it| (it.tick, Vec::from_iter(it.views()))),
        )
    };
    let before = finals(&rig, 1);
    let newest = before.last().unwrap().0;
    rig.packets.clear();
    rig.say(1, Seat(0), Up::Missed(Missed::of(newest, 1 << 60 | 0b1_0110)));
    rig.say(2, Seat(0), Up::Missed(Missed::of(Tick(u64::MAX), u64::MAX)));
    rig.run(ms(500));

    let again = Vec::from_iter(finals(&rig, 1).into_iter().filter(|(tick, _)| *tick <= newest));
    assert_eq!(Vec::from_iter(again.iter().map(|(tick, _)| newest.since(*tick))), [61, 5, 3, 2]);
    let sorted = |mut views: Vec<quayside_wire::View>| {
        views.sort_by_key(|view| view.body);
        views
    };
    for (tick, views) in again {
        assert_eq!(sorted(views), sorted(before.iter().find(|it| it.0 == tick).unwrap().1.clone()));
    }
    let packets = |player| rig.packets.iter().filter(|it| it.1 == ConnectionId(player)).count();
    assert_eq!((packets(1), finals(&rig, 1).len()), (packets(2), finals(&rig, 2).len() + 4));
}

/// A download in the house makes a gate skip frames for some seconds, and the player learns of it later still.
#[test]
fn a_tick_is_not_sent_a_third_time_for_a_question_that_has_crossed_it_on_the_way() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.run(ms(2000));
    let newest = |rig: &Rig| final_ticks(rig, 1).into_iter().max().unwrap();
    let (long_ago, lacking) = (newest(&rig) - 20, newest(&rig) - 21);
    rig.packets.clear();
    let ask = |rig: &mut Rig, newest: Tick| {
        rig.say(1, Seat(0), Up::Missed(Missed::of(newest, 1 << (newest.since(lacking) - 1))));
        rig.run(ms(200));
        final_ticks(rig, 1).into_iter().filter(|&tick| tick == lacking).count()
    };
    assert_eq!([0, 6, 12].map(|later| ask(&mut rig, long_ago + later)), [1; 3]);
    let since_it_was_lost = newest(&rig);
    assert_eq!(ask(&mut rig, since_it_was_lost), 2);
}

#[test]
fn a_final_tick_can_still_be_had_after_eight_seconds() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.run(ms(9_000));
    let newest = rig.tick() - 12;
    rig.packets.clear();
    rig.say(1, Seat(0), Up::Missed(Missed { newest, lacks: [0, 0, 0, 1 << 47] }));
    rig.run(ms(500));
    assert!(rig.scenes(1).any(|(_, scene)| scene.is_final() && scene.tick == newest - 240));
}

/// Both gates send during a move, and the old one has to leave room for that.
#[test]
fn a_gate_that_has_asked_a_player_to_move_leaves_their_missed_ticks_to_the_next() {
    let mut rig = small_venue();
    rig.admit([1]);
    let newest = rig.tick() - 15;
    rig.gate.drain();
    rig.run(ms(10));
    rig.packets.clear();
    rig.say(1, Seat(0), Up::Missed(Missed::of(newest, 0xff)));
    rig.run(ms(500));
    let finals = rig.scenes(1).filter(|(_, scene)| scene.is_final()).map(|(_, scene)| scene.tick);
    assert!(finals.min().is_some_and(|oldest| oldest > newest));
}

/// Unlimited, 600 such players made a gate's work four times as much (P11).
#[test]
fn a_player_who_asks_for_every_old_tick_in_every_packet_gets_two_whole_gaps_and_then_four_a_second() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.run(ms(2000));
    let mut repeats_in = |frames| {
        rig.packets.clear();
        for _ in 0..frames {
            rig.say(1, Seat(0), Up::Missed(Missed::of(rig.tick() - 20, u64::MAX)));
            rig.run(TICK);
        }
        let is_old = |at: Time, tick| at.since(SCHEDULE.start_of(tick)) > ms(500);
        rig.scenes(1).filter(|(at, scene)| is_old(*at, scene.tick)).count()
    };
    let repeats = [repeats_in(90), repeats_in(300)];
    assert!((128..=141).contains(&repeats[0]) && (39..=41).contains(&repeats[1]), "{repeats:?}");
}

/// For the next 100 ms.
fn tell_of_partner(rig: &mut Rig) {
    rig.tell(
        Address::Director(DirectorId(0)),
        Partners { gates: vec![GateId(1)], ..Partners::default() }.into(),
    );
    let (heard, sent, address) = (rig.tick(), rig.tick(), Some("partner:1".into()));
    rig.tell(Address::Gate(GateId(1)), GateHeartbeat { heard, sent, address, ..Default::default() }.into());
    rig.run(ms(100));
}

/// The player says hello ten times a second, with `report` if there is one, to a gate that has a sound partner. Returns how long the welcome took.
fn time_to_join(report: impl Fn(u32) -> Option<PartnerState>) -> Duration {
    let (mut rig, ticket, mut serial) = (small_venue(), ticket(1), 0);
    tell_of_partner(&mut rig);
    rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
    for tenths in 1..100 {
        rig.say(1, Seat(0), hello(VERSION, 1, &ticket));
        report(serial).into_iter().for_each(|state| rig.say(1, Seat(0), roles(1, serial, state)));
        tell_of_partner(&mut rig);
        for envelope in rig.packets.iter().flat_map(|(.., packet)| envelopes(packet).flatten()) {
            match Down::decode(envelope).unwrap() {
                Some(Down::Partner(partner)) => serial = partner.serial,
                Some(Down::Welcome(_)) => return ms(100 * tenths),
                _ => {}
            }
        }
    }
    panic!("the player was never let in");
}

#[test]
fn a_join_is_held_until_the_partner_is_reached_but_not_for_long_and_only_if_the_client_asks() {
    let once_named = |state| move |serial| Some(if serial == 0 { PartnerState::Dialling } else { state });
    assert_eq!(time_to_join(|_| None), ms(100));
    assert_eq!(time_to_join(once_named(PartnerState::Ready)), ms(200));
    assert!(time_to_join(once_named(PartnerState::Unreachable)) < ms(500));
    assert_eq!(time_to_join(once_named(PartnerState::Dialling)), ms(5100));
}

#[test]
fn a_newcomer_who_vanishes_while_their_join_is_held_gets_no_body_unless_they_come_back() {
    let (mut rig, ticket) = (small_venue(), ticket(1));
    tell_of_partner(&mut rig);
    rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
    for (tenths, players) in [(80, 0), (1, 1)] {
        rig.say(1, Seat(0), hello(VERSION, 1, &ticket));
        rig.say(1, Seat(0), roles(1, 0, PartnerState::Dialling));
        (0..tenths).for_each(|_| tell_of_partner(&mut rig));
        assert_eq!(rig.gate.players(), players);
    }
}

/// Their first three hellos are read before any ticket has been checked.
#[test]
fn hundreds_who_share_a_connection_are_each_named_a_partner_before_they_join() {
    let mut rig = small_venue();
    tell_of_partner(&mut rig);
    rig.gate.frontends[0].opened(rig.now, ConnectionId(0), Carrier::Stream);
    let (camera, receipt, holdings) = Default::default();
    let watch = Watch { attempt: 0, budget_kbit: 100, wants_crowd: false, camera, receipt, holdings };
    for player in (0..3).flat_map(|_| 0..600) {
        let (ticket, mut packet) = (ticket(player), Vec::new());
        let asks = roles(1, 0, PartnerState::Dialling);
        for message in [hello(VERSION, 1, &ticket), asks, Up::Ping { echo: 0 }, Up::Watch(watch)] {
            message.encode(Seat(player as u16), &mut packet);
        }
        rig.say_bytes(0, &packet);
    }
    (0..3).for_each(|_| tell_of_partner(&mut rig));
    let is_named = |&seat: &u16| rig.heard_on(0, Seat(seat)).any(|(_, it)| matches!(it, Down::Partner(_)));
    let named = (0..600).filter(is_named).count();
    assert_eq!((&rig.closes[..], named, rig.gate.players()), (&[][..], 600, 0));
}

/// A resume on the seat of a player whom it covers is no new seat, and makes it their gate as at any partner.
#[test]
fn a_draining_gate_gives_nobody_a_seat_and_keeps_none_for_a_newcomer() {
    let mut rig = small_venue();
    let greet = |rig: &mut Rig, player: u32, purpose| {
        rig.gate.frontends[0].opened(rig.now, ConnectionId(player.into()), Carrier::Datagrams);
        let (session, ticket) = (SessionId(0), &ticket(player));
        rig.say(player, Seat(0), Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket });
    };
    greet(&mut rig, 1, Purpose::Partner { gate: 1 });
    rig.say(1, Seat(0), roles(1, 0, PartnerState::Dialling));
    rig.run(ms(100));
    rig.gate.drain();
    let purposes =
        [Purpose::Join, Purpose::Resume { last_input: InputNumber(0) }, Purpose::Partner { gate: 1 }];
    (2..).zip(purposes).for_each(|(player, purpose)| greet(&mut rig, player, purpose));
    rig.run(ms(100));
    rig.closes.sort_by_key(|&(connection, _)| connection);
    assert_eq!(rig.closes, [1, 2, 3, 4].map(|player| (ConnectionId(player), Reason::Draining)));
}
