//! What the lines and the habits of real homes do to a session.

use std::time::Duration;

use quayside_wire::{Answer, CueDown, CueNumber, Down, Seat};
use quayside_world::{Intent, Stance};

use super::stage::{Link, Stage, ms};
use super::{seconds, usual};

/// Acts ten times a second for 30 s, while a queue grows to `longest` at half a second a second and then stands.
/// Gives each input's answer, and by how many ticks its stamp is before the tick in which the player acted.
fn play_through(longest: Duration, queue: fn(&mut Stage) -> &mut Duration) -> Vec<(Answer, u64)> {
    let mut stage = Stage::joined(1, Link { loss: 0.0, ..usual(15) });
    stage.play(seconds(30), 0);
    let mut ticks = Vec::new();
    for nth in 0..300 {
        *queue(&mut stage) = longest.min(ms(50 * nth));
        ticks.push(stage.terms.schedule.tick_at(stage.venue_time()));
        stage.act();
        stage.play(ms(100), 0);
    }
    stage.play(seconds(5), 0);
    let inputs = stage.acted.iter().map(|acted| acted.input).zip(ticks);
    inputs.map(|(input, acted)| (stage.logged[&input.number], acted.0.saturating_sub(input.tick.0))).collect()
}

fn refused(outcomes: &[(Answer, u64)]) -> usize {
    outcomes.iter().filter(|(answer, _)| !matches!(answer, Answer::Accepted(_))).count()
}

#[test]
fn a_queue_on_the_way_down_makes_no_input_late() {
    let refusals = [600, 1_000].map(|queue| refused(&play_through(ms(queue), |it| &mut it.down_queue)));
    assert_eq!(refusals, [0, 0], "of 300, each of which reached the gate within 30 ms");
}

#[test]
fn a_queue_on_the_way_down_puts_no_input_before_the_tick_in_which_the_player_acted() {
    let furthest_back = [200, 400, 1_000].map(|queue| {
        let outcomes = play_through(ms(queue), |it| &mut it.down_queue);
        let accepted = outcomes.iter().filter(|(answer, _)| matches!(answer, Answer::Accepted(_)));
        accepted.map(|&(_, back)| back).max().unwrap()
    });
    assert!(furthest_back.iter().all(|&ticks| ticks <= 1), "{furthest_back:?} ticks");
}

/// A path that turns long both ways is followed within 4 s.
#[test]
fn a_queue_on_the_way_up_is_followed_as_soon_as_a_longer_path_is() {
    let refusals = [400, 1_000].map(|queue| refused(&play_through(ms(queue), |it| &mut it.up_queue)[60..]));
    assert_eq!(refusals, [0, 0], "from 4 s after the queue had stopped growing");
}

#[test]
fn a_stop_that_is_refused_as_late_is_made_again() {
    let mut stage = Stage::joined(1, Link { delay_ms: 20, ..Link::default() });
    let walk = stage.session.act(stage.now, Intent::new(Stance::Walk, 0, 200)).unwrap();
    stage.play(seconds(1), 0);
    stage.held_until = stage.now + ms(400);
    stage.session.act(stage.now, Intent::default()).unwrap();
    stage.play(seconds(10), 0);
    let holds = stage.logged.iter().rfind(|(_, answer)| matches!(answer, Answer::Accepted(_)));
    assert_ne!(*holds.unwrap().0, walk.input.number, "the body walks on: {:?}", stage.logged);
}

/// How far the player's clock was ever wrong, in ms, looking once a second.
fn worst_clock_error(stage: &mut Stage, span_s: u64, mut each_second: impl FnMut(&mut Stage, u64)) -> u64 {
    let errors = (0..span_s).map(|second| {
        each_second(stage, second);
        stage.play(seconds(1), 10);
        stage.session.venue_time(stage.now).unwrap().0.abs_diff(stage.venue_time().0) / 1_000
    });
    errors.max().unwrap()
}

#[test]
fn no_pattern_of_queues_moves_the_clock_and_drift_is_followed_through_them() {
    // For each second: the queues up and down, in ms.
    let patterns: [fn(u64) -> (u64, u64); 6] = [
        |second| (0, 2 * second),
        |second| (second, 0),
        |_| (150, 400),
        |second| if second / 40 % 2 == 0 { (200, 0) } else { (0, 200) },
        |second| (0, 100 + second * 7_919 % 300),
        |second| (if second > 60 { 120 } else { 0 }, if second % 100 < 70 { 250 } else { 0 }),
    ];
    for (nth, pattern) in patterns.iter().enumerate() {
        for (seed, drift_us) in [(1, -200), (2, 0), (3, 200)] {
            let mut stage = Stage::joined(seed, usual(40));
            stage.play(seconds(3), 10);
            let worst = worst_clock_error(&mut stage, 300, |stage, second| {
                (stage.up_queue, stage.down_queue) = (ms(pattern(second).0), ms(pattern(second).1));
                stage.epoch.0 = stage.epoch.0.saturating_add_signed(drift_us);
            });
            assert!(worst <= 20, "pattern {nth}, {drift_us} ppm: {worst} ms");
        }
    }
}

#[test]
fn a_clock_that_was_set_during_a_download_is_put_right_when_it_ends() {
    let mut stage = Stage::arriving(1, usual(40));
    stage.down_queue = ms(300);
    stage.play(seconds(20), 10);
    stage.down_queue = ms(0);
    stage.play(seconds(4), 10);
    assert!(worst_clock_error(&mut stage, 10, |_, _| {}) <= 10);
}

#[test]
fn a_step_of_the_clock_is_followed_on_a_path_that_has_grown_longer_for_good() {
    let mut stage = Stage::joined(1, usual(20));
    stage.play(seconds(10), 10);
    stage.link.delay_ms = 200;
    stage.play(seconds(60), 10);
    stage.epoch = stage.epoch + ms(120);
    stage.play(seconds(40), 10);
    assert!(worst_clock_error(&mut stage, 10, |_, _| {}) <= 10);
}

/// Such a step is shorter than the round trip, so no trip seems to take less than no time.
#[test]
fn a_far_player_still_stamps_ahead_after_the_venues_clock_has_stepped_back_and_forth() {
    for (seed, step_ms) in (0..12).zip([150, 300, 500].into_iter().cycle()) {
        let mut stage = Stage::joined(seed, Link { loss: 0.0, ..usual(300) });
        stage.play(seconds(6), 8);
        stage.epoch = stage.epoch - ms(step_ms);
        stage.play(seconds(3), 8);
        stage.epoch = stage.epoch + ms(step_ms);
        stage.play(seconds(2), 8);
        let first = stage.acted.len();
        stage.play(seconds(10), 8);
        assert_eq!(stage.late_share(first), 0.0, "seed {seed}, {step_ms} ms");
    }
}

/// On a path that has grown longer, a step looks just like queues that come and go.
#[test]
fn a_player_whose_inputs_are_all_refused_as_late_reads_the_clock_afresh() {
    for (seed, delay_ms) in (0..6).zip([20, 100].into_iter().cycle()) {
        let mut stage = Stage::joined(seed, Link { loss: 0.0, ..usual(delay_ms) });
        stage.play(seconds(3), 8);
        stage.link.delay_ms = 300;
        stage.play(ms(500), 8);
        stage.epoch = stage.epoch - ms(500);
        stage.play(seconds(20), 8);
        stage.epoch = stage.epoch + ms(500);
        stage.play(seconds(9), 8);
        let first = stage.acted.len();
        stage.play(seconds(10), 8);
        assert_eq!(stage.late_share(first), 0.0, "seed {seed}");
    }
}

#[test]
fn a_download_makes_no_near_player_far_and_no_far_player_late() {
    for (seed, delay_ms) in (0..60).zip([100, 240, 249, 260, 280, 300].into_iter().cycle()) {
        let mut stage = Stage::joined(seed, Link { loss: 0.0, ..usual(delay_ms) });
        stage.play(seconds(10), 10);
        let first = stage.acted.len();
        for queue_ms in (0..=600).step_by(50).chain([600; 400]).chain([0; 100]) {
            stage.down_queue = ms(queue_ms);
            stage.play(ms(100), 10);
        }
        assert!(delay_ms > 250 || stage.acted.iter().all(|it| it.lead == 0), "seed {seed}, {delay_ms} ms");
        assert_eq!(stage.late_share(first), 0.0, "seed {seed}, {delay_ms} ms");
    }
}

#[test]
fn a_download_that_starts_all_at_once_costs_no_input_though_the_gate_seems_to_fall_silent() {
    for (seed, delay_ms) in (0..60).zip([15, 40, 80, 150].into_iter().cycle()) {
        let mut stage = Stage::with_partner(seed, Link { loss: 0.0, ..usual(delay_ms) }, 1 + seed as u32 % 3);
        let first = stage.acted.len();
        for (queue_ms, span_s) in [(1_000, 12), (0, 5), (1_500, 12), (0, 5)] {
            stage.down_queue = ms(queue_ms);
            stage.play(seconds(span_s), 20);
            assert_eq!(stage.late_share(first), 0.0, "seed {seed}, {delay_ms} ms and {queue_ms} more");
        }
        stage.play(seconds(2), 0);
        stage.assert_each_input_was_answered_once_as_logged();
    }
}

#[test]
fn an_intent_that_lapsed_while_the_line_was_down_is_made_again_without_its_jump() {
    let mut stage = Stage::with_partner(1, Link { loss: 0.0, ..usual(20) }, 1);
    let (walk, first) = (Intent::new(Stance::Walk, 0, 200), stage.acted.len());
    stage.intent = walk.and_jump();
    stage.act();
    stage.play(seconds(10), 0);
    assert_eq!(stage.acted.len(), first + 1 + 6, "once in 1.5 s, and no oftener");
    assert_eq!(stage.late_share(first), 0.0);
    stage.line_down_until = stage.now + seconds(3);
    stage.play(seconds(3), 0);
    let back = stage.acted.len();
    assert_eq!(back, first + 1 + 7, "one input waits for the line");
    stage.play(seconds(2), 0);
    assert!(stage.acted.len() > back);
    stage.play(seconds(15), 0);
    assert!(stage.acted.len() <= back + 12, "once at the line's return, and then once in 1.5 s");
    assert!(stage.acted[first + 1..].iter().all(|it| it.input.intent == walk));
    assert_eq!(stage.late_share(back), 0.0);
}

/// The replies that were queued go on coming while no gate hears the player, so the silence seems short.
#[test]
fn an_intent_that_lapsed_while_a_queue_on_the_way_down_emptied_is_made_again() {
    let mut stage = Stage::joined(1, Link { loss: 0.0, ..usual(20) });
    stage.intent = Intent::new(Stance::Walk, 0, 200);
    stage.act();
    for nth in 0..=60 {
        stage.down_queue = ms(20 * nth).min(ms(1_100));
        stage.play(ms(100), 0);
    }
    let (acted, link) = (stage.acted.len(), stage.link);
    // What is sent from now on is lost, and what is on its way is not.
    stage.link.loss = 1.0;
    stage.play(ms(1_800), 0);
    (stage.link, stage.down_queue) = (link, Duration::ZERO);
    assert!(stage.acted.len() > acted, "no input fell in the silence");
    let back = stage.terms.schedule.tick_at(stage.venue_time());
    stage.play(seconds(5), 0);
    assert!(stage.logged.values().any(|it| matches!(it, Answer::Accepted(tick) if *tick > back)));
}

#[test]
fn a_leave_waits_for_the_verdict_on_a_cue() {
    let mut stage = Stage::joined(1, Link { loss: 0.0, ..usual(20) });
    let key = stage.session.give_cue(stage.now, 9).unwrap();
    stage.session.leave(stage.now);
    stage.play(ms(300), 0);
    assert!(!stage.left);
    let mut verdict = Vec::new();
    Down::Cue(CueDown::Verdict { key, verdict: Ok(CueNumber(1)) }).encode(Seat(0), &mut verdict);
    stage.session.receive_on(stage.now, 0, &verdict);
    stage.play(ms(300), 0);
    assert!(stage.left);
}

/// Bug 217. It would wait for their verdicts too.
#[test]
fn a_leave_is_not_put_off_by_further_cues() {
    let mut stage = Stage::joined(1, Link { loss: 0.0, ..usual(20) });
    stage.session.leave(stage.now);
    assert!(stage.session.give_cue(stage.now, 9).is_none());
    stage.play(ms(300), 0);
    assert!(stage.left);
}

/// From the line's return to the player's next frame.
fn slowest_return(handshake: u32, delay_ms: u64, outages_ms: impl Iterator<Item = u64>) -> Duration {
    let time_to_return = |outage_ms: u64| {
        let mut stage = Stage::with_partner(outage_ms, Link { loss: 0.0, ..usual(delay_ms) }, handshake);
        stage.line_down_until = stage.now + ms(outage_ms);
        stage.play(ms(outage_ms), 10);
        let frames = stage.frames.len();
        while !stage.session.is_seated() || stage.frames.len() == frames {
            stage.play(ms(1), 10);
        }
        stage.now - stage.line_down_until
    };
    outages_ms.map(time_to_return).max().unwrap()
}

#[test]
fn a_player_is_back_within_2_s_of_their_line_and_within_5_s_after_an_outage_of_over_10_s() {
    for (handshake, delay_ms) in [(1, 15), (3, 15), (1, 100), (2, 100), (1, 300)] {
        let short = slowest_return(handshake, delay_ms, (500..=10_000).step_by(97));
        let long = slowest_return(handshake, delay_ms, (10_000..=80_000).step_by(997));
        println!("{handshake} round trips to connect, {delay_ms} ms: {short:?} and {long:?}");
        assert!(short <= seconds(2) && long <= seconds(5));
    }
}

/// A browser's WebTransport takes two round trips to open, and a WebSocket three.
#[test]
fn a_browser_that_is_300_ms_away_is_back_within_2_s_of_its_line() {
    let slowest = [2, 3].map(|handshake| slowest_return(handshake, 300, (500..=10_000).step_by(97)));
    assert!(slowest.iter().all(|&it| it <= seconds(2)), "{slowest:?}");
}

#[test]
fn a_browser_that_is_300_ms_away_is_back_within_5_s_after_an_outage_of_over_10_s() {
    let slowest = [2, 3].map(|handshake| slowest_return(handshake, 300, (10_000..=80_000).step_by(997)));
    assert!(slowest.iter().all(|&it| it <= seconds(5)), "{slowest:?} to be back");
}

#[test]
fn a_browser_at_any_distance_up_to_300_ms_is_back_in_time_after_an_outage_of_its_line() {
    for (handshake, delay_ms) in [(2, 140), (3, 140), (2, 250), (3, 250)] {
        let slowest = slowest_return(handshake, delay_ms, (10_000..=45_000).step_by(997));
        assert!(slowest <= seconds(5), "{handshake} round trips of twice {delay_ms} ms: {slowest:?}");
    }
}

#[test]
fn a_player_gets_every_final_tick_over_a_lossy_line_and_through_a_short_outage() {
    for (seed, delay_ms) in (0..12).zip([15, 100, 300].into_iter().cycle()) {
        let mut stage = Stage::with_partner(seed, usual(delay_ms), 1);
        let first = stage.terms.schedule.tick_at(stage.venue_time());
        stage.link.loss = 0.05;
        stage.play(seconds(10), seed as u32 % 2 * 10);
        stage.link.loss = 0.0;
        stage.line_down_until = stage.now + ms(400);
        stage.play(seconds(4), 0);
        assert_eq!(stage.finals.range(first..first + 360).count(), 360, "seed {seed}, {delay_ms} ms");
    }
}

/// Returns how many inputs are refused, though the way up stays short.
fn refused_in_a_sudden_download(queue: Duration) -> usize {
    let mut stage = Stage::with_partner(1, Link { loss: 0.0, ..usual(15) }, 1);
    stage.down_queue = queue;
    stage.play(seconds(20), 10);
    stage.down_queue = Duration::ZERO;
    stage.play(seconds(10), 0);
    stage.assert_each_input_was_answered_once_as_logged();
    stage.logged.values().filter(|it| !matches!(it, Answer::Accepted(_))).count()
}

#[test]
fn a_download_that_adds_a_second_at_once_costs_no_input() {
    assert_eq!(refused_in_a_sudden_download(seconds(1)), 0);
}

#[test]
fn a_download_that_adds_up_to_three_and_a_half_seconds_costs_no_input() {
    let refusals = [2_000, 2_500, 3_000, 3_500].map(|queue| refused_in_a_sudden_download(ms(queue)));
    assert_eq!(refusals, [0; 4], "inputs were refused");
}

/// An open bug: see `journal/bugs/bug-83-a-download-costs-final-ticks.md`.
#[test]
#[should_panic(expected = "the only open connection was hung up")]
fn a_player_with_no_partner_keeps_their_connection_when_a_download_adds_four_seconds_at_once() {
    let mut stage = Stage::joined(1, Link { loss: 0.0, ..usual(15) });
    let attempt = stage.session.attempt();
    stage.down_queue = seconds(4);
    stage.play(seconds(3), 10);
    assert_eq!(stage.session.attempt(), attempt, "the only open connection was hung up");
}

/// An open bug: see `journal/bugs/bug-a-sudden-download-costs-inputs.md`.
#[test]
#[should_panic(expected = "inputs were refused")]
fn a_download_that_adds_six_seconds_costs_no_input() {
    assert_eq!(refused_in_a_sudden_download(seconds(6)), 0, "inputs were refused");
}
