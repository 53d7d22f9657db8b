//! What grows with the crowd, or with the cluster, takes no long turn of a thread that a tick waits for.

use quayside_cluster::protocol::address::{Group, NodeId};
use quayside_cluster::protocol::calls::{Action, Call, CallReply, Query, Reply, Request, Search};
use quayside_cluster::protocol::message::PullControl;
use quayside_cluster::{Address, Message, Outbox, Part};

use super::ms;
use super::old_disks::show;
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
