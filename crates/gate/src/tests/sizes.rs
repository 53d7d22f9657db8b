//! None is drawn larger than its solid. The physics, the gate and the session are real.

use std::rc::Rc;

use quayside_wire::{Size, View};
use quayside_world::scenes::{Movement, Scene};
use quayside_world::{Body, Bounds, Place, Tick, Venue};

use super::audience::{Line, Seen, Viewer, watch};
use super::crowd::Crowd;
use super::frames::assert_consecutive;
use super::rig::{Rig, SCHEDULE, ms};

/// 300 stand close together, and from the rig's first tick a newcomer lands among them in every second tick.
fn filling_pit() -> Rig {
    let (mut scene, pit) = (Scene::new(Venue::plaza(), 1), Bounds::from_metres([20.0, 80.0, 28.0, 88.0]));
    let press = Movement::Press { to: Place::from_metres(24.0, 84.0) };
    scene.fill(pit, 300, press.into());
    let ticks = Vec::from_iter((0..400).map(|tick| {
        if tick >= 100 && tick % 2 == 0 {
            scene.join(
                Place::from_metres(21.0 + f64::from(tick % 13) / 2.0, 81.0 + f64::from(tick % 7)),
                press.into(),
            );
        }
        scene.step();
        scene.bodies.clone()
    }));
    let homes = ticks[399].iter().map(|body| (body.id, body.place())).collect();
    let motion = move |tick: Tick| ticks[(tick + 100).since(SCHEDULE.tick) as usize].clone();
    Rig::new(Crowd { venue: Venue::plaza(), homes, performers: 0, motion: Some(Rc::new(motion)) }, 2)
}

fn truth(rig: &Rig, tick: Tick, body: u32) -> Body {
    rig.crowd.at(tick)[body as usize - 1]
}

#[test]
fn frames_give_true_sizes_and_the_same_views_to_all() {
    let mut rig = filling_pit();
    rig.admit([1, 2]);
    rig.packets.clear();
    rig.run(ms(3_000));
    let mut small = 0;
    for player in [1, 2] {
        for (_, scene) in rig.scenes(player).filter(|(_, scene)| !scene.is_final()) {
            for (view, size) in scene.views().zip(scene.sizes()) {
                let body = truth(&rig, scene.tick, view.body.0);
                assert_eq!(view.coarse(), View::of(&body).coarse());
                assert_eq!(size, Size::of(&body));
                let full = Body::grown(body.id, body.place()).radius();
                assert!(full * i32::from(size.eighths()) / 8 <= body.radius());
                small += usize::from(size < Size::GROWN);
            }
        }
    }
    assert!(small > 300, "{small}");
}

#[test]
fn sizes_cost_the_lowest_budget_no_tick() {
    let mut rig = filling_pit();
    let mut viewers =
        [1, 2, 3].map(|it| Viewer::new(&mut rig, it, Line { delay: ms(60), ..Line::default() }));
    viewers.iter_mut().for_each(|viewer| viewer.session.set_budget(100));
    watch(&mut rig, &mut viewers, ms(3_000), 1_000);
    viewers.iter_mut().for_each(|viewer| viewer.seen = Seen::default());
    watch(&mut rig, &mut viewers, ms(5_000), 1_000);
    for Viewer { seen, .. } in &viewers {
        assert!(seen.most_kbit() <= 100);
        assert_consecutive(&Vec::from_iter(seen.finals.keys().copied()), 148);
        assert_consecutive(&Vec::from_iter(seen.provisional.keys().copied()), 148);
    }
}

#[test]
fn the_whole_crowd_is_drawn_no_larger_than_its_showings_say_that_it_is() {
    let mut rig = filling_pit();
    let mut viewers = [Viewer::new(&mut rig, 1, Line { delay: ms(60), loss: 0.02, ..Line::default() })];
    watch(&mut rig, &mut viewers, ms(6_000), 1_000);
    let (crowd, mut small) = (viewers[0].session.crowd().unwrap(), 0);
    for (slice, _) in crowd.latest() {
        let members = crowd.at(slice.tick.0 as f64).filter(|figure| figure.shown == slice.tick);
        for figure in members {
            assert_eq!(figure.size, Size::of(&truth(&rig, slice.tick, figure.body.0)).coarse());
            small += usize::from(figure.size < Size::GROWN);
        }
    }
    assert!(small > 10, "{small}");
}
