//! Says who has been in a closed zone, or in a block, for longer than easing should take.

use quayside_cluster::protocol::message::Survey;
use quayside_world::{BodyId, Straggler, TICKS_PER_SECOND, Tick};
use rustc_hash::FxHashMap;

/// Easing clears a pit of 2,400 who press on the stage in 25 s. See journal/leaving-a-closed-zone.md.
const MOST_TICKS: u64 = 30 * TICKS_PER_SECOND;
/// For one plan, which keeps it small. The rest come with later ones.
const MOST_NAMED: usize = 1024;

#[derive(Debug, Default)]
pub struct Overstay {
    since: FxHashMap<BodyId, Tick>,
}

impl Overstay {
    /// `surveys` are those of every lot, for one tick.
    pub fn find(&mut self, surveys: &[Survey]) -> (Tick, Vec<Straggler>) {
        let tick = surveys.first().map_or(Tick::OPENING, |survey| survey.tick);
        let all = || surveys.iter().flat_map(|survey| &survey.stragglers);
        self.since = all().map(|it| (it.body, self.since.get(&it.body).copied().unwrap_or(tick))).collect();
        let overdue = all().filter(|it| tick >= self.since[&it.body] + MOST_TICKS);
        (tick, overdue.take(MOST_NAMED).copied().collect())
    }
}
