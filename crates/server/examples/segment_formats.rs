//! Tries other layouts for a segment's inputs on a real history.
//!
//! `cargo run --release -p quayside-server --example segment_formats -- RUN/history`

use std::time::Instant;

use quayside_server::archive::{History, Segment};
use quayside_world::{BodyId, Input};
use rustc_hash::FxHashMap;

fn rows(segment: &Segment) -> Vec<u8> {
    segment.entries.iter().flat_map(|entry| bytemuck::cast_slice(&entry.inputs)).copied().collect()
}

/// One column for each field, of differences from the same body's input before. `lead` is the first column.
fn columns(inputs: impl Iterator<Item = (u32, Input)>) -> Vec<u8> {
    let (mut leads, mut numbers, mut intents) = (Vec::new(), Vec::new(), <[Vec<u8>; 4]>::default());
    let mut latest = FxHashMap::<BodyId, Input>::default();
    for (lead, new) in inputs {
        let old = latest.insert(new.body, new).unwrap_or(bytemuck::Zeroable::zeroed());
        leads.push(lead);
        numbers.push(new.number.0.wrapping_sub(old.number.0 + 1) as i32);
        let (old, new) = (old.intent, new.intent);
        let turn = new.heading.wrapping_sub(old.heading);
        let glance = new.facing.wrapping_sub(old.facing).wrapping_sub(turn);
        let change = [turn, glance, new.pace.wrapping_sub(old.pace), new.deeds ^ old.held().deeds];
        intents.iter_mut().zip(change).for_each(|(column, byte)| column.push(byte));
    }
    [postcard::to_stdvec(&(leads, numbers)).unwrap(), intents.concat()].concat()
}

fn by_tick(segment: &Segment) -> Vec<u8> {
    columns(segment.entries.iter().flat_map(|entry| {
        entry
            .inputs
            .iter()
            .scan(0, |body, input| Some((input.body.0 - std::mem::replace(body, input.body.0), *input)))
    }))
}

/// The first column is the gap in body * 64 + tick.
fn by_body(segment: &Segment) -> Vec<u8> {
    let entries = (0..).zip(&segment.entries);
    let keyed = entries
        .flat_map(|(at, entry)| entry.inputs.iter().map(move |input| (input.body.0 * 64 + at, *input)));
    let mut keyed = Vec::from_iter(keyed);
    keyed.sort_by_key(|&(key, _)| key);
    columns(keyed.into_iter().scan(0, |last, (key, input)| Some((key - std::mem::replace(last, key), input))))
}

fn main() -> anyhow::Result<()> {
    let history = History::in_folder(std::env::args().nth(1).unwrap_or_default().as_ref())?;
    let segments = history.segments()?.into_iter().map(|(tick, _)| history.segment(tick));
    let segments: Vec<Segment> = segments.collect::<Result<_, _>>()?;
    let inputs = segments.iter().flat_map(|it| &it.entries).map(|it| it.inputs.len()).sum::<usize>() as f64;
    let layouts = [("rows", rows as fn(&Segment) -> Vec<u8>), ("by tick", by_tick), ("by body", by_body)];
    for ((name, layout), level) in layouts.into_iter().flat_map(|it| [1, 3, 9].map(|level| (it, level))) {
        let (mut bytes, mut nanos) = (0, f64::MAX);
        for _ in 0..3 {
            let began = Instant::now();
            bytes = segments.iter().map(|it| zstd::bulk::compress(&layout(it), level).unwrap().len()).sum();
            nanos = nanos.min(began.elapsed().as_nanos() as f64);
        }
        println!(
            "{name:8} zstd {level}: {:.2} bytes and {:.0} ns an input",
            bytes as f64 / inputs,
            nanos / inputs
        );
    }
    Ok(())
}
