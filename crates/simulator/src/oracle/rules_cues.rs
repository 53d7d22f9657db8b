//! A show's rules are given each of their cues once, and as soon as they can take it.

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
    /// They have been given, or fell due when no module ran.
    over: BTreeSet<CueNumber>,
    /// The venue has had no rules since they were logged, so it need not have kept them.
    unkept: BTreeSet<CueNumber>,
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
        let (tick, Some(state)) = (tick_events.tick, &show.state) else {
            self.unkept.extend(std::mem::take(&mut self.owed).into_keys());
            self.unkept.extend(tick_events.cues.iter().map(|cue| cue.number));
            return Ok(());
        };
        for cue in tick_events.cues.iter().filter(|cue| cue.says.topic.starts_with("rules.")) {
            if self.over.contains(&cue.number) {
                self.not_repeated += 1;
            } else if cue.says.tick >= tick {
                self.owed.insert(cue.number, cue.says.tick);
            }
        }
        let stage = state.latest();
        let runs = stage.module != Default::default() && !stage.is_halted;
        // After a swap, cues wait until the bodies have changed over too.
        let is_swapping = self.bodies_go_by.is_some_and(|since| since != stage.since);
        self.bodies_go_by =
            state.stages.first().filter(|it| it.module != Default::default()).map(|it| it.since);
        for &given in show.cues() {
            promise!(2, self.over.insert(given), "the rules were given {given:?} again in tick {tick}");
            let due = self.owed.remove(&given);
            promise!(2, due.is_some_and(|due| due <= tick), "{given:?}, due in {due:?}, was given in {tick}");
        }
        if show.cues().is_empty() && state.coming.is_empty() && !(runs && (is_empty || is_swapping)) {
            for (number, due) in self.owed.extract_if(.., |_, due| *due <= tick) {
                let is_excused = !runs || self.unkept.contains(&number);
                promise!(2, is_excused, "the rules were not given {number:?}, due in tick {due}");
                self.over.insert(number);
            }
        }
        Ok(())
    }
}
