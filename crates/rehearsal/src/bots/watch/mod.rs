//! Watches all that crosses the sockets, and writes the record. It takes nothing on the word of the client
//! library: it reads the same bytes as the gates do.
//!
//! A process has one [`RecordWriter`], each group a [`Watch`] that reports to it once a second, and each body
//! a [`Witness`].

mod answer_times;
mod attention;
mod conversations;
mod finals;
mod input_tracker;
mod marks;
mod mean;
mod own_ticks;
mod receipts;
mod sight;
mod speech;
#[cfg(test)]
mod tests;
mod traffic;
mod transit;
mod witness;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use quayside_wire::{Pong, Schedule, Terms, Time};
use quayside_world::Tick;
use roaring::RoaringBitmap;

use crate::record::{
    Band, BreachKind, Delivery, InputCounts, Record, Sampler, Second, SentInput, ShowRecord, Tally, Worst,
};
pub use attention::Attention;
use finals::{Finals, OpenTicks};
pub use input_tracker::Lead;
pub use mean::Mean;
use transit::Transits;
pub use witness::Witness;

#[derive(Debug)]
pub struct RecordWriter {
    record: Mutex<Record>,
    open_ticks: OpenTicks,
}

impl RecordWriter {
    pub fn new(blank: Record) -> Arc<RecordWriter> {
        Arc::new(RecordWriter { record: Mutex::new(blank), open_ticks: OpenTicks::default() })
    }

    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record.lock().expect("no bot has panicked")
    }
}

#[derive(Debug, Default)]
struct Samplers {
    refused_with_ms_to_spare: Sampler,
    ack_extra_ms: Sampler,
    provisional_age_ms: Sampler,
    input_shows_ms: Sampler,
    input_missing_ms: Sampler,
    correction_cm: Sampler,
    kbit: Sampler,
    budget_percent: Sampler,
    grid_gap_ms: Sampler,
    later_grid_gap_ms: Sampler,
    behind_script_ms: Sampler,
    read_delay_ms: Sampler,
    relay_delay_ms: Sampler,
    stream_age_ms: Sampler,
}

/// Figures that are known only a while after their time, as a relay may yet bring an earlier copy.
#[derive(Debug, Default)]
struct Belated {
    ack_extra_ms: Sampler,
    final_age_ms: Sampler,
    worst: Worst,
}

#[derive(Debug)]
pub struct Watch {
    record_writer: Arc<RecordWriter>,
    start: Time,
    lists_every_input: bool,
    /// By rising version. A tick goes by the newest that pins it or an earlier one.
    terms: Vec<Terms>,
    finals: Finals,
    split_seconds: RoaringBitmap,
    /// The second, or the tenth of one, that `samplers` and the plain counts in `counts` are for.
    slice: usize,
    samplers: Samplers,
    counts: Second,
    inputs_by_slice: BTreeMap<usize, ([InputCounts; Band::COUNT], u64)>,
    /// Those owed, and those seen.
    own_ticks_by_slice: BTreeMap<usize, (u64, u64)>,
    belated_by_slice: BTreeMap<usize, Belated>,
    accepted: BTreeMap<Tick, Tally>,
    deliveries: BTreeMap<Tick, Delivery>,
    /// When the kernel got the packet that is being read.
    pub packet_arrived: Time,
    /// When a read had last begun, before that packet, that left nothing waiting.
    pub all_read_at: Time,
    pub transits: Transits,
    inputs: Vec<SentInput>,
    show: ShowRecord,
}

impl Watch {
    pub fn new(record_writer: Arc<RecordWriter>) -> Watch {
        let (start, lists_every_input, split_seconds) = {
            let record = record_writer.record();
            (record.start, record.lists_every_input, record.split_seconds.clone())
        };
        Watch {
            finals: Finals::new(record_writer.clone()),
            record_writer,
            start,
            lists_every_input,
            terms: Vec::new(),
            split_seconds,
            slice: 0,
            samplers: Samplers::default(),
            counts: Second::default(),
            inputs_by_slice: BTreeMap::new(),
            own_ticks_by_slice: BTreeMap::new(),
            belated_by_slice: BTreeMap::new(),
            accepted: BTreeMap::new(),
            deliveries: BTreeMap::new(),
            packet_arrived: Time::default(),
            all_read_at: Time::default(),
            transits: Transits::default(),
            inputs: Vec::new(),
            show: ShowRecord::default(),
        }
    }

    /// For what is rare. It takes a lock.
    pub fn record(&self) -> MutexGuard<'_, Record> {
        self.record_writer.record()
    }

    pub fn breach(&self, kind: BreachKind, now: Time, detail: impl FnOnce() -> String) {
        self.record().breaches.note(kind, now, detail);
    }

    pub fn behind_script(&mut self, by: Duration) {
        self.samplers.behind_script_ms.record(millis(by));
    }

    /// Some fed players have been sent their places in this tick.
    pub fn places_came(&mut self, now: Time, tick: Tick) {
        if !self.terms.is_empty() {
            self.samplers.provisional_age_ms.record(millis_between(self.start_of(tick), now));
        }
    }

    pub fn read_delay(&mut self, delay: Duration) {
        self.samplers.read_delay_ms.record(millis(delay));
    }

    pub fn relay_delay(&mut self, delay: Duration) {
        self.samplers.relay_delay_ms.record(millis(delay));
    }

    pub fn terms(&self) -> &[Terms] {
        &self.terms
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

    /// When the slice of the record that `time` is in begins, in tenths of a second.
    fn slice_at(&self, time: Time) -> usize {
        let tenth = (time.0.saturating_sub(self.start.0) / 100_000) as usize;
        if self.split_seconds.contains((tenth / 10) as u32) { tenth } else { tenth / 10 * 10 }
    }

    /// An honest player of this crowd, whose clock may be off by `error`, has stamped an input that it made `now`.
    pub fn stamp(&mut self, now: Time, stamp: Tick, crowd: usize, error: Duration, may_lead: bool) {
        let is_true =
            stamp >= self.tick_at(now - error) - 1 && (may_lead || stamp <= self.tick_at(now + error) + 1);
        let stamps = self.counts.stamps_mut(crowd);
        stamps.made += 1;
        stamps.true_ones += u64::from(is_true);
    }

    /// The counts of inputs, and of those accepted late, of the slice that `time` is in.
    fn inputs_at(&mut self, time: Time) -> &mut ([InputCounts; Band::COUNT], u64) {
        let slice = self.slice_at(time);
        self.inputs_by_slice.entry(slice).or_default()
    }

    fn own_ticks_at(&mut self, time: Time) -> &mut (u64, u64) {
        let slice = self.slice_at(time);
        self.own_ticks_by_slice.entry(slice).or_default()
    }

    fn belated_at(&mut self, time: Time) -> &mut Belated {
        let slice = self.slice_at(time);
        self.belated_by_slice.entry(slice).or_default()
    }

    pub fn advance(&mut self, now: Time) {
        if self.slice_at(now) > self.slice {
            self.report();
            self.slice = self.slice_at(now);
        }
    }

    fn report(&mut self) {
        let samplers = &mut self.samplers;
        let second = Second {
            refused_with_ms_to_spare: samplers.refused_with_ms_to_spare.take(),
            ack_extra_ms: samplers.ack_extra_ms.take(),
            provisional_age_ms: samplers.provisional_age_ms.take(),
            input_shows_ms: samplers.input_shows_ms.take(),
            input_missing_ms: samplers.input_missing_ms.take(),
            correction_cm: samplers.correction_cm.take(),
            kbit: samplers.kbit.take(),
            budget_percent: samplers.budget_percent.take(),
            grid_gap_ms: samplers.grid_gap_ms.take(),
            later_grid_gap_ms: samplers.later_grid_gap_ms.take(),
            behind_script_ms: samplers.behind_script_ms.take(),
            read_delay_ms: samplers.read_delay_ms.take(),
            relay_delay_ms: samplers.relay_delay_ms.take(),
            stream_age_ms: samplers.stream_age_ms.take(),
            ..std::mem::take(&mut self.counts)
        };
        let mut record = self.record_writer.record();
        record.add_figures(self.slice, &second);
        for (index, (inputs, accepted_late)) in std::mem::take(&mut self.inputs_by_slice) {
            record.add_figures(index, &Second { inputs, accepted_late, ..Second::default() });
        }
        for (index, (player_ticks, own_provisional)) in std::mem::take(&mut self.own_ticks_by_slice) {
            record.add_figures(index, &Second { player_ticks, own_provisional, ..Second::default() });
        }
        for (index, mut belated) in std::mem::take(&mut self.belated_by_slice) {
            let (ack_extra_ms, final_age_ms) = (belated.ack_extra_ms.take(), belated.final_age_ms.take());
            let figures = Second { ack_extra_ms, final_age_ms, worst: belated.worst, ..Second::default() };
            record.add_figures(index, &figures);
        }
        for (tick, tally) in std::mem::take(&mut self.accepted) {
            *record.accepted.entry(tick).or_default() += tally;
        }
        for (tick, delivery) in std::mem::take(&mut self.deliveries) {
            record.deliveries.entry(tick).or_default().join(delivery);
        }
        record.inputs.append(&mut self.inputs);
        record.show.join(std::mem::take(&mut self.show));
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
