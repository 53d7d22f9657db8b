//! What a player can do.

use crate::scenes::{self, Movement, Role, Scene, quantile};
use crate::{
    Body, BodyId, Bounds, Input, InputNumber, Intent, Islands, Place, Stance, StateSum, Venue, act_all,
    metres, units,
};

const EAST: u8 = 0;

fn plaza_with(places: &[[f64; 2]]) -> Scene {
    let mut scene = Scene::new(Venue::plaza(), 1);
    places.iter().for_each(|&[x, y]| scene.add(Place::from_metres(x, y), Role::default()));
    scene
}

fn input(body: u32, number: u32, intent: Intent) -> Input {
    Input { body: BodyId(body), number: InputNumber(number), intent }
}

/// Gives the first body one input, lets `ticks` pass without any, and returns the states of all.
fn after(scene: &mut Scene, intent: Intent, ticks: usize) -> Vec<Vec<Body>> {
    scene.bodies[0].act(&[input(1, 1, intent)]);
    let mut tick = || {
        scene.play();
        scene.bodies.clone()
    };
    (0..ticks).map(|_| tick()).collect()
}

#[test]
fn a_walker_keeps_the_pace_asked_for_and_comes_to_rest() {
    let mut scene = plaza_with(&[[20.0, 100.0]]);
    let states = after(&mut scene, Intent::new(Stance::Walk, EAST, 67), 120);
    let last_second = metres(states[119][0].place().x - states[89][0].place().x);
    assert!((1.3..1.36).contains(&last_second), "{last_second}");

    after(&mut scene, Intent::default(), 150);
    assert_eq!(scene.bodies[0].velocity(), [0.0; 3]);
}

#[test]
fn a_jump_is_of_human_height_and_lands_in_time_for_a_fast_beat() {
    let states = after(&mut plaza_with(&[[20.0, 100.0]]), Intent::default().and_jump(), 13);
    let top = quantile(states.iter().map(|bodies| metres(bodies[0].elevation())), 1.0);
    assert!((0.2..0.25).contains(&top), "{top}");
    assert_eq!(states[12][0].elevation(), 0);
}

#[test]
fn an_input_shows_in_its_own_tick() {
    let mut body = Body::arrive(BodyId(1), Place::default());
    body.act(&[input(1, 1, Intent::new(Stance::Walk, 64, 67).and_jump().and_shove().and_emote(5))]);
    assert_eq!(body.pose(), Body::AIRBORNE | Body::SHOVING | 5 << Body::EMOTE_SHIFT);
    assert_eq!((body.facing(), body.last_input()), (64, InputNumber(1)));
    assert!(body.velocity()[1] > 0.0);
}

#[test]
fn dropping_doubling_or_moving_an_input_that_does_nothing_changes_the_digest() {
    let [one, two] = [1, 2].map(|number| input(1, number, Intent::default()));
    let histories: [[&[Input]; 2]; 5] =
        [[&[one], &[two]], [&[], &[two]], [&[one, one], &[two]], [&[], &[one, two]], [&[one, two], &[]]];
    let mut sums = histories.map(|ticks| {
        let mut bodies = [Body::arrive(BodyId(1), Place::default())];
        ticks.iter().for_each(|inputs| act_all(&mut bodies, inputs));
        StateSum::of(&bodies).0
    });
    sums.sort_unstable();
    assert!(sums.windows(2).all(|two| two[0] != two[1]));
}

#[test]
fn acting_together_is_acting_one_by_one_and_skips_inputs_of_the_absent() {
    let inputs = [(1, 1), (2, 1), (2, 2), (3, 1), (6, 1), (9, 1)];
    let inputs =
        inputs.map(|(body, number)| input(body, number, Intent::new(Stance::Press, 9, 200).and_jump()));
    let mut together = [2, 4, 6].map(|id| Body::arrive(BodyId(id), Place::default()));
    let mut alone = together;
    act_all(&mut together, &inputs);
    alone.iter_mut().zip([&inputs[1..3], &[], &inputs[4..5]]).for_each(|(body, own)| body.act(own));
    assert_eq!(together, alone);
}

#[test]
fn a_shove_travels_through_those_who_touch_and_spares_who_is_behind() {
    let mut scene =
        plaza_with(&[[20.0, 100.0], [20.5, 100.0], [20.91, 100.0], [21.32, 100.0], [19.2, 100.0]]);
    let before = scene.bodies.clone();
    after(&mut scene, Intent::default().and_shove(), 60);
    let moved = |i: usize| metres(scene.bodies[i].place().x - before[i].place().x);
    assert!(moved(1) > 0.05 && moved(3) > 0.05, "{} {}", moved(1), moved(3));
    assert!(moved(0) < 0.0 && moved(4) == 0.0);
}

#[test]
fn a_surfer_climbs_a_dense_crowd_is_carried_over_it_and_falls_where_it_ends() {
    let mut scene = scenes::surfer();
    scene.run(4.0);
    let surfer = scene.bodies[0];
    assert!(surfer.pose() & Body::SURFING != 0 && surfer.elevation() > units(1.6));
    assert!(scene.touches().filter(|touch| touch.a.min(touch.b) == 0).count() >= 4, "it has bearers");

    scene.run(3.0);
    assert!(
        scene.bodies[0].place().x > surfer.place().x + units(2.0) && scene.bodies[0].elevation() > units(1.6)
    );
    scene.run(8.0);
    assert_eq!((scene.bodies[0].pose(), scene.bodies[0].elevation()), (0, 0));
}

#[test]
fn a_surfer_weighs_on_its_bearers() {
    let mut scene = scenes::surfer();
    scene.run(4.0);
    scene.roles.iter_mut().skip(1).for_each(|role| role.jumps_a_minute = 30);
    scene.run(2.2);
    let bearers = scene.touches().filter(|touch| touch.a.min(touch.b) == 0).map(|touch| touch.a.max(touch.b));
    let laden = bearers.map(|i| scene.bodies[i as usize].elevation()).min().expect("it has bearers");
    let free = quantile(scene.bodies.iter().map(|body| body.elevation().into()), 0.5) as i32;
    assert!(laden < free - units(0.005), "they jump less high than the rest");
}

#[test]
fn a_thin_crowd_carries_nobody() {
    let mut scene = plaza_with(&[[25.0, 105.0]]);
    scene.roles[0] = Movement::Surf { to: Place::from_metres(29.0, 105.0) }.into();
    scene.fill(Bounds::from_metres([20.0, 100.0, 30.0, 110.0]), 100, Role::default());
    for _ in 0..150 {
        scene.step();
        assert!(scene.bodies[0].elevation() < units(0.3));
    }
}

#[test]
fn those_who_press_toward_a_point_form_one_island() {
    for (count, at_least) in [(12, 12), (8500, 8400)] {
        let mut scene = scenes::pressing_on_stage(count);
        scene.pack();
        let mut islands = Islands::default();
        islands.observe(scene.tick, &scene.bodies, scene.touches());
        let largest = islands.largest();
        assert!(largest >= at_least, "{largest} of {count}");
    }
}

#[test]
fn a_jump_a_shove_an_emote_and_speed_go_on_in_a_new_generation_and_only_a_surfer_keeps_an_intent() {
    use crate::{BodyId, Input, InputNumber, Intent, Place, RULES_VERSION, Stance};
    for stance in [Stance::Walk, Stance::Press, Stance::Surf] {
        let mut body = crate::Body::grown(BodyId(1), Place::from_metres(5.0, 5.0));
        let intent = Intent::new(stance, 7, 200).and_jump().and_shove().and_emote(3);
        body.act(&[Input { body: body.id, number: InputNumber(1), intent }]);
        let opened = body.opened_under(7, RULES_VERSION);
        assert!(body.pose() != 0 && body.stride()[2] > 0);
        assert_eq!(opened.meaning(InputNumber(1), intent), body, "more than the intent has changed");
        assert_eq!((opened.intent().pace, opened.intent().is_active()), (0, stance == Stance::Surf));
        assert_eq!([body.opened_under(7, 7), body.opened_under(5, RULES_VERSION)], [body.at_rest(); 2]);
    }
}
