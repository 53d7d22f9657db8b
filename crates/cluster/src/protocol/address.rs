//! Who is who in a cluster.

use std::fmt;
use std::str::FromStr;

use quayside_world::BodyId;
use serde::{Deserialize, Serialize};

macro_rules! numbered {
    ($($(#[$doc:meta])* $name:ident($int:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(pub $int);

        impl $name {
            pub fn index(self) -> usize {
                self.0 as usize
            }
        }
    )*};
}
pub(crate) use numbered;

numbered! {
    /// A sim node.
    NodeId(u16);
    GateId(u16);
    DirectorId(u8);
    ArchiveId(u8);
    ShardId(u8);
    /// One member of a Raft group.
    ReplicaId(u8);
    /// A failure domain.
    MachineId(u16);
    /// Machines that may all fail at once. Where the file names no zones, all are in the default one.
    ZoneId(u32);
}

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Group {
    /// Who is in the venue, and who owns them.
    Control,
    /// The inputs of some of the bodies.
    Shard(ShardId),
}

/// One process. Written as `control-0`, `shard1-2`, `sim-7`, `gate-0`, `director-1` or `archive-2`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Address {
    Log(Group, ReplicaId),
    Sim(NodeId),
    Gate(GateId),
    Director(DirectorId),
    Archive(ArchiveId),
}

/// The numbers that every part must agree on. Sim nodes and gates are not among them: they introduce
/// themselves, and may come and go.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub shards: u8,
    /// In each group: 3 or 5.
    pub replicas: u8,
    pub directors: u8,
    pub archives: u8,
}

impl Layout {
    pub fn shard_of(self, body: BodyId) -> ShardId {
        ShardId((body.0 % u32::from(self.shards)) as u8)
    }

    pub fn shards(self) -> impl Iterator<Item = ShardId> + Clone {
        (0..self.shards).map(ShardId)
    }

    pub fn replicas_of(self, group: Group) -> impl Iterator<Item = Address> + Clone {
        (0..self.replicas).map(move |replica| Address::Log(group, ReplicaId(replica)))
    }

    pub fn directors(self) -> impl Iterator<Item = Address> + Clone {
        (0..self.directors).map(|director| Address::Director(DirectorId(director)))
    }

    pub fn archives(self) -> impl Iterator<Item = Address> + Clone {
        (0..self.archives).map(|archive| Address::Archive(ArchiveId(archive)))
    }

    pub fn replica_after(self, replica: ReplicaId) -> ReplicaId {
        ReplicaId((replica.0 + 1) % self.replicas)
    }
}

impl Address {
    /// The other parts keep nothing that outlives their process.
    pub fn has_disk(self) -> bool {
        matches!(self, Address::Log(..) | Address::Archive(_))
    }
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Group::Control => write!(f, "control"),
            Group::Shard(shard) => write!(f, "shard{}", shard.0),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Address::Log(group, replica) => write!(f, "{group}-{}", replica.0),
            Address::Sim(node) => write!(f, "sim-{}", node.0),
            Address::Gate(gate) => write!(f, "gate-{}", gate.0),
            Address::Director(director) => write!(f, "director-{}", director.0),
            Address::Archive(archive) => write!(f, "archive-{}", archive.0),
        }
    }
}

impl FromStr for Address {
    type Err = String;

    fn from_str(name: &str) -> Result<Address, String> {
        let parse = || {
            let (kind, number) = name.split_once('-')?;
            Some(match kind {
                "control" => Address::Log(Group::Control, ReplicaId(number.parse().ok()?)),
                "sim" => Address::Sim(NodeId(number.parse().ok()?)),
                "gate" => Address::Gate(GateId(number.parse().ok()?)),
                "director" => Address::Director(DirectorId(number.parse().ok()?)),
                "archive" => Address::Archive(ArchiveId(number.parse().ok()?)),
                _ => {
                    let shard = ShardId(kind.strip_prefix("shard")?.parse().ok()?);
                    Address::Log(Group::Shard(shard), ReplicaId(number.parse().ok()?))
                }
            })
        };
        parse().ok_or_else(|| {
            format!(
                "`{name}` names no part; write one like control-0, shard1-2, sim-7, gate-0, director-1 or archive-2"
            )
        })
    }
}
