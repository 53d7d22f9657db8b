//! Whether the rest could carry the present crowd after the loss of any one machine or zone.
//!
//! All the work of the lost gates and sim nodes is taken to spread evenly over the others. Some of it would not move, so this errs high.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use quayside_cluster::Address;
use quayside_server::monitor::Usage;
use serde::Serialize;

/// From here on a gate is hard pressed, and the doors are about to close.
const FULL_PERCENT: u32 = 85;

#[derive(Debug, PartialEq, Serialize)]
pub struct WorstLoss {
    of: String,
    /// What would then be busiest.
    limit: &'static str,
    busy_percent: u32,
    could_carry: bool,
}

/// Of the `losses`, each a name and its parts, that leave some gate and some sim node.
pub fn worst(
    losses: Vec<(String, BTreeSet<Address>)>,
    ready: &BTreeMap<Address, Usage>,
) -> Option<WorstLoss> {
    let after = |(of, lost): (String, BTreeSet<Address>)| {
        let (busy_percent, limit) = busiest(ready, &lost)?;
        Some(WorstLoss { of, limit, busy_percent, could_carry: busy_percent < FULL_PERCENT })
    };
    losses.into_iter().rev().filter_map(after).max_by_key(|loss| loss.busy_percent)
}

fn busiest(ready: &BTreeMap<Address, Usage>, lost: &BTreeSet<Address>) -> Option<(u32, &'static str)> {
    type Kind = fn(&Address) -> bool;
    let (gates, sims): (Kind, Kind) =
        (|it| matches!(it, Address::Gate(_)), |it| matches!(it, Address::Sim(_)));
    let all = |kind: Kind| ready.iter().filter(move |(part, _)| kind(part));
    let left = |kind: Kind| all(kind).filter(|(part, _)| !lost.contains(part)).map(|(_, usage)| usage);
    let percent = |work: f32, room: f32| (room > 0.0).then(|| (100.0 * work / room).round() as u32);
    let of_cores = |kind: Kind| {
        let computers = BTreeSet::from_iter(left(kind).filter_map(|it| it.computer));
        let is_there = |it: &&Usage| it.computer.is_some_and(|it| computers.contains(&it));
        let comes = |kind: Kind| {
            let moved: f32 = all(kind).filter(|(part, _)| lost.contains(part)).map(|(_, it)| it.cores).sum();
            moved * left(kind).filter(is_there).count() as f32 / left(kind).count() as f32
        };
        let stays: f32 = left(|_| true).filter(is_there).map(|it| it.cores).sum();
        percent(stays + comes(gates) + comes(sims), computers.iter().map(|it| f32::from(it.cores)).sum())
    };
    let frames = all(gates).map(|(_, it)| it.frontend_busy * f32::from(it.frontends)).sum();
    // A sim node has a thread for its final lanes, and one for its provisional ones.
    let lanes = all(sims).map(|(_, it)| it.loop_cores.max(it.cores - it.loop_cores)).sum();
    let limits = [
        (percent(frames, left(gates).map(|it| f32::from(it.frontends)).sum())?, "the gates' threads"),
        (percent(lanes, left(sims).count() as f32)?, "the sim nodes"),
        (of_cores(gates)?, "the gates' machines"),
        (of_cores(sims)?, "the sim nodes' machines"),
    ];
    limits.into_iter().max()
}

impl fmt::Display for WorstLoss {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let WorstLoss { of, limit, busy_percent, could_carry } = self;
        let loss = format!("losing {of} would leave {limit} {busy_percent}% busy");
        match could_carry {
            true => write!(f, "there are cores to carry this crowd after any one loss: at worst, {loss}"),
            false => write!(f, "NO SLACK: {loss}, which is too much to carry this crowd"),
        }
    }
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::message::Computer;

    use super::*;

    /// Three machines, each with a gate of two threads and a sim node.
    fn after_a_loss(cores: u16, frontend_busy: f32, lanes: f32) -> (&'static str, u32, bool) {
        let (mut ready, mut losses) = (BTreeMap::new(), Vec::new());
        for id in 0..3 {
            let [gate, sim]: [Address; 2] = ["gate", "sim"].map(|it| format!("{it}-{id}").parse().unwrap());
            let idle = Usage { computer: Some(Computer { id, cores }), ..Usage::default() };
            ready.insert(gate, Usage { frontends: 2, frontend_busy, cores: 2.0 * frontend_busy, ..idle });
            ready.insert(sim, Usage { loop_cores: lanes, cores: lanes, ..idle });
            losses.push((id.to_string(), BTreeSet::from([gate, sim])));
        }
        let loss = worst(losses, &ready).unwrap();
        (loss.limit, loss.busy_percent, loss.could_carry)
    }

    #[test]
    fn what_would_run_out_first_is_named() {
        assert_eq!(after_a_loss(8, 0.5, 0.2), ("the gates' threads", 75, true));
        assert_eq!(after_a_loss(8, 0.6, 0.2), ("the gates' threads", 90, false));
        assert_eq!(after_a_loss(8, 0.2, 0.8), ("the sim nodes", 120, false));
        assert_eq!(after_a_loss(2, 0.4, 0.4), ("the sim nodes' machines", 90, false));
    }
}
