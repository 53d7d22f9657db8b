//! A fault waives only for what it can break.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_world::Tick;

use super::assert_breaks;
use super::show::{DIRECTOR, GATES, SIMS, Show, replica};
use crate::record::Samples;
use crate::report::Verdict;
use crate::scenario::Harm;

const A_MILLISECOND_OFF: Harm = Harm::Skew { micros: 1000 };

fn control(replica: u8) -> Address {
    Address::Log(Group::Control, ReplicaId(replica))
}

fn every_part() -> Vec<Address> {
    [&GATES[..], &SIMS, &[DIRECTOR], &[0, 1, 2].map(replica), &[0, 1, 2].map(control)].concat()
}

#[test]
fn wrong_clocks_on_every_machine_are_no_lost_majority() {
    for (from_s, broken) in [(2.5, &[][..]), (6.0, &[4, 7])] {
        let mut show = Show::flawless();
        show.strike(Harm::Skew { micros: -800_000 }, &every_part(), 2.0, 11.0);
        show.hold_up(&GATES, from_s, from_s + 1.0);
        assert_breaks(&show, broken);
        assert!(!show.check().faults[0].majority_lost);
    }
}

#[test]
fn a_fault_that_finds_nothing_to_break_excuses_nothing_and_exercises_nothing() {
    let cases = [
        (Harm::Full, SIMS[0]),
        (A_MILLISECOND_OFF, SIMS[0]),
        (Harm::Skew { micros: 0 }, control(0)),
        (Harm::Throttle, GATES[0]),
    ];
    for (harm, victim) in cases {
        let mut show = Show::flawless();
        show.strike(harm, &[victim], 5.0, 9.0);
        show.hold_up(&GATES, 5.0, 6.0);
        assert_breaks(&show, &[4]);
        assert!(!show.check().exercised.has(7), "{harm:?}");
    }
}

#[test]
fn a_fault_that_finds_nothing_to_break_does_not_make_two_failed_gates_of_one() {
    for (harm, victims) in [(A_MILLISECOND_OFF, every_part()), (Harm::Full, vec![GATES[1], replica(1)])] {
        let mut show = Show::flawless();
        show.strike(harm, &victims, 1.0, 11.0);
        show.strike(Harm::Kill, &[GATES[0]], 5.0, 9.0);
        show.send(Tick(151), 1, 601);
        assert_breaks(&show, &[4, 7]);
    }
}

#[test]
fn a_fault_that_finds_nothing_to_break_leaves_no_gate_out_of_the_figures() {
    let mut show = Show::flawless();
    show.strike(A_MILLISECOND_OFF, &[GATES[0], control(0)], 1.0, 11.0);
    show.hold_up(&[GATES[0]], 5.0, 6.0);
    assert!(show.check().ticks.late_at_last_gate > 0);
}

#[test]
fn a_wrong_clock_on_a_gates_machine_waives_nothing_about_accepting_inputs() {
    let mut show = Show::flawless();
    show.figures_at(5.0).inputs[0].in_window = 100;
    show.strike(A_MILLISECOND_OFF, &[GATES[0], control(0)], 5.0, 9.0);
    assert!(super::waivers::misses(&show, "in-window inputs accepted"));
}

#[test]
fn a_fault_too_small_to_have_made_a_tick_late_does_not_excuse_it() {
    let cases: [(Harm, &[Address], f64); 5] = [
        (A_MILLISECOND_OFF, &every_part(), 9.0),
        (Harm::Skew { micros: -30_000 }, &[control(0)], 9.0),
        (Harm::Pause, &[SIMS[0]], 5.001),
        (Harm::Cut { one_way: false }, &[replica(0)], 5.02),
        (Harm::Pause, &every_part(), 5.001),
    ];
    for (harm, victims, undone_s) in cases {
        let mut show = Show::flawless();
        show.strike(harm, victims, 5.0, undone_s);
        show.hold_up(&GATES, 5.5, 6.0);
        show.figures_at(6.0).ack_extra_ms = Samples::from_iter([500.0]);
        let report = show.check();
        assert!(report.ticks.late > 0 && report.ticks.late_excused == 0, "{harm:?}: {report}");
        assert!(super::waivers::misses(&show, "acknowledgement"), "{harm:?}");
    }
}

#[test]
fn a_short_pause_excuses_the_ticks_that_it_held_up_and_a_kill_its_two_seconds_however_soon_it_is_undone() {
    for (harm, undone_s, back_s) in [(Harm::Pause, 5.1, 5.3), (Harm::Kill, 5.001, 6.9)] {
        let mut show = Show::flawless();
        show.strike(harm, &[SIMS[0]], 5.0, undone_s);
        show.hold_up(&GATES, 5.0, back_s);
        assert_breaks(&show, &[]);
        assert!(show.check().ticks.late_excused > 0);
    }
}

#[test]
fn a_clock_that_is_a_millisecond_off_excuses_no_input_accepted_long_after_its_window() {
    for (harm, breaches) in [(A_MILLISECOND_OFF, 1), (Harm::Skew { micros: 800_000 }, 0)] {
        let mut show = Show::flawless();
        show.figures_at(6.0).accepted_late = 1;
        show.strike(harm, &[control(0)], 5.0, 9.0);
        assert_eq!(show.check().violations.count(3), breaches);
    }
}

#[test]
fn a_fault_that_ends_no_process_hides_no_lot_that_nobody_stepped() {
    let mut show = Show::flawless();
    show.events(SIMS[1]).remove(super::AT);
    show.strike(A_MILLISECOND_OFF, &[control(0)], 5.1, 9.0);
    assert_breaks(&show, &[6]);
}

#[test]
fn a_run_whose_guards_were_waived_throughout_is_void() {
    for (every_s, verdict) in [(2.0, Verdict::Void), (3.0, Verdict::Pass)] {
        let mut show = Show::flawless();
        for at_s in (0..6).map(|nth| 1.0 + every_s * f64::from(nth)).filter(|&at_s| at_s < 12.0) {
            show.strike(Harm::Pause, &[SIMS[0]], at_s, at_s + 0.5);
        }
        assert_eq!(show.check().verdict, verdict);
    }
}

#[test]
fn drains_alone_are_no_lost_majority_but_a_failure_beside_one_is() {
    for (second, is_lost) in [(Harm::Drain, false), (Harm::Kill, true)] {
        let mut show = Show::flawless();
        show.strike(Harm::Drain, &[replica(0)], 3.0, 6.0);
        show.strike(second, &[replica(1)], 3.0, 6.0);
        show.strike(Harm::Kill, &[SIMS[0]], 0.5, 6.0);
        show.hold_up(&GATES, 3.0, 6.5);
        let report = show.check();
        assert_eq!((report.faults[1].majority_lost, report.verdict == Verdict::Pass), (is_lost, is_lost));
    }
}

#[test]
fn weather_excuses_no_late_tick_and_no_guard_even_if_it_takes_a_majority() {
    for victims in [&[SIMS[0]][..], &[replica(0), replica(1)], &GATES] {
        let mut show = Show::flawless();
        show.strike_as_weather(Harm::Pause, victims, 5.0, 5.5);
        show.hold_up(&GATES, 5.0, 5.5);
        show.figures_at(5.2).ack_extra_ms = Samples::from_iter([500.0]);
        assert_breaks(&show, &[4]);
        let report = show.check();
        assert_eq!((report.ticks.late_excused, report.guards_judged_s), (0, 11.0));
        assert!(super::waivers::misses(&show, "acknowledgement"));
    }
}

#[test]
fn weather_leaves_no_gate_out_of_the_figures_and_makes_no_two_failed_gates_of_one() {
    let mut show = Show::flawless();
    show.strike_as_weather(Harm::Pause, &[GATES[1]], 5.0, 6.0);
    show.hold_up(&[GATES[1]], 5.0, 6.0);
    show.strike(Harm::Kill, &[GATES[0]], 5.0, 9.0);
    let report = show.check();
    assert!(report.ticks.late_at_last_gate > 0 && report.ticks.late_excused == 0, "{report}");
}
