//! Shows in which gates or directors can reach only some of the log's replicas, or only one way.

use quayside_cluster::Address;
use quayside_cluster::protocol::address::DirectorId;

use super::gates::{assert_none_late, control, gate, groups_of_three, ms, shard, shows, story, sum};
use crate::{Harm, Script};

/// The log has a majority throughout, and every tick is final in time.
#[test]
fn gates_send_frames_with_one_control_replica_down_and_another_cut_from_them() {
    let blows = [(Harm::Kill, control(1), 4000, 5000), (Harm::LoseGates, control(2), 4500, 4000)];
    assert_none_late("one is down, one cut", &shows(0..4, |seed| groups_of_three(story(seed, &blows))));
}

/// The oracle times each ban. The one replica that the gates reach is the leader, a follower, or cut off with them.
#[test]
fn a_ban_holds_while_gates_reach_only_one_control_replica() {
    let cut = |replica| (Harm::LoseGates, control(replica), 4000, 5000);
    let lost = (Harm::LoseLog, control(2), 5000, 4000);
    for blows in [&[cut(1), cut(2)][..], &[cut(0), cut(1)], &[cut(0), cut(1), lost]] {
        for show in shows(0..2, |seed| Script { steward: true, ..groups_of_three(story(seed, blows)) }) {
            assert!(show.bans > 5 && show.gatecrasher_served > 0, "the danger did not arise");
        }
    }
}

#[test]
fn inputs_are_answered_within_2_s_when_no_gate_hears_a_shards_leader() {
    let blows = [(Harm::MuteToGates, shard(0), 4000, 6000)];
    let shows = shows(0..4, |seed| groups_of_three(story(seed, &blows)));
    let (slowest, moves) =
        (shows.iter().map(|it| it.slowest_answer).max().unwrap(), sum(&shows, |it| it.resumes));
    assert!(slowest <= ms(2000), "an answer took {slowest:?}, and players changed gate {moves} times");
}

/// A body is made for each join, so its player must be told in time for its first ticks.
#[test]
fn newcomers_are_let_in_within_2_s_when_no_gate_hears_the_control_leader() {
    let blows = [(Harm::MuteToGates, control(0), 1000, 6000)];
    let shows = shows(0..4, |seed| groups_of_three(story(seed, &blows)));
    let never = shows.iter().flat_map(|show| &show.received.late).filter(|it| it.2.is_none()).count();
    assert!(never == 0, "{never} final ticks of players who had a body were never sent");
}

/// The cut begins before the first ban, and lasts until the show ends.
#[test]
fn calls_are_answered_when_no_director_hears_the_control_leader() {
    let blows = [0, 1, 2].map(|id| (Harm::DeafTo(control(0)), Address::Director(DirectorId(id)), 500, 9000));
    for show in shows(0..2, |seed| Script { steward: true, ..groups_of_three(story(seed, &blows)) }) {
        assert!(show.bans > 10, "only {} bans were made", show.bans);
    }
}

/// No choice of leader serves them all. The links are cut one way, the other way, and both ways, from before the first join.
#[test]
fn all_get_in_and_calls_are_answered_though_each_control_replica_is_cut_from_another_gate_and_director() {
    for (cuts_calls, cuts_replies) in [(true, false), (false, true), (true, true)] {
        let cut = |(nth, caller): (u8, Address)| {
            let calls = cuts_calls.then_some((Harm::DeafTo(caller), control(nth), 500, 9500));
            calls.into_iter().chain(cuts_replies.then_some((Harm::DeafTo(control(nth)), caller, 500, 9500)))
        };
        let callers =
            (0..3).flat_map(|nth| [(nth, gate(nth.into())), (nth, Address::Director(DirectorId(nth)))]);
        let blows = Vec::from_iter(callers.flat_map(cut));
        let script = |seed| Script {
            gates: 3,
            players: 12,
            steward: seed % 2 == 1,
            length: ms(10_000),
            ..groups_of_three(story(seed, &blows))
        };
        for (show, seed) in shows(0..4, script).into_iter().zip(0..) {
            let case = format!("{cuts_calls}, {cuts_replies}, seed {seed}");
            let moves = show.log_successions.iter().filter(|(at, _)| *at > ms(1000)).count();
            assert_eq!((show.resumes, show.late_ticks, moves), (0, 0, 0), "{case}");
            assert!(show.joins >= 12, "{case}: only {} got in", show.joins);
            // A steward bans some of the players, who then get no more ticks.
            match script(seed).steward {
                // It calls every 100 ms at most, so no call has held the next one up.
                true => assert!(
                    show.bans > 0 && show.waits_of_calls.iter().all(|&wait| wait < ms(100)),
                    "{case}: {} bans, and calls waited {:?}",
                    show.bans,
                    show.waits_of_calls
                ),
                false => assert_eq!(show.received.skipped, 0, "{case}"),
            }
        }
    }
}
