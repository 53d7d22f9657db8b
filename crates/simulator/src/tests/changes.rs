//! An operator changes the log's layout in mid-show.

use quayside_cluster::protocol::history::HISTORY_CHECKPOINT_EVERY;
use quayside_wire::FINAL_WITHIN;
use quayside_world::{TICKS_PER_SECOND, Tick};
use rayon::prelude::*;

use super::gates::{groups_of_three, ms, shows, story};
use crate::{Fault, FaultProfile, Harm, Script, Victim, play};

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

/// The new generation begins at history's next checkpoint. The stop is over once its first tick is final, within half a second.
#[test]
#[should_panic(expected = "after the stop")]
fn a_switch_costs_players_no_final_tick_once_its_stop_is_over() {
    let change = Fault::plain(ms(5000), Harm::Change { shards: 2, replicas: 3 }, Victim::All, ms(300));
    let shows = shows(0..4, |seed| {
        let mut script = Script { players: 12, faults: vec![change], ..groups_of_three(story(seed, &[])) };
        script.habits.handshake = 3;
        script
    });
    assert!(
        shows.iter().all(|show| show.switches == 1 && show.lags.0.iter().all(|&lag| lag <= FINAL_WITHIN))
    );
    let over = Tick(HISTORY_CHECKPOINT_EVERY + TICKS_PER_SECOND / 2);
    let late =
        Vec::from_iter(shows.iter().map(|show| show.received.late.iter().filter(|it| it.1 > over).count()));
    assert!(
        late.iter().all(|&count| count == 0),
        "after the stop, {late:?} final ticks were sent late or never"
    );
}
