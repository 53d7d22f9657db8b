//! Calm and keen crowds at gates, lanes and doors.

use super::*;
use crate::Stance;
use crate::scenes::{self, GATE_LINE, Role};

const MOODS: [Stance; 2] = [Stance::Walk, Stance::Press];

/// Sends everyone south through the middle, each toward the nearest point within `spread` of it.
fn flow(scene: Scene, stance: Stance, spread: f64) -> f64 {
    let (x, y) = (metres(scene.venue.size.x) / 2.0, GATE_LINE[1]);
    let to = |body: &Body| place([at(body)[0].clamp(x - spread, x + spread), y - 0.15]);
    flow_of(scene, |body| Movement::Enter { to: to(body), stance })
}

/// How many pass the gate's line a second. Asserts that the way never locks.
fn flow_of(mut scene: Scene, steer: impl Fn(&Body) -> Movement) -> f64 {
    let (y, mut times, mut seconds) = (GATE_LINE[1], vec![], 0.0);
    while times.len() < scene.bodies.len() {
        scene.roles.iter_mut().zip(&scene.bodies).for_each(|(role, body)| *role = steer(body).into());
        scene.step();
        seconds += 1.0 / 30.0;
        assert!(seconds < times.last().unwrap_or(&0.0) + 8.0, "it has locked after {}", times.len());
        let through = scene.bodies.iter().filter(|body| at(body)[1] < y - 0.6).count();
        times.resize(through.max(times.len()), seconds);
    }
    (times.len() - 1) as f64 / (seconds - times[0])
}

/// At a gate of 0.5 m, between side walls this far apart: the mean of as many crowds as make 300 people.
fn gate_flow(pen: f64, count: u32, stance: Stance) -> f64 {
    mean((0..u64::from(300 / count)).map(|round| {
        let mut scene = scenes::entrance_gate(&[], 0.5, 4 * seed() + round);
        let [x, y] = GATE_LINE;
        let sides = [[0.0, y, x - pen / 2.0, y + 30.0], [x + pen / 2.0, y, 2.0 * x, y + 30.0]];
        scene.rebuild(|venue| venue.blocks.extend(hall([1.0; 2], &sides).venue.blocks));
        let crowd =
            [x - pen / 2.0 + 0.1, y + 0.3, x + pen / 2.0 - 0.1, y + 0.3 + f64::from(count) / 3.0 / pen];
        scene.fill(Bounds::from_metres(crowd), count as usize, Role::default());
        flow(scene, stance, 0.0)
    }))
}

#[test]
fn a_gate_of_half_a_metre_passes_1_to_1_3_a_second_from_a_pen_or_a_lane_however_keen() {
    let rows = [1.2, 2.3, 5.4].map(|pen| [pen, gate_flow(pen, 75, MOODS[0]), gate_flow(pen, 75, MOODS[1])]);
    plot("gate", "pen,calm,keen", rows);
    for [pen, calm, keen] in rows {
        assert_within(&format!("calm, from {pen} m"), calm, 1.0..=1.3);
        assert_within(&format!("keen, from {pen} m"), keen, 1.0..=1.3);
    }
}

#[test]
fn a_larger_crowd_does_not_drive_it_past_that() {
    for (count, stance) in [165, 300].into_iter().flat_map(|count| MOODS.map(|stance| (count, stance))) {
        assert_within(&format!("{count} who {stance:?}"), gate_flow(5.4, count, stance), 1.0..=1.3);
    }
}

/// Four people can stand abreast in 1.2 m, and make an arch from wall to wall. One keen crowd in five used to lock.
#[test]
fn a_lane_that_ends_in_square_posts_passes_as_many_and_does_not_lock() {
    let ([x, y], to) = (GATE_LINE, place([GATE_LINE[0], GATE_LINE[1] - 12.0]));
    let posts = [[0.0, y - 1.0, x - 0.25, y], [x + 0.25, y - 1.0, 2.0 * x, y]];
    let walls = [posts, [[0.0, y, x - 0.6, y + 30.0], [x + 0.6, y, 2.0 * x, y + 30.0]]].concat();
    for (mood, movement) in [("calm", Movement::Walk { to }), ("keen", Movement::Press { to })] {
        let flows = (0..8).map(|round| {
            let mut scene = Scene::new(hall([2.0 * x, y + 30.0], &walls).venue, 8 * seed() + round);
            scene.fill(Bounds::from_metres([x - 0.5, y + 0.3, x + 0.5, y + 21.0]), 75, Role::default());
            flow_of(scene, |_| movement)
        });
        assert_within(&format!("{mood}, in a lane"), mean(flows), 1.0..=1.3);
    }
}

/// As bots do, who know nothing of the gate: everyone makes for one point, 12 m beyond it. Its posts are square.
#[test]
fn a_crowd_that_aims_past_the_gate_finds_it() {
    let to = place([2.8, 18.0]);
    let flow = |movement: Movement, crowd: usize| {
        let mut scene = hall([5.6, 40.0], &[[0.0, 29.0, 2.55, 30.0], [3.05, 29.0, 5.6, 30.0]]);
        scene.fill(Bounds::from_metres([0.0, 30.2, 5.6, 36.0]), crowd, movement.into());
        let [first, last] = [10, 80].map(|count| {
            while scene.bodies.iter().filter(|body| at(body)[1] < 29.4).count() < count {
                scene.step();
                assert!(scene.tick.0 < 120 * 30, "it has locked");
            }
            scene.tick.0 as f64 / 30.0
        });
        70.0 / (last - first)
    };
    for (mood, movement) in [("calm", Movement::Walk { to }), ("keen", Movement::Press { to })] {
        let flow = mean((98..102).map(|crowd| flow(movement, crowd)));
        assert_within(&format!("{mood}, aiming past it"), flow, 1.0..=1.3);
    }
}

/// Openings in a wall 0.3 m thick, with 100 people for each metre.
#[test]
fn flow_grows_with_a_doors_width_by_about_two_a_second_for_each_metre() {
    let y = GATE_LINE[1];
    let rows = [0.8, 1.2, 2.0, 3.0, 4.0].map(|width: f64| {
        let [calm, keen] = MOODS.map(|stance| {
            let jambs = [[0.0, y - 0.3, 6.0 - width / 2.0, y], [6.0 + width / 2.0, y - 0.3, 12.0, y]];
            let mut scene = hall([12.0, y + 30.0], &jambs);
            let area = Bounds::from_metres([0.0, y + 0.3, 12.0, y + 0.3 + 2.8 * width]);
            scene.fill(area, (100.0 * width) as usize, Role::default());
            flow(scene, stance, width / 2.0 - 0.35)
        });
        [width, calm, keen]
    });
    plot("doors", "width,calm,keen", rows);
    for (mood, column) in [("calm", 1), ("keen", 2)] {
        assert!(rows.is_sorted_by(|narrower, wider| narrower[column] < wider[column]), "{rows:?}");
        let slope = (rows[4][column] - rows[0][column]) / (rows[4][0] - rows[0][0]);
        assert_within(&format!("{mood}, a second for each metre"), slope, 1.6..2.5);
    }
}
