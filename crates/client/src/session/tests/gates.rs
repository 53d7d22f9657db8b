//! Changing gate.

use std::time::Duration;

use quayside_wire::{
    Answer, Down, FrameWriter, Partner, PlayerId, Pong, Purpose, Reason, Schedule, Seat, SessionId, Terms,
    Tier, Welcome,
};
use quayside_world::{InputNumber, Intent, Stance, Tick};

use super::stage::{Ailment, BODY, Link, Stage, ms};
use super::{seconds, usual};
use crate::{ConnectionAction, Session};

const FAILURES: [Ailment; 3] = [Ailment::Dead, Ailment::CutOff, Ailment::CannotReachTheLog];

fn playing(seed: u64, delay_ms: u64, handshake: u32) -> Stage {
    let mut stage = Stage::joined(seed, Link { loss: 0.0, ..usual(delay_ms) });
    stage.handshake = handshake;
    stage.play(seconds(if handshake > 1 { 7 } else { 5 }), 30);
    stage
}

/// From the fault until the player is seated at another gate.
fn time_to_return(stage: &mut Stage, ailment: Ailment) -> Duration {
    let (failed, gates) = (stage.now, stage.gates_used);
    stage.afflict(ailment);
    while stage.gates_used == gates || !stage.session.is_seated() {
        stage.play(ms(1), 30);
        assert!(stage.now < failed + seconds(10));
    }
    stage.now - failed
}

#[test]
fn a_player_is_playing_again_within_2_s_of_their_gate_failing() {
    for (handshake, delay_ms) in (1..=3).flat_map(|trips| [15, 50, 90, 110, 300].map(|ms| (trips, ms))) {
        let slowest = FAILURES.map(|ailment| {
            let each = (0..10).map(|seed| {
                let mut stage = playing(seed, delay_ms, handshake);
                let took = time_to_return(&mut stage, ailment);
                assert_eq!((stage.gates_used, stage.session.body()), (2, Some(BODY)));
                let back = stage.acted.len();
                stage.play(seconds(1), 30);
                stage.play(seconds(2), 0);
                assert_eq!(stage.late_share(back), 0.0);
                stage.assert_each_input_was_answered_once_as_logged();
                took
            });
            each.max().unwrap()
        });
        println!("{handshake} round trips to connect, {delay_ms} ms: {slowest:?}");
        assert!(slowest.iter().all(|&took| took <= seconds(2)));
    }
}

#[test]
fn a_player_who_has_only_just_joined_or_changed_gate_is_playing_again_within_2_s_of_its_failing() {
    let delays = [15, 50, 90, 110, 150, 200, 240, 260, 300];
    for (handshake, delay_ms) in (1..=3).flat_map(|trips| delays.map(|ms| (trips, ms))) {
        let (mut joined, mut changed) = (Duration::ZERO, Duration::ZERO);
        for (seed, after_ms) in (0..40).zip([0, 30, 100, 300, 600, 1_000, 2_000, 4_000].into_iter().cycle()) {
            let mut stage = Stage::arriving(seed, Link { loss: 0.0, ..usual(delay_ms) });
            stage.handshake = handshake;
            while !stage.session.is_seated() {
                stage.play(ms(1), 0);
            }
            for slowest in [&mut joined, &mut changed] {
                stage.play(ms(after_ms), 30);
                *slowest = time_to_return(&mut stage, Ailment::Dead).max(*slowest);
            }
        }
        println!("{handshake} round trips to connect, {delay_ms} ms: {joined:?} and {changed:?}");
        assert!(joined.max(changed) <= seconds(2));
    }
}

#[test]
fn a_player_whose_first_choice_of_gate_is_dead_too_is_playing_again_within_2_s() {
    for (seed, delay_ms) in (0..60).zip([15, 50, 90, 110, 300].into_iter().cycle()) {
        let mut stage = Stage::joined(seed, Link { loss: 0.0, ..usual(delay_ms) });
        (stage.handshake, stage.dead_ahead) = (1, 1);
        stage.play(seconds(12), 30);
        let took = time_to_return(&mut stage, Ailment::Dead);
        assert!(stage.dead_ahead == 0 && took <= seconds(2), "{delay_ms} ms: {took:?}");
    }
}

#[test]
fn a_far_player_whose_own_line_dropped_and_who_dials_a_dead_gate_is_playing_again_in_time() {
    for seed in 0..20 {
        let mut stage = playing(seed, 300, 1);
        stage.drop_line();
        stage.dead_ahead = 1;
        stage.play(ms(1_500), 30);
        assert!(stage.session.is_seated() && stage.dead_ahead == 0, "seed {seed}");
    }
}

#[test]
fn a_player_whose_handshake_is_queued_keeps_their_place() {
    for queue_ms in (300..=1_500).step_by(100) {
        let mut stage = playing(queue_ms, 30, 1);
        stage.queue = ms(queue_ms);
        let took = time_to_return(&mut stage, Ailment::Dead);
        assert!(took <= ms(queue_ms + 700), "{queue_ms} ms: {took:?}");
        assert!(stage.dials() <= 4, "{queue_ms} ms: {}", stage.dials());
    }
}

#[test]
fn a_far_player_whose_handshake_was_slow_waits_for_the_welcome_that_is_on_its_way() {
    for queue_ms in (0..=600).step_by(50) {
        let mut stage = playing(queue_ms, 300, 1);
        let (gates, dials) = (stage.gates_used, stage.dials());
        stage.drop_line();
        stage.queue = ms(queue_ms);
        stage.play(ms(1_260 + queue_ms), 30);
        assert!(stage.session.is_seated(), "{queue_ms} ms");
        assert_eq!((stage.gates_used, stage.dials()), (gates + 1, dials + 2));
    }
}

#[test]
fn one_who_comes_back_on_a_line_that_has_turned_slow_does_not_blame_the_gate() {
    let leaves_a_sound_gate = |&seed: &u64| {
        let mut stage = playing(seed, 300, 1);
        stage.held_until = stage.now + ms(500);
        stage.play(ms(500), 20);
        stage.drop_line();
        stage.link = Link { delay_ms: 700, loss: 0.3, ..stage.link };
        while !stage.session.is_seated() {
            stage.play(ms(1), 20);
        }
        let gates = stage.gates_used;
        stage.play(seconds(4), 20);
        stage.gates_used > gates
    };
    let leavers = (0..200).filter(leaves_a_sound_gate).count();
    println!("{leavers} of 200 left");
    assert!(leavers <= 4);
}

#[test]
fn a_player_is_not_put_out_by_a_hello_of_their_own_that_is_read_late_but_is_by_anothers() {
    let mut stage = Stage::arriving(1, Link { loss: 0.0, ..usual(15) });
    stage.handshake = 1;
    stage.play(ms(1), 0);
    stage.gate_stalled_until = seconds(4);
    stage.play(seconds(5), 0);
    assert!(stage.session.is_seated() && stage.gates_used > 1);

    assert!(!stage.close(Reason::Displaced));
    stage.play(seconds(1), 30);
    assert!(stage.session.is_seated());
    stage.play(seconds(10), 0);
    stage.assert_each_input_was_answered_once_as_logged();

    assert!(stage.close(Reason::Replaced));
}

#[test]
fn only_a_session_with_no_body_asks_to_join_and_each_try_is_a_new_session() {
    let mut stage = playing(1, 15, 1);
    let joined = std::mem::take(&mut stage.hellos);
    assert!(joined.iter().all(|&hello| hello == (joined[0].0, Purpose::Join)));
    stage.session.leave(stage.now);
    stage.afflict(Ailment::Dead);
    stage.play(seconds(3), 0);
    let resumed = std::mem::take(&mut stage.hellos);
    assert!(stage.left && !resumed.is_empty());
    assert!(resumed.iter().all(|&(id, purpose)| id == joined[0].0 && purpose != Purpose::Join));

    stage.session.join(stage.now);
    stage.play(seconds(1), 0);
    assert!(matches!(stage.hellos[..], [(id, Purpose::Join), ..] if id != joined[0].0));
}

#[test]
fn a_session_that_is_replaced_gets_its_answers_and_then_stays_out() {
    let mut stage = playing(1, 100, 1);
    (0..3).for_each(|_| stage.act());
    assert!(!stage.close(Reason::Replaced) && !stage.session.can_act(stage.now));
    stage.hellos.clear();
    stage.play(seconds(30), 30);
    stage.assert_each_input_was_answered_once_as_logged();
    assert!(stage.ended == Some(Reason::Replaced) && stage.hellos.is_empty());
}

#[test]
fn only_a_far_player_keeps_a_standby_and_it_is_sent_less_than_a_packet_a_second() {
    for (delay_ms, is_far) in [(15, false), (70, false), (120, true), (300, true)] {
        let mut stage = playing(1, delay_ms, 1);
        // A hiccup makes anyone dial one.
        stage.held_until = stage.now + ms(400);
        stage.play(ms(400), 10);
        assert!(stage.has_standby());
        stage.play(seconds(40), 10);
        let (dials, packets) = (stage.dials(), stage.packets_to_standby);
        stage.play(seconds(60), 10);
        assert_eq!((stage.has_standby(), stage.dials(), stage.gates_used), (is_far, dials, 1));
        assert!(stage.packets_to_standby - packets <= 40);
    }
}

#[test]
fn a_player_who_is_asked_to_move_loses_no_input_and_never_has_two_gates_frames() {
    for (seed, delay_ms) in (0..30).zip([15, 90, 300].into_iter().cycle()) {
        let mut stage = playing(seed, delay_ms, 2);
        let (inputs, frames) = (stage.acted.len(), stage.frames.len());
        assert!(time_to_return(&mut stage, Ailment::Draining) < seconds(2));
        stage.play(seconds(2), 30);
        stage.play(seconds(2), 0);
        assert_eq!(stage.late_share(inputs), 0.0, "{delay_ms} ms");
        // Thirty in a second, and one or two for jitter and doubles.
        assert!(stage.frames[frames..].windows(34).all(|run| run[33] - run[0] > seconds(1)), "{delay_ms} ms");
    }
}

#[test]
fn a_sound_gate_is_not_left_and_a_venue_that_is_down_is_not_stampeded() {
    let mut stage = Stage::joined(1, Link { loss: 0.05, ..usual(300) });
    stage.play(seconds(600), 10);
    assert_eq!(stage.gates_used, 1);

    stage.link.delay_ms = 20;
    stage.play(seconds(20), 10);
    let dials = stage.dials();
    stage.outage = true;
    stage.play(seconds(60), 30);
    assert!((5..24).contains(&(stage.dials() - dials)), "{}", stage.dials() - dials);
    stage.outage = false;
    stage.play(seconds(10), 0);
    stage.assert_each_input_was_answered_once_as_logged();
}

/// No later input's answer shows that the gate is at work.
#[test]
fn a_far_player_does_not_leave_their_gate_because_the_answer_to_their_last_input_was_lost() {
    for (delay_ms, seed) in [280, 300].into_iter().flat_map(|delay| (0..4).map(move |seed| (delay, seed))) {
        let mut stage = Stage::with_partner(seed, Link { loss: 0.0, ..usual(delay_ms) }, 1);
        let gates = stage.gates_used;
        stage.act();
        stage.play(ms(delay_ms - 10), 0);
        stage.line_down_until = stage.now + ms(70);
        // That is when the input is first overdue.
        stage.play(ms(delay_ms + 50), 0);
        stage.line_down_until = stage.now + ms(70);
        stage.play(seconds(3), 0);
        assert_eq!(stage.gates_used, gates, "seed {seed}, {delay_ms} ms away");
        stage.assert_each_input_was_answered_once_as_logged();
    }
}

#[test]
fn a_player_who_holds_a_key_is_heard_twice_a_second() {
    let mut stage = playing(1, 15, 1);
    stage.play(seconds(5), 0);
    stage.session.act(stage.now, quayside_world::Intent { pace: 65, ..Default::default() }).unwrap();
    for _ in 0..20 {
        let before = stage.packets_up;
        stage.play(ms(510), 0);
        assert!(stage.packets_up > before);
    }
}

/// A far newcomer may reach their partner before they have read the clock.
#[test]
fn a_newcomer_whom_a_partner_covers_leaves_only_a_gate_that_has_shown_them_nothing() {
    let (terms, last_input) = (Stage::arriving(0, usual(300)).terms, InputNumber(0));
    let welcome = Welcome {
        attempt: 1,
        player: PlayerId(1),
        body: BODY,
        since: Tick(1),
        last_input,
        terms,
        cluster: 1,
        world: 1,
    };
    for (has_shown, action) in [(true, None), (false, Some(ConnectionAction::Move))] {
        let (mut session, mut own, mut partners) = (Session::new("", SessionId(1)), Vec::new(), Vec::new());
        session.connected(ms(0));
        let (received, sent) = (terms.schedule.starts, terms.schedule.starts);
        Down::Pong(Pong { echo: 0, received, sent, terms }).encode(Seat(0), &mut own);
        Down::Welcome(welcome).encode(Seat(0), &mut own);
        Down::Partner(Partner { attempt: 1, serial: 1, gate: 0, address: "b" }).encode(Seat(0), &mut own);
        if has_shown {
            FrameWriter::write_blank(Seat(0), [(Tick(9), Tier::Own { last_input })], &mut own);
        }
        session.receive(ms(600), &own, |_| {}).unwrap();
        assert!(!session.is_seated());
        assert_eq!(session.connection_action(ms(600)), Some(ConnectionAction::DialStandby));

        Down::Welcome(welcome).encode(Seat(0), &mut partners);
        let covered = (Tick(1), Tier::Final { digest: Default::default() });
        FrameWriter::write_blank(Seat(0), [covered], &mut partners);
        session.receive_from_standby(ms(620), &partners, |_| {}).unwrap();
        assert_eq!(session.connection_action(ms(620)), action);
        if action.is_some() {
            assert_hushes_and_still_hears_its_old_gate(&mut session, ms(620));
        }
    }
}

/// The old gate's word to move on is not taken for the new one's.
fn assert_hushes_and_still_hears_its_old_gate(session: &mut Session, now: Duration) {
    let (mut up, mut down) = (Vec::new(), Vec::new());
    assert!(session.transmit_to_old_gate(now, Seat(0), &mut up));
    let said = Vec::from_iter(quayside_wire::envelopes(&up).flatten().flat_map(quayside_wire::Up::decode));
    assert!(matches!(said[..], [quayside_wire::Up::Roles(roles)] if roles.attempt == 2), "{said:?}");

    FrameWriter::write_blank(Seat(0), [(Tick(3), Tier::Final { digest: Default::default() })], &mut down);
    Down::Move { address: "c" }.encode(Seat(0), &mut down);
    session.receive_from_old_gate(now, &down, |_| {}).unwrap();
    assert!(session.finals.are_lacking(), "tick 3 has come, and tick 2 has not");
    assert_eq!(session.asked_to_move, None);
}

/// Once they have reached their partner, their gate may have let them in, and the welcome may have been lost.
#[test]
fn a_newcomer_joins_elsewhere_only_if_sent_on_before_they_have_reached_their_partner() {
    for (is_sent_on_first, action) in [(true, Some(ConnectionAction::Switch)), (false, None)] {
        let (mut session, mut named, mut ready, mut sent_on) =
            (Session::new("", SessionId(1)), Vec::new(), Vec::new(), Vec::new());
        Down::Partner(Partner { attempt: 1, serial: 1, gate: 0, address: "b" }).encode(Seat(0), &mut named);
        Down::Ready.encode(Seat(0), &mut ready);
        Down::Move { address: "b" }.encode(Seat(0), &mut sent_on);
        let terms = Stage::arriving(0, usual(15)).terms;
        let (received, sent) = (terms.schedule.starts, terms.schedule.starts);
        Down::Pong(Pong { echo: 0, received, sent, terms }).encode(Seat(0), &mut named);

        session.connected(ms(0));
        session.receive(ms(30), &named, |_| {}).unwrap();
        if is_sent_on_first {
            session.receive(ms(30), &sent_on, |_| {}).unwrap();
        }
        assert_eq!(session.connection_action(ms(30)), Some(ConnectionAction::DialStandby));
        session.receive_from_standby(ms(90), &ready, |_| {}).unwrap();
        session.receive(ms(90), &sent_on, |_| {}).unwrap();
        assert_eq!(session.connection_action(ms(90)), action);
    }
}

#[test]
fn a_newcomer_who_is_welcomed_twice_asks_for_no_tick_that_they_have() {
    let (terms, last_input) = (Stage::arriving(0, usual(300)).terms, InputNumber(0));
    let mut session = Session::new("", SessionId(1));
    for (attempt, ticks) in [(1, 1..20), (2, 20..22)] {
        let (now, mut packet) = (ms(ticks.start * 33), Vec::new());
        session.connected(now);
        let welcome = Welcome {
            attempt,
            player: PlayerId(1),
            body: BODY,
            since: Tick(1),
            last_input,
            terms,
            cluster: 1,
            world: 1,
        };
        Down::Welcome(welcome).encode(Seat(0), &mut packet);
        for tick in ticks {
            FrameWriter::write_blank(
                Seat(0),
                [(Tick(tick), Tier::Final { digest: Default::default() })],
                &mut packet,
            );
        }
        session.receive(now, &packet, |_| {}).unwrap();
    }
    assert_eq!(session.finals.due(), Duration::MAX);
}

/// No shard may have been told of the pings that were returned meanwhile.
#[test]
fn an_intent_is_made_again_after_a_long_wait_for_a_seat() {
    let (terms, last_input) = (Stage::arriving(0, usual(15)).terms, InputNumber(0));
    let mut session = Session::new("", SessionId(1));
    let hear = |session: &mut Session, now: Duration, message: Down| {
        let mut packet = Vec::new();
        message.encode(Seat(0), &mut packet);
        session.receive(now, &packet, |_| {}).unwrap();
    };
    let pong = |now: Duration| {
        let time = terms.schedule.starts + seconds(10) + now;
        Down::Pong(Pong { echo: (now - ms(30)).as_micros() as u64, received: time, sent: time, terms })
    };
    let mut acted = Vec::new();
    for attempt in [1, 2] {
        let from = seconds(3) * (attempt - 1);
        session.connected(from);
        (1..=29).map(|nth| from + ms(100 * nth)).for_each(|now| hear(&mut session, now, pong(now)));
        let now = from + seconds(3);
        let welcome = Welcome {
            attempt,
            player: PlayerId(1),
            body: BODY,
            since: Tick(1),
            last_input,
            terms,
            cluster: 1,
            world: 1,
        };
        hear(&mut session, now, Down::Welcome(welcome));
        hear(&mut session, now, pong(now));
        let walk = Intent::new(Stance::Walk, 0, 50);
        let made = if attempt == 1 { session.act(now, walk).ok() } else { session.act_again(now) };
        let input = made.expect("the intent may have lapsed").input;
        hear(&mut session, now, Down::Answers(BODY, vec![(input.number, Answer::Accepted(input.tick))]));
        acted.push(input.intent);
    }
    assert_eq!(acted[0], acted[1]);
}

#[test]
fn a_newcomer_waits_at_one_gate_while_they_reach_their_partner_or_joins_where_they_are_sent() {
    for (handshake, referrals) in (1..=3).flat_map(|trips| [(trips, 0), (trips, 1)]) {
        let link = Link { loss: 0.0, ..usual(300) };
        let mut stage = Stage::arriving(0, link);
        (stage.handshake, stage.referrals) = (handshake, referrals);
        (stage.names_partners, stage.pairs_newcomers) = (true, true);
        while stage.session.body().is_none() {
            stage.play(ms(1), 0);
            assert!(stage.now < seconds(10));
        }
        assert!(stage.has_standby() && !stage.pairs_newcomers);
        assert_eq!(stage.gates_used, 1 + referrals, "with a handshake of {handshake} round trips");
    }
}

#[test]
fn a_newcomer_stays_at_a_gate_for_as_long_as_it_says_that_they_are_queued() {
    let mut stage = Stage::arriving(0, Link { loss: 0.0, ..usual(100) });
    // It names no partner, and so never lets the join go.
    stage.pairs_newcomers = true;
    for _ in 0..40 {
        stage.play(ms(200), 0);
        stage.tell_of_backlog(200);
    }
    assert_eq!((stage.gates_used, stage.has_standby(), stage.session.body()), (1, false, None));
    stage.play(seconds(3), 0);
    assert!(stage.gates_used > 1);
}

/// Bug 200. A rehearsal's world has been replaced by the show's, whose versions begin again.
#[test]
fn whoever_has_waited_at_the_door_of_another_world_believes_the_terms_of_their_welcome() {
    let (terms, last_input) = (Stage::arriving(0, usual(15)).terms, InputNumber(0));
    let rehearsal = Schedule { tick: terms.schedule.tick + 900, ..terms.schedule };
    let rehearsal = Terms { version: terms.version + 5, schedule: rehearsal, ..terms };
    let pong =
        Pong { echo: 0, received: terms.schedule.starts, sent: terms.schedule.starts, terms: rehearsal };
    let welcome = Welcome {
        attempt: 2,
        player: PlayerId(1),
        body: BODY,
        since: Tick(1),
        last_input,
        terms,
        cluster: 1,
        world: 1,
    };
    let mut session = Session::new("", SessionId(1));
    for (now, message) in [(ms(30), Down::Pong(pong)), (seconds(9), Down::Welcome(welcome))] {
        let mut packet = Vec::new();
        message.encode(Seat(0), &mut packet);
        session.connected(now - ms(30));
        session.receive(now, &packet, |_| {}).unwrap();
        assert!(session.schedule().is_some());
    }
    assert_eq!(session.schedule(), Some(terms.schedule));
}

#[test]
fn a_player_whose_partner_wants_a_new_ticket_plays_on_through_it_and_shows_that_at_once() {
    let mut stage = Stage::with_partner(1, Link { delay_ms: 20, ..Link::default() }, 1);
    stage.afflict(Ailment::Dead);
    stage.session.expect_renewals();
    let is_asked = (0..200).any(|_| {
        stage.play(ms(10), 10);
        stage.session.take_need_for_new_ticket()
    });
    let (gates, finals) = (stage.gates_used, stage.finals.len());
    stage.play(ms(2_500), 10);
    assert!(is_asked && !stage.session.is_seated() && stage.finals.len() >= finals + 74);
    stage.renew_as(quayside_world::PlayerRole::Fan);
    stage.play(ms(50), 0);
    assert_eq!((stage.session.is_seated(), stage.gates_used, stage.late_share(0)), (true, gates, 0.0));
}

#[test]
fn both_gates_soon_have_each_new_budget_though_the_first_word_of_it_is_lost() {
    // At every point between two pings, and so with and without an earlier pong on its way.
    for step in 0..40 {
        let mut stage = Stage::with_partner(step, Link { delay_ms: 30, ..Link::default() }, 1);
        for kbit in [0, 300, 150, 300] {
            stage.play(ms(40 * step), 0);
            stage.session.set_budget(stage.now, kbit);
            stage.line_down_until = stage.now + ms(5);
            stage.play(ms(600), 0);
            assert_eq!(stage.budgets(), [Some(kbit); 2], "step {step}");
        }
    }
}

#[test]
fn a_performer_who_waits_for_a_new_ticket_may_go_on_streaming() {
    for (reason, renews, may_stream) in
        [(Reason::BadTicket, true, true), (Reason::BadTicket, false, false), (Reason::Removed, true, false)]
    {
        let mut stage = Stage::arriving(1, Link::default());
        stage.renew_as(quayside_world::PlayerRole::Performer);
        while stage.session.body().is_none() {
            stage.play(ms(1), 0);
        }
        if renews {
            stage.session.expect_renewals();
        }
        assert!(stage.close(reason));
        assert_eq!(stage.session.stream(stage.now, &[1]).is_ok(), may_stream, "{reason:?}");
    }
}

/// P4. The login service has yet to answer after four seconds.
#[test]
#[should_panic(expected = "final ticks stopped while the ticket was renewed")]
fn final_ticks_go_on_through_a_partner_though_the_login_service_takes_over_three_seconds() {
    let mut stage = Stage::with_partner(1, Link { delay_ms: 20, ..Link::default() }, 1);
    stage.refuses_first_ticket = true;
    stage.afflict(Ailment::Dead);
    stage.session.expect_renewals();
    let is_asked = (0..200).any(|_| {
        stage.play(ms(10), 10);
        stage.session.take_need_for_new_ticket()
    });
    let finals = stage.finals.len();
    stage.play(ms(2_500), 10);
    assert!(is_asked && stage.finals.len() >= finals + 74);
    stage.play(ms(1_500), 10);
    let came = stage.finals.len() - finals;
    assert!(
        came >= 119,
        "final ticks stopped while the ticket was renewed: {came} of 120, {:?}",
        stage.ended
    );
}

/// Bug 148. The gate has replaced it as it cannot hear it, and would otherwise use all of the player's budget.
#[test]
fn a_gate_is_told_at_once_that_the_partner_which_it_has_replaced_is_sending() {
    use quayside_wire::{FrameWriter, Roles, Seat, Tier, Up, envelopes};

    let mut stage =
        Stage::with_partner(1, Link { delay_ms: 250, jitter_ms: 0, loss: 0.0, duplicate: 0.0 }, 2);
    stage.rename_partner("another:1");
    stage.play(ms(400), 0);
    let tells_of_a_former = |stage: &mut Stage| {
        let packet = stage.session.transmit(stage.now, 0).unwrap_or_default();
        let mut said = envelopes(&packet).flatten().flat_map(Up::decode);
        said.any(|it| matches!(it, Up::Roles(Roles { has_former: true, .. })))
    };
    assert!(!tells_of_a_former(&mut stage));
    let (mut frame, tier) = (Vec::new(), Tier::Final { digest: Default::default() });
    FrameWriter::write_blank(Seat(0), [(*stage.finals.last().unwrap(), tier)], &mut frame);
    stage.session.receive_on(stage.now, 2, &frame);
    assert!(tells_of_a_former(&mut stage));
}
