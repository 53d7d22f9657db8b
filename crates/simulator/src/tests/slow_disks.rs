//! Ordinary cloud machines: network disks, and another zone between any two of them.

use std::time::Duration;

use quayside_wire::FINAL_WITHIN;
use rayon::prelude::*;

use crate::{FaultProfile, Script, play};

/// The shows are calm, so the oracle demands that no tick is late, and that no input which is in time is refused.
#[test]
fn with_syncs_of_5_to_30_ms_and_2_ms_between_machines_no_tick_is_late_and_the_doors_stay_open() {
    (0..8).into_par_iter().for_each(|seed| {
        let script = Script::on_slow_disks(seed, 1 + seed as u8 % 4);
        let show = play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        assert!(show.accepted > 0 && show.overloaded.is_empty(), "seed {seed}: {:?}", show.overloaded);
    });
}

#[test]
fn disks_that_are_too_slow_for_the_deadline_close_no_door() {
    (0..2).into_par_iter().for_each(|seed| {
        let (profile, syncs) = (FaultProfile::Storm, Duration::from_millis(40)..Duration::from_millis(60));
        let script = Script { profile, syncs, ..Script::on_slow_disks(seed, 2) };
        let show = play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        assert!(show.lags.0.iter().filter(|&&lag| lag > FINAL_WITHIN).count() > 100, "{:?}", show.lags);
        assert!(show.overloaded.is_empty(), "seed {seed}: {:?}", show.overloaded);
    });
}

/// That is two syncs, five hops and the wait for an entry. With a sync's wait for the one before it, it was 85 ms.
#[test]
fn on_slow_disks_an_answer_waits_for_no_sync_but_its_own_two() {
    let p99 = answers_p99();
    assert!(p99 < Duration::from_millis(70), "{p99:?}");
}

#[test]
#[should_panic(expected = "answers took")]
fn on_slow_disks_an_answer_comes_within_the_guards_50_ms() {
    let p99 = answers_p99();
    assert!(p99 <= Duration::from_millis(50), "answers took {p99:?}");
}

fn answers_p99() -> Duration {
    let mut lags = play(&Script::on_slow_disks(0, 2)).unwrap().answer_lags.0;
    lags.sort_unstable();
    lags[lags.len() * 99 / 100]
}

/// Four shards' marks alone would be more than such a disk can take.
#[test]
fn a_disk_with_a_cap_on_operations_is_not_swamped_by_writes_that_overtake() {
    let show = play(&Script { profile: FaultProfile::Storm, ..Script::on_capped_disks(0, 4) }).unwrap();
    let late = show.lags.0.iter().filter(|&&lag| lag > FINAL_WITHIN).count();
    assert!(late * 100 < show.lags.0.len(), "{:?}", show.lags);
}

#[test]
fn a_storm_loses_nothing_that_was_acknowledged_from_a_slot() {
    (0..6).into_par_iter().for_each(|seed| {
        let syncs = Duration::from_millis(5)..Duration::from_millis(30);
        let script = Script { syncs, ..Script::with_profile(FaultProfile::Storm, seed) };
        play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    });
}
