//! Waves, sway, mosh pits and collisions.

use std::collections::BTreeMap;
use std::f64::consts::TAU;

use super::*;
use crate::scenes::Faults;

/// The pit also moves by itself, so what counts is how far a patch gets from where it is in a twin without the shove.
#[test]
fn when_400_shove_a_patch_8_m_ahead_of_the_foremost_moves_10_cm() {
    const MIDDLE: Point = [100.0, 28.0];
    let mut twins = [0, 1, 400].map(|count| (pressed(), count));
    let start = twins[0].0.bodies.clone();
    let shovers = nearest(&start, MIDDLE, 400);
    let foremost = quantile(shovers.iter().map(|&index| at(&start[index])[1]), 0.0);
    let patches = [2.0, 5.0, 8.0].map(|ahead| nearest(&start, [MIDDLE[0], foremost - ahead], 30));
    let mut rows = vec![];
    for tick in 0..180 {
        for (scene, count) in &mut twins {
            let rate = if tick == 0 { 1800 } else { 0 };
            shovers[..*count].iter().for_each(|&index| scene.roles[index].shoves_a_minute = rate);
            scene.step();
        }
        let moved = |twin: usize, patch: usize| {
            centre(&twins[0].0.bodies, &patches[patch])[1] - centre(&twins[twin].0.bodies, &patches[patch])[1]
        };
        rows.push([f64::from(tick) / 30.0, moved(2, 0), moved(2, 1), moved(2, 2), moved(1, 2)]);
    }
    plot("wave", "second,at2,at5,at8,one", rows.clone());
    let by_all = quantile(rows.iter().map(|row| row[3]), 1.0);
    assert_within("metres moved by 400", by_all, 0.1..);
    assert_within("metres moved by one", quantile(rows.iter().map(|row| row[4].abs()), 1.0), ..by_all / 3.0);
}

/// Less the straight line that fits best.
fn detrended(values: Vec<f64>) -> Vec<f64> {
    let times = Vec::from_iter((0..values.len()).map(|t| t as f64 - (values.len() - 1) as f64 / 2.0));
    let slope = mean(times.iter().zip(&values).map(|(t, v)| t * v)) / mean(times.iter().map(|t| t * t));
    let middle = mean(values.iter().copied());
    times.iter().zip(values).map(|(t, value)| value - middle - slope * t).collect()
}

/// Of a series that has one value a second.
fn power(series: &[f64], period: f64) -> f64 {
    let part = |phase: f64| {
        mean((0..).zip(series).map(|(t, by)| by * (TAU * (f64::from(t) / period + phase)).cos()))
    };
    part(0.0).powi(2) + part(0.25).powi(2)
}

/// How the crowd moved between two states, in each square of 1.5 m that it fills.
fn flow(before: &[Body], after: &[Body]) -> Vec<(Point, Point)> {
    let mut squares = BTreeMap::<[i32; 2], Vec<usize>>::new();
    (0..PIT).for_each(|i| squares.entry(at(&before[i]).map(|at| (at / 1.5) as i32)).or_default().push(i));
    let moved = |some: &Vec<usize>| {
        let [from, to] = [before, after].map(|bodies| centre(bodies, some));
        (from, [to[0] - from[0], to[1] - from[1]])
    };
    squares.values().filter(|some| some.len() > 10).map(moved).collect()
}

/// How alike the motions of two places are, for each 1.5 m between them: 1 at no distance.
fn correlation(flows: &[Vec<(Point, Point)>]) -> [f64; 16] {
    let mut sums = [(0.0, 0.0); 16];
    for (flow, (here, ours)) in flows.iter().flat_map(|flow| flow.iter().map(move |square| (flow, square))) {
        for (there, theirs) in flow {
            if let Some(sum) = sums.get_mut((distance(*here, *there) / 1.5).round() as usize) {
                *sum = (sum.0 + ours[0] * theirs[0] + ours[1] * theirs[1], sum.1 + 1.0);
            }
        }
    }
    sums.map(|(sum, count)| sum / count / (sums[0].0 / sums[0].1))
}

#[test]
fn a_dense_pit_sways_by_itself_in_groups_of_hundreds() {
    let (mut scene, mut states) = (pressed(), vec![]);
    scene.run(30.0);
    for _ in 0..90 {
        scene.run(1.0);
        states.push(scene.bodies.clone());
    }
    let paths = [[100.0, 16.0], [100.0, 24.0], [89.0, 18.0], [111.0, 18.0]].map(|spot| {
        let patch = nearest(&states[45], spot, 150);
        [0, 1].map(|axis| detrended(states.iter().map(|bodies| centre(bodies, &patch)[axis]).collect()))
    });
    let series = paths.as_flattened();
    let spectrum = (8..=120).map(|halves| f64::from(halves) / 2.0);
    let spectrum =
        Vec::from_iter(spectrum.map(|period| [period, mean(series.iter().map(|it| power(it, period)))]));
    let flows = Vec::from_iter(states.windows(3).step_by(3).map(|three| flow(&three[0], &three[2])));
    let alike = correlation(&flows);
    let row = |(patch, [x, y]): (usize, &[Vec<f64>; 2])| {
        Vec::from_iter((0..90).map(|t| [patch as f64, x[t], y[t]]))
    };
    plot("orbits", "patch,x,y", paths.iter().enumerate().flat_map(row));
    plot("spectrum", "period,power", spectrum.clone());
    plot("flow", "x,y,east,north", flows[15].iter().map(|&([x, y], [east, north])| [x, y, east, north]));
    plot("correlation", "apart,alike", (0..16).map(|nth| [1.5 * nth as f64, alike[nth]]));

    assert_within(
        "sway of 150, m rms",
        (2.0 * mean(series.iter().flatten().map(|by| by * by))).sqrt(),
        0.1..0.8,
    );
    assert_within(
        "its period",
        spectrum.iter().max_by(|a, b| a[1].total_cmp(&b[1])).unwrap()[0],
        10.0..=30.0,
    );
    let past = alike.iter().position(|&alike| alike < 0.5).expect("the pit does not move as one");
    let reach = 1.5 * (past as f64 - (0.5 - alike[past]) / (alike[past - 1] - alike[past]));
    let together = density(&scene, [90.0, 12.0, 110.0, 26.0]) * reach * reach * TAU / 2.0;
    assert_within("people whose motion is at least half alike", together, 150.0..1500.0);
}

/// The `count` nearest to `RING` start to run. Returns the scene after 45 s and who they are.
fn open_ring(name: &str, count: usize, movement: Movement) -> (Scene, Vec<usize>) {
    let (mut scene, mut faults, mut seen) = (pressed(), Faults::default(), vec![]);
    let runners = nearest(&scene.bodies, RING, count);
    runners.iter().for_each(|&index| scene.roles[index] = movement.into());
    for _ in 0..45 * 30 {
        scene.step_checked(&mut faults);
        let inside = density(&scene, [RING[0] - 2.5, RING[1] - 2.5, RING[0] + 2.5, RING[1] + 2.5]);
        seen.push([inside, mean(runners.iter().map(|&index| speed(&scene.bodies[index]))), overlap(&scene)]);
    }
    let row = |(i, body): (usize, &Body)| {
        [at(body)[0], at(body)[1], metres(body.radius()), runners.contains(&i).into()]
    };
    plot(name, "x,y,radius,runs", scene.bodies.iter().enumerate().map(row));
    let lately = |column: usize| mean(seen[20 * 30..].iter().map(|row| row[column]));
    assert_within(&format!("{name}: density around"), density(&scene, [87.0, 14.0, 93.0, 20.0]), 8.5..);
    assert_within(&format!("{name}: density inside"), lately(0), ..5.0);
    assert_within(&format!("{name}: speed"), lately(1), 0.5..);
    assert_within(&format!("{name}: overlap"), quantile(seen.iter().map(|row| row[2]), 1.0), ..0.08);
    assert_eq!(faults, Faults::default());
    (scene, runners)
}

const RING: Point = [100.0, 24.0];

#[test]
fn a_mosh_pit_is_held_open_inside_a_pressing_pit() {
    open_ring("mosh", 150, Movement::Mosh { area: Bounds::at(place(RING)).grown(units(3.5)) });
}

#[test]
fn a_circle_pit_is_held_open_inside_it_and_goes_round() {
    let (scene, runners) = open_ring("circle", 150, Movement::Circle { centre: place(RING), radius: 4.0 });
    let round = |body: &Body| {
        let ([x, y], [east, north, _]) = (at(body), body.velocity().map(f64::from));
        ((x - RING[0]) * north - (y - RING[1]) * east) / distance([x, y], RING)
    };
    assert_within(
        "speed round the circle",
        mean(runners.iter().map(|&index| round(&scene.bodies[index]))),
        0.8..,
    );
}

/// Those of `scenarios/stampede.toml`, and two that are thin enough to get up to speed.
#[test]
fn two_crowds_that_run_into_each_other_keep_the_overlap_guard() {
    let (mut rows, mut faults) = (vec![], Faults::default());
    for depth in [25.0, 80.0] {
        let mut scene = Scene::new(Venue::plaza(), seed());
        for (west, to) in [(85.0 - depth, [190.0, 112.0]), (115.0, [10.0, 108.0])] {
            let role = Movement::Go { to: place(to), speed: 4.0 }.into();
            scene.fill(Bounds::from_metres([west, 100.0, west + depth, 120.0]), 2000, role);
        }
        for tick in 0..25 * 30 {
            if tick == 5 * 30 {
                scene.cue(0.15, 1, |role| role.shoves_a_minute = 180);
            }
            scene.step_checked(&mut faults);
            rows.push([depth, f64::from(tick) / 30.0, overlap(&scene)]);
        }
    }
    plot("collision", "depth,second,overlap", rows.clone());
    assert_within("overlap in the worst tick", quantile(rows.iter().map(|row| row[2]), 1.0), 0.03..0.08);
    assert_eq!(faults, Faults::default());
}
