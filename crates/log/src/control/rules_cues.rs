//! What the control group knows of whether a cue would reach the show's own rules.

use quayside_cluster::protocol::calls::CallError;
use quayside_cluster::protocol::show::{RULES_TOPICS, Show};
use quayside_wire::CueDraft;
use quayside_world::Rules;

use super::state::ControlState;

impl ControlState {
    /// It learns of a halt with the next kept checkpoint. The entries of earlier versions must get the answers that they had.
    pub(super) fn check_reaches_rules(&self, draft: &CueDraft) -> Result<(), CallError> {
        if !draft.topic.starts_with(RULES_TOPICS) || self.open_cluster_state().rules < Rules::Seventh as u32 {
            return Ok(());
        }
        match self.pending.modules.last().map_or(self.memos.loaded().is_some(), |module| !module.is_none()) {
            false => Err(CallError::NoRules),
            true if self.settled_show().is_some_and(|show| show.latest().is_halted) => {
                Err(CallError::RulesHalted)
            }
            true => Ok(()),
        }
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
}
