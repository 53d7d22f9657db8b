//! Of a crowd that is too large for a player's line, they are sent a *district*: the bodies that are nearest to a centre near them.
//!
//! A district's members follow from its centre and the showing alone, so any gate can go on from another's. It is a little larger than what
//! a player is owed, so players who stand near each other share one. Each is coded when it is first asked for.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use super::bends::Bend;
use super::chosen::Chosen;
use super::district_code::{Codes, DISTRICT_DELTA, DISTRICT_KEY};
use super::notes::{Notes, Passage};
use super::slice::Slice;
use crate::View;

/// A centre is a whole number of 2 m, which are `2^8` steps.
const FINEST_SHIFT: u32 = 8;
/// The coarsest lattice of centres that is tried has them 64 m apart.
const COARSEST_SHIFT: u32 = 13;
/// A player is given a district that lacks no more than one in so many of those whom they are owed, and keeps it up to the second.
const LACKS_ONE_IN: [usize; 2] = [300, 160];
/// The level is chosen for districts in this many bands from south to north, and in each band so many from west to east.
const BANDS: usize = 4;
const COLUMNS: usize = 3;

/// Its centre: east in the low half, and north in the high.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct District(pub u32);

impl Default for District {
    fn default() -> District {
        District::WHOLE
    }
}

impl District {
    /// Everyone.
    pub const WHOLE: District = District(u32::MAX);
    /// One that nothing can go on from.
    pub const UNKNOWN: District = District(u32::MAX - 1);

    /// That of the nearest centre, on a lattice of `2^shift` steps.
    fn near(at: [u32; 2], shift: u32) -> District {
        let [east, north] =
            at.map(|steps| ((steps >> (shift - 1)).div_ceil(2) << (shift - FINEST_SHIFT)).min(1 << 15));
        District(east | north << 16)
    }

    fn centre(self) -> [u32; 2] {
        [self.0 & 0xffff, self.0 >> 16].map(|it| it << FINEST_SHIFT)
    }
}

/// Where a showing's members are, by axis, in steps. Floats hold those exactly, and round their squares alike everywhere.
#[derive(Debug)]
pub struct Places {
    axes: [Vec<f32>; 2],
    /// A showing that has no more members has no districts.
    most: usize,
}

impl Places {
    pub fn of(views: &[View], most: usize) -> Places {
        let axis = |of: fn(&View) -> u32| views.iter().map(|view| of(view) as f32).collect();
        Places { axes: [axis(|it| it.x), axis(|it| it.y)], most }
    }

    pub fn fit(&self) -> bool {
        self.axes[0].len() <= self.most
    }

    pub fn members_of(&self, district: District) -> Chosen {
        self.nearest(district.centre(), if self.fit() { usize::MAX } else { self.in_a_district() })
    }

    /// An eleventh more than those who are owed.
    fn in_a_district(&self) -> usize {
        (self.most * 11).div_ceil(12)
    }

    fn owed(&self) -> usize {
        (self.most * 5).div_ceil(6)
    }

    /// The members of districts whose centres are the middles of equal shares of the crowd, or of the whole crowd if it fits.
    pub fn samples(&self) -> Vec<Chosen> {
        if self.fit() {
            return vec![self.members_of(District::WHOLE)];
        }
        let mut places =
            Vec::from_iter(self.axes[0].iter().zip(&self.axes[1]).map(|(&x, &y)| [x as u32, y as u32]));
        places.sort_unstable_by_key(|&[x, y]| (y, x));
        let (in_a_band, mut samples) = (places.len().div_ceil(BANDS), Vec::new());
        for band in places.chunks_mut(in_a_band) {
            band.sort_unstable();
            let middles = band.chunks(band.len().div_ceil(COLUMNS)).map(|share| share[share.len() / 2]);
            samples.extend(middles.map(|at| self.nearest(at, self.in_a_district())));
        }
        samples
    }

    fn middle(&self) -> [u32; 2] {
        self.axes
            .each_ref()
            .map(|all| (all.iter().map(|&it| it as u64).sum::<u64>() / all.len().max(1) as u64) as u32)
    }

    fn nearest(&self, to: [u32; 2], most: usize) -> Chosen {
        let [xs, ys] = &self.axes;
        Chosen::least(&Vec::from_iter(xs.iter().zip(ys).map(|(&x, &y)| square([x, y], to))), most)
    }
}

/// Of the distance.
#[inline]
fn square([x, y]: [f32; 2], to: [u32; 2]) -> f32 {
    let (east, north) = (x - to[0] as f32, y - to[1] as f32);
    east * east + north * north
}

/// Values that are made by whichever thread first asks for them.
#[derive(Debug)]
struct Cache<K, V>(Mutex<BTreeMap<K, Arc<OnceLock<V>>>>);

impl<K, V> Default for Cache<K, V> {
    fn default() -> Self {
        Cache(Mutex::default())
    }
}

impl<K: Ord, V: Clone> Cache<K, V> {
    fn get(&self, key: K, make: impl FnOnce() -> V) -> V {
        let mut map = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let cell = map.entry(key).or_default();
        if let Some(value) = cell.get() {
            return value.clone();
        }
        let cell = cell.clone();
        drop(map);
        cell.get_or_init(make).clone()
    }
}

/// A whole showing, and who is in each of its districts.
#[derive(Debug)]
pub struct Atlas {
    pub slice: Arc<Slice>,
    pub places: Places,
    members: Cache<District, Arc<Chosen>>,
}

impl Atlas {
    pub fn new(slice: Arc<Slice>, places: Places) -> Atlas {
        Atlas { slice, places, members: Cache::default() }
    }

    fn members(&self, district: District) -> Arc<Chosen> {
        self.members.get(district, || Arc::new(self.places.members_of(district)))
    }
}

/// What a district's pieces share, whichever they start from.
#[derive(Debug)]
pub struct Shared {
    pub checksum: u32,
    notes: Vec<u8>,
    pub bends: Arc<[u8]>,
}

/// All that is made of a showing that has districts, or whose last had.
#[derive(Debug)]
pub struct Districts {
    pub atlas: Arc<Atlas>,
    /// The showing of a period before, if this gate has made it, and from how many periods its moves follow.
    pub base: Option<(Arc<Atlas>, u8)>,
    pub depth: u8,
    codes: Codes,
    /// Of everyone, and where each of its leavers last was.
    notes: Notes,
    leavers_at: Vec<[u32; 2]>,
    /// About how long a delta is.
    pub usual_bytes: usize,
    bends: Vec<Bend>,
    /// The members who have one.
    bent: Vec<u32>,
    /// What a checksum covers of each member.
    words: Vec<[u8; 16]>,
    shared: Cache<District, Arc<Shared>>,
    pieces: Cache<(Option<District>, District), Arc<[u8]>>,
}

impl Districts {
    pub fn new(
        atlas: Arc<Atlas>,
        base: Option<(Arc<Atlas>, u8)>,
        depth: u8,
        (notes, leavers_at): (Notes, Vec<[u32; 2]>),
        bends: Vec<Bend>,
    ) -> Districts {
        let members = &atlas.slice.members;
        let codes = Codes::new(base.as_ref().map_or(&[], |(base, _)| &base.slice.members), members, depth);
        let words = members.iter().map(|member| member.view.checked_bytes()).collect();
        let bent =
            Vec::from_iter((0..).zip(&bends).filter(|&(_, &it)| it != Bend::default()).map(|(nth, _)| nth));
        let in_a_district = atlas.places.in_a_district().min(members.len());
        let (shared, pieces) = Default::default();
        // All but the moves takes about an eighth.
        let usual_bytes = (codes.mean_bits() * in_a_district as f32 / 7.0) as usize;
        Districts {
            atlas,
            base,
            depth,
            codes,
            notes,
            leavers_at,
            usual_bytes,
            bends,
            bent,
            words,
            shared,
            pieces,
        }
    }

    /// Whether any district may.
    pub fn has_bends(&self) -> bool {
        Bend::are_needed(self.bent.len(), self.atlas.places.in_a_district().min(self.words.len()))
    }

    /// The `present` one while it will do, and otherwise that of the coarsest lattice which has one that will.
    pub fn choose(&self, at: Option<[u32; 2]>, present: District) -> District {
        let places = &self.atlas.places;
        let at = at.unwrap_or_else(|| places.middle());
        let owed = places.nearest(at, places.owed());
        let will_do = |district: District, one_in: usize| {
            owed.without(&self.atlas.members(district)).count() * one_in <= places.owed()
        };
        if present < District::UNKNOWN && will_do(present, LACKS_ONE_IN[1]) {
            return present;
        }
        let mut lattices = (FINEST_SHIFT + 1..=COARSEST_SHIFT).rev().map(|shift| District::near(at, shift));
        lattices
            .find(|&district| will_do(district, LACKS_ONE_IN[0]))
            .unwrap_or(District::near(at, FINEST_SHIFT))
    }

    /// A key, or a delta `from` a district of the base.
    pub fn piece(&self, from: Option<District>, to: District) -> Arc<[u8]> {
        self.pieces.get((from, to), || {
            let (showing, members, shared) = (&*self.atlas.slice, self.atlas.members(to), self.shared(to));
            let (first, code) = match from.zip(self.base.as_ref()) {
                None => (DISTRICT_KEY, self.codes.key(showing, to, &members)),
                Some((from, (base, _))) => {
                    let (showings, members) = ([&*base.slice, showing], [&*base.members(from), &members]);
                    (DISTRICT_DELTA, self.codes.delta(showings, (from != to).then_some(to), members))
                }
            };
            [&shared.notes[..], &[first, showing.level.0], &shared.checksum.to_le_bytes(), &code]
                .concat()
                .into()
        })
    }

    pub fn shared(&self, district: District) -> Arc<Shared> {
        self.shared.get(district, || {
            let (whole, members) = (&self.atlas.slice, self.atlas.members(district));
            let checksum = Slice::checksum_of_bytes(
                whole.tick,
                whole.level,
                members.map(|nth| self.words[nth]).as_flattened(),
            );
            let has_bends =
                Bend::are_needed(self.bent.iter().filter(|&&nth| members.has(nth)).count(), members.count());
            if self.notes == Notes::default() && !has_bends {
                return Arc::new(Shared { checksum, notes: Vec::new(), bends: Arc::default() });
            }
            let slice = Slice::of(whole.tick, whole.level, district, members.map(|nth| whole.members[nth]));
            let bends = if has_bends { members.map(|nth| self.bends[nth]) } else { Vec::new() };
            let notes = self.notes_of(district, &slice, &members).encode(&slice);
            Arc::new(Shared { checksum, notes, bends: Bend::encode(&slice, &bends).into() })
        })
    }

    /// Its leavers are those who were last seen no further from its centre than its members are.
    fn notes_of(&self, district: District, slice: &Slice, members: &Chosen) -> Notes {
        let (places, centre) = (&self.atlas.places, district.centre());
        let mut edge = if places.fit() { f32::INFINITY } else { 0.0 };
        members
            .each(|nth| edge = edge.max(square(places.axes.each_ref().map(|it| it[nth as usize]), centre)));
        let leavers = self.notes.leavers.iter().zip(&self.leavers_at);
        let leavers = leavers.filter(|(_, at)| square(at.map(|it| it as f32), centre) <= edge);
        let is_member =
            |it: &&Passage| slice.members.binary_search_by_key(&it.body, |it| it.view.body).is_ok();
        let mut sizes =
            if self.notes.sizes.is_empty() { Vec::new() } else { members.map(|nth| self.notes.sizes[nth]) };
        if sizes.iter().all(|&size| size == crate::Size::GROWN) {
            sizes.clear();
        }
        Notes {
            sizes,
            newcomers: self.notes.newcomers.iter().filter(is_member).copied().collect(),
            leavers: leavers.map(|(&leaver, _)| leaver).collect(),
        }
    }
}
