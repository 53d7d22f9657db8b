//! What a part's stolen key can make the replicas do (P11).

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{ArchiveId, DirectorId, GateId, Group};
use quayside_cluster::protocol::calls::PullSanctions;
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::finality::Checkpoint;
use quayside_cluster::protocol::message::{Hail, SessionRequest, Submit};
use quayside_wire::Time;
use quayside_world::{Digest, InputNumber, Venue};

use super::SHARD;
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

/// An open bug, on the same page.
#[test]
#[should_panic(expected = "one director's word was taken")]
fn the_log_keeps_no_checkpoint_that_one_director_has_made_up() {
    let mut rig = running();
    let (tick, digest) = (rig.last_seal(Group::Control), Digest(u64::MAX));
    let checkpoint = Checkpoint { tick, digest, ..Checkpoint::opening(Venue::plaza()) }.into();
    let lie = Proposal::Kept { checkpoint, digests: Vec::new(), hashes: Default::default() };
    rig.witness.propose(Address::Director(DirectorId(0)), lie);
    for _ in 0..100 {
        rig.run_for(Duration::from_millis(10));
        assert_ne!(rig.witness.cluster_state().kept.digest, digest, "one director's word was taken");
    }
}

/// An open bug, on the same page.
#[test]
#[should_panic(expected = "the thief's input took effect")]
fn a_gate_cannot_act_for_a_player_who_has_never_come_to_it() {
    let mut rig = running().with_players(1);
    rig.witness.chatter = 0.0;
    let (body, tick) = (rig.witness.admitted(0).body, rig.witness.cluster_state().schedule.tick_at(rig.now));
    let forged = rig.witness.make(body, InputNumber(10_000), tick);
    rig.witness.tell_all(THIEF, SHARD, Submit { inputs: vec![forged] }.into());
    rig.run_for(Duration::from_secs(2));
    let logged = rig.witness.history.inputs_of(Default::default(), tick).expect("its tick is sealed");
    assert!(!logged.contains(&forged.input), "the thief's input took effect");
}
