//! Which single machine or zone the show could not do without, given the parts that are ready now.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_host::Config;

/// Every zone and machine, by name, with its parts.
pub fn each(config: &Config) -> Vec<(String, BTreeSet<Address>)> {
    let zones = config
        .zones()
        .into_iter()
        .map(|zone| (format!("the zone {zone:?}"), config.parts_in(zone).collect()));
    let machines =
        config.machines().into_iter().map(|it| (format!("machine {}", it.0), config.parts_on(it).collect()));
    zones.chain(machines).collect()
}

/// A line for each. None if the show has stopped already, as the diagnosis says why.
pub fn fatal(config: &Config, ready: &BTreeSet<Address>) -> Vec<String> {
    if lack(config, ready).is_some() {
        return Vec::new();
    }
    let mut by_lack = BTreeMap::<String, Vec<String>>::new();
    for (name, lost) in each(config) {
        lack(config, &(ready - &lost))
            .into_iter()
            .for_each(|lack| by_lack.entry(lack).or_default().push(name.clone()));
    }
    let line =
        |(lack, names): (String, Vec<String>)| format!("losing {} would leave {lack}", names.join(" or "));
    by_lack.into_iter().map(line).collect()
}

fn lack(config: &Config, left: &BTreeSet<Address>) -> Option<String> {
    let layout = config.layout;
    let is_short =
        |team: Vec<Address>| 2 * team.iter().filter(|part| left.contains(part)).count() <= team.len();
    let mut groups = [Group::Control].into_iter().chain(layout.shards().map(Group::Shard));
    let steppers = left.iter().filter(|part| matches!(part, Address::Sim(_) | Address::Archive(_)));
    let machines = BTreeSet::from_iter(steppers.map(|part| config.parts[part].machine));
    let has = |is: fn(&Address) -> bool| left.iter().any(is);
    let lacks = [
        (is_short(layout.archives().collect()), "the archives with no majority"),
        (!has(|part| matches!(part, Address::Director(_))), "no director"),
        (!has(|part| matches!(part, Address::Gate(_))), "no gate"),
        (!has(|part| matches!(part, Address::Sim(_))), "no sim node"),
        (machines.len() < 2, "no second machine to check results"),
    ];
    let group = groups.find(|&group| is_short(layout.replicas_of(group).collect()));
    let other = || lacks.into_iter().find(|&(is_so, _)| is_so).map(|(_, words)| words.to_owned());
    group.map(|group| format!("{group} with no majority")).or_else(other)
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Ports, Size};

    use super::*;

    fn losses(zones: &str, down: &[&str]) -> Vec<String> {
        let zones = Vec::from_iter(zones.chars().map(String::from));
        let size = Size { nodes: 6, gates: 3, gate_threads: None, shards: 1, machines: zones.len() as u16 };
        let mut config = Config::new("cluster.toml".into(), size.layout());
        config.place_in_zones(size, Ports::on_hosts(&zones, 7000), &zones).unwrap();
        fatal(&config, &config.parts.keys().copied().filter(|it| !down.contains(&&*it.to_string())).collect())
    }

    #[test]
    fn a_loss_is_named_only_if_it_would_stop_the_show() {
        assert_eq!(losses("aabbcc", &[]), [""; 0]);
        assert_eq!(losses("aab", &[]), ["losing the zone \"a\" would leave control with no majority"]);
        assert_eq!(
            losses("abc", &["gate-0", "gate-1"]),
            ["losing the zone \"c\" or machine 2 would leave no gate"]
        );
        assert_eq!(losses("abc", &["control-0", "control-1"]), [""; 0]);
    }
}
