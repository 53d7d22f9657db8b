//! Shows in which spares take over from replicas that are dead, stuck or slow.

use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId, ShardId};
use quayside_cluster::{Address, Layout};
use quayside_wire::FINAL_WITHIN;
use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Script, Steal, Summary, Tenant, Victim, play};

fn replica(id: u8) -> Address {
    Address::Log(Group::Shard(ShardId(0)), ReplicaId(id))
}

/// From one second to another.
fn strike(harm: Harm, id: u8, [from, to]: [u64; 2]) -> Fault {
    Fault::plain(Duration::from_secs(from), harm, Victim::Part(replica(id)), Duration::from_secs(to - from))
}

fn with_spares(seed: u64, seconds: u64, faults: Vec<Fault>, weather: Vec<Steal>) -> Summary {
    let script = Script::in_weather(6, weather, seed);
    let (layout, length) = (Layout { shards: 1, ..script.layout }, Duration::from_secs(seconds));
    let script =
        Script { layout, nodes: 4, gates: 2, players: 6, faults, length, has_spares: true, ..script };
    play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))
}

fn moved(show: &Summary) -> Vec<Address> {
    show.moves.iter().map(|it| it.1).collect()
}

/// Of the ticks that start in the show's last seconds.
fn worst_lag_in_the_last(seconds: usize, show: &Summary) -> Duration {
    *show.lags.0.iter().rev().take(30 * seconds).max().unwrap()
}

fn losing_half_its_time(id: u8) -> Steal {
    Steal { from: Tenant::Part(replica(id)), stall_ms: 1..200, gap_ms: 1..200 }
}

#[test]
fn a_replica_that_is_full_or_slow_is_moved_with_no_late_tick_so_that_another_can_then_die() {
    [Harm::Full, Harm::SlowJobs, Harm::Congest { ms: 80 }, Harm::Stutter { ms: 70 }]
        .into_par_iter()
        .enumerate()
        .for_each(|(seed, harm)| {
            let faults = vec![strike(harm, 1, [3, 20]), strike(Harm::Destroy, 2, [16, 17])];
            let show = with_spares(seed as u64, 19, faults, Vec::new());
            assert_eq!(moved(&show), [replica(1), replica(2)], "{harm:?}");
            assert!(
                worst_lag_in_the_last(15, &show) <= FINAL_WITHIN,
                "{harm:?}: {:?}",
                worst_lag_in_the_last(15, &show)
            );
        });
}

#[test]
fn two_replicas_of_three_that_lose_half_their_time_are_moved_in_turn_and_no_tick_is_late_after_that() {
    (0..2).into_par_iter().for_each(|seed| {
        let show = with_spares(seed, 26, Vec::new(), [0, 1].map(losing_half_its_time).into());
        assert!(worst_lag_in_the_last(26, &show) > FINAL_WITHIN && show.moves.len() == 2, "{:?}", show.moves);
        assert!(worst_lag_in_the_last(8, &show) <= FINAL_WITHIN, "seed {seed}: {:?}", show.moves);
    });
}

#[test]
fn a_dead_replica_is_moved_before_a_slow_one_and_no_tick_is_late_after_both() {
    let show = with_spares(0, 20, vec![strike(Harm::Destroy, 2, [6, 7])], vec![losing_half_its_time(1)]);
    assert_eq!(moved(&show), [replica(2), replica(1)]);
    assert!(worst_lag_in_the_last(5, &show) <= FINAL_WITHIN);
}

#[test]
fn a_replica_that_is_away_keeps_its_post_while_another_disk_is_full_and_the_full_one_is_moved_once_it_is_back()
 {
    let show =
        with_spares(0, 18, vec![strike(Harm::Full, 2, [3, 18]), strike(Harm::Kill, 0, [5, 8])], Vec::new());
    assert_eq!(moved(&show), [replica(2)]);
    assert!(worst_lag_in_the_last(6, &show) <= FINAL_WITHIN);
}

#[test]
fn no_replica_is_moved_for_the_stalls_of_ordinary_shared_machines() {
    assert_eq!(moved(&with_spares(0, 30, Vec::new(), Steal::noisy_neighbours())), []);
}

#[test]
fn every_replica_is_destroyed_in_turn_and_no_tick_is_late() {
    (0..4).into_par_iter().for_each(|seed| {
        let (seconds, calm) = (Duration::from_secs, Script::with_profile(FaultProfile::Calm, seed));
        let groups = calm.layout.shards().map(Group::Shard).chain([Group::Control]);
        let destroy = |(replica, nth): (_, u64)| {
            Fault::plain(seconds(3 + 2 * nth), Harm::Destroy, Victim::Part(replica), seconds(1))
        };
        let faults =
            Vec::from_iter(groups.flat_map(|group| calm.layout.replicas_of(group).zip(0..).map(destroy)));
        let script = Script {
            profile: FaultProfile::SingleFaults,
            faults,
            has_spares: true,
            length: seconds(14),
            ..calm
        };
        let show = play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        assert_eq!((show.moves.len(), show.late_ticks), (script.faults.len(), 0), "seed {seed}");
    });
}

#[test]
fn repairs_amid_storms_give_no_wrong_answer() {
    let repairs = (0..12).into_par_iter().map(|seed| {
        let script = Script { has_spares: true, ..Script::with_profile(FaultProfile::Storm, seed) };
        play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}")).moves.len()
    });
    assert!(repairs.sum::<usize>() > 0);
}
