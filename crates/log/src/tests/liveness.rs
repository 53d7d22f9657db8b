//! What a shard makes of hearing a player, and of not hearing them (P3, P6).

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group};
use quayside_cluster::protocol::message::{ControlUpdate, Heard, RaftKind, Submit};
use quayside_wire::{Answer, PlayerId, Refusal, Time};
use quayside_world::{BodyId, Input, InputNumber, Intent, Stance, Tick};

use super::rig::{Fate, Rig};
use super::witness::Player;
use super::{SHARD, ms, seconds};

fn running_player() -> (Rig, BodyId) {
    let mut rig = Rig::small(1);
    rig.witness.chatter = 0.0;
    let mut rig = rig.with_players(1);
    let body = rig.witness.admitted(0).body;
    rig.witness.intent = Intent::new(Stance::Walk, 0, 200);
    assert!(matches!(rig.ask(body, 1, 0), Some(Answer::Accepted(_))));
    (rig, body)
}

impl Rig {
    /// A packet comes once in `every`. Returns when the last did.
    fn hear_for(&mut self, span: Duration, every: Duration, gate: u16, body: BodyId) -> Time {
        let (end, mut last) = (self.now + span, self.now);
        while self.now < end {
            last = self.now;
            self.witness.tell_all(
                Address::Gate(GateId(gate)),
                SHARD,
                Heard {
                    bodies: vec![(body, quayside_wire::PlayerId(body.0.into()), 0)],
                    made: self.now,
                    ..Heard::default()
                }
                .into(),
            );
            self.run_for(every);
        }
        last
    }

    /// The gate goes on saying when the `last` packet came, as it does until that can bear on no open tick.
    fn repeat_until(&mut self, end: Time, body: BodyId, last: Time) {
        while self.now < end {
            let bodies = vec![(body, PlayerId(body.0.into()), self.now.since(last).as_millis() as u32)];
            self.witness.tell_all(
                Address::Gate(GateId(0)),
                SHARD,
                Heard { bodies, made: self.now, ..Heard::default() }.into(),
            );
            self.run_for(ms(200).min(end.since(self.now)));
        }
    }

    /// As an outage begins: one for `every` so many ticks of its first two seconds. Made any later, they would not be taken.
    fn stamp_ahead(&mut self, body: BodyId, every: usize) {
        let tick = self.witness.cluster_state().schedule.tick_at(self.now);
        for (number, lead) in (2..).zip((0..60).step_by(every)) {
            self.witness.submit(body, InputNumber(number), tick + lead);
        }
    }

    fn lapses(&self) -> Vec<Tick> {
        let ticks = self.witness.history.inputs.values().flat_map(|ticks| (1..).zip(ticks));
        ticks.filter(|(_, inputs)| inputs.iter().any(Input::is_lapse)).map(|(tick, _)| Tick(tick)).collect()
    }
}

#[test]
fn an_intent_holds_while_any_gate_hears_its_player_and_ends_once_within_two_seconds_of_the_last() {
    let (mut rig, body) = running_player();
    rig.hear_for(seconds(5), ms(1700), 0, body);
    rig.kill(rig.leader(SHARD).unwrap());
    let last = rig.hear_for(seconds(5), ms(1700), 1, body);
    rig.run_for(seconds(10));
    let [lapse] = rig.lapses()[..] else { panic!("it lapsed in {:?}", rig.lapses()) };
    let after = rig.witness.cluster_state().schedule.start_of(lapse).since(last);
    assert!((ms(1500)..ms(2000)).contains(&after), "{after:?}");
}

/// How far a player walks on who was `last` heard then, if their shard's leader dies so long `after` that.
fn ticks_walked_if_the_leader_dies(rig: &mut Rig, body: BodyId, last: Time, after: Duration) -> u64 {
    rig.repeat_until(last + after, body, last);
    rig.kill(rig.leader(SHARD).unwrap());
    rig.repeat_until(last + seconds(4), body, last);
    rig.lapses()[0].since(rig.witness.cluster_state().schedule.tick_at(last))
}

#[test]
fn a_silent_players_intent_ends_within_two_seconds_if_its_shards_leader_dies_just_then() {
    for after in (1500..2100).step_by(100) {
        let (mut rig, body) = running_player();
        let last = rig.hear_for(seconds(1), ms(200), 0, body);
        let walked = ticks_walked_if_the_leader_dies(&mut rig, body, last, ms(after));
        assert!((45..=60).contains(&walked), "it walked on for {walked} ticks");
    }
}

#[test]
fn a_silent_players_intent_ends_within_two_seconds_if_their_partner_is_dead_and_the_lead_changes_just_then() {
    for after in (1500..2100).step_by(50) {
        let (mut rig, body) = running_player();
        rig.hear_for(seconds(1), ms(200), 1, body);
        let last = rig.hear_for(seconds(1), ms(200), 0, body);
        let walked = ticks_walked_if_the_leader_dies(&mut rig, body, last, ms(after));
        assert!((45..=60).contains(&walked), "it walked on for {walked} ticks");
    }
}

/// The player's partner has died, and from about when their intent is due to end each leader stalls soon after it is elected.
/// Returns the most ticks that they walk on for.
fn ticks_walked_among_quick_elections() -> u64 {
    let walk = |after| {
        let (mut rig, body) = running_player();
        rig.hear_for(seconds(1), ms(200), 1, body);
        let last = rig.hear_for(seconds(1), ms(200), 0, body);
        rig.repeat_until(last + ms(after), body, last);
        let elections = rig.elections.len();
        for _ in 0..4 {
            let leader = rig.leader(SHARD).expect("it has a leader");
            rig.node(leader).paused = true;
            rig.run_until("another was elected", |rig| rig.leader(SHARD).is_some_and(|it| it != leader));
            rig.heal(leader);
            rig.repeat_until(rig.now + ms(170), body, last);
        }
        assert!(rig.elections.len() >= elections + 4);
        rig.repeat_until(last + seconds(5), body, last);
        rig.lapses()[0].since(rig.witness.cluster_state().schedule.tick_at(last))
    };
    (1500..2000).step_by(100).map(walk).max().expect("some were played")
}

#[test]
#[should_panic(expected = "it walked on")]
fn a_silent_players_intent_ends_within_two_seconds_though_their_partner_is_dead_and_leaders_come_and_go() {
    let walked = ticks_walked_among_quick_elections();
    assert!(walked <= 60, "it walked on for {walked} ticks");
}

#[test]
fn four_quick_elections_put_the_end_of_a_silent_players_intent_off_by_under_a_second() {
    let walked = ticks_walked_among_quick_elections();
    assert!(walked < 90, "it walked on for {walked} ticks");
}

/// Gate 0 hears the player for 12 s, and its clock is `behind`. Each of its reports waits as long as `queue` says, given how
/// long it has been reporting, and gate 1's as `other_queue` does. Returns how many ms after the last packet each lapse came.
fn lapses_behind_a_queue(
    behind: Duration,
    queue: impl Fn(Duration) -> Duration,
    other_queue: impl Fn(Duration) -> Duration,
) -> Vec<i64> {
    let (mut rig, body) = running_player();
    let (start, last, mut reports) = (rig.now, rig.now + seconds(12), Vec::new());
    for age in (0..100).map(|nth| ms(200 * nth)) {
        let (made, ago) = (start + age, (start + age).since(last).as_millis() as u32);
        let own = Heard { bodies: vec![(body, PlayerId(0), ago)], made: made - behind, ..Heard::default() };
        let other = Heard { callers: vec![(PlayerId(9), 0)], made, ..Heard::default() };
        reports.extend([(made + queue(age), 0, own), (made + other_queue(age), 1, other)]);
    }
    reports.sort_by_key(|&(arrives, ..)| arrives);
    for (arrives, gate, heard) in reports {
        rig.run_for(arrives.since(rig.now));
        rig.witness.tell_all(Address::Gate(GateId(gate)), SHARD, heard.into());
    }
    let schedule = rig.witness.cluster_state().schedule;
    rig.lapses().into_iter().map(|lapse| (schedule.start_of(lapse).0 as i64 - last.0 as i64) / 1000).collect()
}

#[test]
fn a_silent_players_intent_ends_within_two_seconds_though_its_gates_reports_wait_in_a_queue() {
    let lapses = [300, 700, 1400].map(|longest| {
        let sudden = |age| if age < seconds(2) { ms(0) } else { ms(longest) };
        let growing = |age: Duration| (age / 4).min(ms(longest));
        [lapses_behind_a_queue(ms(0), sudden, |_| ms(0)), lapses_behind_a_queue(ms(0), growing, |_| ms(0))]
    });
    assert!(lapses.as_flattened().iter().all(|it| matches!(it[..], [1500..2000])), "{lapses:?}");
}

#[test]
fn neither_a_gates_wrong_clock_nor_a_queue_that_all_gates_meet_ends_an_intent_early() {
    let lapses = lapses_behind_a_queue(seconds(5), |_| ms(0), |_| ms(0));
    assert!(matches!(lapses[..], [1500..2000]), "{lapses:?}");
    let growing = |age: Duration| (age / 2).min(seconds(3));
    let lapses = lapses_behind_a_queue(ms(0), growing, growing);
    assert!(matches!(lapses[..], [after] if after >= 1500), "{lapses:?}");
}

/// Until its reports come, the shard hears just what it would if the gate had died.
#[test]
#[should_panic(expected = "it lapsed while its player was heard")]
fn reports_that_are_held_up_for_seconds_at_a_players_only_gate_end_no_intent_early() {
    let lapses =
        lapses_behind_a_queue(ms(0), |age| if age < seconds(2) { ms(0) } else { seconds(3) }, |_| ms(0));
    assert!(lapses.iter().all(|&after| after >= 1500), "it lapsed while its player was heard: {lapses:?}");
}

/// The player is heard for a second, and for `heard_on` more. Returns for how many ticks after that it walked.
fn walk_through_an_outage(heard_on: Duration, lasts: Duration, pauses: bool, fail: usize) -> Option<u64> {
    let (mut rig, body) = running_player();
    let schedule = rig.witness.cluster_state().schedule;
    let mut last = rig.hear_for(seconds(1), ms(200), 0, body);
    rig.repeat_until(last + ms(800), body, last);
    let victims = [vec![rig.leader(SHARD).unwrap()], rig.followers(SHARD)].concat();
    for &victim in &victims[..fail] {
        if pauses { rig.node(victim).paused = true } else { rig.kill(victim) }
    }
    let ends = rig.now + lasts;
    if !heard_on.is_zero() {
        last = rig.hear_for(heard_on.min(lasts), ms(200), 0, body);
    }
    rig.repeat_until(ends, body, last);
    victims.into_iter().for_each(|victim| rig.heal(victim));
    if heard_on > lasts {
        rig.hear_for(heard_on - lasts, ms(1500), 0, body);
    } else {
        rig.repeat_until(ends + seconds(5), body, last);
    }
    let restart = Some(rig.witness.cluster_state().schedule).filter(|&it| it != schedule);
    let last = schedule.tick_at(last).min(restart.map_or(Tick(u64::MAX), |it| it.tick));
    assert!(rig.lapses().iter().all(|&lapse| lapse >= last), "it stopped in a tick in which it was heard");
    assert!(rig.lapses().len() <= 1, "it lapsed in {:?}", rig.lapses());
    rig.lapses().first().map(|lapse| lapse.since(last))
}

#[test]
fn a_silent_players_intent_ends_within_two_seconds_if_its_shard_then_loses_its_majority() {
    for (pauses, fail) in [(false, 2), (false, 3), (true, 2), (true, 3)] {
        for lasts in [700, 1200, 2000, 3000, 6000, 70_000].map(ms) {
            let walked = walk_through_an_outage(Duration::ZERO, lasts, pauses, fail).unwrap();
            assert!(
                (45..=60).contains(&walked),
                "it walked on for {walked} ticks: {lasts:?}, {pauses}, {fail}"
            );
        }
    }
}

/// No gate is left to tell when the last packet came. It did so long before a power cut.
fn assert_it_ends_in_time_after_a_power_cut(silent_for: Duration) {
    let (mut rig, body) = running_player();
    let last = rig.hear_for(seconds(1), ms(200), 0, body);
    rig.repeat_until(last + silent_for, body, last);
    let last = rig.witness.cluster_state().schedule.tick_at(last);
    rig.addresses().into_iter().for_each(|address| rig.kill(address));
    rig.run_for(seconds(6));
    rig.addresses().into_iter().for_each(|address| rig.start(address));
    rig.run_for(seconds(10));
    let [lapse] = rig.lapses()[..] else { panic!("it lapsed in {:?}", rig.lapses()) };
    assert!(lapse <= last + 60, "it walked on for {} ticks", lapse.since(last));
}

#[test]
fn a_silent_players_intent_ends_within_two_seconds_if_they_were_heard_until_a_power_cut() {
    assert_it_ends_in_time_after_a_power_cut(ms(200));
}

#[test]
fn a_silent_players_intent_ends_within_two_seconds_if_their_gates_fail_too() {
    (300..=2000).step_by(50).map(ms).for_each(assert_it_ends_in_time_after_a_power_cut);
}

#[test]
fn a_silent_players_intent_ends_within_two_seconds_though_inputs_that_were_taken_while_the_venue_waited_lie_ahead()
 {
    let (mut rig, body) = running_player();
    let control = Vec::from_iter(rig.layout.replicas_of(Group::Control));
    control.iter().for_each(|&replica| rig.node(replica).paused = true);
    rig.stamp_ahead(body, 6);
    for number in (2..32).map(InputNumber) {
        let tick = rig.witness.cluster_state().schedule.tick_at(rig.now);
        rig.witness.submit(body, number, tick);
        rig.hear_for(ms(200), ms(200), 0, body);
    }
    control.iter().for_each(|&replica| rig.heal(replica));
    let last = rig.hear_for(ms(600), ms(200), 0, body);
    rig.repeat_until(last + seconds(8), body, last);

    let last = rig.witness.cluster_state().schedule.tick_at(last);
    let accepted = rig.witness.sendings.values().filter_map(|it| match it.last_answer {
        Some(Answer::Accepted(tick)) => Some(tick),
        _ => None,
    });
    let latest = accepted.max().unwrap();
    assert!(latest > last + 20, "no input was ahead");
    let [lapse] = rig.lapses()[..] else { panic!("it set off again, and lapsed in {:?}", rig.lapses()) };
    assert!((45..=60).contains(&lapse.since(last)), "it walked on for {} ticks", lapse.since(last));
    assert!(latest < lapse, "it set off again in {latest}");
}

#[test]
fn a_silent_players_intent_ends_after_a_wait_though_its_shards_leader_dies_just_as_it_is_due() {
    for (heard, after) in
        [200, 300, 400].into_iter().flat_map(|it| [1700, 1800, 1900].map(|after| (it, after)))
    {
        let (mut rig, body) = running_player();
        let control = Vec::from_iter(rig.layout.replicas_of(Group::Control));
        control.iter().for_each(|&replica| rig.node(replica).paused = true);
        rig.stamp_ahead(body, 3);
        for number in (2..42).map(InputNumber) {
            let tick = rig.witness.cluster_state().schedule.tick_at(rig.now);
            rig.witness.submit(body, number, tick);
            rig.hear_for(ms(100), ms(100), 0, body);
        }
        control.iter().for_each(|&replica| rig.heal(replica));
        let last = rig.hear_for(ms(heard), ms(50), 0, body);
        let walked = ticks_walked_if_the_leader_dies(&mut rig, body, last, ms(after));
        assert!((45..=60).contains(&walked), "{heard} ms, {after} ms: it walked on for {walked} ticks");
    }
}

#[test]
fn one_who_fell_silent_early_in_the_wait_stops_at_once_and_again_after_an_input_that_lay_ahead() {
    let (mut rig, body) = running_player();
    let control = Vec::from_iter(rig.layout.replicas_of(Group::Control));
    control.iter().for_each(|&replica| rig.node(replica).paused = true);
    let tick = rig.witness.cluster_state().schedule.tick_at(rig.now + ms(1400));
    rig.witness.submit(body, InputNumber(2), tick);
    let last = rig.hear_for(ms(1400), ms(200), 0, body);
    rig.repeat_until(last + seconds(5), body, last);
    control.iter().for_each(|&replica| rig.heal(replica));
    rig.repeat_until(last + seconds(12), body, last);

    assert_eq!(rig.witness.sendings[&(body, InputNumber(2))].last_answer, Some(Answer::Accepted(tick)));
    let [first, .., second] = rig.lapses()[..] else { panic!("it lapsed in {:?}", rig.lapses()) };
    assert!(first + 20 < tick && (1..=4).contains(&second.since(tick)), "{first}, {tick}, {second}");
}

#[test]
fn a_session_that_takes_a_body_over_keeps_only_its_own_intent_alive() {
    for (acts, lapses) in [(false, 1), (true, 0)] {
        let (mut rig, body) = running_player();
        let taken = rig.witness.cluster_state().schedule.tick_at(rig.now);
        let newer = rig.take_over();
        assert!(!acts || matches!(rig.ask(body, newer.last_input.0 + 1, 0), Some(Answer::Accepted(_))));
        rig.hear_for(seconds(8), ms(200), 0, body);
        assert_eq!(rig.lapses().len(), lapses);
        assert!(rig.lapses().iter().all(|&lapse| lapse <= taken + 60));
    }
}

#[test]
fn refused_inputs_of_either_session_do_not_keep_the_old_intent_alive_after_a_takeover() {
    for is_the_newers in [true, false] {
        let (mut rig, body) = running_player();
        let taken = rig.witness.cluster_state().schedule.tick_at(rig.now);
        let newer = rig.take_over();
        let (first, epoch) =
            if is_the_newers { (newer.last_input.0 + 1, newer.epoch) } else { (2, Default::default()) };
        rig.witness.epochs.insert(body, epoch);
        for number in (first..first + 20).map(InputNumber) {
            rig.witness.submit(body, number, taken - 30);
            rig.hear_for(ms(400), ms(200), 0, body);
            let answer = rig.witness.sendings[&(body, number)].last_answer;
            assert!(matches!(answer, Some(Answer::Refused(_))), "{answer:?}");
        }
        let [lapse] = rig.lapses()[..] else { panic!("it lapsed in {:?}", rig.lapses()) };
        assert!(lapse <= taken + 60, "it walked on for {} ticks", lapse.since(taken));
    }
}

#[test]
fn an_intent_holds_in_every_tick_of_such_an_outage_in_which_its_player_was_heard() {
    for (pauses, fail) in [(false, 2), (false, 3), (true, 2), (true, 3)] {
        assert_eq!(walk_through_an_outage(seconds(12), seconds(6), pauses, fail), None);
        assert_eq!(walk_through_an_outage(seconds(3), seconds(6), pauses, fail), Some(0));
    }
}

#[test]
fn an_intent_holds_though_the_replica_that_is_elected_cannot_hear_its_gate() {
    for after in (0..200).step_by(50) {
        let (mut rig, body) = running_player();
        let hear = |rig: &mut Rig, span: Duration, but: &[Address]| {
            for _ in 0..span.as_millis() / 200 {
                let heard = Heard { bodies: vec![(body, PlayerId(0), 0)], made: rig.now, ..Heard::default() };
                let hearers = rig.layout.replicas_of(SHARD).filter(|it| !but.contains(it));
                rig.arrive(hearers.map(|to| (Address::Gate(GateId(7)), to, heard.clone().into())).collect());
                rig.run_for(ms(200));
            }
        };
        hear(&mut rig, seconds(3), &[]);
        let first = rig.leader(SHARD).unwrap();
        hear(&mut rig, seconds(3), &[first]);
        let [second, third] = rig.followers(SHARD)[..] else { panic!("it has no leader") };
        hear(&mut rig, seconds(3), &[third]);
        rig.run_for(ms(after));
        // So that the third is elected.
        rig.censor(
            move |from, _, kind| {
                if from == second && kind == Some(RaftKind::PreVote) { Fate::Lost } else { Fate::Sent }
            },
        );
        rig.kill(first);
        hear(&mut rig, seconds(4), &[third]);
        assert_eq!((rig.leader(SHARD), rig.lapses()), (Some(third), vec![]));
    }
}

#[test]
fn every_gate_is_answered_though_each_replica_is_cut_from_another_of_them() {
    let (mut rig, body) = running_player();
    let tick = rig.witness.cluster_state().schedule.tick_at(rig.now);
    let mut answered_of = |numbers: [u32; 3]| {
        let inputs = numbers.map(|number| rig.witness.make(body, InputNumber(number), tick));
        for _ in 0..100 {
            for (gate, (input, deaf)) in (1..).zip(inputs.into_iter().zip(rig.layout.replicas_of(SHARD))) {
                let hearers = rig.layout.replicas_of(SHARD).filter(|&it| it != deaf);
                let submit = |to| (Address::Gate(GateId(gate)), to, Submit { inputs: vec![input] }.into());
                rig.arrive(hearers.map(submit).collect());
            }
            rig.run_for(ms(50));
        }
        inputs.iter().filter(|it| rig.witness.sendings[&(body, it.input.number)].answer.is_some()).count()
    };
    let answered = [[2, 3, 4], [5, 6, 7]].map(&mut answered_of);
    assert!(answered == [3, 3], "{answered:?} gates of 3 were answered");
}

#[test]
fn a_shard_that_hears_neither_a_gate_nor_the_control_group_ends_no_intent() {
    let (mut rig, body) = running_player();
    rig.hear_for(seconds(1), ms(200), 0, body);
    let control = Vec::from_iter(rig.layout.replicas_of(Group::Control));
    control.iter().for_each(|&replica| rig.node(replica).paused = true);
    rig.run_for(seconds(4));
    control.iter().for_each(|&replica| rig.heal(replica));
    rig.run_for(ms(150));
    rig.hear_for(seconds(3), ms(200), 0, body);
    assert_eq!(rig.lapses(), []);
}

#[test]
fn an_intent_ends_though_no_gate_lived_to_tell_of_its_player_and_every_replica_restarts() {
    let (mut rig, _) = running_player();
    rig.addresses().into_iter().for_each(|address| rig.kill(address));
    rig.addresses().into_iter().for_each(|address| rig.start(address));
    rig.run_for(seconds(6));
    assert_eq!(rig.lapses().len(), 1);
}

#[test]
fn a_player_whose_gate_reaches_only_the_shards_keeps_their_body() {
    let (mut rig, body) = running_player();
    rig.witness.players.insert(PlayerId(0), Player::Away(body));
    rig.hear_for(seconds(200), ms(1500), 1, body);
    assert!(rig.witness.history.left.is_empty());
    rig.run_for(seconds(100));
    assert!(rig.witness.history.left.contains_key(&body));
}

#[test]
fn a_late_copy_is_refused_only_once_no_copy_that_was_in_time_can_come() {
    let (mut rig, body) = running_player();
    let tick = rig.witness.cluster_state().schedule.tick_at(rig.now) - 5;
    let mut send = |number, objections: &[Option<Refusal>]| {
        let copy = rig.witness.make(body, InputNumber(number), tick);
        for (gate, &objection) in (0..).zip(objections) {
            let inputs = vec![quayside_cluster::protocol::message::Submitted { objection, ..copy }];
            rig.witness.tell_all(Address::Gate(GateId(gate)), SHARD, Submit { inputs }.into());
            rig.run_for(ms(20));
        }
    };
    send(2, &[Some(Refusal::Late), None]);
    send(3, &[Some(Refusal::Late)]);
    rig.run_for(ms(150));
    let answers = [2, 3].map(|number| rig.witness.sendings[&(body, InputNumber(number))].last_answer);
    assert_eq!(answers, [Some(Answer::Accepted(tick)), Some(Answer::Refused(Refusal::Late))]);
}

/// A control update leaves out a cluster state that its asker had, and the asker may have restarted and heard an
/// older one.
#[test]
fn a_control_update_that_goes_with_a_newer_schedule_seals_nothing_by_the_older() {
    let (mut rig, _) = running_player();
    let control: Vec<_> = rig.layout.replicas_of(Group::Control).collect();
    control.iter().for_each(|&replica| rig.kill(replica));
    rig.run_for(seconds(5));
    let (seals, cluster_state) = (rig.seals.len(), rig.witness.cluster_state());
    let (version, schedule) = (cluster_state.version + 100, cluster_state.schedule);
    let sealed = schedule.tick_at(rig.now) - 60;
    let control_update = ControlUpdate { version, sealed, ..ControlUpdate::default() };
    rig.witness.tell_all(control[0], SHARD, control_update.into());
    rig.run_for(seconds(1));
    assert_eq!(rig.seals.len(), seals);
}

#[test]
fn only_a_body_that_may_be_moving_gets_a_lapse() {
    for (stop, lapses) in [(9, 0), (2, 1)] {
        let (mut rig, body) = running_player();
        rig.ask(body, 5, 0);
        rig.witness.intent = Intent::default();
        rig.ask(body, stop, 0);
        rig.run_for(seconds(4));
        assert_eq!(rig.lapses().len(), lapses);
    }
}

/// Bug 203. The input comes at the end of its window, and the gate's first report of its packet is lost.
#[test]
fn a_far_player_who_has_long_been_quiet_is_not_stopped_before_a_gate_can_tell_of_their_first_step() {
    let (mut rig, body) = running_player();
    rig.witness.intent = Intent::default();
    assert!(matches!(rig.ask(body, 2, 0), Some(Answer::Accepted(_))));
    rig.hear_for(seconds(4), seconds(4), 0, body);
    rig.witness.intent = Intent::new(Stance::Walk, 0, 200);
    assert!(matches!(rig.ask(body, 3, -7), Some(Answer::Accepted(_))));
    rig.run_for(ms(400));
    rig.hear_for(seconds(2), ms(200), 0, body);
    assert_eq!(rig.lapses(), []);
}

/// These groups stand still for as long as the outage `lasts`, and an input is made `after` it began. Returns its answer,
/// and by how much its tick was put off.
fn make_in_an_outage(
    groups: &[Group],
    intent: Intent,
    after: Duration,
    lasts: Duration,
) -> (Option<Answer>, Duration) {
    let (mut rig, body) = running_player();
    rig.hear_for(seconds(1), ms(200), 0, body);
    let away = Vec::from_iter(groups.iter().flat_map(|&group| rig.layout.replicas_of(group)));
    away.iter().for_each(|&replica| rig.node(replica).paused = true);
    rig.hear_for(after, ms(50), 0, body);
    let (made, tick) = (rig.now, rig.witness.cluster_state().schedule.tick_at(rig.now));
    rig.witness.intent = intent;
    rig.witness.submit(body, InputNumber(2), tick);
    rig.hear_for(lasts - after, ms(50), 0, body);
    away.iter().for_each(|&replica| rig.heal(replica));
    rig.hear_for(seconds(3), ms(200), 0, body);
    let delay = rig.witness.cluster_state().schedule.start_of(tick).since(made);
    (rig.witness.sendings[&(body, InputNumber(2))].last_answer, delay)
}

#[test]
fn no_input_that_is_made_in_an_outage_acts_seconds_later() {
    for groups in [&[Group::Control][..], &[Group::Control, SHARD]] {
        for intent in [Intent::new(Stance::Walk, 0, 200), Intent::default()] {
            for after in [250, 1000, 3000].map(ms) {
                let (answer, delay) = make_in_an_outage(groups, intent, after, seconds(5));
                assert!(
                    matches!(answer, Some(Answer::Refused(_))),
                    "{answer:?}, and was put off by {delay:?}"
                );
            }
        }
    }
}

/// The control group seals 45 ticks without it.
#[test]
fn no_input_that_waits_for_a_paused_shard_acts_seconds_later() {
    for after in [1600, 3000].map(ms) {
        let (answer, delay) = make_in_an_outage(&[SHARD], Intent::default(), after, seconds(6));
        assert!(matches!(answer, Some(Answer::Refused(_))), "{answer:?}, and was put off by {delay:?}");
    }
}

/// Its tick is among those 45.
#[test]
fn one_that_is_made_as_a_shards_pause_begins_is_accepted_afterwards() {
    for after in [0, 250, 1000].map(ms) {
        let (answer, _) = make_in_an_outage(&[SHARD], Intent::default(), after, seconds(6));
        assert!(matches!(answer, Some(Answer::Accepted(_))), "{answer:?} after {after:?}");
    }
}

#[test]
fn no_input_that_reaches_its_shard_after_the_new_schedule_acts_seconds_later() {
    let (mut rig, body) = running_player();
    let control = Vec::from_iter(rig.layout.replicas_of(Group::Control));
    control.iter().for_each(|&replica| rig.node(replica).paused = true);
    rig.run_for(seconds(1));
    let old = rig.witness.cluster_state().schedule;
    let inputs = vec![rig.witness.make(body, InputNumber(2), old.tick_at(rig.now))];
    rig.run_for(seconds(4));
    control.iter().for_each(|&replica| rig.heal(replica));
    rig.run_until("the schedule restarted", |rig| rig.witness.cluster_state().schedule != old);
    rig.run_for(ms(500));
    rig.witness.tell_all(Address::Gate(GateId(0)), SHARD, Submit { inputs }.into());
    assert!(matches!(rig.ask(body, 3, 0), Some(Answer::Accepted(_))));
    let answer = rig.witness.sendings[&(body, InputNumber(2))].last_answer;
    assert_eq!(answer, Some(Answer::Refused(Refusal::Early)));
}

#[test]
fn an_input_that_is_made_in_an_outage_that_is_caught_up_with_acts_at_its_own_time() {
    for after in [0, 250, 600, 1000].map(ms) {
        let (answer, delay) = make_in_an_outage(&[Group::Control], Intent::default(), after, ms(1200));
        assert!(matches!(answer, Some(Answer::Accepted(_))) && delay.is_zero(), "{answer:?}, {delay:?}");
    }
}

#[test]
fn a_takeover_ends_the_old_sessions_intent_soon_after_it_and_not_before() {
    let (mut rig, body) = running_player();
    rig.hear_for(seconds(3), ms(100), 0, body);
    rig.take_over();
    let welcomed = rig.witness.cluster_state().schedule.tick_at(rig.now);
    rig.hear_for(seconds(2), ms(100), 0, body);
    let lapses = rig.lapses();
    assert!(lapses.len() == 1 && (welcomed..welcomed + 9).contains(&lapses[0]), "{lapses:?} for {welcomed}");
}
