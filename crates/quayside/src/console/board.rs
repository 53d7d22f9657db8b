//! All that the page shows apart from the crowd. `web/console/src/board.ts` has the same shapes.

use std::collections::BTreeMap;

use quayside_cluster::Address;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_world::{Bounds, Tick, Venue, metres};
use serde::Serialize;

use super::chronicle::Past;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Board {
    pub source: Source,
    pub venue: FloorPlan,
    /// By lot: its owner, and then its understudies.
    #[serde(rename = "cast")]
    pub assignment: Vec<Vec<String>>,
    pub parts: Vec<Part>,
    pub past: Past,
}

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum Source {
    Live {
        /// None while no part that answers knows.
        closed: Option<bool>,
        overloaded: bool,
        may_kill: bool,
        worst_lag_ms: Option<f64>,
        rules_halted: bool,
        rules_trap: bool,
    },
    Recording {
        first: Tick,
        last: Tick,
    },
}

/// In metres.
#[derive(Serialize)]
pub struct FloorPlan {
    size: [f64; 2],
    zones: BTreeMap<String, [f64; 4]>,
    blocks: Vec<[f64; 4]>,
    /// Of each block.
    heights: Vec<f64>,
    undersides: Vec<f64>,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Part {
    pub name: String,
    pub machine: Option<u16>,
    pub health: Health,
    pub leads: bool,
    pub cores: Option<f64>,
    pub alarm: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum Health {
    Ready,
    Starting,
    Draining,
    Hung,
    Down,
    /// A recording does not say.
    Unknown,
}

impl Part {
    pub fn new(part: Address, health: Health) -> Part {
        Part { name: part.to_string(), machine: None, health, leads: false, cores: None, alarm: None }
    }
}

impl FloorPlan {
    pub fn of(venue: &Venue) -> FloorPlan {
        let corners = |Bounds { min, max }| [min.x, min.y, max.x, max.y].map(metres);
        FloorPlan {
            size: [venue.size.x, venue.size.y].map(metres),
            zones: venue.zones.iter().map(|(name, zone)| (name.clone(), corners(zone.rect))).collect(),
            blocks: venue.blocks.iter().map(|block| corners(block.rect)).collect(),
            heights: venue.blocks.iter().map(|block| metres(block.height)).collect(),
            undersides: venue.blocks.iter().map(|block| metres(block.underside)).collect(),
        }
    }
}

pub fn names(assignment: &Assignment) -> Vec<Vec<String>> {
    assignment
        .by_lot
        .iter()
        .map(|assigned| assigned.nodes().map(|node| Address::Sim(node).to_string()).collect())
        .collect()
}

pub const REBUILT: &str = "A barrier has changed";

/// The news of each lot that has another owner.
pub fn reassignments(old: &Assignment, new: &Assignment) -> Vec<String> {
    let owners = old.lots().zip(&new.by_lot).map(|((lot, old), new)| (lot.0, old.owner, new.owner));
    let news =
        |(lot, old, new)| format!("{} takes lot {lot} over from {}", Address::Sim(new), Address::Sim(old));
    owners.filter(|(_, old, new)| old != new).map(news).collect()
}
