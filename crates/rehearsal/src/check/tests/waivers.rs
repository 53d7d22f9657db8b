//! A guard is waived only where the promises allow it.

use quayside_cluster::{Address, Event};
use quayside_wire::PlayerId;
use quayside_world::{Body, BodyId, Tick};

use super::assert_breaks;
use super::show::{DIRECTOR, GATES, SIMS, Show, replica, time};
use crate::manifest::Stop;
use crate::record::{Outage, SampledFrame, Samples, Second, Stamps, ViewSample};
use crate::report::Verdict;
use crate::scenario::Harm;

type Miss = fn(&mut Second);

const SLOW_ANSWERS: Miss = |it| it.ack_extra_ms = Samples::from_iter([500.0]);
const OLD_FINAL: Miss = |it| it.final_age_ms = Samples::from_iter([900.0]);
const OLD_PROVISIONAL: Miss = |it| it.provisional_age_ms = Samples::from_iter([900.0]);
const REFUSED: Miss = |it| it.inputs[0].in_window = 100;

fn passes(show: &Show) -> bool {
    show.check().verdict == Verdict::Pass
}

fn missing(at_s: f64, miss: Miss) -> Show {
    let mut show = Show::flawless();
    miss(show.figures_at(at_s));
    show
}

#[test]
fn a_fault_waives_from_400_ms_before_its_onset_to_2_s_after_and_its_undoing_waives_nothing() {
    for (at_s, is_waived) in [(4.5, false), (4.6, true), (6.9, true), (7.0, false), (9.0, false)] {
        let mut show = missing(at_s, SLOW_ANSWERS);
        show.strike(Harm::Kill, &[SIMS[0]], 5.0, 9.0);
        assert_eq!(passes(&show), is_waived, "at {at_s} s");
    }
}

#[test]
fn no_fault_waives_a_lower_budget() {
    for (percent, is_kept) in [(99.0, true), (101.0, false)] {
        let mut show = Show::flawless();
        show.figures_at(5.0).budget_percent = Samples::from_iter([percent]);
        show.strike(Harm::Kill, &[SIMS[0]], 5.0, 9.0);
        assert_eq!(passes(&show), is_kept);
    }
}

#[test]
fn a_drain_waives_nothing_and_a_slow_gate_no_more_than_its_onset() {
    for (harm, victim, at_s) in [(Harm::Drain, SIMS[0], 5.0), (Harm::Slow, GATES[0], 8.0)] {
        let mut show = missing(at_s, SLOW_ANSWERS);
        show.strike(harm, &[victim], 5.0, 10.0);
        assert!(!passes(&show), "{harm:?}");
    }
}

#[test]
fn one_gate_waives_nothing_about_accepting_inputs_or_final_state_but_two_do() {
    let cases: [(&[Address], _); 4] = [
        (&[GATES[0]], [false, false, true]),
        (&[GATES[0], SIMS[0]], [false, false, true]),
        (&[GATES[0], replica(0)], [false, false, true]),
        (&GATES, [true, true, true]),
    ];
    for (victims, waived) in cases {
        let is_waived = |miss| {
            let mut show = missing(5.0, miss);
            show.strike(Harm::Slow, victims, 5.0, 5.3);
            passes(&show)
        };
        assert_eq!([REFUSED, OLD_FINAL, OLD_PROVISIONAL].map(is_waived), waived, "{victims:?}");
    }
}

#[test]
fn a_gates_machine_waives_final_state_only_while_the_directors_were_held_up() {
    for (at_s, is_waived) in [(5.2, true), (6.5, false)] {
        let mut show = missing(at_s, OLD_FINAL);
        show.strike(Harm::Pause, &[GATES[0], SIMS[0]], 5.0, 5.6);
        show.hold_up(&[DIRECTOR, GATES[0], GATES[1]], 5.3, 5.6);
        assert_eq!(passes(&show), is_waived, "at {at_s} s");
    }
}

#[test]
fn the_two_seconds_cover_what_else_a_gates_machine_took_with_it_and_never_the_gate() {
    let cases: [(&[Address], _, &[usize]); 3] = [
        (&[GATES[0]], true, &[4, 7]),
        (&[GATES[0], SIMS[0]], false, &[4, 7]),
        (&[GATES[0], SIMS[0]], true, &[]),
    ];
    for (victims, was_announced_late, broken) in cases {
        let mut show = Show::flawless();
        show.strike(Harm::Pause, victims, 5.0, 5.6);
        show.hold_up(if was_announced_late { &[DIRECTOR, GATES[0], GATES[1]] } else { &[] }, 5.3, 5.6);
        show.send(Tick(151), 0, 601);
        assert_breaks(&show, broken);
    }
}

#[test]
fn overload_waives_provisional_state_only_under_a_fault_or_where_the_scenario_means_it() {
    for (part, says) in [(DIRECTOR, Event::Overloaded as fn(bool) -> Event), (GATES[1], Event::Strained)] {
        let overloaded = |at_s, miss| {
            let mut show = missing(at_s, miss);
            show.note(part, 5.0, says(true));
            show.note(part, 8.0, says(false));
            show
        };
        let mut show = overloaded(6.0, OLD_PROVISIONAL);
        assert!(!passes(&show));
        show.strike(Harm::Slow, &[SIMS[0]], 2.0, 9.0);
        assert_eq!((passes(&show), show.check().overloaded_s), (true, vec![[5.0, 8.0]]));

        for (at_s, miss, is_waived) in
            [(6.0, OLD_PROVISIONAL, true), (4.9, OLD_PROVISIONAL, false), (6.0, OLD_FINAL, false)]
        {
            let mut show = overloaded(at_s, miss);
            show.evidence.scenario.overloads = true;
            assert_eq!(passes(&show), is_waived);
        }
    }
}

#[test]
fn a_near_player_may_stamp_ahead_only_just_after_a_lag_and_that_is_reported() {
    let mut show = Show::flawless();
    let counts = &mut show.evidence.record.second_mut(5).inputs[0];
    (counts.sent, counts.stamped_ahead_after_lag) = (9, 7);
    assert!(passes(&show) && show.check().inputs.by_delay[0].stamped_ahead_after_lag == 7);
    show.evidence.record.second_mut(5).inputs[0].stamped_ahead = 1;
    assert!(!passes(&show));
}

#[test]
fn stamps_must_be_true_in_each_crowd_however_small() {
    for (true_ones, is_enough) in [(99, true), (98, false)] {
        let mut show = Show::flawless();
        let crowds = &mut show.evidence.scenario.crowds;
        crowds.push(crate::scenario::Crowd { count: 0, ..crowds[0].clone() });
        show.figures_at(5.0).stamps =
            vec![Stamps { made: 9999, true_ones: 9999 }, Stamps { made: 100, true_ones }];
        assert_eq!(passes(&show), is_enough);
    }
}

#[test]
fn a_guard_that_has_no_percentile_is_missed_by_one_sample() {
    fn one_in_1000(usual: f64, worst: f64) -> Samples {
        [usual; 999].into_iter().chain([worst]).collect()
    }
    let misses: [Miss; 2] = [
        |it| it.grid_gap_ms = one_in_1000(1500.0, 2100.0),
        |it| it.input_missing_ms = one_in_1000(30.0, 101.0),
    ];
    assert!(misses.into_iter().all(|miss| !passes(&missing(5.0, miss))));
}

#[test]
fn playing_again_is_waived_only_while_a_majority_is_lost() {
    let cases: [(&[Address], _, _, _); 5] = [
        (&[replica(0)], 5.1, false, false),
        (&[replica(0)], 7.9, true, true),
        (&[replica(0)], 8.1, true, false),
        (&[replica(0), replica(1)], 7.9, false, true),
        (&[replica(0), replica(1)], 8.1, false, false),
    ];
    for (victims, back_s, was_long, is_in_time) in cases {
        let mut show = Show::flawless();
        show.strike(Harm::Kill, victims, 3.0, 6.0);
        let (player, from, playing_again) = (PlayerId(1), time(3.0), Some(time(back_s)));
        let outage = Outage { player, scripted: true, from, playing_again, was_long, on_a_bad_line: false };
        show.evidence.record.outages.push(outage);
        assert_eq!(passes(&show), is_in_time, "{victims:?}, back at {back_s} s");
    }
}

#[test]
fn a_promise_whose_danger_never_arose_is_not_shown_as_kept() {
    let mut show = Show::flawless();
    let exercised =
        |show: &Show| Vec::from_iter((1..=11).filter(|&promise| show.check().exercised.has(promise)));
    show.strike(Harm::Drain, &[SIMS[0]], 2.0, 3.0);
    assert_eq!(exercised(&show), [5, 6, 8]);
    assert!(show.check().to_string().contains("not exercised: P1, P2, P3, P4, P7, P9, P10, P11"));
    show.strike(Harm::Kill, &[replica(0)], 5.0, 6.0);
    assert_eq!(exercised(&show), [1, 2, 5, 6, 7, 8, 10]);
}

fn stopped_from_5_to_6_s(mut show: Show) -> Show {
    show.evidence.manifest.stops.push(Stop {
        span: time(5.0)..time(6.0),
        what: String::new(),
        given_up: None,
    });
    show
}

#[test]
fn a_stop_waives_deadlines_while_it_lasts_and_nothing_else() {
    for (at_s, is_waived) in [(4.8, false), (5.0, true), (5.9, true), (6.0, false), (7.5, false)] {
        for miss in [SLOW_ANSWERS, OLD_FINAL, OLD_PROVISIONAL, REFUSED] {
            assert_eq!(passes(&stopped_from_5_to_6_s(missing(at_s, miss))), is_waived, "at {at_s} s");
        }
    }
    let far_off = missing(5.5, |it| it.correction_cm = Samples::from_iter([90.0]));
    assert!(!passes(&stopped_from_5_to_6_s(far_off)));
}

#[test]
fn a_stop_excuses_no_catching_up() {
    for (final_s, back_s, is_kept) in [(6.0, 7.9, true), (6.0, 8.1, false), (6.1, 7.0, false)] {
        let mut show = stopped_from_5_to_6_s(Show::flawless());
        show.hold_up(&GATES, 5.0, final_s);
        let (player, from, playing_again) = (PlayerId(1), time(5.2), Some(time(back_s)));
        let outage =
            Outage { player, scripted: true, from, playing_again, was_long: false, on_a_bad_line: false };
        show.evidence.record.outages.push(outage);
        assert_eq!(passes(&show), is_kept, "final at {final_s} s, and back at {back_s} s");
    }
}

pub fn misses(show: &Show, guard: &str) -> bool {
    let report = show.check();
    report.guards.iter().any(|it| it.name.starts_with(guard) && it.verdict == Some(Verdict::Fail))
}

#[test]
fn a_bad_line_waives_nothing_about_playing_again() {
    let mut show = Show::flawless();
    let (player, from, playing_again) = (PlayerId(1), time(3.0), Some(time(5.1)));
    let outage = Outage { player, scripted: true, from, playing_again, was_long: false, on_a_bad_line: true };
    show.evidence.record.outages.push(outage);
    assert!(misses(&show, "playing again"));
}

#[test]
fn one_input_that_is_accepted_past_its_window_fails_a_run() {
    assert!(misses(
        &missing(5.0, |it| (it.inputs[6].sent, it.inputs[6].accepted_past_window) = (1, 1)),
        "inputs accepted past"
    ));
}

#[test]
fn a_final_scene_may_lack_none_of_the_30_nearest() {
    // Body 4 stands beside body 2.
    for (absent, is_missed) in [(99, false), (4, true)] {
        let (mut show, all) = (Show::flawless(), Vec::from_iter((0..40).map(BodyId)));
        let frame = |tick| SampledFrame { tick: Tick(tick), provisional: all.clone(), fin: all.clone() };
        let mut frames = Vec::from_iter((150..156).map(frame));
        frames[0].fin.retain(|body| body.0 != absent);
        show.evidence.record.view_samples.push(ViewSample { body: BodyId(2), is_owed_farther: true, frames });
        assert_eq!((misses(&show, "of the 30 nearest"), passes(&show)), (is_missed, !is_missed));
    }
}

#[test]
fn the_size_of_bodies_is_that_of_the_replay() {
    let radius_cm = |id| 100.0 * quayside_world::metres(Body::grown(BodyId(id), Default::default()).radius());
    let expected = ((0..40).map(|id| radius_cm(id).powi(2)).sum::<f64>() / 40.0).sqrt();
    let guards = Show::flawless().check().guards;
    let judged = guards.iter().find(|it| it.name.starts_with("radius")).and_then(|it| it.judged);
    assert!(
        judged.is_some_and(|it| (expected - 0.2..expected + 1e-6).contains(&it)),
        "{judged:?}, {expected}"
    );
}
