//! What is inside a segment, and the bytes of a checkpoint on an archive's own disk.
//!
//! Inputs are nearly all of a segment. Each is written as its difference from the same body's input
//! before it, one column for each field, so that a player who carries on as they were costs next to nothing.

use std::sync::Arc;

use quayside_cluster::archive::TickLog;
use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::message::Receipt;
use quayside_cluster::protocol::packed::Packed;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_world::{BodyId, Input, InputNumber, Intent};
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::stored::{Damaged, FORMAT, compress, damaged, decompress, encode};

const FULL_CHECKPOINT_MARK: [u8; 4] = [b'Q', b'C', b'K', FORMAT];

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
        let entry = |tick_log: &TickLog| {
            let mut inputs = Vec::from_iter(tick_log.inputs.iter().flat_map(|inputs| inputs.iter().copied()));
            inputs.sort_unstable_by_key(|input| u64::from(input.body.0) << 32 | u64::from(input.number.0));
            Entry { tick_events: tick_log.tick_events.clone(), inputs }
        };
        Segment { entries: tick_logs.iter().map(entry).collect() }
    }

    pub(super) fn columns(&self) -> Columns {
        let (mut columns, mut intents) = (Columns::default(), <[Vec<u8>; 4]>::default());
        let mut latest = FxHashMap::<BodyId, (InputNumber, Intent)>::default();
        for entry in &self.entries {
            columns.ticks.push((entry.tick_events.clone(), entry.inputs.len() as u32));
            let mut body = 0;
            for input in &entry.inputs {
                let (number, intent) =
                    latest.insert(input.body, (input.number, input.intent)).unwrap_or_default();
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
        let mut latest = FxHashMap::<BodyId, (InputNumber, Intent)>::default();
        let mut rows = 0..total;
        let entry = |(tick_events, count)| {
            let mut body = BodyId(0);
            let input = |row: usize| {
                body = BodyId(body.0.saturating_add(body_gaps[row]));
                let (number, intent) = latest.entry(body).or_default();
                number.0 = number.0.wrapping_add(1).wrapping_add_signed(number_gaps[row]);
                *intent = changed(*intent, intents.each_ref().map(|column| column[row]));
                Input { body, number: *number, intent: *intent }
            };
            Entry { tick_events, inputs: rows.by_ref().take(count as usize).map(input).collect() }
        };
        Ok(Segment { entries: ticks.into_iter().map(entry).collect() })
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
    [&FULL_CHECKPOINT_MARK[..], &compress(&encode(&(full_checkpoint, receipt)))].concat()
}

pub fn decode_full_checkpoint(bytes: &[u8]) -> Result<FullCheckpoint, Damaged> {
    decode(bytes)
}

pub(super) fn decode_receipt(bytes: &[u8]) -> Result<Option<Receipt>, Damaged> {
    decode(bytes).map(|(_, receipt): (FullCheckpoint, _)| receipt)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damaged> {
    let frame =
        bytes.strip_prefix(&FULL_CHECKPOINT_MARK).ok_or_else(|| damaged("it starts with the wrong mark"))?;
    postcard::from_bytes(&decompress(frame)?).map_err(damaged)
}
