//! Names the disks, links and machines that are slow, and the disks that are nearly full. The show may be well in spite of them.
//! The limits are those of `deploy/prometheus/alerts.yml`.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::Address;
use quayside_host::Config;
use quayside_server::monitor::Status;

/// With syncs or round trips of this length an answer takes over 50 ms.
const SLOW_MS: f64 = 20.0;
const MOST_STOLEN: f64 = 0.1;
const MOST_WAITING: f64 = 0.25;
const LEAST_FREE: f64 = 0.1;

pub fn warnings(config: &Config, parts: &BTreeMap<Address, &Status>) -> Vec<String> {
    // Each is said once for a machine, by the part that has it worst.
    let mut worst = BTreeMap::<(u16, &str), (f64, String)>::new();
    for (part, Status { machine: has, .. }) in parts {
        let machine = config.parts[part].machine.0;
        let mut note = |kind, figure: f64, limit: f64, words: String| {
            if figure > worst.get(&(machine, kind)).map_or(limit, |it| it.0) {
                worst.insert((machine, kind), (figure, words));
            }
        };
        // No tick waits for an archive's sync.
        if let Some(ms) = has.sync_ms.filter(|_| matches!(part, Address::Log(..))) {
            let words = format!(
                "the disk of {part} on machine {machine} is slow: one sync in ten takes {ms:.0} ms or more"
            );
            note("sync", ms, SLOW_MS, words);
        }
        let (stolen, waiting) = (100.0 * has.stolen, 100.0 * has.kept_waiting);
        let words = format!("machine {machine} is slow: its host steals {stolen:.0}% of its time");
        note("stolen", has.stolen, MOST_STOLEN, words);
        let words =
            format!("machine {machine} is short of cores: {part} waits for one {waiting:.0}% of the time");
        note("waiting", has.kept_waiting, MOST_WAITING, words);
        for (holds, space) in &has.disks {
            let [free, size] = [space.free_bytes, space.size_bytes].map(|bytes| bytes as f64 / 1e6);
            let words = format!(
                "the disk with the {holds} of {part} on machine {machine} is nearly full: {free:.0} of {size:.0} MB are free"
            );
            note(holds, 1.0 - free / size, 1.0 - LEAST_FREE, words);
        }
    }
    worst.into_values().map(|(_, words)| words).chain(slow_links(config, parts)).collect()
}

/// A link is as quick as the quickest pair of parts at its ends, so one busy part does not make it slow.
fn slow_links(config: &Config, parts: &BTreeMap<Address, &Status>) -> Vec<String> {
    let mut links = BTreeMap::<[u16; 2], f64>::new();
    for (part, status) in parts {
        for (peer, &ms) in &status.round_trips_ms {
            let Some(peer) = peer.parse().ok().and_then(|it: Address| config.parts.get(&it)) else {
                continue;
            };
            let (here, there) = (config.parts[part].machine.0, peer.machine.0);
            let least = links.entry([here.min(there), here.max(there)]).or_insert(ms);
            *least = least.min(ms);
        }
    }
    links.retain(|[one, other], _| one != other);
    let quickest_of = |machine: u16| {
        let own = links.iter().filter(|(ends, _)| ends.contains(&machine)).map(|(_, &ms)| ms);
        own.clone().reduce(f64::min).filter(|&ms| ms > SLOW_MS && own.count() > 1).map(|ms| (machine, ms))
    };
    let all = BTreeSet::from_iter(links.keys().flatten().copied());
    let machines = BTreeMap::from_iter(all.into_iter().filter_map(quickest_of));
    let others =
        links.iter().filter(|&(ends, &ms)| ms > SLOW_MS && !ends.iter().any(|it| machines.contains_key(it)));
    (machines.iter().map(|(machine, ms)| (format!("every link of machine {machine}"), ms)))
        .chain(others.map(|([one, other], ms)| (format!("the link between machines {one} and {other}"), ms)))
        .map(|(link, ms)| {
            format!("{link} is slow or loses packets: one round trip in ten takes {ms:.0} ms or more")
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::address::Group;
    use quayside_host::config::{Ports, Size};
    use quayside_host::files::Space;

    use super::*;

    /// What is named, on five machines. `is_slow` is given a part, its machine and a control replica's.
    fn named(is_slow: fn(&str, u16, u16) -> bool, change: fn(&str, &mut Status)) -> Vec<String> {
        let size = Size { nodes: 10, gates: 5, gate_threads: None, shards: 1, machines: 5 };
        let mut config = Config::new("cluster.toml".into(), size.layout());
        config.place(size, Ports::on_hosts(&["a", "b", "c", "d", "e"].map(String::from), 7000)).unwrap();
        let statuses = Vec::from_iter(config.parts.iter().map(|(&part, post)| {
            let trip = |peer: Address| {
                let is_slow = is_slow(&part.to_string(), post.machine.0, config.parts[&peer].machine.0);
                (peer.to_string(), if is_slow { 210.0 } else { 2.0 })
            };
            let round_trips_ms = config.layout.replicas_of(Group::Control).map(trip).collect();
            let mut status = Status { round_trips_ms, ..Status::default() };
            change(&part.to_string(), &mut status);
            (part, status)
        }));
        let said = warnings(&config, &statuses.iter().map(|(part, status)| (*part, status)).collect());
        said.iter().map(|line| line.split(" is ").next().unwrap().to_owned()).collect()
    }

    #[test]
    fn a_lossy_machine_is_told_from_one_link_and_from_a_busy_part() {
        assert_eq!(named(|_, from, to| from == 1 || to == 1, |_, _| {}), ["every link of machine 1"]);
        assert_eq!(named(|_, from, _| from == 4, |_, _| {}), ["every link of machine 4"]);
        assert_eq!(
            named(|_, from, to| (from, to) == (4, 0), |_, _| {}),
            ["the link between machines 0 and 4"]
        );
        assert_eq!(named(|part, _, _| part == "sim-3", |_, _| {}), [""; 0]);
    }

    #[test]
    fn a_robbed_machine_and_a_disk_that_is_nearly_full_are_named() {
        let change = |part: &str, status: &mut Status| {
            let free_bytes = if part == "control-2" { 9 } else { 11 };
            status.machine.disks.insert("data".into(), Space { free_bytes, size_bytes: 100 });
            status.machine.stolen = if part == "control-1" { 0.3 } else { 0.05 };
        };
        assert_eq!(
            named(|_, _, _| false, change),
            ["machine 1", "the disk with the data of control-2 on machine 2"]
        );
    }
}
