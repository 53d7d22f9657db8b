//! Counts what a part sends to others, for a rehearsal's report.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quayside_cluster::protocol::event::Traffic;
use quayside_cluster::protocol::message::MessageTag;
use quayside_cluster::{Address, Event};
use quayside_host::Config;
use rustc_hash::FxHashSet;

const REPORT_EVERY: Duration = Duration::from_secs(1);

pub struct TrafficCounter {
    /// The parts of this machine.
    near: FxHashSet<Address>,
    in_other_zones: FxHashSet<Address>,
    /// Indexed by the tag's number.
    kinds: Vec<Option<(MessageTag, Traffic)>>,
    since: Instant,
}

impl TrafficCounter {
    pub fn new(config: &Config, me: Address) -> TrafficCounter {
        let near = config.parts.keys().copied().filter(|&part| !config.are_apart(me, part)).collect();
        let zone = |part| config.parts.get(&part).map(|post| &post.zone);
        let in_other_zones = config.parts.keys().copied().filter(|&part| zone(part) != zone(me)).collect();
        TrafficCounter { near, in_other_zones, kinds: Vec::new(), since: Instant::now() }
    }

    pub fn count(&mut self, to: Address, tag: MessageTag, bytes: u64) {
        self.kinds.resize(self.kinds.len().max(tag as usize + 1), None);
        let bytes_between_machines = if self.near.contains(&to) { 0 } else { bytes };
        let (_, traffic) = self.kinds[tag as usize].get_or_insert((tag, Traffic::default()));
        traffic.messages += 1;
        traffic.bytes += bytes;
        traffic.bytes_between_machines += bytes_between_machines;
        traffic.bytes_between_zones += if self.in_other_zones.contains(&to) { bytes } else { 0 };
    }

    /// Once a second, gives what has been counted since the last time.
    pub fn take(&mut self, now: Instant) -> Option<Event> {
        let over = Some(now - self.since).filter(|&over| over >= REPORT_EVERY)?;
        self.since = now;
        let kinds = self.kinds.drain(..).flatten().map(|(tag, traffic)| (tag.name().to_owned(), traffic));
        Some(Event::Sent { over, kinds: BTreeMap::from_iter(kinds) })
    }
}
