//! Rule 11: a replica is moved while its old process still runs. And why two of three may not go on by the marks alone.

use super::*;

const MOVE: Restart = Restart(&[0, 2], &[Fault::Move], ANY_NONCE);

fn restart(victims: &'static [u8], faults: &'static [Fault]) -> Restart {
    Restart(victims, faults, &[Lower])
}

/// Both of the others restart after the move, so that no crash vector remembers it.
fn moved_and_forgotten(faults: &'static [Fault]) -> Bounds {
    let restarts = vec![restart(&[2], &[Fault::Move]), restart(&[0], &[Crash]), restart(&[1], faults)];
    Bounds {
        restarts,
        evictions: (1, &[2]),
        meets: true,
        counting: &[],
        may_campaign: &[0],
        ..lively(3, 2, 1)
    }
}

#[test]
fn a_replaced_process_that_runs_on_changes_nothing_so_long_as_the_move_is_synced() {
    assert_eq!(with(Flaw::MovesAreNotSynced, moved_and_forgotten(&[Crash])), Some(SAVED));
    assert_safe(moved_and_forgotten(&[Crash, Rewind]));
}

/// The old process is witness enough for replica 1, whose disk then forgets the move.
#[test]
fn one_of_three_may_be_replaced_only_once_both_others_have_evicted_it() {
    let restarts = vec![restart(&[0], &[Fault::Move]), restart(&[1], &[Rewind, Fault::RewindToEviction(2)])];
    let bounds = Bounds { restarts, evictions: (2, &[0, 2]), meets: true, counting: &[], ..lively(3, 1, 1) };
    assert_eq!(with(Flaw::MovesAnyReplica, bounds.clone()), Some(SAVED));
    assert_eq!(breach::<Recovery>(bounds), None);
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_survive_a_move_and_any_restart_amid_an_election() {
    let restarts = vec![MOVE, restart(ANYONE, ANYHOW)];
    assert_safe(Bounds { restarts, evictions: (1, &[0, 2]), meets: true, counting: &[], ..lively(3, 2, 1) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_three_and_five_survive_samples_of_anything_after_a_move() {
    for replicas in [3, 5] {
        let restarts = vec![MOVE, ANY_RESTART, ANY_RESTART, ANY_RESTART];
        let bounds = Bounds {
            restarts,
            evictions: (4, ANYONE),
            delays: 3,
            slow_disks: true,
            ..lively(replicas, 4, 3)
        };
        assert_safe_in_samples(bounds, 3_000_000);
    }
}

/// The marks here are better than any real ones: they are never behind a commit, and no keeper's disk is old. But they say nothing
/// of votes. Replica 1 forgets that it has elected 2, whose entry of a later term then displaces what the pair commit.
#[test]
fn two_of_three_may_not_go_on_by_marks_alone_however_fresh_those_are() {
    use Step::*;
    let elect = |leader, term| {
        let ask = Body::AskVote { term, last: LogEnd::default() };
        vec![Campaign(leader), Send(leader, 1, ask), Send(1, leader, Body::Vote { term })]
    };
    let append = Body::Append { term: 2, log: Log([2, 0, 0, 0]) };
    let story = [
        vec![Campaign(2)],
        elect(2, 3),
        vec![Propose(2), Sync(2)],
        vec![
            Restart { replica: 0, fault: Crash, nonce: 99 },
            Restart { replica: 1, fault: Rewind, nonce: 98 },
            Meet(0, 1),
        ],
        elect(0, 2),
        vec![Propose(0), Sync(0), Send(0, 1, append), Send(1, 0, Body::Acknowledge { term: 2, index: 1 })],
        vec![[Meet(0, 2), Meet(1, 2), Meet(0, 1)]; 3].concat(),
        vec![Send(2, 1, Body::NewState { end: LogEnd { term: 3, index: 1 }, log: Log([3, 0, 0, 0]) })],
    ];
    let restarts = vec![restart(&[0], &[Crash]), restart(&[1], &[Rewind])];
    let bounds = Bounds { restarts, is_marked: true, compares: true, meets: true, ..lively(3, 4, 2) };
    let is_saved = [Some(Flaw::PairGoesOnByMarks), None].map(|flaw| {
        let group = Group::<Recovery>(Bounds { flaw, ..bounds.clone() }, PhantomData);
        let end = story.concat().into_iter().fold(group.init_states().remove(0), |state, step| {
            let mut allowed = Vec::new();
            group.actions(&state, &mut allowed);
            allowed.contains(&step).then(|| group.next_state(&state, step)).flatten().unwrap_or(state)
        });
        (group.property(SAVED).condition)(&group, &end)
    });
    assert_eq!(is_saved, [false, true]);
}
