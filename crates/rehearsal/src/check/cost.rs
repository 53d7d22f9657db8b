//! What the show cost after its warm-up: in all, and for each player-hour. None of it is judged.

use std::collections::BTreeMap;

use quayside_cluster::Event;

use super::Evidence;
use crate::manifest::kind_of;
use crate::record::{Record, Second};
use crate::report::{Bill, Costs, MessageRates};

pub fn by_kind_of_part(evidence: &Evidence) -> BTreeMap<&'static str, Costs> {
    let mut kinds = BTreeMap::<_, Costs>::new();
    for (&part, cost) in &evidence.manifest.parts {
        let sum = kinds.entry(kind_of(part)).or_default();
        sum.processes += 1;
        sum.cores += cost.cores;
        sum.most_cores = sum.most_cores.max(cost.cores);
        sum.resident_bytes += cost.peak_resident_bytes;
        sum.most_resident_bytes = sum.most_resident_bytes.max(cost.peak_resident_bytes);
    }
    kinds
}

pub fn by_kind_of_message(evidence: &Evidence) -> BTreeMap<String, MessageRates> {
    let (mut rates, measured) = (BTreeMap::<String, MessageRates>::new(), evidence.after_warmup());
    for (_, at, event) in evidence.all_events() {
        let Event::Sent { over, kinds } = event else { continue };
        // Of a count that began or ended outside the measured time, only that share is taken.
        let inside = at.min(measured.end).since((at - *over).max(measured.start));
        let weight = inside.div_duration_f64(*over) / measured.end.since(measured.start).as_secs_f64();
        for (kind, sent) in kinds.iter().filter(|_| !inside.is_zero()) {
            let rate = rates.entry(kind.clone()).or_default();
            rate.messages += weight * sent.messages as f64;
            rate.bytes += weight * sent.bytes as f64;
            rate.bytes_between_machines += weight * sent.bytes_between_machines as f64;
            rate.bytes_between_zones += weight * sent.bytes_between_zones as f64;
        }
    }
    rates
}

/// A mean over the whole seconds after the warm-up.
fn per_s(evidence: &Evidence, record: &Record, count: fn(&Second) -> u64) -> Option<f64> {
    let (first, end) = (evidence.scenario.warmup.as_secs_f64().ceil(), evidence.scenario.duration.as_secs());
    let seconds = record.seconds.get(first as usize..(end as usize).min(record.seconds.len()))?;
    Some(seconds.iter().map(count).sum::<u64>() as f64 / (end as f64 - first))
}

pub fn players_present(evidence: &Evidence, record: &Record) -> Option<f64> {
    Some(per_s(evidence, record, |it| it.micros_present)? / 1e6).filter(|&it| it > 0.0)
}

/// None if nobody was in for a whole second after the warm-up. If some were fed it is of the connected, and lacks the
/// cluster's cost for each: the gates served only those, and the other parts everyone.
pub fn bill(evidence: &Evidence, messages: &BTreeMap<String, MessageRates>) -> Option<Bill> {
    let (record, is_whole) = (&evidence.record, evidence.record.fed.is_none());
    let players = players_present(evidence, record)?;
    let per_player_hour = |per_s: f64| per_s * 3600.0 / players;
    let cores = evidence.manifest.server_cores.filter(|_| is_whole);
    let between_machines = messages.values().map(|it| it.bytes_between_machines).reduce(|a, b| a + b);
    let between_zones = Some(messages.values().map(|it| it.bytes_between_zones).sum()).filter(|&it| it > 0.0);
    Some(Bill {
        players,
        players_per_server_core: cores.map(|cores| players / cores),
        core_seconds_per_player_hour: cores.map(per_player_hour),
        bytes_to_players_per_player_hour: per_player_hour(per_s(evidence, record, |it| it.bytes_received)?),
        bytes_between_machines_per_player_hour: between_machines.filter(|_| is_whole).map(per_player_hour),
        bytes_between_zones_per_player_hour: between_zones.filter(|_| is_whole).map(per_player_hour),
    })
}
