//! P9.

use quayside_cluster::Event;
use quayside_wire::{PlayerId, Turnaway};

use super::assert_breaks;
use super::show::{DIRECTOR, Show, time};
use crate::record::{Outage, RefusedJoin};

fn refuse(show: &mut Show, at_s: f64, why: Turnaway) {
    let join = RefusedJoin { player: PlayerId(99), asked: time(at_s - 0.1), at: time(at_s), why };
    show.evidence.record.refused_joins.push(join);
}

#[test]
fn a_join_refused_with_room_to_spare_is_caught_though_the_venue_has_been_full() {
    for (at_s, breaches) in [(3.0, 0), (9.0, 1)] {
        let mut show = Show::flawless();
        show.evidence.scenario.capacity = Some(40);
        show.evidence.record.lives[3].asked_to_leave = Some(time(4.0));
        refuse(&mut show, at_s, Turnaway::Full);
        assert_eq!(show.check_with_stays(&[(3, 4, Some(150))]).violations.count(9), breaches);
    }
}

#[test]
fn a_full_venue_does_not_exercise_p9_and_an_overloaded_one_that_turns_someone_away_does() {
    let mut show = Show::flawless();
    show.evidence.scenario.capacity = Some(40);
    refuse(&mut show, 3.0, Turnaway::Full);
    assert!(!show.check().exercised.has(9));
    show.note(DIRECTOR, 5.0, Event::Overloaded(true));
    show.note(DIRECTOR, 7.0, Event::Overloaded(false));
    refuse(&mut show, 6.0, Turnaway::Overloaded);
    assert!(show.check().exercised.has(9));
}

#[test]
fn a_venue_that_stays_overloaded_when_its_load_has_fallen_is_caught() {
    for (inputs_at_the_end, broken) in [(900, &[][..]), (100, &[9])] {
        let mut show = Show::flawless();
        // The bots began ten seconds before the ticks that this show has.
        let (evidence, earlier) = (&mut show.evidence, std::time::Duration::from_secs(10));
        evidence.record.start = evidence.record.start - earlier;
        evidence.scenario.duration += earlier;
        evidence.manifest.start = evidence.record.start;
        for second in 0..22 {
            evidence.record.second_mut(second).inputs[0].sent =
                if second < 11 { 100 } else { inputs_at_the_end };
        }
        show.note(DIRECTOR, 1.0, Event::Overloaded(true));
        assert_breaks(&show, broken);
    }
}

#[test]
fn a_run_that_is_meant_to_show_overload_fails_without_any_part_of_the_story() {
    let story = || {
        let mut show = Show::flawless();
        (show.evidence.scenario.overloads, show.evidence.scenario.shows_overload) = (true, true);
        show.note(DIRECTOR, 2.0, Event::Overloaded(true));
        show.note(DIRECTOR, 4.0, Event::Overloaded(false));
        let record = &mut show.evidence.record;
        (record.second_mut(3).player_ticks, record.second_mut(3).own_provisional) = (9_000, 4_500);
        record.lives[0].admitted = time(4.5);
        let (player, why) = (record.lives[0].player, Turnaway::Overloaded);
        record.refused_joins.push(RefusedJoin { player, asked: time(2.9), at: time(3.0), why });
        show
    };
    assert_breaks(&story(), &[]);
    let omissions: [fn(&mut Show); 6] = [
        |show| show.evidence.scenario.warmup = std::time::Duration::from_secs(3),
        |show| show.evidence.record.refused_joins.clear(),
        |show| show.evidence.record.second_mut(3).own_provisional = 9_000,
        |show| {
            let (player, from, playing_again) =
                (show.evidence.record.lives[1].player, time(3.0), Some(time(3.5)));
            let (scripted, was_long, on_a_bad_line) = (false, false, false);
            show.evidence.record.outages.push(Outage {
                player,
                scripted,
                from,
                playing_again,
                was_long,
                on_a_bad_line,
            });
        },
        |show| show.note(DIRECTOR, 9.0, Event::Overloaded(true)),
        |show| show.evidence.record.refused_joins[0].at = time(4.6),
    ];
    for omit in omissions {
        let mut show = story();
        omit(&mut show);
        assert_breaks(&show, &[9]);
    }
}
