//! A gate with more to do than it has time for (P9).

use std::time::Duration;

use quayside_wire::{Down, Missed, Seat, Tier, Turnaway, Up};

use super::crowd::Crowd;
use super::frames::{assert_consecutive, assert_within_the_traffic, final_ticks};
use super::inputs::input;
use super::rig::{Rig, SCHEDULE, ms};
use super::small_venue;
use crate::ConnectionId;

#[test]
fn an_overloaded_gate_thins_provisional_state_refuses_joins_keeps_final_state_and_recovers() {
    let mut rig = small_venue();
    rig.admit(1..=100);
    rig.packet_cost = ms(1) / 2;
    rig.packets.clear();
    rig.run(ms(2000));
    assert!(rig.gate.backend.is_overloaded());
    rig.admit([500]);

    let refused = |message| matches!(message, Down::TurnedAway(it) if it.reason == Turnaway::Overloaded);
    assert!(rig.heard(500).any(|(_, message)| refused(message)));
    assert_consecutive(&final_ticks(&rig, 100), 85);
    assert!(rig.scenes(100).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. })).count() < 65);

    let packets = rig.packets.iter().filter(|(at, to, _)| to.0 == 100 && rig.now.since(*at) < ms(1000));
    assert!(packets.count() < 24, "thinning saves packets");

    rig.packet_cost = ms(0);
    rig.run(ms(7000));
    assert!(!rig.gate.backend.is_overloaded());
    assert_eq!(rig.gate.players(), 100);
}

/// A gate whose 100 players are too many for it, 3 s after half a second of late announcements.
fn overloaded_and_stalled(packet_cost: Duration) -> Rig {
    let mut rig = Rig::new(Crowd::scattered(9, 70_000, &[(600, [2.0, 2.0, 20.0, 15.0])]), 2);
    rig.admit(70_000..70_100);
    rig.packet_cost = packet_cost;
    rig.run(ms(1500));
    rig.announce_after = |_| ms(560);
    rig.run(ms(500));
    rig.packets.clear();
    rig.announce_after = |_| ms(320);
    rig.run(ms(3000));
    assert!(rig.gate.backend.is_overloaded());
    rig
}

fn final_ages(rig: &Rig, player: u32) -> Vec<Duration> {
    let finals = rig.scenes(player).filter(|(_, scene)| scene.is_final());
    finals.map(|(at, scene)| at.since(SCHEDULE.start_of(scene.tick))).collect()
}

#[test]
fn a_gate_with_time_for_a_packet_in_every_fourth_tick_still_sends_every_final_tick() {
    let rig = overloaded_and_stalled(ms(4) / 3);
    for player in [70_000, 70_051, 70_099] {
        let (ticks, ages) = (final_ticks(&rig, player), final_ages(&rig, player));
        assert_consecutive(&ticks, 88);
        assert!(ages.iter().all(|&age| age < ms(850)), "{ages:?}");
        // From the fourth frame on. No tick is skipped to catch up.
        assert!(ages[19..].iter().all(|&age| age < ms(450)), "{ages:?}");
        assert_within_the_traffic(&rig, player);
    }
}

#[test]
fn a_gate_that_stays_overloaded_still_catches_up_on_final_ticks() {
    // Even thinned, a player gets a packet only every 2.3 or 2.5 ticks.
    for packet_cost in [ms(76) / 100, ms(5) / 6] {
        let rig = overloaded_and_stalled(packet_cost);
        for player in [70_000, 70_051, 70_099] {
            assert_consecutive(&final_ticks(&rig, player), 88);
            assert_within_the_traffic(&rig, player);
            let ages = final_ages(&rig, player);
            assert!(ages[0] > ms(550), "no delay was built up");
            // The 45th tick is sent within 2 s of the stall's onset (P7).
            assert!(ages[45..].iter().all(|&age| age < ms(450)), "{packet_cost:?}: {ages:?}");
            assert!(
                rig.scenes(player).filter(|(_, scene)| matches!(scene.tier, Tier::Own { .. })).count() >= 6
            );
        }
    }
}

/// Each packet takes so long that a round takes six ticks, and the player has lost one frame.
#[test]
fn a_starved_gate_sends_only_the_nearest_and_skips_no_final_tick_not_even_one_that_was_lost() {
    let mut rig = overloaded_and_stalled(ms(2));
    let had = final_ticks(&rig, 70_051);
    rig.say(70_051, Seat(0), Up::Missed(Missed::of(had[had.len() - 1], 0b111_1000)));
    rig.packets.clear();
    rig.run(ms(2_000));
    let mut ticks = final_ticks(&rig, 70_051);
    let again = Vec::from_iter(ticks.extract_if(.., |tick| had.contains(tick)));
    assert_eq!(again.len(), 4, "lost ticks were not sent again");
    assert_consecutive(&[had, ticks].concat(), 140);
    assert!(rig.scenes(70_051).all(|(_, scene)| scene.tier != Tier::Farther));
    assert!(rig.heard(70_051).any(|(_, it)| matches!(it, Down::Backlogged { .. })));
}

/// A round takes 200 ms, and a final tick that has just missed one waits for all of the next.
#[test]
#[should_panic(expected = "final ticks were late")]
fn a_gate_with_time_for_a_packet_in_every_sixth_tick_sends_final_ticks_in_time() {
    let ages = final_ages(&overloaded_and_stalled(ms(2)), 70_051);
    assert!(ages[45..].iter().all(|&age| age <= ms(500)), "final ticks were late: {ages:?}");
}

#[test]
fn frames_that_endanger_final_ticks_do_not_give_way_to_packets_that_wait_to_be_read() {
    let mut rig = on_a_very_slow_machine(12);
    rig.packet_cost = ms(2) / 5;
    rig.run(ms(1000));
    let mut turn = || {
        let began = rig.now;
        rig.gate.frontends[0].received(began, began - ms(20), ConnectionId(1), &[]);
        rig.run(ms(1) / 1000);
        rig.now.since(began)
    };
    let longest = (0..200).map(|_| turn()).skip(5).max().unwrap();
    assert!(longest > ms(6), "{longest:?}");
}

#[test]
fn slices_grow_again_after_a_stall_in_the_midst_of_one() {
    let mut rig = Rig::new(Crowd::scattered(13, 1, &[(500, [2.0, 2.0, 20.0, 20.0])]), 2);
    rig.admit(1..=500);
    let mut most_in_a_turn = |packet_cost, span| {
        let (end, mut most) = (rig.now + span, 0);
        rig.packet_cost = packet_cost;
        while rig.now < end {
            rig.packets.clear();
            rig.run(ms(1) / 1000);
            most = rig.packets.len().max(most);
        }
        most
    };
    assert!(most_in_a_turn(ms(1), ms(40)) >= 100, "no slice stalled");
    most_in_a_turn(ms(1) / 50, ms(200));
    assert_eq!(most_in_a_turn(ms(1) / 50, ms(70)), 128);
}

fn on_a_very_slow_machine(seed: u64) -> Rig {
    let mut rig = Rig::new(Crowd::scattered(seed, 1, &[(300, [2.0, 2.0, 20.0, 20.0])]), 2);
    rig.admit(1..=300);
    rig.packet_cost = ms(1) / 5;
    rig
}

#[test]
fn a_gate_on_a_very_slow_machine_still_looks_up_every_few_milliseconds() {
    let mut rig = on_a_very_slow_machine(10);
    rig.run(ms(2000));
    assert_eq!(rig.gate.players(), 300);

    let mut turn = || {
        let began = rig.now;
        rig.run(ms(1) / 1000);
        rig.now.since(began)
    };
    let longest = (0..200).map(|_| turn()).max().unwrap();
    assert!((ms(2)..=ms(16)).contains(&longest), "{longest:?}");
}

#[test]
fn a_gate_that_suddenly_turns_slow_keeps_final_state_fresh_and_answers_every_input() {
    let mut rig = Rig::new(Crowd::scattered(11, 1, &[(600, [2.0, 2.0, 20.0, 15.0])]), 2);
    rig.admit(1..=100);
    rig.packets.clear();
    // Fifteen packets a second for each player, who acts twice as often.
    rig.packet_cost = ms(2) / 3;
    let (start, mut sent) = (rig.now, 0);
    while rig.now.since(start) < ms(3000) {
        while sent < rig.now.since(start).as_millis() as u32 * 3 {
            let player = 1 + sent * 37 % 100;
            rig.say(player, Seat(0), input(player, 1 + sent / 100, rig.tick()));
            sent += 1;
        }
        rig.run(ms(1));
    }
    rig.run(ms(200));

    assert_eq!(rig.answered.len(), sent as usize);
    for player in [1, 50, 100] {
        let ages = final_ages(&rig, player);
        assert!(ages.len() >= 85 && ages.iter().all(|&age| age < ms(480)), "{ages:?}");
        assert!(ages[15..].iter().all(|&age| age < ms(450)), "{ages:?}");
        let answers = rig.heard(player).map(|(_, message)| match message {
            Down::Answers(_, answers) => answers.len(),
            _ => 0,
        });
        assert!(answers.sum::<usize>() >= sent as usize / 100);
    }
}

#[test]
fn frames_give_way_while_players_packets_wait_to_be_read() {
    let mut rig = on_a_very_slow_machine(12);
    rig.run(ms(1000));

    let mut turn = || {
        let began = rig.now;
        rig.gate.frontends[0].received(began, began - ms(20), ConnectionId(1), &[]);
        rig.run(ms(1) / 1000);
        rig.now.since(began)
    };
    let longest = (0..200).map(|_| turn()).skip(5).max().unwrap();
    assert!((ms(1)..=ms(4)).contains(&longest), "{longest:?}");
}

#[test]
fn a_gate_with_time_to_spare_thins_nothing_though_its_host_stalls_it_in_round_after_round() {
    let mut rig = Rig::new(Crowd::scattered(13, 1, &[(500, [2.0, 2.0, 20.0, 20.0])]), 2);
    rig.admit(1..=500);
    rig.packet_cost = ms(1) / 50;
    rig.packets.clear();
    for _ in 0..20 {
        // In the midst of a round.
        let sent = rig.packets.len() / 500;
        while rig.packets.len() / 500 == sent || !(100..400).contains(&(rig.packets.len() % 500)) {
            rig.run(ms(1) / 1000);
        }
        rig.paused_until = rig.now + ms(45);
        rig.run(ms(45));
    }
    assert!(!rig.gate.backend.is_overloaded());
    rig.run(ms(200));
    for player in [1, 250, 500] {
        assert_consecutive(&final_ticks(&rig, player), 30);
    }
}
