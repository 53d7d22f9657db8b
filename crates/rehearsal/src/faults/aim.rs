//! Choosing whom a fault hits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::NodeId;
use quayside_host::Config;
use quayside_host::config::teams;

use crate::run::PartState;
use crate::scenario::{Fault, Harm, Pick, Target};

/// What counts as one of a fault's `count`: a process, or all those of a machine or a zone.
pub type Victim = Vec<Address>;

/// None if there is nobody to hit just now, as during an election. `involved` are the nodes of the handoff
/// that the fault waited for, and `is_out` tells the parts that another fault has stopped or cut off. Zones
/// are struck by `turn`.
pub fn choose(
    fault: &Fault,
    config: &Config,
    parts: &BTreeMap<Address, PartState>,
    involved: &[NodeId],
    is_out: impl Fn(Address) -> bool,
    (random, turn): (&mut fastrand::Rng, usize),
) -> Option<Vec<Victim>> {
    let state = |part: &Address| parts.get(part).copied().unwrap_or_default();
    let mut victims = candidates(fault.target, config, parts);
    // A feeder is the rehearsal's own. It stands for many gates, and so ends only when they all do.
    if fault.target != Target::All || !fault.harm.ends_the_process() {
        victims.iter_mut().for_each(|victim| victim.retain(|part| !config.parts[part].is_feeder));
        victims.retain(|victim| !victim.is_empty());
    }
    if fault.target == Target::All {
        return Some(victims);
    }
    if fault.target == Target::Zone {
        let zones = victims.len();
        let in_turn = victims.into_iter().cycle().skip(turn).take(zones.min(fault.count as usize));
        return Some(in_turn.collect());
    }
    // A sound group that has no leader just now is choosing one, and the fault would strike too few.
    let is_sound = |team: &Vec<Address>| {
        team.iter().all(|part| matches!(part, Address::Log(..)) && state(part).is_running && !is_out(*part))
    };
    let sound_groups = teams(config.layout).into_iter().filter(is_sound).count();
    if fault.target == Target::LogLeader && victims.len() < sound_groups.min(fault.count as usize) {
        return None;
    }
    random.shuffle(&mut victims);
    victims.retain(|victim| victim.iter().any(|part| state(part).is_running));
    let nodes = |victim: &Victim| Vec::from_iter(victim.iter().filter_map(node_of));
    let in_handoff = |victim: &Victim| nodes(victim).iter().any(|node| involved.contains(node));
    let is_of_disks = matches!(fault.harm, Harm::Wipe | Harm::Rewind | Harm::Full);
    let is_of_sims = matches!(fault.target, Target::Sim | Target::SimMachine);
    // A fault that hits an idle node, one that is out already, or a disk that is not there, would show nothing.
    victims.sort_by_cached_key(|victim| {
        let in_play = !victim.iter().all(|&part| is_out(part));
        let owns = victim.iter().any(|part| state(part).bodies > 0);
        let has_disk = is_of_disks && victim.iter().any(|part| part.has_disk());
        let load: Duration = victim.iter().map(|part| state(part).cpu_lately).sum();
        let load = (fault.pick == Pick::Busiest).then_some(load);
        Reverse((in_play, in_handoff(victim), has_disk, owns && is_of_sims, load))
    });
    victims.truncate(fault.count as usize);
    let must_be_involved = fault.in_handoff && (is_of_sims || fault.target == Target::Machine);
    victims.first().is_some_and(|first| !must_be_involved || in_handoff(first)).then_some(victims)
}

fn candidates(target: Target, config: &Config, parts: &BTreeMap<Address, PartState>) -> Vec<Victim> {
    // Of each team, the part that took the lead last.
    let leaders = |is: fn(&Address) -> bool| {
        let leader = |team: Vec<Address>| {
            team.into_iter().filter(is).filter_map(|part| Some((parts.get(&part)?.leads_since?, part))).max()
        };
        teams(config.layout).into_iter().filter_map(leader).map(|(_, part)| vec![part]).collect()
    };
    let each =
        |is: fn(&Address) -> bool| config.parts.keys().copied().filter(is).map(|part| vec![part]).collect();
    let machines_of = |target| {
        let members = candidates(target, config, parts).concat();
        let machines = BTreeSet::from_iter(members.iter().map(|part| config.parts[part].machine));
        machines.into_iter().map(|machine| config.parts_on(machine).collect()).collect()
    };
    match target {
        Target::Sim => each(|part| matches!(part, Address::Sim(_))),
        Target::Gate => each(|part| matches!(part, Address::Gate(_))),
        Target::Log => each(|part| matches!(part, Address::Log(..))),
        Target::LogLeader => leaders(|part| matches!(part, Address::Log(..))),
        Target::Director => leaders(|part| matches!(part, Address::Director(_))),
        Target::Machine => {
            config.machines().into_iter().map(|machine| config.parts_on(machine).collect()).collect()
        }
        Target::LogMachine => machines_of(Target::LogLeader),
        Target::SimMachine => machines_of(Target::Sim),
        Target::GateMachine => machines_of(Target::Gate),
        Target::Zone => config.zones().into_iter().map(|zone| config.parts_in(zone).collect()).collect(),
        Target::All => each(|_| true),
    }
}

fn node_of(part: &Address) -> Option<NodeId> {
    match *part {
        Address::Sim(node) => Some(node),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use quayside_host::config::{Ports, Size};
    use quayside_wire::Time;

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn a_fault_on_several_leaders_waits_for_a_sound_group_to_choose_one_and_not_for_one_that_is_out() {
        let (size, hosts) = (Size::for_machines(3, 3, 100, None), ["a", "b", "c"].map(String::from));
        let mut config = Config::new("cluster.toml".into(), size.layout());
        config.place(size, Ports::on_hosts(&hosts, 7400)).unwrap();
        let text = "duration_s = 9\ncrowd = [{ count = 1, spawn = 'pit' }]\n\
                    fault = [{ at_s = 1, do = 'kill', target = 'log-leader', count = 2 }]";
        let fault = Scenario::parse("show.toml".as_ref(), text).unwrap().faults[0];
        let leaders: [Address; 2] = ["shard0-0", "control-1"].map(|name| name.parse().unwrap());
        let struck = |leading: &[Address], out: &[Address]| {
            let state = |part| PartState {
                is_running: true,
                leads_since: leading.contains(&part).then_some(Time(1)),
                ..PartState::default()
            };
            let parts = config.parts.keys().map(|&part| (part, state(part))).collect();
            let dice = (&mut fastrand::Rng::with_seed(1), 0);
            choose(&fault, &config, &parts, &[], |part| out.contains(&part), dice).map(|it| it.len())
        };
        assert_eq!(struck(&leaders, &[]), Some(2));
        assert_eq!(struck(&leaders[..1], &[]), None);
        assert_eq!(struck(&leaders[..1], &leaders[1..]), Some(1));
    }

    #[test]
    fn the_machine_of_a_kind_of_part_is_struck_whole() {
        let (size, hosts) =
            (Size::for_machines(6, 12, 100, None), ["a", "b", "c", "d", "e", "f"].map(String::from));
        let mut config = Config::new("cluster.toml".into(), size.layout());
        config.place(size, Ports::on_hosts(&hosts, 7400)).unwrap();
        type Is = fn(&&Address) -> bool;
        let kinds: [(_, Is); 3] = [
            ("log-machine", |part| matches!(part, Address::Log(..))),
            ("sim-machine", |part| matches!(part, Address::Sim(_))),
            ("gate-machine", |part| matches!(part, Address::Gate(_))),
        ];
        for (target, is_of_kind) in kinds {
            let text = format!(
                "duration_s = 9\ncrowd = [{{ count = 1, spawn = 'pit' }}]\n\
                 fault = [{{ at_s = 1, do = 'kill', target = '{target}', pick = 'busiest' }}]"
            );
            let fault = Scenario::parse("show.toml".as_ref(), &text).unwrap().faults[0];
            let wanted = *config.parts.keys().rfind(is_of_kind).unwrap();
            let state = |part| PartState {
                is_running: true,
                leads_since: (part == wanted).then_some(Time(1)),
                cpu_lately: Duration::from_secs((part == wanted).into()),
                ..PartState::default()
            };
            let parts = config.parts.keys().map(|&part| (part, state(part))).collect();
            let victims =
                choose(&fault, &config, &parts, &[], |_| false, (&mut fastrand::Rng::with_seed(1), 0));
            let machine = Vec::from_iter(config.parts_on(config.parts[&wanted].machine));
            assert!(machine.len() > 1);
            assert_eq!(victims, Some(vec![machine]), "{target}");
        }
    }
}
