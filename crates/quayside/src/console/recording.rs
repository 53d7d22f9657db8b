//! The console of a show that is over. The crowd is replayed from the archive. How long each tick took is in
//! no archive, so it is shown only for a show whose parts recorded their events.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Context;
use quayside_cluster::Address;
use quayside_cluster::control::{Cast, Orders, Role};
use quayside_rehearsal::manifest::RunFolder;
use quayside_rehearsal::replay::{self, Projector, ReplayError};
use quayside_server::{misuse, recorder};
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

/// What the orders say that no checkpoint does, each from the tick that says it.
#[derive(Default)]
struct Index {
    /// Of the latest generation, which is the one that is shown.
    opening: Tick,
    last: Tick,
    casts: BTreeMap<Tick, Cast>,
    venues: BTreeMap<Tick, Venue>,
    digests: BTreeMap<Tick, Digest>,
    chronicle: Chronicle,
}

impl Recording {
    pub fn open(place: &Path) -> anyhow::Result<Recording> {
        let mut recording = Recording::read(place).map_err(|error| misuse!("{error}"))?;
        for (part, record) in recorder::read_all(&RunFolder::new(place).events()).unwrap_or_default() {
            record.iter().for_each(|it| recording.index.chronicle.hear(part, it.venue_time, &it.event));
        }
        Ok(recording)
    }

    fn read(place: &Path) -> Result<Recording, ReplayError> {
        let (history, mut index) = (replay::open(place)?, Index::default());
        let orders_of = |&(last, _): &(Tick, u64)| -> Result<Vec<Arc<Orders>>, ReplayError> {
            Ok(history.segment(last)?.entries.into_iter().map(|entry| entry.orders).collect())
        };
        let (mut segments, stretch) = (history.segments()?, history.stretches()?.pop());
        if let Some((stretch, cut)) =
            stretch.iter().find_map(|it| Some((it, it.opening.as_ref()?.pruned.as_ref()?)))
        {
            let (tick, venue) =
                (stretch.start.0, history.state(stretch, stretch.start.0)?.checkpoint.venue.clone());
            let (schedule, cast) = (Some(cut.schedule), Some(cut.cast.clone()));
            index.note(&Orders { tick, schedule, cast, venue: Some(venue), ..Orders::default() });
        }
        index.opening = stretch.map_or(Tick::OPENING, |stretch| stretch.start.0);
        segments.retain(|&(last, _)| last > index.opening);
        for segments in segments.chunks(SEGMENTS_AT_ONCE) {
            let orders: Result<Vec<_>, _> = segments.par_iter().map(orders_of).collect();
            orders?.iter().flatten().for_each(|orders| index.note(orders));
        }
        Ok(Recording { projector: Projector::new(history)?.into(), index })
    }

    fn board(&self, tick: Tick) -> anyhow::Result<Reply> {
        let cast = in_force(&self.index.casts, tick).cloned().unwrap_or_default();
        let nodes = BTreeSet::from_iter(cast.roles.iter().flat_map(Role::nodes));
        Ok(Reply::json(&Board {
            source: Source::Recording { last: self.last() },
            venue: FloorPlan::of(in_force(&self.index.venues, tick).context("the history has no venue")?),
            cast: board::names(&cast),
            parts: nodes.into_iter().map(|node| Part::new(Address::Sim(node), Health::Unknown)).collect(),
            past: self.index.chronicle.past(tick),
        }))
    }

    fn overview(&self, tick: Tick) -> anyhow::Result<Reply> {
        let still = self.projector.lock().expect("no holder panics").show(tick)?;
        let differs = self.index.digests.get(&tick).is_some_and(|&logged| logged != still.digest);
        Ok(bytes(Overview::of_still(tick, &still).encode(differs)))
    }

    /// The last that the projector can show.
    fn last(&self) -> Tick {
        self.index.last - 1
    }
}

impl Route for Recording {
    fn answer(&self, request: &Request) -> Option<Reply> {
        let asked = request.query.strip_prefix("tick=").and_then(|tick| tick.parse().ok());
        let tick = Tick(asked.unwrap_or(0)).min(self.last()).max(self.index.opening.next());
        let reply = match request.path.as_str() {
            BOARD => self.board(tick),
            OVERVIEW => self.overview(tick),
            _ => return None,
        };
        Some(reply.unwrap_or_else(failure))
    }
}

impl Index {
    fn note(&mut self, orders: &Orders) {
        let (tick, mut news) = (orders.tick, Vec::new());
        self.last = tick;
        news.extend(orders.calls.iter().map(ToString::to_string));
        self.digests.extend(orders.announced.iter().copied());
        news.extend(
            orders
                .cues
                .iter()
                .map(|cue| format!("Cue for tick {}: {} {}", cue.says.tick, cue.says.topic, cue.says.data)),
        );
        orders.schedule.into_iter().for_each(|schedule| self.chronicle.keep_time_by(schedule));
        if let Some(cast) = &orders.cast {
            news.extend(in_force(&self.casts, tick).into_iter().flat_map(|old| board::recastings(old, cast)));
            self.casts.insert(tick, cast.clone());
        }
        if let Some(venue) = &orders.venue {
            news.extend(in_force(&self.venues, tick).map(|_| board::REBUILT.to_owned()));
            self.venues.insert(tick, venue.clone());
        }
        if let bodies @ 1.. = orders.handoffs.iter().map(|handoff| handoff.bodies.len() as u32).sum() {
            self.chronicle.handed_off(tick, bodies);
        }
        let at = self.chronicle.start_of(tick).unwrap_or_default();
        news.into_iter().for_each(|news| self.chronicle.report(at, news));
    }
}

fn in_force<T>(changes: &BTreeMap<Tick, T>, tick: Tick) -> Option<&T> {
    changes.range(..=tick).next_back().map(|(_, value)| value)
}
