//! One pass over the log and its replay. One thread steps; the others look at what it has stepped.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{self, SyncSender};

use quayside_cluster::protocol::finality::FullCheckpoint;
use quayside_cluster::protocol::show::Usage;
use quayside_store::archive::Entry;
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
use super::worst::MissingInputs;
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
    /// The numbers between two generations, which no tick has had.
    pub gaps: Vec<Range<Tick>>,
}

pub struct Walk<'a> {
    pub replay: Result<Outcome, ReplayError>,
    /// Of every replayed tick, from tick 1.
    pub digests: Vec<Option<Digest>>,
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
    pub missing_inputs: MissingInputs,
    /// Of the show's own rules.
    pub usage: Usage,
}

/// What has to be followed in step with the replay, because the frames are made from it.
struct Framer {
    digests: Vec<Option<Digest>>,
    calendar: Calendar,
    ownership: Ownership,
    state: Arc<State>,
    usage: Usage,
}

pub fn walk(evidence: &Evidence) -> Walk<'_> {
    let (mut inputs, mut islands) = (InputAudit::new(&evidence.record), IslandWatch::new(evidence));
    let (mut contacts, mut sightings) = (Contacts::default(), Sightings::default());
    let (mut programme, mut bans) = (Programme::default(), LoggedBans::default());
    let (mut intents, mut missing_inputs) = (IntentWatch::new(evidence), MissingInputs::new(evidence));
    let mut whole_crowd = CrowdAudit::new(&evidence.record);
    let (views, measured) = (ViewAudit::new(&evidence.record), evidence.after_warmup());
    let look = |frame: &Frame| (Contacts::of(frame, measured.contains(&frame.starts)), views.look(frame));

    let (sender, frames) = mpsc::sync_channel(BATCH);
    let (replay, Framer { digests, mut calendar, ownership, usage, .. }) = std::thread::scope(|scope| {
        let stepper = scope.spawn(move || Framer::run(evidence, &sender));
        let batches = std::iter::repeat_with(|| Vec::from_iter(frames.iter().take(BATCH)));
        for batch in batches.take_while(|batch| !batch.is_empty()) {
            batch.iter().for_each(|frame| programme.follow(&frame.entry.tick_events));
            batch.iter().for_each(|frame| bans.follow(&frame.entry.tick_events));
            batch.iter().for_each(|frame| missing_inputs.observe(frame));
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
        missing_inputs,
        usage,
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
        let mut framer = Framer { digests, calendar, ownership, state, usage: Usage::default() };
        let pass_on = |step: Step| {
            let gap = Tick(framer.digests.len() as u64).next()..step.world.tick();
            if !gap.is_empty() {
                framer.open(
                    &evidence.history.checkpoint(gap.end - 1).expect("the replay has begun with it"),
                    gap,
                );
            }
            frames.send(framer.frame(step)).expect("the frames are all taken")
        };
        (replay::replay(&evidence.history, Options::default(), pass_on), framer)
    }

    fn open(&mut self, opening: &FullCheckpoint, gap: Range<Tick>) {
        self.digests.resize(opening.checkpoint.tick.0 as usize, None);
        self.ownership.open(opening, gap.start - 1);
        self.calendar.gaps.push(gap);
        let mut bodies = Vec::from_iter(opening.lots.iter().flat_map(|(_, bodies)| bodies.iter().copied()));
        bodies.sort_unstable_by_key(|body| body.id);
        let owned_bodies =
            bodies.iter().map(|body| self.ownership.owned(body.id).unwrap_or_default()).collect();
        self.state = Arc::new(State { bodies, owned_bodies, venue: ground(&opening.checkpoint.venue) });
    }

    fn frame(&mut self, Step { entry, touches, world, show }: Step) -> Frame {
        self.usage.add(show.usage());
        self.digests.push(Some(world.digest()));
        entry.tick_events.schedule.inspect(|&schedule| self.calendar.enter(world.tick(), schedule));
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
        self.digests.get(tick.0.checked_sub(1)? as usize).copied()?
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
    /// A generation is prepared with a schedule by which no tick begins. Its first leader's takes its place.
    fn enter(&mut self, tick: Tick, schedule: Schedule) {
        match self.schedules.last_mut() {
            Some((from, first))
                if first.tick == *from && self.gaps.last().is_some_and(|gap| gap.end == *from) =>
            {
                *first = schedule
            }
            _ => self.schedules.push((tick, schedule)),
        }
    }

    /// How many generations have ended before this tick's.
    pub fn generation_of(&self, tick: Tick) -> usize {
        self.gaps.partition_point(|gap| gap.end <= tick)
    }

    pub fn start_of(&self, tick: Tick) -> Time {
        self.by_schedule_of(tick, tick)
    }

    /// The same, except for the first tick after a restart. That was due by the old schedule, and counting
    /// from there keeps the outage in the figures.
    pub fn due(&self, tick: Tick) -> Time {
        let opens = self.gaps.iter().any(|gap| gap.end == tick);
        self.by_schedule_of(if opens { tick } else { tick - 1 }, tick).min(self.start_of(tick))
    }

    /// The ticks that were due in a span of time.
    pub fn ticks_in(&self, span: &Range<Time>) -> Vec<Tick> {
        let ticks = (1..).map(Tick).filter(|tick| !self.gaps.iter().any(|gap| gap.contains(tick)));
        let ticks = ticks.take_while(|&tick| self.due(tick) < span.end);
        ticks.filter(|&tick| self.due(tick) >= span.start).collect()
    }

    fn by_schedule_of(&self, holder: Tick, tick: Tick) -> Time {
        let in_force = self.schedules.iter().rfind(|&&(from, _)| from <= holder).or(self.schedules.first());
        in_force.map_or(Time::NEVER, |(_, schedule)| schedule.start_of(tick))
    }
}
