//! Decodes the owners' scenes, and indexes each tick of each lane.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::NodeId;
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::delta::{Codec, Decoder};
use quayside_cluster::protocol::finality::Announcement;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{Lane, ResendScene, Scene};
use quayside_wire::{NEAREST, STEPS_PER_METRE, Time};
use quayside_world::{StateSum, Tick};

use super::coder::Uncoded;
use super::finals::Finals;
use super::index::Layout;
use super::provisional::{Origin, ProvisionalScenes};
use super::{Neighbours, Snapshot, SpatialIndex};
use crate::Out;

/// A scene that stands alone is several times as large as the rest, so one has time to come before the next is asked for.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
/// An owner that has been silent for so long is called, and as often again.
const CALL_AFTER: Duration = Duration::from_secs(1);
/// Scenes that wait to be decoded. More would hold up the view that the last of them completes.
const MOST_GATHERED: usize = 8;
/// So many bodies are sampled, so often, to learn how dense the crowd is.
const DENSITY_SAMPLES: usize = 16;
const SAMPLE_EVERY_TICKS: u64 = 15;

/// From the backend to the indexer, in order. Only scenes may be lost.
#[derive(Debug)]
pub enum Feed {
    Scene(NodeId, Scene),
    Announcement(Arc<Announcement>),
    ClusterState(Arc<ClusterState>),
    /// An overloaded gate is shown provisional state in every second tick.
    Overloaded(bool),
}

/// From the indexer. Each is to be passed on at once, as a frame may be waiting for it.
#[derive(Debug)]
pub enum Indexed {
    ToFrontends(Snapshot),
    ToCoder(Uncoded),
    ToBackend(IndexReport),
}

#[derive(Debug)]
pub struct IndexReport {
    pub progress: Progress,
    /// The first final tick that has just been passed over. The backend must know before a frontend says that it has
    /// sent a later one.
    pub passed_over: Option<Tick>,
    pub said: Out,
}

impl IndexReport {
    /// The others can wait until the backend next wakes.
    pub fn is_urgent(&self) -> bool {
        self.progress.has_gap || !self.said.messages.is_empty()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Progress {
    /// The first final tick that is worth being told of.
    pub awaited: Option<Tick>,
    /// An announcement seems to have been lost.
    pub has_gap: bool,
    /// The last final tick that has been indexed.
    pub assembled: Tick,
}

#[derive(Debug, Default)]
pub struct Indexer {
    cluster_state: Option<Arc<ClusterState>>,
    is_overloaded: bool,
    codec: Codec,
    streams: BTreeMap<(LotId, Lane), Stream>,
    provisional: ProvisionalScenes,
    finals: Finals,
    assembled: Tick,
    /// How deep the rows of an index are, and in which tick that was measured.
    row_steps: Option<(u32, Tick)>,
    reported: Progress,
    said: Out,
}

#[derive(Debug, Default)]
struct Stream {
    decoder: Decoder<(Origin, StateSum)>,
    may_ask: Time,
    call_at: Time,
}

impl Indexer {
    pub fn hear(&mut self, now: Time, feed: Feed) {
        match feed {
            Feed::Scene(node, scene) => self.hear_scene(now, node, scene),
            Feed::Announcement(announcement) => self.finals.hear_announcement(now, &announcement),
            Feed::ClusterState(cluster_state) => {
                self.streams.retain(|&(lot, _), _| cluster_state.assignment.of(lot).is_some());
                self.cluster_state = Some(cluster_state);
            }
            Feed::Overloaded(is_overloaded) => self.is_overloaded = is_overloaded,
        }
    }

    /// In the provisional lane only the owner and the deputy in the latest assignment are heard (P6). They may know a later
    /// assignment than we do. A deputy that knows only an earlier one may be an owner that has slept through its deposing.
    fn hear_scene(&mut self, now: Time, node: NodeId, scene: Scene) {
        let Some(assignment) = self.cluster_state.as_ref().map(|it| &it.assignment) else { return };
        let Scene { lot, tick, lane, sum, delta, .. } = scene;
        if lane == Lane::Final {
            self.finals.hear_from(node);
        }
        let owns = |it: Origin| {
            it.assignment > assignment.id
                || assignment.of(lot).is_some_and(|assigned| {
                    assigned.owner == it.node
                        || it.assignment == assignment.id && assigned.is_shown_by(it.node)
                })
        };
        let (origin, stream) = (
            Origin { node, assignment: scene.assignment, tick },
            self.streams.entry((lot, lane)).or_default(),
        );
        stream.call_at = now + CALL_AFTER;
        let decoded = stream.decoder.hear(&mut self.codec, (origin, sum), delta);
        // A slow owner's scenes come long after an understudy's, and it must not be asked for more on that account.
        let is_wanted = match lane {
            Lane::Provisional => !self.provisional.has_from_another(now, lot, origin),
            Lane::Final => self.finals.lacks(tick, lot),
        };
        if decoded.is_empty() && is_wanted && now >= stream.may_ask {
            stream.may_ask = now + ASK_AGAIN_AFTER;
            self.said.send(Address::Sim(node), ResendScene { lot, tick, lane, has_base: false });
        }
        for ((origin, sum), bodies) in decoded {
            match lane {
                Lane::Final => self.finals.hear_scene(now, origin.tick, lot, sum, bodies.records),
                Lane::Provisional if owns(origin) => {
                    self.provisional.hear(now, lot, origin, bodies.records, assignment);
                }
                Lane::Provisional => {}
            }
        }
    }

    /// Final ticks come first, so that the round which a provisional view starts has them.
    pub fn wake(&mut self, now: Time, mut tell: impl FnMut(Indexed)) {
        let Some(cluster_state) = self.cluster_state.clone() else { return };
        let venue_size = cluster_state.venue.size;
        self.call_silent_owners(now, &cluster_state.assignment);
        self.finals.ask_for_overdue_scenes(now, &cluster_state.assignment, &mut self.said);
        let passed_over = self.finals.pass_over(now);
        self.report(passed_over).map(Indexed::ToBackend).into_iter().for_each(&mut tell);
        let row_steps = self.row_steps.map_or(STEPS_PER_METRE, |(steps, _)| steps);
        let rows = Layout { row_steps, with_heights: cluster_state.venue.has_ceilings() };
        let mut uncoded = Vec::new();
        while let Some(view) =
            self.finals.index_mended(self.assembled, row_steps).or_else(|| self.finals.index_next(row_steps))
        {
            tell(Indexed::ToFrontends(Snapshot::Final(view.clone())));
            self.assembled = view.tick;
            uncoded.push(view);
        }
        while let Some(view) = self.provisional.index(now, cluster_state.schedule, self.stride(), rows) {
            tell(Indexed::ToFrontends(Snapshot::Provisional(view)));
        }
        let is_due = |tick| self.row_steps.is_none_or(|(_, then)| tick >= then + SAMPLE_EVERY_TICKS);
        if let Some(view) = uncoded.last().filter(|view| is_due(view.tick)) {
            self.row_steps = Some((usual_reach(&view.everyone.index), view.tick));
        }
        uncoded.into_iter().for_each(|view| tell(Indexed::ToCoder(Uncoded { view, venue_size })));
        // One that later ticks have overtaken is late already, so a wake has time for only one.
        if let Some(view) = self.finals.index_mended(Tick::OPENING, row_steps) {
            tell(Indexed::ToFrontends(Snapshot::Final(view.clone())));
            tell(Indexed::ToCoder(Uncoded { view, venue_size }));
        }
        self.report(None).map(Indexed::ToBackend).into_iter().for_each(tell);
    }

    pub fn next_wake(&self) -> Time {
        let Some(cluster_state) = &self.cluster_state else { return Time::NEVER };
        let provisional = self.provisional.next_wake(cluster_state.schedule, self.stride());
        provisional.min(self.finals.next_wake())
    }

    /// No view can be made of fewer scenes than this before [`Indexer::next_wake`], unless something else is heard. A wake
    /// costs as much as decoding a lot does, so a shell lets that many gather.
    pub fn scenes_awaited(&self) -> usize {
        let Some(cluster_state) = &self.cluster_state else { return 1 };
        let provisional = self.provisional.scenes_awaited(cluster_state.schedule, self.stride());
        self.finals.scenes_awaited().into_iter().fold(provisional, usize::min).clamp(1, MOST_GATHERED)
    }

    fn stride(&self) -> u64 {
        1 + u64::from(self.is_overloaded)
    }

    /// If there is any news.
    fn report(&mut self, passed_over: Option<Tick>) -> Option<IndexReport> {
        let progress = Progress {
            awaited: self.finals.awaited(),
            has_gap: self.finals.has_gap(),
            assembled: self.assembled,
        };
        let has_moved = std::mem::replace(&mut self.reported, progress) != progress;
        (has_moved || passed_over.is_some() || !self.said.messages.is_empty()).then(|| IndexReport {
            progress,
            passed_over,
            said: std::mem::take(&mut self.said),
        })
    }

    /// An owner dials the gates that the directors name. One whose file lacks this gate cannot, but answers on any connection.
    fn call_silent_owners(&mut self, now: Time, assignment: &Assignment) {
        let (tick, lane) = (self.finals.latest(), Lane::Provisional);
        for (lot, assigned) in self.finals.peopled().filter_map(|lot| Some((lot, assignment.of(lot)?))) {
            let stream = self.streams.entry((lot, lane)).or_default();
            if now >= stream.call_at {
                stream.call_at = now + CALL_AFTER;
                self.said
                    .send(Address::Sim(assigned.owner), ResendScene { lot, tick, lane, has_base: false });
            }
        }
    }
}

/// The geometric mean of how far a body's nearest are, rounded down to a power of two. Searches are quickest
/// with rows about that deep.
fn usual_reach(index: &SpatialIndex) -> u32 {
    let (records, mut found) = (index.records(), Neighbours::default());
    let logs = records.iter().step_by(records.len().div_ceil(DENSITY_SAMPLES).max(1)).map(|record| {
        let mut reach = STEPS_PER_METRE as f32;
        index.measure((*record).into(), 1 + NEAREST, &mut reach, &mut found);
        (reach as u32 + 1).ilog2()
    });
    let (sum, count) = logs.fold((0, 0), |(sum, count), log| (sum + log, count + 1));
    u32::checked_div(sum, count).map_or(STEPS_PER_METRE, |mean| 1 << mean)
}
