//! The whole crowd, as bots drew it.

use quayside_wire::{FarView, Fine, Level, Slice, View};
use quayside_world::{Events, Tick, Venue, World};

use super::assert_breaks;
use super::show::{SIMS, Show, time};
use crate::record::{DecodedSlice, Drawing, DrawnFigure};
use crate::report::Verdict;
use crate::scenario::Harm;

/// Nobody jumps or waves in this show, so a far view needs only its own tick.
fn drawn() -> Show {
    let (mut show, mut world) = (Show::flawless(), World::new(Venue::plaza()));
    for entry in &show.log[..200] {
        let joins = Vec::from_iter(entry.tick_events.joins.iter().map(|join| join.newcomer()));
        world.step(Events { joins: &joins, inputs: &entry.inputs, ..Events::default() });
    }
    let (tick, level, views) = (Tick(200), Level::USUAL, Vec::from_iter(world.bodies().iter().map(View::of)));
    let members =
        views.iter().filter(|view| FarView::slice_of_body(view.body) == FarView::slice_of_tick(tick));
    let checksum =
        Slice::checksum_of(tick, level, members.clone().map(|&view| FarView::of(level, view, [0; 2])));
    let fines = members.map(|&view| (view.body, Fine::of(level, view).0)).collect();
    let figure = |view: &View| DrawnFigure {
        body: view.body,
        metres: [view.metres()[0], view.metres()[1]],
        age_ms: 1_500,
    };
    let drawing = Drawing {
        at: time(8.6),
        tick,
        age_ms: 2_000,
        body: None,
        is_owed: true,
        fresh: views.iter().map(|view| view.body.0).collect(),
        figures: views.iter().map(figure).collect(),
        slices: vec![DecodedSlice { tick, district: None, level: level.0, checksum, fines }],
    };
    show.evidence.record.drawings = vec![drawing; 10];
    show
}

#[test]
fn a_crowd_that_is_drawn_where_it_was_passes() {
    assert_breaks(&drawn(), &[]);
    let figures = drawn().check().whole_crowd.unwrap();
    assert!(figures.shown_share == 1.0 && figures.error_cm.max < Some(1.0), "{figures:?}");
}

/// Its tick is 2 s older than the frame, and so within the waiver of both faults.
#[test]
fn a_frame_is_waived_by_when_it_is_drawn_and_not_by_the_tick_that_it_shows() {
    for (onset_s, is_waived) in [(6.7, true), (6.0, false)] {
        let mut show = drawn();
        show.evidence.record.drawings[3].age_ms = 2_501;
        show.strike(Harm::Kill, &[SIMS[0]], onset_s, 9.0);
        let is_missed = |guard: &crate::report::Guard| {
            guard.verdict == Some(Verdict::Fail) && guard.name.contains("the whole crowd")
        };
        assert_eq!(show.check().guards.iter().any(is_missed), !is_waived, "at {onset_s} s");
    }
}

#[test]
fn a_wrong_slice_or_fine_byte_breaks_p5() {
    let doctors: [fn(&mut DecodedSlice); 3] =
        [|it| it.checksum ^= 1, |it| it.fines[0].1 ^= 1, |it| it.tick = it.tick + 30];
    for doctor in doctors {
        let mut show = drawn();
        doctor(&mut show.evidence.record.drawings[3].slices[0]);
        assert_breaks(&show, &[5]);
    }
}

#[test]
fn a_crowd_that_is_thin_misplaced_or_old_misses_its_guard() {
    let misses = |doctor: fn(&mut [Drawing])| {
        let mut show = drawn();
        doctor(&mut show.evidence.record.drawings);
        let missed = show.check().guards.into_iter().filter(|guard| guard.verdict == Some(Verdict::Fail));
        Vec::from_iter(missed.map(|guard| guard.name))
    };
    assert_eq!(misses(|all| all.iter_mut().for_each(|it| _ = it.fresh.remove(7))), ["the whole crowd shown"]);
    assert_eq!(
        misses(|all| all.iter_mut().for_each(|it| it.figures[7].metres[0] += 0.5)),
        ["error of the whole crowd, p99"]
    );
    assert_eq!(
        misses(|all| all[3].figures[7].metres[1] -= 0.8),
        ["error of the whole crowd in its worst frame, p99"]
    );
    assert_eq!(
        misses(|all| all[3].age_ms = 2_501),
        ["age of the tick at which the whole crowd is drawn, at worst"]
    );
}

#[test]
fn one_who_is_owed_the_whole_crowd_is_owed_a_grid_only_while_there_are_bodies_beyond_it() {
    let mut show = Show::flawless();
    show.figures_at(8.5).later_grid_gap_ms = [60_000.0].into_iter().collect();
    assert_eq!(show.check().verdict, Verdict::Pass);
    let longest = |from_s, to_s| {
        let beyond = std::slice::from_ref(&(time(from_s)..time(to_s))).to_vec();
        crate::check::whole_crowd::longest_later_grid_gap(&show.evidence.record, &beyond, |_| true)
    };
    assert_eq!(
        [longest(1.0, 7.9), longest(8.0, 20.0), longest(6.0, 8.55)],
        [None, Some(600.0), Some(2_600.0)]
    );
}
