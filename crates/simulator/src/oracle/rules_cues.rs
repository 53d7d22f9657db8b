//! A show's rules take each of their cues once, and as soon as they can.

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_rules::WholeShow;
use quayside_wire::CueNumber;
use quayside_world::Tick;

use super::promise;
use crate::Breach;

#[derive(Default)]
pub struct RulesCues {
    /// Each with the tick in which it is due.
    owed: BTreeMap<CueNumber, Tick>,
    taken: BTreeSet<CueNumber>,
    /// The module that runs has trapped in a tick in which these were first in line.
    trapped_on: BTreeSet<CueNumber>,
    /// When the module began by which the bodies go in the next tick, if there is one.
    bodies_go_by: Option<Tick>,
    pub not_repeated: u64,
}

impl RulesCues {
    pub fn skip(&mut self, ticks: u64) {
        self.owed.values_mut().for_each(|due| *due = *due + ticks);
    }

    /// `show` has just been taken through this tick.
    pub fn follow(
        &mut self,
        tick_events: &TickEvents,
        show: &WholeShow,
        is_empty: bool,
    ) -> Result<(), Breach> {
        let tick = tick_events.tick;
        for cue in tick_events.cues.iter().filter(|cue| cue.says.topic.starts_with("rules.")) {
            if self.taken.contains(&cue.number) {
                self.not_repeated += 1;
            } else if cue.says.tick >= tick {
                self.owed.insert(cue.number, cue.says.tick);
            }
        }
        let Some(state) = &show.state else {
            promise!(2, self.owed.is_empty(), "{:?} were dropped in tick {tick}", self.owed);
            return Ok(());
        };
        let stage = state.latest();
        let runs = stage.module != Default::default() && !stage.is_halted;
        // After a swap, cues wait until the bodies have changed over too.
        let is_swapping = self.bodies_go_by.is_some_and(|since| since != stage.since);
        self.bodies_go_by =
            state.stages.first().filter(|it| it.module != Default::default()).map(|it| it.since);
        if stage.since == tick {
            self.trapped_on.clear();
        }
        for &taken in show.cues() {
            promise!(2, self.taken.insert(taken), "the rules took {taken:?} again in tick {tick}");
            let due = self.owed.remove(&taken);
            promise!(2, due.is_some_and(|due| due <= tick), "{taken:?}, due in {due:?}, was taken in {tick}");
        }
        let has_trapped = show.usage().traps > show.takings().usage.traps;
        let set_aside = state.set_aside.iter().filter(|it| has_trapped && self.trapped_on.insert(it.number));
        let has_tried_one = set_aside.count() > 0 || !show.cues().is_empty();
        if runs && !has_tried_one && state.coming.is_empty() && !is_empty && !is_swapping {
            let missed =
                self.owed.iter().find(|&(number, due)| *due <= tick && !self.trapped_on.contains(number));
            promise!(2, missed.is_none(), "the rules were not given {missed:?} in tick {tick}");
        }
        Ok(())
    }
}
