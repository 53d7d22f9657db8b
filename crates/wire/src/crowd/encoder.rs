//! Runs once for all of a gate's players.

use std::sync::Arc;

use quayside_world::{BodyId, Tick};

use super::districts::{self, DISTRICTS};
use super::fine::FineLayer;
use super::level::{self, Past, among, each_among};
use super::notes::{Notes, Passage};
use super::pieces::{Held, LONGEST_LEAP, Pieces};
use super::slice::Slice;
use super::view::{FarView, Level, SAMPLE_EVERY, SLICES};
use crate::{Record, Size, View};

#[derive(Clone, Copy, Debug)]
pub struct CrowdLimits {
    /// While a slice's deltas would be larger than this, its cells grow.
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

/// Its views and their level are a pure function of final state. Its bytes depend on a slice's last three showings as well, so
/// two encoders that have had the same ticks for some seconds write the same bytes, and a player can go from one to the other.
#[derive(Debug, Default)]
pub struct CrowdEncoder {
    limits: CrowdLimits,
    slices: [SliceEncoder; SLICES as usize],
}

/// A slice's views in one tick, by number.
#[derive(Debug, Default)]
struct Sample {
    tick: Option<Tick>,
    views: Vec<View>,
    /// Those who are not grown.
    small: Vec<(BodyId, Size)>,
}

impl Sample {
    fn of(tick: Tick, mut records: Vec<Record>) -> Sample {
        records.sort_unstable_by_key(Record::body);
        records.dedup_by_key(|record| record.body());
        let small = records.iter().map(|it| (it.body(), it.size())).filter(|&(_, size)| size < Size::GROWN);
        Sample { tick: Some(tick), views: records.iter().map(Record::view).collect(), small: small.collect() }
    }

    fn size_of(&self, view: &View) -> Size {
        let found = self.small.binary_search_by_key(&view.body, |&(body, _)| body);
        found.map_or(Size::GROWN, |nth| self.small[nth].1.coarse())
    }

    /// None if all of these are grown.
    fn sizes_of(&self, views: &[View]) -> Vec<Size> {
        let size_of = |view| self.size_of(view);
        let has_small = views.iter().any(|view| size_of(view) < Size::GROWN);
        if has_small { views.iter().map(size_of).collect() } else { Vec::new() }
    }

    fn taken(&self, ticks_before: u64, tick: Tick) -> Option<&[View]> {
        self.tick.filter(|&then| then + ticks_before == tick).map(|_| &self.views[..])
    }
}

#[derive(Debug, Default)]
struct SliceEncoder {
    /// One for each district.
    chains: Vec<Chain>,
    /// 20 and 10 ticks before its next showing.
    earlier: [Sample; 2],
    /// 10 ticks before its last turn to be shown.
    before_last_turn: Sample,
    /// At its last two turns to be shown, newest first.
    turns: [Sample; 2],
}

/// The showings of one slice of one district.
#[derive(Clone, Debug, Default)]
struct Chain {
    /// Newest first.
    showings: Vec<Arc<Slice>>,
    held: Option<Held>,
}

impl CrowdEncoder {
    pub fn within(limits: CrowdLimits) -> CrowdEncoder {
        CrowdEncoder { limits, ..CrowdEncoder::default() }
    }

    /// Takes every body of a final tick, in any order. Ticks must rise. One that is left out costs three slices a showing.
    /// It costs one of them another if its members have changed, and two more in a crowd that is large and lively.
    pub fn encode<'a>(
        &mut self,
        tick: Tick,
        everyone: impl Iterator<Item = &'a Record>,
    ) -> Option<CodedTick> {
        let shown = self.take_samples(tick, everyone);
        let slice = &mut self.slices[FarView::slice_of_tick(tick)];
        let coded = slice.show(tick, &shown, self.limits);
        slice.note_turn(shown);
        coded
    }

    /// Takes a tick that was left out, and has come since. It is not shown, but later showings that need it can be made.
    pub fn mend<'a>(&mut self, tick: Tick, everyone: impl Iterator<Item = &'a Record>) {
        let own = self.take_samples(tick, everyone);
        self.slices[FarView::slice_of_tick(tick)].note_turn(own);
    }

    /// Keeps those of the two slices that are shown 10 and 20 ticks later, and returns that of the tick's own.
    fn take_samples<'a>(&mut self, tick: Tick, everyone: impl Iterator<Item = &'a Record>) -> Sample {
        let [next, last] = [1, 2].map(|nth| FarView::slice_of_tick(tick + nth * SAMPLE_EVERY));
        let mut records = [Vec::new(), Vec::new(), Vec::new()];
        for record in
            everyone.filter(|record| record.body().0 % SAMPLE_EVERY as u32 == (tick.0 % SAMPLE_EVERY) as u32)
        {
            let slice = FarView::slice_of_body(record.body());
            records[usize::from(slice == next) + 2 * usize::from(slice == last)].push(*record);
        }
        let [own, ten_before, twenty_before] = records.map(|records| Sample::of(tick, records));
        if self.slices[last].earlier[0].tick < Some(tick) {
            self.slices[last].earlier[0] = twenty_before;
        }
        let next = &mut self.slices[next];
        if next.earlier[1].tick < Some(tick) {
            next.before_last_turn = std::mem::replace(&mut next.earlier[1], ten_before);
        }
        own
    }
}

impl SliceEncoder {
    fn note_turn(&mut self, sample: Sample) {
        if self.turns[0].tick < sample.tick {
            self.turns[1] = std::mem::replace(&mut self.turns[0], sample);
        }
    }

    /// Whether there are no newcomers or leavers to note, as far as can be told without the last turn. A body's number is never
    /// used again, so whoever was there before that turn and after it was there in it, and anyone else was still a speck.
    fn has_kept_its_members(&self, tick: Tick, views: &[View]) -> bool {
        let are_the_same = |then: &[View]| then.iter().map(|it| it.body).eq(views.iter().map(|it| it.body));
        self.before_last_turn.taken(SLICES + SAMPLE_EVERY, tick).is_some_and(are_the_same)
            && self.earlier[0].taken(2 * SAMPLE_EVERY, tick).is_some_and(are_the_same)
    }

    fn show(&mut self, tick: Tick, shown: &Sample, limits: CrowdLimits) -> Option<CodedTick> {
        let views = &shown.views[..];
        let earlier =
            [self.earlier[0].taken(2 * SAMPLE_EVERY, tick)?, self.earlier[1].taken(SAMPLE_EVERY, tick)?];
        let before = self.turns[0].taken(SLICES, tick);
        // Its notes might not be those of other gates.
        if before.is_none() && !self.has_kept_its_members(tick, views) {
            return None;
        }
        let mut finders = earlier.map(each_among);
        let poses_of = |view: &View| finders.each_mut().map(|find| find(view).map_or(0, |it| it.pose));
        let poses = Vec::from_iter(views.iter().map(poses_of));
        // Districts begin as copies of the whole crowd and end once they are that again, so nobody needs a key for it.
        let fits = views.len() <= limits.members;
        let first = self.chains.first().cloned().unwrap_or_default();
        let are_alike = || self.chains.iter().skip(1).all(|it| it.showings.first() == first.showings.first());
        let count = if fits && are_alike() { 1 } else { DISTRICTS };
        let centres = if count > 1 { districts::centres(views) } else { Default::default() };
        let members = Vec::from_iter(
            centres[..count].iter().map(|&centre| districts::nearest(views, centre, limits.members)),
        );

        // One level for all districts, which overlap: that of the liveliest.
        let showings = before.zip(self.turns[1].taken(2 * SLICES, tick));
        let past = Past { twenty_ticks_ago: earlier[0], showings: showings.map(<[_; 2]>::from) };
        let level = level::needed(tick, views, &members, past, limits.delta_bytes)?;
        let far_views =
            Vec::from_iter(views.iter().zip(poses).map(|(&view, poses)| FarView::of(level, view, poses)));
        let mut was_there = before.map(each_among);
        let is_new = Vec::from_iter(
            views.iter().map(|view| was_there.as_mut().is_some_and(|find| find(view).is_none())),
        );
        self.chains.resize(count, first);
        let was_seen = |view| self.turns[0].size_of(view) > Size::SPECK || among(earlier[0], view).is_some();
        let mut leavers = leavers_by_district(before.unwrap_or_default(), views, limits).into_iter();
        let chains = self.chains.iter_mut().zip(centres).zip(&members);
        let districts = chains.map(|((chain, centre), members)| {
            let newcomers = members.iter().filter(|&&nth| is_new[nth]).map(|&nth| &views[nth]);
            let (views, far_views): (Vec<_>, Vec<_>) =
                members.iter().map(|&nth| (views[nth], far_views[nth])).unzip();
            let newcomer = |view| Passage::of(view, [earlier[1], earlier[0]], false);
            let leaver = |view| Passage::of(view, earlier, true);
            let notes = Notes {
                sizes: shown.sizes_of(&views),
                newcomers: newcomers.map(newcomer).collect(),
                leavers: leavers
                    .next()
                    .into_iter()
                    .flatten()
                    .filter(|view| was_seen(view))
                    .map(leaver)
                    .collect(),
            };
            (centre, chain.show(tick, level, &views, &far_views, &notes))
        });
        Some(CodedTick { districts: districts.collect() })
    }
}

/// Those of each district a period `before` who are no longer among the `views`, whether or not this encoder showed them then.
fn leavers_by_district<'a>(before: &'a [View], views: &[View], limits: CrowdLimits) -> Vec<Vec<&'a View>> {
    let has_left = |view: &&View| among(views, view).is_none();
    let all = Vec::from_iter(before.iter().filter(has_left));
    if all.is_empty() || before.len() <= limits.members {
        return vec![all; DISTRICTS];
    }
    let leavers =
        |members: Vec<usize>| members.into_iter().map(|nth| &before[nth]).filter(has_left).collect();
    limits.districts(before).map(leavers).collect()
}

impl Chain {
    fn show(
        &mut self,
        tick: Tick,
        level: Level,
        views: &[View],
        far_views: &[FarView],
        notes: &Notes,
    ) -> Pieces {
        self.showings.retain(|old| old.tick < tick && tick.since(old.tick) <= LONGEST_LEAP as u64 * SLICES);
        let (slice, usual) = match self.showings.first().zip(self.held) {
            Some((base, held)) => {
                let (slice, delta) = base.encode_next(held.forgets(tick), tick, level, far_views);
                (slice, Some((held, delta)))
            }
            None => (Slice::first(tick, level, far_views), None),
        };
        self.held = Some(usual.as_ref().map_or(Held::without_history(tick), |(held, _)| held.next(tick)));
        let (fine, slice, earlier) = (FineLayer::new(&slice, views), Arc::new(slice), self.showings.clone());
        self.showings.insert(0, slice.clone());
        let notes = notes.encode(&slice);
        let usual = usual.map(|(held, delta)| (held, [&notes[..], &delta].concat()));
        Pieces { slice, earlier, usual, others: Default::default(), notes, fine }
    }
}
