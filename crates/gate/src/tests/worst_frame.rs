//! No frame of the whole crowd is over 75 cm out. The physics, the gate and the session are real, and time is virtual.

use std::rc::Rc;
use std::time::Duration;

use quayside_world::scenes::{Movement, Scene};
use quayside_world::{Bounds, Place, Tick, Venue};

use super::audience::{Line, Seen, Viewer, quantile, watch};
use super::crowd::Crowd;
use super::rig::{Rig, SCHEDULE, ms};
use crate::{Carrier, ConnectionId};

const PLAZA: Bounds = Bounds::from_metres([1.0, 75.0, 199.0, 159.0]);
/// Ticks that are stepped before the rig's first.
const BEFORE: u64 = 150;

/// 20 s of people who wander in the plaza, as in the scenarios. `script` is given each tick, counted from the rig's first.
fn wanderers(count: usize, script: impl Fn(i64, &mut Scene)) -> Rig {
    let mut scene = Scene::new(Venue::plaza(), 1);
    scene.fill(PLAZA, count, Movement::Wander { area: PLAZA }.into());
    stepped(scene, script)
}

fn stepped(mut scene: Scene, script: impl Fn(i64, &mut Scene)) -> Rig {
    let ticks = Vec::from_iter((0..BEFORE as i64 + 600).map(|tick| {
        script(tick - BEFORE as i64, &mut scene);
        scene.step();
        scene.bodies.clone()
    }));
    let most = ticks.iter().max_by_key(|bodies| bodies.len()).unwrap();
    let homes = most.iter().map(|body| (body.id, body.place())).collect();
    let motion = move |tick: Tick| ticks[(tick + BEFORE).since(SCHEDULE.tick) as usize].clone();
    Rig::new(Crowd { venue: Venue::plaza(), homes, performers: 0, motion: Some(Rc::new(motion)) }, 2)
}

fn line(delay_ms: u64) -> Line {
    Line { delay: ms(delay_ms), jitter: ms(15), ..Line::default() }
}

/// The worst frame's p99 error in cm, for each viewer.
fn worst(rig: &mut Rig, viewers: &mut [Viewer], span: Duration) -> Vec<f32> {
    viewers.iter_mut().for_each(|viewer| viewer.seen = Seen::default());
    watch(rig, viewers, span, 1);
    let of = |seen: &Seen| quantile(&Vec::from_iter(seen.frames.iter().map(|it| it.1.round())), 1.0);
    Vec::from_iter(viewers.iter().map(|viewer| of(&viewer.seen)))
}

fn on_a_sound_line(mut rig: Rig) -> f32 {
    let mut viewers = [Viewer::new(&mut rig, 1, line(60))];
    watch(&mut rig, &mut viewers, ms(7_000), 1_000);
    worst(&mut rig, &mut viewers, ms(8_000))[0]
}

#[test]
fn a_crowd_that_wanders_is_drawn_where_it_was() {
    assert!([200, 1_950].iter().all(|&count| on_a_sound_line(wanderers(count, |_, _| {})) <= 75.0));
}

/// As in `too-much.toml`: 1,750 of 1,950 go at once. Only ticks in which a body was still there are held against it.
#[test]
fn a_leaver_is_drawn_where_they_were() {
    let leave = |tick, scene: &mut Scene| {
        if tick == 240 {
            scene.bodies.truncate(200);
            scene.roles.truncate(200);
        }
    };
    let cm = on_a_sound_line(wanderers(1_950, leave));
    assert!(cm <= 75.0, "{cm} cm out");
}

/// As in `too-much.toml`: 100 latecomers in 2 s, who join 200 and walk off.
#[test]
fn a_newcomer_is_drawn_where_they_were() {
    let join = |tick: i64, scene: &mut Scene| {
        if !(240..300).contains(&tick) || tick % 3 != 0 {
            return;
        }
        for nth in 0..5 {
            let place = Place::from_metres(20.0 + 2.5 * (tick - 240) as f64, 85.0 + 12.0 * f64::from(nth));
            scene.join(place, Movement::Wander { area: PLAZA }.into());
        }
    };
    let cm = on_a_sound_line(wanderers(200, join));
    assert!(cm <= 75.0, "{cm} cm out");
}

/// The gate dies. The player hears it for a one-way delay more, gives it 600 ms, and then says
/// hello to the next. Frames are judged from 2 s after the death, when the waiver ends. The line is that of `closing-time.toml`.
fn after_a_gate_has_died(delay_ms: u64) -> f32 {
    let mut rig = wanderers(3_000, |_, _| {});
    let lossy = Line { loss: 0.02, jitter: ms(30), ..line(delay_ms) };
    let mut viewers = Vec::from_iter((1..=10).map(|player| Viewer::new(&mut rig, player, lossy)));
    watch(&mut rig, &mut viewers, ms(8_000), 1_000);
    for viewer in &mut viewers {
        viewer.line.loss = 1.0;
        rig.gate.frontends[0].opened(rig.now, ConnectionId((100 + viewer.player).into()), Carrier::Datagrams);
    }
    let away = delay_ms + 600;
    watch(&mut rig, &mut viewers, ms(away), 1_000);
    for viewer in &mut viewers {
        (viewer.line, viewer.connection) = (lossy, 100 + viewer.player);
        viewer.session.connected(rig.now.since(SCHEDULE.starts));
    }
    watch(&mut rig, &mut viewers, ms(2_000 - away), 1_000);
    quantile(&worst(&mut rig, &mut viewers, ms(2_000)), 1.0)
}

#[test]
fn two_seconds_after_their_gate_has_died_a_near_player_sees_the_crowd_where_it_was() {
    assert!(after_a_gate_has_died(30) <= 75.0);
}

#[test]
fn two_seconds_after_their_gate_has_died_a_far_player_sees_the_crowd_where_it_was() {
    let cm = after_a_gate_has_died(300);
    assert!(cm <= 75.0, "{cm} cm out");
}

/// The p99 error over all frames, in cm. Each runs another way every second, but they are so many that most are held to a walk.
fn in_a_mosh_pit(count: usize, metres: f64) -> f32 {
    let area = Bounds::from_metres([20.0, 100.0, 20.0 + metres, 120.0]);
    let mut scene = Scene::new(Venue::plaza(), 1);
    scene.fill(area, count, Movement::Mosh { area }.into());
    let mut rig = stepped(scene, |_, _| {});
    let mut viewers = [Viewer::new(&mut rig, 1, line(250))];
    watch(&mut rig, &mut viewers, ms(7_000), 1_000);
    worst(&mut rig, &mut viewers, ms(8_000));
    quantile(&viewers[0].seen.errors_cm, 0.99)
}

/// Straight lines are 52 cm out.
#[test]
fn those_who_mosh_are_drawn_on_curves() {
    let cm = in_a_mosh_pit(400, 40.0);
    assert!(cm <= 50.0, "{cm} cm out");
}

#[test]
fn those_who_mosh_are_drawn_within_45_cm_however_many_they_are_and_however_sharply_they_turn() {
    let cm = [in_a_mosh_pit(400, 40.0), in_a_mosh_pit(3_000, 150.0)];
    assert!(cm.iter().all(|&cm| cm <= 45.0), "{cm:?} cm out");
}
