//! A fault waives only for what it can break.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_world::Tick;

use super::assert_breaks;
use super::show::{DIRECTOR, GATES, SIMS, Show, replica};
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
        show.strike(A_MILLISECOND_OFF, &every_part(), 2.0, 11.0);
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
fn nor_does_it_make_two_failed_gates_of_one() {
    for (harm, victims) in [(A_MILLISECOND_OFF, every_part()), (Harm::Full, vec![GATES[1], replica(1)])] {
        let mut show = Show::flawless();
        show.strike(harm, &victims, 1.0, 11.0);
        show.strike(Harm::Kill, &[GATES[0]], 5.0, 9.0);
        show.send(Tick(151), 1, 601);
        assert_breaks(&show, &[4, 7]);
    }
}

#[test]
fn nor_leave_a_gate_out_of_the_figures() {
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
