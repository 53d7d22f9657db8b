//! An operator changes the log's layout in mid-show.

use rayon::prelude::*;

use crate::{FaultProfile, Harm, Script, play};

#[test]
fn with_no_other_fault_every_change_is_made() {
    (0..6).into_par_iter().for_each(|seed| {
        let calm = Script { faults: Vec::new(), ..Script::with_profile(FaultProfile::Calm, seed) };
        let script = calm.with_changes();
        let show = play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        let asked = script.faults.iter().filter(|fault| matches!(fault.harm, Harm::Change { .. })).count();
        assert!(show.switches == asked as u64 && show.accepted > 100, "seed {seed}: {show:?}");
    });
}

#[test]
fn changes_in_a_storm_lose_no_input_and_give_no_second_answer() {
    let switches = |seed| {
        let script = Script::with_profile(FaultProfile::Storm, seed).with_changes();
        play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}")).switches
    };
    let made: u64 = (0..24).into_par_iter().map(switches).sum();
    assert!((6..48).contains(&made), "{made} of 48 were made, and the rest went back");
}

#[test]
fn rules_and_players_get_each_cue_once_across_changes() {
    let not_repeated = |seed| {
        let calm = Script { concert: seed % 2 == 1, ..Script::with_profile(FaultProfile::Calm, seed) };
        let script = calm.with_rules().with_changes();
        play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}")).cues_not_repeated
    };
    assert!((0..4).into_par_iter().map(not_repeated).sum::<u64>() > 0);
}
