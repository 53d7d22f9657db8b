//! Islands, and how they are followed from tick to tick.

use crate::{Body, BodyId, Churn, Count, Island, Islands, Place, Tick, Touch, Wholeness};

/// Each chain is of ids that touch one after another. Bodies are given in another order in each tick.
fn observe(islands: &mut Islands, tick: u64, chains: &[&[u32]]) -> Churn {
    let index = |id: u32| (id + tick as u32) % 10;
    let mut bodies: Vec<Body> = (0..10).map(|id| Body::arrive(BodyId(id), Place::default())).collect();
    bodies.sort_by_key(|body| index(body.id.0));
    let links = chains.iter().flat_map(|chain| chain.windows(2));
    islands.observe(
        Tick(tick),
        &bodies,
        links.map(|link| Touch { a: index(link[0]), b: index(link[1]), depth: 0 }),
    )
}

fn island(size: u32, since: u64) -> Option<Island> {
    Some(Island { size, since: Tick(since) })
}

#[test]
fn merges_and_splits_are_counted_even_in_one_tick() {
    let mut islands = Islands::default();
    let churn = |merges, splits| Churn { merges, splits };
    assert_eq!(observe(&mut islands, 1, &[&[0, 1, 2], &[3, 4]]), churn(3, 0));
    assert_eq!(observe(&mut islands, 2, &[&[2, 0, 1], &[3, 4]]), churn(0, 0));
    assert_eq!(observe(&mut islands, 3, &[&[0, 1, 2, 3, 4]]), churn(1, 0));
    assert_eq!(observe(&mut islands, 4, &[&[0, 1], &[3, 4, 9]]), churn(1, 2));
    assert_eq!(observe(&mut islands, 5, &[]), churn(0, 3));
}

#[test]
fn the_largest_heir_inherits_the_age() {
    let mut islands = Islands::default();
    observe(&mut islands, 1, &[&[0, 1, 2, 3, 4]]);
    observe(&mut islands, 2, &[&[0, 1], &[2, 3, 4]]);
    assert_eq!([0, 4, 5].map(|id| islands.of(BodyId(id))), [island(2, 2), island(3, 1), None]);

    observe(&mut islands, 3, &[&[0, 1, 2, 3, 4]]);
    assert_eq!(islands.of(BodyId(0)), island(5, 1));

    observe(&mut islands, 4, &[&[0, 9]]);
    assert_eq!(islands.of(BodyId(0)), island(2, 4), "one body alone carries no age");
}

#[test]
fn only_islands_that_fit_and_have_lasted_a_second_count_toward_wholeness() {
    let mut islands = Islands::default();
    let wholeness = |islands: &Islands| islands.wholeness(3, |id| id.0 / 2);
    observe(&mut islands, 1, &[&[0, 1], &[2, 3], &[5, 6, 7, 8]]);
    observe(&mut islands, 30, &[&[0, 1], &[2, 3], &[5, 6, 7, 8]]);
    assert_eq!(wholeness(&islands).by_heir.share(), None);

    observe(&mut islands, 31, &[&[0, 1], &[2, 3, 4], &[5, 6, 7, 8]]);
    let (by_contact, by_heir) = (Count { counted: 4, whole: 4 }, Count { counted: 5, whole: 2 });
    let expected = Wholeness { by_contact, by_heir, most_pieces: 3 };
    assert_eq!(wholeness(&islands), expected);
}

#[test]
fn a_newcomer_has_a_second_in_which_to_be_handed_off_and_no_more() {
    let mut islands = Islands::default();
    let share = |islands: &Islands| islands.wholeness(4, |id| id.0 / 2).by_contact.share();
    observe(&mut islands, 1, &[&[0, 1]]);
    observe(&mut islands, 31, &[&[0, 1, 2]]);
    assert_eq!(share(&islands), Some(1.0));
    observe(&mut islands, 61, &[&[0, 1, 2]]);
    assert_eq!(share(&islands), Some(0.0));
}
