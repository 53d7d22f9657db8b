use quayside_wire::{Size, Stamped, Tier, View};
use quayside_world::scenes::{self, Role, Scene};
use quayside_world::{Body, BodyId, InputNumber, Intent, Place, Stance, Tick, Venue};

use super::rig::{Line, Rig};
use super::{distance, quantile};
use crate::{Layer, LiveView, Moment};

const ME: BodyId = BodyId(1);
/// Three steps lead east to a dais, and a wall stands beyond it.
const HALL: &str = "size = [40, 20]
blocks = [{ rect = [8, 0, 14, 20], height = 0.2 }, { rect = [9, 0, 14, 20], height = 0.4 },
          { rect = [10, 0, 14, 20], height = 0.6 }, { rect = [18, 0, 19, 20], height = 3 }]
zones.dais = { rect = [10, 0, 14, 20], calm = true }";

/// The player has stood for a second.
fn alone(one_way_ms: u32, frames_a_second: u32) -> Rig {
    let mut scene = Scene::new(Venue::from_toml("", HALL).unwrap(), 1);
    scene.add(Place::from_metres(4.0, 10.0), Role::default());
    let mut rig = Rig::new(scene, ME, one_way_ms, frames_a_second);
    places(&mut rig, frames_a_second);
    rig
}

/// When each frame was, and where it drew the player.
fn places(rig: &mut Rig, frames: u32) -> Vec<(f64, [f32; 3])> {
    let frame = |_| {
        let own = rig.frame().first().filter(|it| it.layer == Layer::Own).map(|it| it.metres);
        Some((rig.now, own?))
    };
    (0..frames).filter_map(frame).collect()
}

fn steps(places: &[(f64, [f32; 3])]) -> Vec<f32> {
    places.windows(2).map(|pair| distance(pair[0].1, pair[1].1)).collect()
}

/// How far each was from where the body finally was at that moment.
fn errors(rig: &Rig, places: &[(f64, [f32; 3])]) -> Vec<f32> {
    places.iter().filter_map(|&(when, drawn)| Some(distance(rig.truth(rig.me, when)?, drawn))).collect()
}

#[test]
fn a_step_and_a_jump_show_in_the_next_frame_however_far_the_venue_is() {
    for (one_way_ms, frames_a_second) in [(150, 30), (150, 60), (150, 144), (280, 60)] {
        for waited in 1..6 {
            let mut rig = alone(one_way_ms, frames_a_second);
            let (_, before) = *places(&mut rig, waited).last().unwrap();
            rig.act(Intent::new(Stance::Walk, 0, 70).and_jump());
            let drawn = rig.frame()[0];
            assert!(drawn.metres[0] > before[0] && drawn.metres[2] > 0.01, "{before:?} then {drawn:?}");
            assert_eq!(drawn.pose, Body::AIRBORNE);
        }
    }
}

#[test]
fn stairs_a_jump_a_fall_and_a_wall_are_drawn_as_they_finally_are_to_two_centimetres() {
    let (mut rig, mut drawn) = (alone(150, 60), Vec::new());
    for intent in [0, 0, 0, 10, 0, 0, 64].map(|heading| Intent::new(Stance::Walk, heading, 150)) {
        rig.act(if intent.heading == 0 { intent } else { intent.and_jump() });
        drawn.extend(places(&mut rig, 60));
    }
    let furthest = |axis: usize| drawn.iter().map(|it| it.1[axis]).fold(0.0, f32::max);
    assert!(furthest(2) > 0.75 && (17.7..17.87).contains(&furthest(0)), "{}, {}", furthest(2), furthest(0));
    let worst = quantile(&mut errors(&rig, &drawn), 1.0);
    assert!(worst < 0.02, "{worst}");
}

/// The player walks, runs, presses and stands, and turns sharply every 1.25 s. Gives how far from the truth they were
/// drawn, and how far they moved in each frame.
fn in_a_pit(pit: &Scene, me: BodyId, one_way_ms: u32) -> (Vec<f32>, Vec<f32>) {
    let (mut rig, mut drawn) = (Rig::new(pit.fork(), me, one_way_ms, 60), Vec::new());
    let mut dice = fastrand::Rng::with_seed(me.0.into());
    places(&mut rig, 4);
    rig.act(Intent::default());
    places(&mut rig, 56);
    for _ in 0..12 {
        let ways = [(Stance::Walk, 70), (Stance::Walk, 200), (Stance::Press, 255), (Stance::Walk, 0)];
        let (stance, pace) = ways[dice.usize(..4)];
        let intent = Intent::new(stance, dice.u8(..), pace);
        rig.act(if dice.bool() { intent.and_jump() } else { intent });
        drawn.extend(places(&mut rig, 75));
    }
    (errors(&rig, &drawn), steps(&drawn))
}

#[test]
fn in_a_pit_at_150_ms_each_way_the_body_is_drawn_within_30_cm_of_where_it_finally_was_at_p99() {
    let pits = [
        ("pressing", scenes::gathered_at_stage(300)),
        ("riot", scenes::riot(400, 1)),
        ("wandering", scenes::wandering(200)),
    ];
    for (name, mut pit) in pits {
        pit.run(8.0);
        let (mut errors, mut steps): (Vec<f32>, Vec<f32>) = Default::default();
        for me in [11, 47, 101, 199].map(BodyId) {
            let (some, more) = in_a_pit(&pit, me, 150);
            errors.extend(some);
            steps.extend(more);
        }
        let [p50, p99, worst] = [0.5, 0.99, 1.0].map(|share| quantile(&mut errors, share));
        let longest = quantile(&mut steps, 1.0);
        println!("{name}: p50 {p50:.3} m, p99 {p99:.3} m, worst {worst:.3} m; longest step {longest:.3} m");
        assert!(p99 < 0.3 && longest < 0.3, "{name}");
    }
}

#[test]
fn a_refused_input_is_taken_back_smoothly() {
    let mut rig = alone(150, 60);
    rig.line = Line::Down;
    let number = rig.act(Intent::new(Stance::Walk, 64, 200));
    rig.line = Line::Whole;
    let mut drawn = places(&mut rig, 24);
    assert!(drawn[23].1[1] > 10.15);
    rig.view.take_back(number);
    drawn.extend(places(&mut rig, 90));
    assert!(quantile(&mut steps(&drawn), 1.0) < 0.04);
    assert!(distance(drawn.last().unwrap().1, [4.0, 10.0, 0.0]) < 0.01);
}

#[test]
fn a_runner_never_jumps_when_their_gate_fails_and_ends_where_the_venue_has_them() {
    for (line, frames) in [(Line::OnlyFinal, 30), (Line::Down, 20), (Line::Down, 90)] {
        let mut rig = alone(150, 30);
        rig.act(Intent::new(Stance::Walk, 64, 100));
        let mut drawn = places(&mut rig, 30);
        rig.line = line;
        rig.act(Intent::new(Stance::Walk, 192, 200));
        drawn.extend(places(&mut rig, frames));
        rig.line = Line::Whole;
        rig.act(Intent::default());
        drawn.extend(places(&mut rig, 200));
        let (longest, left) = (quantile(&mut steps(&drawn), 1.0), *errors(&rig, &drawn).last().unwrap());
        assert!(longest < 0.3 && left < 0.02, "after {frames} frames: {longest}, {left}");
    }
}

#[test]
fn a_body_that_a_steward_moves_far_is_there_at_once() {
    for [x, y] in [[30.0, 5.0], [16.0, 5.0], [4.0, 13.0]] {
        let mut rig = alone(150, 60);
        rig.relocate(Body::arrive(ME, Place::from_metres(x.into(), y.into())));
        let drawn = places(&mut rig, 60);
        assert_eq!(steps(&drawn).iter().filter(|&&step| step > 0.01).count(), 1);
        assert!(distance(drawn[59].1, [x, y, 0.0]) < 0.01);
    }
}

#[test]
fn a_surfer_is_drawn_on_the_heads_and_comes_down_with_the_venue_s_body() {
    let mut rig = Rig::new(scenes::surfer(), ME, 150, 60);
    places(&mut rig, 4);
    rig.act(Intent::new(Stance::Surf, 0, 67));
    let (mut drawn, mut surfed) = (Vec::new(), 0);
    for _ in 0..1_800 {
        drawn.extend(places(&mut rig, 1));
        surfed += rig.view.bodies().first().map_or(0, |it| u32::from(it.pose & Body::SURFING));
    }
    let (median, longest) = (quantile(&mut errors(&rig, &drawn), 0.5), quantile(&mut steps(&drawn), 1.0));
    assert!(surfed > 120 && median < 0.1 && longest < 0.15, "{surfed}, {median}, {longest}");
    assert!(drawn.iter().any(|it| it.1[2] > 1.4) && drawn.last().unwrap().1[2] < 0.01);
}

/// The venue shows the player wherever `x` says, among these others, and 300 ms late. Gives where they are drawn.
fn told(intent: Intent, others: &[[f64; 2]], x: impl Fn(u64) -> f64) -> Vec<f32> {
    let mut view = LiveView::default();
    view.set_venue(&Venue::hall(Place::from_metres(20.0, 20.0), Vec::new()));
    view.set_body(ME);
    let shown = |id, [x, y]: [f64; 2]| {
        (View::of(&Body::grown(BodyId(id), Place::from_metres(10.0 + x, 10.0 + y))), Size::GROWN)
    };
    let mut drawn = Vec::new();
    for now in 100..280 {
        let views = std::iter::once([x(now - 100), 0.0]).chain(others.iter().copied());
        let tier = Tier::Own { last_input: InputNumber((now >= 118).into()) };
        view.see(now as f64, Tick(now - 9), tier, (1..).zip(views).map(|(id, at)| shown(id, at)));
        if now == 100 {
            view.act(100.0, Stamped { number: InputNumber(1), tick: Tick(100), intent });
        }
        for tick in [now as f64, now as f64 + 0.5] {
            drawn.push(view.draw(Moment::of_a_player(tick, Default::default()))[0].metres[0] - 10.0);
        }
    }
    drawn
}

#[test]
fn a_correction_of_half_a_metre_is_spread_over_many_frames_and_is_made_in_full() {
    let drawn = told(Intent::default(), &[], |tick| if tick < 30 { 0.0 } else { 0.5 });
    assert!(drawn.windows(2).all(|pair| (pair[1] - pair[0]).abs() < 0.06), "{drawn:?}");
    assert!((drawn.last().unwrap() - 0.5).abs() < 0.005, "{drawn:?}");
}

#[test]
fn someone_who_walks_into_a_crowd_that_does_not_give_is_not_drawn_far_inside_it() {
    let grid = (-3..=3).flat_map(|x| (-3..=3).map(move |y| [x, y].map(|it| 0.38 * f64::from(it))));
    let others = Vec::from_iter(grid.filter(|&it| it != [0.0; 2]));
    let deepest = quantile(&mut told(Intent::new(Stance::Walk, 0, 80), &others, |_| 0.0), 1.0);
    assert!(deepest < 0.12, "{deepest}");
}

#[test]
fn whatever_a_gate_shows_and_however_the_clock_leaps_every_body_has_a_place() {
    let mut dice = fastrand::Rng::with_seed(1);
    for first in [0, 1_000, u64::MAX - 3_000] {
        let mut view = LiveView::default();
        view.set_venue(&Venue::from_toml("", HALL).unwrap());
        view.set_body(ME);
        for nth in 0..3_100 {
            let tick = Tick(first.saturating_add(nth).saturating_add_signed(dice.i64(-3..3)));
            let (now, reach) =
                (tick.0 as f64 + dice.f64() * 99.0 - 50.0, [99, 5_000, 1 << 22][nth as usize / 40 % 3]);
            let shown = [1, 2].map(|id| {
                let (x, y, z) = (dice.u32(..reach), dice.u32(..reach), dice.u16(..View::HIGHEST));
                (View { body: BodyId(id), x, y, z, facing: 0, pose: dice.u8(..) }, Size::GROWN)
            });
            view.see(now, tick, Tier::Own { last_input: InputNumber(dice.u32(..4_000)) }, shown);
            let intent = Intent { heading: dice.u8(..), facing: 0, pace: dice.u8(..), deeds: dice.u8(..) };
            view.act(now, Stamped { number: InputNumber(nth as u32 + 1), tick, intent });
            let drawn = view.draw(Moment::of_a_player(now, Default::default()));
            assert!(drawn.iter().all(|it| it.metres.iter().all(|it| it.is_finite())), "{drawn:?}");
        }
    }
}
