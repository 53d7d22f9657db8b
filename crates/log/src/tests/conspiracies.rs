//! Stories that stay inside the promises' faults, and that random faults seldom reach.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::ShardId;
use quayside_cluster::protocol::message::RaftKind;
use quayside_cluster::timeouts::GRACE;
use quayside_wire::{Answer, Refusal};
use quayside_world::{BodyId, InputNumber, Tick};

use super::answers::quiet_venue;
use super::old_disks::show;
use super::rig::{Fate, Rig, group_of};
use super::{SHARD, ms, seconds};
use crate::MemoryDisk;

impl Rig {
    /// Only for words within the shard.
    fn rule(&mut self, fate: impl Fn(Address, Address, Option<RaftKind>) -> Fate + 'static) {
        self.censor(move |from, to, kind| match group_of(from) == SHARD && group_of(to) == SHARD {
            true => fate(from, to, kind),
            false => Fate::Sent,
        });
    }

    /// The write that was under way is lost. The disk is not old: it has all that was synced.
    fn crash(&mut self, address: Address) {
        let synced = self.nodes[&address].disk.clone();
        self.kill(address);
        self.node(address).disk = synced;
    }

    fn wipe(&mut self, address: Address) {
        let others = self.nodes.iter().filter(|&(&other, node)| other != address && node.disk_is_old);
        assert!(others.count() < usize::from(self.layout.replicas / 2), "the story is outside the promise");
        self.swap_disk(address, MemoryDisk::default());
    }

    /// Stops a millisecond before the shard's leader proposes a seal, and returns its tick.
    fn run_up_to_a_seal(&mut self, tick: impl Fn(Tick) -> Tick) -> Tick {
        let schedule = self.witness.cluster_state().schedule;
        let tick = tick(schedule.tick_at(self.now));
        self.run_for((schedule.window_closes(tick) + GRACE - ms(1)).since(self.now));
        tick
    }

    fn answer_to(&self, body: BodyId, number: u32) -> Option<Answer> {
        self.witness.sendings[&(body, InputNumber(number))].last_answer
    }
}

fn is_ballot(kind: Option<RaftKind>) -> bool {
    matches!(kind, Some(RaftKind::PreVote | RaftKind::Vote))
}

/// "All four" is sound only if no more than two were old at the times at which they spoke. A standing is kept
/// until its sender's next life, so three can speak with old disks, though never more than two have one.
#[test]
fn what_a_witness_said_with_an_old_disk_does_not_count_once_a_third_disk_is_old() {
    let (mut rig, [leader, slow, quick, behind, also_behind]) = show();
    let starves = |to, kind, starved: &[Address]| kind == Some(RaftKind::Append) && starved.contains(&to);
    rig.allow(move |_, to, kind| !starves(to, kind, &[behind, also_behind]));
    rig.run_until_more_are_accepted();

    // Two disks are replaced. One replica is refilled, and the other does not hear of that.
    rig.allow(move |_, _, kind| kind != Some(RaftKind::Append));
    for address in [slow, quick] {
        rig.wipe(address);
        rig.start(address);
    }
    rig.run_for(ms(60));
    rig.allow(move |from, to, kind| {
        !starves(to, kind, &[slow, behind, also_behind]) && (from, to) != (quick, slow)
    });
    rig.run_until("it was trusted", |rig| rig.is_trusted(quick));

    // So a third may be.
    rig.wipe(leader);
    rig.start(leader);
    rig.allow(move |from, to, _| from != quick && to != quick);
    rig.run_for(seconds(1));
    rig.assert_all_ends_well();
}

/// Lives are not on disk, so after a restart of all three an earlier life can outrank the present one. Its
/// words then count again, with a replica that has already been the present one's witness.
#[test]
fn words_of_dead_lives_do_not_seal_a_tick() {
    let (mut rig, body) = quiet_venue();
    let (leader, followers) = (rig.leader(SHARD).unwrap(), rig.followers(SHARD));
    let [wiped, deaf] = followers[..] else { unreachable!() };

    // A follower restarts. The others hear it, and what they say to it is slow.
    let tick = rig.run_up_to_a_seal(|now| now);
    rig.rule(move |_, to, _| if to == deaf { Fate::Held } else { Fate::Sent });
    rig.crash(deaf);
    rig.start(deaf);
    rig.node(leader).paused = true;
    rig.witness.submit(body, InputNumber(1), tick);
    rig.witness.unanswered.clear();
    rig.run_for(ms(6));

    // The leader accepts an input and seals its tick, in one entry. Only the other follower syncs that.
    rig.node(leader).paused = false;
    rig.run_for(ms(0));
    rig.node(leader).paused = true;
    rig.run_for(ms(5));
    let slow_words = rig.take_held();

    // The other two restart, one with an empty disk. All three hear each other, and none has the seal.
    rig.allow(|_, _, kind| !is_ballot(kind));
    rig.crash(leader);
    rig.wipe(wiped);
    [leader, wiped].into_iter().for_each(|address| rig.start_with_nonce(address, 1));
    rig.run_until("both were trusted", |rig| rig.is_trusted(leader) && rig.is_trusted(deaf));
    rig.run_for(ms(20));

    // The slow words arrive, and the follower serves the seal. Then the other two go on without it.
    rig.rule(|_, _, _| Fate::Lost);
    rig.arrive(slow_words);
    rig.run_for(seconds(1));
    let served = rig.witness.history.inputs_of(ShardId(0), tick).cloned().unwrap_or_default();

    rig.allow(move |from, to, _| from != deaf && to != deaf);
    rig.node(deaf).paused = true;
    rig.run_for(ms(300));
    rig.witness.submit(body, InputNumber(1), tick);
    rig.run_for(ms(25));
    let answer = rig.answer_to(body, 1);
    assert!(
        served.is_empty() || answer != Some(Answer::Refused(Refusal::Late)),
        "tick {tick} was served as sealed with {served:?}, and that input is now {answer:?}"
    );
    rig.assert_all_ends_well();
}

/// A replica that is outranked by an earlier life of its own takes a higher count, and asks no witness. If it
/// is then wiped, its next life need not outrank the one that the leader knows.
#[test]
fn an_acknowledgement_does_not_outlive_its_disk_because_of_a_life_that_no_witness_knew() {
    let (mut rig, [leader, wiped, slow, ..]) = show::<5>();

    // It starts, says one word, and starts again.
    rig.rule(move |from, to, _| match (from == wiped, to == leader) {
        (true, true) => Fate::Held,
        (true, false) => Fate::Lost,
        (false, _) => Fate::Sent,
    });
    rig.crash(wiped);
    rig.start_with_nonce(wiped, u64::MAX);
    rig.run_for(ms(1));
    let stray_word = rig.take_held();
    rig.crash(wiped);
    rig.allow(|_, _, _| true);
    rig.start_with_nonce(wiped, u64::MAX - 2);
    rig.run_for(ms(200));

    // The leader and this follower are cut off together, with entries on their way to one other.
    rig.rule(move |from, to, kind| match [from, to].map(|end| [leader, wiped].contains(&end)) {
        _ if is_ballot(kind) => Fate::Lost,
        [true, true] | [false, false] => Fate::Sent,
        _ if (from, to) == (leader, slow) => Fate::Held,
        _ => Fate::Lost,
    });
    rig.run_for(ms(40));
    let slow_entries = rig.take_held();
    rig.arrive(stray_word);
    rig.run_for(ms(70));
    rig.take_held();

    // It is wiped, and its witnesses are the other three. Then the entries arrive, and the leader counts three.
    rig.wipe(wiped);
    rig.allow(move |from, to, kind| from != leader && to != leader && !is_ballot(kind));
    rig.start_with_nonce(wiped, u64::MAX - 1);
    rig.run_for(ms(30));
    rig.allow(move |from, to, _| (from, to) == (slow, leader));
    rig.arrive(slow_entries);
    rig.run_for(ms(20));

    rig.allow(move |from, to, _| [from, to].iter().all(|end| ![leader, slow].contains(end)));
    rig.run_for(seconds(1));
    rig.assert_all_ends_well();
}

/// The others may vote only for a log as good as the best, and its holder cannot campaign. All of them run, and
/// hear each other.
#[test]
fn one_full_disk_does_not_stop_a_group_whose_followers_have_restarted() {
    fn story<const REPLICAS: usize>() -> bool {
        let (mut rig, assignment) = show::<REPLICAS>();
        assignment[1..].iter().for_each(|&follower| rig.kill(follower));
        rig.run_for(ms(50));
        rig.node(assignment[0]).disk.full = true;
        rig.run_for(ms(50));
        assignment[1..].iter().for_each(|&follower| rig.start(follower));
        rig.run_for(seconds(60));
        rig.leader(SHARD).is_some()
    }
    assert_eq!([story::<3>(), story::<5>()], [true; 2], "whether groups of three and five have a leader");
}

/// It is trusted, and so no longer counts as an old disk, before its witnesses' term is on that disk.
#[test]
fn a_term_is_not_forgotten_because_a_replica_was_trusted_before_it_had_synced_it() {
    let (mut rig, _) = quiet_venue();
    let (old, followers) = (rig.leader(SHARD).unwrap(), rig.followers(SHARD));
    let [winner, voter] = followers[..] else { unreachable!() };
    rig.run_up_to_a_seal(|now| now);
    let backups = [winner, voter].map(|address| rig.nodes[&address].disk.clone());
    rig.node(old).paused = true;
    rig.allow(move |from, to, kind| {
        from != old && to != old && !matches!(kind, Some(RaftKind::Append | RaftKind::Heartbeat))
    });
    rig.run_until("it won", |rig| rig.nodes[&winner].replica.as_ref().unwrap().log.term_led() == Some(2));

    rig.allow(|_, _, kind| kind.is_none());
    rig.restart_with(winner, backups[0].clone());
    rig.node(winner).disk.full = true;
    rig.crash(old);
    rig.node(old).disk.full = true;
    rig.start(old);
    rig.run_for(ms(100));
    if rig.is_trusted(winner) {
        rig.swap_disk(voter, backups[1].clone());
    }
    [old, winner, voter].into_iter().for_each(|address| rig.crash(address));
    rig.assert_all_ends_well();
}
