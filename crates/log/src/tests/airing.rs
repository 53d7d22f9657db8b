//! What the ticks' events say of the broadcast's switch.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ArchiveId;
use quayside_cluster::protocol::airing::{Channel, Tuning};
use quayside_cluster::protocol::calls::{Action, CallId, CallRecord, OFF_AIR};
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::{CueDraft, CueNumber};
use quayside_world::Tick;

use super::rig::Rig;
use super::seconds;

#[test]
fn a_broadcast_that_one_archives_word_moves_to_another_place_is_recorded_as_switched() {
    let mut rig = Rig::small(1).with_players(1);
    for (after, (archive, to)) in (0..).zip([(0, "a"), (1, "a"), (2, "b"), (0, "b")]) {
        let tuning = Tuning { channel: Some(Channel::of(to)), after, archives: 3, is_one_vote: true };
        rig.decree(Address::Archive(ArchiveId(archive)), Proposal::Tuned(tuning));
    }
    rig.run_for(seconds(1));
    let switches = rig.witness.history.tick_events.iter().filter_map(|it| it.off_air);
    assert_eq!(Vec::from_iter(switches), [false]);
}

#[test]
fn a_call_to_go_off_air_is_salvaged_from_beyond_lost_ticks_and_no_other_cue_is() {
    let call = |(number, topic): (u64, &str)| {
        let action = Action::Cue(CueDraft { lasts: 30, topic: topic.into(), ..CueDraft::default() });
        let (tick, cue) = (Tick(500), Some((CueNumber(number), Tick(562))));
        let (by, body, name, refused, login) = Default::default();
        CallRecord { id: CallId(number), tick, by, action, body, name, cue, refused, login }
    };
    let (mut residents, calls) = (crate::Residents::default(), [(7, OFF_AIR), (8, "song")].map(call));
    assert_eq!(residents.salvage(&TickEvents { calls: calls.to_vec(), ..TickEvents::default() }), calls[..1]);
    let programme = residents.programme.moved_to(Tick(9000));
    let [posted] = programme.posted() else { panic!("{programme:?}") };
    let starts = Tick(9001) + quayside_cluster::cues::USUAL_LEAD;
    assert_eq!((posted.cue.number, posted.cue.says.tick), (CueNumber(7), starts));
    assert_eq!((&*posted.cue.says.topic, posted.ends), (OFF_AIR, starts + u64::from(u32::MAX)));
}
