//! One digest, pinned, for every build and every processor. `.ci/run` runs this in debug and in release.

use fearless_simd::Level;

use crate::{Body, Digest, Intent, PINNED_DIGEST, Solver, StateSum, act_all_at_level, scenes};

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
