//! P4 and P7: which late ticks a fault excuses, and how long each recovery took.

use std::ops::Range;
use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::{Address, Event};
use quayside_wire::{FINAL_WITHIN, Time};

use super::declared::{closures, strains};
use super::finality::Passage;
use super::waivers::{Reach, failures, felt_for, may_excuse, reach, recovery};
use super::walk::Calendar;
use super::{Evidence, RECOVERY, millis, overlap};
use crate::manifest::Strike;
use crate::report::{Fault, Restart, Stage, Ticks, Violations};
use crate::scenario::Harm;

/// After a lost majority the 2 s are only an aim. But a venue that stays behind has not recovered at all.
const LONGEST_CATCHING_UP: Duration = Duration::from_secs(10);

/// A tick that the directors announce later than this was held up before it came to any gate.
const ANNOUNCED_AS_USUAL: Duration = Duration::from_millis(350);

/// The times in which less is promised.
pub struct Troubles<'a> {
    evidence: &'a Evidence,
    passages: &'a [Passage],
    /// From the onset of each failure, for as long as it excuses anything.
    recoveries: Vec<(Range<Time>, Reach)>,
    outages: Vec<Outage>,
    /// When the log said that the venue was overloaded, and so let nobody in.
    pub closures: Vec<Range<Time>>,
    /// The same, and when any gate said so of itself.
    pub overloads: Vec<Range<Time>>,
}

/// A loss of the majority.
struct Outage {
    span: Range<Time>,
    /// When the recovery that runs from its return is over, and when any catching up has to be.
    recovered: Time,
    caught_up_by: Time,
}

impl Outage {
    fn new(evidence: &Evidence, span: Range<Time>) -> Outage {
        let causes = failures(evidence).filter(|(it, lasts)| overlap(lasts, &span) && is_stoppage(it));
        let largest = causes.map(|(strike, _)| strike).max_by_key(|strike| strike.size());
        let after = |most| span.end + largest.map_or(Duration::ZERO, |strike| felt_for(strike, most));
        Outage { recovered: after(RECOVERY), caught_up_by: after(LONGEST_CATCHING_UP), span }
    }

    fn with_recovery(&self) -> Range<Time> {
        self.span.start..self.recovered
    }
}

#[derive(PartialEq)]
enum Excuse {
    Recovery,
    Stop,
    /// The catching up after a lost majority, beyond the 2 s that are aimed at.
    PastAim,
}

impl<'a> Troubles<'a> {
    pub fn new(evidence: &'a Evidence, passages: &'a [Passage]) -> Troubles<'a> {
        let edges = stoppages(evidence).flat_map(|(_, span)| [span.start, span.end]);
        let outages = spans(edges.map(|at| (at, lacks_majority(evidence, at))));
        let outages = outages.into_iter().map(|span| Outage::new(evidence, span)).collect();
        let closures = closures(evidence);
        let all = Vec::from_iter(closures.iter().cloned().chain(strains(evidence)));
        let edges = all.iter().flat_map(|span| [span.start, span.end]);
        let overloads = spans(edges.map(|at| (at, all.iter().any(|span| span.contains(&at)))));
        let recoveries = failures(evidence)
            .map(|(strike, span)| (recovery(strike, span.start), reach(evidence, strike, span.start)));
        Troubles { evidence, passages, recoveries: recoveries.collect(), outages, closures, overloads }
    }

    /// From each loss of a majority to the end of the recovery that runs from its return.
    pub fn majority_lost(&self) -> impl Iterator<Item = Range<Time>> {
        self.outages.iter().map(|outage| outage.span.start..self.caught_up(outage).max(outage.recovered))
    }

    /// Those that the operator asked for. Nothing is waived before or after one.
    pub fn stops(&self) -> impl Iterator<Item = Range<Time>> {
        self.evidence.manifest.stops.iter().map(|stop| stop.span.clone())
    }

    /// When the venue was there again for a player who lost their connection in `span`.
    pub fn open_from(&self, span: &Range<Time>) -> Time {
        let downs =
            self.outages.iter().map(|outage| outage.span.start..self.caught_up(outage)).chain(self.stops());
        downs.filter(|down| overlap(down, span)).map(|down| down.end).fold(span.start, Time::max)
    }

    /// From the start of each tick that was slow to become final, until it did.
    pub fn slow_spells(&self) -> impl Iterator<Item = Range<Time>> {
        self.passages.iter().filter(|it| it.ends > it.deadline()).map(|it| it.due..it.ends)
    }

    /// From the start of each tick that was held up before it came to any gate, until every player can have had it.
    pub fn announced_late(&self) -> impl Iterator<Item = Range<Time>> {
        self.passages.iter().filter(|it| was_announced_late(it)).map(|it| it.due..it.ends + FINAL_WITHIN)
    }

    pub fn is_excused(&self, passage: &Passage) -> bool {
        self.excuse(passage).is_some()
    }

    pub fn was_down(&self, span: &Range<Time>) -> bool {
        self.outages.iter().any(|outage| overlap(span, &outage.with_recovery()))
    }

    pub fn ticks(&self, violations: &mut Violations) -> Ticks {
        let late = Vec::from_iter(self.passages.iter().filter(|passage| passage.is_late()));
        let outside = Vec::from_iter(late.iter().filter(|passage| self.excuse(passage).is_none()));
        for run in outside.chunk_by(|a, b| a.tick.next() == b.tick) {
            let (first, worst) = (run[0], run.iter().map(|passage| passage.lag_ms()).fold(0.0, f64::max));
            let (at_s, never) =
                (self.evidence.seconds(first.due), run.iter().filter(|it| !it.is_final()).count());
            let never = if never > 0 { format!(", and {never} never final") } else { String::new() };
            let sent = run.iter().filter_map(|passage| passage.sent_ms()).reduce(f64::max);
            let sent = sent.map_or(String::new(), |ms| format!("; sent to players within {ms:.1} ms"));
            let skipped = match run.iter().map(|passage| passage.skipped).max() {
                Some(players @ 1..) => format!("; up to {players} players were never sent one"),
                _ => String::new(),
            };
            violations.note(4, run.len() as u64, || {
                format!(
                    "{} late from tick {} ({at_s:.1} s), at worst {worst:.1} ms{never}{sent}{skipped}",
                    run.len(),
                    first.tick
                )
            });
        }
        violations
            .note(4, self.passages.is_empty().into(), || "no tick was scheduled in the whole run".into());
        Ticks {
            total: self.passages.len(),
            late: late.len(),
            late_outside_faults: outside.len(),
            late_excused: late.len() - outside.len(),
            late_by_receive_stamp: late.iter().filter(|passage| passage.is_late_by_receive_stamp()).count(),
            late_at_a_player: late.iter().filter(|passage| passage.is_late_at_a_player()).count(),
            late_at_last_gate: self.passages.iter().filter(|it| it.last_gate > it.deadline()).count(),
            late_past_aim: late
                .iter()
                .filter(|passage| self.excuse(passage) == Some(Excuse::PastAim))
                .count(),
        }
    }

    pub fn faults(&self, violations: &mut Violations) -> Vec<Fault> {
        let mut describe = |strike: &Strike| {
            let at_s = strike.struck.map_or(strike.due.as_secs_f64(), |at| self.evidence.seconds(at));
            let (harm, target) = (strike.fault.harm.name(), strike.fault.target.name());
            let is_weather = strike.fault.is_weather;
            let mut outages = self.outages.iter().map(|outage| &outage.span);
            let outage =
                strike.struck.filter(|_| !is_weather).and_then(|at| outages.find(|it| it.contains(&at)));
            let from = outage.map(|outage| outage.end).or(strike.struck).filter(|&from| from < Time::NEVER);
            let late = self.late_after(strike);
            let recovered = late.iter().map(|passage| passage.settled()).max();
            let recovery_ms = from.map(|from| recovered.map_or(0.0, |at| millis(from, at).max(0.0)));
            // P10: once the majority is back, the venue must go on, however long it takes.
            let promise = if outage.is_some() { 10 } else { 7 };
            let is_breach = |passage: &&Passage| {
                self.excuse(passage).is_none() && (outage.is_none() || !passage.is_final())
            };
            // Weather has no 2 s to keep to. Each late tick breaks P4.
            violations.note(promise, (!is_weather && late.iter().any(is_breach)).into(), || {
                format!(
                    "after the {harm} of {target} at {at_s:.1} s, ticks were late for {:.0} ms",
                    recovery_ms.unwrap_or(f64::NAN)
                )
            });
            let undone_s = strike.undone.map(|at| self.evidence.seconds(at));
            let victims = strike.victims.iter().map(Address::to_string).collect();
            let (majority_lost, after_plan_ms) = (outage.is_some(), after_plan_ms(self.evidence, strike));
            Fault {
                at_s,
                harm,
                target,
                weather: is_weather,
                recovery_ms,
                undone_s,
                victims,
                majority_lost,
                after_plan_ms,
            }
        };
        self.evidence.manifest.strikes.iter().map(&mut describe).collect()
    }

    /// The schedule may restart only after a majority was lost, or in a stop.
    pub fn restarts(&self, calendar: &Calendar, violations: &mut Violations) -> Vec<Restart> {
        let mut restarts = Vec::new();
        for &(tick, _) in calendar.schedules.iter().skip(1) {
            let skipped = calendar.due(tick)..calendar.start_of(tick);
            if overlap(&skipped, &self.evidence.script()) {
                let (at_s, skipped_ms) =
                    (self.evidence.seconds(skipped.end), millis(skipped.start, skipped.end));
                let is_in_a_stop = self.stops().any(|stop| stop.contains(&skipped.end));
                violations.note(4, (!self.was_down(&skipped) && !is_in_a_stop).into(), || {
                    format!(
                        "the schedule restarted at tick {tick} ({at_s:.1} s), though no majority was lost"
                    )
                });
                restarts.push(Restart { tick, at_s, skipped_ms });
            }
        }
        restarts
    }

    /// A tick is inside a recovery if it was not yet late when the fault struck, and is final in time.
    fn excuse(&self, passage: &Passage) -> Option<Excuse> {
        let inside = |from: Time, until: Time| passage.deadline() >= from && passage.settled() <= until;
        let recoveries = self.recoveries.iter().filter(|(_, reach)| match reach {
            Reach::OneGate => false,
            Reach::OneGateAndMore => was_announced_late(passage),
            Reach::Elsewhere => true,
        });
        let mut recoveries =
            recoveries.map(|(span, _)| span.clone()).chain(self.outages.iter().map(Outage::with_recovery));
        if recoveries
            .any(|span| inside(span.start, span.end) && (passage.is_final() || span.end == Time::NEVER))
        {
            return Some(Excuse::Recovery);
        }
        if passage.is_final() && self.stops().any(|stop| inside(stop.start, stop.end)) {
            return Some(Excuse::Stop);
        }
        let catching_up = self.outages.iter().any(|outage| inside(outage.span.start, self.caught_up(outage)));
        (catching_up && passage.is_final()).then_some(Excuse::PastAim)
    }

    /// The late ticks that are put down to a fault: those while it lasted and in the 2 s after, unless
    /// another fault has struck since, and any that follow on from them without a break.
    fn late_after(&self, strike: &Strike) -> Vec<&'a Passage> {
        let Some(onset) = strike.harmed().next().and(strike.struck) else { return Vec::new() };
        let faults = struck(self.evidence).filter(|(it, _)| !it.fault.is_weather);
        let next = faults.map(|(_, span)| span.start).filter(|&at| at > onset).min();
        let until =
            (strike.undone.unwrap_or(onset) + felt_for(strike, RECOVERY)).min(next.unwrap_or(Time::NEVER));
        self.late_from(onset..until)
    }

    fn late_from(&self, deadlines: Range<Time>) -> Vec<&'a Passage> {
        let from = &self.passages[self.passages.partition_point(|it| it.deadline() < deadlines.start)..];
        let (within, after) = from.split_at(from.partition_point(|it| it.deadline() < deadlines.end));
        let goes_on = within.last().is_some_and(Passage::is_late);
        within
            .iter()
            .filter(|it| it.is_late())
            .chain(after.iter().take_while(|it| goes_on && it.is_late()))
            .collect()
    }

    fn caught_up(&self, outage: &Outage) -> Time {
        let late = self.late_from(outage.with_recovery());
        late.iter().map(|passage| passage.settled()).fold(outage.span.end, Time::max).min(outage.caught_up_by)
    }
}

fn was_announced_late(passage: &Passage) -> bool {
    passage.stages[Stage::Announced as usize].is_none_or(|(at, _)| at > passage.due + ANNOUNCED_AS_USUAL)
}

/// The faults that struck and found something to break, and for how long they lasted.
pub fn struck(evidence: &Evidence) -> impl Iterator<Item = (&Strike, Range<Time>)> {
    let strikes = evidence.manifest.strikes.iter().filter(|strike| strike.harmed().next().is_some());
    strikes.filter_map(|strike| Some((strike, strike.struck?..strike.undone.unwrap_or(Time::NEVER))))
}

fn after_plan_ms(evidence: &Evidence, strike: &Strike) -> Option<f64> {
    let struck = strike.struck.filter(|_| strike.fault.in_handoff)?;
    let involves_a_victim = |event: &Event| {
        let Event::Proposed { involves } = event else { return false };
        involves.iter().any(|&node| strike.victims.contains(&Address::Sim(node)))
    };
    let plans = evidence.events.values().flatten().filter(|recorded| involves_a_victim(&recorded.event));
    plans.map(|recorded| recorded.at).filter(|&at| at <= struck).max().map(|at| millis(at, struck))
}

/// Whether it can keep a part from its work. Wrong wall clocks stop nothing, however many they are.
fn is_stoppage(strike: &Strike) -> bool {
    let Strike { fault, .. } = strike;
    !fault.is_weather
        && (fault.harm.ends_the_process()
            || matches!(fault.harm, Harm::Pause | Harm::Cut { .. } | Harm::Full))
}

fn stoppages(evidence: &Evidence) -> impl Iterator<Item = (&Strike, Range<Time>)> {
    struck(evidence).filter(|(strike, _)| is_stoppage(strike))
}

/// Whether no system could have gone on: a Raft group lacked a majority, or there was no sim node or no gate
/// left at all. A part that is drained is missed too, but drains alone are no loss.
fn lacks_majority(evidence: &Evidence, at: Time) -> bool {
    let lasting = Vec::from_iter(stoppages(evidence).filter(|(_, span)| span.contains(&at)).map(|it| it.0));
    let stops = |strike: &Strike, part: &Address| {
        strike.victims.contains(part) && (strike.fault.harm != Harm::Full || matches!(part, Address::Log(..)))
    };
    let has_fewer_than = |needed: usize, team: Vec<Address>| {
        let up = team.iter().filter(|part| !lasting.iter().any(|strike| stops(strike, part)));
        up.count() < needed
            && lasting.iter().any(|strike| may_excuse(strike) && team.iter().any(|part| stops(strike, part)))
    };
    let layout = evidence.layout;
    let mut groups = layout.shards().map(Group::Shard).chain([Group::Control]);
    let all = |kind: fn(&Address) -> bool| evidence.parts.keys().copied().filter(kind).collect();
    groups.any(|group| {
        has_fewer_than(usize::from(layout.replicas / 2) + 1, layout.replicas_of(group).collect())
    }) || has_fewer_than(1, all(|part| matches!(part, Address::Sim(_))))
        || has_fewer_than(1, all(|part| matches!(part, Address::Gate(_))))
}

/// The spans in which something held, from what was seen of it at some moments.
pub fn spans(seen: impl Iterator<Item = (Time, bool)>) -> Vec<Range<Time>> {
    let mut seen = Vec::from_iter(seen);
    seen.sort();
    seen.dedup_by_key(|&mut (_, holds)| holds);
    let span = |at: usize| seen[at].0..seen.get(at + 1).map_or(Time::NEVER, |&(end, _)| end);
    (0..seen.len()).filter(|&at| seen[at].1).map(span).collect()
}
