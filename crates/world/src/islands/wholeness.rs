//! How well islands are placed.

use std::ops::AddAssign;

use super::Islands;
use crate::{BodyId, TICKS_PER_SECOND, Tick};

/// Counts of bodies, which add up over ticks. Those who touch nobody are left out, as they cannot be
/// placed wrongly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wholeness {
    /// In islands that fit the budget and have lasted a second: most of their bodies have been in them so long.
    pub counted: u64,
    /// Those of them whose island has one owner. One stranger who brushes past is enough to divide it.
    pub whole: u64,
    /// The same two, if an island is as old as the one that it is heir to, however few of its bodies that had.
    pub counted_by_heir: u64,
    pub whole_by_heir: u64,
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
            let most_pieces = members.chunk_by(|a, b| a.1 == b.1).count();
            let fits = island.size as usize <= budget;
            let old_hands = members.iter().filter(|member| member.2).count();
            let [counted, counted_by_heir] = [2 * old_hands > members.len(), has_lasted(island.since)]
                .map(|lasted| if fits && lasted { island.size.into() } else { 0 });
            let [whole, whole_by_heir] =
                [counted, counted_by_heir].map(|all| all * u64::from(most_pieces == 1));
            all += Wholeness { counted, whole, counted_by_heir, whole_by_heir, most_pieces };
        }
        all
    }
}

impl Wholeness {
    /// The guard's figure. None if nobody was counted.
    pub fn share(self) -> Option<f64> {
        (self.counted > 0).then(|| self.whole as f64 / self.counted as f64)
    }

    pub fn share_by_heir(self) -> Option<f64> {
        (self.counted_by_heir > 0).then(|| self.whole_by_heir as f64 / self.counted_by_heir as f64)
    }
}

impl AddAssign for Wholeness {
    fn add_assign(&mut self, other: Wholeness) {
        self.counted += other.counted;
        self.whole += other.whole;
        self.counted_by_heir += other.counted_by_heir;
        self.whole_by_heir += other.whole_by_heir;
        self.most_pieces = self.most_pieces.max(other.most_pieces);
    }
}
