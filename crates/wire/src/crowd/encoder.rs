//! Runs once for all of a gate's players.

use std::sync::Arc;

use quayside_world::{BodyId, Tick};

use super::districts::{self, DISTRICTS};
use super::fine::FineLayer;
use super::pieces::{Held, LONGEST_LEAP, Pieces};
use super::slice::Slice;
use super::view::{FarView, Level, SAMPLE_EVERY, SLICES};
use crate::{Record, View};

/// A crowd that begins to jump makes one delta large, so cells grow only after two. Over this share of the limit, one is enough.
const WILD_PERCENT: usize = 140;
/// Under this share, a step back to finer cells will not pass the limit again.
const ROOMY_PERCENT: usize = 94;
const LEAST_STEP: usize = 4;
/// 3 m. A crowd that swerves at a run needs 2.5.
const COARSEST: Level = Level(192);
/// About what a delta spends on one who has joined. Larger cells would not help with that.
const JOIN_BYTES: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct CrowdLimits {
    /// While a slice's deltas are larger than this, its cells grow.
    pub delta_bytes: usize,
    /// A slice that has more members is sent as districts of this many.
    pub members: usize,
}

impl Default for CrowdLimits {
    /// A player's line has room for about 560 bytes a tick, and needs some of that for repairs. A district is a fifth more
    /// than the 40,000 that a player is owed, as few stand at its centre.
    fn default() -> CrowdLimits {
        CrowdLimits { delta_bytes: 490, members: 48_000 / SLICES as usize }
    }
}

impl CrowdLimits {
    /// What a showing of a slice with these `views`, by number, may hold: the indices of each district's members.
    pub fn districts(self, views: &[View]) -> impl Iterator<Item = Vec<usize>> {
        districts::centres(views)
            .into_iter()
            .map(move |centre| districts::nearest(views, centre, self.members))
    }
}

/// All that is made of one tick.
#[derive(Debug)]
pub struct CodedTick {
    /// Each with its centre, in a view's steps. A crowd that fits is one district.
    districts: Vec<([u32; 2], Pieces)>,
}

impl CodedTick {
    pub fn tick(&self) -> Tick {
        self.district(0).tick()
    }

    #[inline]
    pub fn district(&self, nth: u8) -> &Pieces {
        &self.districts.get(usize::from(nth)).unwrap_or(&self.districts[0]).1
    }

    /// Whether the crowd fits, so that every district is all of it.
    #[inline]
    pub fn is_whole(&self) -> bool {
        self.districts.len() == 1
    }

    /// The one whose centre is nearest to a place, unless it is less than `margin` steps nearer than the `present` one's.
    #[inline]
    pub fn district_for(&self, at: [u32; 2], present: Option<u8>, margin: u64) -> u8 {
        if self.is_whole() {
            return present.unwrap_or(0);
        }
        let steps = |nth: &u8| districts::square_between(self.districts[usize::from(*nth)].0, at).isqrt();
        let nearest = (0..DISTRICTS as u8).min_by_key(steps).unwrap_or(0);
        present.filter(|present| steps(present) <= steps(&nearest) + margin).unwrap_or(nearest)
    }
}

/// Its views are a pure function of final state. Its bytes depend on a slice's last three showings as well, so two encoders
/// that have had the same ticks for four seconds at the usual level write the same bytes, and a player can go from one to
/// the other. While cells are larger, one that started later or missed a tick may settle at another level.
#[derive(Debug, Default)]
pub struct CrowdEncoder {
    limits: CrowdLimits,
    slices: [SliceEncoder; SLICES as usize],
    views: Vec<View>,
}

type Poses = Vec<(BodyId, u8)>;

#[derive(Debug, Default)]
struct SliceEncoder {
    /// One for each district.
    chains: Vec<Chain>,
    /// 20 and 10 ticks before its next showing: the tick, and those who were jumping or had an emote, by number.
    earlier: [(Option<Tick>, Poses); 2],
}

/// The showings of one slice of one district.
#[derive(Clone, Debug, Default)]
struct Chain {
    /// Newest first.
    showings: Vec<Arc<Slice>>,
    held: Option<Held>,
    /// Of the last delta and the one before, unless they say nothing of how large the next will be.
    delta_bytes: [Option<usize>; 2],
}

impl CrowdEncoder {
    pub fn within(limits: CrowdLimits) -> CrowdEncoder {
        CrowdEncoder { limits, ..CrowdEncoder::default() }
    }

    /// Takes every body of a final tick, in any order. Ticks must rise. One that is left out costs three slices a showing.
    pub fn encode<'a>(
        &mut self,
        tick: Tick,
        everyone: impl Iterator<Item = &'a Record>,
    ) -> Option<CodedTick> {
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
        self.slices[own].show(tick, &self.views, self.limits)
    }
}

impl SliceEncoder {
    fn show(&mut self, tick: Tick, views: &[View], limits: CrowdLimits) -> Option<CodedTick> {
        let is_from = |nth: usize, ago: u64| self.earlier[nth].0.is_some_and(|then| then + ago == tick);
        if !is_from(0, 2 * SAMPLE_EVERY) || !is_from(1, SAMPLE_EVERY) {
            return None;
        }
        let mut earlier = [0, 1].map(|nth| self.earlier[nth].1.iter().peekable());
        let poses = Vec::from_iter(views.iter().map(|view| {
            earlier.each_mut().map(|poses| {
                while poses.next_if(|(body, _)| *body < view.body).is_some() {}
                poses.next_if(|(body, _)| *body == view.body).map_or(0, |&(_, pose)| pose)
            })
        }));
        // Districts begin as copies of the whole crowd and end once they are that again, so nobody needs a key for it.
        let fits = views.len() <= limits.members;
        let first = self.chains.first().cloned().unwrap_or_default();
        let are_alike = || self.chains.iter().skip(1).all(|it| it.showings.first() == first.showings.first());
        let (count, common_level) =
            (if fits && are_alike() { 1 } else { DISTRICTS }, first.next_level(limits.delta_bytes));
        self.chains.resize(count, first);
        let centres = if count > 1 { districts::centres(views) } else { Default::default() };
        let show = |(chain, centre): (&mut Chain, _)| {
            if fits {
                return (centre, chain.show(tick, common_level, views, &poses));
            }
            let nearest = districts::nearest(views, centre, limits.members);
            let (views, poses): (Vec<_>, Vec<_>) =
                nearest.into_iter().map(|nth| (views[nth], poses[nth])).unzip();
            (centre, chain.show(tick, chain.next_level(limits.delta_bytes), &views, &poses))
        };
        Some(CodedTick { districts: self.chains.iter_mut().zip(centres).map(show).collect() })
    }
}

impl Chain {
    fn show(&mut self, tick: Tick, level: Level, views: &[View], poses: &[[u8; 2]]) -> Pieces {
        self.showings.retain(|old| old.tick < tick && tick.since(old.tick) <= LONGEST_LEAP as u64 * SLICES);
        let far_views =
            Vec::from_iter(views.iter().zip(poses).map(|(&view, &poses)| FarView::of(level, view, poses)));
        let (slice, usual, bytes) = match self.showings.first().zip(self.held) {
            Some((base, held)) => {
                let (slice, delta) = base.encode_next(held.forgets(tick), tick, level, &far_views);
                // A change of level or a short history makes one delta large.
                let is_telling = held.is_full() && (base.level, base.tick + SLICES) == (level, tick);
                let for_joins = JOIN_BYTES * slice.members.len().saturating_sub(base.members.len());
                let bytes = is_telling.then_some(delta.len().saturating_sub(for_joins));
                (slice, Some((held, delta)), bytes)
            }
            None => (Slice::first(tick, level, &far_views), None, None),
        };
        self.held = Some(usual.as_ref().map_or(Held::without_history(tick), |(held, _)| held.next(tick)));
        self.delta_bytes = [bytes, self.delta_bytes[0]];
        let (fine, slice, earlier) = (FineLayer::new(&slice, views), Arc::new(slice), self.showings.clone());
        self.showings.insert(0, slice.clone());
        Pieces { slice, earlier, usual, others: Default::default(), fine }
    }

    /// Cells twice as wide save about a third of the bytes, so they change by at least as much as the bytes must.
    fn next_level(&self, most: usize) -> Level {
        let side = usize::from(self.showings.first().map_or(Level::USUAL, |last| last.level).0);
        let side = match self.delta_bytes {
            [Some(last), _] if last > most * WILD_PERCENT / 100 => side * last * last / (most * most),
            [Some(last), Some(before)] if last.min(before) > most => {
                (side * last / most).max(side + LEAST_STEP)
            }
            [Some(last), _] if last < most * ROOMY_PERCENT / 100 => {
                (side * last / most).min(side - LEAST_STEP)
            }
            _ => side,
        };
        // In whole steps, so that encoders which began at different times come to the same level.
        Level(((side / LEAST_STEP * LEAST_STEP).min(COARSEST.0.into()) as u8).max(Level::USUAL.0))
    }
}
