//! One pass over the log and its replay. One thread steps; the others look at what it has stepped.

use std::ops::Range;
use std::sync::{Arc, mpsc};

use quayside_cluster::control::LotId;
use quayside_server::archive::Entry;
use quayside_wire::{Schedule, Time};
use quayside_world::{Body, BodyId, Digest, Ground, Tick, Touch, Venue};
use rayon::prelude::*;

use super::Evidence;
use super::crowd::{Contacts, IslandWatch};
use super::inputs::InputAudit;
use super::ownership::Ownership;
use super::views::{Sightings, ViewAudit};
use crate::replay::{self, Options, Outcome, ReplayError, Step};

/// Ticks that are looked at side by side. At full house each takes about 4 MB.
const BATCH: usize = 32;

/// One replayed tick.
pub struct Frame {
    pub entry: Entry,
    pub starts: Time,
    pub before: Arc<State>,
    pub after: Arc<State>,
    /// Among the bodies `before`.
    pub touches: Vec<Touch>,
}

pub struct State {
    /// By id.
    pub bodies: Vec<Body>,
    /// The lot of each, by the log.
    pub lots: Vec<LotId>,
    pub venue: Arc<(Venue, Ground)>,
}

/// When each tick starts, by the log.
#[derive(Clone, Debug, Default)]
pub struct Calendar {
    /// Each schedule, and the tick whose orders brought it in.
    pub schedules: Vec<(Tick, Schedule)>,
}

pub struct Walk<'a> {
    pub replay: Result<Outcome, ReplayError>,
    /// Of every replayed tick, from tick 1.
    pub digests: Vec<Digest>,
    pub calendar: Calendar,
    pub ownership: Ownership,
    pub inputs: InputAudit<'a>,
    pub islands: IslandWatch<'a>,
    pub contacts: Contacts,
    pub sightings: Sightings,
}

pub fn walk(evidence: &Evidence) -> Walk<'_> {
    let (mut digests, mut calendar, mut ownership) = (Vec::new(), Calendar::default(), Ownership::default());
    let (mut inputs, mut islands) = (InputAudit::new(&evidence.record), IslandWatch::new(evidence));
    let (mut contacts, mut sightings) = (Contacts::default(), Sightings::default());
    let (views, measured) = (ViewAudit::new(&evidence.record), evidence.after_warmup());
    let mut state =
        Arc::new(State { bodies: Vec::new(), lots: Vec::new(), venue: ground(&evidence.scenario.venue) });

    let (sender, frames) = mpsc::sync_channel(BATCH);
    let step = |sender: &mpsc::SyncSender<Frame>| {
        replay::replay(&evidence.history, Options::default(), |Step { entry, touches, world }| {
            digests.push(world.digest());
            calendar.schedules.extend(entry.orders.schedule.map(|schedule| (world.tick(), schedule)));
            ownership.follow(&entry.orders, world.bodies().len());
            let venue = entry.orders.venue.as_ref().map_or_else(|| state.venue.clone(), ground);
            let lots =
                world.bodies().iter().map(|body| ownership.lot_of(body.id).unwrap_or_default()).collect();
            let after = Arc::new(State { bodies: world.bodies().to_vec(), lots, venue });
            let (before, starts) =
                (std::mem::replace(&mut state, after.clone()), calendar.start_of(world.tick()));
            sender.send(Frame { entry, starts, before, after, touches }).expect("the frames are all taken");
        })
    };
    let replay = std::thread::scope(|scope| {
        let stepper = scope.spawn(move || { step }(&sender));
        loop {
            let batch = Vec::from_iter(frames.iter().take(BATCH));
            if batch.is_empty() {
                break stepper.join().expect("the replay does not panic");
            }
            rayon::scope(|tasks| {
                tasks.spawn(|_| batch.iter().for_each(|frame| inputs.observe(frame)));
                tasks.spawn(|_| batch.iter().for_each(|frame| islands.observe(frame)));
                let look = |frame: &Frame| {
                    (Contacts::of(frame, measured.contains(&frame.starts)), views.look(frame))
                };
                for (more_contacts, more_sightings) in batch.par_iter().map(look).collect::<Vec<_>>() {
                    contacts.join(more_contacts);
                    sightings.join(more_sightings);
                }
            });
        }
    });
    if calendar.schedules.is_empty() {
        // Nothing was archived. That fails the run, and the gates' word will do for showing how.
        calendar
            .schedules
            .extend(evidence.record.schedules.iter().map(|&schedule| (schedule.tick, schedule)));
    }
    Walk { replay, digests, calendar, ownership, inputs, islands, contacts, sightings }
}

fn ground(venue: &Venue) -> Arc<(Venue, Ground)> {
    Arc::new((venue.clone(), Ground::new(venue)))
}

impl Walk<'_> {
    pub fn last_tick(&self) -> Tick {
        Tick(self.digests.len() as u64)
    }

    pub fn digest(&self, tick: Tick) -> Option<Digest> {
        self.digests.get(tick.0.checked_sub(1)? as usize).copied()
    }
}

impl Frame {
    pub fn tick(&self) -> Tick {
        self.entry.orders.tick
    }
}

impl State {
    pub fn body(&self, id: BodyId) -> Option<&Body> {
        self.bodies.binary_search_by_key(&id, |body| body.id).ok().map(|at| &self.bodies[at])
    }
}

impl Calendar {
    pub fn start_of(&self, tick: Tick) -> Time {
        self.by_schedule_of(tick, tick)
    }

    /// The same, except for the first tick after a restart. That was due by the old schedule, and counting
    /// from there keeps the outage in the figures.
    pub fn due(&self, tick: Tick) -> Time {
        self.by_schedule_of(tick - 1, tick).min(self.start_of(tick))
    }

    /// The ticks that were due in a span of time.
    pub fn ticks_in(&self, span: &Range<Time>) -> Vec<Tick> {
        let ticks = (1..).map(Tick).take_while(|&tick| self.due(tick) < span.end);
        ticks.filter(|&tick| self.due(tick) >= span.start).collect()
    }

    fn by_schedule_of(&self, holder: Tick, tick: Tick) -> Time {
        let in_force = self.schedules.iter().rfind(|&&(from, _)| from <= holder).or(self.schedules.first());
        in_force.map_or(Time::NEVER, |(_, schedule)| schedule.start_of(tick))
    }
}
