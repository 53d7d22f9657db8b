//! Which machines a tick waits for, and what each kind does with its time.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::{Address, Event};
use quayside_world::Tick;

use super::finality::Passage;
use super::{Evidence, millis};
use crate::manifest::Host;
use crate::report::{Finishes, Phase, Straggler, TimeSpent};

const STRAGGLERS: usize = 3;

/// Over the ticks of `measured`. A machine has finished when the last of its parts has.
pub fn phases(evidence: &Evidence, measured: &[Passage]) -> BTreeMap<Phase, Finishes> {
    let starts = BTreeMap::from_iter(measured.iter().map(|passage| (passage.tick, passage.due)));
    let mut done = BTreeMap::<Phase, BTreeMap<Tick, BTreeMap<u16, f64>>>::new();
    for (part, at, event) in evidence.all_events() {
        let (phase, tick) = match (part, event) {
            (_, &Event::RolledBack { frame, shown: true, .. }) => (Phase::Predicted, frame),
            (_, &Event::SentFrames { tick, .. }) => (Phase::FramesSent, tick),
            (Address::Log(group, _), &Event::Sealed { tick }) if group != Group::Control => {
                (Phase::Sealed, tick)
            }
            (_, &Event::Stepped { tick, owner: true, .. }) => (Phase::Stepped, tick),
            (_, &Event::HeardFinal { tick, .. }) => (Phase::Heard, tick),
            _ => continue,
        };
        let Some((&start, machine)) = starts.get(&tick).zip(evidence.parts.get(&part)) else { continue };
        let ms = match event {
            Event::SentFrames { timing, .. } => millis(start, start + timing.ended),
            _ => millis(start, at),
        };
        let last = done.entry(phase).or_default().entry(tick).or_default().entry(machine.0).or_insert(ms);
        *last = last.max(ms);
    }
    done.into_iter().map(|(phase, ticks)| (phase, finishes(evidence, ticks.into_values()))).collect()
}

/// Each tick has when each machine finished.
fn finishes(evidence: &Evidence, ticks: impl Iterator<Item = BTreeMap<u16, f64>>) -> Finishes {
    let mut ticks = Vec::from_iter(ticks.map(Vec::from_iter));
    ticks.iter_mut().for_each(|machines| machines.sort_by(|a, b| a.1.total_cmp(&b.1)));
    ticks.sort_by_key(Vec::len);
    let by = |tenths: usize| ticks.iter().map(|it| it[(it.len() * tenths).div_ceil(10) - 1].1).collect();
    let mut times_last = BTreeMap::<u16, u32>::new();
    ticks
        .iter()
        .flat_map(|it| it.last())
        .for_each(|&(machine, _)| *times_last.entry(machine).or_default() += 1);
    let mut times_last = Vec::from_iter(times_last);
    times_last.sort_by_key(|&(_, times)| Reverse(times));
    let straggler = |(machine, times): (u16, u32)| Straggler {
        machine,
        share_of_ticks: f64::from(times) / ticks.len() as f64,
        stolen_share: evidence
            .manifest
            .hosts
            .iter()
            .find(|it| it.machine == Some(machine))
            .map(|it| it.stolen_share),
    };
    Finishes {
        machines: ticks[ticks.len() / 2].len(),
        half_ms: by(5),
        nine_tenths_ms: by(9),
        all_ms: by(10),
        last: times_last.into_iter().take(STRAGGLERS).map(straggler).collect(),
    }
}

pub fn time_by_kind(evidence: &Evidence) -> BTreeMap<&'static str, TimeSpent> {
    let mut kinds = BTreeMap::<_, Vec<&Host>>::new();
    evidence
        .manifest
        .hosts
        .iter()
        .for_each(|host| kinds.entry(kind_of(evidence, host)).or_default().push(host));
    let spent = |hosts: Vec<&Host>| {
        let cores: usize = hosts.iter().map(|it| it.cores).sum();
        let mean = |share: fn(&Host) -> f64| {
            hosts.iter().map(|it| share(it) * it.cores as f64).sum::<f64>() / cores.max(1) as f64
        };
        TimeSpent {
            machines: hosts.len(),
            cores,
            computing_share: mean(|it| it.computing_share),
            kernel_share: mean(|it| it.kernel_share),
            stolen_share: mean(|it| it.stolen_share),
            idle_share: mean(|it| it.idle_share),
            disk_wait_share: mean(|it| it.disk_wait_share),
        }
    };
    kinds.into_iter().map(|(kind, hosts)| (kind, spent(hosts))).collect()
}

fn kind_of(evidence: &Evidence, host: &Host) -> &'static str {
    let Some(machine) = host.machine else { return "all" };
    match evidence.parts.iter().find(|(_, other)| other.0 == machine) {
        Some((Address::Gate(_), _)) => "gate",
        Some((Address::Sim(_), _)) => "sim",
        Some(_) => "log",
        None => "other",
    }
}
