//! Nobody goes through a body, a wall or the floor, and nobody is flung, whatever players do.

use proptest::prelude::*;

use crate::scenes::{self, Faults, Movement, Role, Scene, quantile};
use crate::{Block, Body, BodyId, Bounds, Ground, Input, InputNumber, Intent, Place, Venue, metres, units};

fn scene(size: [f64; 2], blocks: &[([f64; 4], f64)]) -> Scene {
    let blocks = blocks.iter().map(|&(rect, height)| Block {
        rect: Bounds::from_metres(rect),
        height: units(height),
        underside: 0,
    });
    let size = Place::from_metres(size[0], size[1]);
    Scene::new(Venue::hall(size, blocks.collect()), 1)
}

fn speed(body: &Body) -> f64 {
    f64::from(body.velocity()[0].hypot(body.velocity()[1]))
}

/// The guards of docs/promises.md, in every tick and for a prediction that lacks nine ticks of inputs.
fn assert_guards_hold(mut scene: Scene, rounds: usize) {
    let (mut faults, mut overlap, mut correction) = (Faults::default(), 0.0f64, 0.0f64);
    scene.run(2.0);
    for _ in 0..rounds {
        for _ in 0..22 {
            scene.step_checked(&mut faults);
            overlap = overlap.max(quantile(scene.overlaps(), 0.99));
        }
        correction = correction.max(quantile(scene.corrections(9), 0.99));
    }
    println!("worst 99th percentiles: overlap {overlap:.3} m, correction {correction:.3} m");
    assert_eq!(faults, Faults::default());
    assert!(overlap < 0.08 && correction < 0.3);
}

#[test]
fn the_guards_hold_in_a_riot() {
    assert_guards_hold(scenes::riot(8000, 1), 25);
}

#[test]
fn the_guards_hold_when_everyone_runs_jumps_and_shoves_in_the_open() {
    let mut scene = scenes::wandering(3000);
    let area = Bounds { min: Place::default(), max: scene.venue.size };
    scene.roles.fill(Role { movement: Movement::Mosh { area }, jumps_a_minute: 128, shoves_a_minute: 60 });
    assert_guards_hold(scene, 15);
}

#[test]
fn the_guards_hold_when_a_whole_pit_shoves_in_every_tick() {
    let mut scene = scenes::pressing_on_stage(3000);
    scene.cue(1.0, 1, |role| role.shoves_a_minute = 1800);
    assert_guards_hold(scene, 15);
}

#[test]
fn the_guards_hold_when_a_fifth_of_the_pit_surfs_to_one_spot() {
    let mut scene = scenes::pressing_on_stage(2000);
    let to = Place { x: scene.venue.size.x / 2, y: units(16.0) };
    scene.run(3.0);
    scene.cue(0.2, 1, |role| role.movement = Movement::Surf { to });
    assert_guards_hold(scene, 15);
}

#[test]
fn the_guards_hold_when_a_whole_pit_runs_at_one_spot_of_the_stage() {
    let mut scene = scenes::pressing_on_stage(8000);
    let area = Bounds::at(Place { x: scene.venue.size.x / 2, y: units(9.0) });
    scene.roles.fill(Movement::Mosh { area }.into());
    assert_guards_hold(scene, 15);
}

#[test]
fn the_guards_hold_when_a_whole_pit_walks_at_one_spot_of_the_stage() {
    let mut scene = scenes::pressing_on_stage(8000);
    scene.roles.fill(Movement::Walk { to: Place { x: scene.venue.size.x / 2, y: units(9.0) } }.into());
    assert_guards_hold(scene, 25);
}

#[test]
fn two_crowds_that_charge_each_other_do_not_interleave() {
    let mut scene = scene([60.0, 10.0], &[]);
    let goal = |x: f64| Movement::Mosh { area: Bounds::from_metres([x, 4.0, x + 1.0, 6.0]) }.into();
    scene.fill(Bounds::from_metres([0.0, 0.0, 20.0, 10.0]), 600, goal(59.0));
    scene.fill(Bounds::from_metres([40.0, 0.0, 60.0, 10.0]), 600, goal(0.0));
    let mut faults = Faults::default();
    (0..300).for_each(|_| scene.step_checked(&mut faults));
    assert_eq!(faults, Faults::default());
}

#[test]
fn a_thin_wall_holds_a_crush_kilometres_from_the_origin() {
    let x = 9000.0;
    // A funnel that ends blind, in a corner of two walls 0.1 m thick.
    let mut scene =
        scene([x + 100.0, 60.0], &[([x, 0.0, x + 0.1, 60.0], 3.0), ([x - 40.0, 10.0, x, 10.1], 3.0)]);
    let movement = Movement::Press { to: Place::from_metres(x + 2.0, 8.0) };
    let role = Role { movement, jumps_a_minute: 140, shoves_a_minute: 120 };
    scene.fill(Bounds::from_metres([x - 25.0, 10.2, x - 0.1, 35.0]), 3000, role);
    let mut faults = Faults::default();
    (0..450).for_each(|_| scene.step_checked(&mut faults));

    assert!(quantile(scene.bodies.iter().map(|body| body.squeeze().into()), 0.9) > 500.0, "it was a crush");
    assert_eq!(faults, Faults::default());
    assert!(scene.bodies.iter().all(|body| body.place().x < units(x) && body.place().y > units(10.1)));
}

#[test]
fn a_kerb_is_stepped_onto_and_a_bench_is_not() {
    let mut scene = scene([20.0, 4.0], &[([5.0, 0.0, 20.0, 4.0], 0.1), ([10.0, 0.0, 11.0, 4.0], 0.5)]);
    scene.add(Place::from_metres(2.0, 2.0), Movement::Walk { to: Place::from_metres(18.0, 2.0) }.into());
    scene.run(12.0);
    let walker = scene.bodies[0];
    assert_eq!(walker.elevation(), units(0.1));
    assert!((9.7..9.85).contains(&metres(walker.place().x)));
}

#[test]
fn hundreds_who_are_heaped_on_one_spot_are_eased_apart() {
    let mut scene = scene([40.0, 40.0], &[]);
    (0..300).for_each(|_| scene.add(Place::from_metres(20.0, 20.0), Role::default()));
    for _ in 0..240 {
        scene.step();
        assert!(scene.bodies.iter().all(|body| speed(body) < 2.0 && body.elevation() == 0));
    }
    assert!(quantile(scene.overlaps(), 1.0) < 0.02);
}

#[test]
fn whoever_a_block_is_built_on_gets_out_gently() {
    let blocks = [
        ([0.0, 0.0, 4.0, 4.0], 2.0),
        ([4.0, 0.0, 8.0, 4.0], 1.0),
        ([0.0, 6.0, 9.0, 6.1], 1.2),
        ([0.0, 6.3, 9.0, 6.4], 1.2),
    ];
    let mut scene = scene([10.0, 10.0], &blocks);
    scene.fill(Bounds::from_metres([0.0, 0.0, 11.0, 11.0]), 200, Role::default());
    for _ in 0..240 {
        scene.step();
        assert!(scene.bodies.iter().all(|body| speed(body) < 3.0));
    }
    assert!(scene.bodies.iter().all(|body| scene.ground.depth_in_solid(body) <= units(0.002)));
}

#[test]
fn a_barrier_that_is_built_over_a_wall_lets_nobody_through_it() {
    let mut scene = scene([20.0, 20.0], &[([0.0, 10.0, 20.0, 10.1], 3.0)]);
    scene.fill(Bounds::from_metres([0.2, 0.2, 19.8, 9.8]), 900, Role::default());
    scene.venue.blocks.push(Block {
        rect: Bounds::from_metres([5.0, 8.0, 15.0, 10.1]),
        height: units(1.2),
        underside: 0,
    });
    scene.ground = Ground::new(&scene.venue);
    scene.run(5.0);
    assert_eq!(scene.bodies.iter().filter(|body| body.place().y > units(10.1)).count(), 0);
}

/// Of 900 who stand south of a wall, nobody is north of it or in a solid after `change`.
#[track_caller]
fn assert_wall_holds(wall_height: f64, change: impl Fn(&mut Venue)) {
    let mut scene = scene([20.0, 20.0], &[([0.0, 10.0, 20.0, 10.1], wall_height)]);
    scene.fill(Bounds::from_metres([0.2, 0.2, 19.8, 9.8]), 900, Role::default());
    scene.rebuild(change);
    scene.run(10.0);
    assert_eq!(scene.bodies.iter().filter(|body| body.place().y > units(10.0)).count(), 0);
    assert!(scene.bodies.iter().all(|body| scene.ground.depth_in_solid(body) <= units(0.002)));
}

#[test]
fn a_block_that_is_built_against_or_across_a_wall_lifts_nobody_over_it() {
    for (north, wall_height) in [(9.7, 1.0), (10.0, 1.0), (10.05, 3.0), (11.0, 1.0), (19.0, 3.0)] {
        let block =
            Block { rect: Bounds::from_metres([5.0, 7.0, 15.0, north]), height: units(2.0), underside: 0 };
        assert_wall_holds(wall_height, |venue| venue.blocks.push(block));
    }
}

#[test]
fn a_wall_that_is_made_thicker_lets_nobody_through_it() {
    assert_wall_holds(3.0, |venue| venue.blocks[0].rect.min.y = units(8.0));
}

#[test]
fn the_checks_see_a_body_that_goes_through_something() {
    let ground = scene([10.0, 10.0], &[([5.0, 0.0, 5.1, 5.0], 1.0)]).ground;
    let at = |x, y| Body::grown(BodyId(1), Place::from_metres(x, y));
    assert!(ground.crossed(&at(4.8, 2.0), &at(5.3, 2.0)));
    assert!(!ground.crossed(&at(4.9, 4.95), &at(5.1, 5.2)));
    assert!((0.05..0.12).contains(&metres(ground.depth_in_solid(&at(4.9, 2.0)))));
}

fn extreme() -> impl Strategy<Value = i32> {
    prop_oneof![any::<i32>(), 0..units(4.0), Just(i32::MAX), Just(i32::MIN), i32::MAX - units(20.0)..]
}

fn place() -> impl Strategy<Value = Place> {
    (extreme(), extreme()).prop_map(|(x, y)| Place { x, y })
}

/// Plays arbitrary bytes as everyone's inputs, and calls `check` after each tick.
fn babble(scene: &mut Scene, noise: &[u32], mut check: impl FnMut(&mut Scene)) {
    for tick in 0..60 {
        for (i, body) in scene.bodies.iter_mut().enumerate() {
            let word = noise[(tick / 4 * 31 + i) % noise.len()];
            let intent: Intent = bytemuck::cast(word);
            let input = Input { body: body.id, number: InputNumber(word), intent };
            body.act(&[input, input]);
        }
        check(scene);
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn no_input_flings_a_body(noise in prop::collection::vec(any::<u32>(), 1..200)) {
        let mut scene = scene([6.0, 6.0], &[([3.0, 0.0, 3.1, 0.8], 1.2), ([0.0, 0.0, 1.0, 0.8], 0.3)]);
        scene.fill(Bounds::from_metres([0.2, 1.0, 5.8, 5.8]), 150, Role::default());
        let (mut solver, mut before) = (crate::Solver::default(), scene.bodies.clone());
        babble(&mut scene, &noise, |scene| {
            solver.advance(&scene.ground, &mut scene.bodies, 150);
            for (before, body) in before.iter_mut().zip(&scene.bodies) {
                assert!(speed(body) < 4.5 && body.velocity()[2] < 2.5, "{body:?}");
                assert!(scene.ground.depth_in_solid(body) <= units(0.002) && !scene.ground.crossed(before, body));
                *before = *body;
            }
        });
    }

    #[test]
    fn no_venue_or_place_overflows(
        size in place(),
        blocks in prop::collection::vec((place(), place(), extreme()), 0..4),
        places in prop::collection::vec(place(), 1..30),
        noise in prop::collection::vec(any::<u32>(), 1..50),
    ) {
        let blocks = blocks.into_iter().map(|(a, b, height)| Block { rect: Bounds::at(a).union(Bounds::at(b)), height, underside: 0 });
        let mut scene = Scene::new(Venue::hall(size, blocks.collect()), 1);
        places.into_iter().for_each(|place| scene.add(place, Role::default()));
        let mut solver = crate::Solver::default();
        let (ground, own): (Ground, _) = (scene.ground.clone(), scene.bodies.len().div_ceil(2));
        babble(&mut scene, &noise, |scene| {
            let before = scene.bodies[0];
            solver.advance(&ground, &mut scene.bodies, own);
            ground.depth_in_solid(&scene.bodies[0]);
            ground.crossed(&before, &scene.bodies[0]);
        });
    }
}
