//! Players who open a second tab, vanish, come and go, or play on through an outage.

use std::time::Duration;

use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Script, Summary, Victim, play};

fn shows(seeds: u64, script: impl Fn(u64) -> Script + Sync) -> Vec<Summary> {
    let show = |seed| play(&script(seed)).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    (0..seeds).into_par_iter().map(show).collect()
}

#[test]
fn a_second_tab_takes_over_with_no_wrong_answer_and_a_vanished_players_body_stops() {
    for profile in [FaultProfile::Calm, FaultProfile::SingleFaults] {
        let shows = shows(8, |seed| Script {
            homes: true,
            capacity: u32::MAX,
            ..Script::with_profile(profile, seed)
        });
        assert!(shows.iter().all(|show| show.takeovers >= 3 && show.lapses >= 1));
    }
}

fn with_an_outage(seed: u64) -> Script {
    let four = Duration::from_secs(4);
    Script {
        profile: FaultProfile::Storm,
        length: Duration::from_secs(14),
        faults: vec![Fault::plain(four, Harm::Kill, Victim::Timekeepers, four)],
        ..Script::with_profile(FaultProfile::Calm, seed)
    }
}

/// Only those that are accepted before the shards can know of it are put in the future by the new schedule.
#[test]
fn few_inputs_from_an_outage_come_after_a_newer_one() {
    assert!(shows(4, with_an_outage).iter().all(|show| show.overtaken < 20));
}

/// Players whose lines have just grown shorter stamp ahead, and the new schedule puts those ticks in the future.
#[test]
fn an_input_from_an_outage_does_not_undo_a_newer_one() {
    let ms = Duration::from_millis;
    let shows = shows(80, |seed| {
        let mut script = with_an_outage(seed);
        (script.habits.eager, script.habits.lag) = (true, (ms(1000)..ms(3500), ms(800), 0.0));
        script
    });
    let overtaken: u64 = shows.iter().map(|show| show.overtaken).sum();
    assert!(overtaken > 400, "the danger arose only {overtaken} times");
}

/// The oracle looks for each input in every frame. Those who come back know the time, and act before their first tick is final.
#[test]
fn a_newcomers_first_inputs_show_as_soon_as_anyones() {
    let shows =
        shows(20, |seed| Script { revolving: true, ..Script::with_profile(FaultProfile::Calm, seed) });
    assert!(shows.iter().map(|show| show.newcomers_inputs).sum::<u64>() > 40, "the danger did not arise");
}
