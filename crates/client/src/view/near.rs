//! The bodies that frames show one by one. Each goes on as it was going, while the difference from its last guess fades.

use quayside_wire::{FarView, SLICES, Size, Tier, View};
use quayside_world::{Body, BodyId, Tick};

use super::{DrawnBody, Floors, Layer, TELEPORTED, TICKS, along, between, radians, square};
use crate::crowd::{JUMP_METRES, JUMP_TICKS};

/// A body whose next showing is late walks on for so many ticks.
const MOST_GUESSED: f32 = 8.0;
/// Nothing says that a body has gone out of sight. One that the whole crowd lacks is dropped when so many ticks have come
/// without it. They are counted as they come, so a gap in the stream drops nobody.
const MISSED_TICKS: u64 = 24;
/// The same for any body: longer than the whole crowd is ever late. A hidden page draws nothing, and must forget all the same.
const MOST_MISSED_TICKS: u64 = 120;
/// In metres a tick. What moves faster has been rolled back or moved by a steward, and is not guessed to go on.
const FASTEST: f32 = 6.0 / TICKS;
/// A speed is averaged over about so many ticks.
const SPEED_TICKS: f32 = 3.6;
/// A body that is shown this seldom is *sparse.* Its jumps cannot be traced, and are drawn whole from when one is first seen.
const SPARSE_TICKS: u64 = 3;
/// A correction fades by 1/e in so many ticks, and in these if the body is sparse.
const FADE_TICKS: f32 = 2.0;
const SPARSE_FADE_TICKS: f32 = 4.0;

#[derive(Default)]
pub struct Near {
    /// By slice, and then by id.
    tracks: [Vec<Track>; SLICES as usize],
    newest: Tick,
    /// How many provisional ticks have come.
    heard: u64,
}

#[derive(Clone, Copy)]
struct Track {
    view: View,
    size: Size,
    tick: Tick,
    /// When that came, and how many ticks had.
    came: f64,
    heard: u64,
    /// In metres a tick, once it has been shown twice.
    velocity: Option<[f32; 3]>,
    is_sparse: bool,
    /// Its floor, if it is no more than a jump above that.
    floor: Option<f32>,
    jumped: f64,
    /// From where this view has it to where it was guessed to be.
    error: [f32; 3],
}

impl Near {
    /// Final scenes count too, as they are all that a partner sends while it covers for the player's gate.
    pub fn see(&mut self, now: f64, tick: Tick, tier: Tier, views: &[(View, Size)], floors: Option<&Floors>) {
        let is_final = matches!(tier, Tier::Final { .. });
        if tick > self.newest && !is_final {
            (self.newest, self.heard) = (tick, self.heard + 1);
            let is_kept = |it: &Track| self.heard - it.heard <= MOST_MISSED_TICKS;
            self.tracks.iter_mut().for_each(|tracks| tracks.retain(is_kept));
        }
        for &(view, size) in views {
            let tracks = &mut self.tracks[FarView::slice_of_body(view.body)];
            let found = tracks.binary_search_by_key(&view.body, |it| it.view.body);
            let old = found.ok().map(|at| tracks[at]);
            if old.is_some_and(|old| tick <= old.tick) || (is_final && tick <= self.newest && old.is_none()) {
                continue;
            }
            let place = view.metres();
            let floor = match view.pose & Body::AIRBORNE {
                0 => Some(place[2]),
                _ => floors.and_then(|it| it.floor_under(place)),
            };
            let mut track = Track {
                view,
                // A final scene has no sizes.
                size: old.filter(|_| is_final).map_or(size, |old| old.size),
                tick,
                came: now,
                heard: self.heard,
                velocity: None,
                is_sparse: true,
                floor: floor.filter(|floor| place[2] < floor + 0.3),
                jumped: old.map_or(f64::NEG_INFINITY, |old| old.jumped),
                error: [0.0; 3],
            };
            if view.pose & Body::AIRBORNE != 0 && now >= track.jumped + f64::from(JUMP_TICKS) - 2.0 {
                track.jumped = now;
            }
            old.iter().for_each(|old| track.follow(old));
            match found {
                Ok(at) => tracks[at] = track,
                Err(at) => tracks.insert(at, track),
            }
        }
    }

    pub fn draw_one(&self, body: BodyId, now: f64) -> Option<DrawnBody> {
        self.tracks[FarView::slice_of_body(body)]
            .iter()
            .find(|it| it.view.body == body)
            .map(|it| it.draw(now))
    }

    /// Puts those of a slice among its far bodies, which are from `start` on.
    ///
    /// One who is no longer shown waits where they were last seen until the whole crowd, which is drawn at an earlier tick, has
    /// got there too. Otherwise they would walk back into their own past.
    pub fn draw(
        &mut self,
        slice: usize,
        (now, crowd_tick): (f64, f64),
        bodies: &mut Vec<DrawnBody>,
        start: usize,
    ) {
        self.tracks[slice].retain(|track| {
            let is_missed = self.heard - track.heard > MISSED_TICKS;
            match bodies[start..].binary_search_by_key(&track.view.body, |it| it.id) {
                Ok(_) if crowd_tick > track.tick.0 as f64 + f64::from(MOST_GUESSED) => return false,
                Ok(at) => bodies[start + at] = track.draw(now),
                Err(_) if is_missed => return false,
                Err(at) => bodies.insert(start + at, track.draw(now)),
            }
            true
        });
    }
}

impl Track {
    fn follow(&mut self, old: &Track) {
        let ticks = self.tick.since(old.tick);
        let [east, north, _] = between(old.view.metres(), self.view.metres());
        let seen = [east / ticks as f32, north / ticks as f32, 0.0];
        self.velocity = match old.velocity {
            _ if square(seen) > FASTEST * FASTEST => old.velocity,
            Some(known) => {
                Some(along(known, between(known, seen), 1.0 - (ticks as f32 / -SPEED_TICKS).exp()))
            }
            None => Some(seen),
        };
        self.is_sparse = ticks >= SPARSE_TICKS;
        let error = between(self.at(self.came), old.at(self.came));
        self.error = if square(error) > TELEPORTED * TELEPORTED { [0.0; 3] } else { error };
    }

    fn at(&self, now: f64) -> [f32; 3] {
        let since = (now - self.came).max(0.0) as f32;
        let mut place = along(self.view.metres(), self.velocity.unwrap_or_default(), since.min(MOST_GUESSED));
        if let Some(floor) = self.floor.filter(|_| self.is_sparse || since > SPARSE_TICKS as f32) {
            let jump = ((now - self.jumped) as f32 / JUMP_TICKS).clamp(0.0, 1.0);
            place[2] = floor + 4.0 * JUMP_METRES * jump * (1.0 - jump);
        }
        along(place, self.error, (since / -if self.is_sparse { SPARSE_FADE_TICKS } else { FADE_TICKS }).exp())
    }

    fn draw(&self, now: f64) -> DrawnBody {
        let (View { body: id, facing, pose, .. }, size) = (self.view, self.size);
        DrawnBody { id, metres: self.at(now), facing: radians(facing), pose, size, layer: Layer::Near }
    }
}
