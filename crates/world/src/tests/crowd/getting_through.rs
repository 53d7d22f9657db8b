//! Controls always do something, but a crush is hard going.

use super::*;
use crate::scenes::Role;

fn from_stage(body: &Body) -> f64 {
    distance(at(body), STAGE)
}

/// 60 from all over the thick of the pit, ten of them against the stage, make straight away from its middle for 30 s.
/// Returns how far each got.
fn leave(name: &str, speed: f32) -> Vec<f64> {
    let mut scene = pressed();
    let start = scene.bodies.clone();
    let within = |reach: f64, front: f64| {
        let is_there = move |body: &Body| (1.0..reach).contains(&from_stage(body)) && at(body)[1] < front;
        start.iter().zip(0..).filter(move |(body, _)| is_there(body)).map(|(_, index): (_, usize)| index)
    };
    let leavers = Vec::from_iter(within(10.0, 99.0).take(50).chain(within(10.0, 10.25).take(10)));
    for &i in &leavers {
        let away =
            |axis: usize| STAGE[axis] + (at(&start[i])[axis] - STAGE[axis]) * 60.0 / from_stage(&start[i]);
        scene.roles[i] = Movement::Go { to: place([0, 1].map(away)), speed }.into();
    }
    let gain = |scene: &Scene, i: usize| from_stage(&scene.bodies[i]) - from_stage(&start[i]);
    let mut rows = vec![];
    for second in 1..=30 {
        scene.run(1.0);
        rows.extend(leavers.iter().map(|&i| [second.into(), gain(&scene, i)]));
    }
    plot(name, "second,gain", rows);
    leavers.iter().map(|&i| gain(&scene, i)).collect()
}

#[test]
fn anyone_who_walks_out_of_a_pressing_pit_gains_5_m_in_30_seconds_but_it_is_hard_going() {
    let gains = leave("walking-out", 1.34);
    assert_within("the slowest walker's gain", quantile(gains.clone(), 0.0), 5.0..);
    assert_within("the median walker's speed", quantile(gains, 0.5) / 30.0, ..0.4);
}

#[test]
fn running_out_of_it_is_hardly_faster() {
    let gains = leave("running-out", 4.0);
    assert_within("the slowest runner's gain", quantile(gains.clone(), 0.0), 5.0..);
    assert_within("the median runner's speed", quantile(gains, 0.5) / 30.0, ..0.5);
}

/// 20 come from all sides, at a walk, a jog or a sprint, and make for the stage. A pit is no half disc, so each one's
/// way in counts from where they first have 3 to the square metre within a metre.
#[test]
fn nobody_ploughs_into_it_with_a_run_up() {
    let mut rows = vec![];
    for speed in [1.34, 2.5, 4.0] {
        let (mut scene, mut entered) = (pressed(), [None; 20]);
        for nth in 0..20 {
            let (sine, cosine) = (0.3 + 0.13 * f64::from(nth)).sin_cos();
            let from = [STAGE[0] + 34.0 * cosine, STAGE[1] + 34.0 * sine];
            scene.add(place(from), Movement::Go { to: place(STAGE), speed }.into());
        }
        let mut ways = vec![Vec::new(); 20];
        for _ in 0..25 * 5 {
            scene.run(0.2);
            for ((runner, entered), way) in scene.bodies[PIT..].iter().zip(&mut entered).zip(&mut ways) {
                let [x, y] = at(runner);
                if entered.is_none() && density(&scene, [x - 1.0, y - 1.0, x + 1.0, y + 1.0]) >= 3.0 {
                    *entered = Some(from_stage(runner));
                }
                way.extend(entered.map(|rim| rim - from_stage(runner)));
            }
        }
        let after = |fifths: usize| ways.iter().filter_map(move |way| way.get(fifths).copied());
        rows.extend((0..=50).map(|fifths| [speed.into(), fifths as f64 / 5.0, quantile(after(fifths), 0.5)]));
        assert_eq!(after(50).count(), 20, "all have been in it for 10 s");
        assert_within(&format!("at {speed} m/s, the furthest in after 2 s"), quantile(after(10), 1.0), ..3.0);
        assert_within(
            &format!("at {speed} m/s, the furthest in after 10 s"),
            quantile(after(50), 1.0),
            ..7.0,
        );
    }
    plot("ploughing", "speed,second,way", rows);
}

/// In the middle of a corridor 3 m wide, which is too long for its ends to be felt.
#[test]
fn walking_slows_as_it_gets_denser() {
    let rows = [0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 5.5].map(|crowd: f64| {
        let mut scene = hall([300.0, 3.0], &[]);
        let role = Role::from(Movement::Walk { to: place([9000.0, 1.5]) });
        scene.fill(Bounds::from_metres([0.0, 0.0, 200.0, 3.0]), (600.0 * crowd) as usize, role);
        scene.run(10.0);
        let before = scene.bodies.clone();
        scene.run(10.0);
        let middle =
            before.iter().zip(&scene.bodies).filter(|(body, _)| (70.0..110.0).contains(&at(body)[0]));
        [crowd, mean(middle.map(|(before, after)| at(after)[0] - at(before)[0])) / 10.0]
    });
    plot("corridor", "density,speed", rows);
    assert!(rows.is_sorted_by(|thinner, denser| thinner[1] > denser[1]), "{rows:?}");
    assert_within("walking at 0.5 a square metre", rows[0][1], 1.2..1.5);
    // Weidmann (1993) has 0.61.
    assert_within("walking at 2", rows[3][1], 0.45..0.8);
    assert_within("walking at 5.5", rows[6][1], 0.05..0.3);
}
