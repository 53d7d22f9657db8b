//! What must hold of every layout, whatever the crowd, the machines and their zones. `SEEDS=N` tries more cases.

use std::collections::BTreeSet;

use fastrand::Rng;
use quayside_cluster::protocol::address::MachineId;

use super::sizing_tests::{enough_for, hosts, laid_out};
use super::*;

pub(super) fn for_each_seed(usual: u64, test: impl Fn(&mut Rng)) {
    for seed in 0..std::env::var("SEEDS").map_or(usual, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        test(&mut Rng::with_seed(seed));
    }
}

/// Small crowds are as likely as large ones, and so are those at which one more shard is needed.
fn crowd(rng: &mut Rng, most: u32) -> u32 {
    let players = match rng.u8(..3) {
        0 => rng.u32(1..3000),
        1 => rng.u32(1..=10) * 10_000 + rng.u32(0..2) * rng.u32(..2000),
        _ => rng.u32(1..=most),
    };
    if players <= most { players } else { rng.u32(1..=most) }
}

fn shape(rng: &mut Rng) -> (u16, usize) {
    (rng.choice([4, 8, 8, 16, 32]).unwrap(), rng.choice([0, 0, 3, 3, 4]).unwrap())
}

pub(super) fn uneven(rng: &mut Rng, zones: usize, most_in_one: usize) -> Hosts {
    let sizes = Vec::from_iter((0..zones).map(|_| rng.usize(1..=most_in_one)));
    let names = sizes.iter().enumerate().flat_map(|(zone, &size)| vec![format!("zone{zone}"); size]);
    (0..).map(MachineId).zip(names.map(|zone| Host { zone: Some(zone), ..Host::default() })).collect()
}

pub(super) fn assert_no_zone_is_fatal(config: &Config) {
    for role in [Role::Gate, Role::Sim] {
        let posts = config.parts.iter().filter(|(part, _)| Role::of(**part) == role);
        let zones = BTreeSet::from_iter(posts.map(|(_, post)| &post.zone));
        assert!(zones.len() > 1, "every {role:?} is in {zones:?}");
    }
}

#[test]
fn no_zone_has_all_gates_or_all_sim_nodes_however_uneven_the_zones_are() {
    for_each_seed(300, |rng| {
        let (zones, most_in_one) = (rng.usize(3..=4), rng.usize(2..=7));
        let hosts = uneven(rng, zones, most_in_one);
        assert_no_zone_is_fatal(&laid_out(Demand::new(crowd(rng, 12_000)), &hosts));
    });
}

#[test]
fn roles_that_leave_all_gates_in_one_zone_are_said_to_lack() {
    let mut hosts = hosts(9, 3);
    for (machine, host) in &mut hosts {
        host.roles = if machine.0 < 2 { vec![Role::Gate] } else { vec![Role::Log, Role::Sim] };
    }
    let lacks = laid_out(Demand::new(300), &hosts).under(300).lacks(8);
    assert_eq!(lacks, ["no gate would be left after the loss of zone zone0"]);
}

#[test]
fn fewer_players_never_take_more_machines() {
    for (cores, zones, replicas) in [(8, 0, 5), (8, 3, 5), (8, 0, 3), (4, 3, 3), (16, 4, 5)] {
        let takes = |players| Demand { cores, ..Demand::new(players) }.machines(zones, replicas);
        let crowds =
            Vec::from_iter((0..=10).flat_map(|it| [1, 1000, 5000, 10_000].map(|more| it * 10_000 + more)));
        for pair in crowds.windows(2) {
            let (fewer, more) = (takes(pair[0]), takes(pair[1]));
            assert!((0..3).all(|role| fewer[role] <= more[role]), "{pair:?} take {fewer:?} and {more:?}");
        }
    }
}

#[test]
fn the_hosts_for_a_crowd_carry_every_smaller_one_in_any_order() {
    for_each_seed(40, |rng| {
        let ((cores, zones), most) = (shape(rng), crowd(rng, 72_000));
        let demand = |players| Demand { cores, ..Demand::new(players) };
        let (hosts, first) = (enough_for(demand(most), zones), crowd(rng, most));
        let mut config = laid_out(demand(first), &hosts);
        assert_eq!(config.under(first).lacks(cores), [""; 0], "{first} of {most}");
        for players in [crowd(rng, most), crowd(rng, most), most, crowd(rng, most)] {
            println!("{players} of {most}, {cores} cores, {zones} zones");
            let Resized { relieved, .. } =
                config.resize(players, None, &config.machines_and_idle_ones()).unwrap();
            config.parts.retain(|part, _| !relieved.contains(part));
        }
    });
}

#[test]
fn with_its_present_shards_a_cluster_keeps_its_log_and_its_eldest_gates_and_has_no_moment_without_its_sim_nodes()
 {
    let resizes = std::cell::Cell::new(0);
    for_each_seed(200, |rng| {
        let (zones, count) = (rng.choice([0, 3]).unwrap(), rng.usize(3..=16));
        let mut hosts = hosts(count, zones);
        let later =
            if zones == 0 { hosts.split_off(&MachineId(rng.u16(3..=count as u16))) } else { Hosts::new() };
        let mut old = laid_out(Demand::new(crowd(rng, 10_000)), &hosts);
        old.supervise(&Vec::from_iter((0..hosts.len() + later.len()).map(|it| format!("h{it}"))), 7400);
        let mut new = old.clone();
        if new.resize(crowd(rng, 10_000), Some(1), &old.machines_and_idle_ones()).is_err() {
            return;
        }
        resizes.set(resizes.get() + 1);
        let of = |config: &Config, role| {
            Vec::from_iter(config.parts.clone().into_iter().filter(|it| Role::of(it.0) == role))
        };
        assert_eq!(of(&new, Role::Log), of(&old, Role::Log));
        assert_eq!(of(&new, Role::Gate)[..2], of(&old, Role::Gate)[..2], "a gate that players know has gone");
        let (was, is) = (of(&old, Role::Sim), of(&new, Role::Sim));
        assert!(
            was.iter().all(|it| is.contains(it)) || is.iter().all(|it| was.contains(it)),
            "sim nodes come and go at once"
        );
    });
    assert!(resizes.get() > 100);
}

#[test]
fn replicas_are_spread_for_a_fuller_house_unless_the_operator_asks_for_no_switch() {
    let mut config = laid_out(Demand::new(21_000), &hosts(32, 0));
    let all = config.machines_and_idle_ones();
    let refusal = config.resize(30_000, Some(3), &all).unwrap_err().to_string();
    assert!(refusal.contains("leave out --shards"), "{refusal}");
    config.resize(30_000, None, &all).unwrap();
    assert_eq!(config.under(30_000).lacks(8), [""; 0]);
}
