//! What a show costs, from the end of its warm-up to the end of its script.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quayside_cluster::Address;
use quayside_operations::launcher::Usage;

use super::host::{self, CoreTimes};
use crate::fleet::Counters;
use crate::manifest::{Cost, Manifest};

#[derive(Clone)]
pub struct Reading {
    pub at: Instant,
    pub parts: BTreeMap<Address, Usage>,
    pub bots: Duration,
    /// Only on one of several machines.
    pub network: Option<Counters>,
    pub core_times: Option<CoreTimes>,
}

#[derive(Default)]
pub struct Meter {
    first: Option<Reading>,
    last: Option<Reading>,
    core_times: Vec<CoreTimes>,
}

impl Meter {
    pub fn note(&mut self, reading: Reading) {
        self.core_times.extend(reading.core_times);
        *(if self.first.is_none() { &mut self.first } else { &mut self.last }) = Some(reading);
    }

    /// `totals` are of the whole run, for the peaks of memory.
    pub fn settle(self, totals: &BTreeMap<Address, Usage>, manifest: &mut Manifest) {
        let Some((first, last)) = self.first.zip(self.last) else { return };
        let cores =
            |before, after: Duration| after.saturating_sub(before).div_duration_f64(last.at - first.at);
        for (part, total) in totals {
            let cpu = |reading: &Reading| reading.parts.get(part).map_or(Duration::ZERO, |usage| usage.cpu);
            let cost = Cost {
                cores: cores(cpu(&first), cpu(&last)),
                peak_resident_bytes: total.peak_resident_bytes,
            };
            manifest.parts.insert(*part, cost);
        }
        manifest.server_cores = Some(manifest.parts.values().map(|cost| cost.cores).sum());
        manifest.network =
            first.network.zip(last.network).map(|(before, after)| after.since(before, last.at - first.at));
        manifest.bot_cores = Some(cores(first.bots, last.bots));
        manifest.hosts.extend(host::summarise(&self.core_times));
    }
}
