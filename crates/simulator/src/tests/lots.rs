//! Lots are sized by the time that they take, and lanes go to the machines that have time.

use std::time::Duration;

use quayside_cluster::Layout;
use quayside_cluster::protocol::address::MachineId;
use quayside_placement::Sizing;
use rayon::prelude::*;

use crate::network::Link;
use crate::{Costs, FaultProfile, Habits, Script, Steal, Summary, Tenant, play};

const PLAYERS: usize = 48;
const MACHINES: u16 = 6;
/// Each kind of part begins on the next machine.
const FIRST_NODES_MACHINE: u16 = 4;

fn us(micros: u64) -> Duration {
    Duration::from_micros(micros)
}

/// A crowd that would be in four lots if it took no time, on 36 nodes.
fn shows(change: impl Fn(Script) -> Script + Sync) -> Vec<Summary> {
    let show = |seed| {
        let calm = Script::with_profile(FaultProfile::Calm, seed);
        let script = Script {
            profile: FaultProfile::Storm,
            layout: Layout { shards: 1, replicas: 3, ..calm.layout },
            machines: MACHINES,
            nodes: 36,
            gates: 2,
            sizing: Sizing { largest_lot: PLAYERS },
            players: PLAYERS,
            capacity: u32::MAX,
            steady: true,
            habits: Habits { line: Some((us(15_000)..us(100_000), us(5_000), 0.0)), ..Habits::default() },
            network: Link { jitter: us(500), loss: 0.0, ..calm.network },
            longest_job: us(2_000),
            faults: Vec::new(),
            length: Duration::from_secs(10),
            ..calm
        };
        play(&change(script)).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))
    };
    (0..2).into_par_iter().map(show).collect()
}

/// A pass over a quarter of the crowd would take 31 ms.
#[test]
fn a_crowd_that_is_dear_to_step_is_cut_smaller_and_nobody_is_refused() {
    for show in shows(|script| Script { costs: Costs { pass: us(2_600), ..script.costs }, ..script }) {
        assert!((9..=14).contains(&show.most_lots), "{} lots", show.most_lots);
        assert!(show.overloaded.is_empty(), "{:?}", show.overloaded);
        assert_eq!((show.joins_before_the_end, show.turned_away_in_overload), (PLAYERS as u64, 0));
    }
}

#[test]
fn a_dear_crowd_closes_the_doors_once_no_node_is_idle() {
    let costs = Costs { pass: us(2_600), ..Costs::default() };
    for show in shows(|script| Script { costs, nodes: 3, ..script }) {
        assert!(show.most_lots == 3 && !show.overloaded.is_empty(), "{:?}", show.overloaded);
    }
}

/// As on rented machines, the stalls are many and short.
#[test]
fn lanes_leave_machines_that_lose_half_their_time_and_no_lot_is_cut_for_them() {
    let halved = |id| Steal { from: Tenant::Machine(MachineId(id)), stall_ms: 5..18, gap_ms: 5..18 };
    let costs = Costs { pass: us(200), ..Costs::default() };
    let slow = [4, 5];
    for show in shows(|script| Script { costs, weather: slow.map(halved).into(), ..script }) {
        let lanes = show.assignment.by_lot.iter().flat_map(|assigned| assigned.nodes());
        let left = lanes.filter(|node| slow.contains(&((FIRST_NODES_MACHINE + node.0) % MACHINES))).count();
        assert_eq!((left, show.most_lots), (0, 4), "{:?}", show.assignment);
        assert!(show.overloaded.is_empty() && show.reassignments <= 16, "{} moves", show.reassignments);
    }
}
