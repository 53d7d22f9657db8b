//! One chosen fault at a time, in a show that is otherwise calm. Every promise is checked in each.

use std::time::Duration;

use quayside_simulator::{Cue, Fault, Harm, Script, Summary, Victim, Weather, play};
use rayon::prelude::*;

const CUT: Harm = Harm::Cut { hears: false, is_heard: false };

fn strike(harm: Harm, victim: Victim) -> Fault {
    Fault { at: Duration::from_secs(4), cue: Cue::None, harm, victim, lasts: Duration::from_secs(4) }
}

/// In squalls the oracle also demands that finality is back within 2 s.
fn shows(weather: Weather, faults: &[Fault]) -> Vec<(u64, Summary)> {
    let show = |seed| {
        let script = Script { weather, faults: faults.to_vec(), ..Script::in_weather(Weather::Calm, seed) };
        let summary = play(&script).unwrap_or_else(|breach| panic!("seed {seed}, {faults:?}: {breach}"));
        assert_eq!(summary.faults, faults.len() as u64, "seed {seed}: a fault never struck");
        (seed, summary)
    };
    (0..8).into_par_iter().map(show).collect()
}

fn costs_no_late_tick(fault: Fault) {
    for (seed, show) in shows(Weather::Squalls, &[fault]) {
        assert_eq!(show.late_ticks, 0, "seed {seed}, {fault:?}: the worst took {:?}", show.worst_lag);
    }
}

#[test]
fn losing_an_owner_costs_no_late_tick() {
    for harm in [Harm::Kill, Harm::Pause, Harm::Slow, Harm::Drain, CUT] {
        costs_no_late_tick(strike(harm, Victim::Owner));
    }
}

#[test]
fn a_crash_during_a_handoff_costs_no_late_tick_and_no_body() {
    for harm in [Harm::Kill, Harm::Pause] {
        costs_no_late_tick(Fault { cue: Cue::Handoff, ..strike(harm, Victim::Any) });
    }
}

#[test]
fn losing_the_leading_director_costs_no_late_tick() {
    for harm in [Harm::Kill, Harm::Pause, Harm::Slow, CUT] {
        costs_no_late_tick(strike(harm, Victim::Director));
    }
}

#[test]
fn draining_a_machine_costs_no_late_tick() {
    costs_no_late_tick(strike(Harm::Drain, Victim::Machine));
}

#[test]
fn a_wrong_clock_costs_no_late_tick() {
    for ms in [-3_600_000, -500, 500, 3_600_000] {
        costs_no_late_tick(strike(Harm::Skew { ms }, Victim::Machine));
    }
}

#[test]
fn a_lot_that_loses_owner_and_understudy_together_is_back_within_two_seconds() {
    let shows = shows(Weather::Squalls, &[strike(Harm::Kill, Victim::WholeRole)]);
    assert!(shows.iter().any(|(_, show)| show.late_ticks > 0), "the loss was never felt");
}

#[test]
fn a_machine_that_fails_in_the_middle_of_a_recovery_is_got_over_within_two_seconds() {
    let second = Fault { cue: Cue::Recovery, ..strike(Harm::Kill, Victim::Machine) };
    shows(Weather::Squalls, &[strike(Harm::Kill, Victim::Owner), second]);
}

#[test]
fn after_a_power_cut_to_everything_the_same_world_goes_on() {
    for (seed, show) in shows(Weather::Storm, &[Fault { cue: Cue::Seal, ..strike(Harm::Kill, Victim::All) }])
    {
        assert_eq!(show.schedule_restarts, 1, "seed {seed}");
    }
}

#[test]
fn an_object_store_that_is_away_neither_stops_the_show_nor_loses_history() {
    costs_no_late_tick(Fault { lasts: Duration::from_secs(7), ..strike(Harm::NoStore, Victim::Any) });
}
