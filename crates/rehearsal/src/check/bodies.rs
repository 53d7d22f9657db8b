//! P6, from the players' side: each has the body that they asked for, one at a time, and it moves by their will.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_wire::{INPUT_WINDOW, PlayerId, TICK, Time};
use quayside_world::{BodyId, Tick};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Evidence;
use super::faults::{Troubles, struck};
use super::waivers::{Spans, Subject, failures, felt_for, waived};
use super::walk::{Frame, Walk};
use crate::manifest::Strike;
use crate::record::{Conversation, Delivery, Life, Silence};
use crate::report::Violations;

/// After a player's last packet.
const INTENT_ENDS_WITHIN: Duration = Duration::from_secs(2);
/// How far back the first input after a silence may be stamped, and how far ahead of its tick a lapse is logged.
const IN_FLIGHT: Duration = INPUT_WINDOW.saturating_add(TICK);
/// From a gate's hearing of a join, or a leave, to its tick.
const DOOR_TAKES: Duration = Duration::from_secs(2);

/// Follows the replay for intents that outlast their players, and for those that the venue ended.
pub struct IntentWatch {
    /// From when each silent player's intent has to have ended, for as long as no input can have followed. The latest is first.
    deadlines: Vec<(Range<Time>, BodyId)>,
    /// Those that have passed, and whose intents have yet to end, with their places in `outlasted`.
    overdue: Vec<(Time, usize)>,
    /// From each deadline that was missed, until the intent ended.
    outlasted: Vec<(Range<Time>, BodyId)>,
    ended: Vec<(Time, BodyId)>,
}

impl IntentWatch {
    pub fn new(evidence: &Evidence) -> IntentWatch {
        let deadlines = evidence.record.lives.iter().flat_map(|life| {
            let silences = life.silences.iter().map(Silence::surely);
            silences.map(|it| (it.start + INTENT_ENDS_WITHIN..it.end - IN_FLIGHT, life.body))
        });
        let is_due =
            |(span, _): &(Range<Time>, _)| !span.is_empty() && evidence.script().contains(&span.start);
        let mut deadlines = Vec::from_iter(deadlines.filter(is_due));
        deadlines.sort_unstable_by_key(|(span, body)| Reverse((span.start, *body)));
        IntentWatch { deadlines, overdue: Vec::new(), outlasted: Vec::new(), ended: Vec::new() }
    }

    pub fn observe(&mut self, frame: &Frame) {
        let tries_to_move = |body| frame.after.body(body).is_some_and(|body| body.intent().pace > 0);
        let ends = frame.starts + TICK;
        self.overdue.retain(|&(until, nth)| {
            let (span, body) = &mut self.outlasted[nth];
            let goes_on = ends <= until && tries_to_move(*body);
            span.end = if goes_on { ends } else { span.end };
            goes_on
        });
        while let Some((span, body)) = self.deadlines.pop_if(|(span, _)| span.start < ends) {
            if tries_to_move(body) {
                self.overdue.push((span.end, self.outlasted.len()));
                self.outlasted.push((span.start..ends, body));
            }
        }
        // No player's input has the number 0.
        let lapses = frame.entry.inputs.iter().filter(|input| input.number.0 == 0);
        self.ended.extend(lapses.map(|input| (frame.starts, input.body)));
    }
}

pub fn verdict(evidence: &Evidence, walk: &Walk, troubles: &Troubles) -> Violations {
    let mut violations = Violations::default();
    stays(evidence, walk, &mut violations);
    one_at_a_time(evidence, walk, &mut violations);
    // Without the bots' record, every body would look like one that nobody asked for.
    if !evidence.record.parts.is_empty() {
        unasked(evidence, walk, &mut violations);
    }
    intents(evidence, walk, troubles, &mut violations);
    violations
}

/// Each player's body joined when they were told that it did, and stayed until they left.
fn stays(evidence: &Evidence, walk: &Walk, violations: &mut Violations) {
    let (mut holders, bans) = (BTreeMap::new(), evidence.scenario.bans());
    let is_banned =
        |player, at: Time| bans.get(&player).is_some_and(|&due| evidence.manifest.start + due < at);
    for life in &evidence.record.lives {
        let Life { player, body, since, .. } = *life;
        let shared = holders.insert(body, player).filter(|&other| other != player);
        violations.note(11, shared.is_some().into(), || {
            format!("body {body} was given to {player:?} and to {shared:?}")
        });
        let wrong = match walk.ownership.stays.get(&body) {
            None => Some("is not in the log".to_owned()),
            Some(&(joined, _)) if joined != since => Some(format!("joined in tick {joined}, not {since}")),
            Some((_, None)) if life.left.is_some() => Some("left, and is still there".to_owned()),
            Some(&(_, Some(left))) if is_banned(player, walk.calendar.start_of(left) + IN_FLIGHT) => None,
            Some(&(_, Some(left))) if !may_go(life, walk.calendar.start_of(left)) => {
                Some(format!("was taken out in tick {left}, unasked"))
            }
            Some(_) => None,
        };
        wrong
            .into_iter()
            .for_each(|wrong| violations.note(6, 1, || format!("body {body} of {player:?} {wrong}")));
    }
}

/// A body may go if its player has asked, is hostile, or has by then been without a line for long.
fn may_go(life: &Life, at: Time) -> bool {
    let was_gone = |silence: &Silence| {
        silence.by_own_line && silence.from + Silence::BODY_KEPT_FOR <= at && at < silence.until + DOOR_TAKES
    };
    life.asked_to_leave.is_some_and(|asked| asked < at + IN_FLIGHT)
        || !life.is_honest()
        || life.silences.iter().any(was_gone)
}

fn one_at_a_time(evidence: &Evidence, walk: &Walk, violations: &mut Violations) {
    let mut players = BTreeMap::<PlayerId, Vec<((Tick, Option<Tick>), BodyId)>>::new();
    for life in &evidence.record.lives {
        players
            .entry(life.player)
            .or_default()
            .extend(walk.ownership.stays.get(&life.body).map(|&it| (it, life.body)));
    }
    for (player, mut bodies) in players {
        bodies.sort();
        bodies.dedup();
        for (&((_, left), old), &((joined, _), new)) in bodies.iter().zip(bodies.iter().skip(1)) {
            violations.note(6, left.is_none_or(|left| left > joined).into(), || {
                format!("{player:?} had body {old} and body {new} in tick {joined}")
            });
        }
    }
}

/// A body of which no player heard must be that of one who asked, and stopped listening before the answer.
fn unasked(evidence: &Evidence, walk: &Walk, violations: &mut Violations) {
    let known = FxHashSet::from_iter(evidence.record.lives.iter().map(|life| life.body));
    let strays = walk.ownership.stays.iter().filter(|(body, _)| !known.contains(body));
    let mut strays = Vec::from_iter(strays.map(|(&body, &(joined, _))| (joined, body)));
    strays.sort();
    let mut abandoned = Vec::from_iter(&evidence.record.abandoned_joins);
    abandoned.sort_by_key(|join| join.end);
    for (joined, body) in strays {
        let at = walk.calendar.start_of(joined);
        match abandoned.iter().position(|join| join.start < at + IN_FLIGHT && at < join.end + DOOR_TAKES) {
            Some(nth) => drop(abandoned.remove(nth)),
            None => violations.note(6, 1, || {
                format!(
                    "body {body} joined in tick {joined} ({:.1} s), and nobody had asked for it",
                    evidence.seconds(at)
                )
            }),
        }
    }
}

/// From the start of each tick that some gate was as long as a silence in sending, until it did.
fn long_sendings<'a>(
    evidence: &'a Evidence,
    walk: &Walk,
) -> impl Iterator<Item = (Range<Time>, &'a Delivery)> {
    let deliveries = evidence.record.deliveries.iter();
    let sendings = deliveries.filter_map(|(&tick, it)| Some((walk.calendar.due(tick)..it.last?.0, it)));
    sendings.filter(|(span, _)| span.end.since(span.start) >= Silence::LEAST)
}

/// Those of the script, which have broken P4 already.
fn gate_stalls<'a>(evidence: &'a Evidence, walk: &Walk) -> impl Iterator<Item = (Range<Time>, &'a Delivery)> {
    long_sendings(evidence, walk).filter(|(span, _)| span.start < evidence.script().end)
}

/// Whether it can have kept a gate from hearing a player for as long as a silence.
fn may_deafen(strike: &Strike) -> bool {
    !strike.fault.is_weather && felt_for(strike, Silence::LEAST) == Silence::LEAST
}

/// When each gate, by its place, may not have heard a packet: it was out of action, or a busy computer held it up for as
/// long as a silence.
fn deafness(evidence: &Evidence, walk: &Walk) -> Vec<Spans> {
    let of_gate = |(gate, place): (&Address, u16)| {
        let faults =
            struck(evidence).filter(|(it, _)| it.harms(*gate) && may_deafen(it)).map(|(_, span)| span);
        let stalls = gate_stalls(evidence, walk).filter(|(span, it)| {
            it.last.is_some_and(|(_, last)| last == place)
                || it.gates.get(&place).is_none_or(|first| first.since(span.start) >= Silence::LEAST)
        });
        faults.chain(stalls.map(|(span, _)| span)).collect()
    };
    evidence.parts.keys().filter(|part| matches!(part, Address::Gate(_))).zip(0..).map(of_gate).collect()
}

/// When any gate had failed, or was held up.
fn gate_troubles(evidence: &Evidence, walk: &Walk) -> Spans {
    let faults = failures(evidence)
        .filter(|(it, _)| may_deafen(it) && it.harmed().any(|part| matches!(part, Address::Gate(_))));
    faults.map(|(_, span)| span).chain(gate_stalls(evidence, walk).map(|(span, _)| span)).collect()
}

fn before(at: Time) -> Range<Time> {
    at - INTENT_ENDS_WITHIN - IN_FLIGHT..at
}

fn ended_while_heard(evidence: &Evidence, walk: &Walk, troubles: &Troubles) -> Vec<(Time, BodyId)> {
    let down = Spans::from_iter(troubles.majority_lost().chain(troubles.stops()));
    let (gate_troubles, deafness) = (gate_troubles(evidence, walk), deafness(evidence, walk));
    let lives = FxHashMap::from_iter(evidence.record.lives.iter().map(|life| (life.body, life)));
    let was_heard = |&(at, body): &(Time, BodyId)| {
        let before = before(at);
        let was_silent = |silence: &Silence| {
            silence.from + Silence::LEAST <= at + IN_FLIGHT && at < silence.until + IN_FLIGHT
        };
        let was_listened_to = |Conversation { gate, span }: &Conversation| {
            span.start <= before.start
                && at <= span.end
                && deafness.get(usize::from(*gate)).is_some_and(|deaf| !deaf.touch(&before))
        };
        !down.touch(&before)
            && lives.get(&body).is_some_and(|life| {
                life.is_honest()
                    && !life.silences.iter().any(was_silent)
                    && (!gate_troubles.touch(&before) || life.conversations.iter().any(was_listened_to))
            })
    };
    walk.intents.ended.iter().copied().filter(was_heard).collect()
}

/// When an intent outlasted its 2 s, or was ended while its player was heard, however slow the venue was then.
pub fn mistimed_intents(evidence: &Evidence, walk: &Walk, troubles: &Troubles) -> Vec<Time> {
    let ended = ended_while_heard(evidence, walk, troubles);
    let outlasted = walk.intents.outlasted.iter().map(|(span, _)| span.start);
    outlasted.chain(ended.iter().map(|&(at, _)| at)).collect()
}

/// Where the venue was slow or recovering, that is a missed deadline and no wrong answer. A guard counts those.
fn intents(evidence: &Evidence, walk: &Walk, troubles: &Troubles, violations: &mut Violations) {
    let slow = Spans::from_iter(troubles.slow_spells());
    let recovering = waived(evidence, troubles, Subject::AcceptingInputs);
    for &(Range { start: at, end }, body) in &walk.intents.outlasted {
        violations.note(6, (!recovering.touch(&before(at)) && !slow.touch(&before(at))).into(), || {
            format!(
                "body {body} still tried to move at {:.1} s, 2 s after its player's last packet, and for {} ms more",
                evidence.seconds(at),
                end.since(at).as_millis(),
            )
        });
    }
    let gate_troubles = gate_troubles(evidence, walk);
    let stalls = long_sendings(evidence, walk).map(|(span, _)| span);
    let stalls = Spans::from_iter(stalls.chain(super::fed::stalls(evidence)));
    for (at, body) in ended_while_heard(evidence, walk, troubles) {
        // Nothing else tells of a gate that stood still for a whole silence after the script, or of a feeder that did.
        let promise = if stalls.touch(&before(at)) { 4 } else { 6 };
        let is_untold = !slow.touch(&before(at)) && !gate_troubles.touch(&before(at));
        violations.note(promise, is_untold.into(), || {
            let at = evidence.seconds(at);
            format!("the intent of body {body} was ended at {at:.1} s, while its player was heard")
        });
    }
}
