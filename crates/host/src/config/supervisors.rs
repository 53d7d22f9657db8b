//! Where each machine's supervisor is: the `run --machine` or the `up` that starts its parts.

use std::collections::BTreeSet;

use quayside_cluster::protocol::address::MachineId;

use super::{Config, address};

impl Config {
    /// An idle machine has a supervisor, and no part.
    pub fn machines_and_idle_ones(&self) -> BTreeSet<MachineId> {
        self.machines_and_spares().into_iter().chain(self.supervisors.keys().copied()).collect()
    }

    /// Gives each host a supervisor, just below the ports of its parts.
    pub fn supervise(&mut self, hosts: &[String], first_port: u16) {
        let addresses = hosts.iter().map(|host| address::join(host, first_port.saturating_sub(1)));
        self.supervisors = (0..).map(MachineId).zip(addresses).collect();
    }

    /// Whether one supervisor has every part, as `up` does. Machines are then only labels.
    pub fn is_on_one_computer(&self) -> bool {
        self.supervisors.len() <= 1 && self.parts.values().all(|post| post.host() == "127.0.0.1")
    }

    pub(super) fn validate_supervisors(&self) -> Result<(), String> {
        let is_sound = |it| address::split(it).is_some_and(|(host, _)| address::read_host(host).is_ok());
        match self.supervisors.iter().find(|(_, address)| !is_sound(address)) {
            Some((MachineId(machine), address)) => {
                Err(format!("supervisors.{machine}: write `{address}` as host:port, or as [IPv6]:port"))
            }
            None => Ok(()),
        }
    }
}
