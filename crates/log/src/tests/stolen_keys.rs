//! What a part's stolen key can make the replicas do (P11).

use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{ArchiveId, DirectorId, GateId, Group};
use quayside_cluster::protocol::calls::PullSanctions;
use quayside_cluster::protocol::control::Proposal;
use quayside_cluster::protocol::finality::{Checkpoint, LotHashes};
use quayside_cluster::protocol::history::Head;
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::{Confirmation, Fingerprint, Hail, SessionRequest, Subject, Submit};
use quayside_wire::{PlayerId, SessionId};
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
fn a_gate_that_claims_to_hear_no_leader_moves_no_lead() {
    let mut rig = running();
    let (began, elections) = (rig.now, rig.elections.len());
    while rig.now < began + Duration::from_secs(100) {
        rig.witness.tell_all(THIEF, Group::Control, Hail { is_cut_off: true }.into());
        rig.witness.tell_all(THIEF, Group::Control, SessionRequest::default().into());
        rig.run_for(Duration::from_millis(50));
    }
    assert_eq!(rig.elections.len(), elections);
}

#[test]
fn a_follower_passes_on_only_a_megabyte_of_a_gates_flood() {
    let messages_sent = |requests| {
        let mut rig = running();
        let nobody = SessionKey { player: PlayerId(u64::MAX), id: SessionId(u64::MAX) };
        let (follower, request) = (
            rig.followers(Group::Control)[0],
            SessionRequest { hung_up: vec![nobody; 5000], ..SessionRequest::default() },
        );
        rig.arrive(vec![(THIEF, follower, Hail { is_cut_off: true }.into())]);
        rig.arrive(vec![(THIEF, follower, request.into()); requests]);
        let before = rig.messages_sent();
        rig.run_for(Duration::from_micros(100));
        rig.messages_sent() - before
    };
    assert_eq!(messages_sent(100) - messages_sent(0), 10);
}

/// Three directors and three archives, none of which has proposed anything.
fn with_three_of_each() -> Rig {
    let mut rig = Rig::new(1, 1, 3, 9);
    (rig.layout.archives, rig.layout.directors, rig.witness.keeping) = (3, 3, false);
    rig.run_for(Duration::from_secs(3));
    for replica in rig.layout.replicas_of(Group::Control) {
        rig.kill(replica);
        rig.start(replica);
        rig.run_for(Duration::from_secs(1));
    }
    rig
}

/// Repeats a proposal ten times a second. Each of `answers` is given as often, by a part of the proposer's kind.
fn insist(
    rig: &mut Rig,
    from: Address,
    proposal: &Proposal,
    answers: &[(Address, Confirmation)],
    seconds: u32,
) {
    for _ in 0..10 * seconds {
        rig.witness.propose(from, proposal.clone());
        answers.iter().for_each(|&(part, it)| rig.witness.tell_all(part, Group::Control, it.into()));
        rig.run_for(Duration::from_millis(100));
    }
}

/// The log drops the ticks that it takes to be stored.
#[test]
fn the_log_takes_no_tick_to_be_stored_on_the_word_of_one_archive_of_three() {
    let mut rig = with_three_of_each();
    let [honest, thief] = [0, 2].map(|id| Address::Archive(ArchiveId(id)));
    let (before, tick) = (rig.witness.cluster_state().archived, rig.last_seal(Group::Control));
    assert!(tick > before + 60);
    let (head, other) = (Head::default(), Head::at(tick, Default::default()));
    let says = |head: Option<&Head>| Confirmation {
        subject: Subject { tick, digests: 0 },
        fingerprint: head.map(Fingerprint::of_head),
    };
    let claim = Proposal::Archived(tick, head);
    for (answers, seconds) in [
        (vec![], 4),
        (vec![(honest, says(None)), (thief, says(Some(&head)))], 12),
        (vec![(honest, says(Some(&other))), (Address::Director(DirectorId(0)), says(Some(&head)))], 12),
    ] {
        insist(&mut rig, thief, &claim, &answers, seconds);
        assert_eq!(rig.witness.cluster_state().archived, before, "one archive's word was taken");
    }
    insist(&mut rig, thief, &claim, &[(honest, says(Some(&head)))], 1);
    assert_eq!(rig.witness.cluster_state().archived, tick);
}

/// As a director would propose it, were its digest this.
fn checkpoint_of(rig: &Rig, is_synced: bool, digest: Digest) -> (Proposal, Confirmation) {
    let (tick, hashes) = (rig.last_seal(Group::Control), LotHashes::default());
    let checkpoint = Checkpoint { tick, digest, ..Checkpoint::opening(Venue::plaza()) };
    let digests = vec![digest; tick.0 as usize];
    let confirmation = Confirmation {
        subject: Subject { tick, digests: tick.0 },
        fingerprint: Some(Fingerprint::of_checkpoint(&checkpoint, &hashes).with_digests(&digests)),
    };
    let checkpoint = checkpoint.into();
    match is_synced {
        true => (Proposal::Kept { checkpoint, digests, hashes }, confirmation),
        false => (Proposal::Unsynced { checkpoint, digests, hashes }, confirmation),
    }
}

#[test]
fn the_log_keeps_no_checkpoint_that_one_director_has_made_up() {
    let [thief, honest, third] = [0, 1, 2].map(|id| Address::Director(DirectorId(id)));
    for is_synced in [true, false] {
        let mut rig = with_three_of_each();
        let (lie, own_word) = checkpoint_of(&rig, is_synced, Digest(u64::MAX));
        let (truth, honest_word) = checkpoint_of(&rig, is_synced, Digest(7));
        let mut half_truth = truth.clone();
        if let Proposal::Kept { digests, .. } | Proposal::Unsynced { digests, .. } = &mut half_truth {
            digests[0] = Digest(8);
        }
        let before = rig.witness.cluster_state().latest().clone();
        for lie in [lie, half_truth] {
            insist(&mut rig, thief, &lie, &[(thief, own_word), (honest, honest_word)], 6);
            assert_eq!(*rig.witness.cluster_state().latest(), before, "one director's word was taken");
        }
        insist(&mut rig, third, &truth, &[(honest, honest_word)], 1);
        assert_eq!(rig.witness.cluster_state().latest().digest, Digest(7));
    }
}

#[test]
fn the_last_director_that_is_left_has_its_checkpoints_logged_after_five_seconds() {
    let mut rig = with_three_of_each();
    let mut is_logged_within = |digest, seconds| {
        let (proposal, _) = checkpoint_of(&rig, true, digest);
        insist(&mut rig, Address::Director(DirectorId(1)), &proposal, &[], seconds);
        rig.witness.cluster_state().kept.digest == digest
    };
    assert!(
        !is_logged_within(Digest(1), 4) && is_logged_within(Digest(2), 2) && is_logged_within(Digest(3), 1)
    );
}

/// Each leader is deposed for a stall. It takes the word as well of one that has waited on earlier leaders, and never sooner.
#[test]
fn the_last_director_or_archive_is_believed_after_five_seconds_though_no_leader_lasts_so_long() {
    for (is_director, term_s) in [(true, 1), (true, 3), (false, 1), (false, 3)] {
        let mut rig = with_three_of_each();
        let (tick, began, elections) = (rig.last_seal(Group::Control), rig.now, rig.elections.len());
        let (from, proposal) = match is_director {
            true => (Address::Director(DirectorId(1)), checkpoint_of(&rig, true, Digest(1)).0),
            false => (Address::Archive(ArchiveId(1)), Proposal::Archived(tick, Head::default())),
        };
        while ![rig.witness.cluster_state()].iter().any(|it| it.kept.tick.max(it.archived) == tick) {
            assert!(rig.now.since(began) < Duration::from_secs(9), "its word was never taken");
            rig.depose_the_control_leader();
            insist(&mut rig, from, &proposal, &[], term_s);
        }
        assert!(rig.now.since(began) > Duration::from_secs(5) && rig.elections.len() >= elections + 2);
    }
}

/// The successor has not been told that the other director is back.
#[test]
fn a_new_leader_asks_for_a_second_word_itself_whatever_it_has_inherited() {
    let mut rig = with_three_of_each();
    let [thief, honest] = [0, 1].map(|id| Address::Director(DirectorId(id)));
    let (truth, _) = checkpoint_of(&rig, true, Digest(7));
    insist(&mut rig, thief, &truth, &[], 7);
    rig.depose_the_control_leader();
    let ((lie, _), (_, honest_word)) =
        (checkpoint_of(&rig, true, Digest(8)), checkpoint_of(&rig, true, Digest(9)));
    insist(&mut rig, thief, &lie, &[(honest, honest_word)], 2);
    assert_eq!(rig.witness.cluster_state().kept.digest, Digest(7));
}

impl Rig {
    fn depose_the_control_leader(&mut self) {
        let leader = self.leader(Group::Control).expect("it has one");
        self.node(leader).paused = true;
        self.run_until("another led", |rig| rig.leader(Group::Control).is_some_and(|it| it != leader));
        self.node(leader).paused = false;
    }
}

/// An open bug: see `journal/what-a-stolen-key-can-still-do.md`.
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
