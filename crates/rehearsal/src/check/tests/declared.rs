//! Whose word of overload is believed, and for how long.

use quayside_cluster::protocol::address::DirectorId;
use quayside_cluster::{Address, Event};

use super::assert_breaks;
use super::show::{DIRECTOR, GATES, Show, time};
use crate::manifest::{Death, Stop};
use crate::scenario::Harm;

const OTHER: Address = Address::Director(DirectorId(1));

/// It announces the same ticks as the first, until then.
fn with_another_director(until_s: f64) -> Show {
    let mut show = Show::flawless();
    let events = show.events(DIRECTOR).iter().filter(|it| it.at < time(until_s)).cloned().collect();
    show.evidence.events.insert(OTHER, events);
    show
}

#[test]
fn a_director_that_hears_late_of_an_overload_does_not_close_the_doors_again() {
    let mut show = with_another_director(2.0);
    show.note(DIRECTOR, 3.0, Event::Overloaded(true));
    show.note(DIRECTOR, 5.0, Event::Overloaded(false));
    show.note(OTHER, 6.0, Event::Overloaded(true));
    let life = &mut show.evidence.record.lives[0];
    (life.asked, life.admitted) = (time(8.0), time(8.1));
    assert_breaks(&show, &[]);
    assert_eq!(show.check().overloaded_s, [[3.0, 5.0]]);
}

#[test]
fn a_directors_late_word_of_a_recovery_hides_no_join_in_the_next_overload() {
    let mut show = with_another_director(3.0);
    show.note(OTHER, 2.0, Event::Overloaded(true));
    for (at_s, overloaded) in [(2.0, true), (4.0, false), (5.0, true), (9.0, false)] {
        show.note(DIRECTOR, at_s, Event::Overloaded(overloaded));
    }
    show.note(OTHER, 6.0, Event::Overloaded(false));
    let life = &mut show.evidence.record.lives[0];
    (life.asked, life.admitted) = (time(8.0), time(8.1));
    assert_breaks(&show, &[9]);
}

#[test]
fn one_director_may_tell_of_an_overload_and_another_of_its_end() {
    let mut show = with_another_director(4.0);
    show.note(OTHER, 3.0, Event::Overloaded(true));
    show.note(DIRECTOR, 3.1, Event::Overloaded(true));
    show.note(DIRECTOR, 5.0, Event::Overloaded(false));
    assert_eq!(show.check().overloaded_s, [[3.0, 5.0]]);
}

#[test]
fn a_gates_overload_ends_with_its_process() {
    let ends: [fn(&mut Show); 4] = [
        |show| show.strike(Harm::Kill, &[GATES[0]], 6.0, 7.0),
        |show| show.strike(Harm::Drain, &[GATES[0]], 2.9, 6.0),
        |show| {
            let stop = Stop { span: time(5.0)..time(6.0), what: String::new(), given_up: None };
            show.evidence.manifest.stops.push(stop);
        },
        |show| {
            let (status, last_words) = Default::default();
            show.evidence.manifest.deaths.push(Death { part: GATES[0], at: time(6.0), status, last_words });
        },
    ];
    for end in ends {
        let mut show = Show::flawless();
        show.note(GATES[0], 3.0, Event::Strained(true));
        end(&mut show);
        assert_eq!(show.check().overloaded_s, [[3.0, 6.0]]);
    }
}

#[test]
fn a_gates_overload_outlasts_a_fault_that_its_process_survives() {
    let mut show = Show::flawless();
    show.note(GATES[0], 3.0, Event::Strained(true));
    show.note(GATES[0], 8.0, Event::Strained(false));
    show.strike(Harm::Slow, &[GATES[0]], 4.0, 7.0);
    assert_eq!(show.check().overloaded_s, [[3.0, 8.0]]);
}
