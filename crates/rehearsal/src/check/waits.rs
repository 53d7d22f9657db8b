//! Who was short of time when a tick was late, or a guard was missed: a server's machine, the bots', both or neither.
//!
//! It excuses nothing. It tells where to look: at the machines, at the rehearsal, or else at the venue's own work.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use quayside_cluster::{Address, Event};
use quayside_wire::{INPUT_WINDOW, TICK, Time};

use super::finality::Passage;
use super::{Evidence, millis, overlap};
use crate::record::Second;
use crate::report::{Covers, Guard, KeptWaiting, ShortOfTime, Side, Stage};

/// Half a tick. Whoever is kept waiting for less than this at a time is not short of time.
const SHORT_FROM_MS: f64 = TICK.as_secs_f64() * 500.0;

/// When each thread of each part had work to do, and was not run.
pub struct Waits<'a> {
    evidence: &'a Evidence,
    /// In order of time.
    threads: BTreeMap<(Address, &'a str), Vec<Range<Time>>>,
    /// The sim nodes that stepped anything. No tick waits for a spare.
    steppers: BTreeSet<Address>,
}

impl<'a> Waits<'a> {
    pub fn new(evidence: &'a Evidence) -> Waits<'a> {
        let mut waits = Waits { evidence, threads: BTreeMap::new(), steppers: BTreeSet::new() };
        for (part, at, event) in evidence.all_events() {
            match event {
                Event::KeptWaiting { thread, ago, lost } => {
                    waits.threads.entry((part, thread)).or_default().push(at - *ago - *lost..at - *ago)
                }
                Event::Stepped { .. } => _ = waits.steppers.insert(part),
                _ => {}
            }
        }
        waits.threads.values_mut().for_each(|spans| spans.sort_by_key(|span| span.end));
        waits
    }

    /// Only the processes that the tick waited for count, and only from when its window closed.
    pub fn for_tick(&self, passage: &Passage) -> ShortOfTime {
        let enders = Vec::from_iter(passage.stages.iter().flatten().map(|&(_, part)| part));
        let was_awaited = |part: Address| match (part, passage.stages[Stage::Sealed as usize]) {
            _ if !passage.is_final() => self.has_work(part),
            (Address::Gate(_), _) if passage.skipped > 0 => true,
            (Address::Log(group, _), Some((_, Address::Log(sealed, _)))) => group == sealed,
            _ => enders.contains(&part) || passage.sent.is_some_and(|(_, gate)| gate == part),
        };
        let span = passage.due + INPUT_WINDOW..passage.settled();
        let unread = passage.arrived.zip(passage.sent).map(|(arrived, (read, _))| millis(arrived, read));
        let bots_ms = match passage.skipped {
            0 => unread.filter(|_| passage.is_late_at_a_player()),
            _ => bots_wait_ms(&self.evidence.record.total(|from, to| overlap(&(from..to), &span))),
        };
        side(self.worst(&[span], was_awaited), bots_ms)
    }

    /// Over the seconds in which it was furthest off, or else all the time after warm-up.
    pub fn for_guard(&self, guard: &Guard) -> ShortOfTime {
        let record = &self.evidence.record;
        let second = |&(nth, _): &(u64, f64)| {
            record.start + Duration::from_secs(nth)..record.start + Duration::from_secs(nth + 1)
        };
        let mut spans = Vec::from_iter(guard.worst_seconds.iter().map(second));
        spans.extend(spans.is_empty().then(|| self.evidence.after_warmup()));
        let counts = |from, to| spans.iter().any(|span| overlap(span, &(from..to)));
        let bots = if guard.covers == Covers::Connected {
            record.total(counts)
        } else {
            record.total_with_fed(counts)
        };
        side(self.worst(&spans, |part| self.has_work(part)), bots_wait_ms(&bots))
    }

    fn has_work(&self, part: Address) -> bool {
        match part {
            Address::Sim(_) => self.steppers.contains(&part),
            Address::Archive(_) => false,
            _ => true,
        }
    }

    /// Of the threads that had a long wait in these spans, or else of all, the one that lost the most.
    fn worst(&self, spans: &[Range<Time>], counts: impl Fn(Address) -> bool) -> Option<KeptWaiting> {
        let is_short = |it: &KeptWaiting| it.longest_ms >= SHORT_FROM_MS;
        self.losses(spans, counts)
            .max_by(|a, b| is_short(a).cmp(&is_short(b)).then(a.share.total_cmp(&b.share)))
    }

    /// Of each thread that waited in these spans.
    pub fn losses(
        &self,
        spans: &[Range<Time>],
        counts: impl Fn(Address) -> bool,
    ) -> impl Iterator<Item = KeptWaiting> {
        let of_thread = move |(&(part, thread), waits): (&(Address, &str), &Vec<Range<Time>>)| {
            let inside = spans.iter().flat_map(|span| {
                let from = &waits[waits.partition_point(|wait| wait.end <= span.start)..];
                let waits = from.iter().take_while(|wait| wait.start < span.end);
                waits.map(|wait| millis(wait.start.max(span.start), wait.end.min(span.end)))
            });
            Some(KeptWaiting {
                longest_ms: inside.clone().reduce(f64::max)?,
                share: inside.sum::<f64>()
                    / spans.iter().map(|span| millis(span.start, span.end)).sum::<f64>(),
                process: part.to_string(),
                machine: self.evidence.parts.get(&part).map(|machine| machine.0),
                thread: thread.to_owned(),
            })
        };
        self.threads.iter().filter(move |((part, _), _)| counts(*part)).filter_map(of_thread)
    }
}

/// To read a packet, or to take a turn.
fn bots_wait_ms(bots: &Second) -> Option<f64> {
    bots.read_delay_ms.max().into_iter().chain(bots.behind_script_ms.max()).reduce(f64::max)
}

fn side(server: Option<KeptWaiting>, bots_ms: Option<f64>) -> ShortOfTime {
    let who = match [server.as_ref().map(|it| it.longest_ms), bots_ms].map(|ms| ms >= Some(SHORT_FROM_MS)) {
        [true, true] => Side::Both,
        [true, false] => Side::Servers,
        [false, true] => Side::Bots,
        [false, false] => Side::Neither,
    };
    ShortOfTime { who, server, bots_ms }
}
