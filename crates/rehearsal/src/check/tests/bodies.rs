//! P6, from the players' side.

use quayside_cluster::Event;
use quayside_server::recorder::Hole;
use quayside_wire::Time;
use quayside_world::{BodyId, Input, InputNumber, Intent, Tick};

use super::AT;
use super::show::{GATES, SIMS, Show, replica, time};
use super::waits::keep_waiting;
use crate::record::{Conversation, Samples, Silence};
use crate::report::Verdict;
use crate::scenario::Harm;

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

/// Gates, replicas, bots and their relay all wait for over a second, and the lead changes twice. No tick shows it.
fn hold_everything_up(show: &mut Show) {
    for part in [GATES[0], replica(0)] {
        keep_waiting(show, part, 2.9, 5.2);
    }
    show.note(replica(0), 4.9, Event::Leads(true));
    show.note(replica(0), 5.05, Event::Leads(true));
    show.figures_at(4.5).behind_script_ms = Samples::from_iter([500.0]);
    show.figures_at(4.5).relay_delay_ms = Samples::from_iter([1300.0]);
}

#[test]
fn no_recorded_wait_excuses_an_intent_that_ends_late() {
    let mut show = Show::with_log(|log| {
        let inputs = log[155..].iter_mut().flat_map(|entry| &mut entry.inputs);
        inputs.filter(|input| input.body == BodyId(7)).for_each(|input| input.intent.pace = 0);
    });
    show.evidence.record.lives[7].silences = silence(time(3.0), 9.0, true);
    hold_everything_up(&mut show);
    assert_eq!(show.check().violations.count(6), 1);
}

#[test]
fn no_recorded_wait_excuses_an_intent_that_ends_early() {
    let lapse = Input { body: BodyId(7), number: InputNumber(0), intent: Intent::default() };
    let mut show = Show::with_log(|log| log[AT + 1].inputs.push(lapse));
    hold_everything_up(&mut show);
    assert_eq!(show.check().violations.count(6), 1);
}

#[test]
fn no_recorded_wait_excuses_a_body_that_comes_long_after_its_player_gave_up() {
    let mut show = Show::flawless();
    show.evidence.record.abandoned_joins.push(time(1.0)..time(1.5));
    hold_everything_up(&mut show);
    assert_eq!(show.check_with_stays(&[(70, 150, None)]).violations.count(6), 1);
}

#[test]
fn a_kill_does_not_excuse_steps_that_a_nodes_record_has_lacked_for_seconds() {
    let mut show = Show::flawless();
    show.events(SIMS[1]).retain(|it| !(time(2.0)..time(5.0)).contains(&it.at));
    show.strike(Harm::Kill, &[SIMS[1]], 5.0, 5.1);
    assert!(show.check().violations.count(6) > 0);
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
