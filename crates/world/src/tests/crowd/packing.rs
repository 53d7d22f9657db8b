//! How a pit packs, and unpacks.

use super::*;
use crate::scenes::Role;

/// The size of the mean of `e^(6iθ)` over the directions to a body's six nearest: 1 in a crystal.
fn hexagonal_order(bodies: &[Body], here: Point) -> f64 {
    let close = Vec::from_iter(bodies.iter().copied().filter(|body| distance(at(body), here) < 1.5));
    let angle = |&index: &usize| 6.0 * (at(&close[index])[1] - here[1]).atan2(at(&close[index])[0] - here[0]);
    let angles = Vec::from_iter(nearest(&close, here, 7)[1..].iter().map(angle));
    mean(angles.iter().map(|angle| angle.cos())).hypot(mean(angles.iter().map(|angle| angle.sin())))
}

/// In bands of 3 m, from the barrier outward.
fn profile(scene: &Scene) -> [f64; 8] {
    std::array::from_fn(|band| {
        let y = 10.5 + 3.0 * band as f64;
        density(scene, [94.0, y, 106.0, y + 3.0])
    })
}

#[test]
fn a_pit_that_presses_is_no_lattice() {
    let Scene { bodies, .. } = pressed();
    let inside = bodies.iter().filter(|body| distance(at(body), STAGE) < 18.0);
    let row = |body| [at(body)[0], at(body)[1], metres(body.radius()), hexagonal_order(&bodies, at(body))];
    let rows = Vec::from_iter(inside.map(row));
    plot("order", "x,y,radius,order", rows.clone());
    assert_within("mean local ψ6", mean(rows.iter().map(|row| row[3])), ..=0.7);
}

#[test]
fn bodies_take_up_as_much_ground_as_discs_of_17_cm() {
    let mean_square = mean(pit(Movement::Idle).bodies.iter().map(|body| metres(body.radius()).powi(2)));
    assert_within("radius of the mean area", mean_square.sqrt(), 0.17..);
}

#[test]
fn density_follows_effort_and_falls_away_from_the_barrier() {
    let [(fifth, densest), (half, _), (full, _)] = std::thread::scope(|scope| {
        let settle = |effort| {
            let mut scene = pit(Movement::Lean { to: place(STAGE), effort });
            scene.run(60.0);
            // Over a whole sway.
            let profiles = [(); 15].map(|()| {
                scene.run(1.0);
                profile(&scene)
            });
            let densest = quantile(profiles.into_iter().flatten(), 1.0);
            (std::array::from_fn::<_, 8, _>(|band| mean(profiles.map(|profile| profile[band]))), densest)
        };
        [51, 128, 255].map(|effort| scope.spawn(move || settle(effort))).map(|thread| thread.join().unwrap())
    });
    let row = |band: usize| [2.0 + 3.0 * band as f64, fifth[band], half[band], full[band]];
    plot("effort", "out,fifth,half,full", (0..8).map(row));
    assert_within("densest at a fifth of the effort", densest, ..7.5);
    assert_within("front at half the effort", half[0], fifth[0] + 0.5..full[0] - 0.5);
    assert_within("front at full effort", full[0], 9.0..11.0);
    assert_within("20 m out at full effort", full[6], ..full[0] - 1.0);
}

#[test]
fn a_pit_that_eases_off_makes_room_within_30_seconds() {
    let mut rows = vec![];
    for movement in [Movement::Idle, Movement::Lean { to: place(STAGE), effort: 51 }] {
        let mut scene = pressed();
        assert_within("front before", density(&scene, FRONT), 9.0..);
        scene.roles.fill(Role::from(movement));
        for second in 0..30 {
            rows.push([f64::from(movement == Movement::Idle), second.into(), density(&scene, FRONT)]);
            scene.run(1.0);
        }
        // It rebounds, so one moment would prove little.
        let later = [(); 20].map(|()| (density(&scene, FRONT), scene.run(1.0)).0);
        assert_within("front from 30 to 50 s after easing off", quantile(later, 1.0), ..7.5);
    }
    plot("easing", "idle,second,density", rows);
}

/// A tremble is what is left of a path once its mean over a sixth of a second is taken off. A view's step is 8 mm.
#[test]
fn nobody_trembles_or_flutters_in_a_crush() {
    let (mut scene, mut states) = (pressed(), vec![]);
    for _ in 0..150 {
        scene.step();
        states.push(scene.bodies.clone());
    }
    let tremble = |index: usize| {
        let off = |five: &[Vec<Body>]| {
            let smooth = [0, 1].map(|axis| mean(five.iter().map(|bodies| at(&bodies[index])[axis])));
            distance(at(&five[2][index]), smooth).powi(2)
        };
        mean(states.windows(5).map(off)).sqrt()
    };
    let worst = (0..PIT).max_by(|&a, &b| tremble(a).total_cmp(&tremble(b))).unwrap();
    let path = states.iter().zip(0..).map(|(bodies, tick)| (f64::from(tick) / 30.0, at(&bodies[worst])));
    plot("tremble", "second,x,y", path.map(|(second, [x, y])| [second, x, y]));
    assert_within("the worst tremble, mm rms", tremble(worst) * 1000.0, ..4.0);

    let turn = |two: &[Vec<Body>], i: usize| two[1][i].facing().wrapping_sub(two[0][i].facing()) as i8;
    let turns = states.windows(2).flat_map(|two| (0..PIT).map(move |i| f64::from(turn(two, i)).abs()));
    assert_within("degrees turned in a tick, p99", quantile(turns, 0.99) * 360.0 / 256.0, ..2.0);
    assert!(states.iter().flatten().all(|body| body.pose() == 0 && body.elevation() == 0));
}
