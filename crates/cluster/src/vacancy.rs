//! When a log replica may be rebuilt elsewhere with no operator's word (`docs/recovery.md`, rule 11).

use crate::protocol::address::ReplicaId;
use crate::{Address, Layout};

/// Whether a majority of its group miss it. `misses` gives a running replica's last [`Event::Misses`](crate::Event::Misses).
/// Only a trusted one misses anybody, so one more empty disk is then no more than the group survives.
pub fn is_vacant(layout: Layout, part: Address, misses: impl Fn(Address) -> Vec<ReplicaId>) -> bool {
    let Address::Log(group, replica) = part else { return false };
    let witnesses = layout.replicas_of(group).filter(|&other| misses(other).contains(&replica));
    2 * witnesses.count() > layout.replicas.into()
}
