//! Failure zones: dealing parts among machines so that no zone has more of a team than it must, and refusing a file
//! in which one has a majority.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;

use super::{Config, Hosts, teams};
use crate::{Misuse, misuse};

/// The zone of each of so many machines, which take `zones` in turn.
pub fn numbered_zones(zones: Option<u8>, machines: u16) -> Result<Vec<String>, Misuse> {
    let Some(zones) = zones.map(u16::from) else { return Ok(Vec::new()) };
    if !(1..=machines).contains(&zones) {
        return Err(misuse!("there are {machines} machines; make --zones 1 to {machines}"));
    }
    Ok((0..machines).map(|machine| format!("zone-{}", machine % zones)).collect())
}

/// Chooses a machine for each part.
pub struct Dealer {
    /// Each machine's zone, and how many parts it has been given.
    machines: BTreeMap<MachineId, (Option<String>, usize)>,
}

impl Dealer {
    /// `zones` has each machine's, by its number, or is empty.
    pub fn new(machines: impl IntoIterator<Item = u16>, zones: &[String]) -> Dealer {
        let machine = |number: u16| (MachineId(number), (zones.get(usize::from(number)).cloned(), 0));
        Dealer { machines: machines.into_iter().map(machine).collect() }
    }

    pub(super) fn of(hosts: &Hosts) -> Dealer {
        Dealer { machines: hosts.iter().map(|(&machine, host)| (machine, (host.zone.clone(), 0))).collect() }
    }

    /// For a part that is there already.
    pub(super) fn count(&mut self, machine: MachineId) {
        self.machines.entry(machine).or_default().1 += 1;
    }

    /// For adding a group to a cluster's log. It uses the machines that have some replica, director or archive already.
    pub fn beside_the_log(config: &Config) -> Dealer {
        let mut machines = BTreeMap::new();
        for (_, post) in
            config.parts.iter().filter(|(part, _)| !matches!(part, Address::Sim(_) | Address::Gate(_)))
        {
            machines.entry(post.machine).or_insert((post.zone.clone(), 0)).1 += 1;
        }
        Dealer { machines }
    }

    /// Parts that stand in for each other go to different machines, then to different zones, and then where there is least.
    pub fn deal(&mut self, team: impl IntoIterator<Item = Address>) -> Vec<(Address, MachineId)> {
        self.deal_among(team, &Vec::from_iter(self.machines.keys().copied()))
    }

    /// Of machines that are otherwise equal, the first of these is taken.
    pub(super) fn deal_among(
        &mut self,
        team: impl IntoIterator<Item = Address>,
        among: &[MachineId],
    ) -> Vec<(Address, MachineId)> {
        let turns = BTreeMap::from_iter(among.iter().zip(0..));
        let (mut on_machine, mut in_zone) = (BTreeMap::new(), BTreeMap::new());
        let place = |part| {
            let (&machine, (zone, parts)) = (self.machines.iter_mut())
                .filter(|(id, _)| turns.contains_key(id))
                .min_by_key(|(id, (zone, parts))| {
                    (on_machine.get(*id).copied(), in_zone.get(zone).copied(), *parts, turns[id])
                })
                .expect("there is a machine");
            *on_machine.entry(machine).or_insert(0) += 1;
            *in_zone.entry(zone.clone()).or_insert(0) += 1;
            *parts += 1;
            (part, machine)
        };
        team.into_iter().map(place).collect()
    }
}

impl Config {
    pub fn zones(&self) -> BTreeSet<&str> {
        self.parts.values().filter_map(|post| post.zone.as_deref()).collect()
    }

    pub fn parts_in(&self, zone: &str) -> impl Iterator<Item = Address> {
        self.parts.iter().filter(move |(_, post)| post.zone.as_deref() == Some(zone)).map(|(&part, _)| part)
    }

    /// With one or two zones some zone must hold a majority. `status` says which.
    pub(super) fn validate_zones(&self) -> Result<(), String> {
        let (zones, mut machines) = (self.zones(), BTreeMap::new());
        for (part, post) in self.parts.iter().filter(|_| !zones.is_empty()) {
            let Some(zone) = post.zone.as_deref().filter(|zone| !zone.trim().is_empty()) else {
                return Err(format!("parts.{part} has no `zone`; name one for every part, or for none"));
            };
            if let Some((other, its)) = machines.insert(post.machine, (part, zone)).filter(|it| it.1 != zone)
            {
                return Err(format!(
                    "`{other}` and `{part}` are on one machine, but in the zones {its:?} and {zone:?}; correct one"
                ));
            }
        }
        let mut spellings = BTreeMap::new();
        for zone in zones.iter().copied().chain(self.spares.iter().filter_map(|spare| spare.zone.as_deref()))
        {
            if let Some(other) = spellings.insert(zone.trim().to_lowercase(), zone).filter(|&it| it != zone) {
                return Err(format!("the zones {other:?} and {zone:?} seem to be one; spell it one way"));
            }
        }
        for team in teams(self.layout).iter().filter(|team| zones.len() >= 3 && team.len() >= 3) {
            for zone in &zones {
                let inside = self.parts_in(zone).filter(|part| team.contains(part));
                let inside = Vec::from_iter(inside.map(|part| format!("`{part}`")));
                if 2 * inside.len() > team.len() {
                    return Err(format!(
                        "{} are a majority, and would fail together with the zone {zone:?}; move one to another zone",
                        inside.join(" and ")
                    ));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{Ports, Size, Spare};

    fn planned(zones: &str, replicas: u8) -> Config {
        let zones = Vec::from_iter(zones.chars().map(String::from));
        let size = Size { nodes: 18, gates: 6, gate_threads: None, shards: 4, machines: zones.len() as u16 };
        let mut config =
            Config::new("cluster.toml".into(), quayside_cluster::Layout { replicas, ..size.layout() });
        config.place_in_zones(size, Ports::on_hosts(&zones, 7000), &zones).unwrap();
        config
    }

    #[test]
    fn no_zone_is_dealt_a_majority_however_its_hosts_are_listed() {
        for (zones, replicas) in
            [("aaabbbccc", 3), ("abcabcabc", 3), ("aaaaabc", 3), ("aaabbbccc", 5), ("aabbcd", 5)]
        {
            let config = planned(zones, replicas);
            assert_eq!(config.validate(), Ok(()), "{zones}");
            assert_eq!(config.machines().len(), zones.len());
            for zone in config.zones() {
                assert!(config.parts_in(zone).any(|part| matches!(part, Address::Gate(_))));
                assert!(config.parts_in(zone).any(|part| matches!(part, Address::Sim(_))));
            }
        }
    }

    #[test]
    fn a_majority_in_one_of_three_zones_is_refused_by_name_and_in_one_of_two_is_not() {
        let error = planned("aaabc", 5).validate().unwrap_err();
        assert!(error.contains("`control-0` and") && error.contains("the zone \"a\""), "{error}");
        assert_eq!(planned("aab", 3).validate(), Ok(()));
    }

    /// Or one zone would pass for two, and might be dealt a majority.
    #[test]
    fn two_spellings_of_one_zone_are_refused() {
        let error = planned("aAbb", 3).validate().unwrap_err();
        assert!(error.contains("\"A\" and \"a\""), "{error}");
    }

    /// Each would otherwise show only when a machine has died.
    #[test]
    fn a_spare_with_a_misspelt_zone_or_no_ports_is_refused() {
        let verdict = |zone: &str, first_port| {
            let spare =
                Spare { machine: MachineId(3), zone: Some(zone.into()), host: "d".into(), first_port };
            Config { spares: vec![spare], ..planned("abc", 3) }.validate()
        };
        assert_eq!([verdict("c", 7000), verdict("d", 7000)], [Ok(()), Ok(())]);
        for (zone, first_port, words) in [
            ("C", 7000, "seem to be one"),
            ("c ", 7000, "seem to be one"),
            ("", 7000, "its machine's `zone`"),
            ("c", 0, "`first_port`"),
            ("c", u16::MAX, "`first_port`"),
        ] {
            assert!(verdict(zone, first_port).unwrap_err().contains(words), "{zone:?} {first_port}");
        }
    }

    #[test]
    fn a_part_with_no_zone_or_another_than_its_machine_is_refused_by_name() {
        for (zone, words) in [(None, "parts.sim-0 has no `zone`"), (Some("A".into()), "are on one machine")] {
            let mut config = planned("abc", 3);
            config.parts.get_mut(&"sim-0".parse().unwrap()).unwrap().zone = zone;
            assert!(config.validate().unwrap_err().contains(words));
        }
    }
}
