//! What the players went through: their answers (P3), their bodies (P6) and the doors (P9).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Event;
use quayside_wire::{Time, Turnaway};

use super::faults::{Troubles, struck};
use super::ownership::Ownership;
use super::{Evidence, RECOVERY, overlap, share};
use crate::record::{Band, Life};
use crate::report::{DelayBand, Inputs, Players, Violations};
use crate::scenario::Harm;

pub fn players(evidence: &Evidence) -> Players {
    let record = &evidence.record;
    Players {
        wanted: evidence.scenario.players(),
        joined: BTreeSet::from_iter(record.lives.iter().map(|life| life.player)).len(),
        refused: BTreeSet::from_iter(record.refused_joins.iter().map(|join| join.player)).len(),
        connections: record.connections,
        sent_on: evidence.events.values().flatten().map(|recorded| sent_on(&recorded.event)).sum(),
    }
}

fn sent_on(event: &Event) -> u64 {
    if let Event::SentOn { players } = *event { players.into() } else { 0 }
}

/// Over the whole run.
pub fn inputs(evidence: &Evidence) -> Inputs {
    let total = evidence.record.total(|_, _| true);
    let band = |(band, counts): (Band, crate::record::InputCounts)| DelayBand {
        from_ms: band.from_ms(),
        below_ms: band.below_ms(),
        sent: counts.sent,
        in_window: counts.in_window,
        in_window_accepted_share: share(counts.in_window_accepted, counts.in_window),
        stamped_ahead: counts.stamped_ahead,
        stamped_ahead_after_lag: counts.stamped_ahead_after_lag,
    };
    let all = total.all_inputs();
    Inputs {
        sent: all.sent,
        acknowledged: all.accepted,
        refused: all.refused,
        unanswered: all.unanswered,
        in_window_accepted_share: share(all.in_window_accepted, all.in_window),
        too_old_to_tell: all.too_old_to_tell,
        by_delay: Band::all().zip(total.inputs).map(band).collect(),
    }
}

pub fn verdict(evidence: &Evidence, ownership: &Ownership, troubles: &Troubles) -> Violations {
    let mut violations = Violations::default();
    let breaches = &evidence.record.breaches;
    for (&kind, &count) in &breaches.counts {
        let example = breaches.examples.iter().find(|breach| breach.kind == kind);
        let example = example.map(|it| format!(", first at {:.1} s: {}", evidence.seconds(it.at), it.detail));
        violations.note(kind.promise().into(), count, || format!("{kind:?}{}", example.unwrap_or_default()));
    }
    for death in &evidence.manifest.deaths {
        let (part, at_s) = (death.part, evidence.seconds(death.at));
        violations.note(10, 1, || {
            let words = Vec::from_iter(death.last_words.lines().filter(|line| !line.contains(" INFO ")));
            format!("{part} died by itself at {at_s:.1} s ({}): {}", death.status, words.join(" "))
        });
    }
    answers(evidence, troubles, &mut violations);
    bodies(evidence, ownership, &mut violations);
    doors(evidence, ownership, troubles, &mut violations);
    violations
}

fn answers(evidence: &Evidence, troubles: &Troubles, violations: &mut Violations) {
    let end = evidence.manifest.end;
    if !troubles.was_down(&(end - Duration::from_micros(1)..end)) {
        let unanswered = evidence.record.total(|_, _| true).all_inputs().unanswered;
        violations.note(3, unanswered, || {
            let example = evidence.record.inputs.iter().find(|sent| sent.answer.is_none());
            format!("{unanswered} inputs got no answer, such as {example:?}")
        });
    }
    let skews = struck(evidence).filter(|(strike, _)| matches!(strike.fault.harm, Harm::Skew { .. }));
    let skews = Vec::from_iter(skews.map(|(_, span)| span.start..span.end + RECOVERY));
    let late =
        evidence.record.total(|from, to| !skews.iter().any(|skew| overlap(skew, &(from..to)))).accepted_late;
    violations.note(3, late, || format!("{late} inputs were accepted after their window had closed"));
}

/// Each player's body joined when they were told that it did, and stayed until they left.
fn bodies(evidence: &Evidence, ownership: &Ownership, violations: &mut Violations) {
    let mut holders = BTreeMap::new();
    for life in &evidence.record.lives {
        let Life { player, body, since, .. } = *life;
        let shared = holders.insert(body, player).filter(|&other| other != player);
        violations.note(11, shared.is_some().into(), || {
            format!("body {body} was given to {player:?} and to {shared:?}")
        });
        let wrong = match ownership.stays.get(&body) {
            None => Some("is not in the log".to_owned()),
            Some(&(joined, _)) if joined != since => Some(format!("joined in tick {joined}, not {since}")),
            Some((_, None)) if life.left.is_some() => Some("left, and is still there".to_owned()),
            Some(&(_, Some(left))) if life.asked_to_leave.is_none() && !was_away(evidence, life) => {
                Some(format!("was taken out in tick {left}, unasked"))
            }
            Some(_) => None,
        };
        wrong
            .into_iter()
            .for_each(|wrong| violations.note(6, 1, || format!("body {body} of {player:?} {wrong}")));
    }
}

/// A body is shown out when its player has been gone for long.
fn was_away(evidence: &Evidence, life: &Life) -> bool {
    let never_back = |outage: &crate::record::Outage| outage.player == life.player && outage.scripted;
    !life.is_honest() || evidence.record.outages.iter().any(never_back)
}

fn doors(evidence: &Evidence, ownership: &Ownership, troubles: &Troubles, violations: &mut Violations) {
    let (most, capacity) =
        (ownership.most_bodies, evidence.scenario.capacity.map_or(usize::MAX, |it| it as usize));
    violations.note(9, (most > capacity).into(), || {
        format!("the venue held {most} bodies; its capacity is {capacity}")
    });
    let as_full =
        evidence.record.refused_joins.iter().filter(|join| join.why == Turnaway::Full).count() as u64;
    let had_room = ownership.stays.len() < capacity;
    violations.note(9, if had_room { as_full } else { 0 }, || {
        format!("{as_full} joins were refused as full, with only {most} in")
    });
    // The log may hear of overload a moment after the director records it.
    let is_shut = |span: &Range<Time>, life: &Life| {
        span.start + Duration::from_secs(1) < life.asked && life.admitted < span.end
    };
    let admitted = evidence
        .record
        .lives
        .iter()
        .filter(|life| troubles.closures.iter().any(|span| is_shut(span, life)))
        .count();
    violations.note(9, admitted as u64, || format!("{admitted} players were let in during overload"));
}
