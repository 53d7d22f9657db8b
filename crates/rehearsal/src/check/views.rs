//! P5: what players were told is final, against the replay. And whether they were shown who is near.

use quayside_wire::{Time, View};
use quayside_world::{Body, BodyId, StateSum, Tick};
use rustc_hash::FxHashMap;

use super::walk::{Frame, State};
use crate::record::{Exact, FinalViews, Record, ViewMark, ViewSample};
use crate::report::Violations;

/// A player is due this many neighbours in every tick, and this many more at 5 Hz.
const NEAREST: usize = 30;
const NEXT: usize = 200;

pub struct ViewAudit<'a>(FxHashMap<Tick, Claims<'a>>);

/// What the bots say about one tick.
#[derive(Default)]
struct Claims<'a> {
    views: Vec<&'a FinalViews>,
    exact: Vec<&'a Exact>,
    /// With the index of this tick's frame.
    view_samples: Vec<(&'a ViewSample, usize)>,
}

#[derive(Default)]
pub struct Sightings {
    pub violations: Violations,
    pub neighbours: Vec<Neighbours>,
}

/// Of a player's true neighbours in one tick: how many it was shown, and how many there were.
#[derive(Clone, Copy)]
pub struct Neighbours {
    pub at: Time,
    pub nearest_provisional: [u64; 2],
    pub nearest_final: [u64; 2],
    /// Those whom a final scene lacked, though by their views they were nearer than the 31st.
    pub left_out: Option<u64>,
    /// Shown at any time in the view sample. Counted for its middle tick only.
    pub next: [u64; 2],
}

impl<'a> ViewAudit<'a> {
    pub fn new(record: &'a Record) -> ViewAudit<'a> {
        let mut ticks = FxHashMap::<Tick, Claims>::default();
        record.final_views.iter().for_each(|views| ticks.entry(views.tick).or_default().views.push(views));
        for exact in record.exact.iter().filter(|exact| exact.outcome == crate::record::Outcome::Answered) {
            ticks.entry(exact.tick).or_default().exact.push(exact);
        }
        for view_sample in &record.view_samples {
            for (index, frame) in view_sample.frames.iter().enumerate() {
                ticks.entry(frame.tick).or_default().view_samples.push((view_sample, index));
            }
        }
        ViewAudit(ticks)
    }

    pub fn look(&self, frame: &Frame) -> Sightings {
        let (tick, truth, mut violations) = (frame.tick(), &*frame.after, Violations::default());
        let Some(claims) = self.0.get(&tick) else { return Sightings::default() };
        let mut marks = FxHashMap::default();
        for views in &claims.views {
            let mark = |id| {
                *marks
                    .entry(id)
                    .or_insert_with(|| truth.body(id).map(|body| ViewMark::of(id, &View::of(body))))
            };
            violations.note(5, (!views.agree_with(mark)).into(), || {
                format!(
                    "the final views of {} bodies in tick {tick} are not all those of the replay",
                    views.bodies.len()
                )
            });
        }
        for exact in &claims.exact {
            let state = truth.body(exact.body).map(|&body| StateSum::of(&[body]));
            violations.note(5, (exact.state != state).into(), || {
                format!(
                    "a query for body {} in tick {tick} got {:?}; the replay has {state:?}",
                    exact.body, exact.state
                )
            });
        }
        let neighbours = claims
            .view_samples
            .iter()
            .filter_map(|&(view_sample, index)| neighbours(frame, view_sample, index));
        Sightings { violations, neighbours: neighbours.collect() }
    }
}

fn neighbours(frame: &Frame, view_sample: &ViewSample, index: usize) -> Option<Neighbours> {
    let player = frame.after.body(view_sample.body)?;
    let by_distance = nearest_first(&frame.after, player);
    let (nearest, next) = by_distance.split_at(NEAREST.min(by_distance.len()));
    let next = if view_sample.is_owed_farther && index == view_sample.frames.len() / 2 { next } else { &[] };
    let count = |due: &[BodyId], shown: &dyn Fn(&BodyId) -> bool| {
        [due.iter().filter(|body| shown(body)).count() as u64, due.len() as u64]
    };
    let now = &view_sample.frames[index];
    let ever = |body: &BodyId| {
        view_sample.frames.iter().any(|it| it.provisional.contains(body) || it.fin.contains(body))
    };
    Some(Neighbours {
        at: frame.starts,
        nearest_provisional: count(nearest, &|body| now.provisional.contains(body)),
        nearest_final: count(nearest, &|body| now.fin.contains(body)),
        left_out: now.fin.contains(&view_sample.body).then(|| {
            nearest_as_viewed(&frame.after, player).filter(|body| !now.fin.contains(body)).count() as u64
        }),
        next: count(next, &ever),
    })
}

/// By brute force, so that it shares nothing with the gates' way of finding them.
fn nearest_first(state: &State, player: &Body) -> Vec<BodyId> {
    let squared = |a: i32, b: i32| u64::from(a.abs_diff(b)).pow(2);
    let has_ceilings = state.venue.0.has_ceilings();
    let up = |body: &Body| if has_ceilings { squared(body.elevation(), player.elevation()) } else { 0 };
    let distance = |body: &Body| {
        squared(body.place().x, player.place().x) + squared(body.place().y, player.place().y) + up(body)
    };
    let others = state.bodies.iter().filter(|body| body.id != player.id);
    let mut others = Vec::from_iter(others.map(|body| (distance(body), body.id)));
    if others.len() > NEAREST + NEXT {
        others.select_nth_unstable(NEAREST + NEXT);
        others.truncate(NEAREST + NEXT);
    }
    others.sort_unstable();
    others.into_iter().map(|(_, body)| body).collect()
}

/// By the rounded places that everybody is sent. Of those who tie for the last place, any will do.
fn nearest_as_viewed(state: &State, player: &Body) -> impl Iterator<Item = BodyId> {
    let has_ceilings = state.venue.0.has_ceilings();
    let place = |body: &Body| {
        let View { x, y, z, .. } = View::of(body);
        [x, y, if has_ceilings { View::steps_up(z) } else { 0 }]
    };
    let own = place(player);
    let square =
        |body| place(body).iter().zip(own).map(|(a, b)| u64::from(a.abs_diff(b)).pow(2)).sum::<u64>();
    let others = state.bodies.iter().filter(|body| body.id != player.id);
    let mut others = Vec::from_iter(others.map(|body| (square(body), body.id)));
    let edge = if others.len() > NEAREST { others.select_nth_unstable(NEAREST).1.0 } else { u64::MAX };
    others.into_iter().take(NEAREST).filter(move |it| it.0 < edge).map(|(_, body)| body)
}

impl Sightings {
    pub fn join(&mut self, other: Sightings) {
        self.violations.join(other.violations);
        self.neighbours.extend(other.neighbours);
    }
}
