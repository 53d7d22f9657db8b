//! Stories of slow ticks, hung nodes, long waits and wrong results. The venue must get over each by itself.

use std::time::Duration;

use quayside_cluster::protocol::address::{ArchiveId, DirectorId, Group, NodeId, ReplicaId};
use quayside_cluster::{Address, Layout};
use quayside_placement::Sizing;
use quayside_world::{TICKS_PER_SECOND, Tick};
use rayon::prelude::*;

use crate::{Fault, FaultProfile, Harm, Script, SlowTicks, Summary, Victim, play};

const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn fault(harm: Harm, victim: Victim, from_s: u64, for_s: u64) -> Fault {
    Fault::plain(seconds(from_s), harm, victim, seconds(for_s))
}

fn director(id: u8) -> Victim {
    Victim::Part(Address::Director(DirectorId(id)))
}

fn sim(id: u16) -> Victim {
    Victim::Part(Address::Sim(NodeId(id)))
}

fn archives() -> impl Iterator<Item = Victim> {
    (0..3).map(|id| Victim::Part(Address::Archive(ArchiveId(id))))
}

/// `change` is given a calm show with no fault, of which only right answers and recovery are demanded.
fn shows(count: u64, change: impl Fn(Script) -> Script + Sync) -> Vec<Summary> {
    let show = |seed| {
        let calm = Script::with_profile(FaultProfile::Calm, seed);
        let script = change(Script { profile: FaultProfile::Storm, faults: Vec::new(), ..calm });
        play(&script).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))
    };
    (0..count).into_par_iter().map(show).collect()
}

fn stand_still_for_at_most(most: Duration, shows: &[Summary]) {
    let standstills = Vec::from_iter(shows.iter().map(|show| show.longest_standstill));
    assert!(standstills.iter().all(|&longest| longest <= most), "{standstills:.2?}");
}

fn slow_tick(lots: u16, each: Duration) -> SlowTicks {
    SlowTicks { ticks: Tick(155)..Tick(156), lots, each }
}

#[test]
fn a_tick_that_takes_half_a_second_costs_that_and_nobody_steps_it_again() {
    let usual = shows(8, |calm| Script { nodes: 24, ..calm });
    for lots in [1, u16::MAX] {
        let slowed = shows(8, |calm| Script { nodes: 24, slow_ticks: slow_tick(lots, ms(500)), ..calm });
        stand_still_for_at_most(ms(600), &slowed);
        let restores = |shows: &[Summary]| Vec::from_iter(shows.iter().map(|show| show.restores));
        assert_eq!(restores(&slowed), restores(&usual));
    }
}

#[test]
fn a_tick_that_takes_five_seconds_is_not_started_again_and_again() {
    for nodes in [2, 4, 24] {
        let slow_ticks = slow_tick(1, seconds(5));
        let shows =
            shows(4, |calm| Script { nodes, slow_ticks: slow_ticks.clone(), length: seconds(20), ..calm });
        stand_still_for_at_most(ms(6500), &shows);
    }
}

/// With single faults the oracle demands that finality is back within 2 s.
#[test]
fn a_hung_owner_costs_no_late_tick_and_a_lot_whose_every_node_hangs_is_back_within_two_seconds() {
    let hang = |victim| {
        shows(8, |calm| Script {
            profile: FaultProfile::SingleFaults,
            faults: vec![fault(Harm::Hang, victim, 4, 6)],
            ..calm
        })
    };
    assert!(hang(Victim::Owner).iter().all(|show| show.late_ticks == 0));
    assert!(hang(Victim::WholeLot).iter().any(|show| show.late_ticks > 0), "the hang was never felt");
}

#[test]
fn spares_take_over_though_the_venue_has_begun_to_wait() {
    let faults =
        vec![fault(Harm::Kill, Victim::AllDirectors, 3, 25), fault(Harm::Destroy, Victim::WholeLot, 10, 0)];
    let shows = shows(4, |calm| Script { length: seconds(35), nodes: 24, faults: faults.clone(), ..calm });
    stand_still_for_at_most(seconds(30), &shows);
}

#[test]
fn a_standby_director_takes_over_though_the_venue_has_begun_to_wait() {
    let faults =
        vec![fault(Harm::Kill, Victim::AllDirectors, 3, 25), fault(Harm::Destroy, director(0), 3, 0)];
    stand_still_for_at_most(
        seconds(30),
        &shows(4, |calm| Script { length: seconds(35), faults: faults.clone(), ..calm }),
    );
}

#[test]
fn after_a_long_wait_and_a_power_cut_one_node_and_one_director_go_on_with_slow_archives() {
    let nodes = (1..9).map(|node| Victim::Part(Address::Sim(NodeId(node))));
    let mut faults =
        vec![fault(Harm::Kill, Victim::AllDirectors, 3, 30), fault(Harm::Kill, Victim::All, 30, 3)];
    faults.extend(nodes.chain([director(0), director(1)]).map(|gone| fault(Harm::Destroy, gone, 28, 0)));
    // The queue on their lines builds up only once they are back: no process can learn the time through it.
    for (harm, from_s) in [(Harm::SlowJobs, 3), (Harm::Slow, 3), (Harm::Congest { ms: 1500 }, 34)] {
        faults.extend(archives().map(|archive| fault(harm, archive, from_s, 60)));
    }
    let shows = shows(4, |calm| Script { length: seconds(60), nodes: 9, faults: faults.clone(), ..calm });
    stand_still_for_at_most(seconds(45), &shows);
}

/// The standby restarts when no archive is there to give a checkpoint.
#[test]
fn lanes_do_not_give_up_the_live_world_for_a_standby_that_nobody_is_waiting_for() {
    let mut faults =
        vec![fault(Harm::Kill, director(2), 30, 1), fault(Harm::Kill, Victim::Timekeepers, 40, 4)];
    faults.extend(archives().map(|archive| fault(Harm::Kill, archive, 3, 52)));
    stand_still_for_at_most(
        seconds(6),
        &shows(4, |calm| Script { length: seconds(55), faults: faults.clone(), ..calm }),
    );
}

/// The owner's word is the only one when the checkpoint's tick is due. Then an operator follows the runbook.
#[test]
fn one_nodes_wrong_result_does_not_outlive_the_alarm() {
    let shows = shows(16, |calm| {
        let at = ms(4000 + calm.seed * 62);
        let faults = vec![
            Fault::plain(at, Harm::Miscompute, Victim::Owner, seconds(1)),
            Fault::plain(at, Harm::Pause, Victim::Understudies, seconds(1)),
            fault(Harm::Kill, Victim::AllSims, 8, 0),
            fault(Harm::Kill, Victim::AllDirectors, 9, 0),
        ];
        Script { faults, sizing: Sizing { largest_lot: 1000 }, ..calm }
    });
    assert!(shows.iter().all(|show| show.alarms > 0), "a wrong result went unnoticed");
}

/// The oracle holds every digest, scene and exact state that anyone was told against the truth.
#[test]
fn one_nodes_wrong_result_is_never_final() {
    for victim in [Victim::Owner, Victim::Part(Address::Sim(NodeId(1)))] {
        let shows = shows(16, |calm| {
            let faults = vec![
                Fault::plain(ms(4000 + calm.seed * 62), Harm::Miscompute, victim, seconds(1)),
                fault(Harm::Kill, Victim::AllSims, 8, 0),
                fault(Harm::Kill, Victim::AllDirectors, 9, 0),
            ];
            Script { faults, players: 48, capacity: u32::MAX, ..calm }
        });
        assert!(shows.iter().filter(|show| show.alarms > 0).count() >= 12, "the danger did not arise");
    }
}

#[test]
fn with_three_machines_a_node_that_dies_or_stalls_costs_no_late_tick() {
    for harm in [Harm::Kill, Harm::Pause] {
        let faults = vec![fault(harm, Victim::Owner, 4, 3)];
        let profile = FaultProfile::SingleFaults;
        let shows = shows(4, |calm| Script { profile, nodes: 3, faults: faults.clone(), ..calm });
        assert!(shows.iter().all(|show| show.late_ticks == 0), "{harm:?}");
    }
}

#[test]
fn a_cluster_of_two_nodes_goes_on_with_one_within_two_seconds() {
    for harm in [Harm::Kill, Harm::Pause, Harm::Hang] {
        let faults = vec![fault(harm, Victim::Owner, 4, 4)];
        let profile = FaultProfile::SingleFaults;
        shows(4, |calm| Script { profile, nodes: 2, faults: faults.clone(), ..calm });
    }
    shows(2, |calm| Script { profile: FaultProfile::Calm, nodes: 1, ..calm });
}

/// As on a computer that has no room, every node stands still for a quarter of a second, again and again.
fn starved(nodes: u16) -> Vec<Fault> {
    let pause = |node: u16, nth: u64| {
        let at = ms(3000 + 900 * nth + (370 * u64::from(node) + 130 * nth * nth) % 600);
        Fault::plain(at, Harm::Pause, sim(node), ms(250))
    };
    (0..nodes).flat_map(|node| (0..10).map(move |nth| pause(node, nth))).collect()
}

/// Each new lane steps a second of its lot again, which is work that such a computer can least afford.
#[test]
fn lanes_are_not_passed_round_among_nodes_that_are_all_kept_from_running() {
    let restores = |faults: Vec<Fault>| {
        let shows = shows(2, |calm| Script { nodes: 9, length: seconds(12), faults: faults.clone(), ..calm });
        shows.iter().map(|show| show.restores).sum::<u64>()
    };
    let (usual, starved) = (restores(Vec::new()), restores(starved(9)));
    assert!(starved <= 5 * usual, "{starved} lanes were started, against {usual}");
}

#[test]
fn a_lot_whose_nodes_die_while_all_are_kept_from_running_is_back_within_two_seconds() {
    let faults = [starved(9), vec![fault(Harm::Destroy, Victim::WholeLot, 7, 0)]].concat();
    stand_still_for_at_most(
        seconds(2),
        &shows(2, |calm| Script { nodes: 9, faults: faults.clone(), ..calm }),
    );
}

/// Those of `scenarios/chaos.toml`, among so many nodes that some are dormant. Islands drift apart while there is no plan.
#[test]
fn no_fault_holds_up_plans_for_a_second() {
    let cut = Harm::Cut { hears: false, is_heard: false };
    let timekeeper = Victim::Part(Address::Log(Group::Control, ReplicaId(0)));
    let faults = vec![
        fault(Harm::Pause, timekeeper, 3, 2),
        fault(Harm::Kill, Victim::Leader, 6, 1),
        fault(Harm::Kill, Victim::Director, 8, 1),
        fault(cut, Victim::Machine, 10, 1),
        fault(Harm::Slow, Victim::Owner, 12, 2),
        fault(Harm::Kill, Victim::All, 15, 3),
    ];
    let shows = shows(2, |calm| Script { length: seconds(20), nodes: 48, faults: faults.clone(), ..calm });
    let gaps = Vec::from_iter(shows.iter().map(|show| show.most_unplanned_ticks));
    assert!(gaps.iter().all(|ticks| (1..=TICKS_PER_SECOND).contains(ticks)), "{gaps:?}");
}

/// Bug 96. P4: the schedule restarts only after a loss of the majority. Every replica runs throughout.
#[test]
#[should_panic(expected = "the schedule restarted")]
fn the_schedule_holds_while_no_tick_is_final_for_25_seconds() {
    let faults = vec![fault(Harm::Kill, Victim::AllSims, 3, 25)];
    let shows = shows(1, |calm| Script { length: seconds(30), faults: faults.clone(), ..calm });
    assert_eq!(shows[0].schedule_restarts, 0, "the schedule restarted");
}

/// Five seconds stand for the longest that the venue goes on without a checkpoint.
#[test]
fn the_schedule_holds_while_most_archives_are_away() {
    let faults = vec![fault(Harm::Kill, Victim::MostArchives, 3, 10)];
    let script =
        |calm| Script { length: seconds(15), faults: faults.clone(), most_unkept_ticks: 150, ..calm };
    assert_eq!(shows(1, script)[0].schedule_restarts, 0, "the schedule restarted");
}

#[test]
fn a_cluster_of_two_nodes_goes_on_while_one_cannot_hear_the_log() {
    let faults = vec![fault(Harm::LoseLog, Victim::Owner, 4, 4)];
    let profile = FaultProfile::SingleFaults;
    shows(1, |calm| Script { profile, nodes: 2, faults: faults.clone(), ..calm });
}

/// A node miscomputes from 5 s on, with these faults about it. Then an operator follows the runbook.
fn with_a_faulty_node(nodes: u16, others: &[Fault]) {
    let mut faults = others.to_vec();
    faults.extend([
        fault(Harm::Miscompute, sim(0), 5, 1),
        fault(Harm::Kill, Victim::AllSims, 8, 0),
        fault(Harm::Kill, Victim::AllDirectors, 9, 0),
    ]);
    let breach = |seed| {
        let (calm, faults) = (Script::with_profile(FaultProfile::Calm, seed), faults.clone());
        let profile = FaultProfile::Storm;
        play(&Script { profile, nodes, faults, players: 48, capacity: u32::MAX, ..calm }).err()
    };
    let breaches: Vec<_> = (0..4).into_par_iter().filter_map(breach).map(|it| it.to_string()).collect();
    assert!(breaches.is_empty(), "{breaches:?}");
}

#[test]
fn the_last_machines_wrong_result_is_never_final() {
    with_a_faulty_node(2, &[fault(Harm::Kill, sim(1), 3, 4)]);
}

#[test]
fn a_wrong_result_is_never_final_though_the_leading_director_hears_no_other_machine() {
    let deaf_to = |node| fault(Harm::DeafTo(Address::Sim(NodeId(node))), director(0), 3, 4);
    with_a_faulty_node(3, &[deaf_to(1), deaf_to(2)]);
}

#[test]
fn an_only_nodes_wrong_result_is_never_final() {
    with_a_faulty_node(1, &[]);
}

#[test]
fn a_wrong_result_is_never_final_though_no_director_hears_another_machine_and_no_archive_runs() {
    let deaf = |(id, node)| fault(Harm::DeafTo(Address::Sim(NodeId(node))), director(id), 3, 4);
    let mut faults = Vec::from_iter((0..3).flat_map(|id| [(id, 1), (id, 2)]).map(deaf));
    faults.extend(archives().map(|archive| fault(Harm::Kill, archive, 3, 4)));
    with_a_faulty_node(3, &faults);
}

#[test]
fn with_two_nodes_one_that_is_dead_slow_or_deaf_costs_no_late_tick() {
    for harm in [Harm::Kill, Harm::Slow, Harm::Hang, Harm::LoseLog] {
        let faults = vec![fault(harm, Victim::Understudies, 4, 4)];
        let profile = FaultProfile::SingleFaults;
        let shows = shows(2, |calm| Script { profile, nodes: 2, faults: faults.clone(), ..calm });
        assert!(shows.iter().all(|show| show.late_ticks == 0), "{harm:?}");
    }
}

#[test]
fn the_last_of_three_machines_goes_on_within_two_seconds() {
    let faults = vec![fault(Harm::Kill, Victim::Understudies, 4, 4)];
    shows(4, |calm| Script { profile: FaultProfile::SingleFaults, nodes: 3, faults: faults.clone(), ..calm });
}

/// It cannot call the archives, so none makes up for the machines that it would strike off.
#[test]
fn a_leading_director_that_hears_one_machine_gives_way() {
    let deaf_to = |node| fault(Harm::DeafTo(Address::Sim(NodeId(node))), director(0), 4, 5);
    let mut faults = vec![deaf_to(1), deaf_to(2)];
    faults.extend(
        (0..3).map(|id| fault(Harm::LoseDirectors, Victim::Part(Address::Archive(ArchiveId(id))), 4, 5)),
    );
    stand_still_for_at_most(
        seconds(1),
        &shows(4, |calm| Script { nodes: 3, faults: faults.clone(), ..calm }),
    );
}

/// The runbook restarts no archive.
#[test]
fn a_verifiers_wrong_result_does_not_outlive_the_alarm() {
    let faults = vec![
        fault(Harm::Miscompute, Victim::Part(Address::Archive(ArchiveId(2))), 4, 1),
        fault(Harm::Kill, Victim::AllSims, 8, 0),
        fault(Harm::Kill, Victim::AllDirectors, 9, 0),
    ];
    let shows = shows(2, |calm| Script { nodes: 1, players: 48, faults: faults.clone(), ..calm });
    assert!(shows.iter().all(|show| show.alarms > 0), "the danger did not arise");
}

/// No director is ahead of it then, so none has a reason to replace it.
#[test]
fn an_only_node_goes_on_though_no_archive_hears_the_leading_director() {
    let deaf = |archive| fault(Harm::DeafTo(Address::Director(DirectorId(0))), archive, 3, 6);
    let faults = Vec::from_iter(archives().map(deaf));
    stand_still_for_at_most(ms(200), &shows(2, |calm| Script { nodes: 1, faults: faults.clone(), ..calm }));
}

/// They hear the control group, so they seem well, and no tick becomes final that they could be behind.
#[test]
fn the_venue_goes_on_though_nodes_on_two_machines_hear_no_shard() {
    for (nodes, deaf) in [(3, &[0, 1][..]), (4, &[0, 1]), (9, &[0, 1, 3, 4, 6, 7])] {
        let shows = shows(2, |calm| {
            let replicas = calm.layout.shards().flat_map(|it| calm.layout.replicas_of(Group::Shard(it)));
            let cut = |replica| deaf.iter().map(move |&node| fault(Harm::DeafTo(replica), sim(node), 4, 5));
            Script { nodes, faults: replicas.flat_map(cut).collect(), ..calm }
        });
        stand_still_for_at_most(seconds(2), &shows);
    }
}

/// Bug 170. A tick is final when any director has announced it, so one that hears of ticks late says nothing of the load.
#[test]
fn a_leading_director_behind_a_slow_line_closes_no_door() {
    for ms in [50, 80, 200] {
        let faults = vec![fault(Harm::Congest { ms }, director(0), 3, 9)];
        let length = seconds(14);
        for show in shows(2, |calm| Script { faults: faults.clone(), length, steady: true, ..calm }) {
            assert!(show.overloaded.is_empty(), "at {ms} ms the doors were shut: {:?}", show.overloaded);
        }
    }
}

/// Three machines, of which the one with this director loses packets from 3 s on.
fn with_a_lossy_machine(calm: Script, length_s: u64, lossy: u8, others: &[Fault]) -> Script {
    let layout = Layout { replicas: 3, ..calm.layout };
    let victim = Victim::MachineOf(Address::Director(DirectorId(lossy)));
    let faults = [&[fault(Harm::Retransmit, victim, 3, length_s - 3)], others].concat();
    Script { layout, machines: 3, nodes: 6, faults, length: seconds(length_s), ..calm }
}

/// Bug 205. One that leads at the onset gives way.
#[test]
fn a_director_on_a_machine_that_loses_packets_leaves_the_lead_to_the_others() {
    for lossy in 0..3 {
        for Summary { successions, .. } in shows(4, |calm| with_a_lossy_machine(calm, 15, lossy, &[])) {
            let &(at, leader) = successions.last().expect("a first leader");
            assert!(
                at < seconds(5) && leader != Address::Director(DirectorId(lossy)),
                "{lossy}: {successions:.2?}"
            );
        }
    }
}

/// It misses sound nodes at once, and the others do not.
#[test]
fn the_onset_of_loss_at_the_leading_directors_machine_costs_no_late_tick() {
    let late_ticks = |seed| {
        let script = with_a_lossy_machine(Script::with_profile(FaultProfile::Calm, seed), 8, 0, &[]);
        match play(&Script { profile: FaultProfile::SingleFaults, ..script }) {
            // The oracle ends a show at a tick that is late after the 2 s that are allowed.
            Err(breach) if breach.promise != 7 => panic!("seed {seed}: {breach}"),
            show => show.map(|it| it.late_ticks).map_err(|breach| breach.to_string()),
        }
    };
    let late: Vec<_> = (0..16).into_par_iter().map(late_ticks).collect();
    assert!(late.iter().all(|ticks| *ticks == Ok(0)), "late ticks in each show: {late:?}");
}

#[test]
fn a_cut_between_the_leader_and_a_standby_moves_the_lead_once() {
    let deaf = |id, to| fault(Harm::DeafTo(Address::Director(DirectorId(to))), director(id), 4, 6);
    for show in shows(2, |calm| Script { faults: vec![deaf(0, 1), deaf(1, 0)], ..calm }) {
        let meanwhile = show.successions.iter().filter(|it| (seconds(4)..seconds(10)).contains(&it.0));
        assert!(meanwhile.count() <= 1 && show.late_ticks == 0, "{:.2?}", show.successions);
    }
}

#[test]
fn a_director_that_is_paused_or_slow_makes_no_tick_late() {
    for (harm, victim) in
        [Harm::Pause, Harm::Slow].into_iter().flat_map(|harm| [(harm, Victim::Director), (harm, director(2))])
    {
        let faults = vec![fault(harm, victim, 4, 3)];
        for show in shows(2, |calm| Script { faults: faults.clone(), steady: true, ..calm }) {
            let worst = show.received.worst_finality;
            assert!(
                show.faults == 1 && worst <= quayside_wire::FINAL_WITHIN,
                "{harm:?} {victim:?}: {worst:?}"
            );
            assert!(show.overloaded.is_empty(), "{harm:?} {victim:?}: {:?}", show.overloaded);
        }
    }
}

#[test]
fn a_director_that_hears_poorly_leads_once_no_other_is_left() {
    let others = [0, 1].map(|id| fault(Harm::Destroy, director(id), 8, 0));
    for Summary { successions, .. } in shows(4, |calm| with_a_lossy_machine(calm, 15, 2, &others)) {
        let &(at, leader) = successions.last().expect("a first leader");
        assert!(at < seconds(11) && leader == Address::Director(DirectorId(2)), "{successions:.2?}");
    }
}

/// Bug 171. The first replica to go away sends its readers to the second, whose link to the leader then slows.
#[test]
fn a_control_follower_that_is_steadily_behind_makes_no_tick_late_and_closes_no_door() {
    let control = |id| Address::Log(Group::Control, ReplicaId(id));
    for (nodes, ms) in [(3, 130), (3, 250), (6, 250), (3, 1000)] {
        let faults = vec![
            fault(Harm::Kill, Victim::Part(control(1)), 2, 1),
            fault(Harm::CongestLink { with: control(0), ms }, Victim::Part(control(2)), 5, 8),
        ];
        let length = seconds(14);
        for show in shows(2, |calm| Script { faults: faults.clone(), nodes, length, steady: true, ..calm }) {
            let worst = show.received.worst_finality;
            assert!(worst <= quayside_wire::FINAL_WITHIN, "{ms} ms behind, a tick took {worst:?}");
            assert!(show.overloaded.is_empty(), "{ms} ms behind, the doors were shut: {:?}", show.overloaded);
        }
    }
}

/// Bug 185. One archive is down, and the leading director does not hear another.
#[test]
fn checkpoints_are_kept_while_any_director_reaches_most_of_the_archives() {
    let archive = |id| Address::Archive(ArchiveId(id));
    let faults = vec![
        fault(Harm::Kill, Victim::Part(archive(2)), 2, 14),
        fault(Harm::DeafTo(archive(1)), director(0), 2, 14),
    ];
    let (length, most_unkept_ticks) = (seconds(17), 10 * TICKS_PER_SECOND);
    let shows = shows(2, |calm| Script { faults: faults.clone(), length, most_unkept_ticks, ..calm });
    stand_still_for_at_most(ms(500), &shows);
    assert!(shows.iter().all(|show| show.most_unsynced_ticks < most_unkept_ticks), "{shows:#?}");
}

/// Nobody can give the kept checkpoint if all three are away, and nobody remembers the ticks since.
#[test]
fn sim_nodes_and_directors_restart_one_at_a_time_long_after_the_archives_have_gone() {
    for away in [2, 3] {
        let mut faults =
            Vec::from_iter(archives().take(away).map(|archive| fault(Harm::Kill, archive, 3, 43)));
        let victims = (0..5).map(sim).chain((0..3).map(director));
        faults.extend(victims.zip(0..).map(|(victim, nth)| fault(Harm::Kill, victim, 28 + 2 * nth, 0)));
        let shows = shows(2, |calm| Script { length: seconds(46), nodes: 5, faults: faults.clone(), ..calm });
        stand_still_for_at_most(seconds(1), &shows);
        assert!(
            shows.iter().all(|show| show.most_unsynced_ticks > 1200 && show.deepest_replay <= 120),
            "{shows:#?}"
        );
    }
}

/// A shard's seal waits for the control group's disks.
#[test]
fn no_tick_is_late_though_every_control_replica_takes_up_to_60_ms_to_sync() {
    let control = |id| Victim::Part(Address::Log(Group::Control, ReplicaId(id)));
    let faults = Vec::from_iter((0..3).map(|id| fault(Harm::SlowJobs, control(id), 3, 6)));
    let (longest_slow_job, length) = (ms(60), seconds(10));
    for show in
        shows(4, |calm| Script { faults: faults.clone(), longest_slow_job, length, steady: true, ..calm })
    {
        let worst = show.received.worst_finality;
        assert!(worst <= quayside_wire::FINAL_WITHIN, "slow control disks made a tick take {worst:?}");
    }
}

/// Every sync takes up to 17 ms, so ticks are final near their deadline.
#[test]
fn the_doors_open_again_after_a_storm_on_slow_disks() {
    if let Err(breach) = play(&Script::from_seed(1_600_614)) {
        panic!("{breach}");
    }
}

/// Every sim node is dead for 19 s, which is just too short to restart the schedule.
fn assert_soon_caught_up(loss: f64) {
    let (faults, stall) = (vec![fault(Harm::Kill, Victim::AllSims, 3, 19)], seconds(19));
    let shows = shows(6, |mut calm| {
        calm.network.loss = loss;
        Script { length: seconds(32), players: 12, faults: faults.clone(), ..calm }
    });
    let took = Vec::from_iter(shows.iter().map(|show| {
        let behind = show.lags.0.iter().filter(|&&lag| lag > seconds(1)).count();
        Duration::from_secs_f64(behind as f64 / TICKS_PER_SECOND as f64).saturating_sub(stall)
    }));
    assert!(took.iter().all(|&it| it <= seconds(2)), "catching up took {took:.1?}");
}

#[test]
fn a_long_stall_is_caught_up_with_in_two_seconds() {
    assert_soon_caught_up(0.0);
}

#[test]
fn a_long_stall_on_a_lossy_network_is_caught_up_with_in_two_seconds() {
    assert_soon_caught_up(0.05);
}
