//! A body that lands among others is eased in. Run with `--nocapture` for the figures.

use crate::scenes::{self, Faults, Movement, Role, Scene, quantile};
use crate::{Body, BodyId, Bounds, Lattice, Place, Venue, metres};

/// The worst of any one tick.
#[derive(Debug, Default)]
struct Worst {
    overlap_p99: f64,
    overlap: f64,
    speed: f32,
    elevation: f64,
    /// Seconds from the first join until the last tick in which anyone was still growing.
    growing: f64,
    faults: Faults,
}

/// `count` join in `area`, `a_tick` at a time, and the scene runs for `seconds` in all.
fn admit(scene: &mut Scene, area: Bounds, role: Role, [count, a_tick, seconds]: [usize; 3]) -> Worst {
    let lattice = Lattice::new(&scene.venue, area);
    let (mut places, mut worst) = (lattice.places().take(count), Worst::default());
    for tick in 0..seconds * 30 {
        places.by_ref().take(a_tick).for_each(|place| scene.join(place, role));
        scene.step_checked(&mut worst.faults);
        worst.overlap_p99 = worst.overlap_p99.max(quantile(scene.overlaps(), 0.99));
        worst.overlap = scene.overlaps().fold(worst.overlap, f64::max);
        for body in &scene.bodies {
            worst.speed = worst.speed.max(body.velocity()[0].hypot(body.velocity()[1]));
            worst.elevation = worst.elevation.max(metres(body.elevation()));
            worst.growing = if body.is_grown() { worst.growing } else { tick as f64 / 30.0 };
        }
    }
    let small = scene.bodies.iter().filter(|body| !body.is_grown()).count();
    println!("{count} join: {worst:.3?}, {small} still growing");
    worst
}

#[track_caller]
fn assert_eased_in(scene: &Scene, worst: &Worst) {
    assert_eq!(worst.faults, Faults::default());
    assert!(worst.overlap_p99 < 0.08 && worst.speed < 4.5);
    assert!(scene.bodies.iter().all(Body::is_grown), "nobody stays small");
}

/// A packed pit, its role, and a square of this side against the middle of its stage.
fn crush(count: usize, side: f64) -> (Scene, Role, Bounds) {
    let mut scene = scenes::pressing_on_stage(count);
    scene.pack();
    let (role, middle) = (scene.roles[0], metres(scene.venue.size.x) / 2.0);
    (scene, role, Bounds::from_metres([middle - side / 2.0, 10.0, middle + side / 2.0, 10.0 + side]))
}

fn empty(side: f64) -> Scene {
    Scene::new(Venue::hall(Place::from_metres(side, side), vec![]), 1)
}

#[test]
fn a_stream_of_latecomers_parts_a_crush() {
    let (mut scene, role, area) = crush(8000, 30.0);
    let worst = admit(&mut scene, area, role, [1500, 10, 60]);
    assert_eased_in(&scene, &worst);
}

#[test]
fn thousands_who_join_a_crush_in_one_tick_are_eased_in() {
    let (mut scene, role, area) = crush(4000, 25.0);
    let worst = admit(&mut scene, area, role, [4000, 4000, 80]);
    assert_eased_in(&scene, &worst);
}

#[test]
fn latecomers_are_eased_into_a_pit_that_jumps_and_shoves() {
    let (mut scene, role, area) = crush(3000, 15.0);
    let role = Role { jumps_a_minute: 128, shoves_a_minute: 30, ..role };
    scene.roles.fill(role);
    let worst = admit(&mut scene, area, role, [1000, 30, 50]);
    assert_eased_in(&scene, &worst);
}

#[test]
fn five_times_as_many_as_an_area_holds_spill_out_of_it() {
    let mut scene = empty(60.0);
    let role = Movement::Press { to: Place::from_metres(30.0, 30.0) }.into();
    let worst = admit(&mut scene, Bounds::from_metres([25.0, 25.0, 35.0, 35.0]), role, [2800, 200, 40]);
    assert_eased_in(&scene, &worst);
}

#[test]
fn hundreds_who_join_on_one_spot_are_eased_apart() {
    let mut scene = empty(40.0);
    let spot = Bounds::at(Place::from_metres(20.0, 20.0));
    let worst = admit(&mut scene, spot, Role::default(), [300, 300, 15]);
    assert_eased_in(&scene, &worst);
}

#[test]
fn runners_who_join_among_runners_go_through_nobody() {
    let mut scene = empty(30.0);
    let area = scene.venue.bounds();
    let worst = admit(&mut scene, area, Movement::Mosh { area }.into(), [3000, 20, 10]);
    assert_eased_in(&scene, &worst);
}

#[test]
fn a_runner_kicks_a_speck_aside_wherever_in_the_way_it_lands() {
    for (ahead, aside) in (0..60).flat_map(|ahead| (-8..=8).map(move |aside| (ahead, aside))) {
        let (mut scene, mut faults) = (empty(20.0), Faults::default());
        let course = Bounds::at(Place::from_metres(19.0, 10.0));
        scene.add(Place::from_metres(1.0, 10.0), Movement::Mosh { area: course }.into());
        scene.run(2.0);
        let (Place { x, y }, [speed, ..]) = (scene.bodies[0].place(), scene.bodies[0].velocity());
        assert!(speed > 2.5, "the runner makes only {speed} m/s");
        let [x, y] = [metres(x) + 0.005 * f64::from(ahead), metres(y) + 0.002 * f64::from(aside)];
        scene.join(Place::from_metres(x, y), Role::default());
        (0..15).for_each(|_| scene.step_checked(&mut faults));
        assert_eq!(faults, Faults::default(), "at {ahead}, {aside}");
    }
}

#[test]
fn in_a_room_that_cannot_hold_them_newcomers_stay_small() {
    let mut scene = empty(8.0);
    let room = scene.venue.bounds();
    let worst = admit(&mut scene, room, Role::default(), [1200, 10, 15]);
    assert_eq!(worst.faults, Faults::default());
    assert!(worst.overlap_p99 < 0.08 && !scene.bodies.iter().all(Body::is_grown));
}

#[test]
fn a_newcomer_with_room_is_soon_grown_and_stays_so() {
    let mut scene = empty(4.0);
    let place = Place::from_metres(2.0, 2.0);
    scene.join(place, Role::default());
    scene.run(0.6);
    let (mut body, grown) = (scene.bodies[0], Body::grown(BodyId(1), place));
    for _ in 0..70_000 {
        assert_eq!((body.radius(), body.height()), (grown.radius(), grown.height()));
        body.act(&[]);
    }
}
