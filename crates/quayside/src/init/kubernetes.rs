//! A cluster for Kubernetes, in sets of three pods. A pod's index is its machine and its zone, so all the nodes of a zone count as
//! one machine, and two results that agree always come from two zones.

use std::num::NonZeroU8;
use std::path::PathBuf;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{GateId, Group, MachineId, NodeId};
use quayside_host::config::{Demand, Listen, Post, Role, teams};
use quayside_host::{Config, Misuse, misuse};

pub const ZONES: u16 = 3;
/// Sim nodes and gates are numbered by their set and then their index, as `sim-12` is.
const NAMES_IN_A_SET: u16 = 10;
/// A small volume is slow in most clouds. Kubernetes refuses to change the size in a set that exists.
const LEAST_VOLUME_GB: f64 = 10.0;
const LEAST_SHARD_VOLUME_GB: f64 = 50.0;
const MOST_FILE_BYTES: usize = 1 << 20;

/// Gives the cluster its parts. Players dial each gate by its name under `domain`.
pub fn lay_out(config: &mut Config, demand: Demand, domain: &str) -> Result<(), Misuse> {
    if demand.replicas == Some(5) {
        return Err(misuse!("under Kubernetes each of three zones has one replica; leave out --replicas"));
    }
    config.layout = demand.layout(ZONES as u8);
    let zones = usize::from(ZONES);
    let sets = |count: u16, name: fn(u16) -> Address| {
        let numbers =
            (0..count.div_ceil(ZONES)).map(|set| set.checked_mul(NAMES_IN_A_SET)?.checked_add(ZONES));
        let sets = numbers.map(|end| Some(Vec::from_iter((end? - ZONES..end?).map(name))));
        sets.collect::<Option<Vec<_>>>()
            .ok_or_else(|| misuse!("that is too many parts; ask for fewer players"))
    };
    let sims = sets(demand.sims(zones).1, |it| Address::Sim(NodeId(it)))?;
    let gates = sets(demand.gates(zones, u16::MAX.into()), |it| Address::Gate(GateId(it)))?;
    for (part, index) in
        [teams(config.layout), sims, gates].into_iter().flatten().flat_map(|set| set.into_iter().zip(0..))
    {
        let address = |port| format!("{}.quayside:{port}", pod_of(part));
        let post = Post {
            machine: MachineId(index),
            zone: Some(format!("zone-{index}")),
            inner: address(7400),
            public: (Role::of(part) == Role::Gate).then(|| format!("{part}.{domain}:7443")),
            threads: None,
            xdp: None,
            is_feeder: false,
            monitor: Some(address(7401)),
            listen: Listen::default(),
            replaces: Vec::new(),
            is_pending: false,
        };
        config.parts.insert(part, post);
    }
    // A pod sees all of its node's cores, and has asked only for these.
    let threads = demand.gate_threads.map_or(config.under(demand.players).gate_threads(), u32::from);
    for post in config.parts.values_mut().filter(|post| post.public.is_some()) {
        post.threads = NonZeroU8::new(threads.try_into().unwrap_or(u8::MAX));
    }
    Ok(())
}

/// The cluster's file must fit in a ConfigMap.
pub fn check_fits(config: &Config) -> Result<(), Misuse> {
    match config.to_toml().map_or(0, |text| text.len()) {
        ..=MOST_FILE_BYTES => Ok(()),
        bytes => Err(misuse!(
            "with this venue cluster.toml has {bytes} bytes, and a ConfigMap holds 1 MiB; import a smaller or flatter scene, \
             or deploy with --hosts"
        )),
    }
}

/// Whether it is a gate that gets a node to itself.
fn is_apart(config: &Config, part: Address, cores: f64) -> bool {
    Role::of(part) == Role::Gate && 2.0 * cores > config.cores().into()
}

/// A node keeps some of its cores for itself.
fn free_cores(config: &Config) -> f64 {
    f64::from(config.cores()) - 0.5
}

/// How many the pods take, in whatever order they are placed, in words.
pub fn nodes(config: &Config, players: u32) -> String {
    let (load, free) = (config.under(players), free_cores(config));
    let pods = config.parts_on(MachineId(0)).map(|part| (part, load.of_part(part).cores));
    let (apart, packed): (Vec<_>, Vec<_>) = pods.partition(|&(part, cores)| is_apart(config, part, cores));
    let (large, small): (Vec<_>, Vec<_>) =
        packed.iter().map(|it| it.1.min(free)).partition(|&cores| cores > 1.0);
    let for_large =
        large.iter().copied().reduce(f64::max).map_or(0, |most| large.len().div_ceil((free / most) as usize));
    // No small pod takes a new node while a core is left on another.
    let for_small = ((small.iter().sum::<f64>() / (free - 1.0).max(0.25)).ceil() as usize).min(small.len());
    format!(
        "Each zone needs {} nodes of {} cores that run nothing else, and one more to replace a node that fails.",
        apart.len() + for_large + for_small,
        config.cores()
    )
}

/// Its team, the number of its set in that, and its index.
fn place_of(part: Address) -> (String, u16, u16) {
    let name = part.to_string();
    let (team, number) = name.rsplit_once('-').expect("every part has a number");
    let number: u16 = number.parse().expect("it is one");
    (team.into(), number / NAMES_IN_A_SET, number % NAMES_IN_A_SET)
}

/// The first set of a team goes by the team's name alone.
fn suffix_of(set: u16) -> String {
    if set == 0 { String::new() } else { set.to_string() }
}

fn pod_of(part: Address) -> String {
    let (team, set, index) = place_of(part);
    format!("{team}{}-{index}", suffix_of(set))
}

/// Puts in each `<name>`. A line that begins with `?word` stays only if that is among `conditions`.
fn fill(template: &str, values: &[(&str, String)], conditions: &[&str]) -> String {
    let stays = |line: &'_ str| match line.strip_prefix('?').and_then(|it| it.split_once(' ')) {
        Some((word, rest)) => conditions.contains(&word).then(|| format!(" {rest}\n")),
        None => Some(format!("{line}\n")),
    };
    let text = String::from_iter(template.lines().filter_map(stays));
    values.iter().fold(text, |text, (name, value)| text.replace(&format!("<{name}>"), value))
}

/// The manifests, and the script that applies them with the keys.
pub fn files(config: &Config, players: u32, image: &str) -> Vec<(PathBuf, String)> {
    let (load, mut teams, mut sets) = (config.under(players), Vec::new(), Vec::new());
    let mut manifests = fill(include_str!("venue.yaml"), &[("players", players.to_string())], &[]);
    for (&part, _) in config.parts.iter().filter(|(_, post)| post.machine == MachineId(0)) {
        let ((team, set, _), needs) = (place_of(part), load.of_part(part));
        let is_gate = Role::of(part) == Role::Gate;
        let is_a_shard = matches!(part, Address::Log(Group::Shard(_), _));
        let least_gb = if is_a_shard { LEAST_SHARD_VOLUME_GB } else { LEAST_VOLUME_GB };
        let conditions = [
            (if part.has_disk() { "disk" } else { "diskless" }, true),
            ("archive", matches!(part, Address::Archive(_))),
            ("gate", is_gate),
            ("apart", is_apart(config, part, needs.cores)),
            ("packed", !is_apart(config, part, needs.cores)),
        ];
        let values = [
            ("set", format!("{team}{}", suffix_of(set))),
            ("stem", format!("{team}-{}", suffix_of(set))),
            ("team", team.clone()),
            ("labels", if part.has_disk() { ", disk: own" } else { "" }.into()),
            ("image", image.into()),
            ("failures", if part.has_disk() { "30" } else { "3" }.into()),
            ("millicores", (1000.0 * needs.cores.min(free_cores(config))).ceil().to_string()),
            ("megabytes", (1000.0 * needs.memory_gb).ceil().to_string()),
            ("gigabytes", needs.disk_gb.max(least_gb).ceil().to_string()),
        ];
        sets.push(values[0].1.clone());
        if set == 0 {
            manifests += &fill(include_str!("team.yaml"), &values, &[]);
            teams.push(team);
        }
        let conditions = Vec::from_iter(conditions.into_iter().filter(|it| it.1).map(|it| it.0));
        manifests += &fill(include_str!("set.yaml"), &values, &conditions);
    }
    for (gate, _) in config.gates() {
        manifests +=
            &fill(include_str!("gate.yaml"), &[("gate", gate.to_string()), ("pod", pod_of(gate))], &[]);
    }
    let script = fill(include_str!("apply.sh"), &[("teams", teams.join(" "))], &[]);
    vec![
        ("quayside.yaml".into(), manifests),
        ("apply.sh".into(), script),
        ("restart.sh".into(), fill(include_str!("restart.sh"), &[("sets", sets.join(" "))], &[])),
        ("forward.sh".into(), include_str!("forward.sh").into()),
    ]
}
