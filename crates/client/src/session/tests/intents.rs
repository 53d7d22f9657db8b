//! The latest intent holds, whatever became of the input that carried it.

use quayside_wire::{Answer, Reason, Schedule};
use quayside_world::{InputNumber, Intent, Tick};

use super::stage::{Ailment, Link, Stage, ms};
use super::{seconds, usual};
use crate::Session;

const WALK: Intent = Intent { heading: 0, facing: 0, pace: 80, deeds: 0 };

fn act(stage: &mut Stage, intent: Intent) {
    stage.intent = intent;
    stage.act();
}

fn walking() -> Stage {
    let mut stage = Stage::with_partner(1, Link { loss: 0.0, ..usual(20) }, 1);
    act(&mut stage, WALK);
    stage.play(seconds(1), 0);
    stage
}

/// The latest input that the venue has accepted.
fn holds(stage: &Stage) -> Option<(Intent, Tick)> {
    let is_accepted = |number| matches!(stage.logged.get(&number), Some(Answer::Accepted(_)));
    stage.acted.iter().rfind(|it| is_accepted(it.input.number)).map(|it| (it.input.intent, it.input.tick))
}

#[test]
fn a_far_players_partner_hears_them_twice_a_second_while_they_hold_a_key() {
    let mut stage = Stage::with_partner(1, Link { loss: 0.0, ..usual(280) }, 1);
    act(&mut stage, WALK);
    for _ in 0..20 {
        let sent = stage.packets_to_standby;
        stage.play(ms(510), 0);
        assert!(stage.packets_to_standby > sent, "the partner has heard nothing");
    }
}

#[test]
fn a_partner_gets_only_copies_and_pings_while_the_player_acts_and_hears_them_twice_a_second_after_that() {
    let mut stage = walking();
    let [before, after] = [5, 60].map(|inputs| {
        for _ in 0..inputs {
            act(&mut stage, WALK);
            stage.play(ms(100), 0);
        }
        stage.packets_to_standby
    });
    assert!(after - before <= 2 * 60 + 4, "{} packets in 6 s", after - before);
    // The last copy left 60 ms ago.
    for within_ms in [450, 510, 510] {
        let sent = stage.packets_to_standby;
        stage.play(ms(within_ms), 0);
        assert!(stage.packets_to_standby > sent, "the partner has heard nothing");
    }
}

#[test]
fn a_stop_that_is_made_while_the_ticket_is_being_renewed_is_not_lost() {
    let mut stage = walking();
    assert!(stage.close(Reason::BadTicket));
    act(&mut stage, Intent::default());
    stage.play(ms(500), 0);
    stage.session.call(stage.now, "join", Session::join);
    stage.play(seconds(5), 0);
    assert_eq!(holds(&stage).unwrap().0, Intent::default());
}

/// The player runs and steers 30 times a second while their line is down, and lets go 5 s before it is back.
#[test]
fn a_stop_at_the_end_of_an_outage_is_not_lost_however_many_inputs_are_waiting() {
    for outage_s in [30, 40] {
        let mut stage = walking();
        stage.line_down_until = stage.now + seconds(outage_s);
        for _ in 0..30 * (outage_s - 5) {
            act(&mut stage, WALK);
            stage.play(ms(33), 0);
        }
        act(&mut stage, Intent::default());
        stage.play(seconds(30), 0);
        assert_eq!(holds(&stage).unwrap().0, Intent::default(), "after {outage_s} s");
    }
}

/// The line is down for long enough that the venue ends the intent.
#[test]
fn a_key_that_is_pressed_again_during_an_outage_walks_on_after_it() {
    for (outage_ms, let_go_at_ms) in [(3_000, 2_400), (2_100, 1_300), (2_100, 300)] {
        let mut stage = walking();
        let went_down = stage.terms.schedule.tick_at(stage.venue_time());
        stage.line_down_until = stage.now + ms(outage_ms);
        stage.play(ms(let_go_at_ms), 0);
        act(&mut stage, Intent::default());
        stage.play(ms(100), 0);
        act(&mut stage, WALK);
        stage.play(seconds(20), 0);
        let (intent, tick) = holds(&stage).unwrap();
        assert!(intent == WALK && tick > went_down, "let go after {let_go_at_ms} ms of {outage_ms}");
    }
}

/// An earlier session may have left the body walking.
#[test]
fn a_refused_stop_is_made_again_after_a_takeover() {
    let mut stage = Stage::arriving(1, Link { delay_ms: 20, ..Link::default() });
    stage.logged.insert(InputNumber(5), Answer::Accepted(Tick(90)));
    stage.play(seconds(1), 0);
    assert_eq!(stage.acted, [], "a player who has given no intent is owed none");
    stage.held_until = stage.now + ms(400);
    act(&mut stage, Intent::default());
    stage.play(seconds(10), 0);
    assert!(holds(&stage).is_some());
}

#[test]
fn a_key_that_is_held_walks_on_after_gates_have_returned_pings_and_seated_nobody() {
    let mut stage = walking();
    let was_seated = stage.terms.schedule.tick_at(stage.venue_time());
    stage.drop_line();
    for _ in 0..3_000 {
        stage.play(ms(1), 0);
        stage.afflict_all(Some(Ailment::CutOff));
    }
    stage.afflict_all(None);
    stage.play(seconds(10), 0);
    assert!(holds(&stage).is_some_and(|(intent, tick)| intent == WALK && tick > was_seated));
}

/// Bug 12. Gates that are cut off from the player's shard go on replying, so nothing tells of the lapse.
#[test]
fn a_key_that_is_held_is_made_again_before_it_could_lapse_unseen() {
    let mut stage = walking();
    for _ in 0..6 {
        let (_, before) = holds(&stage).unwrap();
        stage.play(ms(1_700), 0);
        assert!(
            holds(&stage).is_some_and(|(intent, tick)| intent == WALK && tick > before),
            "it was not made again"
        );
    }
    act(&mut stage, Intent::default());
    let acted = stage.acted.len();
    stage.play(seconds(6), 0);
    assert_eq!(stage.acted.len(), acted, "a stop cannot lapse");
}

/// The rules would hear only the first.
#[track_caller]
fn assert_no_two_words_share_a_tick(mut ticks: Vec<Tick>) {
    ticks.sort_unstable();
    assert_eq!(ticks.windows(2).find(|pair| pair[0] == pair[1]), None);
}

fn say(stage: &mut Stage) -> Tick {
    stage.session.say(stage.now, 1).unwrap().0.input.tick
}

#[test]
fn no_word_is_stamped_for_an_accepted_ones_tick_when_the_schedule_has_gone_back() {
    let mut stage = walking();
    let stood_at = stage.terms.schedule.tick_at(stage.venue_time());
    let say_for_4_s =
        |stage: &mut Stage| Vec::from_iter((0..40).map(|_| (stage.play(ms(100), 0), say(stage)).1));
    let before = say_for_4_s(&mut stage);
    stage.terms.version += 1;
    stage.terms.schedule = Schedule { tick: stood_at, starts: stage.venue_time() };
    let after = say_for_4_s(&mut stage);
    assert!(after.last() < before.last().map(|&it| it + 5).as_ref(), "the clock has not gone back");
    assert_no_two_words_share_a_tick([before, after].concat());
}

#[test]
fn no_word_is_stamped_for_an_accepted_ones_tick_when_many_are_said_at_once() {
    let mut stage = walking();
    assert_no_two_words_share_a_tick(Vec::from_iter((0..100).map(|_| say(&mut stage))));
}
