//! What each machine may be used for, and choosing among machines. The table `[hosts]` keeps what no part's own lines say.

use std::collections::BTreeMap;
use std::str::FromStr;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;
use serde::{Deserialize, Serialize};

use super::Listen;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Replicas, directors and archives.
    Log,
    Sim,
    Gate,
}

impl Role {
    pub const ALL: [Role; 3] = [Role::Log, Role::Sim, Role::Gate];

    pub fn of(part: Address) -> Role {
        match part {
            Address::Sim(_) => Role::Sim,
            Address::Gate(_) => Role::Gate,
            _ => Role::Log,
        }
    }

    pub fn name(self) -> &'static str {
        ["log", "sim", "gate"][self as usize]
    }
}

impl FromStr for Role {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Role, Self::Err> {
        Role::ALL.into_iter().find(|it| it.name() == text).ok_or("write log, sim or gate")
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// With none it may have any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub roles: Vec<Role>,
    /// It counts while the machine has no part.
    pub zone: Option<String>,
    /// For a gate that is put there, as in [`super::Post`].
    pub public: Option<String>,
    #[serde(default, skip_serializing_if = "Listen::is_usual")]
    pub listen: Listen,
}

impl Host {
    pub(super) fn may(&self, role: Role) -> bool {
        self.roles.is_empty() || self.roles.contains(&role)
    }
}

pub type Hosts = BTreeMap<MachineId, Host>;

/// Adds `candidates` to those that are `picked` until there are `count`: from the zone that has fewest, and then in their order.
pub(super) fn spread(
    hosts: &Hosts,
    mut picked: Vec<MachineId>,
    candidates: &[MachineId],
    count: usize,
) -> Vec<MachineId> {
    let mut in_zone = BTreeMap::new();
    picked.iter().for_each(|it| *in_zone.entry(&hosts[it].zone).or_insert(0) += 1);
    let mut left = Vec::from_iter(candidates.iter().copied().filter(|it| !picked.contains(it)));
    while picked.len() < count
        && let Some(nth) = (0..left.len()).min_by_key(|&nth| in_zone.get(&hosts[&left[nth]].zone))
    {
        *in_zone.entry(&hosts[&left[nth]].zone).or_insert(0) += 1;
        picked.push(left.remove(nth));
    }
    picked
}
