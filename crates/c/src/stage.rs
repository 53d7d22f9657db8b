//! Merges all that a player is shown into one array of bodies. It has no clock or socket.

use quayside_client::Figure;
use quayside_wire::{Size, Tier, View};
use quayside_world::{
    self as world, BodyId, Ground, Place, PlayerRole, TICKS_PER_SECOND, Tick, Venue, metres,
};
use rustc_hash::FxHashMap;

use crate::types::{Block, Body, Layer, radians};

/// Nothing says that a body has gone out of sight. It is just no longer shown.
const FORGET_AFTER_TICKS: u64 = 24;
/// A body whose next showing is late walks on for this long.
const MOST_GUESSED_TICKS: f32 = 8.0;
/// In metres a tick. What moves faster has been rolled back or moved by a steward, and is not guessed to go on.
const TOP_SPEED: f32 = 5.0 / TICKS_PER_SECOND as f32;
/// A correction fades by 1/e in this long.
const FADE_TICKS: f32 = 2.0;

#[derive(Debug, Default)]
pub struct Picture {
    pub bodies: Vec<Body>,
    pub blocks: Vec<Block>,
    pub size: [f32; 2],
}

/// A body that frames show one by one. Times are ticks of the venue's clock, with their fraction.
struct Track {
    view: View,
    size: Size,
    tick: Tick,
    arrived: f64,
    /// In metres a tick.
    velocity: [f32; 2],
    /// From where the view has it to where it was being drawn when that arrived.
    error: [f32; 3],
}

impl Track {
    fn at(&self, now: f64) -> [f32; 3] {
        let ticks = (now - self.arrived).max(0.0) as f32;
        let (guessed, fade) = (ticks.min(MOST_GUESSED_TICKS), (-ticks / FADE_TICKS).exp());
        let (shown, velocity) = (self.view.metres(), [self.velocity[0], self.velocity[1], 0.0]);
        [0, 1, 2].map(|axis| shown[axis] + velocity[axis] * guessed + self.error[axis] * fade)
    }

    fn see(&mut self, now: f64, tick: Tick, view: View) {
        let (drawn, old, new) = (self.at(now), self.view.metres(), view.metres());
        if tick > self.tick {
            let [x, y] = [0, 1].map(|axis| (new[axis] - old[axis]) / tick.since(self.tick) as f32);
            self.velocity = if x.hypot(y) > TOP_SPEED { [0.0; 2] } else { [x, y] };
        }
        self.error = [0, 1, 2].map(|axis| drawn[axis] - new[axis]);
        (self.view, self.tick, self.arrived) = (view, tick, now);
    }
}

#[derive(Default)]
pub struct Stage {
    pub own: BodyId,
    near: FxHashMap<BodyId, Track>,
    newest: Tick,
    venue: Option<(Venue, Ground)>,
}

impl Stage {
    pub fn set_venue(&mut self, venue: Venue) {
        let ground = Ground::new(&venue);
        self.venue = Some((venue, ground));
    }

    pub fn see(&mut self, now: f64, tick: Tick, tier: Tier, views: impl IntoIterator<Item = (View, Size)>) {
        // Final state is a third of a second older than what is drawn.
        if matches!(tier, Tier::Final { .. }) {
            return;
        }
        for (view, size) in views {
            let new = Track { view, size, tick, arrived: now, velocity: [0.0; 2], error: [0.0; 3] };
            let track = self.near.entry(view.body).or_insert(new);
            if tick >= track.tick {
                track.see(now, tick, view);
                track.size = size;
            }
        }
        if tick > self.newest {
            self.newest = tick;
            self.near.retain(|&body, it| body == self.own || tick.since(it.tick) <= FORGET_AFTER_TICKS);
        }
    }

    pub fn draw(&self, now: f64, crowd: &[Figure], picture: &mut Picture) {
        let near = |track: &Track, layer| {
            Body::new(
                track.view.body,
                track.at(now),
                radians(track.view.facing),
                track.view.pose,
                track.size,
                layer,
            )
        };
        let others = self.near.values().filter(|track| track.view.body != self.own);
        let far = crowd.iter().filter(|figure| !self.near.contains_key(&figure.body));
        picture.bodies.clear();
        picture.bodies.extend(self.near.get(&self.own).map(|track| near(track, Layer::Own)));
        picture.bodies.extend(others.map(|track| near(track, Layer::Near)));
        picture.bodies.extend(far.map(|figure| self.far(figure)));

        let Some((venue, _)) = &self.venue else { return };
        picture.size = [venue.size.x, venue.size.y].map(|units| metres(units) as f32);
        picture.blocks.clear();
        picture.blocks.extend(venue.blocks.iter().map(|&world::Block { rect, height, underside }| {
            let [west, south, east, north, height, underside] =
                [rect.min.x, rect.min.y, rect.max.x, rect.max.y, height, underside]
                    .map(|units| metres(units) as f32);
            Block { west, south, east, north, height, underside }
        }));
    }

    /// Its height comes rounded down to half a metre, which would sink it into a ramp.
    fn far(&self, figure: &Figure) -> Body {
        let [x, y, z] = figure.metres;
        let place = Place::from_metres(x.into(), y.into());
        let floor = self
            .venue
            .as_ref()
            .and_then(|(_, ground)| ground.floor_under(place, world::units(z.into()), PlayerRole::Performer));
        let floor = floor.map(|units| metres(units) as f32).filter(|floor| (z..z + 0.5).contains(floor));
        let facing = figure.facing.map_or(f32::NAN, radians);
        Body::new(figure.body, [x, y, floor.unwrap_or(z)], facing, figure.pose, figure.size, Layer::Far)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn view(body: u32, x: u32) -> (View, Size) {
        (View { body: BodyId(body), x, ..View::default() }, Size::GROWN)
    }

    fn drawn(stage: &Stage, now: f64, far: &[u32]) -> Vec<Body> {
        let figure = |&id| Figure {
            body: BodyId(id),
            metres: [9.0; 3],
            facing: None,
            pose: 0,
            size: Size::SPECK,
            shown: Tick(0),
        };
        let mut picture = Picture::default();
        stage.draw(now, &Vec::from_iter(far.iter().map(figure)), &mut picture);
        picture.bodies
    }

    #[test]
    fn each_body_is_drawn_once_from_its_best_layer_and_the_own_one_first() {
        let mut stage = Stage { own: BodyId(2), ..Stage::default() };
        let layers =
            |stage: &Stage| Vec::from_iter(drawn(stage, 0.0, &[1, 2, 3]).iter().map(|it| (it.id, it.layer)));
        stage.see(0.0, Tick(100), Tier::Others, [view(1, 0), view(2, 0)]);
        assert_eq!(layers(&stage), [(2, Layer::Own), (1, Layer::Near), (3, Layer::Far)]);

        stage.see(0.0, Tick(130), Tier::Others, [view(3, 0)]);
        assert_eq!(layers(&stage), [(2, Layer::Own), (3, Layer::Near), (1, Layer::Far)]);
    }

    #[test]
    fn a_small_body_is_drawn_small_near_and_far() {
        let mut stage = Stage::default();
        let sizes = |stage: &Stage| Vec::from_iter(drawn(stage, 0.0, &[2]).iter().map(|it| it.size));
        stage.see(0.0, Tick(100), Tier::Others, [(view(1, 0).0, Size::SPECK)]);
        assert_eq!(sizes(&stage), [0, 0]);
        stage.see(0.0, Tick(101), Tier::Others, [view(1, 0)]);
        assert_eq!(sizes(&stage), [8, 0]);
    }

    #[test]
    fn a_walker_shown_five_times_a_second_moves_evenly_and_a_stale_scene_changes_nothing() {
        let (mut stage, mut places) = (Stage::default(), Vec::new());
        for tick in 100..160u32 {
            if tick % 6 == 0 || tick == 100 {
                stage.see(tick.into(), Tick(tick.into()), Tier::Farther, [view(1, tick * 8)]);
                stage.see(tick.into(), Tick(99), Tier::Farther, [view(1, 0)]);
            }
            places.push(drawn(&stage, tick.into(), &[])[0].x);
        }
        assert!(
            places[20..].windows(2).all(|pair| (pair[1] - pair[0] - 8.0 / 128.0).abs() < 0.001),
            "{places:?}"
        );
    }
}
