//! Runs once for all of a gate's players.

use quayside_world::{BodyId, Tick};

use super::fine::FineLayer;
use super::slice::{MOST_MEMBERS, Slice};
use super::view::{FarView, Level, SAMPLE_EVERY, SLICES};
use crate::{Record, View};

/// A slice's last showing is the base of its next delta for this long.
const LONGEST_GAP: u64 = 4 * SLICES;
/// A player's line has room for about 560 bytes a tick, and needs some of that for repairs.
const MOST_DELTA_BYTES: usize = 510;
/// Of that. Under it, a step back to finer cells will not pass it again.
const ROOMY_PERCENT: usize = 88;
/// A crowd that begins to jump makes one delta large, so cells grow only after two. Over this, one is enough, for two steps.
const WILD_PERCENT: usize = 130;
const LEVEL_STEP: u8 = 8;
const COARSEST: Level = Level(128);

/// All that is made of one tick.
#[derive(Debug)]
pub struct Pieces {
    pub tick: Tick,
    /// The tick of the showing that the delta is from. Without one there is no delta.
    pub base: Option<Tick>,
    pub delta: Vec<u8>,
    pub key: Vec<u8>,
    pub fine: FineLayer,
}

/// Its views are a pure function of final state. Its bytes depend on a slice's last three showings as well, so two encoders
/// that have had the same ticks for four seconds write the same bytes, and a player can go from one to the other.
#[derive(Debug)]
pub struct CrowdEncoder {
    most_delta_bytes: usize,
    slices: [Chain; SLICES as usize],
    views: Vec<View>,
}

type Poses = Vec<(BodyId, u8)>;

#[derive(Debug, Default)]
struct Chain {
    last: Option<Slice>,
    /// Of the last delta and the one before, unless they say nothing of how large the next will be.
    delta_bytes: [Option<usize>; 2],
    /// 20 and 10 ticks before its next showing: the tick, and those who were jumping or had an emote, by number.
    earlier: [(Option<Tick>, Poses); 2],
}

impl Default for CrowdEncoder {
    fn default() -> CrowdEncoder {
        CrowdEncoder::within(MOST_DELTA_BYTES)
    }
}

impl CrowdEncoder {
    /// While a slice's deltas are larger than this, its cells grow, up to a metre.
    pub fn within(most_delta_bytes: usize) -> CrowdEncoder {
        CrowdEncoder { most_delta_bytes, slices: Default::default(), views: Vec::new() }
    }

    /// Takes every body of a final tick, in any order. Ticks must rise. One that is left out costs three slices a showing.
    pub fn encode<'a>(&mut self, tick: Tick, everyone: impl Iterator<Item = &'a Record>) -> Option<Pieces> {
        let [own, next, last] = [0, 1, 2].map(|nth| FarView::slice_of_tick(tick + nth * SAMPLE_EVERY));
        let mut poses = [Vec::new(), Vec::new()];
        self.views.clear();
        for record in
            everyone.filter(|record| record.body().0 % SAMPLE_EVERY as u32 == (tick.0 % SAMPLE_EVERY) as u32)
        {
            match (record.view(), FarView::slice_of_body(record.body())) {
                (view, slice) if slice == own => self.views.push(view),
                (view, slice) if FarView::is_acting(view.pose) => {
                    poses[usize::from(slice == next)].push((view.body, view.pose))
                }
                _ => {}
            }
        }
        for (nth, (slice, mut poses)) in [last, next].into_iter().zip(poses).enumerate() {
            poses.sort_unstable();
            self.slices[slice].earlier[nth] = (Some(tick), poses);
        }
        self.views.sort_unstable_by_key(|view| view.body);
        self.views.dedup_by_key(|view| view.body);
        self.views.truncate(MOST_MEMBERS);
        self.slices[own].show(tick, &self.views, self.most_delta_bytes)
    }
}

impl Chain {
    fn show(&mut self, tick: Tick, views: &[View], most_bytes: usize) -> Option<Pieces> {
        let is_from = |nth: usize, ago: u64| self.earlier[nth].0.is_some_and(|then| then + ago == tick);
        if !is_from(0, 2 * SAMPLE_EVERY) || !is_from(1, SAMPLE_EVERY) {
            return None;
        }
        let base = self.last.take().filter(|last| last.tick < tick && tick.since(last.tick) <= LONGEST_GAP);
        let level =
            base.as_ref().map_or(Level::USUAL, |base| next_level(base.level, self.delta_bytes, most_bytes));
        let mut earlier = [0, 1].map(|nth| self.earlier[nth].1.iter().peekable());
        let far_view = |view: &View| {
            let poses = earlier.each_mut().map(|poses| {
                while poses.next_if(|(body, _)| *body < view.body).is_some() {}
                poses.next_if(|(body, _)| *body == view.body).map_or(0, |&(_, pose)| pose)
            });
            FarView::of(level, *view, poses)
        };
        let far_views = Vec::from_iter(views.iter().map(far_view));
        let (slice, delta) = match &base {
            Some(base) => base.encode_next(tick, level, &far_views),
            None => (Slice::first(tick, level, &far_views), Vec::new()),
        };
        // Joins, a gap or a change of level make one delta large, and a new encoder's first two are. None says how the next will be.
        let is_telling = base.as_ref().is_some_and(|base| {
            let has_settled = base.members.iter().any(|member| member.moves[1] != [0; 2]);
            has_settled
                && (base.level, base.tick + SLICES) == (level, tick)
                && slice.members.len() <= base.members.len() * 101 / 100
        });
        self.delta_bytes = [is_telling.then_some(delta.len()), self.delta_bytes[0]];
        let (key, fine) = (slice.encode_key(), FineLayer::new(&slice, views));
        self.last = Some(slice);
        Some(Pieces { tick, base: base.map(|base| base.tick), delta, key, fine })
    }
}

fn next_level(Level(side): Level, delta_bytes: [Option<usize>; 2], most_bytes: usize) -> Level {
    match delta_bytes {
        [Some(last), _] if last > most_bytes * WILD_PERCENT / 100 => {
            Level(side + 2 * LEVEL_STEP).min(COARSEST)
        }
        [Some(last), Some(before)] if last.min(before) > most_bytes => Level(side + LEVEL_STEP).min(COARSEST),
        [Some(last), _] if last < most_bytes * ROOMY_PERCENT / 100 => {
            Level(side - LEVEL_STEP).max(Level::USUAL)
        }
        _ => Level(side),
    }
}
