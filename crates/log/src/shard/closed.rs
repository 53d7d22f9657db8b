//! The bodies that have left a shard, for ever.

use std::collections::BTreeMap;

use quayside_cluster::protocol::address::ShardId;
use quayside_world::BodyId;
use serde::{Deserialize, Serialize};

/// Kept as runs of this shard's ids. Every gap between two runs holds a body that is still here, so it
/// takes no more room than the crowd does, however many have come and gone. Ids that were skipped are closed too, but for
/// those of a control leader's last moments.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClosedBodies {
    /// Between one of this shard's ids and its next.
    stride: u32,
    /// The first id of each run, with its last.
    runs: BTreeMap<u32, u32>,
}

impl ClosedBodies {
    pub fn new(shards: u8) -> ClosedBodies {
        ClosedBodies { stride: shards.into(), runs: BTreeMap::new() }
    }

    /// All of a shard's bodies up to `last`, except for these, which are its own and in order.
    pub fn all_but(
        staying: impl Iterator<Item = BodyId>,
        last: BodyId,
        shards: u8,
        shard: ShardId,
    ) -> ClosedBodies {
        let stride = u64::from(shards);
        let mut next = if shard.0 == 0 { stride } else { shard.0.into() };
        let beyond = next + (u64::from(last.0) + 1).saturating_sub(next).next_multiple_of(stride);
        let mut closed = ClosedBodies::new(shards);
        for open in staying.map(|body| body.0.into()).chain([beyond]) {
            closed.runs.extend((next < open).then(|| (next as u32, (open - stride) as u32)));
            next = open + stride;
        }
        closed
    }

    pub fn contains(&self, body: BodyId) -> bool {
        self.runs.range(..=body.0).next_back().is_some_and(|(_, &last)| body.0 <= last)
    }

    pub fn insert(&mut self, body: BodyId) {
        if self.contains(body) {
            return;
        }
        let after = body.0.checked_add(self.stride).and_then(|next| self.runs.remove(&next));
        let before = self.runs.range(..body.0).next_back().filter(|&(_, &last)| body.0 - last == self.stride);
        self.runs.insert(before.map_or(body.0, |(&first, _)| first), after.unwrap_or(body.0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_generation_opens_with_the_runs_that_closing_each_body_would_have_made() {
        for (shard, last) in (0..3).flat_map(|shard| (0..20).map(move |last| (shard, last))) {
            let ours = (1..=last).filter(|id| id % 3 == u32::from(shard)).map(BodyId);
            let (staying, gone): (Vec<_>, Vec<_>) = ours.partition(|body| body.0 % 5 < 2);
            let mut closed = ClosedBodies::new(3);
            gone.into_iter().for_each(|body| closed.insert(body));
            let opened = ClosedBodies::all_but(staying.into_iter(), BodyId(last), 3, ShardId(shard));
            assert_eq!(opened.runs, closed.runs);
        }
    }

    #[test]
    fn the_record_of_closed_bodies_takes_as_much_room_as_those_who_stay_however_many_have_left() {
        let mut bodies: Vec<_> = (0..3000).map(|nth| BodyId(2 + 5 * nth)).collect();
        fastrand::Rng::with_seed(1).shuffle(&mut bodies);
        let (staying, left) = bodies.split_at(7);
        let mut closed = ClosedBodies::new(5);
        left.iter().chain(left).for_each(|&body| closed.insert(body));

        assert!(left.iter().all(|&body| closed.contains(body)));
        assert!(!staying.iter().any(|&body| closed.contains(body)));
        assert!(closed.runs.len() <= staying.len() + 1);
    }
}
