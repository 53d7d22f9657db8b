//! What grows with the crowd, or with the cluster, takes no long turn of a thread that a tick waits for.

use quayside_cluster::protocol::address::{Group, NodeId};
use quayside_cluster::protocol::calls::{Action, Call, CallReply, Query, Reply, Request, Search};
use quayside_cluster::protocol::message::{PullControl, RaftKind, Submit, Submitted};
use quayside_cluster::{Address, Message, Outbox, Part};
use quayside_wire::Refusal;
use quayside_world::{BodyId, Input, InputNumber, Tick};

use super::ms;
use super::old_disks::show;
use super::rig::{BYSTANDER, Fate};
use crate::Job;

#[test]
fn a_control_replica_answers_400_askers_over_several_turns() {
    let (mut rig, _) = show::<3>();
    let (mut now, follower) = (rig.now, rig.followers(Group::Control)[0]);
    let (replica, mut out) = (rig.node(follower).replica.as_mut().unwrap(), Outbox::<Job>::default());
    for node in 100..500 {
        let pull = PullControl { cluster_state: 0, from: None, cues: None, receipt: None, modules: 0 };
        replica.handle(now, Address::Sim(NodeId(node)), pull.into(), &mut out);
    }
    let (mut answers, end) = (Vec::new(), now + ms(1));
    while now < end {
        replica.wake(now, &mut out);
        answers
            .push(out.messages.drain(..).filter(|(to, _)| matches!(to, Address::Sim(NodeId(100..)))).count());
        now = replica.next_wake();
    }
    assert!(answers.iter().sum::<usize>() == 400 && answers.iter().all(|&it| it <= 64), "{answers:?}");
}

#[test]
fn a_search_by_name_is_answered_from_the_shadow_without_waiting_for_its_next_batch() {
    let (mut rig, _) = show::<3>();
    let request = Request::Ask(Query::Find(Search::Name("ada".into())));
    rig.witness.call(Call { request, ..Call::by_operator(1, Action::Note(String::new())) });
    rig.witness.overheard = Some(Vec::new());
    rig.run_for(ms(60));
    let is_the_reply =
        |it: &Message| matches!(it, Message::CallReply(CallReply { result: Ok(Reply::Players(_)), .. }));
    assert!(rig.witness.overheard.unwrap().iter().any(is_the_reply));
}

#[test]
fn a_leader_asks_for_a_long_entrys_mark_in_the_turn_before_it_applies_that() {
    let (mut rig, [leader, ..]) = show::<3>();
    rig.censor(|_, _, kind| if kind == Some(RaftKind::AppendResponse) { Fate::Held } else { Fate::Sent });
    let refused = |nth: u32| Submitted {
        tick: Tick(1),
        input: Input {
            body: BodyId(1 + nth % 8),
            number: InputNumber(5000 + nth / 8),
            intent: Default::default(),
        },
        epoch: Default::default(),
        objection: Some(Refusal::Early),
        and_next: 0,
        schedule: Default::default(),
    };
    rig.arrive(vec![(BYSTANDER, leader, Submit { inputs: (0..2000).map(refused).collect() }.into())]);
    rig.run_for(ms(15));
    let (now, acknowledgements, mut out) = (rig.now, rig.take_held(), Outbox::<Job>::default());
    let replica = rig.node(leader).replica.as_mut().unwrap();
    for (from, _, message) in acknowledgements.into_iter().filter(|it| it.1 == leader) {
        replica.handle(now, from, message, &mut out);
    }
    replica.wake(now, &mut out);
    let committed = replica.log.committed();
    let asks =
        out.messages.iter().filter(|(_, it)| matches!(it, Message::Marks(it) if it.awaited == committed));
    assert_eq!((asks.count(), replica.unapplied.is_empty()), (3, false));
    assert!(replica.next_wake() < now + ms(1) / 100);
    replica.wake(replica.next_wake(), &mut out);
    assert!(replica.unapplied.is_empty());
}

/// A world's first venue may have any number of them.
#[test]
fn a_venues_zones_are_sent_to_a_part_only_when_they_change() {
    let mut rig = super::rig::Rig::small(1).with_players(1);
    let before = rig.witness.cluster_state.clone().unwrap();
    let mut venue = quayside_world::Venue::plaza();
    let seat = quayside_world::Zone::open(venue.bounds());
    venue.zones.extend((0..3000).map(|nth| (format!("seat {nth}"), seat.clone())));
    rig.operate(Action::Venue(venue));
    rig.run_for(ms(3000));
    assert!(rig.witness.cluster_state().venue.zones.len() > 3000);
    rig.witness.overheard = Some(Vec::new());
    rig.run_for(ms(3000));
    let states = rig.witness.overheard.iter().flatten().filter_map(|message| match message {
        Message::ControlUpdate(update) => update.cluster_state.as_ref(),
        _ => None,
    });
    let sizes = Vec::from_iter(states.map(|state| crate::to_bytes(state).len()));
    assert!(!sizes.is_empty(), "no checkpoint was kept");
    assert!(sizes.iter().all(|&bytes| bytes < 10_000), "the zones were sent again");
    let known = rig.witness.cluster_state();
    assert!(known.venue.zones.len() > 3000 && known.kept.venue == *known.venue);

    // A part that has restarted since it asked may have any older venue, or none.
    let last = rig.witness.overheard.iter().flatten().rev().find_map(|message| match message {
        Message::ControlUpdate(update) if update.cluster_state.is_some() => Some(update),
        _ => None,
    });
    assert_eq!([None, Some(&*before)].map(|known| last.unwrap().cluster_state_for(known)), [None, None]);
}
