//! How well islands are placed.

use std::ops::AddAssign;

use super::Islands;
use crate::{BodyId, TICKS_PER_SECOND, Tick};

/// Counts of bodies, which add up over ticks. Those who touch nobody are left out, as they cannot be
/// placed wrongly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wholeness {
    /// In islands that fit the budget and have lasted a second.
    pub counted: u64,
    /// Those of them whose island has one owner. One stranger who brushes past is enough to divide it.
    pub whole: u64,
    /// Those of the counted who have themselves been in their island for a second.
    pub settled: u64,
    /// Those of the settled whose island's settled bodies have one owner.
    pub settled_whole: u64,
    /// The most owners that any one island has.
    pub most_pieces: usize,
}

impl Islands {
    pub fn wholeness<Owner: Ord + Copy>(&self, budget: usize, owner: impl Fn(BodyId) -> Owner) -> Wholeness {
        let has_lasted = |since: Tick| self.tick.since(since) >= TICKS_PER_SECOND;
        let mut members: Vec<_> = self
            .members
            .iter()
            .map(|member| (member.island, owner(member.id), has_lasted(member.since)))
            .collect();
        members.sort_unstable();
        let mut all = Wholeness::default();
        for (island, members) in self.islands.iter().zip(members.chunk_by(|a, b| a.0 == b.0)) {
            let pieces = || members.chunk_by(|a, b| a.1 == b.1);
            let most_pieces = pieces().count();
            all += Wholeness { most_pieces, ..Wholeness::default() };
            if island.size as usize <= budget && has_lasted(island.since) {
                let settled = members.iter().filter(|member| member.2).count() as u64;
                let settled_pieces = pieces().filter(|piece| piece.iter().any(|member| member.2)).count();
                let counted = u64::from(island.size);
                let whole = if most_pieces == 1 { counted } else { 0 };
                let settled_whole = if settled_pieces == 1 { settled } else { 0 };
                all += Wholeness { counted, whole, settled, settled_whole, most_pieces };
            }
        }
        all
    }
}

impl Wholeness {
    /// The guard's figure. None if nobody was counted.
    pub fn share(self) -> Option<f64> {
        (self.counted > 0).then(|| self.whole as f64 / self.counted as f64)
    }

    /// The same, if a newcomer to an island is given a second to be handed off.
    pub fn settled_share(self) -> Option<f64> {
        (self.settled > 0).then(|| self.settled_whole as f64 / self.settled as f64)
    }
}

impl AddAssign for Wholeness {
    fn add_assign(&mut self, other: Wholeness) {
        self.counted += other.counted;
        self.whole += other.whole;
        self.settled += other.settled;
        self.settled_whole += other.settled_whole;
        self.most_pieces = self.most_pieces.max(other.most_pieces);
    }
}
