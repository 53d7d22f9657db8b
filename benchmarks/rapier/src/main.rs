//! Times a pit that presses on the stage, on one thread, in our solver and in Rapier 3D, by turns.
//!
//!     cargo run --release -- [BODIES ...]

mod rival;

use std::time::Instant;

use quayside_world::scenes::{self, quantile};
use rival::Rival;

/// Rapier's default, then as many as we have substeps, then the least.
const SOLVER_ITERATIONS: [usize; 3] = [4, 2, 1];
/// Rapier's contacts are harder than ours, so its crowd needs time to find its own packing.
const SETTLING_STEPS: usize = 300;
const TURNS: usize = 15;
const STEPS_IN_A_TURN: usize = 10;

fn main() {
    let counts =
        std::env::args().skip(1).map(|count| count.parse().expect("arguments are numbers of bodies"));
    let counts: Vec<usize> = counts.collect();
    println!(
        "| Bodies | Engine | Contacts | Overlap p99, cm | Step, ms | Times ours: median (least to most) |"
    );
    println!("|---|---|---|---|---|---|");
    if counts.is_empty() { vec![8_000, 20_000] } else { counts }.into_iter().for_each(compare);
}

fn compare(bodies: usize) {
    let mut scene = scenes::pressing_on_stage(bodies);
    scene.pack();
    let mut rivals =
        SOLVER_ITERATIONS.map(|iterations| (iterations, Rival::of(&scene, iterations), Vec::new()));
    let step = |rival: &mut Rival| {
        rival.steer();
        milliseconds(|| rival.step())
    };
    for (_, rival, _) in &mut rivals {
        (0..SETTLING_STEPS).for_each(|_| _ = step(rival));
    }

    let mut ours = Vec::new();
    for _ in 0..TURNS {
        ours.push(turn(|| {
            scene.script();
            milliseconds(|| scene.play())
        }));
        rivals.iter_mut().for_each(|(_, rival, times)| times.push(turn(|| step(rival))));
    }

    let row = |engine: &str, (contacts, overlap): (usize, f64), times: &[f64]| {
        let ratios = || times.iter().zip(&ours).map(|(theirs, ours)| theirs / ours);
        let [median, least, most] = [0.5, 0.0, 1.0].map(|share| quantile(ratios(), share));
        let (overlap, step) = (overlap * 100.0, quantile(times.iter().copied(), 0.5));
        println!(
            "| {bodies} | {engine} | {contacts} | {overlap:.1} | {step:.2} | {median:.1} ({least:.1} to {most:.1}) |"
        );
    };
    row("Quayside", (scene.touches().count(), quantile(scene.overlaps(), 0.99)), &ours);
    for (iterations, rival, times) in &rivals {
        row(&format!("Rapier, iterations = {iterations}"), rival.contacts(), times);
    }
}

/// The median of a few steps in a row.
fn turn(mut timed_step: impl FnMut() -> f64) -> f64 {
    quantile((0..STEPS_IN_A_TURN).map(|_| timed_step()), 0.5)
}

fn milliseconds(work: impl FnOnce()) -> f64 {
    let started = Instant::now();
    work();
    started.elapsed().as_secs_f64() * 1e3
}
