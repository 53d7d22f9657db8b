use std::collections::BTreeSet;

use quayside_cluster::protocol::address::{GateId, ReplicaId};
use quayside_cluster::protocol::message::GateHeartbeat;
use quayside_cluster::{Address, Message, Part};
use quayside_wire::{
    Answer, Down, PlayerId, Purpose, Refusal, Seat, SessionId, Stamped, TICK, Time, Up, VERSION,
};
use quayside_world::{BodyId, InputNumber, Intent, Tick};

use super::rig::{Rig, SCHEDULE, ms, ticket};
use super::small_venue;
use crate::{Carrier, ConnectionId};

pub fn input(body: u32, number: u32, tick: Tick) -> Up<'static> {
    let input = Stamped { number: InputNumber(number), tick, intent: Intent::default() };
    Up::Inputs { body: BodyId(body), inputs: vec![input] }
}

pub fn answers(rig: &Rig, player: u32, number: u32) -> Vec<(Time, Answer)> {
    let all = rig.heard(player).flat_map(|(at, message)| match message {
        Down::Answers(_, answers) => answers.into_iter().map(|answer| (at, answer)).collect(),
        _ => Vec::new(),
    });
    all.filter(|(_, (of, _))| of.0 == number).map(|(at, (_, answer))| (at, answer)).collect()
}

#[test]
fn an_input_is_answered_within_the_guard_and_mostly_in_a_frames_packet() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.packets.clear();
    let mut sent = Vec::new();
    for number in 1..=100 {
        sent.push((number, rig.now, rig.tick()));
        rig.say(1, Seat(0), input(1, number, rig.tick()));
        rig.run(ms(47));
    }
    for (number, at, tick) in sent {
        let [(answered, answer)] = answers(&rig, 1, number)[..] else { panic!("not one answer to {number}") };
        assert_eq!(answer, Answer::Accepted(tick));
        assert!(answered.since(at) <= ms(38));
    }
    assert!(rig.packets.len() < 141 + 25, "{}", rig.packets.len());
}

#[test]
fn a_seat_that_has_left_is_answered_for_as_long_as_its_connection_stays_open() {
    for silent in [13_000, 25_000, 39_000] {
        let mut rig = small_venue();
        rig.admit([1]);
        let asked = input(1, 1, rig.tick());
        rig.say(1, Seat(0), asked.clone());
        rig.run(ms(100));
        rig.say(1, Seat(0), Up::Leave { body: BodyId(1) });
        rig.run(ms(silent));
        rig.packets.clear();
        rig.say(1, Seat(0), asked);
        rig.run(ms(500));
        assert!(answers(&rig, 1, 1).len() == 1 || !rig.closes.is_empty(), "after {silent} ms");
    }
}

/// The log may have stood still for as long, and still have its tick open.
#[test]
fn an_input_that_has_waited_seconds_for_its_gate_or_its_shard_is_submitted_as_late() {
    for gate_is_paused in [true, false] {
        let mut rig = small_venue();
        rig.admit([1]);
        let (arrived, mut packet) = (rig.now, Vec::new());
        input(1, 1, rig.tick()).encode(Seat(0), &mut packet);
        rig.lose = Box::new(|_, message| matches!(message, Message::Answers(_)));
        if !gate_is_paused {
            rig.gate.frontends[0].received(rig.now, arrived, ConnectionId(1), &packet);
        }
        rig.run(ms(1_400));
        rig.to_log = Some(Vec::new());
        if gate_is_paused {
            rig.gate.frontends[0].received(rig.now, arrived, ConnectionId(1), &packet);
        }
        rig.run(ms(1_000));
        let sent = rig.to_log.iter().flatten().filter_map(|(_, message)| match message {
            Message::Submit(submit) => Some(submit.inputs[0].objection),
            _ => None,
        });
        let sent = Vec::from_iter(sent);
        assert!(!sent.is_empty() && sent.iter().all(|&it| it == Some(Refusal::Late)), "{sent:?}");
    }
}

#[test]
fn an_input_that_has_waited_through_a_long_pause_of_its_gate_is_answered_though_it_is_never_repeated() {
    let mut rig = small_venue();
    rig.admit([1]);
    let (arrived, mut packet) = (rig.now, Vec::new());
    input(1, 1, rig.tick()).encode(Seat(0), &mut packet);
    rig.run(ms(8_000));
    rig.gate.frontends[0].received(rig.now, arrived, ConnectionId(1), &packet);
    rig.run(ms(500));
    assert_eq!(answers(&rig, 1, 1).len(), 1);
}

/// Their line has stalled for 12 s, and lets go of all its copies at once. The partner has paid for those from their allowance, so
/// to ask again would take them seconds.
#[test]
fn a_partner_answers_the_whole_backlog_of_a_player_whose_gate_is_silent_and_of_no_other() {
    let answered = |is_silent: bool| {
        let (mut rig, ticket) = (small_venue(), &ticket(1));
        let (session, purpose) = (SessionId(0), Purpose::Partner { gate: 1 });
        rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
        rig.say(1, Seat(0), Up::Hello { version: VERSION, attempt: 1, session, purpose, ticket });
        let run = |rig: &mut Rig, ticks, is_heard| {
            for _ in 0..ticks {
                let (heard, sent) = (rig.tick(), rig.tick());
                let heartbeat = GateHeartbeat { heard, sent, ..GateHeartbeat::default() };
                if is_heard {
                    rig.tell(Address::Gate(GateId(1)), heartbeat.into());
                }
                rig.run(TICK);
            }
        };
        run(&mut rig, 30, true);
        run(&mut rig, 30, !is_silent);
        (1..=240).for_each(|number| rig.say(1, Seat(0), input(1, number, rig.tick() - 20)));
        run(&mut rig, 3, !is_silent);
        let at_once = (1..=240).filter(|&number| !answers(&rig, 1, number).is_empty()).count();
        run(&mut rig, 30, false);
        (at_once, (1..=240).filter(|&number| !answers(&rig, 1, number).is_empty()).count())
    };
    assert_eq!([true, false].map(answered), [(240, 240), (0, 32)]);
}

#[test]
fn the_window_is_judged_by_arrival_and_not_by_when_the_gate_reads() {
    let mut rig = small_venue();
    rig.admit([1]);
    let tick = rig.tick() - 5;
    let closes = SCHEDULE.window_closes(tick);
    rig.run(closes.since(rig.now) + ms(2));
    for (number, arrived) in [(1, closes), (2, Time(closes.0 + 1))] {
        let mut packet = Vec::new();
        input(1, number, tick).encode(Seat(0), &mut packet);
        rig.gate.frontends[0].received(rig.now, arrived, ConnectionId(1), &packet);
    }
    rig.run(ms(100));
    assert_eq!(answers(&rig, 1, 1)[0].1, Answer::Accepted(tick));
    assert_eq!(answers(&rig, 1, 2)[0].1, Answer::Refused(Refusal::Late));
}

#[test]
fn a_window_closes_to_the_microsecond_and_a_gate_looks_for_inputs_just_then() {
    let mut rig = small_venue();
    rig.admit([1]);
    let tick = rig.tick() - 5;
    let closes = SCHEDULE.window_closes(tick);
    rig.run(closes.since(rig.now) - ms(2));
    let look = rig.gate.frontends[0].next_look(closes - ms(1));
    assert!(look.0.abs_diff(closes.0) <= 1);
    for (number, arrived) in [(1, closes), (2, Time(closes.0 + 1))] {
        rig.now = arrived;
        rig.say(1, Seat(0), input(1, number, tick));
    }
    rig.run(ms(100));
    assert_eq!(answers(&rig, 1, 1)[0].1, Answer::Accepted(tick));
    assert_eq!(answers(&rig, 1, 2)[0].1, Answer::Refused(Refusal::Late));
}

#[test]
fn the_window_is_judged_by_first_arrival_however_long_the_log_takes() {
    let mut rig = small_venue();
    rig.admit([1]);
    let tick = rig.tick() - 5;
    rig.lose = Box::new(|from, _| matches!(from, Address::Log(..)));
    rig.leader = ReplicaId(2);
    rig.now = SCHEDULE.window_closes(tick);
    rig.say(1, Seat(0), input(1, 1, tick));
    rig.now.0 += 1;
    rig.say(1, Seat(0), input(1, 2, tick));
    rig.say(1, Seat(0), input(1, 3, rig.tick() + 31));
    rig.say(1, Seat(0), input(1, 4, Tick(u64::MAX)));
    rig.run(ms(100));
    rig.say(1, Seat(0), input(1, 1, tick));
    rig.lose = Box::new(|_, _| false);
    rig.run(ms(100));

    let (late, early) = (Answer::Refused(Refusal::Late), Answer::Refused(Refusal::Early));
    assert_eq!(
        [1, 2, 3, 4].map(|number| answers(&rig, 1, number)[0].1),
        [Answer::Accepted(tick), late, early, early]
    );
}

#[test]
fn a_resend_gets_the_same_answer_and_reaches_the_log_only_if_it_is_old() {
    let mut rig = small_venue();
    rig.admit([1]);
    let tick = rig.tick();
    for _ in 0..5 {
        rig.say(1, Seat(0), input(1, 1, tick));
        rig.say(1, Seat(0), input(1, 1, tick + 2));
        rig.run(ms(200));
    }
    assert_eq!(rig.submitted, 1);
    (2..100).for_each(|number| rig.say(1, Seat(0), input(1, number, rig.tick())));
    rig.run(ms(100));
    rig.say(1, Seat(0), input(1, 1, rig.tick()));
    rig.run(ms(100));

    let all: Vec<_> = answers(&rig, 1, 1).into_iter().map(|(_, answer)| answer).collect();
    assert_eq!(all, [Answer::Accepted(tick); 6]);
}

#[test]
fn an_input_finds_a_new_leader_when_the_old_one_says_nothing() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.lose = Box::new(|from, _| matches!(from, Address::Log(_, ReplicaId(0))));
    rig.leader = ReplicaId(2);
    let sent = rig.now;
    rig.say(1, Seat(0), input(1, 1, rig.tick()));
    rig.run(ms(100));
    assert!(answers(&rig, 1, 1)[0].0.since(sent) <= ms(38));
}

#[test]
fn a_flood_is_told_to_slow_down_and_little_of_it_reaches_the_log() {
    let mut rig = small_venue();
    rig.admit([1, 2]);
    for number in 1..=5000 {
        rig.say(1, Seat(0), input(1, number, rig.tick()));
        if number % 50 == 0 {
            rig.say(2, Seat(0), input(2, number / 50, rig.tick()));
        }
        rig.run(ms(1));
    }
    rig.run(ms(50));
    assert!(rig.heard(1).any(|(_, message)| matches!(message, Down::SlowDown { .. })));
    assert!(rig.answered.keys().filter(|(body, _)| body.0 == 1).count() < 700);
    assert!((1..=100).all(|number| matches!(answers(&rig, 2, number)[..], [(_, Answer::Accepted(_))])));
}

#[test]
fn all_that_a_stalled_line_lets_go_of_is_answered() {
    let mut rig = small_venue();
    rig.admit([1]);
    (1..=240).for_each(|number| rig.say(1, Seat(0), input(1, number, rig.tick() - u64::from(240 - number))));
    rig.run(ms(100));
    assert!((1..=240).all(|number| answers(&rig, 1, number).len() == 1));
    assert!(matches!(answers(&rig, 1, 235)[0].1, Answer::Accepted(_)));
}

#[test]
fn a_backlog_from_an_outage_does_not_keep_new_inputs_waiting() {
    let mut rig = small_venue();
    rig.admit([1]);
    for fresh in 1001..1090 {
        let unanswered =
            (1..=1000).filter(|&number| !rig.answered.contains_key(&(BodyId(1), InputNumber(number))));
        let stale =
            |number| Stamped { number: InputNumber(number), tick: Tick(500), intent: Intent::default() };
        rig.say(1, Seat(0), Up::Inputs { body: BodyId(1), inputs: unanswered.take(64).map(stale).collect() });
        rig.say(1, Seat(0), input(1, fresh, rig.tick()));
        rig.run(ms(33));
        assert!(matches!(rig.answered.get(&(BodyId(1), InputNumber(fresh))), Some(Answer::Accepted(_))));
    }
    assert!(rig.answered.len() > 400, "the backlog is answered too");
}

#[test]
fn every_replica_of_a_shard_is_told_when_a_players_last_packet_came_though_they_hang_up() {
    let mut rig = small_venue();
    rig.admit([1, 2]);
    rig.run(ms(2000));
    rig.heard_reports.clear();
    rig.say(1, Seat(0), Up::Ping { echo: 0 });
    let sent = rig.now;
    rig.gate.frontends[0].closed(ConnectionId(1));
    rig.run(ms(3000));
    assert_eq!(rig.heard_reports.len(), 3 * 13);
    assert!(rig.heard_reports.iter().all(|&(body, when)| body == BodyId(1) && when.since(sent) <= ms(2)));
}

#[test]
fn replicas_are_told_of_a_players_last_packet_until_the_tick_of_its_lapse_is_final() {
    let mut rig = small_venue();
    rig.admit([1]);
    rig.say(1, Seat(0), Up::Ping { echo: 0 });
    rig.gate.frontends[0].closed(ConnectionId(1));
    rig.lose = Box::new(|_, message| matches!(message, Message::Announcement(_)));
    let sent = rig.now;
    rig.run(ms(6000));
    rig.heard_reports.clear();
    rig.run(ms(200));
    assert!(matches!(rig.heard_reports[..], [(BodyId(1), when), _, _] if when.since(sent) <= ms(2)));
}

#[test]
fn a_player_whose_seat_comes_late_is_reported_as_heard_at_their_hello() {
    let mut rig = small_venue();
    rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_)));
    let sent = rig.now;
    rig.admit([1]);
    rig.lose = Box::new(|_, _| false);
    rig.run(ms(1000));
    assert!(!rig.heard_reports.is_empty());
    assert!(rig.heard_reports.iter().all(|&(_, when)| when.since(sent) <= ms(2)), "{:?}", rig.heard_reports);
}

/// P6. A forged ticket counts for nothing.
#[test]
fn the_shards_are_told_of_a_player_whose_resume_waits_or_is_refused_for_a_drain() {
    for drains in [false, true] {
        let mut rig = small_venue();
        rig.lose = Box::new(|_, message| matches!(message, Message::SessionReply(_)));
        if drains {
            rig.gate.drain();
        }
        let purpose = Purpose::Resume { last_input: InputNumber(7) };
        for (connection, ticket) in [(1, &ticket(1)), (2, &ticket(2).replace('.', ".A"))] {
            rig.gate.frontends[0].opened(rig.now, ConnectionId(connection.into()), Carrier::Datagrams);
            let hello = Up::Hello { version: VERSION, attempt: 2, session: SessionId(0), purpose, ticket };
            rig.say(connection, Seat(0), hello);
        }
        // The hello is reported at once, and again until the tick of its lapse is final.
        for span in [1000, 2000] {
            rig.run(ms(span));
            assert_eq!(BTreeSet::from_iter(rig.caller_reports.drain(..)), [PlayerId(1)].into());
        }
        rig.say(1, Seat(0), Up::Ping { echo: 0 });
        rig.run(ms(1000));
        assert_eq!(rig.caller_reports.is_empty(), drains, "only an open connection is heard");
    }
}

#[test]
fn a_backlog_is_answered_though_its_player_goes_on_acting_as_often_as_they_may() {
    let mut rig = small_venue();
    rig.admit([1]);
    let is_open = |rig: &Rig, number| !rig.answered.contains_key(&(BodyId(1), InputNumber(number)));
    for fresh in 1001..=1600 {
        let stale =
            |number| Stamped { number: InputNumber(number), tick: Tick(500), intent: Intent::default() };
        let inputs = Vec::from_iter((1..=1000).filter(|&it| is_open(&rig, it)).take(48).map(stale));
        if !inputs.is_empty() {
            rig.say(1, Seat(0), Up::Inputs { body: BodyId(1), inputs });
        }
        rig.say(1, Seat(0), input(1, fresh, rig.tick()));
        rig.run(std::time::Duration::from_micros(16_683));
        assert!(matches!(rig.answered.get(&(BodyId(1), InputNumber(fresh))), Some(Answer::Accepted(_))));
    }
    assert_eq!((1..=1000).filter(|&it| answers(&rig, 1, it).is_empty()).count(), 0, "after ten seconds");
}

/// The client does not mark its old stamps, and none of them is early.
#[test]
fn an_old_stamp_that_is_resent_after_a_restart_of_the_schedule_is_submitted_as_late() {
    for resumes in [false, true] {
        let (mut rig, ticket) = (small_venue(), &ticket(1));
        rig.admit([1]);
        let stamp = rig.tick();
        rig.lose = Box::new(|_, message| matches!(message, Message::Answers(_)));
        rig.say(1, Seat(0), input(1, 1, stamp));
        rig.run(ms(5_000));
        rig.cluster_state.schedule = quayside_wire::Schedule { tick: stamp - 45, starts: rig.now };
        rig.cluster_state.version += 1;
        if resumes {
            rig.restart_gate(1);
            let (session, purpose) = (SessionId(0), Purpose::Resume { last_input: InputNumber(1) });
            rig.gate.frontends[0].opened(rig.now, ConnectionId(1), Carrier::Datagrams);
            rig.say(1, Seat(0), Up::Hello { version: VERSION, attempt: 2, session, purpose, ticket });
        }
        rig.run(rig.cluster_state.schedule.start_of(stamp).since(rig.now));
        rig.to_log = Some(Vec::new());
        [1, 2].into_iter().for_each(|number| rig.say(1, Seat(0), input(1, number, stamp)));
        rig.run(ms(15));
        let sent = rig.to_log.iter().flatten().find_map(|(_, message)| match message {
            Message::Submit(submit) => Some(Vec::from_iter(submit.inputs.iter().map(|it| it.objection))),
            _ => None,
        });
        assert_eq!(sent, Some(vec![Some(Refusal::Late), None]), "resumes: {resumes}");
    }
}
