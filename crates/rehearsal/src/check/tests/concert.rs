//! Performers and cues.

use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{Cue, CueDraft, CueNumber};
use quayside_world::{BodyId, PlayerRole, Tick};

use super::show::{GATES, SIMS, Show, time};
use crate::record::{Audience, Listener, Seen};
use crate::report::Verdict;
use crate::scenario::{Call, Harm, Request};

const SINGER: BodyId = BodyId(3);
const DUE: Duration = Duration::from_secs(3);

/// The cue is logged at 3 s and starts at 5 s. Of two listeners, the second comes at 7 s.
fn concert() -> Show {
    let (topic, data) = Call::cue(0, DUE);
    let says =
        CueDraft { tick: Tick(151), lasts: u32::MAX, elapsed: 0, topic: topic.into(), data: data.into() };
    let cue = Cue { number: CueNumber(1), by: None, says };
    let mut show = Show::with_log(|log| {
        Arc::make_mut(&mut log[3].tick_events).joins[SINGER.0 as usize].role = PlayerRole::Performer;
        Arc::make_mut(&mut log[90].tick_events).cues.push(cue.clone());
    });
    show.evidence.scenario.calls.push(Call { at: DUE, every: None, request: Request::Cue });
    let record = &mut show.evidence.record.show;
    let audience = Audience {
        players: 40,
        performers: [(SINGER, Seen { by: 40, times: 400 })].into(),
        ..Audience::default()
    };
    record.seconds = (1..12).map(|second| (second, audience.clone())).collect();
    let listener = |from| Listener { attended: vec![time(from)..time(20.0)], ..Listener::default() };
    record.listeners = vec![
        Listener { in_time: [1].into(), ..listener(0.5) },
        Listener { late: [1].into(), ..listener(7.0) },
    ];
    record.cues.push(cue);
    show
}

/// The names of the guards that are missed.
fn misses(doctor: impl FnOnce(&mut Show)) -> String {
    let mut show = concert();
    doctor(&mut show);
    let guards = show.check().guards.into_iter().filter(|guard| guard.verdict == Some(Verdict::Fail));
    Vec::from_iter(guards.map(|guard| guard.name)).join("; ")
}

fn make_late(show: &mut Show) {
    let Listener { in_time, late, .. } = &mut show.evidence.record.show.listeners[0];
    std::mem::swap(in_time, late);
}

#[test]
fn a_flawless_concert_passes() {
    let report = concert().check();
    assert_eq!(
        (report.verdict, report.show.performers_shown_share, report.show.cues_missed),
        (Verdict::Pass, Some(1.0), Some(0)),
        "{report}"
    );
}

#[test]
fn one_fan_over_the_capacity_is_caught_though_a_performer_may_be_over_it() {
    for (performers, capacity, breaches) in [(0, 40, 0), (0, 39, 1), (1, 39, 0), (1, 38, 1)] {
        let mut show = Show::with_log(|log| {
            let joins = &mut Arc::make_mut(&mut log[3].tick_events).joins;
            joins.iter_mut().rev().take(performers).for_each(|join| join.role = PlayerRole::Performer);
        });
        show.evidence.scenario.capacity = Some(capacity);
        assert_eq!(show.check().violations.count(9), breaches, "{performers} of 40, for {capacity}");
    }
}

#[test]
fn a_performer_who_is_shown_too_seldom_or_for_a_second_to_nobody_is_caught() {
    let second = |seen: Option<Seen>| {
        misses(|show| {
            show.evidence.record.show.seconds.get_mut(&6).unwrap().performers =
                seen.map(|it| (SINGER, it)).into_iter().collect()
        })
    };
    assert_eq!(second(Some(Seen { by: 40, times: 200 })), "performers and friends shown at 10 Hz");
    assert!(second(None).contains("in the worst second"));
}

#[test]
fn a_cue_that_is_late_lost_doubled_altered_or_never_logged_is_caught() {
    const MISSED: &str = "cues missed, over all players";
    assert_eq!(misses(make_late), MISSED);
    assert_eq!(misses(|show| show.evidence.record.show.listeners[1].late.clear()), MISSED);
    assert_eq!(misses(|show| show.evidence.scenario.calls[0].every = Some(DUE)), MISSED);
    assert!(misses(|show| show.evidence.record.show.listeners[0].repeats = 1).starts_with("cues told twice"));
    assert!(misses(|show| show.evidence.record.show.cues[0].says.lasts = 9).starts_with("cues told twice"));
}

#[test]
fn a_fault_may_make_a_cue_late_unless_it_is_one_gates_but_never_lose_it() {
    let struck = |victim, lose: bool| {
        misses(|show| {
            make_late(show);
            show.evidence.record.show.listeners.iter_mut().take(lose.into()).for_each(|it| it.late.clear());
            show.strike(Harm::Kill, &[victim], 3.5, 9.0);
        })
    };
    assert_eq!(
        [struck(SIMS[0], false), struck(SIMS[0], true), struck(GATES[0], false)].map(|it| it.is_empty()),
        [true, false, false]
    );
}
