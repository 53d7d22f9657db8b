//! One fault at a time, each with its deadline (P7, P10).

use quayside_cluster::protocol::address::Group;
use quayside_cluster::{Address, Part};
use quayside_consensus::Disk;

use super::rig::{Fate, Rig};
use super::{SHARD, for_each_seed, ms, seconds};
use crate::MemoryDisk;

/// Strikes a group's leader at a moment that depends on the seed, and sees another take over.
fn strike_leader(seed: u64, group: Group, strike: impl Fn(&mut Rig, Address)) -> (Rig, std::time::Duration) {
    let mut rig = Rig::small(seed).with_players(8);
    let phase = rig.rng.u64(..100);
    rig.run_for(ms(phase));
    let (leader, struck) = (rig.leader(group).unwrap(), rig.now);
    strike(&mut rig, leader);
    rig.run_for(seconds(1));
    assert!(rig.leader(group).is_some_and(|heir| heir != leader), "{leader} still leads");
    let elections = rig.elections.len();
    rig.run_for(seconds(2));
    assert_eq!(rig.elections.len(), elections, "the lead went on moving");
    let worst = rig.worst_seal(struck - ms(400));
    (rig, worst)
}

#[test]
fn without_faults_every_tick_is_sealed_just_after_its_window_and_the_lead_never_moves() {
    let mut rig = Rig::new(1, 3, 3, u32::MAX).with_players(30);
    let start = rig.now;
    rig.run_for(seconds(5));
    assert!(rig.worst_seal(start) < ms(315), "{:?}", rig.worst_seal(start));
    assert_eq!(rig.elections.len(), 4);
    rig.assert_all_ends_well();
}

#[test]
fn a_leader_that_dies_or_stalls_or_is_not_heard_costs_no_late_tick() {
    let strikes: [fn(&mut Rig, Address); 4] = [
        |rig, leader| rig.kill(leader),
        |rig, leader| rig.node(leader).paused = true,
        |rig, leader| rig.node(leader).mute = true,
        |rig, leader| rig.node(leader).disk.full = true,
    ];
    for_each_seed(6, |seed| {
        for (group, strike) in
            [SHARD, Group::Control].into_iter().flat_map(|group| strikes.map(|one| (group, one)))
        {
            let (mut rig, worst) = strike_leader(seed, group, strike);
            assert!(worst < ms(375), "{worst:?}");
            rig.assert_all_ends_well();
        }
    });
}

#[test]
fn a_leaders_stall_of_any_length_costs_its_seal_50_ms_at_most_however_many_came_before() {
    for_each_seed(3, |seed| {
        let mut rig = Rig::small(seed).with_players(8);
        let (start, elections) = (rig.now, rig.elections.len());
        for _ in 0..16 {
            let (leader, stall, gap) =
                (rig.leader(SHARD).unwrap(), rig.rng.u64(60..400), rig.rng.u64(100..200));
            rig.node(leader).paused = true;
            rig.run_for(ms(stall));
            rig.heal(leader);
            rig.run_for(ms(gap));
        }
        assert!(rig.elections.len() >= elections + 16, "the stalls were never felt");
        assert!(rig.worst_seal(start) < ms(308 + 50), "{:?}", rig.worst_seal(start));
        rig.assert_all_ends_well();
    });
}

#[test]
fn leaders_that_die_one_after_another_cost_no_late_tick_either() {
    for_each_seed(3, |seed| {
        let mut rig = Rig::small(seed).with_players(8);
        let start = rig.now;
        for _ in 0..12 {
            let leader = rig.leader(SHARD).unwrap();
            rig.kill(leader);
            rig.run_for(ms(300));
            rig.start(leader);
            rig.run_for(ms(410));
        }
        assert!(rig.worst_seal(start) < ms(375), "{:?}", rig.worst_seal(start));
        rig.assert_all_ends_well();
    });
}

#[test]
fn a_leader_that_is_deaf_or_has_a_tenth_of_a_core_loses_the_lead_within_a_second() {
    for_each_seed(3, |seed| {
        strike_leader(seed, SHARD, |rig, leader| rig.node(leader).deaf = true).0.assert_all_ends_well();
        for period in [20, 50, 100] {
            strike_leader(seed, SHARD, |rig, leader| rig.node(leader).throttle = Some(ms(period)))
                .0
                .assert_all_ends_well();
        }
    });
}

#[test]
fn a_leader_that_is_asked_to_leave_hands_over_first() {
    for_each_seed(6, |seed| {
        let (_, worst) = strike_leader(seed, SHARD, |rig, leader| {
            rig.node(leader).replica.as_mut().unwrap().drain();
            rig.run_until("it drained", |rig| rig.nodes[&leader].replica.as_ref().unwrap().is_drained());
            rig.kill(leader);
        });
        assert!(worst < ms(335), "{worst:?}");
    });
}

#[test]
fn the_lead_goes_back_to_its_preferred_leader_once_that_has_been_well_for_a_while() {
    let (mut rig, _) = strike_leader(1, SHARD, |rig, leader| rig.kill(leader));
    let preferred_leader = rig.layout.replicas_of(SHARD).next().unwrap();
    rig.start(preferred_leader);
    let back = rig.now;
    rig.run_for(seconds(10));
    assert_ne!(rig.leader(SHARD), Some(preferred_leader));
    rig.run_for(seconds(15));
    assert_eq!(rig.leader(SHARD), Some(preferred_leader));
    assert!(rig.worst_seal(back) < ms(335));

    // The second time it waits longer.
    rig.kill(preferred_leader);
    rig.run_for(seconds(1));
    rig.start(preferred_leader);
    rig.run_for(seconds(70));
    assert_ne!(rig.leader(SHARD), Some(preferred_leader));
    rig.run_for(seconds(15));
    assert_eq!(rig.leader(SHARD), Some(preferred_leader));
}

#[test]
fn after_a_long_power_cut_the_same_world_goes_on_from_a_new_schedule() {
    let mut rig = Rig::small(1).with_players(8);
    let (schedule, admitted) = (rig.witness.cluster_state().schedule, rig.witness.admitted(3));
    rig.addresses().into_iter().for_each(|address| rig.kill(address));
    rig.witness.chatter = 0.0;
    rig.run_for(seconds(120));
    rig.addresses().into_iter().for_each(|address| rig.start(address));
    rig.run_for(seconds(1));

    assert!(rig.witness.cluster_state().schedule.starts > schedule.starts + seconds(120));
    assert!((50..100).contains(&rig.witness.history.ordered().0), "the empty time was stepped through");
    assert!(rig.witness.history.lots.contains_key(&admitted.body));
    rig.assert_all_ends_well();
}

#[test]
fn a_short_outage_is_caught_up_and_a_shard_s_long_one_restarts_the_schedule() {
    for (outage, restarts) in [(ms(1500), false), (seconds(6), true)] {
        let mut rig = Rig::small(1).with_players(8);
        let schedule = rig.witness.cluster_state().schedule;
        rig.followers(SHARD).into_iter().for_each(|follower| rig.kill(follower));
        rig.run_for(outage);
        rig.assert_all_ends_well();
        assert_eq!(rig.witness.cluster_state().schedule != schedule, restarts);
    }
}

#[test]
fn one_wrong_clock_neither_seals_the_future_nor_restarts_the_schedule() {
    for group in [SHARD, Group::Control] {
        let mut rig = Rig::small(1).with_players(8);
        let (schedule, leader) = (rig.witness.cluster_state().schedule, rig.leader(group).unwrap());
        rig.node(leader).clock_ahead = seconds(3600);
        rig.run_for(seconds(5));

        assert_eq!(rig.witness.cluster_state().schedule, schedule);
        let mut seals = rig.seals.iter().filter(|((group, _), _)| *group == SHARD);
        assert!(seals.all(|(&(_, tick), &at)| at > schedule.start_of(tick)));
        rig.assert_all_ends_well();
    }
}

#[test]
fn the_log_is_cut_behind_the_archive_and_a_wiped_replica_is_rebuilt_from_what_is_left() {
    let mut rig = Rig::small(1).with_players(8);
    rig.witness.churn = 0.0005;
    rig.run_for(seconds(80));
    let held = |rig: &Rig| rig.nodes.values().map(|node| node.disk.entries().len()).max().unwrap();
    let early = held(&rig);
    rig.run_for(seconds(60));
    assert!(held(&rig) < early * 11 / 10, "{early} entries became {}", held(&rig));

    // In turn, so that in the end no replica has seen the start, and each has led.
    for address in rig.addresses() {
        assert!(rig.node(address).disk.durable_state().unwrap().snapshot.is_some());
        rig.swap_disk(address, MemoryDisk::default());
        rig.start(address);
        rig.run_for(seconds(2));
        assert!(rig.is_trusted(address));
    }
    rig.addresses().into_iter().for_each(|address| rig.kill(address));
    rig.assert_all_ends_well();
}

#[test]
fn while_the_archive_is_away_every_tick_can_still_be_read() {
    let mut rig = Rig::small(1).with_players(8);
    rig.witness.archiving = false;
    rig.run_for(seconds(100));
    assert!(rig.witness.rereads > 200);
    let wiped = rig.leader(SHARD).unwrap();
    rig.swap_disk(wiped, MemoryDisk::default());
    rig.assert_all_ends_well();

    let first = std::mem::take(&mut rig.witness.history);
    rig.run_for(seconds(15));
    assert_eq!(rig.witness.history.tick_events[..first.tick_events.len()], first.tick_events);
    for (shard, inputs) in first.inputs {
        assert_eq!(rig.witness.history.inputs[&shard][..inputs.len()], inputs);
    }

    rig.witness.archiving = true;
    rig.run_for(seconds(2));
    assert!(rig.nodes.values_mut().all(|node| node.disk.durable_state().unwrap().snapshot.is_some()));
}

#[test]
fn one_broken_link_between_two_groups_leaders_does_not_stop_the_show() {
    let mut rig = Rig::small(1).with_players(8);
    let (link, struck) = ((rig.leader(SHARD).unwrap(), rig.leader(Group::Control).unwrap()), rig.now);
    rig.censor(move |from, to, _| if (from, to) == link { Fate::Lost } else { Fate::Sent });
    rig.run_for(seconds(4));
    assert!(rig.worst_seal(struck) < ms(375), "{:?}", rig.worst_seal(struck));
}

/// P10: slowness may cost time, and no more.
#[test]
fn a_group_whose_disks_are_slow_can_elect_a_leader() {
    for sync in [150, 400, 1000] {
        let (mut rig, [leader, ..]) = super::old_disks::show::<3>();
        rig.witness.chatter = 0.01;
        rig.network.sync = sync * 1000..sync * 1000 + 1;
        rig.run_for(seconds(3));
        rig.kill(leader);
        rig.start(leader);
        rig.run_for(seconds(60));
        assert!(rig.seals_within(seconds(10)), "syncs of {sync} ms: no leader a minute later");
    }
}
