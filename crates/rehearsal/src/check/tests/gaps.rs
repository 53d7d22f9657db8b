//! A run does not pass on part of its evidence, or on part of its script.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{DirectorId, MachineId};
use quayside_server::recorder::Hole;

use super::show::{DIRECTOR, Show, time};
use crate::manifest::Stop;
use crate::record::BreachKind;
use crate::report::Verdict;
use crate::scenario::{Harm, Scenario};

const OTHER: Address = Address::Director(DirectorId(1));

fn with_two_directors() -> Show {
    let mut show = Show::flawless();
    let events = show.events(DIRECTOR).clone();
    show.evidence.events.insert(OTHER, events);
    show.evidence.parts.extend([(DIRECTOR, MachineId(0)), (OTHER, MachineId(1))]);
    show
}

/// Its alarm, or its wrong digest, would be in what is missing.
#[test]
fn a_run_is_void_if_the_record_of_any_one_part_is_missing_or_cut_short() {
    let losses: [fn(&mut Show); 3] = [
        |show| drop(show.evidence.events.remove(&OTHER)),
        |show| show.events(OTHER).clear(),
        |show| show.events(OTHER).truncate(150),
    ];
    assert_eq!(with_two_directors().check().verdict, Verdict::Pass);
    for lose in losses {
        let mut show = with_two_directors();
        lose(&mut show);
        let report = show.check();
        assert!(report.verdict == Verdict::Void && report.reasons[0].contains("director-1"), "{report}");
    }
}

#[test]
fn a_part_that_a_fault_keeps_out_to_the_end_owes_a_record_only_until_then() {
    for (at_s, undone_s, verdict) in
        [(5.0, 12.5, Verdict::Pass), (5.0, 6.0, Verdict::Void), (9.0, 12.5, Verdict::Void)]
    {
        let mut show = with_two_directors();
        show.events(OTHER).truncate(135);
        show.strike(Harm::Kill, &[OTHER], at_s, undone_s);
        assert_eq!(show.check().verdict, verdict, "from {at_s} to {undone_s} s");
    }
}

/// Such a tick would count as announced late, which the fault of a gate's machine excuses.
#[test]
fn a_run_is_void_if_no_director_tells_of_its_last_final_ticks() {
    let mut show = Show::flawless();
    show.events(DIRECTOR).truncate(340);
    assert_eq!(show.check().verdict, Verdict::Void);
}

#[test]
fn a_run_is_void_if_a_change_that_was_due_was_never_made_or_was_given_up() {
    let script = "duration_s = 12\ncrowd = [{ name = 'all', count = 40, spawn = 'pit' }]\n\
                  call = [{ at_s = 11, do = 'change', shards = 2 }]";
    let mut show = Show::flawless();
    show.evidence.scenario.calls = Scenario::parse("show.toml".as_ref(), script).unwrap().calls;
    assert_eq!(show.check().verdict, Verdict::Void);
    let span = time(11.5)..time(11.5) + Duration::from_millis(10);
    show.evidence.manifest.stops.push(Stop { span, what: String::new(), given_up: None });
    assert_eq!(show.check().verdict, Verdict::Pass);
    show.evidence.manifest.stops[0].given_up = Some("a replica did not halt".into());
    assert_eq!(show.check().verdict, Verdict::Void);
}

#[test]
fn a_run_is_void_if_events_are_missing_from_the_middle_of_a_record() {
    let mut show = Show::flawless();
    show.evidence.holes.insert(DIRECTOR, vec![Hole { events: 1, span: time(5.0)..time(5.1) }]);
    let report = show.check();
    assert!(report.verdict == Verdict::Void && report.reasons[0].contains("director-0"), "{report}");
}

/// The rest of P3 is about deadlines, which a struggling rehearsal can miss by itself.
#[test]
fn two_answers_to_one_input_fail_even_a_void_run() {
    let mut show = Show::flawless();
    show.history_checkpoint = None;
    show.evidence.record.breaches.note(BreachKind::AnswerChanged, time(5.0), String::new);
    assert_eq!(show.check().verdict, Verdict::Fail);
}
