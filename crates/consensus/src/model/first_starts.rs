//! Rule 12: a generation's first starts need no witnesses. One that comes late is one that has been silent so far.

use super::*;

fn opening(replicas: u8, terms: u8, restarts: Vec<Restart>) -> Bounds {
    Bounds { opens: true, restarts, meets: true, counting: &[], ..lively(replicas, terms, 1) }
}

#[test]
fn a_disk_that_has_gone_back_to_the_opening_makes_no_first_start() {
    let bounds = opening(3, 2, vec![ANY_RESTART]);
    assert_eq!(with(Flaw::AnyOpeningIsAFirstStart, bounds.clone()), Some(SAVED));
    assert_safe(bounds);
}

#[test]
fn a_first_start_must_not_outrank_an_eviction_by_those_who_never_heard_of_it() {
    let bounds = opening(3, 2, vec![Restart(&[0], &[Rewind], &[Lower])]);
    let bounds = Bounds { evictions: (1, &[2]), may_campaign: &[0], ..bounds };
    assert_eq!(with(Flaw::FirstStartOutranksAnEviction, bounds.clone()), Some(ONE_LEADER));
    assert_safe(bounds);
}

fn samples_of_anything(steps: usize) {
    for bounds in [
        anything(5),
        Bounds { compares: true, evictions: (4, ANYONE), ..anything(3) },
        evictions_on_old_disks(),
    ] {
        assert_safe_in_samples(Bounds { opens: true, ..bounds }, steps);
    }
}

#[test]
fn a_group_that_opens_so_survives_samples_of_anything() {
    samples_of_anything(200_000);
}

#[test]
#[ignore = "takes minutes"]
fn wide_it_survives_samples_of_anything() {
    samples_of_anything(5_000_000);
}

#[test]
#[ignore = "takes minutes"]
fn wide_it_survives_any_eviction_and_any_restart_with_statuses_one_at_a_time() {
    assert_safe(Bounds {
        evictions: (1, ANYONE),
        meets: false,
        may_campaign: &[0],
        ..opening(3, 2, vec![ANY_RESTART])
    });
}

#[test]
#[ignore = "takes minutes"]
fn wide_it_survives_an_eviction_and_any_three_restarts() {
    let restarts = vec![Restart(ANYONE, &[Crash, Rewind], &[Lower]); 3];
    assert_safe(Bounds { evictions: (1, &[2]), may_campaign: &[0], ..opening(3, 2, restarts) });
}

#[test]
#[ignore = "takes minutes"]
fn wide_it_survives_an_eviction_and_two_restarts_amid_rivals_with_any_write_lost() {
    let restarts = vec![Restart(&[0], STALE, &[Lower]), Restart(&[1], STALE, &[Lower])];
    assert_safe(Bounds {
        evictions: (1, &[2]),
        slow_disks: true,
        may_campaign: &[1, 2],
        ..opening(3, 2, restarts)
    });
}

#[test]
#[ignore = "takes minutes"]
fn wide_it_survives_a_first_start_that_comes_after_its_replica_has_been_moved() {
    let restart = |victims, faults| Restart(victims, faults, &[Lower]);
    let restarts = vec![restart(&[2], &[Fault::Move]), restart(&[0], &[Crash]), restart(&[1], ANYHOW)];
    assert_safe(Bounds { evictions: (1, &[2]), may_campaign: &[0, 2], ..opening(3, 2, restarts) });
}
