//! Shows whose own rules are loaded, swapped and unloaded among the faults. Every other promise is checked in them too.

use rayon::prelude::*;

use crate::{FaultProfile, Script, Summary, play};

fn shows(seeds: u64, script: impl Fn(u64) -> Script + Sync) -> Vec<Summary> {
    let show = |seed| play(&script(seed).with_rules()).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    (0..seeds).into_par_iter().map(show).collect()
}

#[test]
fn under_any_faults_memos_boards_and_events_are_those_of_one_world_stepped_whole() {
    let shows = shows(12, Script::from_seed);
    let total = |count: fn(&Summary) -> u64| shows.iter().map(count).sum::<u64>();
    assert!(total(|it| it.rules.calls) > 15_000 && total(|it| it.rules.traps) > 150);
    assert!(
        total(|it| it.rules.events) > 250 && total(|it| it.boards) > 500 && total(|it| it.handoffs) > 250
    );
}

#[test]
fn no_module_makes_a_tick_late_or_takes_a_player_past_their_budget() {
    let calm =
        |seed| Script { steady: true, faults: Vec::new(), ..Script::with_profile(FaultProfile::Calm, seed) };
    let shows = shows(4, calm);
    assert!(shows.iter().any(|show| show.rules.traps > 0 && show.boards > 0), "the danger did not arise");
    assert!(shows.iter().all(|show| show.late_ticks == 0 && show.received.most_bits_in_a_second <= 300_000));
}

#[test]
fn under_faults_and_switches_a_player_who_comes_back_has_the_memo_that_they_left_with() {
    let shows = shows(8, |seed| Script { revolving: true, ..Script::from_seed(seed) }.with_changes());
    let returned: u64 = shows.iter().map(|it| it.memos_returned).sum();
    assert!(returned > 20, "only {returned} memos were handed back");
    assert!(shows.iter().map(|it| it.rewards_taken).sum::<u64>() > 20, "few rewards were taken");
}
