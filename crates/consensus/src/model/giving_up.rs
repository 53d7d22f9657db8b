//! Rule 13: four of five wait for the fifth, unless they are told that disks never roll back. They then go on without it, and it
//! may be running all the while.

use super::*;

const FOUR: &[u8] = &[1, 2, 3, 4];

/// Replica 1's disk goes back, and then the others but 0 restart.
fn power_cut(nonces: &'static [Nonce]) -> Vec<Restart> {
    let crash = |victim| Restart(victim, &[Crash], nonces);
    vec![Restart(&[1], &[Rewind], &[Lower]), crash(&[2]), crash(&[3]), crash(&[4])]
}

/// The leader is cut off, with whatever it has been promised.
fn power_cut_beside_the_leader(era: u32) -> Bounds {
    Bounds {
        era,
        restarts: power_cut(&[Higher]),
        holders: 1,
        disks_never_roll_back: true,
        may_be_given_up: &[0],
        gatherings: &[FOUR, &[0, 2], ANYONE],
        cut: &[(0, 3), (0, 4)],
        ..group_of(5)
    }
}

#[test]
fn four_of_five_may_go_on_without_the_fifth_only_in_a_new_era() {
    assert_eq!(with(Flaw::FourBeginNoEra, power_cut_beside_the_leader(0)), Some(SAVED));
    assert_safe(power_cut_beside_the_leader(0));
}

#[test]
fn an_era_must_be_synced_and_serves_only_processes_that_were_running_when_it_began() {
    for flaw in [Flaw::ErasAreNotSynced, Flaw::AnyEraButTheFirstWillDo] {
        // Each of the four may begin an era.
        assert!((1..=4).any(|era| with(flaw, power_cut_beside_the_leader(era)) == Some(SAVED)), "{flaw:?}");
    }
    assert_safe(power_cut_beside_the_leader(1));
}

/// The entry is on the disk of the one that is given up, and was on two that have gone back.
#[test]
fn a_replica_that_is_given_up_counts_as_one_of_the_two_old_disks() {
    let restarts = [&[1], &[2]].map(|victim| Restart(victim, &[Rewind], &[Lower])).into();
    let bounds = Bounds { restarts, holders: 3, ..power_cut_beside_the_leader(0) };
    assert_eq!(breach::<Recovery>(Bounds { most_old_disks: 3, ..bounds.clone() }), Some(SAVED));
    assert_safe(Bounds { most_old_disks: 3, is_marked: true, ..bounds.clone() });
    assert_safe(bounds);
}

/// Replicas 0 to 2 hold an entry. All lose power, and the disks of 1 and 2 suffer this.
fn power_cut_with_two_that(suffer: &'static [Fault]) -> Bounds {
    let faults = [suffer, suffer, &[Crash], &[Crash]];
    let victims: [&[u8]; 4] = [&[1], &[2], &[3], &[4]];
    let restarts = victims.into_iter().zip(faults).map(|(victim, fault)| Restart(victim, fault, &[Lower]));
    Bounds {
        restarts: restarts.collect(),
        holders: 3,
        disks_never_roll_back: false,
        ..power_cut_beside_the_leader(0)
    }
}

#[test]
fn five_survive_two_old_disks_however_long_a_third_replica_is_away() {
    let bounds = power_cut_with_two_that(ANYHOW);
    assert_safe(bounds.clone());
    let misled = Bounds { disks_never_roll_back: true, most_old_disks: 3, ..bounds };
    assert_eq!(breach::<Recovery>(misled), Some(SAVED));
}

#[test]
fn five_survive_any_that_are_emptied_beside_one_that_is_given_up_if_disks_really_never_roll_back() {
    let bounds = power_cut_with_two_that(&[Crash, Wipe]);
    assert_safe(Bounds { disks_never_roll_back: true, most_old_disks: 3, ..bounds });
}

/// So whatever rule lets the four go on after the second story has them go on after the first, without the entry.
#[test]
fn four_replicas_cannot_tell_two_disks_that_have_gone_back_from_a_plain_power_cut() {
    let after = |holders, fault| {
        let group = Group::<Recovery>(Bounds { holders, ..power_cut_with_two_that(ANYHOW) }, PhantomData);
        let restart = |(replica, fault)| Step::Restart { replica, fault, nonce: 1 };
        let steps = [(1, fault), (2, fault), (3, Crash), (4, Crash)].map(restart);
        let first = group.init_states().remove(0);
        let state = steps.into_iter().fold(first, |state, step| group.next_state(&state, step).unwrap());
        let known = state.nodes[1..].iter().map(|node| (node.rules.clone(), node.memory, node.disk));
        (Vec::from_iter(known), state.committed.len())
    };
    let ((rolled_back, lost), (sound, none)) = (after(3, Rewind), after(0, Crash));
    assert_eq!((rolled_back, lost, none), (sound, 1, 0));
}

/// Any write may be lost, that of an era too. One replica restarts with an old disk, and then another with a sound one.
fn two_restarts_with_any_write_lost() -> Bounds {
    let restarts = vec![Restart(&[1], &[Rewind], &[Lower]), Restart(&[2], &[Crash], &[Higher])];
    Bounds { restarts, gatherings: &[FOUR, &[0, 2]], slow_disks: true, ..power_cut_beside_the_leader(0) }
}

#[test]
fn five_survive_two_restarts_and_giving_up_with_any_write_lost() {
    assert_safe(two_restarts_with_any_write_lost());
}

#[test]
fn five_survive_two_old_disks_and_an_absence_with_any_write_lost() {
    assert_safe(Bounds {
        slow_disks: true,
        gatherings: &[FOUR, ANYONE],
        ..power_cut_with_two_that(&[Rewind])
    });
}

fn anything_with_giving_up() -> Bounds {
    Bounds {
        restarts: vec![ANY_RESTART; 12],
        disks_never_roll_back: true,
        may_be_given_up: ANYONE,
        ..anything(5)
    }
}

#[test]
fn five_survive_samples_of_anything_with_any_of_them_given_up() {
    assert_safe_in_samples(Bounds { meets: true, ..anything_with_giving_up() }, 100_000);
}

const EVERY_FOUR: &[&[u8]] =
    &[FOUR, &[0, 2, 3, 4], &[0, 1, 3, 4], &[0, 1, 2, 4], &[0, 1, 2, 3], &[0, 2], ANYONE];

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_a_power_cut_with_any_of_them_given_up() {
    let (restarts, gatherings) = (power_cut(ANY_NONCE), EVERY_FOUR);
    assert_safe(Bounds { restarts, gatherings, may_be_given_up: ANYONE, ..power_cut_beside_the_leader(0) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_a_power_cut_amid_an_election() {
    let (may_campaign, cut) = (&[0, 3], &[(0, 3), (0, 4), (2, 4), (1, 2), (1, 4)]);
    assert_safe(Bounds { terms: 2, may_campaign, cut, ..power_cut_beside_the_leader(0) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_two_power_cuts() {
    let restarts = [power_cut(&[Higher]), power_cut(&[Higher])].concat();
    assert_safe(Bounds { restarts, ..power_cut_beside_the_leader(0) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_three_restarts_and_giving_up_with_pairs_meeting_one_at_a_time() {
    let (restarts, cut) = (power_cut(&[Higher])[..3].into(), &[(0, 3), (0, 4)]);
    let bounds = Bounds { restarts, gatherings: &[], cut, ..power_cut_beside_the_leader(0) };
    assert_safe(Bounds { may_give_up: &[1], ..bounds });
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_samples_of_anything_with_any_of_them_given_up() {
    assert_safe_in_samples(Bounds { meets: true, ..anything_with_giving_up() }, 20_000_000);
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_samples_of_giving_up_with_statuses_one_at_a_time() {
    assert_safe_in_samples(Bounds { compares: true, ..anything_with_giving_up() }, 10_000_000);
}

#[test]
#[ignore = "takes minutes"]
fn wide_five_survive_samples_of_giving_up_after_a_move() {
    let restarts = [vec![Restart(&[0, 2], &[Fault::Move], ANY_NONCE)], vec![ANY_RESTART; 8]].concat();
    assert_safe_in_samples(Bounds { restarts, meets: true, ..anything_with_giving_up() }, 10_000_000);
}
