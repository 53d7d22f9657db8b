//! Digests, pinned, for every build and every processor. `.ci/run` runs this in debug and in release.

use fearless_simd::Level;
use proptest::prelude::*;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::scenes::{Movement, Role, Scene};
use crate::{
    Block, Body, BodyId, Bounds, Digest, Ground, Input, InputNumber, Intent, Piece, Place, Rules, Solver,
    StateSum, Venue, Zone, act_all_at_level, scenes, units,
};

/// Where each version of the rules takes the riot, and the building works. Whoever changes one of these, other than by
/// changing its scene, has changed the rules: that takes a new version, beside the old.
const PINNED: [(Rules, &str, &str); 5] = [
    (Rules::Fourth, "7b9ca187e15c33e0", "98f5e6e018fc66f1"),
    (Rules::Fifth, "3c117d4209e1dade", "8b6b9c6a7f1f9a2a"),
    (Rules::Sixth, "3c117d4209e1dade", "5c084c86bba182fc"),
    (Rules::Seventh, "3c117d4209e1dade", "5c084c86bba182fc"),
    (Rules::Eighth, "3c117d4209e1dade", "5c084c86bba182fc"),
];

/// Plain scalar code, and each set of SIMD instructions that this processor has.
fn levels() -> Vec<Level> {
    let best = Level::new();
    let mut levels = vec![Level::fallback(), best];
    #[cfg(target_arch = "x86_64")]
    levels.extend(
        [
            best.as_sse2().map(Level::Sse2),
            best.as_sse4_2().map(Level::Sse4_2),
            best.as_avx2().map(Level::Avx2),
        ]
        .into_iter()
        .flatten(),
    );
    levels.dedup_by_key(|level| std::mem::discriminant(level));
    levels
}

#[test]
fn a_riot_steps_to_the_pinned_digest_with_and_without_simd() {
    for (level, (rules, pinned, _)) in levels().into_iter().flat_map(|level| PINNED.map(|it| (level, it))) {
        let (mut scene, mut solver) = (scenes::riot(1500, 1), Solver::at_level(level));
        scene.ground = scene.ground.under(rules);
        let (mut digest, mut poses) = (Digest::default(), 0);
        (0..3).for_each(|_| scene.add(scene.bodies[0].place(), scene.roles[0]));
        (0..60).for_each(|near| scene.join(scene.bodies[near / 2].place(), scene.roles[near]));
        for _ in 0..300 {
            scene.script();
            let (everyone, mut inputs) = (scene.bodies.len(), scene.inputs().to_vec());
            // A few send any bits at all. So an action is pinned as soon as its bits mean something.
            for input in inputs.iter_mut().filter(|input| input.body.0 % 50 == 0) {
                let [heading, facing, pace, deeds, ..] = digest.0.rotate_left(input.body.0).to_le_bytes();
                input.intent = Intent { heading, facing, pace, deeds };
            }
            solver.advance(&scene.ground, &mut scene.bodies, everyone);
            act_all_at_level(level, &mut scene.bodies, &inputs);
            scene.tick = scene.tick.next();
            digest = digest.then(scene.tick, StateSum::of(&scene.bodies));
            poses = scene.bodies.iter().fold(poses, |poses, body| poses | body.pose());
        }
        assert_eq!(poses, Body::SURFING | Body::AIRBORNE | Body::SHOVING | 15 << Body::EMOTE_SHIFT);
        assert_eq!(digest.to_string(), pinned, "by {rules:?}, with {level:?}");
    }
}

/// Blocks and zones come and go on a crowd in the amphitheatre, and then on one that presses off a terrace.
fn digest_of_building_works(rules: Rules) -> String {
    let amphitheatre = Venue::from_toml("", include_str!("../../../../venues/amphitheatre.venue")).unwrap();
    let terrace =
        Block { rect: Bounds::from_metres([0.0, 2.0, 8.0, 30.0]), height: units(4.0), underside: 0 };
    let hall = Venue::hall(Place::from_metres(8.0, 30.0), vec![terrace]);
    let (mut digest, pit) = (Digest::default(), amphitheatre.zones["pit"].rect);
    for (venue, area, count) in [(amphitheatre, pit.grown(units(6.0)), 200), (hall, terrace.rect, 700)] {
        let (mut scene, middle) = (Scene::new(venue, 1), area.centre());
        scene.ground = scene.ground.under(rules);
        let movement = Movement::Press { to: Place { y: 0, ..middle } };
        scene.fill(area, count, Role { movement, jumps_a_minute: 10, shoves_a_minute: 20 });
        scene.set_down();
        let around = |metres| Bounds::at(middle).grown(units(metres)).overlap(area).unwrap();
        let block = |metres, height| Block { rect: around(metres), height: units(height), underside: 0 };
        for tick in 0..360 {
            match tick {
                200 => scene.rebuild(|venue| venue.blocks.push(block(3.0, 5.0))),
                220 => {
                    scene.rebuild(|venue| _ = venue.zones.insert("shut".into(), Zone::stage(around(30.0))))
                }
                260 => scene.rebuild(|venue| venue.blocks.push(block(12.0, 5.5))),
                320 => scene.rebuild(|venue| _ = venue.zones.remove("shut")),
                _ => {}
            }
            scene.step();
            digest = digest.then(scene.tick, StateSum::of(&scene.bodies));
        }
    }
    digest.to_string()
}

#[test]
fn building_works_step_to_the_pinned_digest() {
    assert_eq!(PINNED.map(|(rules, ..)| digest_of_building_works(rules)), PINNED.map(|(.., pinned)| pinned));
}

/// Bodies on the very same spot, in line, or on top of each other, at any speed.
fn heap(count: u32, middle: [f64; 2], rng: &mut TestRng) -> Vec<Body> {
    let step = [0.0, 0.0001, 0.17, 0.34][rng.random_range(0..4)];
    let body = |id| {
        let [x, y] = middle.map(|at| at + step * f64::from(rng.random_range(-2..=2)));
        let make = if rng.random_bool(0.2) { Body::arrive } else { Body::grown };
        let velocity = [0; 3].map(|_| [0, 0, 0, 1, i16::MIN, i16::MAX][rng.random_range(0..6)]);
        let elevation = units([0.0, 0.0, 1.7, 3.4][rng.random_range(0..4)]);
        make(BodyId(id), Place::from_metres(x, y)).at_elevation(elevation).moving(velocity)
    };
    (1..=count).map(body).collect()
}

/// A heap is where a division by zero or an overflow would be, and processors differ in what they make of those.
#[test]
fn a_heap_of_any_size_steps_alike_at_every_level_whole_and_in_pieces() {
    let mut rng = TestRng::deterministic_rng(RngAlgorithm::ChaCha);
    let block =
        Block { rect: Bounds::from_metres([10.0, 10.0, 12.0, 12.0]), height: units(1.0), underside: 0 };
    let mut venue = Venue::hall(Place::from_metres(200.0, 200.0), vec![block]);
    venue.zones.insert("wings".into(), Zone::stage(Bounds::from_metres([20.0, 20.0, 22.0, 22.0])));
    let ground = Ground::new(&venue);
    let middles = [[0.7, 0.7], [9.3, 11.0], [19.3, 20.0], [64.0, 64.0], [199.3, 199.3]];
    let mut solvers = Vec::from_iter(levels().into_iter().map(|level| (level, Solver::at_level(level))));
    for (count, middle) in (1..=35).chain([130]).zip(middles.into_iter().cycle()) {
        let mut bodies = heap(count, middle, &mut rng);
        for tick in 1..if count > 35 { 4 } else { 30 } {
            let input = |body: &Body| {
                let [heading, facing, pace, deeds] = rng.next_u32().to_le_bytes();
                let intent = Intent { heading: heading & 0xc0, facing, pace, deeds };
                rng.random_bool(0.2).then_some(Input { body: body.id, number: InputNumber(tick), intent })
            };
            let inputs = Vec::from_iter(bodies.iter().filter_map(input));
            let outcomes = Vec::from_iter(solvers.iter_mut().map(|(level, solver)| {
                let mut whole = bodies.clone();
                solver.advance(&ground, &mut whole, bodies.len());
                for mut piece in Piece::cut(&bodies, 3) {
                    piece.advance(&ground, solver);
                    piece.own().for_each(|(index, body)| assert_eq!(body, whole[index], "with {level:?}"));
                }
                act_all_at_level(*level, &mut whole, &inputs);
                whole
            }));
            assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{count} at {middle:?}, in tick {tick}");
            bodies.clone_from(&outcomes[0]);
            assert!(bodies.iter().all(|it| it.elevation() >= 0 && venue.bounds().contains(it.place())));
        }
    }
}
