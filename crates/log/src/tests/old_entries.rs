//! An entry of a released format has the effect that it had when it was written.

use quayside_cluster::protocol::calls::{Action, Call, CallId, Caller, Request};
use quayside_cluster::protocol::set_list::{Item, SetCommand, SetList};
use quayside_formats::Format;
use quayside_wire::CueDraft;

use super::generations::stop;
use super::rig::Rig;
use crate::control::ControlEntry;
use crate::stored::Logged;

#[test]
fn a_cue_just_after_a_command_to_the_set_list_keeps_the_tick_that_it_was_answered_with() {
    let list = SetList { items: vec![Item { title: "one".into(), ticks: 300, cues: Vec::new() }] };
    let cue = CueDraft { topic: "lights".into(), lasts: 90, ..CueDraft::default() };
    let call = |(id, action)| Call {
        login: None,
        id: CallId(id),
        caller: Caller::Operator,
        request: Request::Act(action),
        made: None,
        refused: None,
    };
    let calls = (1..).zip([Action::Set(SetCommand::Run(list.into())), Action::Cue(cue)]).map(call);
    let entry = ControlEntry { calls: calls.collect(), ..ControlEntry::default() };
    let rig = Rig::new(1, 2, 3, u32::MAX).with_players(1);
    for (format, lead) in [(Format::Fifth, 63), (Format::Sixth, 64), (Format::CURRENT, 64)] {
        let mut state = stop(&rig).legacy.control.unwrap();
        let bytes = ControlEntry::RECORD.write_as(format, &entry).unwrap();
        state.apply(&ControlEntry::RECORD.read_as(format, &bytes).unwrap());
        assert_eq!(state.cues.unrecorded()[0].says.tick, state.sealed + lead, "in format {format}");
    }
}
