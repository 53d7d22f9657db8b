//! What players were shown, for the checker to hold against the replay.

use quayside_wire::{Time, View};
use quayside_world::{BodyId, StateSum, Tick};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

/// The finaliser of SplitMix64 (Steele, Lea and Flood, 2014).
pub(crate) const fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// A body's id in the upper half, and a hash of its view in the lower. That is even, and never zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ViewMark(pub u64);

impl ViewMark {
    #[inline]
    pub fn of(body: BodyId, view: &View) -> ViewMark {
        let place = u64::from(view.x) | u64::from(view.y) << 22;
        let hash = mix(place | u64::from(view.z) << 44 | u64::from(view.facing) << 56) >> 32;
        // The pose has no room in that word, so it turns eight bits of the hash.
        ViewMark::from_halves(body, ((hash as u32 ^ u32::from(view.pose) << 8) & !1).max(2))
    }

    pub fn from_halves(body: BodyId, hash: u32) -> ViewMark {
        ViewMark(u64::from(body.0) << 32 | u64::from(hash))
    }

    pub fn body(self) -> BodyId {
        BodyId((self.0 >> 32) as u32)
    }
}

/// The final views of some bodies in one tick, as they were received.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FinalViews {
    pub tick: Tick,
    pub bodies: RoaringBitmap,
    sum: u64,
}

impl FinalViews {
    /// Each body may come once.
    pub fn of(tick: Tick, marks: impl IntoIterator<Item = ViewMark>) -> FinalViews {
        let (mut bodies, mut sum) = (Vec::new(), 0u64);
        for mark in marks {
            bodies.push(mark.body().0);
            sum = sum.wrapping_add(mix(mark.0));
        }
        bodies.sort_unstable();
        let mut bodies = RoaringBitmap::from_sorted_iter(bodies).expect("each body comes once");
        bodies.optimize();
        FinalViews { tick, bodies, sum }
    }

    /// Whether players got exactly the true views. `truth` gives none for a body that is not in the tick.
    pub fn agree_with(&self, mut truth: impl FnMut(BodyId) -> Option<ViewMark>) -> bool {
        let add = |sum: u64, body| Some(sum.wrapping_add(mix(truth(BodyId(body))?.0)));
        self.bodies.iter().try_fold(0, add) == Some(self.sum)
    }
}

/// A query for a body's exact final state, and what came of it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exact {
    pub asked: Time,
    pub tick: Tick,
    pub body: BodyId,
    pub outcome: Outcome,
    /// `StateSum::of(&[body])`. None if the venue said that the tick has no such body, or did not answer.
    pub state: Option<StateSum>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Answered,
    NoLongerKept,
    /// The gate could not find out, however often the client asked.
    NotNow,
    /// The player left, or the run ended, first.
    NotAwaited,
}

/// Everyone that one honest player was shown in a run of consecutive ticks. Only some are taken.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ViewSample {
    pub body: BodyId,
    /// A player who has asked for less is owed only their nearest.
    pub is_owed_farther: bool,
    /// One for each of [`ViewSample::TICKS`] ticks, in order, even if nothing came for it.
    pub frames: Vec<SampledFrame>,
}

impl ViewSample {
    /// A body that is sent at 5 Hz or better comes at least once in this many ticks.
    pub const TICKS: u64 = 6;
}

/// Whose provisional and whose final state in this tick came, the player's own included.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SampledFrame {
    pub tick: Tick,
    pub provisional: Vec<BodyId>,
    pub fin: Vec<BodyId>,
}
