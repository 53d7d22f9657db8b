//! Islands that have only just become part of one that is too large.
//!
//! A pit that a mosh brushes against is twice its size in one survey, and itself again a tick later. Had it been cut
//! for that, it would be divided until the next plan. So it stays together for a while, within the larger island.

use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};
use rustc_hash::FxHashMap;

use super::census::Census;
use super::kept::Kept;

const REMEMBERED_TICKS: u64 = 2 * TICKS_PER_SECOND;
/// Of the budget. Smaller islands come and go in their hundreds, and to cut one divides few bodies.
const SMALLEST_ONE_IN: u32 = 8;

/// The islands that were kept whole in the last surveys.
#[derive(Debug, Default)]
pub struct LatelyWhole {
    /// For each member: the survey's tick, and the island's root in it.
    by_body: FxHashMap<BodyId, (Tick, u32)>,
}

impl LatelyWhole {
    /// `kept` groups the islands that are kept whole now. Adds to it those that lately were, and are part of one that is not.
    pub fn keep_together(&mut self, census: &mut Census, budget: u32, kept: &mut Kept) {
        let now = census.tick;
        self.by_body.retain(|_, &mut (tick, _)| tick <= now && now.since(tick) <= REMEMBERED_TICKS);
        let is_cut =
            Vec::from_iter((0..census.people.len() as u32).map(|it| kept.size(it) < census.islands.size(it)));
        let mut firsts = FxHashMap::default();
        for ((index, person), is_cut) in (0..).zip(&census.people).zip(is_cut) {
            let (root, size) = (census.islands.root(index), census.islands.size(index));
            if is_cut {
                if let Some(&was) = self.by_body.get(&person.body) {
                    kept.join_up_to(u32::MAX, *firsts.entry((root, was)).or_insert(index), index);
                }
            } else if size > budget / SMALLEST_ONE_IN {
                self.by_body.insert(person.body, (now, root));
            } else {
                self.by_body.remove(&person.body);
            }
        }
    }
}
