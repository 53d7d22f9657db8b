//! Choosing whom a fault hits.

use std::cmp::Reverse;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::address::NodeId;
use quayside_wire::Time;

use crate::run::Stage;
use crate::scenario::{Fault, Harm, Pick, Target};

/// What counts as one of a fault's `count`: a process, or all those of a machine.
pub type Victim = Vec<Address>;

/// None if there is nobody to hit just now, as during an election. `involved` are the nodes of the handoff
/// that the fault waited for, and `is_out` tells the parts that another fault has stopped or cut off.
pub fn choose(
    fault: &Fault,
    stage: &Stage,
    now: Time,
    involved: &[NodeId],
    is_out: impl Fn(Address) -> bool,
    random: &mut fastrand::Rng,
) -> Option<Vec<Victim>> {
    let mut victims = candidates(fault.target, stage);
    if fault.target == Target::All {
        return Some(victims);
    }
    random.shuffle(&mut victims);
    victims.retain(|victim| victim.iter().any(|&part| stage.is_running(part)));
    let nodes = |victim: &Victim| Vec::from_iter(victim.iter().filter_map(node_of));
    let in_handoff = |victim: &Victim| nodes(victim).iter().any(|node| involved.contains(node));
    let is_of_disks = matches!(fault.harm, Harm::Wipe | Harm::Rewind | Harm::Full);
    // A fault that hits an idle node, one that is out already, or a disk that is not there, would show nothing.
    victims.sort_by_cached_key(|victim| {
        let in_play = !victim.iter().all(|&part| is_out(part));
        let owns = nodes(victim).iter().any(|&node| stage.watch.bodies_of(node, now) > 0);
        let has_disk = is_of_disks && victim.iter().any(|part| part.has_disk());
        let load: Duration = victim.iter().map(|&part| stage.cpu_lately(part)).sum();
        let load = (fault.pick == Pick::Busiest).then_some(load);
        Reverse((in_play, in_handoff(victim), has_disk, owns && fault.target == Target::Sim, load))
    });
    victims.truncate(fault.count as usize);
    let must_be_involved = fault.in_handoff && matches!(fault.target, Target::Sim | Target::Machine);
    victims.first().is_some_and(|first| !must_be_involved || in_handoff(first)).then_some(victims)
}

fn candidates(target: Target, stage: &Stage) -> Vec<Victim> {
    let config = &stage.launcher.config;
    let each = |is: fn(&Address) -> bool| stage.parts().filter(is).map(|part| vec![part]).collect();
    match target {
        Target::Sim => each(|part| matches!(part, Address::Sim(_))),
        Target::Gate => each(|part| matches!(part, Address::Gate(_))),
        Target::Log => each(|part| matches!(part, Address::Log(..))),
        Target::LogLeader => stage.watch.log_leaders().into_iter().map(|leader| vec![leader]).collect(),
        Target::Director => stage.watch.leading_director().into_iter().map(|leader| vec![leader]).collect(),
        Target::Machine => {
            config.machines().into_iter().map(|machine| config.parts_on(machine).collect()).collect()
        }
        Target::All => each(|_| true),
    }
}

fn node_of(part: &Address) -> Option<NodeId> {
    match *part {
        Address::Sim(node) => Some(node),
        _ => None,
    }
}
