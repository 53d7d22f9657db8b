//! P6, from the players' side.

use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_cluster::{Address, Event};
use quayside_server::recorder::Hole;
use quayside_wire::Time;
use quayside_world::{BodyId, Input, InputNumber, Intent, Tick};

use super::AT;
use super::show::{GATES, SIMS, Show, replica, time};
use super::waits::keep_waiting;
use crate::record::{Conversation, Samples, Silence};
use crate::report::Verdict;
use crate::scenario::Harm;

const OF_ANOTHER_SHARD: Address = Address::Log(Group::Shard(ShardId(1)), ReplicaId(0));

fn silence(from: Time, until_s: f64, by_own_line: bool) -> Vec<Silence> {
    vec![Silence { from, until: time(until_s), doubt: Default::default(), by_own_line }]
}

#[test]
fn a_body_that_nobody_asked_for_is_caught_unless_someone_stopped_waiting_for_it() {
    for (abandoned, strays, breaches) in
        [(None, 1, 1), (Some(4.8..4.9), 1, 0), (Some(1.0..1.5), 1, 1), (Some(4.8..4.9), 2, 1)]
    {
        let mut show = Show::flawless();
        show.evidence.record.abandoned_joins.extend(abandoned.map(|join| time(join.start)..time(join.end)));
        assert_eq!(
            show.check_with_stays(&[(70, 150, None), (71, 150, None)][..strays]).violations.count(6),
            breaches
        );
    }
}

#[test]
fn a_player_with_two_bodies_at_once_is_caught() {
    for (left, breaches) in [(150, 0), (151, 1)] {
        let mut show = Show::flawless();
        let lives = &mut show.evidence.record.lives;
        (lives[1].player, lives[1].since, lives[0].asked_to_leave) =
            (lives[0].player, Tick(150), Some(time(4.0)));
        assert_eq!(
            show.check_with_stays(&[(0, 4, Some(left)), (1, 150, None)]).violations.count(6),
            breaches
        );
    }
}

#[test]
fn a_body_may_be_taken_out_unasked_only_while_its_player_has_long_been_without_a_line() {
    let long_ago = time(0.0) - Silence::BODY_KEPT_FOR;
    let cases = [
        (long_ago, 9.0, true, 0),
        (time(4.0), 5.5, true, 1),
        (long_ago, 1.0, true, 1),
        (long_ago, 9.0, false, 1),
    ];
    for (from, until_s, by_own_line, breaches) in cases {
        let mut show = Show::flawless();
        show.evidence.record.lives[3].silences = silence(from, until_s, by_own_line);
        assert_eq!(show.check_with_stays(&[(3, 4, Some(150))]).violations.count(6), breaches);
    }
}

#[test]
fn an_intent_that_outlasts_its_player_by_2_s_is_caught() {
    for (stops_at_s, breaches) in [(4.8, 0), (5.2, 1)] {
        let mut show = Show::with_log(|log| {
            let inputs = log[(stops_at_s * 30.0) as usize..].iter_mut().flat_map(|entry| &mut entry.inputs);
            inputs.filter(|input| input.body == BodyId(7)).for_each(|input| input.intent.pace = 0);
        });
        show.evidence.record.lives[7].silences = silence(time(3.0), 9.0, true);
        assert_eq!(show.check().violations.count(6), breaches);
    }
}

/// The breaches of P4 and of P6, if an intent that has to end at 5 s does so later.
fn outlasts(stops_at_s: f64, trouble: impl Fn(&mut Show)) -> [u64; 2] {
    let mut show = Show::with_log(|log| {
        let inputs = log[(stops_at_s * 30.0) as usize..].iter_mut().flat_map(|entry| &mut entry.inputs);
        inputs.filter(|input| input.body == BodyId(7)).for_each(|input| input.intent.pace = 0);
    });
    show.evidence.record.lives[7].silences = silence(time(3.0), 9.0, true);
    trouble(&mut show);
    let violations = show.check().violations;
    [violations.count(4), violations.count(6)]
}

#[test]
fn an_intent_that_ends_late_is_lateness_only_by_as_much_as_gates_and_replicas_were_held_up() {
    let stalls = |show: &mut Show| {
        keep_waiting(show, GATES[0], 3.2, 3.45);
        keep_waiting(show, replica(0), 4.0, 4.25);
    };
    assert_eq!([5.3, 5.6, 9.5].map(|stops_at_s| outlasts(stops_at_s, stalls)), [[1, 0], [0, 1], [0, 1]]);
    for (part, from_s) in [(SIMS[0], 4.0), (GATES[0], 2.0), (OF_ANOTHER_SHARD, 4.0)] {
        assert_eq!(outlasts(5.3, |show| keep_waiting(show, part, from_s, from_s + 0.9)), [0, 1], "{part}");
    }
}

#[test]
fn elections_make_a_late_intent_lateness_only_if_waits_brought_several_to_its_own_shard_just_then() {
    let cases = [
        (replica(0), &[4.9, 5.05][..], 0.03, [1, 0]),
        (replica(0), &[4.9, 5.05], 0.001, [0, 1]),
        (replica(0), &[4.9], 0.03, [0, 1]),
        (replica(0), &[3.9, 4.05], 0.03, [0, 1]),
        (OF_ANOTHER_SHARD, &[4.9, 5.05], 0.03, [0, 1]),
    ];
    for (part, times, waited_s, breaches) in cases {
        let elections = |show: &mut Show| {
            for &at_s in times {
                keep_waiting(show, part, at_s - 0.01 - waited_s, at_s - 0.01);
                show.note(part, at_s, Event::Leads(true));
            }
        };
        assert_eq!(outlasts(5.15, elections), breaches, "{part} at {times:?}, after {waited_s} s");
    }
}

#[test]
fn an_intent_that_ends_early_is_lateness_only_if_reports_of_its_player_can_have_been_held_up() {
    let lapse = Input { body: BodyId(7), number: InputNumber(0), intent: Intent::default() };
    let cases = [
        (GATES[0], 0.35, 0.0, [0, 1]),
        (GATES[0], 1.15, 0.0, [0, 1]),
        (GATES[0], 1.25, 0.0, [1, 0]),
        (replica(0), 1.25, 0.0, [1, 0]),
        (OF_ANOTHER_SHARD, 1.25, 0.0, [0, 1]),
        (GATES[0], 0.75, 500.0, [1, 0]),
        (GATES[0], 0.25, 5000.0, [0, 1]),
    ];
    for (part, held_up_s, bots_behind_ms, breaches) in cases {
        let mut show = Show::with_log(|log| log[AT + 1].inputs.push(lapse));
        keep_waiting(&mut show, part, 5.2 - held_up_s, 5.2);
        show.figures_at(4.5).behind_script_ms = Samples::from_iter([bots_behind_ms]);
        let violations = show.check().violations;
        assert_eq!([violations.count(4), violations.count(6)], breaches);
    }
}

#[test]
fn an_intent_that_ends_while_bots_packets_wait_for_their_relay_is_no_wrong_answer() {
    let lapse = Input { body: BodyId(7), number: InputNumber(0), intent: Intent::default() };
    for (at_s, late_ms, breaches) in [(4.5, 1100.0, [0, 1]), (4.5, 1300.0, [1, 0]), (2.5, 1300.0, [0, 1])] {
        let mut show = Show::with_log(|log| log[AT + 1].inputs.push(lapse));
        show.figures_at(at_s).relay_delay_ms = Samples::from_iter([late_ms]);
        let violations = show.check().violations;
        assert_eq!([violations.count(4), violations.count(6)], breaches);
    }
}

#[test]
fn a_body_that_comes_long_after_its_player_gave_up_is_lateness_only_if_the_join_was_held_up() {
    for (held_up_s, breaches) in [(1.0, [0, 1]), (2.0, [1, 0])] {
        let mut show = Show::flawless();
        show.evidence.record.abandoned_joins.push(time(1.0)..time(1.5));
        keep_waiting(&mut show, GATES[0], 1.5, 1.5 + held_up_s);
        let violations = show.check_with_stays(&[(70, 150, None)]).violations;
        assert_eq!([violations.count(4), violations.count(6)], breaches);
    }
}

#[test]
fn a_step_that_a_nodes_record_has_lost_is_not_taken_for_one_that_was_never_made() {
    for (node, from_s, verdict) in
        [(SIMS[1], 4.9, Verdict::Void), (SIMS[0], 4.9, Verdict::Fail), (SIMS[1], 8.0, Verdict::Fail)]
    {
        let mut show = Show::flawless();
        show.events(SIMS[1]).remove(AT);
        show.evidence.holes.insert(node, vec![Hole { events: 1, span: time(from_s)..time(from_s + 0.5) }]);
        assert_eq!(show.check().verdict, verdict, "{node} from {from_s} s");
    }

    for (lacking, killed, breaches) in
        [(&SIMS[1..], SIMS[1], false), (&SIMS[1..], SIMS[0], true), (&SIMS[..], SIMS[1], true)]
    {
        let mut show = Show::flawless();
        for &node in lacking {
            show.events(node).retain(|it| !(time(4.0)..time(5.0)).contains(&it.at));
        }
        show.strike(Harm::Kill, &[killed], 5.0, 5.1);
        assert_eq!(show.check().violations.count(6) > 0, breaches, "{lacking:?}, {killed}");
    }
}

#[test]
fn those_2_s_run_from_when_the_last_packet_can_have_left() {
    for (left_at_s, breaches) in [(4.2, 0), (3.8, 1)] {
        let mut show = Show::with_log(|log| {
            let inputs = log[6 * 30..].iter_mut().flat_map(|entry| &mut entry.inputs);
            inputs.filter(|input| input.body == BodyId(7)).for_each(|input| input.intent.pace = 0);
        });
        let mut silences = silence(time(3.0), 9.0, false);
        silences[0].doubt[0] = time(left_at_s).since(time(3.0));
        show.evidence.record.lives[7].silences = silences;
        assert_eq!(show.check().violations.count(6), breaches);
    }
}

#[test]
fn an_intent_that_is_ended_while_its_player_is_heard_is_caught() {
    let lapse = Input { body: BodyId(7), number: InputNumber(0), intent: Intent::default() };
    for (silent_from_s, breaches) in [(3.1, 0), (4.5, 1)] {
        let mut show = Show::with_log(|log| log[AT + 1].inputs.push(lapse));
        show.evidence.record.lives[7].silences = silence(time(silent_from_s), silent_from_s + 2.0, true);
        assert_eq!(show.check().violations.count(6), breaches);
    }
}

#[test]
fn a_gate_that_is_held_up_for_as_long_as_a_silence_breaks_p4_and_has_heard_nobody() {
    let lapse = Input { body: BodyId(7), number: InputNumber(0), intent: Intent::default() };
    for (held_up_ms, breaches) in [(1300, 1), (1500, 0)] {
        let mut show = Show::with_log(|log| log[AT + 1].inputs.push(lapse));
        show.send(Tick(AT as u64 - 30), 1, held_up_ms);
        let violations = show.check().violations;
        assert_eq!([violations.count(4), violations.count(6)], [1, breaches]);
    }
}

#[test]
fn a_gate_that_is_held_up_after_the_script_and_so_ends_an_intent_breaks_p4() {
    let lapse = Input { body: BodyId(7), number: InputNumber(0), intent: Intent::default() };
    for (held_up_ms, breaches) in [(320, [0, 1]), (1300, [0, 1]), (1500, [1, 0])] {
        let mut show = Show::with_log(|log| log[14 * 30].inputs.push(lapse));
        show.send(Tick(13 * 30), 1, held_up_ms);
        let violations = show.check().violations;
        assert_eq!([violations.count(4), violations.count(6)], breaches);
    }
}

#[test]
fn a_slow_spell_waives_nothing_about_an_intent_and_a_fault_only_its_2_s() {
    for (fault_at_s, is_missed) in [(None, true), (Some(2.5), true), (Some(3.5), false)] {
        let mut show = Show::flawless();
        show.evidence.record.lives[7].silences = silence(time(3.0), 9.0, true);
        match fault_at_s {
            Some(at_s) => show.strike(crate::scenario::Harm::Kill, &[replica(0)], at_s, 8.0),
            None => show.hold_up(&GATES, 4.0, 4.3),
        }
        assert_eq!(super::waivers::misses(&show, "intents that ended"), is_missed, "{fault_at_s:?}");
    }
}

/// Whether the guard is missed by an intent that ends at 5 s, whose player spoke to `gate` until `until_s`.
fn ends_too_soon(gate: u16, until_s: f64, trouble: impl Fn(&mut Show)) -> bool {
    let lapse = Input { body: BodyId(7), number: InputNumber(0), intent: Intent::default() };
    let mut show = Show::with_log(|log| log[AT + 1].inputs.push(lapse));
    show.evidence.record.lives[7].conversations = vec![Conversation { gate, span: time(0.0)..time(until_s) }];
    trouble(&mut show);
    super::waivers::misses(&show, "intents that ended")
}

#[test]
fn a_gates_fault_excuses_no_intent_whose_player_another_gate_heard() {
    let kill = |show: &mut Show| show.strike(crate::scenario::Harm::Kill, &[GATES[1]], 1.0, 8.0);
    assert!(ends_too_soon(0, 9.0, kill));
    assert!(!ends_too_soon(0, 3.0, kill));
    assert!(!ends_too_soon(1, 9.0, kill));
}

#[test]
fn a_gates_stall_excuses_no_intent_whose_player_another_gate_heard() {
    let stall = |show: &mut Show| {
        show.send(Tick(AT as u64 - 30), 0, 330);
        show.send(Tick(AT as u64 - 30), 1, 1500);
    };
    assert!(ends_too_soon(0, 9.0, stall));
    assert!(!ends_too_soon(1, 9.0, stall));
}
