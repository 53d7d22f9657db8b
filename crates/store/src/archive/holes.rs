//! Which ticks a store has lost, from its listing. Only the file after a gap is read, as the gap may be idle ticks.

use std::collections::BTreeMap;

use quayside_cluster::protocol::history::SEGMENT_TICKS;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::{History, HistoryError, Kind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hole {
    pub after: Tick,
    /// What the last missing segment is named for.
    pub through: Tick,
}

impl Hole {
    pub fn covers(&self, other: &Hole) -> bool {
        self.after <= other.after && other.through <= self.through
    }
}

#[derive(Default)]
pub(super) struct HoleFinder {
    /// For each segment that was found after a gap in the listing: the one that it says it follows.
    follows: BTreeMap<Tick, Tick>,
}

impl HoleFinder {
    /// In every generation, oldest first. `stored` are the store's segments, in order, and the latest should be `end`.
    pub fn find(&mut self, history: &History, stored: &[Tick], end: Tick) -> Result<Vec<Hole>, HistoryError> {
        self.find_in(history, stored, spans(history, end)?)
    }

    /// Each span is the tick before a stretch, and what its last segment is named for.
    pub fn find_in(
        &mut self,
        history: &History,
        stored: &[Tick],
        spans: Vec<(Tick, Tick)>,
    ) -> Result<Vec<Hole>, HistoryError> {
        let mut holes = Vec::new();
        for (mut reached, end) in spans {
            for &tick in &stored[stored.partition_point(|&tick| tick <= reached)..] {
                if tick > end {
                    break;
                } else if tick > reached + SEGMENT_TICKS {
                    holes.push(Hole { after: reached, through: self.follows(history, tick)? });
                }
                reached = tick;
            }
            holes.push(Hole { after: reached, through: end });
        }
        holes.retain(|hole| hole.after < hole.through);
        Ok(holes)
    }

    /// The segment that comes before this one in a whole history. Only idle ticks lie between them.
    fn follows(&mut self, history: &History, tick: Tick) -> Result<Tick, HistoryError> {
        if let Some(&before) = self.follows.get(&tick) {
            return Ok(before);
        }
        let idle = match history.read(Kind::Segment, tick, |file| Ok(file.segment()?.1)) {
            Err(error) if error.is_in_the_history() => None,
            read => read?,
        };
        Ok(*self.follows.entry(tick).or_insert(idle.map_or(tick - SEGMENT_TICKS, |idle| idle.after)))
    }
}

/// For each generation, the tick before its history, and what its last segment is named for.
fn spans(history: &History, end: Tick) -> Result<Vec<(Tick, Tick)>, HistoryError> {
    let start = history.ticks(Kind::Opening)?.last().map_or(Tick::OPENING, |&(tick, _)| tick);
    let earlier = match history.stretches() {
        Err(error) if error.is_in_the_history() => Vec::new(),
        read => read?,
    };
    let earlier = earlier.iter().rev().skip(1).rev();
    let named = |last: Tick| Tick(last.0.next_multiple_of(SEGMENT_TICKS));
    Ok(earlier.map(|it| (it.start.0, named(it.last))).chain([(start, end)]).collect())
}

impl History {
    /// All that it lacks, if its last segment should be `end`.
    pub fn holes(&self, end: Tick) -> Result<Vec<Hole>, HistoryError> {
        let stored = Vec::from_iter(self.segments()?.into_iter().map(|(tick, _)| tick));
        HoleFinder::default().find(self, &stored, end)
    }
}
