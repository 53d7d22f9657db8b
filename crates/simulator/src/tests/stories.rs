//! One chosen fault at a time, in a show that is otherwise calm. Every promise is checked in each.

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, NodeId, ReplicaId, ShardId};
use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Script, Summary, Trigger, Victim, play};

const CUT: Harm = Harm::Cut { hears: false, is_heard: false };

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn strike(harm: Harm, victim: Victim) -> Fault {
    Fault::plain(seconds(4), harm, victim, seconds(4))
}

/// With single faults the oracle also demands that finality is back within 2 s.
fn shows(profile: FaultProfile, faults: &[Fault]) -> Vec<(u64, Summary)> {
    shows_of(seconds(11), profile, faults)
}

fn shows_of(length: Duration, profile: FaultProfile, faults: &[Fault]) -> Vec<(u64, Summary)> {
    let show = |seed| {
        let script = Script {
            profile,
            length,
            faults: faults.to_vec(),
            ..Script::with_profile(FaultProfile::Calm, seed)
        };
        let summary = play(&script).unwrap_or_else(|breach| panic!("seed {seed}, {faults:?}: {breach}"));
        assert_eq!(summary.faults, faults.len() as u64, "seed {seed}: a fault never struck");
        (seed, summary)
    };
    (0..8).into_par_iter().map(show).collect()
}

fn costs_no_late_tick(fault: Fault) {
    for (seed, show) in shows(FaultProfile::SingleFaults, &[fault]) {
        assert_eq!(show.late_ticks, 0, "seed {seed}, {fault:?}: the worst took {:?}", show.worst_lag);
    }
}

#[test]
fn losing_an_owner_costs_no_late_tick() {
    for harm in [Harm::Kill, Harm::Pause, Harm::Slow, Harm::Drain, CUT] {
        costs_no_late_tick(strike(harm, Victim::Owner));
    }
}

#[test]
fn a_crash_during_a_handoff_costs_no_late_tick_and_no_body() {
    for harm in [Harm::Kill, Harm::Pause] {
        costs_no_late_tick(Fault { trigger: Trigger::Handoff, ..strike(harm, Victim::Any) });
    }
}

#[test]
fn losing_the_leading_director_costs_no_late_tick() {
    for harm in [Harm::Kill, Harm::Pause, Harm::Slow, CUT] {
        costs_no_late_tick(strike(harm, Victim::Director));
    }
}

#[test]
fn draining_a_machine_costs_no_late_tick() {
    costs_no_late_tick(strike(Harm::Drain, Victim::Machine));
}

#[test]
fn a_wrong_clock_costs_no_late_tick() {
    for ms in [-3_600_000, -500, 500, 3_600_000] {
        costs_no_late_tick(strike(Harm::Skew { ms }, Victim::Machine));
    }
}

#[test]
fn a_lot_that_loses_owner_and_understudy_together_is_back_within_two_seconds() {
    let shows = shows(FaultProfile::SingleFaults, &[strike(Harm::Kill, Victim::WholeLot)]);
    assert!(shows.iter().any(|(_, show)| show.late_ticks > 0), "the loss was never felt");
}

#[test]
fn dormant_spares_take_over_within_two_seconds_when_all_that_were_awake_die() {
    let kill = |node| strike(Harm::Kill, Victim::Part(Address::Sim(NodeId(node))));
    (0..8).into_par_iter().for_each(|seed| {
        let (profile, nodes, faults) = (FaultProfile::SingleFaults, 60, (0..50).map(kill).collect());
        let show = play(&Script { profile, nodes, faults, ..Script::with_profile(FaultProfile::Calm, seed) });
        let show = show.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        assert!(show.dormant_assigned > 0, "seed {seed}: {show:#?}");
    });
}

#[test]
fn a_machine_that_fails_in_the_middle_of_a_recovery_is_got_over_within_two_seconds() {
    let second = Fault { trigger: Trigger::Recovery, ..strike(Harm::Kill, Victim::Machine) };
    shows(FaultProfile::SingleFaults, &[strike(Harm::Kill, Victim::Owner), second]);
}

#[test]
fn a_machine_that_is_heard_but_hears_nothing_is_got_over_within_two_seconds() {
    for ms in [4000, 4020, 4040] {
        let deaf = strike(Harm::Cut { hears: false, is_heard: true }, Victim::Machine);
        shows(FaultProfile::SingleFaults, &[Fault { at: Duration::from_millis(ms), ..deaf }]);
    }
}

#[test]
fn a_leader_that_is_cut_off_from_the_other_groups_gives_way_within_two_seconds() {
    let calm = shows_of(seconds(30), FaultProfile::SingleFaults, &[]);
    for group in [Group::Control, Group::Shard(ShardId(0))] {
        // The preferred leader, which leads at first. The cut outlasts the time after which it would get the lead back.
        let victim = Victim::Part(Address::Log(group, ReplicaId(0)));
        let cut = Fault { lasts: seconds(25), ..strike(Harm::LoseOtherGroups, victim) };
        for ((seed, show), (_, calm)) in
            shows_of(seconds(30), FaultProfile::SingleFaults, &[cut]).iter().zip(&calm)
        {
            assert_eq!(show.elections, calm.elections + 1, "seed {seed}, {group:?}");
        }
    }
}

#[test]
fn a_leader_that_is_cut_off_only_from_gates_or_directors_is_reached_through_a_follower() {
    let calm = shows_of(seconds(30), FaultProfile::SingleFaults, &[]);
    let shard = Group::Shard(ShardId(0));
    let cuts =
        [(shard, Harm::LoseGates), (Group::Control, Harm::LoseGates), (Group::Control, Harm::LoseDirectors)];
    for (group, harm) in cuts {
        let cut =
            Fault { lasts: seconds(25), ..strike(harm, Victim::Part(Address::Log(group, ReplicaId(0)))) };
        for ((seed, show), (_, calm)) in
            shows_of(seconds(30), FaultProfile::SingleFaults, &[cut]).iter().zip(&calm)
        {
            assert_eq!((show.elections, show.late_ticks), (calm.elections, 0), "seed {seed}, {cut:?}");
            // Under a second's inputs, of thirty.
            assert!(show.refused < calm.refused + calm.accepted / 30, "seed {seed}, {cut:?}: {show:#?}");
        }
    }
}

#[test]
fn the_venue_does_not_wait_for_most_archives_and_lanes_start_from_the_one_that_is_left() {
    let siege = Fault::plain(seconds(3), Harm::Kill, Victim::MostArchives, seconds(15));
    let blow = Fault::plain(seconds(12), Harm::Kill, Victim::AllSims, seconds(1));
    (0..8).into_par_iter().for_each(|seed| {
        let (profile, length, faults) = (FaultProfile::Storm, seconds(20), vec![siege, blow]);
        let calm = Script::with_profile(FaultProfile::Calm, seed);
        let show = play(&Script { profile, length, faults, most_unkept_ticks: 150, ..calm });
        let show = show.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        assert!(show.most_unsynced_ticks > 300 && show.deepest_replay <= 60, "seed {seed}: {show:#?}");
        assert_eq!(show.schedule_restarts, 0, "seed {seed}");
    });
}

#[test]
fn however_long_no_tick_is_final_there_are_only_twenty_seconds_to_catch_up() {
    for (victim, seed) in
        [Victim::AllDirectors, Victim::AllSims].into_iter().flat_map(|it| [(it, 0), (it, 1)])
    {
        let faults = vec![Fault::plain(seconds(3), Harm::Kill, victim, seconds(100))];
        let (profile, length, longest_job) = (FaultProfile::Storm, seconds(103), Duration::from_millis(20));
        let calm = Script::with_profile(FaultProfile::Calm, seed);
        let show = play(&Script { profile, length, longest_job, faults, ..calm });
        let show = show.unwrap_or_else(|breach| panic!("seed {seed}, {victim:?}: {breach}"));
        assert!((570..=600).contains(&show.longest_backlog), "seed {seed}, {victim:?}: {show:#?}");
        assert_eq!(show.schedule_restarts, 1, "seed {seed}, {victim:?}");
    }
}

#[test]
fn a_replica_that_is_slow_but_alive_costs_no_late_tick_and_one_election_at_most() {
    let calm = shows(FaultProfile::SingleFaults, &[]);
    let stutters = [25, 60].map(|ms| Harm::Stutter { ms });
    let harms = stutters.into_iter().chain([15, 80].map(|ms| Harm::Congest { ms })).chain([Harm::SlowJobs]);
    // The preferred leader, which leads at first, and one of its followers.
    for (harm, (replica, elections)) in harms.flat_map(|harm| [(harm, (0, 1)), (harm, (1, 0))]) {
        let fault = strike(harm, Victim::Part(Address::Log(Group::Shard(ShardId(0)), ReplicaId(replica))));
        for ((seed, show), (_, calm)) in shows(FaultProfile::SingleFaults, &[fault]).iter().zip(&calm) {
            assert_eq!(show.late_ticks, 0, "seed {seed}, {fault:?}: the worst took {:?}", show.worst_lag);
            assert_eq!(show.elections, calm.elections + elections, "seed {seed}, {fault:?}");
        }
    }
}

#[test]
fn a_shard_that_loses_its_leader_refuses_no_input_that_was_in_time() {
    let leader = Victim::Part(Address::Log(Group::Shard(ShardId(0)), ReplicaId(0)));
    for harm in [Harm::Kill, Harm::Pause, CUT] {
        let strike_at = |ms| Fault { at: Duration::from_millis(ms), ..strike(harm, leader) };
        let shows =
            (4_000..4_033).step_by(8).flat_map(|ms| shows(FaultProfile::SingleFaults, &[strike_at(ms)]));
        let refused = Vec::from_iter(shows.map(|(_, show)| show.refused_in_time));
        assert_eq!(refused.iter().sum::<u64>(), 0, "{harm:?}: {refused:?}");
    }
}

#[test]
fn a_stall_of_every_replica_at_once_moves_no_lead() {
    let stall = Fault { lasts: Duration::from_millis(55), ..strike(Harm::Pause, Victim::AllReplicas) };
    for ((seed, show), (_, calm)) in
        shows(FaultProfile::SingleFaults, &[stall]).iter().zip(shows(FaultProfile::SingleFaults, &[]))
    {
        assert_eq!((show.elections, show.late_ticks), (calm.elections, 0), "seed {seed}");
    }
}

#[test]
fn when_every_replica_is_slow_the_lead_does_not_go_round() {
    let calm = shows(FaultProfile::Storm, &[]);
    for harm in [Harm::Stutter { ms: 35 }, Harm::Congest { ms: 40 }, Harm::SlowJobs] {
        let slow = Fault { lasts: seconds(20), ..strike(harm, Victim::AllReplicas) };
        for ((seed, show), (_, calm)) in shows_of(seconds(25), FaultProfile::Storm, &[slow]).iter().zip(&calm)
        {
            // Each group's first election is among the calm ones, so this allows it two more.
            assert!(show.elections <= 3 * calm.elections, "seed {seed}, {harm:?}: {}", show.elections);
        }
    }
}

#[test]
fn after_a_power_cut_to_everything_the_same_world_goes_on() {
    for (seed, show) in
        shows(FaultProfile::Storm, &[Fault { trigger: Trigger::Seal, ..strike(Harm::Kill, Victim::All) }])
    {
        assert_eq!(show.schedule_restarts, 1, "seed {seed}");
    }
}

#[test]
fn an_object_store_that_is_away_neither_stops_the_show_nor_loses_history() {
    costs_no_late_tick(Fault { lasts: seconds(7), ..strike(Harm::NoStore, Victim::Any) });
}

#[test]
fn nodes_and_gates_are_added_and_drained_and_a_barrier_moved_with_no_late_tick_and_no_input_lost() {
    let chores = [
        Fault::plain(seconds(0), Harm::Kill, Victim::Newcomers, seconds(4)),
        Fault::plain(seconds(5), Harm::MoveBarrier, Victim::Any, seconds(1)),
        Fault::plain(seconds(7), Harm::Drain, Victim::Owner, seconds(9)),
        Fault::plain(seconds(7), Harm::Drain, Victim::Gate, seconds(9)),
    ];
    assert!(shows(FaultProfile::Calm, &chores).iter().all(|(_, show)| show.moved_barriers == 1));
}

#[test]
fn players_of_a_failed_gate_are_back_within_two_seconds() {
    for harm in [Harm::Kill, Harm::Pause, CUT] {
        for (seed, show) in shows(FaultProfile::SingleFaults, &[strike(harm, Victim::Gate)]) {
            let back = show.slowest_return;
            assert!(!back.is_zero() && back <= seconds(2), "seed {seed}, {harm:?}: {back:?}");
        }
    }
}

#[test]
fn in_overload_joins_are_refused_no_tick_is_late_and_the_doors_open_again_by_themselves() {
    let swamp = Fault::plain(seconds(3), Harm::SlowJobs, Victim::AllSims, seconds(17));
    let shows = shows_of(seconds(20), FaultProfile::Calm, &[swamp]);
    assert!(shows.iter().all(|(_, show)| show.turned_away_in_overload > 0), "{shows:#?}");
}

#[test]
fn a_lot_is_recovered_in_two_seconds_though_the_kept_checkpoint_is_older_than_its_neighbours_remember() {
    let siege = Fault::plain(seconds(3), Harm::Kill, Victim::MostArchives, seconds(40));
    for victim in [Victim::WholeLot, Victim::AllSims, Victim::AllDirectors] {
        let blow = Fault::plain(seconds(27), Harm::Kill, victim, seconds(1));
        for (seed, show) in shows_of(seconds(40), FaultProfile::Storm, &[siege, blow]) {
            assert!(show.most_unsynced_ticks > 600, "seed {seed}, {victim:?}: {}", show.most_unsynced_ticks);
            assert!(
                show.longest_standstill < blow.lasts + seconds(2),
                "seed {seed}, {victim:?}: {:?}",
                show.longest_standstill
            );
        }
    }
}

/// Nobody has the latest checkpoint any more, so an archive computes it again.
#[test]
fn a_long_replay_from_slow_disks_is_many_times_quicker_than_the_show() {
    let siege = Fault::plain(seconds(0), Harm::Full, Victim::MostArchives, seconds(27));
    let faults = vec![siege, Fault::plain(seconds(23), Harm::Kill, Victim::All, seconds(0))];
    (0..8).into_par_iter().for_each(|seed| {
        let (profile, length, longest_job) = (FaultProfile::Storm, seconds(30), Duration::from_millis(20));
        let calm = Script::with_profile(FaultProfile::Calm, seed);
        let show = play(&Script { profile, length, longest_job, faults: faults.clone(), ..calm });
        let show = show.unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
        assert!(
            show.most_unsynced_ticks > 600 && show.longest_standstill < seconds(10),
            "seed {seed}: {show:#?}"
        );
    });
}

#[test]
fn disks_hold_no_more_after_four_minutes_than_after_two() {
    let [short, long] = [120, 240].map(|length| {
        let script = Script {
            length: seconds(length),
            faults: Vec::new(),
            ..Script::with_profile(FaultProfile::Calm, 1)
        };
        play(&script).unwrap_or_else(|breach| panic!("{breach}"))
    });
    assert!(long.most_entries <= short.most_entries * 11 / 10, "{short:#?} {long:#?}");
    assert!(long.most_checkpoints <= 3);
}

#[test]
fn a_stolen_gate_key_costs_no_late_tick_and_no_input_and_changes_nothing() {
    for (seed, show) in shows(FaultProfile::Calm, &[strike(Harm::StealGateKey, Victim::Any)]) {
        assert_eq!((show.late_ticks, show.moved_barriers), (0, 0), "seed {seed}");
    }
}

#[test]
fn an_empty_venue_goes_on_after_its_checkpoints_have_overtaken_a_shard() {
    let outage = |nth| {
        let victim = Victim::Part(Address::Log(Group::Shard(ShardId(0)), ReplicaId(nth)));
        Fault::plain(Duration::from_millis(300), Harm::Pause, victim, seconds(3))
    };
    for seed in 0..4 {
        let calm = Script::with_profile(FaultProfile::Calm, seed);
        let faults = vec![outage(0), outage(1)];
        let script = Script { profile: FaultProfile::Storm, length: seconds(6), players: 0, faults, ..calm };
        play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    }
}
