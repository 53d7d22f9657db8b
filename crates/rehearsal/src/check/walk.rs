//! One pass over the log and its replay. One thread steps; the others look at what it has stepped.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};

use quayside_server::archive::Entry;
use quayside_wire::{Schedule, Time};
use quayside_world::{Body, BodyId, Digest, Ground, Tick, Touch, Venue};
use rayon::prelude::*;

use super::Evidence;
use super::bans::LoggedBans;
use super::bodies::IntentWatch;
use super::contacts::Contacts;
use super::inputs::InputAudit;
use super::islands::IslandWatch;
use super::ownership::{OwnedBody, Ownership};
use super::show::Programme;
use super::views::{Sightings, ViewAudit};
use super::whole_crowd::CrowdAudit;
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
    /// Of each body, by the log.
    pub owned_bodies: Vec<OwnedBody>,
    pub venue: Arc<(Venue, Ground)>,
}

/// When each tick starts, by the log.
#[derive(Clone, Debug, Default)]
pub struct Calendar {
    /// Each schedule, and the tick whose events brought it in.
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
    pub intents: IntentWatch,
    pub contacts: Contacts,
    pub sightings: Sightings,
    pub programme: Programme,
    pub whole_crowd: CrowdAudit<'a>,
    pub bans: LoggedBans,
}

/// What has to be followed in step with the replay, because the frames are made from it.
struct Framer {
    digests: Vec<Digest>,
    calendar: Calendar,
    ownership: Ownership,
    state: Arc<State>,
}

pub fn walk(evidence: &Evidence) -> Walk<'_> {
    let (mut inputs, mut islands) = (InputAudit::new(&evidence.record), IslandWatch::new(evidence));
    let (mut contacts, mut sightings) = (Contacts::default(), Sightings::default());
    let (mut programme, mut bans) = (Programme::default(), LoggedBans::default());
    let mut intents = IntentWatch::new(evidence);
    let mut whole_crowd = CrowdAudit::new(&evidence.record);
    let (views, measured) = (ViewAudit::new(&evidence.record), evidence.after_warmup());
    let look = |frame: &Frame| (Contacts::of(frame, measured.contains(&frame.starts)), views.look(frame));

    let (sender, frames) = mpsc::sync_channel(BATCH);
    let (replay, Framer { digests, mut calendar, ownership, .. }) = std::thread::scope(|scope| {
        let stepper = scope.spawn(move || Framer::run(evidence, &sender));
        let batches = std::iter::repeat_with(|| Vec::from_iter(frames.iter().take(BATCH)));
        for batch in batches.take_while(|batch| !batch.is_empty()) {
            batch.iter().for_each(|frame| programme.follow(&frame.entry.tick_events));
            batch.iter().for_each(|frame| bans.follow(&frame.entry.tick_events));
            rayon::scope(|tasks| {
                tasks.spawn(|_| batch.iter().for_each(|frame| inputs.observe(frame)));
                tasks.spawn(|_| batch.iter().for_each(|frame| islands.observe(frame)));
                tasks.spawn(|_| batch.iter().for_each(|frame| intents.observe(frame)));
                tasks.spawn(|_| batch.iter().for_each(|frame| whole_crowd.observe(frame)));
                for (more_contacts, more_sightings) in batch.par_iter().map(look).collect::<Vec<_>>() {
                    contacts.join(more_contacts);
                    sightings.join(more_sightings);
                }
            });
        }
        stepper.join().expect("the replay does not panic")
    });
    if calendar.schedules.is_empty() {
        // Nothing was archived. That fails the run, and the gates' word will do for showing how.
        calendar.schedules = evidence.record.schedules.iter().map(|&it| (it.tick, it)).collect();
    }
    Walk {
        replay,
        digests,
        calendar,
        ownership,
        inputs,
        islands,
        intents,
        contacts,
        sightings,
        programme,
        whole_crowd,
        bans,
    }
}

impl Framer {
    fn run(evidence: &Evidence, frames: &SyncSender<Frame>) -> (Result<Outcome, ReplayError>, Framer) {
        let state = Arc::new(State {
            bodies: Vec::new(),
            owned_bodies: Vec::new(),
            venue: ground(&evidence.scenario.venue),
        });
        let (digests, calendar, ownership) = Default::default();
        let mut framer = Framer { digests, calendar, ownership, state };
        let pass_on = |step: Step| frames.send(framer.frame(step)).expect("the frames are all taken");
        (replay::replay(&evidence.history, Options::default(), pass_on), framer)
    }

    fn frame(&mut self, Step { entry, touches, world }: Step) -> Frame {
        self.digests.push(world.digest());
        self.calendar.schedules.extend(entry.tick_events.schedule.map(|schedule| (world.tick(), schedule)));
        self.ownership.follow(&entry.tick_events, world.bodies().len());
        let after = Arc::new(State {
            bodies: world.bodies().to_vec(),
            owned_bodies: world
                .bodies()
                .iter()
                .map(|body| self.ownership.owned(body.id).unwrap_or_default())
                .collect(),
            venue: if entry.tick_events.venue.is_some() {
                ground(world.venue())
            } else {
                self.state.venue.clone()
            },
        });
        let before = std::mem::replace(&mut self.state, after.clone());
        Frame { entry, starts: self.calendar.start_of(world.tick()), before, after, touches }
    }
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
        self.entry.tick_events.tick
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
