//! Fingerprints of the crowd. They are sums, so they are the same under any cut and in any order.
//! They expose accidents, not adversaries: everyone who contributes to one is a member of the cluster.

use std::iter::Sum;
use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::{BodyId, Tick};

/// The finaliser of SplitMix64 (Steele, Lea and Flood, 2014): a bijection in which every bit in
/// affects every bit out.
#[inline]
pub(crate) const fn mix(word: u64) -> u64 {
    let word = word.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}

/// The sum of the hashes of some bodies' whole states.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateSum(pub u64);

impl Sum for StateSum {
    fn sum<I: Iterator<Item = StateSum>>(parts: I) -> StateSum {
        StateSum(parts.fold(0, |sum, part| sum.wrapping_add(part.0)))
    }
}

/// Stands for the whole history up to and including one tick. The opening's is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub u64);

impl Digest {
    /// The digest of `tick`, given that this is the digest of the tick before.
    pub fn then(self, tick: Tick, crowd: StateSum) -> Digest {
        Digest(mix(mix(mix(self.0) ^ tick.0) ^ crowd.0))
    }
}

impl std::fmt::Display for Digest {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// Who is in a set of bodies. A count alone would miss one body lost and another doubled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberHash {
    pub count: u32,
    pub ids: u64,
}

impl MemberHash {
    pub fn of(bodies: impl IntoIterator<Item = BodyId>) -> MemberHash {
        bodies.into_iter().fold(MemberHash::default(), MemberHash::add)
    }

    pub fn is_empty(self) -> bool {
        self.count == 0
    }
}

impl Add<BodyId> for MemberHash {
    type Output = MemberHash;

    #[inline]
    fn add(self, body: BodyId) -> MemberHash {
        MemberHash { count: self.count + 1, ids: self.ids.wrapping_add(mix(body.0.into())) }
    }
}

impl Sub<BodyId> for MemberHash {
    type Output = MemberHash;

    fn sub(self, body: BodyId) -> MemberHash {
        MemberHash { count: self.count - 1, ids: self.ids.wrapping_sub(mix(body.0.into())) }
    }
}
