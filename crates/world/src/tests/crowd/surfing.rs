//! Surfers lie down, and come down.

use super::*;
use crate::Stance;
use crate::scenes::Role;

fn lies(body: &Body) -> bool {
    body.pose() & Body::SURFING != 0
}

/// `count` in an area of the pit surf for 10 s, and then let go at one moment. Returns how many lay on top.
fn surf(name: &str, area: [f64; 4], count: usize, to: impl Fn(Point) -> Point) -> usize {
    let mut scene = pressed();
    let inside = |&index: &usize| Bounds::from_metres(area).contains(scene.bodies[index].place());
    let surfers = Vec::from_iter((0..PIT).filter(inside).take(count));
    surfers
        .iter()
        .for_each(|&i| scene.roles[i] = Movement::Surf { to: place(to(at(&scene.bodies[i]))) }.into());
    let (mut on_heads, mut changes, mut rows) = (vec![0; PIT], vec![0; PIT], vec![]);
    let (mut longest, mut down_after, mut carried) = (0, 0.0, 0);
    // The same, of those who are not asking to be lifted.
    let (mut standing, mut longest_standing) = (vec![0; PIT], 0);
    for tick in 0..18 * 30 {
        if tick == 10 * 30 {
            carried = scene.bodies.iter().filter(|body| lies(body) && body.elevation() > units(1.4)).count();
            surfers.iter().for_each(|&index| scene.roles[index] = Role::default());
        }
        let before = scene.bodies.clone();
        scene.step();
        for (index, body) in scene.bodies.iter().enumerate() {
            on_heads[index] =
                if !lies(body) && body.elevation() > units(1.3) { on_heads[index] + 1 } else { 0 };
            let stands = on_heads[index] > 0 && body.intent().stance() != Stance::Surf;
            standing[index] = if stands { standing[index] + 1 } else { 0 };
            longest_standing = longest_standing.max(standing[index]);
            changes[index] += u32::from(lies(body) != lies(&before[index]));
            longest = longest.max(on_heads[index]);
        }
        if scene.bodies.iter().any(|body| body.elevation() > 0 || body.lean().0 > 0.0) {
            down_after = f64::from(tick + 1) / 30.0 - 10.0;
        }
        let row = |body: Body| [f64::from(tick) / 30.0, metres(body.elevation()), body.lean().0.into()];
        rows.extend(surfers.iter().take(40).map(|&index| row(scene.bodies[index])));
    }
    plot(name, "second,elevation,lean", rows);
    assert_within(&format!("{name}: seconds until all are on their feet"), down_after, ..5.0);
    assert_within(&format!("{name}: longest upright at head height"), f64::from(longest) / 30.0, ..2.0);
    assert_within(&format!("{name}: ... without climbing"), f64::from(longest_standing) / 30.0, ..1.5);
    assert_within(
        &format!("{name}: most changes of pose"),
        changes.into_iter().max().unwrap().into(),
        ..=6.0,
    );
    carried
}

#[test]
fn surfers_are_carried_lying_down_and_are_on_their_feet_within_5_seconds_of_letting_go() {
    let carried = surf("surfers", [88.0, 21.0, 112.0, 28.0], 40, |[x, _]| [x, 12.5]);
    assert_within("carried", carried as f64, 40.0..);
}

#[test]
fn nobody_stands_on_heads_though_a_fifth_of_the_pit_surfs_to_one_spot() {
    assert!(surf("a-fifth-surf", [0.0, 0.0, 200.0, 160.0], PIT / 5, |_| [100.0, 20.0]) > 500);
}

#[test]
fn whoever_walks_off_the_stage_onto_the_pit_is_on_the_floor_within_5_seconds() {
    let mut scene = pressed();
    for nth in 0..10 {
        let x = 91.0 + 2.0 * f64::from(nth);
        scene.add(place([x, 9.0]), Movement::Walk { to: place([x, 40.0]) }.into());
        scene.bodies[PIT + nth as usize] = on_stage(&scene.bodies[PIT + nth as usize]);
    }
    scene.run(6.5);
    assert!(scene.bodies[PIT..].iter().all(|body| at(body)[1] > 10.0));
    assert_within(
        "the highest feet",
        quantile(scene.bodies.iter().map(|body| metres(body.elevation())), 1.0),
        ..=0.0,
    );
}

fn on_stage(body: &Body) -> Body {
    Body::carried_over(body.id, body.place(), units(2.0), body.intent(), body.last_input())
}
