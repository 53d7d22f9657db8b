//! What is inside a segment, and the bytes of a checkpoint on an archive's own disk.
//!
//! Inputs are nearly all of a segment. Each is written as its difference from the same body's input
//! before it, one column for each field, so that a player who carries on as they were costs next to nothing.

use std::sync::Arc;

use quayside_archive::TickLog;
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::message::Receipt;
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_formats::Format;
use quayside_world::{BodyId, Input, InputNumber, Intent};
use serde::{Deserialize, Serialize};

use super::stored::{CHECKPOINT, CHECKPOINT_RECEIPT, Damaged, SECOND_MARK, compress, damaged, decompress};

/// The format follows it.
const FULL_CHECKPOINT_MARK: &[u8] = b"QCK";

/// Consecutive ticks of the log.
#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    pub entries: Vec<Entry>,
}

/// All that the log holds about one tick.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub tick_events: Arc<TickEvents>,
    /// Sorted.
    pub inputs: Vec<Input>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Columns {
    /// Each tick's events, and how many inputs it has.
    ticks: Vec<(Arc<TickEvents>, u32)>,
    /// From the body of the input before, in the same tick.
    body_gaps: Vec<u32>,
    /// From the number that would have been next.
    number_gaps: Vec<i32>,
    /// Apart, because zstd fits a code to each stretch of its input.
    intents: [Packed<u8>; 4],
}

impl Segment {
    pub fn of(tick_logs: &[TickLog]) -> Segment {
        let entry = |it: &TickLog| Entry { tick_events: it.tick_events.clone(), inputs: sorted(&it.inputs) };
        Segment { entries: tick_logs.iter().map(entry).collect() }
    }

    pub(super) fn columns(&self) -> Columns {
        let (mut columns, mut intents) = (Columns::default(), <[Vec<u8>; 4]>::default());
        let mut latest = Latest::default();
        for entry in &self.entries {
            columns.ticks.push((entry.tick_events.clone(), entry.inputs.len() as u32));
            latest.begin_tick();
            let mut body = 0;
            for input in &entry.inputs {
                let (number, intent) = std::mem::replace(latest.of(input.body), (input.number, input.intent));
                columns.body_gaps.push(input.body.0 - body);
                columns.number_gaps.push(input.number.0.wrapping_sub(number.0).wrapping_sub(1) as i32);
                intents
                    .iter_mut()
                    .zip(change(intent, input.intent))
                    .for_each(|(column, byte)| column.push(byte));
                body = input.body.0;
            }
        }
        Columns { intents: intents.map(Packed::from), ..columns }
    }

    pub(super) fn from_columns(columns: Columns) -> Result<Segment, Damaged> {
        let Columns { ticks, body_gaps, number_gaps, intents } = columns;
        let total: usize = ticks.iter().map(|&(_, count)| count as usize).sum();
        let mut lengths =
            intents.iter().map(|column| column.len()).chain([body_gaps.len(), number_gaps.len()]);
        if lengths.any(|length| length != total) {
            return Err(damaged("its columns differ in length"));
        }
        let mut latest = Latest::default();
        let mut rows = 0..total;
        let entry = |(tick_events, count)| {
            latest.begin_tick();
            let mut body = BodyId(0);
            let input = |row: usize| {
                body = BodyId(body.0.saturating_add(body_gaps[row]));
                let (number, intent) = latest.of(body);
                number.0 = number.0.wrapping_add(1).wrapping_add_signed(number_gaps[row]);
                *intent = changed(*intent, intents.each_ref().map(|column| column[row]));
                Input { body, number: *number, intent: *intent }
            };
            Entry { tick_events, inputs: rows.by_ref().take(count as usize).map(input).collect() }
        };
        Ok(Segment { entries: ticks.into_iter().map(entry).collect() })
    }
}

/// Deals them into about as many buckets as there are inputs, by body. Ids are dense, so little is left to compare.
fn sorted(shards: &[Packed<Input>]) -> Vec<Input> {
    let all = || shards.iter().flat_map(|shard| shard.iter());
    let Some(&any) = all().next() else { return Vec::new() };
    let (least, most) =
        all().fold((u32::MAX, 0), |(least, most), it| (least.min(it.body.0), most.max(it.body.0)));
    let mut inputs = vec![any; shards.iter().map(|shard| shard.len()).sum()];
    let shift = ((most - least) as usize / inputs.len()).max(1).ilog2();
    let bucket = |body: u32| ((body - least) >> shift) as usize;
    let mut places = vec![0u32; bucket(most) + 1];
    all().for_each(|input| places[bucket(input.body.0)] += 1);
    places.iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
    all().for_each(|input| {
        let place = &mut places[bucket(input.body.0)];
        inputs[*place as usize] = *input;
        *place += 1;
    });
    for bucket in inputs.chunk_by_mut(|a, b| bucket(a.body.0) == bucket(b.body.0)) {
        bucket.sort_unstable_by_key(|input| u64::from(input.body.0) << 32 | u64::from(input.number.0));
    }
    inputs
}

/// Each body's last input. A tick's inputs are by body, so this is walked in step with them: a hash table would miss the cache each time.
#[derive(Default)]
struct Latest {
    /// By body, up to `known`. The rest are new in this tick.
    bodies: Vec<(BodyId, (InputNumber, Intent))>,
    known: usize,
    at: usize,
}

impl Latest {
    fn begin_tick(&mut self) {
        if self.known < self.bodies.len() {
            self.bodies.sort_by_key(|it| it.0);
        }
        (self.known, self.at) = (self.bodies.len(), 0);
    }

    #[inline]
    fn of(&mut self, body: BodyId) -> &mut (InputNumber, Intent) {
        self.at += self.bodies[self.at..self.known].iter().take_while(|it| it.0 < body).count();
        if self.at < self.known && self.bodies[self.at].0 == body {
            return &mut self.bodies[self.at].1;
        }
        if self.bodies[self.known..].last().is_none_or(|it| it.0 != body) {
            self.bodies.push((body, Default::default()));
        }
        &mut self.bodies.last_mut().expect("it has this one").1
    }
}

/// People mostly look where they go, so the facing is taken from the heading.
fn change(old: Intent, new: Intent) -> [u8; 4] {
    let turn = new.heading.wrapping_sub(old.heading);
    let glance = new.facing.wrapping_sub(old.facing).wrapping_sub(turn);
    [turn, glance, new.pace.wrapping_sub(old.pace), new.deeds ^ old.held().deeds]
}

fn changed(old: Intent, [turn, glance, pace, deeds]: [u8; 4]) -> Intent {
    Intent {
        heading: old.heading.wrapping_add(turn),
        facing: old.facing.wrapping_add(turn).wrapping_add(glance),
        pace: old.pace.wrapping_add(pace),
        deeds: old.held().deeds ^ deeds,
    }
}

/// A checkpoint on an archive's own disk, and then its receipt. The folder's stamp says whose it is.
pub(super) fn encode_full_checkpoint(full_checkpoint: &FullCheckpoint, receipt: Option<Receipt>) -> Vec<u8> {
    let plain = [CHECKPOINT.write(full_checkpoint), CHECKPOINT_RECEIPT.write(&receipt)].concat();
    [FULL_CHECKPOINT_MARK, &[Format::CURRENT as u8], &compress(&plain)].concat()
}

pub fn decode_full_checkpoint(bytes: &[u8]) -> Result<FullCheckpoint, Damaged> {
    let (format, plain) = unpack(bytes)?;
    CHECKPOINT.take_as(format, &mut &plain[..]).map_err(damaged)
}

pub(super) fn decode_receipt(bytes: &[u8]) -> Result<Option<Receipt>, Damaged> {
    let (format, plain) = unpack(bytes)?;
    let rest = &mut &plain[..];
    CHECKPOINT.take_as(format, rest).and_then(|_| CHECKPOINT_RECEIPT.read_as(format, rest)).map_err(damaged)
}

/// The folder's stamp keeps out newer formats, so here an unknown one is damage.
fn unpack(bytes: &[u8]) -> Result<(Format, Vec<u8>), Damaged> {
    let wrong_mark = || damaged("it starts with the wrong mark");
    let (&marked, frame) =
        bytes.strip_prefix(FULL_CHECKPOINT_MARK).and_then(<[u8]>::split_first).ok_or_else(wrong_mark)?;
    let format = if marked == SECOND_MARK { Some(Format::Fifth) } else { Format::numbered(marked.into()) };
    Ok((format.ok_or_else(wrong_mark)?, decompress(frame)?))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn the_sort_and_the_latest_inputs_are_those_of_a_plain_sort_and_a_map() {
        let mut random = fastrand::Rng::with_seed(5);
        for ids in [1..=1, 0..=40, 900..=2_000, 0..=u32::MAX] {
            let bodies = Vec::from_iter((0..200).map(|_| BodyId(random.u32(ids.clone()))));
            let (mut latest, mut map, mut numbers) = (Latest::default(), BTreeMap::new(), (1..1 << 20).rev());
            for _ in 0..30 {
                let shards = Vec::from_iter((0..random.usize(..4)).map(|_| {
                    let count = random.usize(..90);
                    let input = |number| Input {
                        body: bodies[random.usize(..200)],
                        number: InputNumber(number),
                        intent: Intent::default(),
                    };
                    Packed::from(Vec::from_iter(numbers.by_ref().take(count).map(input)))
                }));
                let mut plain = Vec::from_iter(shards.iter().flat_map(|it| it.iter().copied()));
                plain.sort_by_key(|it| (it.body, it.number));
                assert_eq!(sorted(&shards), plain);
                latest.begin_tick();
                for Input { body, number, .. } in plain {
                    let before = std::mem::replace(&mut latest.of(body).0, number);
                    assert_eq!(before, map.insert(body, number).unwrap_or_default());
                }
            }
        }
    }
}
