//! One digest, pinned, for every build and every processor. `.ci/run` runs this in debug and in release.

use fearless_simd::Level;
use proptest::prelude::*;
use proptest::test_runner::{RngAlgorithm, TestRng};

use crate::{
    Block, Body, BodyId, Bounds, Digest, Ground, Input, InputNumber, Intent, PINNED_DIGEST, Piece, Place,
    Solver, StateSum, Venue, Zone, act_all_at_level, scenes, units,
};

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
    for level in levels() {
        let (mut scene, mut solver) = (scenes::riot(1500, 1), Solver::at_level(level));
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
        assert_eq!(digest.to_string(), PINNED_DIGEST, "with {level:?}: see rules.rs");
    }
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
    let block = Block { rect: Bounds::from_metres([10.0, 10.0, 12.0, 12.0]), height: units(1.0) };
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
