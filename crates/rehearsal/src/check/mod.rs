//! Holds a rehearsal's record against the promises. `docs/checking.md` says how each is read.
//!
//! There are four witnesses: the bots' record, the parts' events, the archived log, and its replay. The log
//! and the replay are walked once, a few ticks at a time, so memory does not grow with the inputs.

mod bans;
mod bodies;
mod clocks;
mod contacts;
mod cost;
mod declared;
mod doors;
mod exercised;
mod faults;
mod fed;
mod finality;
mod frames;
mod gaps;
mod guards;
mod inputs;
mod islands;
mod machines;
mod overload;
mod ownership;
mod players;
mod queue;
mod rollback;
mod show;
mod stops;
mod summary;
#[cfg(test)]
mod tests;
mod views;
mod waits;
mod waivers;
mod walk;
mod whole_crowd;
mod witnesses;
mod worst;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use quayside_cluster::protocol::address::MachineId;
use quayside_cluster::{Address, Event, Layout};
use quayside_host::misuse;
use quayside_server::recorder::{Hole, Recorded, Records};
use quayside_store::archive::History;
use quayside_wire::Time;

use crate::manifest::{Manifest, RunFolder};
use crate::record::Record;
use crate::report::Report;
use crate::scenario::Scenario;

/// Checks the run in `folder`, and writes `report.json` and `report.html` there.
pub fn check(folder: &Path) -> anyhow::Result<Report> {
    let report = summary::report(&Evidence::load(&RunFolder::new(folder))?);
    report.save(folder).with_context(|| misuse!("cannot write the report in {}", folder.display()))?;
    Ok(report)
}

/// All that a run left behind.
struct Evidence {
    scenario: Scenario,
    manifest: Manifest,
    layout: Layout,
    parts: BTreeMap<Address, MachineId>,
    record: Record,
    /// The share of `record` from bots on machines of their own.
    witnesses: Option<Record>,
    /// They are not among the `parts`.
    feeders: fed::Feeders,
    events: BTreeMap<Address, Vec<Recorded>>,
    /// How many events are missing from the middle of each part's record, if any are.
    holes: BTreeMap<Address, Vec<Hole>>,
    history: History,
    /// What was done to the events' times, if anything.
    alignment: Option<String>,
}

impl Evidence {
    fn load(folder: &RunFolder) -> anyhow::Result<Evidence> {
        let (mut manifest, config, events) = (folder.manifest()?, folder.config()?, folder.events());
        // A run whose bots broke down is void, but what the cluster did is still worth showing.
        let record = Record::load_all(&folder.bots()).unwrap_or_else(|error| {
            manifest.mishaps.push(error.to_string());
            Record { start: manifest.start, ..Record::default() }
        });
        let Records { mut events, holes } =
            Records::read(&events).with_context(|| misuse!("cannot read {}", events.display()))?;
        let hosts =
            config.parts.iter().filter_map(|(&part, post)| Some((part, post.inner.rsplit_once(':')?.0)));
        let parts = config.parts.iter().filter(|(_, post)| !post.is_feeder);
        Ok(Evidence {
            alignment: clocks::align(&mut events, &hosts.collect()),
            feeders: fed::Feeders::take(&config, &mut manifest, &mut events),
            scenario: folder.scenario()?,
            manifest,
            layout: config.layout,
            parts: parts.map(|(&part, post)| (part, post.machine)).collect(),
            record,
            witnesses: Record::load_some(&folder.witnesses()).ok(),
            events,
            holes,
            history: History::of(&config).map_err(|error| misuse!("{error}"))?,
        })
    }

    fn script(&self) -> Range<Time> {
        self.manifest.start..self.manifest.start + self.scenario.duration
    }

    fn after_warmup(&self) -> Range<Time> {
        self.manifest.start + self.scenario.warmup..self.script().end
    }

    /// Since the script began.
    fn seconds(&self, time: Time) -> f64 {
        millis(self.manifest.start, time) / 1000.0
    }

    fn all_events(&self) -> impl Iterator<Item = (Address, Time, &Event)> {
        self.events.iter().flat_map(|(&part, events)| events.iter().map(move |it| (part, it.at, &it.event)))
    }

    /// The bots know a gate by its place in the configuration.
    fn gate(&self, nth: u16) -> Option<Address> {
        self.parts.keys().copied().filter(|part| matches!(part, Address::Gate(_))).nth(nth.into())
    }

    fn count_parts(&self, counts: fn(&Address) -> bool) -> usize {
        self.parts.keys().filter(|part| counts(part)).count()
    }
}

/// P7: how long after a fault's onset ticks may be late.
const RECOVERY: Duration = Duration::from_secs(2);

fn millis(from: Time, to: Time) -> f64 {
    (i128::from(to.0) - i128::from(from.0)) as f64 / 1000.0
}

fn overlap(a: &Range<Time>, b: &Range<Time>) -> bool {
    a.start < b.end && b.start < a.end
}

fn share(part: u64, whole: u64) -> Option<f64> {
    (whole > 0).then(|| part as f64 / whole as f64)
}
