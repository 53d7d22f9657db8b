//! Runs once for all of a gate's players.

use std::sync::Arc;

use quayside_world::{BodyId, Tick};

use super::bends::Bend;
use super::coded::{CodedTick, Form};
use super::district_code::FULL_DEPTH;
use super::districts::{Atlas, District, Districts, Places};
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
    /// A slice that has more members is sent as districts, of eleven twelfths as many.
    pub members: usize,
    /// A slice that has more members has cells of at least [`Level::THRIFTY`].
    pub thrifty_above: usize,
}

impl Default for CrowdLimits {
    /// A player's line has room for about 850 bytes a tick, and needs some of that to join and to catch up in.
    fn default() -> CrowdLimits {
        CrowdLimits {
            delta_bytes: 620,
            members: 48_000 / SLICES as usize,
            thrifty_above: 30_000 / SLICES as usize,
        }
    }
}

impl CrowdLimits {
    /// The indices of a district's members, in a slice with these `views`, by number. None if no gate sends such a showing.
    pub fn members_of(self, district: District, views: &[View]) -> Option<Vec<u32>> {
        let places = Places::of(views, self.members);
        (places.fit() == (district == District::WHOLE))
            .then(|| places.members_of(district).map(|nth| nth as u32))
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
    chain: Chain,
    /// 20 and 10 ticks before its next showing.
    earlier: [Sample; 2],
    /// 10 ticks before its last turn to be shown.
    before_last_turn: Sample,
    /// At its last two turns to be shown, newest first.
    turns: [Sample; 2],
}

/// The showings of one slice.
#[derive(Debug, Default)]
struct Chain {
    /// Newest first.
    showings: Vec<Arc<Slice>>,
    /// What the next delta of the whole crowd can use of the newest.
    held: Option<Held>,
    /// The same for districts: the newest, and from how many periods its moves follow.
    atlas: Option<(Arc<Atlas>, u8)>,
}

impl CrowdEncoder {
    pub fn within(limits: CrowdLimits) -> CrowdEncoder {
        CrowdEncoder { limits, ..CrowdEncoder::default() }
    }

    /// Takes every body of a final tick, in any order. Ticks that are a multiple of [`SAMPLE_EVERY`] apart must rise. One that is left out costs three slices a showing.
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
        // One level for all districts, which overlap: that of the liveliest.
        let places = Places::of(views, limits.members);
        let showings = before.zip(self.turns[1].taken(2 * SLICES, tick));
        let past = Past { twenty_ticks_ago: earlier[0], showings: showings.map(<[_; 2]>::from) };
        let samples = Vec::from_iter(places.samples().iter().map(|members| members.map(|nth| nth as u32)));
        let least = if views.len() > limits.thrifty_above { Level::THRIFTY } else { Level::USUAL };
        let level = level::needed(tick, views, &samples, past, limits.delta_bytes)?.max(least);
        let far_views =
            Vec::from_iter(views.iter().zip(poses).map(|(&view, poses)| FarView::of(level, view, poses)));
        // Cells that have grown say that there is no room for bends.
        let bends = before
            .filter(|_| level == least)
            .map(|before| Bend::of_each(level, views, [before, earlier[0], earlier[1]]));

        let (mut was_there, mut is_there) = (before.map(each_among), each_among(views));
        let newcomers =
            views.iter().filter(|view| was_there.as_mut().is_some_and(|find| find(view).is_none()));
        let was_seen = |view| self.turns[0].size_of(view) > Size::SPECK || among(earlier[0], view).is_some();
        let leavers = Vec::from_iter(
            before.into_iter().flatten().filter(|view| is_there(view).is_none() && was_seen(view)),
        );
        let notes = Notes {
            sizes: shown.sizes_of(views),
            newcomers: newcomers.map(|view| Passage::of(view, [earlier[1], earlier[0]], false)).collect(),
            leavers: leavers.iter().map(|view| Passage::of(view, earlier, true)).collect(),
        };
        let leavers_at = leavers.iter().map(|view| [view.x, view.y]).collect();
        let showing =
            Showing { tick, level, far_views, places, notes, leavers_at, bends: bends.unwrap_or_default() };
        let form = self.chain.show(showing);
        Some(CodedTick { tick, form, fine: FineLayer::new(&self.chain.showings[0], views) })
    }
}

/// All that follows from final state alone.
struct Showing {
    tick: Tick,
    level: Level,
    far_views: Vec<FarView>,
    places: Places,
    notes: Notes,
    leavers_at: Vec<[u32; 2]>,
    bends: Vec<Bend>,
}

impl Chain {
    fn show(
        &mut self,
        Showing { tick, level, far_views, places, notes, leavers_at, bends }: Showing,
    ) -> Form {
        self.showings.retain(|old| old.tick < tick && tick.since(old.tick) <= LONGEST_LEAP as u64 * SLICES);
        let base = self.atlas.take().filter(|(base, _)| base.slice.tick + SLICES == tick);
        // A crowd that fits again is still one district, so that nobody needs a key for it.
        if !places.fit() || base.as_ref().is_some_and(|(base, _)| !base.places.fit()) {
            let (slice, depth) = match &base {
                Some((base, depth)) => (base.slice.followed_by(level, &far_views), FULL_DEPTH.min(depth + 1)),
                None => (Slice::first(tick, level, &far_views), 0),
            };
            let atlas = self.add(slice, places, Held::without_history(tick), depth);
            return Form::Districts(Districts::new(atlas, base, depth, (notes, leavers_at), bends));
        }
        let (slice, usual) = match self.showings.first().zip(self.held) {
            Some((base, held)) => {
                let (slice, delta) = base.encode_next(held.forgets(tick), tick, level, &far_views);
                (slice, Some((held, delta)))
            }
            None => (Slice::first(tick, level, &far_views), None),
        };
        let held = usual.as_ref().map_or(Held::without_history(tick), |(held, _)| held.next(tick));
        let earlier = self.showings.clone();
        let slice = self.add(slice, places, held, FULL_DEPTH.min(held.history)).slice.clone();
        let (notes, bends, checksum) = (notes.encode(&slice), Bend::encode(&slice, &bends), slice.checksum());
        let usual = usual.map(|(held, delta)| (held, [&notes[..], &delta].concat()));
        Form::Whole(Pieces {
            slice,
            earlier,
            usual,
            others: Default::default(),
            asked: Default::default(),
            notes,
            bends,
            checksum,
        })
    }

    fn add(&mut self, slice: Slice, places: Places, held: Held, depth: u8) -> Arc<Atlas> {
        let atlas = Arc::new(Atlas::new(Arc::new(slice), places));
        self.showings.insert(0, atlas.slice.clone());
        (self.held, self.atlas) = (Some(held), Some((atlas.clone(), depth)));
        atlas
    }
}
