//! What a part's stolen key can make the replicas do (P11).

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{ArchiveId, GateId, Group};
use quayside_cluster::protocol::calls::PullSanctions;
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::message::{Hail, SessionRequest};
use quayside_wire::Time;

use super::rig::Rig;

const THIEF: Address = Address::Gate(GateId(9));

fn running() -> Rig {
    let mut rig = Rig::new(1, 1, 3, 9);
    rig.run_for(Duration::from_secs(3));
    rig
}

#[test]
fn a_flood_of_questions_about_the_lease_is_not_passed_on_to_other_replicas() {
    let messages_sent = |pass_on| {
        let mut rig = running();
        for _ in 0..1000 {
            let pull = PullSanctions { heard: 0, asked: rig.now, pass_on };
            rig.witness.tell_all(THIEF, Group::Control, pull.into());
        }
        rig.run_for(Duration::from_millis(100));
        rig.messages_sent()
    };
    let more = messages_sent(true) - messages_sent(false);
    assert!(more < 300, "{more} more messages were sent");
}

/// It calls every replica, and says that it cannot hear whichever leads.
#[test]
fn a_gate_that_claims_to_hear_no_leader_moves_the_lead_only_a_few_times_a_minute() {
    let mut rig = running();
    let began = rig.now;
    while rig.now < began + Duration::from_secs(100) {
        let hail = |leader| (THIEF, leader, Hail { silent_since: Time(1) }.into());
        rig.arrive(Vec::from_iter(rig.leader(Group::Control).map(hail)));
        rig.witness.tell_all(THIEF, Group::Control, SessionRequest::default().into());
        rig.run_for(Duration::from_millis(50));
    }
    let moves = rig
        .elections
        .iter()
        .filter(|&&(at, who)| at > began && matches!(who, Address::Log(Group::Control, _)));
    let moves = moves.count();
    assert!((1..=6).contains(&moves), "the lead moved {moves} times");
}

/// An open bug: see `journal/what-a-stolen-key-can-still-do.md`. The log drops the ticks that it takes to be stored.
#[test]
#[should_panic(expected = "one archive's word was taken")]
fn the_log_takes_no_tick_to_be_stored_on_the_word_of_one_archive_of_three() {
    let mut rig = Rig::new(1, 1, 3, 9);
    (rig.layout.archives, rig.witness.archiving) = (3, false);
    rig.run_for(Duration::from_secs(3));
    for replica in rig.layout.replicas_of(Group::Control) {
        rig.kill(replica);
        rig.start(replica);
        rig.run_for(Duration::from_secs(1));
    }
    let (before, sealed) = (rig.witness.cluster_state().archived, rig.last_seal(Group::Control));
    assert!(sealed > before + 60);
    rig.witness.propose(Address::Archive(ArchiveId(2)), Proposal::Archived(sealed, Default::default()));
    rig.run_for(Duration::from_secs(1));
    assert_eq!(rig.witness.cluster_state().archived, before, "one archive's word was taken");
}
