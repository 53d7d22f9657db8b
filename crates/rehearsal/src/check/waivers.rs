//! When a guard may be waived, as the end of `docs/promises.md` has it.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_wire::{FINAL_WITHIN, Time};

use super::faults::{Troubles, struck};
use super::{Evidence, RECOVERY, overlap};
use crate::manifest::Strike;
use crate::scenario::Harm;

/// A venue that is nine tenths busy has made up for lost time after this many times as long.
const MADE_UP_AFTER_TIMES: u32 = 10;

/// What a guard is about, which decides what may waive it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    AcceptingInputs,
    FinalState,
    ProvisionalState,
    Other,
    /// How true a picture or a cut is. That is no deadline, so no stop waives it. Otherwise it is as `Other`.
    Accuracy,
    /// The same, of provisional state.
    ProvisionalAccuracy,
}

/// What a fault took from the players' way to the show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// The gates of one machine, and nothing else. Their partners have to cover for them.
    OneGate,
    /// The same, with other parts of that machine. Those answer for a tick that the directors announced late, and for
    /// nothing else that a partner should have covered.
    OneGateAndMore,
    /// No gate, or the gates of several machines at once.
    Elsewhere,
}

/// Times, in order and apart.
#[derive(Clone, Debug, Default)]
pub struct Spans(Vec<Range<Time>>);

impl FromIterator<Range<Time>> for Spans {
    fn from_iter<I: IntoIterator<Item = Range<Time>>>(spans: I) -> Spans {
        let mut spans = Vec::from_iter(spans.into_iter().filter(|span| !span.is_empty()));
        spans.sort_by_key(|span| span.start);
        spans.dedup_by(|later, kept| {
            let touches = later.start <= kept.end;
            kept.end = if touches { kept.end.max(later.end) } else { kept.end };
            touches
        });
        Spans(spans)
    }
}

impl Spans {
    /// Whether all of `span` is inside.
    pub fn cover(&self, span: &Range<Time>) -> bool {
        self.0.iter().any(|ours| ours.start <= span.start && span.end <= ours.end)
    }

    pub fn touch(&self, span: &Range<Time>) -> bool {
        self.0.iter().any(|ours| overlap(ours, span))
    }

    pub fn within(&self, span: &Range<Time>) -> impl Iterator<Item = Range<Time>> {
        let parts = self.0.iter().map(|ours| ours.start.max(span.start)..ours.end.min(span.end));
        parts.filter(|part| !part.is_empty())
    }
}

/// The faults that struck, and may excuse something.
pub fn failures(evidence: &Evidence) -> impl Iterator<Item = (&Strike, Range<Time>)> {
    struck(evidence).filter(|(strike, _)| may_excuse(strike))
}

/// A drain is asked for, and weather is what a show is played in. Both have to cost nothing.
pub fn may_excuse(strike: &Strike) -> bool {
    strike.fault.harm != Harm::Drain && !strike.fault.is_weather
}

/// For how long after its onset a fault can be the cause of anything, if that is less than the `most` that is allowed.
pub fn felt_for(strike: &Strike, most: Duration) -> Duration {
    strike.size().saturating_mul(MADE_UP_AFTER_TIMES).min(most)
}

/// From a fault's onset, for as long as it excuses anything.
pub fn recovery(strike: &Strike, onset: Time) -> Range<Time> {
    onset..onset + felt_for(strike, RECOVERY)
}

pub fn reach(evidence: &Evidence, strike: &Strike, onset: Time) -> Reach {
    let is_gate = |part: &&Address| matches!(part, Address::Gate(_));
    let together = failures(evidence).filter(|(_, other)| overlap(other, &recovery(strike, onset)));
    let gates = together.flat_map(|(other, _)| other.harmed()).chain(&strike.victims).filter(is_gate);
    let machines = BTreeSet::from_iter(gates.map(|gate| evidence.parts.get(gate)));
    match strike.victims.iter().filter(is_gate).count() {
        gates if gates == 0 || machines.len() > 1 => Reach::Elsewhere,
        gates if gates == strike.victims.len() => Reach::OneGate,
        _ => Reach::OneGateAndMore,
    }
}

pub fn waived(evidence: &Evidence, troubles: &Troubles, subject: Subject) -> Spans {
    // What was in flight when a fault struck suffers from it too.
    let in_flight = |span: Range<Time>| span.start - FINAL_WITHIN..span.end;
    let mut spans = Vec::from_iter(troubles.majority_lost().map(in_flight));
    let held_up = Spans::from_iter(troubles.announced_late());
    for (strike, Range { start, .. }) in failures(evidence) {
        let recovery = in_flight(recovery(strike, start));
        match (subject, reach(evidence, strike, start)) {
            (Subject::FinalState, Reach::OneGateAndMore) => spans.extend(held_up.within(&recovery)),
            (Subject::AcceptingInputs | Subject::FinalState, Reach::OneGate | Reach::OneGateAndMore) => {}
            _ => spans.push(recovery),
        }
    }
    if !matches!(subject, Subject::Accuracy | Subject::ProvisionalAccuracy) {
        spans.extend(troubles.stops());
    }
    if matches!(subject, Subject::ProvisionalState | Subject::ProvisionalAccuracy) {
        let always = evidence.scenario.overloads.then_some(Time::default()..Time::NEVER);
        // A wrong clock makes no work.
        let loads = failures(evidence).filter(|(strike, _)| !matches!(strike.fault.harm, Harm::Skew { .. }));
        let provoked = Spans::from_iter(loads.map(|(_, span)| span).chain(always));
        spans.extend(troubles.overloads.iter().flat_map(|overload| provoked.within(overload)));
    }
    spans.into_iter().collect()
}
