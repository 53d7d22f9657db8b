//! How many lots there are, and what fits one.

use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Sighting, Survey};
use quayside_cluster::timeouts::LOT_TIME;
use quayside_world::{BodyId, Tick};

use crate::{SURVEY_EVERY, Sizer, Sizing};

/// Has the sizer hear, for so many seconds from `tick` on, of lots of 2,000 that each take so many times a lot's time. Returns the
/// lots that it wants after each survey, and the island that fits at the end.
fn hear(sizer: &mut Sizer, tick: &mut Tick, seconds: u64, times: &[f64]) -> (Vec<usize>, usize) {
    hear_of(1, sizer, tick, seconds, times)
}

fn hear_of(
    workers: u8,
    sizer: &mut Sizer,
    tick: &mut Tick,
    seconds: u64,
    times: &[f64],
) -> (Vec<usize>, usize) {
    let sighting = Sighting { body: BodyId(1), steps: [0; 2], island: 0, velocity: [0; 2] };
    let (mut lots, mut fits) = (Vec::new(), 0);
    for _ in 0..seconds * 5 {
        *tick = *tick + SURVEY_EVERY;
        let survey = |(lot, &times): (u16, &f64)| Survey {
            tick: *tick,
            lot: LotId(lot),
            sightings: vec![sighting; 2_000].into(),
            pairs: vec![2; 2_000].into(),
            price: Some(LOT_TIME.mul_f64(times) / 2_000).filter(|it| *it > Duration::ZERO),
            workers,
            ..Survey::default()
        };
        fits = sizer.weigh(&mut Vec::from_iter((0..).zip(times).map(survey)), 400);
        lots.push(sizer.lots(2_000 * times.len(), 400, times.len()));
    }
    (lots, fits)
}

#[test]
fn a_show_that_takes_little_time_uses_the_nodes_that_its_size_needs_of_those_that_it_has() {
    let shows = [(0, 0), (300, 8), (2_000, 8), (8_500, 16), (40_000, 400), (40_000, 6)];
    let lots = |sizing| shows.map(|(bodies, nodes)| Sizer::new(sizing).lots(bodies, nodes, 0));
    assert_eq!(lots(Sizing::default()), [1, 1, 3, 4, 8, 6]);
    assert_eq!(lots(Sizing { largest_lot: 1_500 }), [1, 1, 5, 8, 27, 6]);
}

#[test]
fn one_player_who_comes_and_goes_does_not_add_and_drop_a_lot() {
    for bodies in 3..50_000 {
        let mut sizer = Sizer::default();
        let lots = sizer.lots(bodies + 1, 400, 0);
        assert_eq!(sizer.lots(bodies, 400, lots), lots);
    }
}

#[test]
fn lots_are_added_at_once_and_dropped_only_when_the_crowd_has_long_been_cheaper() {
    let (sizer, tick) = (&mut Sizer::default(), &mut Tick(0));
    assert_eq!(hear(sizer, tick, 1, &[0.9; 10]), (vec![10; 5], 2_222));
    for _ in 0..3 {
        assert_eq!(hear(sizer, tick, 1, &[2.0; 10]), (vec![20; 5], 1_000));
        assert_eq!(hear(sizer, tick, 8, &[0.6; 10]).0, [20; 40]);
    }
    assert_eq!(hear(sizer, tick, 3, &[0.6; 10]).0.last(), Some(&8));
}

#[test]
fn one_slow_processor_adds_only_the_lots_that_its_own_bodies_need() {
    let mut times = [0.95; 10];
    times[3] = 1.6;
    assert_eq!(hear(&mut Sizer::default(), &mut Tick(0), 1, &times), (vec![11; 5], 2_105));
    times[3] = 2.4;
    assert_eq!(hear(&mut Sizer::default(), &mut Tick(0), 1, &times), (vec![11; 5], 2_105));
}

#[test]
fn a_lot_keeps_its_price_while_its_new_owner_has_yet_to_measure_it() {
    let (sizer, tick) = (&mut Sizer::default(), &mut Tick(0));
    let measured = hear(sizer, tick, 1, &[0.5, 2.0, 2.0, 3.0]);
    assert_eq!(hear(sizer, tick, 12, &[0.5, 0.0, 0.0, 0.0]), (vec![measured.0[0]; 60], measured.1));
}

#[test]
fn a_dear_crowd_is_cut_into_lots_of_3000_until_it_takes_the_time_of_all_workers() {
    let sized = |times| {
        let mut sizer = Sizer::default();
        sizer.lots(12_000, 400, 0);
        let (lots, fits) = hear_of(3, &mut sizer, &mut Tick(0), 1, &[times; 6]);
        (lots[4], fits)
    };
    assert_eq!([0.5, 1.0, 2.0, 4.0].map(sized), [(4, 4_000), (4, 3_018), (4, 3_018), (8, 1_509)]);
}

#[test]
fn no_time_cuts_lots_smaller_than_their_rims() {
    let (lots, fits) = hear(&mut Sizer::default(), &mut Tick(0), 1, &[1000.0; 10]);
    assert_eq!((lots[4], fits), (48, 416));
}
