//! Model-checks recovery (`docs/recovery.md`) with `stateright`, together with elections, hand-over, state transfer
//! and commits by followers.
//!
//! The rules for recovery and the count of acknowledgements are the real code. Raft around them is a small copy.
//! Each test visits every state within its bounds, unless it says that it samples. The ignored ones have wider
//! bounds: `cargo test --release -p quayside-consensus --lib model:: -- --ignored --nocapture`.

mod first_starts;
mod giving_up;
mod group;
mod node;
mod repair;
mod rules;
mod sampling;
mod shared;
mod tail_slots;

use std::marker::PhantomData;

use group::Fault::{self, Crash, Rewind, Wipe};
use group::Nonce::{self, Higher, Lower};
use group::{AGREED, Bounds, Group, MATCHES, ONE_LEADER, RECOVERS, Restart, SAVED, Step, UNCHANGED};
use node::{Body, Flaw, Log};
use quayside_cluster::protocol::message::LogEnd;
use rules::{OldRules, Rules};
use sampling::Weighted;
use stateright::{Checker, HasDiscoveries, Model};

use crate::safety::Recovery;

const ANYONE: &[u8] = &[0, 1, 2, 3, 4];
const ANYHOW: &[Fault] = &[Crash, Wipe, Rewind];
const ANY_NONCE: &[Nonce] = &[Lower, Higher];
const ANY_RESTART: Restart = Restart(ANYONE, ANYHOW, ANY_NONCE);

/// In which nothing happens.
fn group_of(replicas: u8) -> Bounds {
    Bounds {
        replicas,
        opens: false,
        era: 0,
        holders: 0,
        logs: &[],
        restarts: Vec::new(),
        evictions: (0, &[]),
        disks_never_roll_back: false,
        may_be_given_up: &[],
        may_give_up: ANYONE,
        most_old_disks: usize::from(replicas / 2),
        terms: 1,
        proposals: 0,
        may_campaign: &[],
        counting: &[],
        delays: 0,
        delayed_from: ANYONE,
        delayed_to: ANYONE,
        delays_statuses: false,
        meets: replicas > 3,
        gatherings: &[],
        slow_disks: false,
        cut: &[],
        is_marked: false,
        compares: false,
        flaw: None,
    }
}

/// Anybody may campaign or be handed the lead, and every follower counts acknowledgements.
fn lively(replicas: u8, terms: u8, proposals: u8) -> Bounds {
    Bounds { terms, proposals, may_campaign: ANYONE, counting: ANYONE, ..group_of(replicas) }
}

/// Prints the way to the first broken property, if there is one, and returns its name.
fn first_breach<R: Rules>(checker: &impl Checker<Group<R>>) -> Option<&'static str> {
    let name = std::thread::current().name().unwrap_or_default().to_owned();
    println!("{name}: {} states, {} distinct", checker.state_count(), checker.unique_state_count());
    let (breach, path) = [SAVED, UNCHANGED, ONE_LEADER, MATCHES, AGREED]
        .into_iter()
        .find_map(|it| Some((it, checker.discovery(it)?)))?;
    println!("not true: {breach}");
    path.into_actions().iter().for_each(|step| println!("    {step:?}"));
    Some(breach)
}

fn checker<R: Rules>(bounds: Bounds) -> stateright::CheckerBuilder<Group<R>> {
    let threads = std::env::var("MODEL_THREADS").map_or(1, |threads| threads.parse().unwrap());
    Group(bounds, PhantomData).checker().threads(threads).finish_when(HasDiscoveries::AnyFailures)
}

fn breach<R: Rules>(bounds: Bounds) -> Option<&'static str> {
    first_breach(&checker::<R>(bounds).spawn_bfs().join())
}

fn assert_safe(bounds: Bounds) {
    let checker = checker::<Recovery>(bounds).spawn_dfs().join();
    assert_eq!(first_breach(&checker), None);
    checker.assert_any_discovery(RECOVERS);
}

/// Walks at random, for so many steps in all.
fn sample(bounds: Bounds, steps: usize) -> impl Checker<Group<Recovery>> {
    let depth = if bounds.may_be_given_up.is_empty() { 300 } else { 600 };
    let checker = checker::<Recovery>(bounds.clone()).target_state_count(steps).target_max_depth(depth);
    checker.spawn_simulation(0, Weighted(bounds)).join()
}

fn assert_safe_in_samples(bounds: Bounds, steps: usize) {
    let checker = sample(bounds, steps);
    assert_eq!(first_breach(&checker), None);
    assert!(checker.discovery(RECOVERS).is_some());
}

/// The three holders of an entry are rewound in turn, never more than two of them old at once.
fn three_rewinds_of_five() -> Bounds {
    let restarts = [&[1], &[2], &[0]].map(|victim| Restart(victim, &[Rewind], &[Lower])).into();
    Bounds { holders: 3, restarts, cut: &[(0, 4), (1, 4), (3, 4)], ..group_of(5) }
}

/// All three restart, one with an empty disk, and messages of the dead arrive late.
fn late_messages_of_three() -> Bounds {
    let restarts = vec![
        Restart(&[2], &[Crash], &[Higher]),
        Restart(&[0], &[Crash], &[Lower]),
        Restart(&[1], &[Wipe], &[Lower]),
    ];
    Bounds { restarts, proposals: 1, counting: &[2], delays: 2, delayed_to: &[2], ..group_of(3) }
}

/// One follower restarts three times, and the last time it is wiped.
fn three_starts_of_one_of_five() -> Bounds {
    let restarts = [&[Crash], &[Crash], &[Wipe]].map(|fault| Restart(&[1], fault, &[Lower])).into();
    Bounds { restarts, holders: 1, cut: &[(0, 2), (0, 3), (2, 3), (2, 4), (3, 4)], ..group_of(5) }
}

/// Two are rewound in turn, and any write may be lost.
fn lost_terms_of_three() -> Bounds {
    let restart = |victim, fault| Restart(victim, fault, &[Lower]);
    let restarts = vec![restart(&[1], &[Rewind]), restart(&[2], &[Rewind]), restart(&[1], &[Crash])];
    Bounds { restarts, slow_disks: true, meets: true, counting: &[], ..lively(3, 2, 1) }
}

#[test]
fn the_old_rules_mixed_witnesses_of_different_times_and_the_new_do_not() {
    assert_eq!(breach::<OldRules>(three_rewinds_of_five()), Some(SAVED));
    assert_safe(three_rewinds_of_five());
}

#[test]
fn the_old_rules_let_a_dead_incarnation_outrank_the_living_and_the_new_do_not() {
    assert_eq!(breach::<OldRules>(late_messages_of_three()), Some(SAVED));
    assert_safe(late_messages_of_three());
}

#[test]
fn the_old_rules_let_a_replica_raise_its_count_without_witnesses_and_the_new_do_not() {
    assert_eq!(breach::<OldRules>(three_starts_of_one_of_five()), Some(SAVED));
    assert_safe(three_starts_of_one_of_five());
}

#[test]
fn the_old_rules_trusted_a_replica_before_its_term_was_synced_and_the_new_do_not() {
    assert_eq!(breach::<OldRules>(lost_terms_of_three()), Some(ONE_LEADER));
    assert_safe(lost_terms_of_three());
}

fn with(flaw: Flaw, bounds: Bounds) -> Option<&'static str> {
    breach::<Recovery>(Bounds { flaw: Some(flaw), ..bounds })
}

#[test]
fn a_promise_may_go_only_to_a_replica_that_has_named_its_maker() {
    assert_eq!(with(Flaw::PromisesToAnyone, late_messages_of_three()), Some(SAVED));
}

#[test]
fn witnesses_must_agree_on_the_crash_vector() {
    let bounds = Bounds {
        delays: 1,
        delayed_from: &[1],
        delayed_to: &[2],
        delays_statuses: true,
        ..three_rewinds_of_five()
    };
    assert_eq!(with(Flaw::WitnessesNeedNotAgree, bounds), Some(SAVED));
}

#[test]
fn a_follower_may_count_its_leader_only_once_that_has_synced() {
    assert_eq!(with(Flaw::LeaderAcknowledgesBeforeItsSync, lively(3, 1, 1)), Some(SAVED));
    assert_safe(lively(3, 2, 2));
}

#[test]
fn an_acknowledgement_of_an_earlier_term_must_not_count() {
    let bounds = Bounds {
        delays: 1,
        delayed_from: &[1],
        delayed_to: &[4],
        may_campaign: &[2],
        counting: &[4],
        holders: 1,
        cut: &[(0, 2), (0, 3), (0, 4), (1, 2), (1, 3)],
        ..lively(5, 2, 1)
    };
    assert_eq!(with(Flaw::EarlierTermCounts, bounds.clone()), Some(SAVED));
    assert_safe(bounds);
}

/// It takes four terms, which is more than a search can exhaust. So this one way is walked.
#[test]
fn an_acknowledgement_of_an_earlier_term_must_not_count_in_a_group_of_three() {
    use Step::{Arrive, Campaign, Delay, Propose, Send, Sync};
    let ask = |from, to, term, (last, index)| {
        Send(from, to, Body::AskVote { term, last: LogEnd { term: last, index } })
    };
    let vote = |to, term| Send(2, to, Body::Vote { term });
    let append = |from, to, term, [first, second]: [u8; 2]| {
        Send(from, to, Body::Append { term, log: Log([first, second, 0, 0]) })
    };
    let terms = [
        vec![Propose(0), Sync(0)],
        vec![Campaign(1), ask(1, 0, 2, (0, 0)), ask(1, 2, 2, (0, 0)), vote(1, 2), Propose(1), Sync(1)],
        vec![Campaign(0), ask(0, 1, 3, (1, 2)), ask(0, 2, 3, (1, 2)), vote(0, 3), append(0, 2, 3, [1, 1])],
        vec![Delay(2, 0, Body::Acknowledge { term: 3, index: 2 })],
        vec![Campaign(1), ask(1, 2, 4, (2, 1)), vote(1, 4), Propose(1), append(1, 0, 4, [2, 4]), Arrive(0)],
    ];
    for (flaw, is_saved) in [(Some(Flaw::EarlierTermCounts), false), (None, true)] {
        let group = Group::<Recovery>(Bounds { holders: 1, delays: 1, flaw, ..lively(3, 4, 3) }, PhantomData);
        let mut state = group.init_states().remove(0);
        for step in terms.concat() {
            let mut allowed = Vec::new();
            group.actions(&state, &mut allowed);
            assert!(allowed.contains(&step), "{step:?}");
            state = group.next_state(&state, step).expect("each step changes something");
        }
        assert_eq!((group.property(SAVED).condition)(&group, &state), is_saved);
    }
}

#[test]
fn a_replica_that_drops_entries_for_a_witness_s_must_leave_its_term() {
    let restarts = vec![Restart(&[2], &[Crash], &[Higher])];
    let bounds =
        Bounds { restarts, holders: 1, meets: true, counting: &[], may_campaign: &[0, 1], ..lively(3, 3, 1) };
    assert_eq!(with(Flaw::DropsEntriesWithinATerm, bounds.clone()), Some(MATCHES));
    assert_safe(bounds);
}

#[test]
fn three_survive_any_one_restart_amid_an_election() {
    assert_safe(Bounds { restarts: vec![ANY_RESTART], ..lively(3, 2, 1) });
}

/// That is outside the promise. They may stop, but no committed entry changes.
#[test]
fn two_of_three_that_are_wiped_at_once_stop_rather_than_forget() {
    let restarts = [&[1], &[0]].map(|victim| Restart(victim, &[Wipe], &[Lower])).into();
    let bounds = Bounds {
        restarts,
        most_old_disks: 2,
        holders: 2,
        meets: true,
        may_campaign: &[2],
        ..lively(3, 2, 1)
    };
    assert_eq!(breach::<OldRules>(bounds.clone()), Some(SAVED));
    assert_safe(bounds);
}

/// Their disks look sound, so only another group can tell.
#[test]
fn two_of_three_that_are_rewound_at_once_stop_rather_than_forget_if_another_group_keeps_a_mark() {
    let restarts = [&[1], &[0]].map(|victim| Restart(victim, &[Rewind], &[Lower])).into();
    let bounds = Bounds {
        restarts,
        most_old_disks: 2,
        holders: 2,
        meets: true,
        may_campaign: &[2],
        ..lively(3, 2, 1)
    };
    assert_eq!(breach::<Recovery>(bounds.clone()), Some(SAVED));
    assert_safe(Bounds { is_marked: true, ..bounds });
}

const COPIES: &[Fault] = &[Fault::Copy { commit: 0 }, Fault::Copy { commit: 1 }];

/// One replica is given a copy's disk. Before or after, another is wiped, is rewound or only restarts. Those are two old disks,
/// so another group must keep a mark.
fn with_a_copy(terms: u8) -> [Bounds; 4] {
    let (copy, other) = (Restart(&[1], COPIES, &[Lower]), Restart(&[2], ANYHOW, &[Lower]));
    let crash = Restart(&[0], &[Crash], &[Lower]);
    [(3, [copy, other]), (3, [other, copy]), (2, [other, copy]), (2, [copy, crash])].map(
        |(holders, restarts)| Bounds {
            restarts: restarts.into(),
            holders,
            most_old_disks: 2,
            is_marked: true,
            compares: true,
            meets: true,
            counting: &[],
            ..lively(3, terms, 1)
        },
    )
}

#[test]
fn a_log_of_a_copy_changes_nothing_that_is_committed_whatever_befalls_a_second_replica() {
    for flaw in [Flaw::CoursesAreNotCompared, Flaw::CopiesAnyLog] {
        assert!(with(flaw, with_a_copy(1)[0].clone()).is_some());
    }
    with_a_copy(1).into_iter().for_each(|bounds| assert_eq!(breach::<Recovery>(bounds), None));
}

#[test]
#[ignore = "takes minutes"]
fn wide_a_log_of_a_copy_changes_nothing_amid_an_election() {
    with_a_copy(2).into_iter().for_each(|bounds| assert_eq!(breach::<Recovery>(bounds), None));
}

/// The entry of term 1 was committed only in term 3, and replica 1 has one of term 2 in its place. A replica that is refilled
/// can have the first and not the second.
fn doomed_tail(restarts: Vec<Restart>) -> Bounds {
    let logs = &[Log([1, 3, 0, 0]), Log([2, 0, 0, 0]), Log([1, 3, 0, 0])];
    Bounds { logs, restarts, compares: true, meets: true, counting: &[], ..lively(3, 3, 0) }
}

#[test]
fn a_doomed_tail_beside_a_replica_that_is_being_refilled_is_not_taken_for_a_copys() {
    let restarts = vec![Restart(&[2], &[Wipe], &[Lower]), Restart(ANYONE, &[Crash], &[Lower])];
    assert_safe(doomed_tail(restarts));
}

/// The group has gone on in a later term than the copy, whose tail therefore passes for a doomed one.
fn with_an_overtaken_copy(more: &[Restart]) -> Bounds {
    let logs = &[Log([1, 9, 0, 0]), Log([1, 9, 0, 0]), Log([1, 0, 0, 0])];
    let restarts = [&[Restart(&[1], COPIES, &[Lower])], more].concat();
    Bounds { logs, restarts, proposals: 0, ..with_a_copy(9)[0].clone() }
}

#[test]
fn a_copys_tail_that_passes_for_a_doomed_one_changes_nothing_that_is_committed() {
    let more = [Restart(&[2], &[Crash], &[Lower]), Restart(&[0], ANYHOW, &[Lower])];
    assert_eq!(breach::<Recovery>(with_an_overtaken_copy(&more)), None);
}

/// A sound log with a doomed tail can seem to contradict the others too.
#[test]
fn three_and_five_that_compare_courses_survive_samples_of_anything() {
    for replicas in [3, 5] {
        assert_safe_in_samples(Bounds { compares: true, ..anything(replicas) }, 200_000);
    }
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_that_compare_courses_survive_any_one_restart_amid_two_elections() {
    let restarts = vec![Restart(ANYONE, ANYHOW, &[Lower])];
    assert_safe(Bounds { restarts, meets: true, compares: true, counting: &[], ..lively(3, 3, 1) });
}

fn anything(replicas: u8) -> Bounds {
    let restarts = vec![ANY_RESTART; 6];
    Bounds {
        restarts,
        delays: 6,
        delays_statuses: true,
        slow_disks: true,
        meets: false,
        ..lively(replicas, 5, 4)
    }
}

#[test]
fn three_and_five_survive_samples_of_anything() {
    [3, 5].into_iter().for_each(|replicas| assert_safe_in_samples(anything(replicas), 200_000));
}

#[test]
fn one_witness_suffices_after_an_eviction_only_if_its_log_covers_the_other_s() {
    let restarts = vec![Restart(&[0, 1], &[Rewind], &[Lower])];
    let bounds = Bounds { restarts, evictions: (1, &[2]), meets: true, counting: &[], ..lively(3, 2, 1) };
    assert_eq!(with(Flaw::SufficesWithAShorterLog, bounds.clone()), Some(SAVED));
    assert_safe(bounds);
}

/// Or a dead incarnation, of which only the evicted replica had heard, outranks the living one and lets the evicted back in.
#[test]
fn a_witness_that_is_not_trusted_must_be_known_to_the_third() {
    let restarts = [&[2], &[2], &[0]].map(|victim| Restart(victim, &[Rewind], &[Lower])).into();
    let bounds = Bounds { restarts, evictions: (2, &[1, 2]), proposals: 1, meets: true, ..group_of(3) };
    assert_eq!(with(Flaw::WitnessesNeedNotBeKnown, bounds.clone()), Some(SAVED));
    assert_safe(bounds);
}

const STALE: &[Fault] = &[Crash, Rewind, Fault::RewindToEviction(2)];

/// The evicted one comes back, and commits with one that is then rewound to before that.
#[test]
fn a_witness_must_forget_an_eviction_on_its_disk_before_the_evicted_comes_back() {
    let restarts =
        vec![Restart(&[0], &[Fault::RewindToEviction(2)], &[Lower]), Restart(&[1], &[Crash], &[Lower])];
    let bounds =
        Bounds { restarts, evictions: (1, &[2]), proposals: 1, meets: true, slow_disks: true, ..group_of(3) };
    assert_eq!(with(Flaw::WitnessesNeedNotForgetAnEviction, bounds.clone()), Some(SAVED));
    assert_safe(bounds);
}

#[test]
fn three_survive_samples_of_anything_with_evictions_on_old_disks() {
    assert_safe_in_samples(evictions_on_old_disks(), 200_000);
}

fn evictions_on_old_disks() -> Bounds {
    const FAULTS: &[Fault] = &[Crash, Wipe, Rewind, Fault::RewindToEviction(1), Fault::RewindToEviction(2)];
    Bounds { restarts: vec![Restart(ANYONE, FAULTS, ANY_NONCE); 6], evictions: (4, ANYONE), ..anything(3) }
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_samples_of_anything_with_evictions_on_old_disks() {
    assert_safe_in_samples(evictions_on_old_disks(), 5_000_000);
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_two_evictions_and_three_restarts_from_disks_that_have_one() {
    let restarts = vec![Restart(ANYONE, STALE, &[Lower]); 3];
    assert_safe(Bounds { restarts, evictions: (2, &[2]), proposals: 1, meets: true, ..group_of(3) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_an_eviction_and_two_restarts_amid_an_election_with_any_write_lost() {
    let restarts = vec![Restart(&[0], STALE, &[Lower]), Restart(&[1], STALE, &[Lower])];
    let bounds = Bounds {
        restarts,
        evictions: (1, &[2]),
        meets: true,
        slow_disks: true,
        counting: &[],
        ..lively(3, 2, 1)
    };
    assert_safe(Bounds { may_campaign: &[1, 2], ..bounds });
}

#[test]
fn three_survive_samples_of_anything_with_evictions() {
    assert_safe_in_samples(Bounds { evictions: (4, ANYONE), ..anything(3) }, 200_000);
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_any_eviction_and_any_restart_amid_an_election() {
    assert_safe(Bounds {
        restarts: vec![ANY_RESTART],
        evictions: (1, ANYONE),
        counting: &[],
        ..lively(3, 2, 1)
    });
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_two_evictions_and_any_three_restarts() {
    let restarts = vec![Restart(ANYONE, &[Crash, Rewind], &[Lower]); 3];
    let bounds = Bounds { restarts, evictions: (2, ANYONE), proposals: 1, meets: true, ..group_of(3) };
    assert_safe(bounds);
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_two_evictions_and_two_restarts_with_statuses_one_at_a_time() {
    let restarts = vec![Restart(&[0, 2], &[Rewind], &[Lower]); 2];
    assert_safe(Bounds { restarts, evictions: (2, &[1, 2]), proposals: 1, ..group_of(3) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_an_eviction_a_restart_and_any_one_delayed_message() {
    let restarts = vec![Restart(ANYONE, &[Rewind], ANY_NONCE)];
    let bounds = Bounds { restarts, evictions: (1, ANYONE), proposals: 1, ..group_of(3) };
    assert_safe(Bounds { delays: 1, delays_statuses: true, ..bounds });
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_samples_of_anything_with_evictions() {
    assert_safe_in_samples(Bounds { evictions: (4, ANYONE), ..anything(3) }, 5_000_000);
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_any_two_restarts_amid_an_election() {
    assert_safe(Bounds { restarts: vec![ANY_RESTART; 2], ..lively(3, 2, 1) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_any_one_restart_amid_two_elections() {
    assert_safe(Bounds { restarts: vec![ANY_RESTART], meets: true, ..lively(3, 3, 1) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_any_one_restart_and_any_one_delayed_message() {
    assert_safe(Bounds { restarts: vec![ANY_RESTART], delays: 1, delays_statuses: true, ..lively(3, 2, 1) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_a_wiped_voter() {
    let restarts = vec![Restart(&[2], &[Wipe], &[Lower])];
    assert_safe(Bounds { restarts, may_campaign: &[1], counting: &[], holders: 1, ..lively(5, 2, 0) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_two_rewinds_while_a_follower_counts() {
    let restarts = [&[1], &[2]].map(|victim| Restart(victim, &[Rewind], &[Lower])).into();
    assert_safe(Bounds { restarts, counting: &[4], holders: 1, ..group_of(5) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_and_five_survive_samples_of_anything() {
    [3, 5].into_iter().for_each(|replicas| assert_safe_in_samples(anything(replicas), 20_000_000));
}
