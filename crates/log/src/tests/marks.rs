//! Nothing that the control group tells people rests on its own disks alone (`docs/recovery.md`, rule 7).

use quayside_cluster::Message;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::calls::{Action, Call, PullSanctions, Query, Request};
use quayside_cluster::protocol::message::{AskEndings, AskPeople, LogEnd, PullControl, PullInputs, Whose};
use quayside_wire::{CueDraft, PlayerId};
use quayside_world::Tick;

use super::lane::Lane;
use super::old_disks::show;
use super::rig::{BYSTANDER, Rig};
use super::{SHARD, ms, seconds};

const OFFENDER: PlayerId = PlayerId(0);

fn without_a_shard() -> Rig {
    let (mut rig, shard) = show::<3>();
    shard.iter().for_each(|&replica| rig.kill(replica));
    rig.witness.gate_is_up = false;
    rig.run_for(ms(100));
    rig
}

fn ban(id: u64) -> Call {
    Call::by_operator(
        id,
        Action::Ban { player: OFFENDER, reason: String::new(), message: Default::default() },
    )
}

/// Asks in every way in which a gate or a director can, and names the kinds of answer that come.
fn answers(rig: &mut Rig) -> Vec<&'static str> {
    let questions: [Message; 4] = [
        AskEndings { sessions: vec![rig.witness.sessions[&OFFENDER].0], demoted: Vec::new() }.into(),
        AskPeople { bodies: Vec::new(), players: vec![OFFENDER] }.into(),
        PullControl { cluster_state: 0, from: None, cues: Some(0), receipt: None, modules: 0 }.into(),
        PullSanctions { heard: 0, asked: rig.now, pass_on: false }.into(),
    ];
    questions.into_iter().for_each(|question| rig.witness.tell_all(BYSTANDER, Group::Control, question));
    rig.witness.call(Call { request: Request::Ask(Query::Calls), ..ban(9) });
    rig.witness.overheard = Some(Vec::new());
    rig.run_for(seconds(4));
    let name = |message| match message {
        Message::CallReply(_) => Some("a read"),
        Message::Unconfirmed(_) => Some("an unconfirmed read"),
        Message::ControlUpdate(update) if update.cues.is_some() => Some("cues"),
        Message::ControlUpdate(update) if update.terrain.is_some() => Some("the cluster state"),
        Message::Endings(_) => Some("endings"),
        Message::People(_) => Some("people"),
        Message::Sanctions(_) => Some("sanctions"),
        _ => None,
    };
    let mut names = Vec::from_iter(rig.witness.overheard.take().unwrap().into_iter().filter_map(name));
    names.sort_unstable();
    names.dedup();
    names
}

#[test]
fn with_no_other_disk_a_ban_is_in_force_but_nothing_confirms_it_until_an_archive_has_its_mark() {
    let mut rig = without_a_shard();
    let cue = CueDraft { tick: Tick(0), lasts: 0, elapsed: 0, topic: "lights".into(), data: "".into() };
    [ban(1), Call::by_operator(2, Action::Cue(cue))].into_iter().for_each(|call| rig.witness.call(call));
    rig.run_for(seconds(4));
    assert_eq!(rig.witness.calls_confirmed, 0);
    assert_eq!(answers(&mut rig), ["an unconfirmed read", "sanctions", "the cluster state"]);

    rig.archive_keeps_marks = true;
    let told = answers(&mut rig);
    assert!(["a read", "cues", "endings", "people"].iter().all(|it| told.contains(it)), "{told:?}");
}

#[test]
fn an_archives_mark_is_raised_by_the_next_leader() {
    let mut rig = without_a_shard();
    rig.archive_keeps_marks = true;
    for nth in 1..=2 {
        rig.witness.call(ban(nth as u64));
        rig.run_for(ms(100));
        assert_eq!(rig.witness.calls_confirmed, nth);
        rig.kill(rig.leader(Group::Control).unwrap());
        rig.run_for(ms(500));
    }
}

/// An answer has inputs of open ticks, and waits for no mark of those. If all of the shard's disks then go back unnoticed, other
/// entries take their places.
#[test]
fn a_lane_that_has_inputs_which_the_log_has_lost_is_handed_no_seal() {
    let (mut rig, [leader, ..]) = show::<3>();
    let last = rig.nodes[&leader].disk.entries().last().cloned().unwrap();
    let (tag, from) = (Lane::TAG | 1 << 62, rig.witness.lanes[0].sealed());
    let mut is_answered = |term| {
        let since = LogEnd { term, index: last.index };
        let bodies = Whose::These { known: Vec::new().into(), since, fresh: Vec::new().into() };
        rig.witness.tell_all(BYSTANDER, SHARD, PullInputs { tag, from, bodies }.into());
        rig.witness.overheard = Some(Vec::new());
        rig.run_for(ms(200));
        rig.witness
            .overheard
            .take()
            .unwrap()
            .iter()
            .any(|it| matches!(it, Message::Inputs(it) if it.tag == tag))
    };
    assert!(is_answered(last.term));
    assert!(!is_answered(last.term - 1));
}
