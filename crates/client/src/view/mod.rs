//! What to draw at any moment: the player's own body predicted, and everyone else on their way between showings.
//!
//! Each body has an *aim*, from the freshest layer that has it: `own`, `near` or the whole crowd. An aim may leap, as when a
//! body changes layer or the stream comes back. So no body is drawn further from where it last was than it can hurry.
//! See journal/the-view.md.

mod floors;
mod near;
mod own;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{Answer, FarView, NO_BODY, SLICES, Size, Stamped, Tier, View};
use quayside_world::{BodyId, InputNumber, TICKS_PER_SECOND, Tick, Venue};

pub use self::floors::Floors;
use self::near::Near;
use self::own::Own;
use crate::crowd::{Drawing, Run, Showing, WholeCrowd};
use crate::session::Event;

const TICKS: f32 = TICKS_PER_SECOND as f32;
/// Metres a second at which a body that is not at its aim goes there: faster than a sprint, and more so for each metre.
const HURRY: f32 = 4.5;
const HURRY_A_METRE: f32 = 1.2;
/// That is under 30 cm a frame at 30 frames a second, and faster than the world moves anybody along the ground.
const TOP_SPEED: f32 = 8.9;
/// In metres: further than anyone runs while the whole crowd is late. Only a steward moves somebody so far.
const TELEPORTED: f32 = 16.0;
/// The whole crowd is played this much faster or slower while its delay changes.
const SLEW: f64 = 0.1;
/// Frames or scenes come more often than this, in ticks. A longer step of the clock is a new schedule's, and took no time.
const LONGEST_STEP: f64 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Layer {
    /// The player's own body, predicted up to the present.
    Own,
    /// One of the nearest, a performer or a friend, as of the way from the gate ago.
    Near,
    /// One of the whole crowd, as of about two seconds ago.
    Far,
}

/// A body, ready to be drawn.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DrawnBody {
    pub id: BodyId,
    /// East, north and up, of its lowest point.
    pub metres: [f32; 3],
    /// In radians, anticlockwise from east. NaN for a far body that has not been seen to walk.
    pub facing: f32,
    /// As [`Body::pose`](quayside_world::Body::pose).
    pub pose: u8,
    pub size: Size,
    pub layer: Layer,
}

/// When to draw.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    /// The venue's clock, in ticks with their fraction.
    pub tick: f64,
    /// How far in the past the whole crowd is to be: [`WholeCrowd::delay`] for a player.
    pub crowd_delay: Duration,
    /// If there is music, the ticks since its beat. Far bodies that keep jumping do so on that.
    pub since_beat: Option<f32>,
}

impl Moment {
    pub fn of_a_player(tick: f64, round_trip: Duration) -> Moment {
        Moment { tick, crowd_delay: WholeCrowd::delay(round_trip), since_beat: None }
    }
}

/// Turns what a player is told into what they see. It has no clock: each `now` is a tick with its fraction.
///
/// [`Client::view`](crate::Client::view) keeps one. With a [`Session`](crate::Session), give it each event, each input that is
/// made, and the session's showings.
#[derive(Default)]
pub struct LiveView {
    floors: Option<Arc<Floors>>,
    own: Option<Own>,
    near: Near,
    far: Drawing,
    /// When the last picture was drawn, and by how many ticks its whole crowd was behind.
    last: Option<(f64, f64)>,
    /// The tick at which it was last given or asked for anything, and how many have really passed since the last picture.
    witnessed: (f64, f64),
    picture: Picture,
    earlier: Picture,
}

/// The player's own body, and then the others by slice and by id.
#[derive(Default)]
struct Picture {
    bodies: Vec<DrawnBody>,
    slices: [Range<usize>; SLICES as usize],
}

impl LiveView {
    pub fn hear(&mut self, now: f64, event: &Event<'_>) {
        match event {
            Event::Joined(welcome) => self.set_body(welcome.body),
            Event::Venue(venue) => self.set_venue(venue),
            Event::Answered { input, answer: Answer::Refused(_) } => self.take_back(input.number),
            Event::Frame(frame) => {
                frame.scenes().for_each(|it| self.see(now, it.tick, it.tier, it.views().zip(it.sizes())))
            }
            Event::Left(_) => self.forget(),
            Event::Ended { reason, .. } if reason.ends_the_session() => self.forget(),
            _ => {}
        }
    }

    /// Until it has the venue, the player's own body is drawn as any near one.
    pub fn set_venue(&mut self, venue: &Venue) {
        self.floors = Some(Arc::new(Floors::new(venue)));
    }

    /// The player has joined with this body, or as a spectator. One who has only resumed keeps theirs. It may be another
    /// world, whose ticks are lower.
    pub fn set_body(&mut self, body: BodyId) {
        self.forget();
        self.own = (body != NO_BODY).then(|| Own::new(body));
    }

    /// Keeps only the venue.
    pub fn forget(&mut self) {
        *self = LiveView { floors: self.floors.take(), ..LiveView::default() };
    }

    /// For a player who no longer wants the whole crowd.
    pub fn forget_far(&mut self) {
        self.far = Drawing::default();
    }

    /// The player has made this input.
    pub fn act(&mut self, now: f64, input: Stamped) {
        self.own.iter_mut().for_each(|own| own.act(now, input));
    }

    /// The venue has refused this input.
    pub fn take_back(&mut self, number: InputNumber) {
        if let Some((own, floors)) = self.own.as_mut().zip(self.floors.as_ref()) {
            own.take_back(floors.ground(), number);
        }
    }

    /// Takes a scene. They may come twice, and in any order.
    pub fn see(&mut self, now: f64, tick: Tick, tier: Tier, views: impl IntoIterator<Item = (View, Size)>) {
        let views = Vec::from_iter(views);
        self.witness(now);
        self.near.see(now, tick, tier, &views, self.floors.as_deref());
        if let Some((own, floors)) = self.own.as_mut().zip(self.floors.as_ref()) {
            own.see(floors.ground(), tick, tier, &views);
        }
    }

    /// Takes a thirtieth of the whole crowd.
    pub fn add(&mut self, mut showing: Showing) {
        self.floors.iter().for_each(|floors| floors.stand(&mut showing));
        self.far.add(showing);
    }

    /// Everyone, each once, with the player's own body first. Call it once for each frame.
    pub fn draw(&mut self, Moment { tick: now, crowd_delay, since_beat }: Moment) -> &[DrawnBody] {
        let wanted = crowd_delay.as_secs_f64() * f64::from(TICKS);
        let (before, delay) = self.last.unwrap_or((now, wanted));
        self.witness(now);
        let ticks = (now - before).max(0.0).min(std::mem::take(&mut self.witnessed.1));
        let delay = delay + (wanted - delay).min(ticks * SLEW).max(-ticks * SLEW);
        self.last = Some((now, delay));
        let seconds = ticks as f32 / TICKS;

        std::mem::swap(&mut self.picture, &mut self.earlier);
        let (Picture { bodies, slices }, earlier) = (&mut self.picture, &self.earlier);
        bodies.clear();
        let own = self.own.as_mut().and_then(|own| {
            let predicted = self.floors.as_ref().and_then(|floors| own.draw(floors.ground(), now));
            predicted.or_else(|| Some(DrawnBody { layer: Layer::Own, ..self.near.draw_one(own.id, now)? }))
        });
        bodies.extend(own);
        let mut runs = self.far.by_slice(now - delay, since_beat);
        for (nth, slice) in slices.iter_mut().enumerate() {
            let start = bodies.len();
            if let Some([members, leavers]) = runs.next().flatten() {
                put_far(members, bodies);
                leavers.samples().for_each(|it| put_in_order(DrawnBody::far(it), bodies, start));
            }
            self.near.draw(nth, (now, now - delay), bodies, start);
            if let Some(id) =
                self.own.as_ref().map(|it| it.id).filter(|&id| FarView::slice_of_body(id) == nth)
                && let Ok(at) = bodies[start..].binary_search_by_key(&id, |it| it.id)
            {
                bodies.remove(start + at);
            }
            *slice = start..bodies.len();
            follow(&mut bodies[start..], &earlier.bodies[earlier.slices[nth].clone()], seconds);
        }
        bodies
    }

    fn witness(&mut self, now: f64) {
        let (before, passed) = self.witnessed;
        let step = (now - before).max(0.0);
        self.witnessed = (now, passed + if step > LONGEST_STEP { 1.0 } else { step });
    }

    /// As they were last drawn.
    pub fn bodies(&self) -> &[DrawnBody] {
        &self.picture.bodies
    }

    /// Where a body is among [`LiveView::bodies`].
    pub fn index_of(&self, body: BodyId) -> Option<usize> {
        let Picture { bodies, slices } = &self.picture;
        let slice = slices[FarView::slice_of_body(body)].clone();
        let among_others = bodies[slice.clone()].binary_search_by_key(&body, |it| it.id);
        among_others.ok().map(|at| slice.start + at).or((bodies.first()?.id == body).then_some(0))
    }

    /// Once the venue has come.
    pub fn floors(&self) -> Option<&Arc<Floors>> {
        self.floors.as_ref()
    }

    /// The whole crowd alone.
    pub fn far(&self) -> &Drawing {
        &self.far
    }
}

impl DrawnBody {
    #[inline(always)]
    fn far(it: crate::Sample) -> DrawnBody {
        let (id, layer) = (it.body, Layer::Far);
        DrawnBody { id, metres: it.metres, facing: it.facing, pose: it.pose, size: it.size, layer }
    }
}

#[inline(never)]
fn put_far(run: Run<'_>, bodies: &mut Vec<DrawnBody>) {
    bodies.reserve(run.most());
    run.each(|sample| bodies.push(DrawnBody::far(sample)));
}

/// Among those from `start` on, in place of any with its id.
fn put_in_order(body: DrawnBody, bodies: &mut Vec<DrawnBody>, start: usize) {
    match bodies[start..].binary_search_by_key(&body.id, |it| it.id) {
        Ok(at) => bodies[start + at] = body,
        Err(at) => bodies.insert(start + at, body),
    }
}

/// Takes each body back from its aim to as far as it has got since it was `earlier`. Both are by id.
#[inline(never)]
fn follow(bodies: &mut [DrawnBody], earlier: &[DrawnBody], seconds: f32) {
    let (mut at, easy) = (0, (HURRY * seconds).powi(2));
    for body in bodies {
        while at < earlier.len() && earlier[at].id.0 < body.id.0 {
            at += 1;
        }
        let Some(old) = earlier.get(at).filter(|it| it.id.0 == body.id.0) else { continue };
        at += 1;
        let way = between(old.metres, body.metres);
        if square(way) > easy {
            let gap = square(way).sqrt();
            body.metres = along(old.metres, way, hurried(gap, seconds) / gap);
        }
    }
}

/// How many metres of a `gap` a body closes.
fn hurried(gap: f32, seconds: f32) -> f32 {
    if gap > TELEPORTED { gap } else { gap.min((HURRY + HURRY_A_METRE * gap).min(TOP_SPEED) * seconds) }
}

#[inline(always)]
fn between(from: [f32; 3], to: [f32; 3]) -> [f32; 3] {
    [to[0] - from[0], to[1] - from[1], to[2] - from[2]]
}

#[inline(always)]
fn along(from: [f32; 3], way: [f32; 3], times: f32) -> [f32; 3] {
    [from[0] + way[0] * times, from[1] + way[1] * times, from[2] + way[2] * times]
}

#[inline(always)]
fn square([x, y, z]: [f32; 3]) -> f32 {
    x * x + y * y + z * z
}

fn radians(steps: u8) -> f32 {
    f32::from(steps) * (std::f32::consts::TAU / 256.0)
}
