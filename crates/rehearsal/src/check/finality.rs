//! When each tick became final, and what it waited for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::event::Hindrance;
use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::{Address, Event};
use quayside_wire::{FINAL_WITHIN, Time};
use quayside_world::Tick;
use rustc_hash::FxHashMap;

use super::walk::Walk;
use super::{Evidence, RECOVERY, millis};
use crate::record::{Delivery, Record, SENT_WITHIN, Second};
use crate::report::{Hindered, SlowTick, Spread, Stage, Violations};

/// When something happened, and where.
type Sighting = (Time, Address);

/// One tick of the script.
#[derive(Clone, Debug)]
pub struct Passage {
    pub tick: Tick,
    pub due: Time,
    /// When each [`Stage`] was over, and who ended it.
    pub stages: [Option<Sighting>; 4],
    /// When every gate that was the first to send it to some player had heard of it. If it never became final,
    /// when the record ends.
    pub ends: Time,
    /// The same for every gate that was not under a fault, whether or not any player needed it.
    pub last_gate: Time,
    /// When the last honest, connected player was sent it, and by which gate.
    pub sent: Option<Sighting>,
    /// When the kernel had received it for all of them.
    pub arrived: Option<Time>,
    /// How many such players never were.
    pub skipped: u32,
}

impl Passage {
    pub fn deadline(&self) -> Time {
        self.due + FINAL_WITHIN
    }

    pub fn is_final(&self) -> bool {
        self.stages[Stage::Heard as usize].is_some()
    }

    pub fn is_late(&self) -> bool {
        self.is_late_at_a_gate() || self.is_late_at_a_player()
    }

    pub fn is_late_by_receive_stamp(&self) -> bool {
        self.is_late_at_a_gate() || self.misses_a_player(self.arrived)
    }

    fn is_late_at_a_gate(&self) -> bool {
        self.ends > self.deadline() || !self.is_final()
    }

    pub fn is_late_at_a_player(&self) -> bool {
        self.misses_a_player(self.sent.map(|(at, _)| at))
    }

    fn misses_a_player(&self, last_reached: Option<Time>) -> bool {
        self.skipped > 0 || last_reached.is_some_and(|at| at > self.due + SENT_WITHIN)
    }

    /// When its lateness was over, for counting recoveries.
    pub fn settled(&self) -> Time {
        let sent = self.sent.map_or(self.ends, |(at, _)| at).max(self.due + SENT_WITHIN);
        if self.is_late_at_a_player() { self.ends.max(sent) } else { self.ends }
    }

    pub fn sent_ms(&self) -> Option<f64> {
        self.sent.map(|(at, _)| millis(self.due, at))
    }

    /// The gate that it was late at, if it was.
    pub fn late_gate(&self) -> Option<Address> {
        let heard = self.stages[Stage::Heard as usize].filter(|_| self.is_late_at_a_gate());
        heard.or(self.sent.filter(|_| self.is_late_at_a_player())).map(|(_, gate)| gate)
    }

    pub fn lag_ms(&self) -> f64 {
        millis(self.due, self.ends)
    }

    pub fn stages_ms(&self) -> [Option<f64>; 4] {
        self.stages.map(|stage| stage.map(|(at, _)| millis(self.due, at)))
    }
}

/// Ticks that were reached in order: word of one is also word of all before it.
#[derive(Default)]
struct Progress(Vec<(Tick, Sighting)>);

impl Progress {
    fn settle(&mut self) {
        self.0.sort_unstable();
        for at in (1..self.0.len()).rev() {
            self.0[at - 1].1 = self.0[at - 1].1.min(self.0[at].1);
        }
    }

    fn reached(&self, tick: Tick) -> Option<Sighting> {
        self.0.get(self.0.partition_point(|&(other, _)| other < tick)).map(|&(_, sighting)| sighting)
    }
}

#[derive(Default)]
struct Stages {
    sealed: BTreeMap<Group, Progress>,
    stepped: FxHashMap<(Tick, LotId), Sighting>,
    announced: Progress,
    heard: BTreeMap<Address, Progress>,
}

/// As they were for the players in `record`.
pub fn passages(evidence: &Evidence, record: &Record, walk: &Walk) -> Vec<Passage> {
    let stages = Stages::of(evidence);
    let record_ends = evidence.all_events().map(|(_, at, _)| at).fold(evidence.manifest.end, Time::max);
    let (gates, undelivered) = (Vec::from_iter(stages.heard.keys().copied()), Delivery::default());
    let passage = |tick: Tick| {
        let due = walk.calendar.due(tick);
        // A lane reports a tick only once it has the events of a later one.
        let needed = |group| if group == Group::Control { tick + HORIZON } else { tick };
        let is_there = |seals: &Progress| {
            let generation = |tick| walk.calendar.generation_of(tick);
            let first = seals.0.partition_point(|&(other, _)| generation(other) < generation(tick));
            seals.0.get(first).is_some_and(|&(other, _)| generation(other) == generation(tick))
        };
        let groups = stages.sealed.iter().filter(|(_, seals)| is_there(seals));
        let sealed = last_of(groups.map(|(&group, seals)| seals.reached(needed(group))));
        let stepped =
            last_of(walk.ownership.peopled(tick).map(|lot| stages.stepped.get(&(tick, lot)).copied()));
        let last_gate = stages.heard(evidence, tick, due);
        let delivery = record.deliveries.get(&tick).unwrap_or(&undelivered);
        // With nobody to send it to, any gate might have been a player's.
        let heard = stages.heard_by_senders(tick, delivery, &gates).or(last_gate);
        let [ends, last_gate] = [heard, last_gate].map(|heard| heard.map_or(record_ends, |(at, _)| at));
        // A player who left while the venue was down gave up on ticks that were then put off.
        let was_overdue = delivery.given_up >= walk.calendar.start_of(tick) + SENT_WITHIN;
        Passage {
            tick,
            due,
            stages: in_order([sealed, stepped, stages.announced.reached(tick), heard]),
            ends,
            last_gate,
            sent: delivery.last.and_then(|(at, gate)| Some((at, *gates.get(usize::from(gate))?))),
            arrived: delivery.last.map(|_| delivery.last_arrival.max(due)),
            skipped: if was_overdue { delivery.skipped } else { 0 },
        }
    };
    walk.calendar.ticks_in(&evidence.script()).into_iter().map(passage).collect()
}

/// A process that is held up can write a stage down after the next one has already built on it.
fn in_order(mut stages: [Option<Sighting>; 4]) -> [Option<Sighting>; 4] {
    let mut latest = Time::NEVER;
    for (at, _) in stages.iter_mut().rev().flatten() {
        latest = latest.min(*at);
        *at = latest;
    }
    stages
}

/// None unless all have happened.
fn last_of(sightings: impl Iterator<Item = Option<Sighting>>) -> Option<Sighting> {
    sightings.collect::<Option<Vec<_>>>()?.into_iter().max()
}

impl Stages {
    fn of(evidence: &Evidence) -> Stages {
        let gates = evidence.parts.keys().filter(|part| matches!(part, Address::Gate(_)));
        let mut stages =
            Stages { heard: gates.map(|&gate| (gate, Progress::default())).collect(), ..Stages::default() };
        for (part, at, event) in evidence.all_events() {
            let (progress, tick) = match (part, event) {
                (Address::Log(group, _), &Event::Sealed { tick }) => {
                    (stages.sealed.entry(group).or_default(), tick)
                }
                (_, &Event::Announced { tick, .. }) => (&mut stages.announced, tick),
                (_, &Event::HeardFinal { tick, .. }) => (stages.heard.entry(part).or_default(), tick),
                (_, &Event::Stepped { tick, lot, .. }) => {
                    let first = stages.stepped.entry((tick, lot)).or_insert((at, part));
                    *first = (at, part).min(*first);
                    continue;
                }
                _ => continue,
            };
            progress.0.push((tick, (at, part)));
        }
        let all = stages.sealed.values_mut().chain(stages.heard.values_mut()).chain([&mut stages.announced]);
        all.for_each(Progress::settle);
        stages
    }

    /// The last of the gates that were the first to send the tick to some player.
    fn heard_by_senders(&self, tick: Tick, delivery: &Delivery, gates: &[Address]) -> Option<Sighting> {
        let heard = delivery.gates.iter().filter_map(|(&nth, &first_sent)| {
            let gate = *gates.get(usize::from(nth))?;
            // One that was killed before it wrote that down had still heard of what it sent.
            let at_latest = (first_sent + Duration::from_millis(Second::CLOCK_SLACK_MS), gate);
            Some(self.heard[&gate].reached(tick).map_or(at_latest, |heard| heard.min(at_latest)))
        });
        heard.max()
    }

    /// The last gate counts. One that is under a fault counts only for as long as it waited before that,
    /// and if all are under one, the first to hear counts.
    fn heard(&self, evidence: &Evidence, tick: Tick, due: Time) -> Option<Sighting> {
        let first = self.heard.values().filter_map(|heard| heard.reached(tick)).min();
        let waits = self.heard.iter().map(|(&gate, heard)| {
            let harmed = harmed_from(evidence, gate, heard, due).map(|at| (at, gate));
            heard.reached(tick).into_iter().chain(harmed).min()
        });
        last_of(waits.chain([first]))
    }
}

/// The onset of the first fault on a gate that is not over by `due`. A fault is over once it is undone and
/// the gate hears of ticks again, which may take the time of a recovery.
fn harmed_from(evidence: &Evidence, gate: Address, heard: &Progress, due: Time) -> Option<Time> {
    let is_over = |undone: Time| {
        let back = heard.0.get(heard.0.partition_point(|&(_, (at, _))| at <= undone));
        due >= back.map_or(Time::NEVER, |&(_, (at, _))| at).min(undone + RECOVERY)
    };
    let strikes = evidence.manifest.strikes.iter().filter(|it| it.harms(gate) && !it.fault.is_weather);
    strikes.filter(|strike| !strike.undone.is_some_and(is_over)).filter_map(|strike| strike.struck).min()
}

pub fn stage_spreads(passages: &[Passage]) -> BTreeMap<Stage, Spread> {
    let spread = |stage| passages.iter().filter_map(|passage| passage.stages_ms()[stage as usize]).collect();
    Stage::ALL.into_iter().map(|stage| (stage, spread(stage))).collect()
}

/// Names the stage that overran by the most, given when each is usually over.
pub fn blame(evidence: &Evidence, passage: &Passage, usual: &BTreeMap<Stage, Spread>) -> SlowTick {
    let (stages_ms, mut behind, mut worst) = (passage.stages_ms(), 0.0, (f64::MIN, Stage::Heard));
    for stage in Stage::ALL {
        // In a tick that became final, a stage is missing only if its witness died or had nothing to do.
        let Some(ms) = stages_ms[stage as usize].or((!passage.is_final()).then(|| passage.lag_ms())) else {
            continue;
        };
        let now_behind = ms - usual[&stage].p50.unwrap_or(0.0);
        if now_behind - behind > worst.0 {
            worst = (now_behind - behind, stage);
        }
        behind = now_behind;
    }
    let (tick, at_s, lag_ms, stage) =
        (passage.tick, evidence.seconds(passage.due), passage.lag_ms(), worst.1);
    let process = passage.stages[stage as usize].map(|(_, part)| part.to_string());
    let hindered = match passage.stages[stage as usize] {
        Some((sealed, Address::Log(group, _))) => {
            hindered(evidence, group, passage.due + FINAL_WITHIN / 2..sealed)
        }
        _ => Vec::new(),
    };
    let (sent_ms, skipped) = (passage.sent_ms(), passage.skipped);
    let sent_by = passage.sent.map(|(_, gate)| gate.to_string());
    let arrived_ms = passage.arrived.map(|at| millis(passage.due, at));
    SlowTick {
        tick,
        at_s,
        lag_ms,
        stage,
        process,
        stages_ms,
        hindered,
        arrived_ms,
        sent_ms,
        sent_by,
        skipped,
    }
}

/// Replicas tell of a wait when it is over, and ten times a second, so their word may come well after it.
pub fn hindered(evidence: &Evidence, group: Group, wait: Range<Time>) -> Vec<Hindered> {
    let told = wait.start..wait.end + FINAL_WITHIN / 2;
    let mut replicas = BTreeMap::<Address, (Hindrance, bool)>::new();
    let is_member = |part| matches!(part, Address::Log(its, _) if its == group);
    for (part, at, event) in
        evidence.all_events().filter(|&(part, at, _)| is_member(part) && told.contains(&at))
    {
        match *event {
            Event::Hindered(more) => {
                let (worst, _) = replicas.entry(part).or_default();
                *worst = worst.or_worse(more);
            }
            Event::Leads(true) if at <= wait.end => replicas.entry(part).or_default().1 = true,
            _ => {}
        }
    }
    let ms = |span: Duration| span.as_micros() as f64 / 1000.0;
    let row = |(part, (worst, took_the_lead)): (Address, (Hindrance, bool))| Hindered {
        process: part.to_string(),
        stall_ms: ms(worst.stall),
        sync_ms: ms(worst.sync),
        round_trip_ms: ms(worst.round_trip),
        took_the_lead,
    };
    replicas.into_iter().map(row).collect()
}

/// P5 and P8: every digest that anyone gave or heard is the replay's, and all the script's ticks were replayed.
pub fn digest_verdict(evidence: &Evidence, walk: &Walk, passages: &[Passage]) -> Violations {
    let mut violations = Violations::default();
    let mut compare = |promise, who: &dyn std::fmt::Display, tick, digest| {
        if let Some(replayed) = walk.digest(tick).filter(|&replayed| replayed != digest) {
            violations.note(promise, 1, || {
                format!("{who} had the digest {digest} for tick {tick}; the replay has {replayed}")
            });
        }
    };
    evidence.record.announced.iter().for_each(|(&tick, heard)| compare(5, &"a player", tick, heard.digest));
    for (part, _, event) in evidence.all_events() {
        match *event {
            Event::HeardFinal { tick, digest } => compare(5, &part, tick, digest),
            Event::Announced { tick, digest } => compare(8, &part, tick, digest),
            _ => {}
        }
    }
    for (part, _, event) in evidence.all_events() {
        if let Event::Alarm { tick, what } = event {
            violations.note(8, 1, || format!("{part} raised an alarm at tick {tick}: {what}"));
        }
    }
    match &walk.replay {
        Err(error) => violations.note(8, 1, || format!("the replay failed: {error}")),
        Ok(outcome) => violations.note(8, outcome.mismatches, || {
            let difference = outcome.difference.as_ref().map(|difference| format!("; {difference}"));
            let first = outcome.first_mismatch.unwrap_or_default();
            format!(
                "the replay differs from the log's digests from tick {first}{}",
                difference.unwrap_or_default()
            )
        }),
    }
    let last = walk.last_tick();
    let unreplayed = passages.iter().filter(|passage| passage.is_final() && passage.tick > last).count();
    violations.note(8, unreplayed as u64, || {
        format!("the archived log ends at tick {last}, {unreplayed} final ticks too soon")
    });
    violations
}
