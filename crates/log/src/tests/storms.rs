//! Faults at random, many at once, on a bad network.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_consensus::Disk;

use super::rig::{Fate, Network, Rig, group_of};
use super::{for_each_seed, ms, seconds};
use crate::MemoryDisk;

/// Anything at all may happen, except that more than a minority of one group have old disks at once.
fn storm(seed: u64, replicas: u8, calm_before: Duration) -> Rig {
    let mut rig = Rig::new(seed, 1, replicas, u32::MAX).with_players(6);
    rig.witness.churn = 0.002;
    rig.run_for(calm_before);
    let (delay, sync) = (100..rig.rng.u64(200..12_000), 200..rig.rng.u64(500..25_000));
    rig.network = Network { delay, sync, mischief: rig.rng.choice([0.0, 0.002, 0.03]).unwrap() };
    let mut backups = BTreeMap::<Address, MemoryDisk>::new();
    let mut ends = BTreeMap::new();
    let (group, gap) = (group_of(rig.rng.choice(rig.addresses()).unwrap()), rig.rng.u64(40..300));
    for _ in 0..60 {
        let any = rig.rng.choice(rig.layout.replicas_of(group).collect::<Vec<_>>()).unwrap();
        let victim = rig.leader(group).filter(|_| rig.rng.u8(..3) == 0).unwrap_or(any);
        let others = rig.layout.replicas_of(group).filter(|&other| other != victim);
        let may_be_old =
            others.filter(|other| rig.nodes[other].disk_is_old).count() < usize::from(replicas / 2);
        match rig.rng.u8(..17) {
            0 | 1 => rig.kill(victim),
            2 => rig.node(victim).paused = true,
            3 => rig.node(victim).mute = true,
            4 => rig.node(victim).deaf = true,
            5 | 6 => (rig.node(victim).mute, rig.node(victim).deaf) = (true, true),
            7 => rig.node(victim).disk.full = true,
            8 if may_be_old => rig.swap_disk(victim, MemoryDisk::default()),
            9 | 10 if may_be_old => rig.swap_disk(victim, backups.get(&victim).cloned().unwrap_or_default()),
            11 if rig.rng.u8(..3) == 0 => {
                for address in rig.addresses() {
                    rig.kill(address);
                    ends.insert(address, rig.now + ms(rig.rng.u64(..200)));
                }
            }
            12 => cut_links(&mut rig),
            13 | 14 => rig.censor(|_, _, _| Fate::Sent),
            _ => _ = backups.insert(victim, rig.nodes[&victim].disk.clone()),
        }
        let longest = rig.rng.choice([5, 100, 600]).unwrap();
        ends.insert(victim, rig.now + ms(rig.rng.u64(..longest)));
        for _ in 0..rig.rng.u64(..gap) / 5 {
            ends.extract_if(.., |_, end| *end <= rig.now)
                .collect::<Vec<_>>()
                .into_iter()
                .for_each(|(at, _)| rig.heal(at));
            rig.run_for(ms(5));
        }
    }
    rig.assert_all_ends_well();
    assert!(rig.accepted() > 50);
    rig
}

/// Each link, each way, may lose or hold back Raft's words, or standings, or both.
fn cut_links(rig: &mut Rig) {
    let (addresses, mut fates) = (rig.addresses(), BTreeMap::new());
    for link in addresses.iter().flat_map(|&from| addresses.iter().map(move |&to| (from, to))) {
        let mut draw =
            || rig.rng.choice([Fate::Sent, Fate::Sent, Fate::Sent, Fate::Lost, Fate::Held]).unwrap();
        fates.insert(link, [draw(), draw()]);
    }
    rig.censor(move |from, to, kind| fates[&(from, to)][usize::from(kind.is_some())]);
}

#[test]
fn a_group_of_three_gives_no_wrong_answer_with_one_old_disk_at_a_time() {
    for_each_seed(60, |seed| drop(storm(seed, 3, Duration::ZERO)));
}

#[test]
fn a_group_of_five_gives_no_wrong_answer_with_two_old_disks_at_a_time() {
    for_each_seed(40, |seed| drop(storm(seed, 5, Duration::ZERO)));
}

#[test]
fn a_log_that_is_being_cut_gives_no_wrong_answer_either() {
    for_each_seed(6, |seed| {
        let mut rig = storm(seed, [3, 3, 5][seed as usize % 3], seconds(70 + seed % 10));
        assert!(rig.nodes.values_mut().all(|node| node.disk.durable_state().unwrap().snapshot.is_some()));
    });
}

/// Faults last long enough for evictions, and the evicted come back while others are down or old.
#[test]
fn a_group_of_three_gives_no_wrong_answer_as_its_replicas_are_evicted_and_return() {
    for_each_seed(4, |seed| {
        let mut rig = Rig::small(seed).with_players(4);
        let group = group_of(rig.rng.choice(rig.addresses()).unwrap());
        let replicas = Vec::from_iter(rig.layout.replicas_of(group));
        let mut backups = BTreeMap::<Address, MemoryDisk>::new();
        for _ in 0..40 {
            let victim = *rig.rng.choice(&replicas).unwrap();
            let may_be_old = replicas.iter().all(|other| *other == victim || !rig.nodes[other].disk_is_old);
            match rig.rng.u8(..12) {
                0 | 1 => rig.kill(victim),
                2 => rig.node(victim).paused = true,
                3 => (rig.node(victim).mute, rig.node(victim).deaf) = (true, true),
                4 | 5 if may_be_old => {
                    rig.restart_with(victim, backups.get(&victim).cloned().unwrap_or_default())
                }
                6 => _ = backups.insert(victim, rig.nodes[&victim].disk.clone()),
                7 => replicas.iter().for_each(|&replica| rig.heal(replica)),
                _ => rig.heal(victim),
            }
            let span = rig.rng.choice([0, 5, 30, 400, 400, 700, 700, 10_500]).unwrap();
            rig.run_for(ms(span));
            assert!(!rig.complaints.values().any(|it| it.starts_with(quayside_consensus::STOPPED_FOR_LOSS)));
        }
        rig.assert_all_ends_well();
    });
}

#[test]
fn a_seed_repeats_exactly() {
    let [first, second] = [7, 7].map(|seed| storm(seed, 3, Duration::ZERO));
    assert!(first.elections.len() > 3);
    assert_eq!(first.messages_sent(), second.messages_sent());
    assert_eq!((first.elections, first.seals), (second.elections, second.seals));
}
