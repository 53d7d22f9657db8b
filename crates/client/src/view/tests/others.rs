use std::collections::BTreeMap;

use quayside_wire::{Size, Tier, View};
use quayside_world::scenes::{self, Movement};
use quayside_world::{BodyId, Intent, Stance, Tick, Venue};

use super::rig::{Line, Rig};
use super::{distance, quantile};
use crate::{DrawnBody, Floors, Layer, LiveView, Moment, Showing, Track};

#[test]
fn nobody_jumps_or_vanishes_between_near_and_far_or_when_the_gate_changes() {
    for frames_a_second in [30, 60] {
        let mut crowd = scenes::wandering(600);
        let area = crowd.venue.bounds();
        crowd.cue(0.2, 1, |role| role.movement = Movement::Mosh { area });
        crowd.cue(0.3, 2, |role| role.jumps_a_minute = 120);
        let mut rig = Rig::new(crowd, BodyId(5), 150, frames_a_second);
        rig.has_whole_crowd = true;
        let (mut last, mut changes) = (BTreeMap::<BodyId, DrawnBody>::new(), 0);
        let (mut longest, mut errors) = (0f32, [Vec::new(), Vec::new()]);
        for second in 0..24 {
            rig.line = match second {
                10 => Line::OnlyFinal,
                16 | 17 => Line::Down,
                _ => Line::Whole,
            };
            rig.act(Intent::new(Stance::Walk, (second * 50) as u8, 150));
            for _ in 0..frames_a_second {
                let drawn = rig.frame().to_vec();
                for (nth, body) in drawn.iter().enumerate() {
                    assert_eq!(rig.view.index_of(body.id), Some(nth));
                    if let Some(old) = last.insert(body.id, *body).filter(|_| second >= 6) {
                        longest = longest.max(distance(old.metres, body.metres));
                        changes += usize::from(old.layer != body.layer);
                    }
                }
                assert!(second < 6 || drawn.len() == 600, "{} in second {second}", drawn.len());
                if second == 9 || second == 23 {
                    errors[usize::from(second == 23)].extend(drawn.into_iter().map(|it| (rig.now, it)));
                }
            }
        }
        assert!(changes > 500 && longest < 9.0 / frames_a_second as f32, "{changes} changes, {longest} m");
        // Standing still would be smooth too.
        for drawn in errors {
            for (layer, late, most) in [(Layer::Near, 5.1, 0.15), (Layer::Far, 61.5, 0.3)] {
                let of_layer = drawn.iter().filter(|it| it.1.layer == layer);
                let off =
                    |(when, it): &(f64, DrawnBody)| Some(distance(rig.truth(it.id, when - late)?, it.metres));
                let median = quantile(&mut Vec::from_iter(of_layer.filter_map(off)), 0.5);
                println!("{layer:?}: {median:.3} m at the median; longest step {longest:.3} m");
                assert!(median < most, "{layer:?}: {median}");
            }
        }
    }
}

fn shown(body: u32, x: u32) -> (View, Size) {
    (View { body: BodyId(body), x, ..View::default() }, Size::GROWN)
}

fn at(tick: u64) -> Moment {
    Moment { tick: tick as f64, crowd_delay: Default::default(), since_beat: None }
}

/// A speck that stands still, from this tick on. The body's slice is that of the tick.
fn far(tick: u64, at: [f32; 3]) -> Showing {
    let track = Track {
        body: BodyId(tick as u32 % 30),
        at,
        way: [0.0; 3],
        bend: [0.0; 2],
        facing: f32::NAN,
        turn: 0.0,
        pose: 0,
        earlier_pose: 0,
        onset: 0,
        walks: false,
        size: Size::SPECK,
        least_size: Size::SPECK,
        stay: 0,
    };
    Showing { tick: Tick(tick), tracks: vec![track], leavers: Vec::new() }
}

#[test]
fn each_body_is_drawn_once_from_its_best_layer_with_that_layer_s_size_and_the_own_one_first() {
    let mut view = LiveView::default();
    view.set_body(BodyId(2));
    (91..94).for_each(|tick| view.add(far(tick, [1.0; 3])));
    let mut drawn = |tick, views: &[(View, Size)]| {
        view.see(tick as f64, Tick(tick), Tier::Others, views.iter().copied());
        Vec::from_iter(view.draw(at(tick)).iter().map(|it| (it.id.0, it.layer, it.size.eighths())))
    };
    let small = (shown(1, 0).0, Size::from_eighths(3));
    assert_eq!(
        drawn(100, &[small, shown(2, 0)]),
        [(2, Layer::Own, 8), (1, Layer::Near, 3), (3, Layer::Far, 0)]
    );
    assert_eq!(drawn(101, &[shown(1, 0)])[1], (1, Layer::Near, 8));
    let later = [shown(2, 0), shown(3, 0)];
    assert_eq!(drawn(130, &later), [(2, Layer::Own, 8), (1, Layer::Far, 0), (3, Layer::Near, 8)]);
}

#[test]
fn without_the_whole_crowd_a_body_goes_once_24_ticks_have_come_without_it_but_outlasts_a_gap() {
    let mut view = LiveView::default();
    view.see(100.0, Tick(100), Tier::Farther, [shown(1, 0)]);
    let counts = (200..225).map(|tick| {
        view.see(tick as f64, Tick(tick), Tier::Farther, []);
        view.draw(at(tick)).len()
    });
    assert_eq!(Vec::from_iter(counts)[23..], [1, 0]);
}

#[test]
fn a_walker_shown_five_times_a_second_moves_evenly_and_a_stale_scene_changes_nothing() {
    let (mut view, mut places) = (LiveView::default(), Vec::new());
    for tick in 100..160u32 {
        if tick % 6 == 0 || tick == 100 {
            view.see(tick.into(), Tick(tick.into()), Tier::Farther, [shown(1, tick * 8)]);
            view.see(tick.into(), Tick(99), Tier::Farther, [shown(1, 0)]);
        }
        places.push(view.draw(at(tick.into()))[0].metres[0]);
    }
    assert!(
        places[20..].windows(2).all(|pair| (pair[1] - pair[0] - 8.0 / 128.0).abs() < 0.001),
        "{places:?}"
    );
}

const BALCONY: &str = "size = [20, 20]
blocks = [{ rect = [0, 0, 10, 10], height = 3.3, underside = 3 }]
zones.balcony = { rect = [0, 0, 10, 10], admits = [], heights = [3.3, 6] }
zones.hall = { rect = [0, 0, 20, 20] }";

#[test]
fn floors_and_zones_are_those_of_the_height_that_is_asked_for() {
    let floors = Floors::new(&Venue::from_toml("", BALCONY).unwrap());
    let centimetres = |place| floors.floor_under(place).map(|it| (it * 100.0).round());
    let places =
        [[5.0, 5.0, 0.2], [5.0, 5.0, 3.0], [5.0, 5.0, f32::INFINITY], [15.0, 5.0, 9.0], [25.0, 5.0, 0.0]];
    assert_eq!(places.map(centimetres), [Some(0.0), Some(330.0), Some(330.0), Some(0.0), None]);
    let names = |z| Vec::from_iter(floors.zones_at([5.0, 5.0, z]).map(|it| it.0));
    assert_eq!([names(0.0), names(3.3)], [vec!["hall"], vec!["balcony", "hall"]]);
}

#[test]
fn a_far_body_stands_on_its_floor_though_its_height_comes_rounded() {
    let mut view = LiveView::default();
    view.set_venue(&Venue::from_toml("", BALCONY).unwrap());
    view.add(far(91, [5.0, 5.0, 3.0]));
    assert!((view.draw(at(100))[0].metres[2] - 3.3).abs() < 0.001);
}

#[test]
fn nobody_jumps_when_a_new_schedule_moves_the_tick_on() {
    let mut view = LiveView::default();
    view.see(100.0, Tick(100), Tier::Others, [shown(1, 0)]);
    let mut drawn = vec![view.draw(at(100))[0].metres[0]];
    view.see(250.0, Tick(230), Tier::Others, [shown(1, 5 * 128)]);
    drawn.extend((280..330).map(|tick| view.draw(at(tick))[0].metres[0]));
    assert!(drawn.windows(2).all(|it| it[1] - it[0] < 1.0) && drawn[50] > 4.9, "{drawn:?}");
}

#[test]
fn a_player_who_joins_a_younger_world_sees_nobody_of_the_last() {
    let mut view = LiveView::default();
    view.see(900.0, Tick(900), Tier::Others, [shown(1, 0), shown(2, 0)]);
    view.set_body(BodyId(3));
    view.see(100.0, Tick(100), Tier::Others, [shown(1, 128)]);
    assert_eq!(Vec::from_iter(view.draw(at(100)).iter().map(|it| (it.id.0, it.metres[0]))), [(1, 1.0)]);
}
