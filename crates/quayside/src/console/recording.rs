//! The console of a show that is over. The crowd is replayed from the archive. How long each tick took is in
//! no archive, so it is shown only for a show whose parts recorded their events.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::protocol::assignment::{Assignment, LotAssignment};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_host::misuse;
use quayside_rehearsal::manifest::RunFolder;
use quayside_rehearsal::replay::{self, Projector, ReplayError};
use quayside_server::recorder;
use quayside_store::archive::BranchId;
use quayside_world::{Digest, Tick, Venue};
use rayon::prelude::*;

use super::board::{self, Board, FloorPlan, Health, Part, Source};
use super::chronicle::Chronicle;
use super::overview::Overview;
use super::{BOARD, OVERVIEW, bytes, failure};
use crate::site::{Reply, Request, Route};

/// So that no more than this many segments' inputs are in memory.
const SEGMENTS_AT_ONCE: usize = 8;

pub struct Recording {
    projector: Mutex<Projector>,
    index: Index,
}

/// What the tick events say that no checkpoint does, each from the tick that says it.
#[derive(Default)]
struct Index {
    /// Of the latest generation, which is the one that is shown.
    opening: Tick,
    last: Tick,
    assignments: BTreeMap<Tick, Assignment>,
    venues: BTreeMap<Tick, Venue>,
    digests: BTreeMap<Tick, Digest>,
    chronicle: Chronicle,
}

impl Recording {
    pub fn open(place: &Path, branch: Option<BranchId>) -> anyhow::Result<Recording> {
        let mut recording = Recording::read(place, branch).map_err(|error| misuse!("{error}"))?;
        for (part, record) in recorder::read_all(&RunFolder::new(place).events()).unwrap_or_default() {
            record.iter().for_each(|it| recording.index.chronicle.hear(part, it.venue_time, &it.event));
        }
        Ok(recording)
    }

    fn read(place: &Path, branch: Option<BranchId>) -> Result<Recording, ReplayError> {
        let (history, mut index) = (replay::open(place, branch)?, Index::default());
        let tick_events_of = |&(last, _): &(Tick, u64)| -> Result<Vec<Arc<TickEvents>>, ReplayError> {
            Ok(history.segment(last)?.entries.into_iter().map(|entry| entry.tick_events).collect())
        };
        let (mut segments, stretch) = (history.segments()?, history.stretches()?.pop());
        if let Some((stretch, cut)) =
            stretch.iter().find_map(|it| Some((it, it.opening.as_ref()?.pruned.as_ref()?)))
        {
            let (tick, venue) =
                (stretch.start.0, history.state(stretch, stretch.start.0)?.checkpoint.venue.clone());
            let (schedule, assignment) = (Some(cut.schedule), Some(cut.assignment.clone()));
            index.note(&TickEvents {
                tick,
                schedule,
                assignment,
                venue: Some(venue),
                ..TickEvents::default()
            });
        }
        index.opening = stretch.map_or(Tick::OPENING, |stretch| stretch.start.0);
        segments.retain(|&(last, _)| last > index.opening);
        for segments in segments.chunks(SEGMENTS_AT_ONCE) {
            let tick_events: Result<Vec<_>, _> = segments.par_iter().map(tick_events_of).collect();
            tick_events?.iter().flatten().for_each(|tick_events| index.note(tick_events));
        }
        Ok(Recording { projector: Projector::new(history)?.into(), index })
    }

    fn board(&self, tick: Tick) -> anyhow::Result<Reply> {
        let assignment = in_force(&self.index.assignments, tick).cloned().unwrap_or_default();
        let nodes = BTreeSet::from_iter(assignment.by_lot.iter().flat_map(LotAssignment::nodes));
        Ok(Reply::json(&Board {
            source: Source::Recording { first: self.first(), last: self.last() },
            venue: FloorPlan::of(in_force(&self.index.venues, tick).context("the history has no venue")?),
            assignment: board::names(&assignment),
            parts: nodes.into_iter().map(|node| Part::new(Address::Sim(node), Health::Unknown)).collect(),
            past: self.index.chronicle.past(tick),
        }))
    }

    fn overview(&self, tick: Tick) -> anyhow::Result<Reply> {
        let still = self.projector.lock().expect("no holder panics").show(tick)?;
        let differs = self.index.digests.get(&tick).is_some_and(|&logged| logged != still.digest);
        Ok(bytes(Overview::of_still(tick, &still).encode(differs)))
    }

    fn first(&self) -> Tick {
        self.index.opening.next()
    }

    /// The last that the projector can show.
    fn last(&self) -> Tick {
        self.index.last - 1
    }
}

impl Route for Recording {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let asked = request.query.strip_prefix("tick=").and_then(|tick| tick.parse().ok());
        let tick = Tick(asked.unwrap_or(0)).min(self.last()).max(self.first());
        let reply = match request.path.as_str() {
            BOARD => self.board(tick),
            OVERVIEW => self.overview(tick),
            _ => return None,
        };
        Some(reply.unwrap_or_else(failure))
    }
}

impl Index {
    fn note(&mut self, tick_events: &TickEvents) {
        let (tick, mut news) = (tick_events.tick, Vec::new());
        self.last = tick;
        news.extend(tick_events.calls.iter().filter(|call| !call.by.is_empty()).map(ToString::to_string));
        self.digests.extend(tick_events.announced.iter().copied());
        news.extend(
            tick_events
                .cues
                .iter()
                .map(|cue| format!("Cue for tick {}: {} {}", cue.says.tick, cue.says.topic, cue.says.data)),
        );
        tick_events.schedule.into_iter().for_each(|schedule| self.chronicle.keep_time_by(schedule));
        if let Some(assignment) = &tick_events.assignment {
            news.extend(
                in_force(&self.assignments, tick)
                    .into_iter()
                    .flat_map(|old| board::reassignments(old, assignment)),
            );
            self.assignments.insert(tick, assignment.clone());
        }
        if let Some(venue) = &tick_events.venue {
            news.extend(in_force(&self.venues, tick).map(|_| board::REBUILT.to_owned()));
            self.venues.insert(tick, venue.clone());
        }
        if let bodies @ 1.. = tick_events.handoffs.iter().map(|handoff| handoff.bodies.len() as u32).sum() {
            self.chronicle.handed_off(tick, bodies);
        }
        let at = self.chronicle.start_of(tick).unwrap_or_default();
        news.into_iter().for_each(|news| self.chronicle.report(at, news));
    }
}

fn in_force<T>(changes: &BTreeMap<Tick, T>, tick: Tick) -> Option<&T> {
    changes.range(..=tick).next_back().map(|(_, value)| value)
}
