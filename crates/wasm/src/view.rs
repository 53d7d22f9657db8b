//! The view's calls, as `web/client/src/view.ts` describes them. Its bodies cross as columns.

use std::time::Duration;

use quayside_client::{LiveView, Moment, Showing};
use quayside_wire::{Size, Stamped, Tier, View};
use quayside_world::{BodyId, Digest, InputNumber, Tick, Venue};

use crate::js::{Js, object};
use crate::{exports, objects};

/// A view, and the columns that were last drawn from it.
#[derive(Default)]
struct Easel {
    view: LiveView,
    body: Vec<u32>,
    position: Vec<[f32; 3]>,
    facing: Vec<f32>,
    /// Poses, sizes and layers.
    bytes: [Vec<u8>; 3],
}

impl Easel {
    fn draw(&mut self, moment: Moment) -> Js {
        fn fit<T: Copy + Default>(column: &mut Vec<T>, count: usize) -> &mut [T] {
            column.resize(count, T::default());
            &mut column[..count]
        }
        let (drawn, [pose, size, layer]) = (self.view.draw(moment), &mut self.bytes);
        let count = drawn.len();
        let (body, position, facing) =
            (fit(&mut self.body, count), fit(&mut self.position, count), fit(&mut self.facing, count));
        let (pose, size, layer) = (fit(pose, count), fit(size, count), fit(layer, count));
        for (nth, it) in drawn.iter().enumerate() {
            (body[nth], position[nth], facing[nth]) = (it.id.0, it.metres, it.facing);
            (pose[nth], size[nth], layer[nth]) = (it.pose, it.size.eighths(), it.layer as u8);
        }
        object! {
            body: Js::lend(body),
            position: Js::lend(position.as_flattened()),
            facing: Js::lend(facing),
            pose: Js::lend(pose),
            size: Js::lend(size),
            layer: Js::lend(layer),
        }
    }

    /// `numbers` are as [`numbers_of`](crate::frame::numbers_of) gives them.
    fn see(&mut self, now: f64, scene: Js, numbers: Js) {
        let tier = match &*scene.get::<String>("section") {
            "Own" => Tier::Own { last_input: scene.get("lastInput") },
            "Final" => Tier::Final { digest: Digest::default() },
            "Farther" => Tier::Farther,
            _ => Tier::Others,
        };
        let (tick, numbers): (Tick, _) = (scene.get("tick"), numbers.elements::<u32>(numbers.get("length")));
        let views = numbers.as_chunks().0.iter().map(|&[body, x, y, z, facing, pose, size]| {
            let view = View { body: BodyId(body), x, y, z: z as u16, facing: facing as u8, pose: pose as u8 };
            (view, Size::from_eighths(size as u8))
        });
        if !Js::has_failed() {
            self.view.see(now, tick, tier, views);
        }
    }
}

exports! {
    fn view_new() { objects::keep(Easel::default()) }
}

exports! {
    impl Easel;
    fn view_set_venue(it, venue: Venue) { it.view.set_venue(&venue) }
    fn view_change_venue(it, venue: Venue) {
        let terrain = it.view.floors().map(|it| it.venue().terrain.clone()).unwrap_or_default();
        it.view.set_venue(&Venue { terrain, ..venue })
    }
    fn view_set_body(it, body: BodyId) { it.view.set_body(body) }
    fn view_forget(it) { it.view.forget() }
    fn view_act(it, now: f64, input: Stamped) { it.view.act(now, input) }
    fn view_take_back(it, number: InputNumber) { it.view.take_back(number) }
    fn view_see(it, now: f64, scene: Js, numbers: Js) { it.see(now, scene, numbers) }
    fn view_add(it, showing: Showing) { it.view.add(showing) }
    fn view_draw(it, tick: f64, crowd_delay: Duration, since_beat: Option<f32>) {
        it.draw(Moment { tick, crowd_delay, since_beat })
    }
    fn view_index_of(it, body: BodyId) { it.view.index_of(body) }
    fn view_floor_under(it, x: f32, y: f32, z: f32) { it.view.floors().and_then(|it| it.floor_under([x, y, z])) }
    fn view_zones_at(it, x: f32, y: f32, z: f32) {
        Js::list(it.view.floors().into_iter().flat_map(|it| it.zones_at([x, y, z])).map(|it| Js::text(it.0)))
    }
}
