//! Giving a cluster's log other numbers of shards and replicas. The parts that stay, stay where they are.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, MachineId};

use super::{Config, Dealer, Listen, Ports, Post, teams};
use crate::{Misuse, misuse};

impl Config {
    pub fn lay_out_anew(&mut self, shards: Option<u8>, replicas: Option<u8>) -> Result<(), Misuse> {
        self.layout.shards = shards.unwrap_or(self.layout.shards);
        self.layout.replicas = replicas.unwrap_or(self.layout.replicas);
        let (teams, mut ports) = (teams(self.layout), self.is_on_one_computer().then(Ports::local));
        self.parts.retain(|part, _| !part.has_disk() || teams.iter().any(|team| team.contains(part)));
        for team in teams {
            if !self.parts.contains_key(&team[0]) {
                for (part, machine) in Dealer::beside_the_log(self).deal(team.clone()) {
                    self.add(part, machine, &mut ports)?;
                }
            }
            for part in team {
                if let (Address::Log(group, _), false) = (part, self.parts.contains_key(&part)) {
                    self.add(part, self.machine_for_one_more(group)?, &mut ports)?;
                }
            }
        }
        self.validate().map_err(Misuse)
    }

    /// In the zone that has fewest of the group, then away from gates, and then where there is least.
    fn machine_for_one_more(&self, group: Group) -> Result<MachineId, Misuse> {
        let members = Vec::from_iter(self.layout.replicas_of(group).filter_map(|it| self.parts.get(&it)));
        let free = self.parts.values().filter(|post| members.iter().all(|it| it.machine != post.machine));
        let best = free.min_by_key(|post| {
            let in_zone = members.iter().filter(|it| it.zone == post.zone).count();
            let has_gate = self.parts_on(post.machine).any(|part| matches!(part, Address::Gate(_)));
            (in_zone, has_gate, self.parts_on(post.machine).filter(|part| part.has_disk()).count())
        });
        let label = (0..).map(MachineId).find(|it| !self.machines().contains(it));
        best.map(|post| post.machine).or(label.filter(|_| self.is_on_one_computer())).ok_or_else(|| {
            let (replicas, machines) = (self.layout.replicas, self.machines().len());
            misuse!("{replicas} replicas need as many machines, and {machines} have parts; give more a sim node each")
        })
    }

    /// On several computers it takes the ports after the highest in the file.
    fn add(&mut self, part: Address, machine: MachineId, ports: &mut Option<Ports>) -> Result<(), Misuse> {
        let model = self.parts.values().min_by_key(|post| post.machine != machine).expect("there are parts");
        let addresses =
            self.parts.values().flat_map(|it| [Some(&it.inner), it.public.as_ref(), it.monitor.as_ref()]);
        let taken = Vec::from_iter(addresses.flatten().chain(self.supervisors.values()));
        let mut port = taken.iter().filter_map(|it| it.rsplit_once(':')?.1.parse::<u16>().ok()).max();
        let mut next = || loop {
            port = port.and_then(|port| port.checked_add(1));
            let address = match ports {
                Some(ports) => ports.next(machine, None)?,
                None => format!("{}:{}", model.host(), port.ok_or_else(|| misuse!("the ports run out"))?),
            };
            if !taken.contains(&&address) {
                return Ok::<_, Misuse>(address);
            }
        };
        let (inner, monitor, listen) = (next()?, Some(next()?), Listen::default());
        let post = Post {
            machine,
            inner,
            monitor,
            listen,
            public: None,
            threads: None,
            xdp: None,
            is_feeder: false,
            replaces: Vec::new(),
            is_pending: false,
            ..model.clone()
        };
        self.parts.insert(part, post);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::{Size, Spare};

    fn on(machines: u16) -> Config {
        let hosts = Vec::from_iter((0..machines).map(|it| format!("host{it}")));
        let zones = Vec::from_iter((0..machines).map(|it| format!("zone{}", it % 3)));
        let size = Size::for_machines(machines, 12, 2000, None);
        let mut config = Config::new("cluster.toml".into(), size.layout());
        config.place_in_zones(size, Ports::on_hosts(&hosts, 7400), &zones).unwrap();
        config
    }

    #[test]
    fn five_replicas_and_more_shards_move_no_part_and_give_no_zone_a_majority() {
        let (before, mut after) = (on(9), on(9));
        after.lay_out_anew(Some(3), Some(5)).unwrap();
        assert_eq!(after.parts.len(), before.parts.len() + 2 * 2 + 2 * 5);
        after.lay_out_anew(Some(1), Some(3)).unwrap();
        assert_eq!(after, before);
    }

    #[test]
    fn a_new_replica_beside_a_moved_one_replaces_nothing() {
        let mut config = on(3);
        let spare = Spare {
            machine: MachineId(3),
            zone: Some("zone2".into()),
            host: "spare".into(),
            first_port: 7400,
        };
        for part in Vec::from_iter(config.parts_on(MachineId(2))) {
            config.move_to(part, &spare).unwrap();
        }
        let moves = config.moves();
        config.lay_out_anew(Some(config.layout.shards + 1), None).unwrap();
        assert_eq!(config.moves(), moves);
    }

    #[test]
    fn new_shards_on_one_computer_get_no_port_that_is_busy() {
        let size = Size::for_this_computer(4, 100);
        let mut config = Config::new("cluster.toml".into(), size.layout());
        config.place(size, Ports::local()).unwrap();
        let hold = |port: u16| Some((port, std::net::TcpListener::bind(("127.0.0.1", port)).ok()?));
        let busy = (62_000..).find_map(hold).unwrap();
        // It is the one after the highest in the file.
        config.parts.values_mut().next().unwrap().inner = format!("127.0.0.1:{}", busy.0 - 1);
        config.lay_out_anew(Some(2), None).unwrap();
        assert!(config.parts.values().all(|post| post.inner != format!("127.0.0.1:{}", busy.0)));
    }

    #[test]
    fn five_replicas_are_refused_on_four_machines() {
        let refusal = on(4).lay_out_anew(None, Some(5)).unwrap_err().to_string();
        assert!(refusal.contains("5 replicas need as many machines"), "{refusal}");
    }
}
