//! Players who are fed are checked for every answer, and flatter no figure.

use quayside_wire::PlayerId;

use super::show::{GATES, Show, time};
use super::waivers::misses;
use super::{AT, assert_breaks};
use crate::manifest::Cost;
use crate::record::{InputCounts, Record, Samples, Second};
use crate::report::{Covers, Verdict};

/// The last 30 of the 40 are fed, and these are their figures and the others' in each second.
fn with_fed(mut show: Show, connected: impl Fn(&mut Second), fed: impl Fn(&mut Second)) -> Show {
    let record = &mut show.evidence.record;
    let mut theirs =
        Record { parts: vec![1], start: time(0.0), lives: record.lives.split_off(10), ..Record::default() };
    for second in 0..12 {
        connected(record.second_mut(second));
        fed(theirs.second_mut(second));
    }
    record.join(theirs.into_fed((10..40).map(PlayerId)));
    show
}

fn inputs(in_window: u64, in_window_accepted: u64) -> impl Fn(&mut Second) {
    move |it| {
        it.inputs[0] =
            InputCounts { sent: in_window, in_window, in_window_accepted, ..InputCounts::default() }
    }
}

#[test]
fn a_fed_players_input_that_is_dropped_or_gets_no_answer_is_caught() {
    assert_breaks(&with_fed(Show::flawless(), |_| (), |_| ()), &[]);
    assert_breaks(&with_fed(Show::with_log(|log| _ = log[AT].inputs.remove(27)), |_| (), |_| ()), &[1, 2]);
    assert_breaks(&with_fed(Show::flawless(), |_| (), |it| it.inputs[0].unanswered = 1), &[3]);
    assert_breaks(&with_fed(Show::flawless(), |_| (), |it| it.accepted_late = 1), &[3]);
}

#[test]
fn neither_the_fed_nor_the_connected_make_up_for_the_others_refused_inputs() {
    let show = with_fed(Show::flawless(), inputs(1000, 998), inputs(9000, 9000));
    assert!(misses(&show, "in-window inputs accepted") && !misses(&show, "fed players'"));
    let show = with_fed(Show::flawless(), inputs(9000, 9000), inputs(1000, 998));
    assert!(!misses(&show, "in-window inputs accepted") && misses(&show, "fed players'"));
    assert_eq!(show.check().inputs.sent, 120_000);
}

#[test]
fn quick_answers_to_the_fed_do_not_thin_out_slow_ones_to_the_connected() {
    let answers =
        |count, ms| move |it: &mut Second| it.ack_extra_ms = std::iter::repeat_n(ms, count).collect();
    assert!(misses(&with_fed(Show::flawless(), answers(1, 80.0), answers(1000, 10.0)), "acknowledgement"));
}

#[test]
fn the_report_says_how_many_were_fed_and_which_guards_cover_only_the_connected() {
    let report = with_fed(Show::flawless(), inputs(9, 9), inputs(9, 9)).check();
    let covers = |name| report.guards.iter().find(|it| it.name.starts_with(name)).unwrap().covers;
    assert_eq!(
        ["acknowledgement", "the whole crowd", "overlap", "fed players'"].map(covers),
        [Covers::Connected, Covers::Connected, Covers::Everyone, Covers::Fed]
    );
    assert!(report.players.fed == 30 && report.to_string().contains("Only 10 of 40 players were connected"));
    assert!(Show::flawless().check().guards.iter().all(|guard| guard.covers == Covers::Everyone));
}

#[test]
fn players_for_a_core_is_not_measured_if_some_are_fed_and_its_estimate_pays_for_their_gates() {
    let present = |players: u64| move |it: &mut Second| it.micros_present = players * 1_000_000;
    let mut show = with_fed(Show::flawless(), present(10), present(30));
    show.evidence.manifest.server_cores = Some(5.0);
    show.evidence.manifest.parts.insert(GATES[0], Cost { cores: 1.0, peak_resident_bytes: 0 });
    let report = show.check();
    let estimate = report.fed.unwrap().estimated_players_per_server_core;
    assert_eq!((report.bill.unwrap().players_per_server_core, estimate), (None, Some(40.0 / 8.0)));
}

#[test]
fn a_run_is_void_if_the_fed_fell_behind_their_script_or_steered_by_older_state_than_the_connected() {
    let age = |ms| move |it: &mut Second| it.provisional_age_ms = Samples::from_iter([ms]);
    let verdict = |fed: &dyn Fn(&mut Second)| with_fed(Show::flawless(), age(30.0), fed).check().verdict;
    assert_eq!([verdict(&age(60.0)), verdict(&age(70.0))], [Verdict::Pass, Verdict::Void]);
    assert_eq!(verdict(&|it| it.behind_script_ms = Samples::from_iter([50.0])), Verdict::Void);
}
