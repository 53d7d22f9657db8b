//! Who can show that a group has lost a committed entry.

use std::fmt;

use quayside_cluster::Address;

/// Where a receipt has been kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Holder {
    Memory(Address),
    Disk(Address),
    /// As this archive sees it.
    Store(Address),
}

/// As the reason for which the group has stopped.
impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (holder, unless) = match self {
            Holder::Memory(part) => (
                part.to_string(),
                "that part comes from a copy of this world: stop it, and restart the control replicas",
            ),
            Holder::Disk(archive) => (
                format!("the folder of {archive}"),
                "that folder is of a copy of this world: give the archive its own, or an empty one",
            ),
            Holder::Store(archive) => (
                format!("the store of {archive}"),
                "this is a backup that is only being tried out, which needs a `store` of its own; or a trial has gone on in that \
                 store, in which case `quayside status` says which branch to claim",
            ),
        };
        write!(
            f,
            "{holder} knows of a committed entry that its log lacks, so most of its disks are old (unless {unless})"
        )
    }
}
