//! Clusters that are laid out for a crowd, grown and shrunk.

use std::collections::BTreeSet;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;

use super::*;

pub(super) fn hosts(count: usize, zones: usize) -> Hosts {
    // Listed zone by zone, as an operator would.
    let zone = |nth: usize| (zones > 0).then(|| format!("zone{}", nth * zones / count));
    (0..count).map(|nth| (MachineId(nth as u16), Host { zone: zone(nth), ..Host::default() })).collect()
}

pub(super) fn laid_out(demand: Demand, hosts: &Hosts) -> Config {
    let (deal, names) =
        (demand.deal(hosts).unwrap(), Vec::from_iter(hosts.keys().map(|it| format!("h{}", it.0))));
    let mut config = Config::new("cluster.toml".into(), deal.layout);
    config.place_as_dealt(&deal, Ports::on_hosts(&names, 7400), hosts).unwrap();
    config.supervise(&names, 7400);
    config.machine_cores = demand.cores.try_into().ok();
    assert_eq!(config.validate(), Ok(()));
    config
}

pub(super) fn enough_for(demand: Demand, zones: usize) -> Hosts {
    hosts(demand.machines(zones, 5).iter().sum(), zones)
}

fn roles_on(config: &Config, machine: MachineId) -> BTreeSet<Role> {
    config.parts_on(machine).map(Role::of).collect()
}

pub(super) fn count(config: &Config, role: Role) -> usize {
    config.parts.keys().filter(|&&part| Role::of(part) == role).count()
}

pub(super) fn resized(config: &Config, players: u32) -> Config {
    let mut new = config.clone();
    let left_to_do = new.resize(players, None, &config.machines_and_idle_ones()).unwrap();
    assert_eq!(left_to_do, Resized::default(), "it takes a second change");
    let addresses = Vec::from_iter(
        new.parts
            .values()
            .flat_map(|it| [Some(&it.inner), it.monitor.as_ref(), it.public.as_ref()])
            .flatten(),
    );
    assert_eq!(BTreeSet::from_iter(&addresses).len(), addresses.len(), "two parts share a port");
    new
}

#[test]
fn the_machines_that_a_crowd_is_said_to_take_carry_it_each_with_one_role() {
    for players in [1, 400, 2000, 5000, 10_001, 25_000, 40_000, 100_000] {
        for (cores, zones) in
            [4, 8, 16, 32].into_iter().flat_map(|cores| [(cores, 0), (cores, 3), (cores, 4)])
        {
            let demand = Demand { cores, ..Demand::new(players) };
            let (config, case) = (laid_out(demand, &enough_for(demand, zones)), (players, cores, zones));
            assert_eq!(config.under(players).lacks(cores), [""; 0], "{case:?}");
            assert!(config.machines().into_iter().all(|it| roles_on(&config, it).len() == 1), "{case:?}");
            assert_eq!(config.layout.replicas, 5);
        }
    }
}

#[test]
fn a_full_house_gets_at_least_the_shards_and_lanes_that_have_carried_one() {
    let demand = Demand::new(40_000);
    let config = laid_out(demand, &enough_for(demand, 0));
    assert!(
        config.layout.shards == 4 && count(&config, Role::Sim) >= 2 * 25 && count(&config, Role::Gate) == 11
    );
    let replicas_on = |machine| config.parts_on(machine).filter(|it| matches!(it, Address::Log(..))).count();
    assert_eq!(config.machines().into_iter().map(replicas_on).max(), Some(2));
}

#[test]
fn any_number_of_hosts_gives_a_valid_cluster_and_too_few_are_said_to_be() {
    for (count, zones) in (3..40).flat_map(|count| [(count, 0), (count, 3)]) {
        let lacks = |players| laid_out(Demand::new(players), &hosts(count, zones)).under(players).lacks(8);
        assert_eq!(lacks(2000), [""; 0], "{count}, {zones}");
        assert!(
            count > 28 || lacks(40_000).iter().any(|it| it.contains("cores, and has 8")),
            "{count}, {zones}"
        );
    }
}

#[test]
fn what_an_operator_has_set_too_low_is_named() {
    let enough = Demand::new(40_000);
    for (demand, words) in [
        (Demand { nodes: Some(4), ..enough }, "54 sim nodes must be left"),
        (Demand { shards: Some(2), ..enough }, "needs 4 shards"),
        (Demand { gates: Some(11), gate_threads: Some(3), ..enough }, "needs 7 threads, and has 3"),
    ] {
        let lacks = laid_out(demand, &enough_for(enough, 0)).under(40_000).lacks(8);
        assert!(lacks.len() == 1 && lacks[0].contains(words), "{lacks:?}");
    }
}

#[test]
fn no_part_is_put_on_a_host_that_lacks_its_role() {
    let mut hosts = hosts(9, 0);
    for (machine, host) in &mut hosts {
        host.roles = if machine.0 < 5 { vec![Role::Gate] } else { vec![Role::Log, Role::Sim] };
    }
    let config = laid_out(Demand::new(1000), &hosts);
    for config in [resized(&config, 3000), config] {
        assert!(
            config.parts.iter().all(|(&part, post)| hosts[&post.machine].roles.contains(&Role::of(part)))
        );
        assert_eq!(config.layout.replicas, 3);
    }
    hosts.retain(|machine, _| machine.0 >= 5);
    assert!(Demand::new(1000).deal(&hosts).err().unwrap().to_string().contains("role `gate`"));
}

#[test]
fn a_cluster_grows_and_shrinks_back_without_moving_what_stays() {
    for (zones, starts_large) in [(0, false), (0, true), (3, false), (3, true)] {
        let hosts = enough_for(Demand::new(40_000), zones);
        let mut config = laid_out(Demand::new(if starts_large { 40_000 } else { 2000 }), &hosts);
        for players in [40_000, 2000, 9000, 40_000, 2000] {
            let new = resized(&config, players);
            let fresh = laid_out(Demand::new(players), &hosts);
            assert_eq!(Role::ALL.map(|it| count(&new, it)), Role::ALL.map(|it| count(&fresh, it)));
            assert_eq!(new.machines().len(), fresh.machines().len(), "machines are left in use");
            let is_of_a_shard = |part: &Address| part.to_string().starts_with("shard");
            for (part, post) in
                config.parts.iter().filter(|(it, _)| new.layout == config.layout || !is_of_a_shard(it))
            {
                assert!(new.parts.get(part).is_none_or(|it| it == post), "{part} has been altered");
            }
            assert_eq!(resized(&new, players), new);
            config = new;
        }
    }
}

#[test]
fn a_cluster_is_not_grown_on_machines_that_are_off() {
    let mut config = laid_out(Demand::new(2000), &enough_for(Demand::new(40_000), 0));
    let refusal = config.resize(40_000, None, &config.machines()).unwrap_err().to_string();
    assert!(refusal.contains("the 11 machines that answer would not carry 40000"), "{refusal}");
}

#[test]
fn gates_that_leave_the_log_go_only_when_the_operator_deletes_them() {
    let mut config = laid_out(Demand::new(2000), &hosts(5, 0));
    config.supervise(&Vec::from_iter((0..14).map(|it| format!("h{it}"))), 7400);
    let old = config.clone();
    let Resized { outstaying, .. } = config.resize(5000, None, &config.machines_and_idle_ones()).unwrap();
    assert_eq!(outstaying, Vec::from_iter(old.gates().map(|it| it.0)));
    let mut again = config.clone();
    for _ in 0..2 {
        let left_to_do = again.resize(5000, None, &config.machines_and_idle_ones()).unwrap();
        assert_eq!(left_to_do, Resized { relieved: Vec::new(), outstaying: outstaying.clone() });
    }
    assert!(old.gates().all(|(gate, _)| again.parts[&gate] == old.parts[&gate]));
    again.parts.retain(|part, _| !outstaying.contains(part));
    let last = resized(&again, 5000);
    assert!(last.gates().count() == 3 && last.gates().all(|(gate, _)| last.parts[&gate].machine.0 >= 5));
}

#[test]
fn a_gate_that_comes_back_has_its_public_name_and_an_unknown_name_is_not_guessed() {
    let mut config = laid_out(Demand::new(10_000), &enough_for(Demand::new(20_000), 0));
    for post in config.parts.values_mut().filter(|it| it.public.is_some()) {
        (post.public, post.xdp) =
            (Some(format!("gate{}.example.com:443", post.machine.0)), Some("eth0".into()));
    }
    let names = |config: &Config| BTreeSet::from_iter(config.gates().map(|(_, it)| it.to_owned()));
    let small: Config = toml::from_str(&toml::to_string(&resized(&config, 100)).unwrap()).unwrap();
    let again = resized(&small, 10_000);
    assert!(names(&small).len() == 2 && names(&again) == names(&config));
    assert!(again.gates().all(|(gate, _)| again.parts[&gate].xdp.is_some()));
    let refusal = config.resize(20_000, None, &config.machines_and_idle_ones()).unwrap_err().to_string();
    assert!(refusal.contains("say where players reach a gate"), "{refusal}");
}
