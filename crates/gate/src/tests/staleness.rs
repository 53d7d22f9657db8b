//! A gate whose final ticks keep coming, but too late (P7). No director has room for its players.

use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, GateId};
use quayside_cluster::protocol::message::{GateHeartbeat, Partners, Timeliness};
use quayside_cluster::{Address, Message};
use quayside_wire::{Down, Finding, Seat, Time, Up};
use quayside_world::BodyId;

use super::crowd::Crowd;
use super::rig::{Rig, SCHEDULE, ms};
use super::small_venue;
use super::spectators::come;
use crate::{Carrier, ConnectionId};

const PLAYERS: std::ops::RangeInclusive<u32> = 1..=100;

fn gate_with_players() -> Rig {
    let mut rig = Rig::new(Crowd::scattered(9, 1, &[(600, [2.0, 2.0, 20.0, 15.0])]), 2);
    rig.admit(PLAYERS);
    run_beside(&mut rig, &[1, 2], ms(200));
    rig.packets.clear();
    rig
}

/// With three partners, of which these are steady.
fn run_beside(rig: &mut Rig, steady: &[u16], span: Duration) {
    run_beside_the_blind(rig, steady, &[], span);
}

fn run_beside_the_blind(rig: &mut Rig, steady: &[u16], blind: &[u16], span: Duration) {
    run_beside_the_full(rig, steady, blind, &[], span);
}

fn run_beside_the_full(rig: &mut Rig, steady: &[u16], blind: &[u16], full: &[GateId], span: Duration) {
    let end = rig.now + span;
    while rig.now < end {
        rig.tell(
            Address::Director(DirectorId(0)),
            Partners { gates: [1, 2, 3].map(GateId).into(), full: full.into(), ..Partners::default() }.into(),
        );
        for gate in 1..=3 {
            let (heard, address) = (rig.tick(), Some(format!("gate:{gate}")));
            let lag = ms(if steady.contains(&gate) { 60 * u64::from(blind.contains(&gate)) } else { 250 });
            let heartbeat =
                GateHeartbeat { heard, sent: heard, address, lag, has_room: true, ..Default::default() };
            rig.tell(Address::Gate(GateId(gate)), heartbeat.into());
        }
        rig.run(ms(30));
    }
}

fn first_move(rig: &Rig, player: u32) -> Option<(Time, &str)> {
    rig.heard(player).find_map(|(at, message)| match message {
        Down::Move { address } => Some((at, address)),
        _ => None,
    })
}

#[test]
fn a_gate_that_is_behind_sends_all_of_its_players_to_steady_partners_within_a_second() {
    let mut rig = gate_with_players();
    rig.announce_after = |_| ms(600);
    run_beside(&mut rig, &[1, 2], ms(1000));
    for player in PLAYERS {
        let to = first_move(&rig, player).map(|(_, address)| address);
        assert!(matches!(to, Some("gate:1" | "gate:2")), "player {player} was sent to {to:?}");
    }
    assert_eq!(rig.gate.frontends[0].status().timeliness, Timeliness::Slow);

    // One who comes to it now has used up much of their 2 s on the way.
    let came = rig.now;
    rig.gate.frontends[0].opened(came, ConnectionId(101), Carrier::Datagrams);
    rig.hello(101, Seat(0), 1, 101);
    run_beside(&mut rig, &[1, 2], ms(100));
    assert!(first_move(&rig, 101).is_some());
}

#[test]
fn a_gate_that_has_failed_sends_nobody_to_a_partner_that_is_full() {
    for (full, expected) in [(&[GateId(1)][..], Some("gate:2")), (&[GateId(1), GateId(2)], None)] {
        let mut rig = gate_with_players();
        rig.announce_after = |_| ms(600);
        run_beside_the_full(&mut rig, &[1, 2], &[], full, ms(1000));
        assert!(PLAYERS.map(|player| first_move(&rig, player)).all(|to| to.map(|it| it.1) == expected));
    }
}

/// A frame holds three ticks, and one comes every 2.7 or so. The gate itself hears of every tick in time.
#[test]
fn a_gate_that_has_too_few_frames_to_make_up_a_delay_sends_its_players_to_steady_partners() {
    let mut rig = gate_with_players();
    rig.packet_cost = ms(85) / 100;
    run_beside(&mut rig, &[], ms(1500));
    rig.announce_after = |_| ms(700);
    run_beside(&mut rig, &[], ms(500));
    rig.announce_after = |_| ms(320);
    rig.packets.clear();
    run_beside(&mut rig, &[1, 2], ms(1200));
    for player in PLAYERS {
        let mut finals = rig.scenes(player).filter(|(_, scene)| scene.is_final());
        let is_served = finals.any(|(at, scene)| at.since(SCHEDULE.start_of(scene.tick)) < ms(500));
        assert!(is_served || first_move(&rig, player).is_some(), "player {player} has only stale ticks");
    }
}

/// Bug 196. Its clients give it 600 ms after each frame, however stale that was.
#[test]
fn a_gate_whose_stale_ticks_come_in_fits_sends_its_players_to_steady_partners() {
    let mut rig = gate_with_players();
    rig.announce_after = |_| ms(500);
    run_beside(&mut rig, &[1, 2], ms(500));
    rig.announce_after = |_| ms(1100);
    run_beside(&mut rig, &[1, 2], ms(300));
    assert_eq!(PLAYERS.filter(|&player| first_move(&rig, player).is_none()).count(), 0, "players were kept");
}

/// Bug 196. Each time that it runs it hears of the newest tick, and has a round or two, for the oldest.
#[test]
fn a_gate_that_runs_only_for_a_moment_at_a_time_sends_its_players_to_steady_partners() {
    let mut rig = gate_with_players();
    for _ in 0..4 {
        rig.paused_until = rig.now + ms(448);
        run_beside(&mut rig, &[1, 2], ms(450));
    }
    assert_eq!(PLAYERS.filter(|&player| first_move(&rig, player).is_none()).count(), 0, "players were kept");
}

#[test]
fn nobody_is_sent_on_for_a_pause_or_while_every_gate_is_behind() {
    let mut rig = gate_with_players();
    rig.paused_until = rig.now + ms(800);
    run_beside(&mut rig, &[1, 2], ms(2000));
    rig.announce_after = |_| ms(600);
    run_beside(&mut rig, &[1, 2], ms(400));
    run_beside(&mut rig, &[], ms(3000));
    assert_eq!(PLAYERS.filter_map(|player| first_move(&rig, player)).count(), 0);
}

#[test]
fn a_gate_that_has_been_behind_does_not_say_for_a_second_that_it_is_in_time() {
    let mut rig = gate_with_players();
    let mut says_after = |announce_after, span| {
        rig.announce_after = announce_after;
        run_beside(&mut rig, &[], span);
        matches!(rig.to_gates.last(), Some(Message::GateHeartbeat(it)) if it.lag < ms(20))
    };
    assert!(says_after(|_| ms(320), ms(500)));
    assert!(!says_after(|_| ms(600), ms(500)));
    assert!(!says_after(|_| ms(320), ms(900)));
    assert!(says_after(|_| ms(320), ms(300)));
}

/// Its ticks are never stale.
#[test]
fn a_gate_that_lags_sends_players_and_spectators_away_a_few_at_a_time_and_stops_when_that_has_cured_it() {
    let mut rig = gate_with_players();
    come(&mut rig, 101, 1);
    let moved =
        |rig: &Rig, who: std::ops::RangeInclusive<u32>| who.filter_map(|it| first_move(rig, it)).count();
    let lag = |rig: &mut Rig, steady: &[u16], span_ms: u64| {
        for _ in 0..span_ms / 120 {
            rig.starved_until = rig.now + ms(90);
            run_beside(rig, steady, ms(120));
        }
    };
    lag(&mut rig, &[], 3_000);
    assert_eq!(moved(&rig, 1..=101), 0);
    lag(&mut rig, &[1, 2], 2_400);
    run_beside(&mut rig, &[1, 2], ms(2_000));
    let gone = moved(&rig, PLAYERS);
    assert!((20..90).contains(&gone), "{gone}");
    run_beside(&mut rig, &[1, 2], ms(3_000));
    assert_eq!(moved(&rig, PLAYERS), gone);
    lag(&mut rig, &[1, 2], 6_000);
    assert_eq!(moved(&rig, 1..=101), 101);
}

/// Bug 179. A spectator has no partner and is sent no final scenes, so their client sees nothing wrong.
#[test]
fn a_gate_that_hears_no_final_ticks_sends_its_spectators_on_though_it_hears_no_other_gate() {
    let mut rig = gate_with_players();
    come(&mut rig, 101, 1);
    rig.announce_after = |_| ms(60_000);
    run_beside(&mut rig, &[1, 2], ms(500));
    assert_eq!(first_move(&rig, 101), None);
    rig.run(ms(500));
    assert!(first_move(&rig, 101).is_some(), "the spectator was not asked to move");
}

#[test]
fn a_gate_that_hears_of_no_final_ticks_does_not_deny_those_that_its_partners_have_heard_of() {
    let mut rig = gate_with_players();
    rig.lose = Box::new(|_, message| matches!(message, Message::Announcement(_)));
    run_beside(&mut rig, &[], ms(600));
    for (tick, finding) in [(rig.tick() - 15, Finding::TryAgain), (rig.tick() + 9, Finding::NotFinalYet)] {
        rig.say(1, Seat(0), Up::AskExact { tick, body: BodyId(1) });
        rig.run(ms(10));
        let said = Down::Exact { tick, body: BodyId(1), finding };
        assert!(rig.heard(1).any(|(_, message)| message == said), "{said:?}");
    }
}

#[test]
fn a_gate_that_hears_of_no_final_ticks_does_not_deny_even_the_first_that_its_partners_have_heard_of() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.lose = Box::new(|_, message| matches!(message, Message::Announcement(_)));
    rig.run(ms(50));
    let (tick, body) = (rig.tick() - 10, BodyId(1));
    rig.tell(Address::Gate(GateId(1)), GateHeartbeat { heard: tick, ..Default::default() }.into());
    rig.run(ms(5));
    rig.say(1, Seat(0), Up::AskExact { tick, body });
    rig.run(ms(5));
    assert!(rig.heard(1).any(|(_, it)| it == Down::Exact { tick, body, finding: Finding::TryAgain }));
}

/// Its partners may have sent the player those ticks, even since a heartbeat which said that they had not heard of them.
#[test]
fn a_gate_that_hears_no_partner_does_not_deny_a_tick_that_may_be_final() {
    let finding = |are_heard: bool, after_ms, ticks_ago| {
        let mut rig = small_venue();
        rig.admit([1]);
        rig.lose = Box::new(|_, message| matches!(message, Message::Announcement(_)));
        let heartbeat = GateHeartbeat { heard: rig.tick() - 12, ..Default::default() };
        for nth in 0..after_ms / 10 {
            if are_heard || nth == 0 {
                rig.tell(Address::Gate(GateId(1)), heartbeat.clone().into());
            }
            rig.run(ms(10));
        }
        rig.say(1, Seat(0), Up::AskExact { tick: rig.tick() - ticks_ago, body: BodyId(1) });
        rig.run(ms(10));
        rig.heard(1)
            .find_map(|(_, it)| if let Down::Exact { finding, .. } = it { Some(finding) } else { None })
    };
    for (after_ms, ticks_ago) in [(50, 9), (450, 15)] {
        assert_eq!(finding(false, after_ms, ticks_ago), Some(Finding::TryAgain));
    }
    assert_eq!(finding(true, 450, 15), Some(Finding::TryAgain));
    assert_eq!(finding(false, 450, 5), Some(Finding::NotFinalYet));
}

#[test]
fn a_gate_that_has_heard_of_a_tick_before_its_window_closed_distrusts_its_clock() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.announce_after = |_| ms(100);
    rig.run(ms(500));
    let (tick, body) = (rig.tick(), BodyId(1));
    rig.say(1, Seat(0), Up::AskExact { tick, body });
    rig.run(ms(5));
    assert!(rig.heard(1).any(|(_, it)| it == Down::Exact { tick, body, finding: Finding::TryAgain }));
}

/// A barrier was put up in the next version, of which another gate has told the player, and taken away in the one after.
#[test]
fn the_terms_of_a_gate_that_has_missed_a_change_and_its_undoing_are_newer_than_that_change() {
    let mut rig = gate_with_players();
    let with_the_barrier = rig.cluster_state.version + 1;
    rig.cluster_state.version += 2;
    rig.run(ms(300));
    rig.say(1, Seat(0), Up::Ping { echo: 0 });
    rig.run(ms(10));
    let told =
        rig.heard(1).find_map(|(_, it)| if let Down::Pong(it) = it { Some(it.terms.version) } else { None });
    assert!(told > Some(with_the_barrier), "{told:?}");
}

/// The partner may have sent the tick while it was not heard, and then have restarted and forgotten it.
#[test]
fn a_gate_does_not_deny_a_tick_whose_window_closed_during_a_break_in_its_watch() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.lose = Box::new(|_, message| matches!(message, Message::Announcement(_)));
    for silence in [600, 10, 10] {
        rig.tell(Address::Gate(GateId(1)), GateHeartbeat::default().into());
        rig.run(ms(silence));
    }
    let (tick, body) = (rig.tick() - 15, BodyId(1));
    rig.say(1, Seat(0), Up::AskExact { tick, body });
    rig.run(ms(5));
    assert!(rig.heard(1).any(|(_, it)| it == Down::Exact { tick, body, finding: Finding::TryAgain }));
}

/// It is cut from the lot's owner, and an understudy sends it the final scenes.
#[test]
fn a_gate_that_gets_final_scenes_but_no_provisional_ones_sends_its_players_on() {
    let mut rig = gate_with_players();
    rig.predict_after = |_| ms(60_000);
    run_beside(&mut rig, &[1, 2], ms(600));
    assert_eq!(PLAYERS.filter_map(|player| first_move(&rig, player)).count(), 0);
    run_beside(&mut rig, &[1, 2], ms(500));
    assert_eq!(PLAYERS.filter(|&player| first_move(&rig, player).is_none()).count(), 0, "players were kept");
    assert_eq!(rig.gate.frontends[0].status().timeliness, Timeliness::Slow);
}

#[test]
fn a_gate_that_lacks_provisional_scenes_says_so_and_is_a_refuge_only_from_stale_ticks() {
    let mut rig = gate_with_players();
    let says_so =
        |rig: &Rig| matches!(rig.to_gates.last(), Some(Message::GateHeartbeat(it)) if it.lag >= ms(30));
    rig.predict_after = |_| ms(60_000);
    run_beside_the_blind(&mut rig, &[1, 2], &[1, 2], ms(500));
    assert!(says_so(&rig));
    run_beside_the_blind(&mut rig, &[1, 2], &[1, 2], ms(1500));
    rig.predict_after = |_| ms(10);
    run_beside_the_blind(&mut rig, &[1, 2], &[1, 2], ms(300));
    assert!(says_so(&rig));
    run_beside(&mut rig, &[1, 2], ms(500));
    assert!(!says_so(&rig));
    assert_eq!(PLAYERS.filter_map(|player| first_move(&rig, player)).count(), 0);

    rig.announce_after = |_| ms(600);
    run_beside_the_blind(&mut rig, &[1, 2], &[1, 2], ms(1000));
    assert_eq!(PLAYERS.filter(|&player| first_move(&rig, player).is_none()).count(), 0, "players were kept");
}
