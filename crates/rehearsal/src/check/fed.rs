//! The players who were fed. A feeder is part of the rehearsal: nothing is timed to it, and its work is the bots'.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::{Address, Event};
use quayside_host::Config;
use quayside_server::recorder::Recorded;
use quayside_wire::{TICK, Time};

use super::{Evidence, overlap, share};
use crate::manifest::Manifest;
use crate::record::{Record, Second, Silence};
use crate::report::{Bill, Fed};

#[derive(Debug, Default)]
pub struct Feeders {
    pub cores: Option<f64>,
}

impl Feeders {
    /// Takes them out of what is known of the cluster, all but their messages: gates would have sent the same.
    pub fn take(
        config: &Config,
        manifest: &mut Manifest,
        events: &mut BTreeMap<Address, Vec<Recorded>>,
    ) -> Feeders {
        let mut feeders = Feeders::default();
        for (feeder, _) in config.gates_that_feed(true) {
            if let Some(cost) = manifest.parts.remove(&feeder) {
                *feeders.cores.get_or_insert(0.0) += cost.cores;
                manifest.server_cores = manifest.server_cores.map(|cores| cores - cost.cores);
                manifest.bot_cores = manifest.bot_cores.map(|cores| cores + cost.cores);
            }
            events
                .entry(feeder)
                .and_modify(|events| events.retain(|it| matches!(it.event, Event::Sent { .. })));
        }
        feeders
    }
}

/// Why the fed were no true crowd, if they steered by older state than the connected did. It voids the run.
pub fn flaw(evidence: &Evidence) -> Option<String> {
    let ages = |record| after_warmup(evidence, record).provisional_age_ms;
    let (fed, connected) = (ages(evidence.record.fed.as_ref()?), ages(&evidence.record));
    [("the median", 0.5), ("p99", 0.99)].into_iter().find_map(|(name, share)| {
        let (fed, connected) = (fed.quantile(share)?, connected.quantile(share)?);
        (fed > connected + TICK.as_secs_f64() * 1000.0).then(|| {
            format!("a feeder fell behind: at {name} its players steered by state {fed:.0} ms old, against {connected:.0}")
        })
    })
}

/// Around each second in which a fed player waited as long as a silence for an answer. The feeder may have heard nobody.
pub fn stalls(evidence: &Evidence) -> impl Iterator<Item = Range<Time>> {
    let seconds = (1..).zip(evidence.record.fed.iter().flat_map(|fed| &fed.seconds));
    seconds.filter_map(|(nth, second)| {
        let (waited, by) =
            (second.ack_extra_ms.max()? / 1000.0, evidence.record.start + Duration::from_secs(nth));
        (waited >= Silence::LEAST.as_secs_f64()).then(|| by - Duration::from_secs_f64(waited + 1.0)..by)
    })
}

fn after_warmup(evidence: &Evidence, record: &Record) -> Second {
    record.total(|from, to| overlap(&(from..to), &evidence.after_warmup()))
}

/// `bill` is that of the connected.
pub fn figures(evidence: &Evidence, bill: Option<Bill>) -> Option<Fed> {
    let record = evidence.record.fed.as_ref()?;
    let bots = after_warmup(evidence, record);
    let gates = evidence.manifest.parts.iter().filter(|(part, _)| matches!(part, Address::Gate(_)));
    let gate_cores: f64 = gates.map(|(_, cost)| cost.cores).sum();
    let estimate = |(connected, server_cores): (f64, f64)| {
        let fed = super::cost::players_present(evidence, record).unwrap_or(0.0);
        (connected + fed) / (server_cores + gate_cores * fed / connected)
    };
    Some(Fed {
        feeder_cores: evidence.feeders.cores,
        inputs_sent: record.total(|_, _| true).all_inputs().sent,
        in_window_accepted_share: share(bots.all_inputs().in_window_accepted, bots.all_inputs().in_window),
        ack_extra_ms: (&bots.ack_extra_ms).into(),
        provisional_age_ms: (&bots.provisional_age_ms).into(),
        connections_lost: record.outages.iter().filter(|outage| !outage.scripted).count(),
        estimated_players_per_server_core: bill
            .map(|it| it.players)
            .zip(evidence.manifest.server_cores)
            .map(estimate),
    })
}
