//! Answers are forgotten by the log's own clock, and alike on every replica.

use std::panic::{AssertUnwindSafe, catch_unwind};

use quayside_cluster::Address;
use quayside_cluster::protocol::address::Group;
use quayside_consensus::Disk;
use quayside_wire::{Answer, PlayerId, Refusal};
use quayside_world::{BodyId, InputNumber, TICKS_PER_SECOND, Tick};

use super::rig::Rig;
use super::witness::Player;
use super::{SHARD, ms, seconds};

impl Rig {
    fn send_now(&mut self, body: BodyId, number: u32) {
        self.witness.submit(
            body,
            InputNumber(number),
            self.witness.cluster_state().schedule.tick_at(self.now),
        );
    }

    fn last_answer(&self, body: BodyId, number: u32) -> Option<Answer> {
        self.witness.sendings[&(body, InputNumber(number))].last_answer
    }

    fn run_to_the_seal_of(&mut self, tick: Tick) {
        while !self.seals.contains_key(&(SHARD, tick)) {
            self.run_for(ms(1));
        }
    }
}

/// A body that has left is last answered in the very entry that makes the summary of 5 s. Replicas that applied
/// that entry keep its account until 75 s. If a snapshot did not say when an account was touched, a replica that
/// restarts between 70 and 75 s would forget it at once, and the next refusal would open it there anew.
/// Nothing is in flight while an account is forgotten. Returns the body, and that replica, which now leads.
fn leader_that_forgot_too_soon(restarts: bool) -> (Rig, BodyId, Address) {
    let mut rig = Rig::small(1);
    rig.witness.chatter = 0.0;
    let mut rig = rig.with_players(1);
    let body = rig.witness.admitted(0).body;
    rig.send_now(body, 1);
    rig.run_for(ms(100));
    assert!(matches!(rig.last_answer(body, 1), Some(Answer::Accepted(_))));
    rig.witness.players.insert(PlayerId(0), Player::Leaving(body));
    rig.run_to_the_seal_of(Tick(5 * TICKS_PER_SECOND));
    rig.send_now(body, 2);

    rig.run_to_the_seal_of(Tick(72 * TICKS_PER_SECOND));
    let (leader, heir) = (rig.leader(SHARD).unwrap(), rig.followers(SHARD)[0]);
    assert!(rig.node(heir).disk.durable_state().unwrap().snapshot.is_some());
    if restarts {
        rig.kill(heir);
        rig.start(heir);
    }
    rig.run_for(seconds(1));
    rig.send_now(body, 3);
    rig.run_for(seconds(5));
    assert_eq!(
        [2, 3].map(|number| rig.last_answer(body, number)),
        [Some(Answer::Refused(Refusal::Absent)); 2]
    );

    rig.node(leader).paused = true;
    rig.run_for(ms(300));
    rig.heal(leader);
    assert_eq!(rig.leader(SHARD), Some(heir));
    (rig, body, heir)
}

#[test]
fn a_replica_that_has_restarted_accepts_no_input_of_a_body_that_left() {
    for restarts in [false, true] {
        let (mut rig, body, heir) = leader_that_forgot_too_soon(restarts);
        rig.send_now(body, 4);
        if catch_unwind(AssertUnwindSafe(|| rig.run_for(ms(100)))).is_err() {
            let others: Vec<_> = rig.layout.replicas_of(SHARD).filter(|&other| other != heir).collect();
            others.iter().for_each(|&other| rig.kill(other));
            let fails_again = |_: &u32| {
                let run = || {
                    others.iter().for_each(|&other| rig.start(other));
                    rig.run_for(seconds(2));
                };
                catch_unwind(AssertUnwindSafe(run)).is_err()
            };
            panic!(
                "a replica stopped, and again after {} of 10 restarts",
                (0..10).filter(fails_again).count()
            );
        }
        assert!(matches!(rig.last_answer(body, 4), Some(Answer::Refused(_) | Answer::TooOldToTell)));
    }
}

/// No tick is sealed meanwhile, and each refusal takes a place in a page of the answer window.
#[test]
fn a_player_who_plays_on_while_the_venue_waits_is_answered_then_and_afterwards() {
    let mut rig = Rig::small(1);
    rig.witness.chatter = 0.0;
    let mut rig = rig.with_players(1);
    let (body, mut number) = (rig.witness.admitted(0).body, 0);
    // Thirty a second, counting up, and like a client no more while 1,024 have no answer.
    let mut play = |rig: &mut Rig, seconds: u64| {
        for _ in 0..seconds * TICKS_PER_SECOND {
            if rig.witness.unanswered.len() < 1024 {
                number += 1;
                rig.send_now(body, number);
            }
            rig.run_for(quayside_wire::TICK);
        }
    };
    play(&mut rig, 80);
    let majority = rig.followers(Group::Control);
    majority.iter().for_each(|&address| rig.kill(address));
    play(&mut rig, 300);
    majority.iter().for_each(|&address| rig.start(address));

    let unanswered = rig.witness.unanswered.len();
    play(&mut rig, 2);

    let accepted = [(); 9].map(|()| {
        let before = rig.accepted();
        play(&mut rig, 10);
        rig.accepted() - before
    });
    assert!(
        unanswered < 10 && accepted.iter().all(|&count| count >= 295),
        "{unanswered} inputs had no answer, and then of the 300 in each 10 s these were accepted: {accepted:?}"
    );
}

/// P3. No answer can leave meanwhile (bug 22).
#[test]
fn no_answer_is_forgotten_untold_while_the_whole_control_group_is_away() {
    let mut rig = Rig::small(1);
    rig.witness.chatter = 0.0;
    let mut rig = rig.with_players(1);
    let body = rig.witness.admitted(0).body;
    rig.layout.replicas_of(Group::Control).for_each(|replica| rig.kill(replica));
    for number in 1..=1000 {
        rig.send_now(body, number);
        rig.run_for(ms(100));
    }
    rig.layout.replicas_of(Group::Control).for_each(|replica| rig.start(replica));
    rig.run_for(seconds(2));
    assert!(matches!(rig.last_answer(body, 1), Some(Answer::Accepted(_))), "{:?}", rig.last_answer(body, 1));
    rig.assert_all_ends_well();
}

/// P3, P9. One tick becomes final in each second.
#[test]
fn a_player_who_plays_on_while_finality_crawls_is_answered_then_and_afterwards() {
    let mut rig = Rig::small(1);
    rig.witness.chatter = 0.0;
    let mut rig = rig.with_players(1);
    let (body, mut number) = (rig.witness.admitted(0).body, 0);
    let mut play = |rig: &mut Rig, seconds: u64| {
        for _ in 0..seconds * 30 {
            if rig.witness.unanswered.len() < 1024 {
                number += 1;
                let tick = rig.witness.cluster_state().schedule.tick_at(rig.now);
                rig.witness.submit(body, InputNumber(number), tick);
            }
            rig.run_for(quayside_wire::TICK);
        }
    };
    play(&mut rig, 80);
    rig.witness.last_final = rig.last_seal(super::SHARD);
    for _ in 0..300 {
        rig.witness.last_final = rig.witness.last_final + 1;
        play(&mut rig, 1);
    }
    rig.witness.last_final = quayside_world::Tick(u64::MAX);

    let unanswered = rig.witness.unanswered.len();
    play(&mut rig, 2);
    let accepted = [(); 9].map(|()| {
        let before = rig.accepted();
        play(&mut rig, 10);
        rig.accepted() - before
    });
    assert!(
        unanswered < 10 && accepted.iter().all(|&count| count >= 295),
        "{unanswered} inputs had no answer; then, of 300 in each 10 s: {accepted:?}"
    );
}

/// P2, bug 215. If the ticks of a wait are sealed afterwards, they must not age the answers a second time.
#[test]
fn an_answer_is_kept_for_a_minute_though_no_tick_was_final_for_most_of_it() {
    let mut rig = Rig::small(1);
    rig.witness.chatter = 0.0;
    let mut rig = rig.with_players(1);
    let body = rig.witness.admitted(0).body;
    let first = rig.ask(body, 1, 0);
    assert!(matches!(first, Some(Answer::Accepted(_))), "{first:?}");

    rig.witness.last_final = rig.last_seal(SHARD);
    for number in 2..580 {
        if number == 490 {
            rig.witness.last_final = Tick(u64::MAX);
        }
        rig.send_now(body, number);
        rig.run_for(ms(100));
    }
    assert_eq!(rig.ask(body, 1, 0), first, "it was forgotten within 58 s");
}
