//! The accepted inputs of the last few seconds, in the order of the log. Each points to the same body's
//! input before it, so that a lane's pull costs as much as its own inputs and not as much as the shard's.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use quayside_world::{Input, Tick};

/// Kept in blocks, so that growing never copies the lot in the middle of a tick.
const BLOCK: u64 = 1024;

/// Counts accepted inputs, from 1. 0 is before them all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position(u64);

#[derive(Clone, Copy, Debug)]
struct Record {
    tick: Tick,
    input: Input,
    /// How far back this body's last input is. It saturates, far beyond what is kept.
    back: u32,
}

#[derive(Debug, Default)]
pub struct Recent {
    blocks: VecDeque<Vec<Record>>,
    /// How many records have been dropped: whole blocks.
    dropped: u64,
    last: Position,
    /// The index of each entry that holds an input, and where that begins.
    entries: VecDeque<(u64, Position)>,
    /// For each tick that has inputs: from its first to just after its last, and how many it has.
    ticks: BTreeMap<Tick, (Range<Position>, usize)>,
}

impl Recent {
    /// The next `count` inputs are of this entry and tick.
    pub fn expect(&mut self, index: u64, tick: Tick, count: usize) {
        let next = Position(self.last.0 + 1);
        if self.entries.back().is_none_or(|&(last, _)| last != index) {
            self.entries.push_back((index, next));
        }
        let (span, total) = self.ticks.entry(tick).or_insert((next..next, 0));
        span.end = Position(next.0 + count as u64);
        *total += count;
    }

    pub fn push(&mut self, tick: Tick, input: Input, previous: Position) -> Position {
        if self.last.0.is_multiple_of(BLOCK) {
            self.blocks.push_back(Vec::with_capacity(BLOCK as usize));
        }
        self.last.0 += 1;
        let back = u32::try_from(self.last.0 - previous.0).unwrap_or(u32::MAX);
        self.blocks.back_mut().expect("there is a block with room").push(Record { tick, input, back });
        self.last
    }

    /// No input for `tick` or a later one is before this.
    pub fn start_of_ticks(&self, tick: Tick) -> Position {
        self.ticks.range(tick..).map(|(_, (span, _))| span.start).min().unwrap_or(Position(self.last.0 + 1))
    }

    /// No input that was logged after `index` is before this.
    pub fn start_after(&self, index: u64) -> Position {
        let later = self.entries.get(self.entries.partition_point(|&(logged, _)| logged <= index));
        later.map_or(Position(self.last.0 + 1), |&(_, start)| start)
    }

    /// Visits the inputs of some bodies, from each one's latest back to `start`. It takes one step for all
    /// of them at a time, so that the memory fetches their records side by side.
    pub fn trace(&self, mut latest: Vec<Position>, start: Position, mut visit: impl FnMut(Tick, Input)) {
        let mut records = Vec::with_capacity(latest.len());
        while !latest.is_empty() {
            latest.retain(|&at| at >= start);
            records.extend(latest.iter().map(|&at| *self.get(at)));
            for (at, record) in latest.iter_mut().zip(records.drain(..)) {
                at.0 = at.0.saturating_sub(record.back.into());
                visit(record.tick, record.input);
            }
        }
    }

    /// The last tick of the longest run from `from` up to `through` that has about `most` inputs at most.
    pub fn last_tick_within(&self, from: Tick, through: Tick, most: usize) -> Tick {
        let mut total = 0;
        let over = self.ticks.range(from..=through).find(|(_, (_, count))| {
            total += count;
            total > most
        });
        over.map_or(through, |(&tick, _)| tick)
    }

    /// Every input for the ticks `from..=through`, among some others.
    pub fn around(&self, from: Tick, through: Tick) -> impl Iterator<Item = (Tick, Input)> {
        let spans = self.ticks.range(from..=through).map(|(_, (span, _))| span.start.0..span.end.0);
        let all = spans.reduce(|a, b| a.start.min(b.start)..a.end.max(b.end)).unwrap_or_default();
        all.map(|at| self.get(Position(at))).map(|record| (record.tick, record.input))
    }

    pub fn forget_before(&mut self, tick: Tick) {
        self.ticks = self.ticks.split_off(&tick);
        let start = self.start_of_ticks(tick);
        while self.dropped + BLOCK < start.0 {
            self.blocks.pop_front();
            self.dropped += BLOCK;
        }
        while self.entries.get(1).is_some_and(|&(_, next)| next <= start) {
            self.entries.pop_front();
        }
    }

    fn get(&self, at: Position) -> &Record {
        let at = at.0 - 1 - self.dropped;
        &self.blocks[(at / BLOCK) as usize][(at % BLOCK) as usize]
    }
}
