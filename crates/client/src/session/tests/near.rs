//! Each way in which a near player has come to stamp ahead.

use quayside_wire::Answer;
use quayside_world::Tick;

use super::stage::{Ailment, Link, Stage, ms};
use super::{seconds, usual};
use crate::Acted;

const DELAYS_MS: [u64; 5] = [249, 248, 245, 235, 200];

#[track_caller]
fn assert_nobody_stamps_ahead(seeds: u64, story: impl Fn(&mut Stage, u64)) {
    let stamps_ahead = |&(seed, delay_ms): &(u64, u64)| {
        let mut stage = Stage::arriving(seed, usual(delay_ms));
        story(&mut stage, seed);
        assert!(stage.acted.len() > 10, "seed {seed}");
        stage.acted.iter().any(|acted| acted.lead > 0)
    };
    let culprits = Vec::from_iter((0..seeds).zip(DELAYS_MS.into_iter().cycle()).filter(stamps_ahead));
    assert!(culprits.is_empty(), "{} of {seeds}, as seed and ms: {culprits:?}", culprits.len());
}

/// It reads late, and sends what it has written later still.
fn busy_gate(stage: &mut Stage, turn_ms: u64) {
    (stage.sloth_ms, stage.turn_ms) = (turn_ms, turn_ms / 2..=turn_ms);
}

fn busy_player(stage: &mut Stage, behind_ms: u64) {
    stage.behind_ms = behind_ms..=2 * behind_ms;
}

#[test]
fn no_near_player_stamps_ahead_by_the_luck_of_jitter_in_a_long_show_between_computers_that_each_add_a_little()
{
    assert_nobody_stamps_ahead(100, |stage, _| {
        (stage.behind_ms, stage.turn_ms) = (1..=2, 1..=2);
        stage.play(seconds(300), 10);
    });
}

#[test]
fn no_near_player_stamps_ahead_by_the_luck_of_the_first_few_pings() {
    assert_nobody_stamps_ahead(2_000, |stage, seed| {
        stage.link = Link { jitter_ms: [15, 40, 100][seed as usize % 3], loss: 0.03, ..stage.link };
        (stage.behind_ms, stage.turn_ms) = (0..=2, 0..=2);
        stage.play(seconds(8), 30);
    });
}

#[test]
fn no_near_player_stamps_ahead_at_a_gate_that_turns_busy() {
    assert_nobody_stamps_ahead(200, |stage, seed| {
        stage.play(seconds(5), 30);
        busy_gate(stage, 10 + seed);
        stage.play(seconds(40), 30);
    });
}

#[test]
fn no_near_player_stamps_ahead_on_a_computer_that_falls_behind() {
    assert_nobody_stamps_ahead(200, |stage, seed| {
        stage.play(seconds(5), 30);
        busy_player(stage, 5 + seed);
        stage.play(seconds(40), 30);
    });
}

#[test]
fn no_near_player_stamps_ahead_when_their_gate_turns_busy_as_their_computer_falls_behind() {
    assert_nobody_stamps_ahead(200, |stage, seed| {
        stage.play(seconds(5), 30);
        busy_gate(stage, 10 + seed);
        busy_player(stage, 5 + seed / 2);
        stage.play(ms(1_000 + 100 * seed), 30);
        busy_gate(stage, 0);
        busy_player(stage, 0);
        stage.play(seconds(5), 30);
    });
}

#[test]
fn no_near_player_who_joins_in_a_rush_stamps_ahead() {
    assert_nobody_stamps_ahead(600, |stage, seed| {
        (stage.handshake, stage.queue) = (1, ms(seed));
        busy_gate(stage, [0, 10, 40, 100][seed as usize % 4]);
        busy_player(stage, [0, 5, 30][seed as usize % 3]);
        stage.play(seconds(6), 30);
        busy_gate(stage, 0);
        busy_player(stage, 0);
        stage.play(seconds(5), 30);
    });
}

#[test]
fn no_near_player_whose_pings_wait_in_a_new_gates_queue_stamps_ahead() {
    assert_nobody_stamps_ahead(200, |stage, seed| {
        stage.play(seconds(3), 30);
        (stage.handshake, stage.queue) = (1, ms(5 * seed));
        busy_gate(stage, seed / 2);
        stage.afflict(Ailment::Dead);
        stage.play(seconds(10), 30);
    });
}

#[test]
fn no_near_player_stamps_ahead_when_a_gate_stalls_again_and_again() {
    assert_nobody_stamps_ahead(300, |stage, seed| {
        stage.play(ms(seed % 3 * 1_000), 30);
        for _ in 0..20 {
            stage.gate_stalled_until = stage.now + ms(50 + seed);
            stage.play(ms(51 + seed), 30);
        }
        stage.play(seconds(5), 30);
    });
}

#[test]
fn no_near_player_stamps_ahead_when_their_line_stalls_again_and_again() {
    assert_nobody_stamps_ahead(300, |stage, seed| {
        stage.play(seconds(3), 30);
        for _ in 0..20 {
            stage.held_until = stage.now + ms(50 + seed);
            stage.play(ms(51 + seed), 30);
        }
        stage.play(seconds(5), 30);
    });
}

#[test]
fn a_player_whose_line_turns_slow_is_soon_in_time_again() {
    for (delay_ms, lag_ms) in [(15, 285), (50, 250), (200, 100), (240, 400), (300, 400)] {
        let last_late = |seed| {
            let mut stage = Stage::joined(seed, Link { loss: 0.0, ..usual(delay_ms) });
            stage.play(ms(5_000 + 17 * seed), 30);
            stage.link.delay_ms += lag_ms;
            let first = stage.acted.len();
            for _ in 0..150 {
                stage.act();
                stage.play(ms(33), 0);
            }
            stage.play(seconds(5), 0);
            let is_late = |acted: &Acted| !matches!(stage.logged[&acted.input.number], Answer::Accepted(_));
            33 * stage.acted[first..].iter().rposition(is_late).unwrap()
        };
        let slowest = (0..100).map(last_late).max().unwrap();
        println!("{delay_ms} ms and {lag_ms} more: last late after {slowest} ms");
        assert!(slowest < 2_500, "{delay_ms} ms and {lag_ms} more");
    }
}

#[test]
fn a_player_whose_line_grows_a_little_or_who_was_misled_by_a_step_of_the_clock_is_in_time_in_the_end() {
    type Change = fn(&mut Stage);
    let changes: [(u64, Change); 3] = [
        (247, |stage| stage.link.delay_ms += 11),
        (258, |stage| stage.epoch = stage.epoch + ms(30)),
        (258, |stage| stage.epoch = stage.epoch - seconds(3_600)),
    ];
    for (delay_ms, change) in changes {
        let stays_late = |&seed: &u64| {
            let mut stage = Stage::joined(seed, Link { loss: 0.0, ..usual(delay_ms) });
            stage.terms.version += 1;
            stage.terms.schedule.tick = Tick(1_000_000);
            stage.play(ms(20_000 + 200 * seed), 5);
            change(&mut stage);
            stage.play(seconds(40), 5);
            let settled = stage.acted.len();
            stage.play(seconds(10), 30);
            stage.late_share(settled) > 0.0
        };
        assert_eq!((0..50).filter(stays_late).count(), 0, "from {delay_ms} ms");
    }
}

/// The pings that waited for the handshake say nothing of the line's jitter.
#[test]
fn a_far_newcomer_stamps_ahead_from_their_first_input() {
    for (seed, handshake) in (0..30).zip((1..=3).cycle()) {
        let mut stage = Stage::arriving(seed, usual(285));
        stage.handshake = handshake;
        stage.play(seconds(6), 30);
        assert!(stage.late_share(0) < 0.02, "seed {seed}: {}", stage.late_share(0));
    }
}
