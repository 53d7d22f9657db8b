//! What the control group knows of whether a cue would reach the show's own rules.

use quayside_cluster::protocol::calls::CallError;
use quayside_cluster::protocol::set_list::SetList;
use quayside_cluster::protocol::show::{RULES_TOPICS, Show};
use quayside_wire::CueDraft;
use quayside_world::Rules;

use super::state::ControlState;

/// A cue that the rules cannot take is held for the next module, in every checkpoint. With so many, more are refused.
const MOST_HELD: usize = 128;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Giver {
    Operator,
    Performer,
}

impl ControlState {
    /// It learns of a halt with the next kept checkpoint. The entries of earlier versions must get the answers that they had.
    pub(super) fn check_reaches_rules(&self, draft: &CueDraft, by: Giver) -> Result<(), CallError> {
        if !draft.topic.starts_with(RULES_TOPICS) || self.open_cluster_state().rules < Rules::Seventh as u32 {
            return Ok(());
        }
        match self.pending.modules.last().map_or(self.memos.loaded().is_some(), |module| !module.is_none()) {
            false => Err(CallError::NoRules),
            true if self.are_rules_halted() => Err(CallError::RulesHalted),
            // Performers cannot take the operator's last places.
            true => self.check_holds_fewer(if by == Giver::Performer { MOST_HELD / 2 } else { MOST_HELD }),
        }
    }

    /// Once it runs, none of its cues is refused.
    pub(super) fn check_rules_can_hold(&self, list: &SetList) -> Result<(), CallError> {
        let mut cues = list.items.iter().flat_map(|item| &item.cues);
        if cues.any(|cue| cue.topic.starts_with(RULES_TOPICS)) {
            self.check_holds_fewer(MOST_HELD)
        } else {
            Ok(())
        }
    }

    fn check_holds_fewer(&self, most: usize) -> Result<(), CallError> {
        let (latest, rules) = (self.open_cluster_state().latest(), self.open_cluster_state().rules);
        let is_mended = self
            .pending
            .modules
            .last()
            .map_or(self.memos.loaded().is_some() && self.settled_show().is_none(), |module| {
                !module.is_none()
            });
        let held = latest.show.as_ref().map_or(0, |show| show.cues_held(latest.tick));
        if held < most || is_mended || rules < Rules::Eighth as u32 {
            Ok(())
        } else {
            Err(CallError::TooManyCuesHeld)
        }
    }

    pub(super) fn are_rules_halted(&self) -> bool {
        self.settled_show().is_some_and(|show| show.latest().is_halted)
    }

    /// The kept checkpoint's, unless another module is to take over from the one that runs in it.
    pub(super) fn settled_show(&self) -> Show {
        let kept = self.open_cluster_state().latest();
        let is_latest =
            self.pending.modules.is_empty() && self.memos.loaded().is_some_and(|tick| tick <= kept.tick);
        kept.show.clone().filter(|show| is_latest && show.coming.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use quayside_cluster::protocol::calls::{Action, Call};
    use quayside_cluster::protocol::show::{Module, ShowState, Stage};
    use quayside_world::Venue;

    use super::super::state::ControlEntry;
    use super::super::stewards::with_a_steward;
    use super::*;

    fn call(state: &mut ControlState, action: Action) -> Option<CallError> {
        let call = Call::by_operator(1 + state.staff.latest().count() as u64, action);
        state.apply(&ControlEntry { calls: vec![call.clone()], ..ControlEntry::default() });
        state.reply_to(&call).unwrap().err()
    }

    fn cue(state: &mut ControlState, topic: &str) -> Option<CallError> {
        call(state, Action::Cue(CueDraft { topic: topic.into(), ..CueDraft::default() }))
    }

    fn seal(state: &mut ControlState) {
        state.apply(&ControlEntry {
            tick_events: vec![state.answered_calls().into()],
            ..ControlEntry::default()
        });
    }

    #[test]
    fn a_cue_for_rules_that_are_absent_or_halted_is_refused_until_a_module_is_loaded() {
        let (state, module) = (&mut with_a_steward(Venue::plaza()), Module::new("\0asm".into()));
        assert_eq!([cue(state, "rules.vote"), cue(state, "lights")], [Some(CallError::NoRules), None]);
        for _ in 0..2 {
            call(state, Action::Rules(module.clone()));
            assert_eq!(cue(state, "rules.vote"), None, "before the load is sealed");
            seal(state);
            assert_eq!(cue(state, "rules.vote"), None, "before a checkpoint has it");
            let (stages, tick) =
                (vec![Stage { module: module.id, is_halted: true, ..Stage::default() }], state.sealed);
            state.revise(|it| {
                let kept = Arc::make_mut(&mut it.kept);
                (kept.tick, kept.show) = (tick, Some(ShowState { stages, ..ShowState::default() }.into()));
            });
            assert_eq!(cue(state, "rules.vote"), Some(CallError::RulesHalted));
        }
        call(state, Action::Rules(Module::default()));
        assert_eq!(cue(state, "rules.vote"), Some(CallError::NoRules));
        seal(state);
        assert_eq!(cue(state, "rules.vote"), Some(CallError::NoRules));
        state.revise(|it| it.rules = Rules::Sixth as u32);
        assert_eq!(cue(state, "rules.vote"), None, "an old log's entry does what it did");
    }

    #[test]
    fn no_more_cues_are_taken_than_can_be_held_until_a_module_is_loaded() {
        let (state, module) = (&mut with_a_steward(Venue::plaza()), Module::new("\0asm".into()));
        call(state, Action::Rules(module.clone()));
        seal(state);
        let trapped_on =
            quayside_wire::Cue { number: Default::default(), by: None, says: CueDraft::default() };
        let (stages, tick) = (vec![Stage { module: module.id, ..Stage::default() }], state.sealed);
        let show = ShowState { stages, set_aside: vec![trapped_on; MOST_HELD], ..ShowState::default() };
        state.revise(|it| {
            let kept = Arc::make_mut(&mut it.kept);
            (kept.tick, kept.show) = (tick, Some(show.into()));
        });
        assert_eq!(
            [cue(state, "rules.vote"), cue(state, "lights")],
            [Some(CallError::TooManyCuesHeld), None]
        );
        call(state, Action::Rules(module));
        assert_eq!(cue(state, "rules.vote"), None);
    }
}
