//! Once every zone is back, the venue must again be able to lose any of them at no cost.

use std::collections::BTreeSet;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, ZoneId};
use quayside_cluster::protocol::assignment::Assignment;

/// `pairs` are each seated player's gate and its partner.
pub fn partners_together(
    mut pairs: impl Iterator<Item = [GateId; 2]>,
    zone_of: impl Fn(Address) -> ZoneId,
) -> Option<String> {
    let pair = pairs.find(|&[own, other]| zone_of(Address::Gate(own)) == zone_of(Address::Gate(other)))?;
    Some(format!("a player has {pair:?}, which are in one zone"))
}

pub fn lanes_together(
    assignment: &Assignment,
    zones: u16,
    zone_of: impl Fn(Address) -> ZoneId,
) -> Option<String> {
    let narrow = assignment.by_lot.iter().find(|assigned| {
        BTreeSet::from_iter(assigned.nodes().map(Address::Sim).map(&zone_of)).len() < zones.into()
    })?;
    Some(format!("{narrow:?} is not in every zone"))
}
