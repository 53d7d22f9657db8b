//! How well islands are placed.

use std::ops::AddAssign;

use super::Islands;
use crate::{BodyId, TICKS_PER_SECOND, Tick};

/// Of the islands that fit the budget and have lasted a second, by two readings of that. Those who touch nobody are left out, as they cannot be placed wrongly.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Wholeness {
    /// What has lasted of each island: those who have been in it for a second, who must share an owner. This
    /// is rule 4, and the one that is judged.
    pub by_contact: Count,
    /// All of each island, which one stranger who brushes past is enough to divide.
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
            let pieces = members.chunk_by(|a, b| a.1 == b.1);
            let most_pieces = pieces.clone().count();
            let old_pieces = pieces.filter(|piece| piece.iter().any(|member| member.2)).count();
            let count = |bodies: usize, owners: usize| {
                let counted = if size <= budget && has_lasted(island.since) { bodies as u64 } else { 0 };
                Count { counted, whole: if owners == 1 { counted } else { 0 } }
            };
            let (by_contact, by_heir) = (count(old_hands, old_pieces), count(size, most_pieces));
            all += Wholeness { by_contact, by_heir, most_pieces };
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
        let ours = [&mut self.by_contact, &mut self.by_heir];
        for (sum, more) in ours.into_iter().zip([other.by_contact, other.by_heir]) {
            *sum = Count { counted: sum.counted + more.counted, whole: sum.whole + more.whole };
        }
        self.most_pieces = self.most_pieces.max(other.most_pieces);
    }
}
