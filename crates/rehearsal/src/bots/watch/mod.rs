//! Watches all that crosses the sockets, and writes the record. It takes nothing on the word of the client
//! library: it reads the same bytes as the gates do.
//!
//! A process has one [`Scribe`], each thread a [`Watch`] that reports to it once a second, and each body
//! a [`Witness`].

mod finals;
mod ledger;
mod marks;
mod receipts;
mod sight;
#[cfg(test)]
mod tests;
mod witness;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use quayside_wire::{Pong, Schedule, Terms, Time};
use quayside_world::Tick;

use crate::record::{Band, BreachKind, Delivery, InputCounts, Record, Sampler, Second, SentInput, Tally};
use finals::{Finals, OpenTicks};
pub use ledger::Lead;
pub use witness::Witness;

#[derive(Debug)]
pub struct Scribe {
    record: Mutex<Record>,
    open_ticks: OpenTicks,
}

impl Scribe {
    pub fn new(blank: Record) -> Arc<Scribe> {
        Arc::new(Scribe { record: Mutex::new(blank), open_ticks: OpenTicks::default() })
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no bot has panicked")
    }
}

#[derive(Debug, Default)]
struct Samplers {
    ack_extra_ms: Sampler,
    provisional_age_ms: Sampler,
    final_age_ms: Sampler,
    input_shows_ms: Sampler,
    correction_cm: Sampler,
    kbit: Sampler,
    grid_gap_ms: Sampler,
    behind_script_ms: Sampler,
}

#[derive(Debug)]
pub struct Watch {
    scribe: Arc<Scribe>,
    start: Time,
    lists_every_input: bool,
    /// By rising version. A tick goes by the newest that pins it or an earlier one.
    terms: Vec<Terms>,
    finals: Finals,
    /// The second that `samplers` and the plain counts in `counts` are for.
    second: usize,
    samplers: Samplers,
    counts: Second,
    inputs_by_second: BTreeMap<usize, ([InputCounts; Band::COUNT], u64)>,
    accepted: BTreeMap<Tick, Tally>,
    deliveries: BTreeMap<Tick, Delivery>,
    inputs: Vec<SentInput>,
}

impl Watch {
    pub fn new(scribe: Arc<Scribe>) -> Watch {
        let (start, lists_every_input) = {
            let record = scribe.record();
            (record.start, record.lists_every_input)
        };
        Watch {
            finals: Finals::new(scribe.clone()),
            scribe,
            start,
            lists_every_input,
            terms: Vec::new(),
            second: 0,
            samplers: Samplers::default(),
            counts: Second::default(),
            inputs_by_second: BTreeMap::new(),
            accepted: BTreeMap::new(),
            deliveries: BTreeMap::new(),
            inputs: Vec::new(),
        }
    }

    /// For what is rare. It takes a lock.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.scribe.record()
    }

    pub fn breach(&self, kind: BreachKind, now: Time, detail: impl FnOnce() -> String) {
        self.record().breaches.note(kind, now, detail);
    }

    pub fn behind_script(&mut self, by: Duration) {
        self.samplers.behind_script_ms.record(millis(by));
    }

    pub fn hear_terms(&mut self, terms: Terms) {
        if self.terms.last().is_none_or(|last| last.version < terms.version) {
            self.terms.retain(|older| older.schedule != terms.schedule);
            self.terms.push(terms);
            self.record().note_schedule(terms.schedule);
        }
    }

    pub fn hear_pong(&mut self, now: Time, pong: &Pong) {
        self.hear_terms(pong.terms);
        let ahead = pong.sent.0 as i64 - now.0 as i64;
        self.counts.venue_clock_ahead_micros = self.counts.venue_clock_ahead_micros.max(Some(ahead));
    }

    /// The newest that has been heard.
    pub fn schedule(&self) -> Option<Schedule> {
        self.terms.last().map(|terms| terms.schedule)
    }

    /// Only a witness asks, and the welcome that made it had terms.
    fn start_of(&self, tick: Tick) -> Time {
        let pinned = self.terms.iter().rfind(|terms| terms.schedule.tick <= tick);
        pinned.unwrap_or(&self.terms[0]).schedule.start_of(tick)
    }

    fn tick_at(&self, time: Time) -> Tick {
        self.schedule().expect("a witness was welcomed with terms").tick_at(time)
    }

    fn second_at(&self, time: Time) -> usize {
        (time.0.saturating_sub(self.start.0) / 1_000_000) as usize
    }

    /// The counts of inputs, and of those accepted late, of the second that `time` is in.
    fn inputs_at(&mut self, time: Time) -> &mut ([InputCounts; Band::COUNT], u64) {
        let second = self.second_at(time);
        self.inputs_by_second.entry(second).or_default()
    }

    pub fn advance(&mut self, now: Time) {
        if self.second_at(now) > self.second {
            self.report();
            self.second = self.second_at(now);
        }
    }

    fn report(&mut self) {
        let samplers = &mut self.samplers;
        let second = Second {
            ack_extra_ms: samplers.ack_extra_ms.take(),
            provisional_age_ms: samplers.provisional_age_ms.take(),
            final_age_ms: samplers.final_age_ms.take(),
            input_shows_ms: samplers.input_shows_ms.take(),
            correction_cm: samplers.correction_cm.take(),
            kbit: samplers.kbit.take(),
            grid_gap_ms: samplers.grid_gap_ms.take(),
            behind_script_ms: samplers.behind_script_ms.take(),
            ..std::mem::take(&mut self.counts)
        };
        let mut record = self.scribe.record();
        record.second_mut(self.second).join(&second);
        for (index, (inputs, accepted_late)) in std::mem::take(&mut self.inputs_by_second) {
            record.second_mut(index).join(&Second { inputs, accepted_late, ..Second::default() });
        }
        for (tick, tally) in std::mem::take(&mut self.accepted) {
            *record.accepted.entry(tick).or_default() += tally;
        }
        for (tick, delivery) in std::mem::take(&mut self.deliveries) {
            record.deliveries.entry(tick).or_default().join(delivery);
        }
        record.inputs.append(&mut self.inputs);
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.report();
    }
}

fn millis(span: Duration) -> f64 {
    span.as_secs_f64() * 1000.0
}

/// Zero if `to` is the earlier.
fn millis_between(from: Time, to: Time) -> f64 {
    to.0.saturating_sub(from.0) as f64 / 1000.0
}
