//! What the players went through: their answers (P3), and the breaches that the bots saw for themselves.

use std::collections::BTreeSet;
use std::time::Duration;

use quayside_cluster::Event;

use super::faults::Troubles;
use super::waivers::failures;
use super::{Evidence, RECOVERY, overlap, share};
use crate::record::{Band, Means, Second};
use crate::report::{BotMeans, Census, DelayBand, Inputs, Players, Violations};
use crate::scenario::Harm;

pub fn players(evidence: &Evidence) -> Players {
    let record = &evidence.record;
    Players {
        wanted: evidence.scenario.players(),
        joined: BTreeSet::from_iter(
            record.lives.iter().map(|life| life.player).chain(record.spectators.iter().copied()),
        )
        .len(),
        refused: BTreeSet::from_iter(record.refused_joins.iter().map(|join| join.player)).len(),
        fed: record.fed_players.len(),
        connections: record.connections,
        handed_over: record.handed_over,
        sent_on: evidence.events.values().flatten().map(|recorded| sent_on(&recorded.event)).sum(),
    }
}

pub fn census(evidence: &Evidence) -> Option<Census> {
    let of_kind = |means: &Means| BotMeans {
        players: means.packets_sent.count(),
        packets_sent_per_s: means.packets_sent.mean(),
        packets_received_per_s: means.packets_received.mean(),
        ack_extra_ms: means.ack_extra_ms.mean(),
        provisional_age_ms: means.provisional_age_ms.mean(),
        final_age_ms: means.final_age_ms.mean(),
    };
    let census = &evidence.record.census;
    Some(Census { lean: of_kind(&census.lean), control: of_kind(&census.control) })
        .filter(|it| it.lean.players > 0)
}

fn sent_on(event: &Event) -> u64 {
    if let Event::SentOn { players } = *event { players.into() } else { 0 }
}

fn missed_seal(event: &Event) -> u64 {
    if let Event::Served { verdicts, .. } = event { verdicts.missed_seal.into() } else { 0 }
}

/// Over the whole run. The counts are of everyone, and the shares and bands of the connected.
pub fn inputs(evidence: &Evidence) -> Inputs {
    let (total, everyone) =
        (evidence.record.total(|_, _| true), evidence.record.total_with_fed(|_, _| true).all_inputs());
    let band = |(band, counts): (Band, crate::record::InputCounts)| DelayBand {
        from_ms: band.from_ms(),
        below_ms: band.below_ms(),
        sent: counts.sent,
        in_window: counts.in_window,
        in_window_accepted_share: share(counts.in_window_accepted, counts.in_window),
        delivered_in_window_accepted_share: share(
            counts.delivered_in_window_accepted,
            counts.delivered_in_window,
        ),
        stamped_ahead: counts.stamped_ahead,
        stamped_ahead_after_lag: counts.stamped_ahead_after_lag,
    };
    let all = total.all_inputs();
    Inputs {
        sent: everyone.sent,
        acknowledged: everyone.accepted,
        refused: everyone.refused,
        unanswered: everyone.unanswered,
        in_window_accepted_share: share(all.in_window_accepted, all.in_window),
        delivered_in_window_accepted_share: share(all.delivered_in_window_accepted, all.delivered_in_window),
        relayed_past_window: all.relayed_past_window,
        too_old_to_tell: everyone.too_old_to_tell,
        by_delay: Band::all().zip(total.inputs).map(band).collect(),
        refused_with_ms_to_spare: (&total.refused_with_ms_to_spare).into(),
        missed_seal: evidence.events.values().flatten().map(|recorded| missed_seal(&recorded.event)).sum(),
    }
}

pub fn verdict(evidence: &Evidence, troubles: &Troubles) -> Violations {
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
    violations
}

fn answers(evidence: &Evidence, troubles: &Troubles, violations: &mut Violations) {
    let end = evidence.manifest.end;
    if !troubles.was_down(&(end - Duration::from_micros(1)..end)) {
        let unanswered = evidence.record.total_with_fed(|_, _| true).all_inputs().unanswered;
        violations.note(3, unanswered, || {
            let example = evidence.record.inputs.iter().find(|sent| sent.answer.is_none());
            format!("{unanswered} inputs got no answer, such as {example:?}")
        });
    }
    let skews = failures(evidence).filter(|(strike, _)| {
        matches!(strike.fault.harm, Harm::Skew { .. })
            && strike.size() > Duration::from_millis(Second::CLOCK_SLACK_MS)
    });
    let skews = Vec::from_iter(skews.map(|(_, span)| span.start..span.end + RECOVERY));
    let late = evidence
        .record
        .total_with_fed(|from, to| !skews.iter().any(|skew| overlap(skew, &(from..to))))
        .accepted_late;
    violations.note(3, late, || format!("{late} inputs were accepted after their window had closed"));
}
