//! How well islands are placed.

use std::ops::AddAssign;

use super::Islands;
use crate::{BodyId, TICKS_PER_SECOND, Tick};

/// Of the islands that fit the budget and have lasted a second, by three readings of that, from the one
/// that rule 4 gives to the hardest. Those who touch nobody are left out, as they cannot be placed wrongly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wholeness {
    /// All of the island's bodies have been in it for a second. So a merge has its second to be handed off.
    pub by_all: Count,
    /// Most of them have. One stranger who brushes past is enough to divide it.
    pub by_most: Count,
    /// An island is as old as the one that it is heir to, however few of its bodies that had.
    pub by_heir: Count,
    /// The most owners that any one island has.
    pub most_pieces: usize,
}

/// Bodies, added up over ticks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Count {
    pub counted: u64,
    /// Those of them whose island has one owner.
    pub whole: u64,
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
            let (size, old_hands) = (members.len(), members.iter().filter(|member| member.2).count());
            let most_pieces = members.chunk_by(|a, b| a.1 == b.1).count();
            let [by_all, by_most, by_heir] =
                [old_hands == size, 2 * old_hands > size, has_lasted(island.since)].map(|lasted| {
                    let counted = if lasted && size <= budget { size as u64 } else { 0 };
                    Count { counted, whole: if most_pieces == 1 { counted } else { 0 } }
                });
            all += Wholeness { by_all, by_most, by_heir, most_pieces };
        }
        all
    }
}

impl Count {
    /// None if nobody was counted.
    pub fn share(self) -> Option<f64> {
        (self.counted > 0).then(|| self.whole as f64 / self.counted as f64)
    }
}

impl AddAssign for Wholeness {
    fn add_assign(&mut self, other: Wholeness) {
        let ours = [&mut self.by_all, &mut self.by_most, &mut self.by_heir];
        for (sum, more) in ours.into_iter().zip([other.by_all, other.by_most, other.by_heir]) {
            *sum = Count { counted: sum.counted + more.counted, whole: sum.whole + more.whole };
        }
        self.most_pieces = self.most_pieces.max(other.most_pieces);
    }
}
