//! Stops that the operator asked for, and what they cost the players.

use super::{Evidence, millis, overlap};
use crate::{manifest, report};

pub fn figures(evidence: &Evidence) -> Vec<report::Stop> {
    let figures = |manifest::Stop { span, what, given_up }: &manifest::Stop| {
        let outages = evidence.record.outages.iter().filter(|outage| !outage.scripted);
        let outages = outages
            .map(|it| it.from..it.playing_again.unwrap_or(evidence.manifest.end))
            .filter(|it| overlap(it, span));
        report::Stop {
            at_s: evidence.seconds(span.start),
            what: what.clone(),
            given_up: given_up.clone(),
            stood_still_ms: millis(span.start, span.end),
            playing_again_ms: outages.map(|outage| millis(span.start, outage.end)).collect(),
        }
    };
    evidence.manifest.stops.iter().map(figures).collect()
}
