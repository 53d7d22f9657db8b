//! The whole crowd, as a gate knows it. Owners' scenes go in, and [`Snapshot`]s come out: each a tick of one
//! lane, indexed by place, from which any player's frame can be cut wherever they stand.

mod announcements;
mod coarse;
mod finals;
mod index;
mod merged;
mod neighbours;
mod pieces;
mod pool;
mod provisional;
mod snapshots;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{CrowdEncoder, NEAREST, STEPS_PER_METRE, Time};
use quayside_world::{StateSum, Tick};

pub use self::announcements::Announcements;
pub use self::coarse::{CELLS_PER_FRAME, CoarseGrid};
use self::finals::Finals;
pub use self::finals::{FinalView, MOST_FINALS_BEHIND};
pub use self::index::{Edge, SpatialIndex};
pub use self::neighbours::Neighbours;
pub use self::pieces::PieceRing;
use self::provisional::{Origin, ProvisionalScenes};
pub use self::provisional::{ProvisionalView, SHOWN_BY};
pub use self::snapshots::{Snapshot, Snapshots};
use super::Out;
use crate::Address;
use crate::protocol::address::NodeId;
use crate::protocol::assignment::{Assignment, LotAssignment};
use crate::protocol::control::ClusterState;
use crate::protocol::delta::{Codec, Decoder};
use crate::protocol::finality::Announcement;
use crate::protocol::ids::{AssignmentId, LotId};
use crate::protocol::message::{Lane, ResendScene, Scene, SubscribeScenes};
use crate::timeouts::RENEW_SCENES_EVERY;

/// A scene that stands alone is several times as large as the rest, so one has time to come before the next is asked for.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(25);
const GRID_EVERY_TICKS: u64 = 15;
/// Final ticks.
const CODED_WITHIN: u64 = 3;
/// How many bodies are sampled to learn how dense the crowd is.
const DENSITY_SAMPLES: usize = 16;

#[derive(Debug)]
pub struct CrowdView {
    codec: Codec,
    streams: BTreeMap<(LotId, Lane), Stream>,
    provisional: ProvisionalScenes,
    finals: Finals,
    last_final: Arc<FinalView>,
    /// Final ticks that frontends have had, and that are still to be coded for the whole crowd.
    uncoded: VecDeque<Arc<FinalView>>,
    encoder: CrowdEncoder,
    next_grid: Tick,
    /// How deep the rows of an index are.
    row_steps: u32,
    subscribed: (AssignmentId, Time),
}

#[derive(Debug, Default)]
struct Stream {
    decoder: Decoder<(Origin, StateSum)>,
    may_ask: Time,
}

impl Default for CrowdView {
    fn default() -> CrowdView {
        let (codec, streams, provisional, finals, last_final, next_grid, subscribed) = Default::default();
        let (row_steps, (uncoded, encoder)) = (STEPS_PER_METRE, Default::default());
        CrowdView {
            codec,
            streams,
            provisional,
            finals,
            last_final,
            uncoded,
            encoder,
            next_grid,
            row_steps,
            subscribed,
        }
    }
}

impl CrowdView {
    /// Returns whether it is news.
    pub fn hear_announcement(&mut self, now: Time, announcement: &Announcement) -> bool {
        self.finals.hear_announcement(now, announcement)
    }

    /// In the provisional lane only the owner in the latest assignment is heard (P6). It may know a later
    /// assignment than we do.
    pub fn hear_scene(
        &mut self,
        now: Time,
        node: NodeId,
        scene: Scene,
        assignment: &Assignment,
        out: &mut Out,
    ) {
        let Scene { lot, tick, lane, sum, delta, .. } = scene;
        let owns = |it: Origin| {
            it.assignment > assignment.id
                || assignment.of(lot).is_some_and(|assigned| assigned.owner == it.node)
        };
        let (origin, stream) = (
            Origin { node, assignment: scene.assignment, tick },
            self.streams.entry((lot, lane)).or_default(),
        );
        let decoded = stream.decoder.hear(&mut self.codec, (origin, sum), delta);
        if decoded.is_empty() && now >= stream.may_ask {
            stream.may_ask = now + ASK_AGAIN_AFTER;
            out.send(Address::Sim(node), ResendScene { lot, tick, lane });
        }
        for ((origin, sum), bodies) in decoded {
            match lane {
                Lane::Final => self.finals.hear_scene(now, origin.tick, lot, sum, bodies.records),
                Lane::Provisional if owns(origin) => {
                    self.provisional.hear(now, lot, origin, bodies.records, assignment.id);
                }
                Lane::Provisional => {}
            }
        }
    }

    /// An `overloaded` gate is shown provisional state in every second tick. Returns the first final tick that it has
    /// passed over, if any.
    pub fn wake(
        &mut self,
        now: Time,
        cluster_state: &ClusterState,
        overloaded: bool,
        out: &mut Out,
        mut publish: impl FnMut(Snapshot),
    ) -> Option<Tick> {
        self.subscribe(now, &cluster_state.assignment, out);
        self.finals.ask_for_overdue_scenes(now, &cluster_state.assignment, out);
        let mut is_idle = true;
        let passed_over = self.finals.pass_over(now);
        while let Some(view) = self
            .finals
            .index_mended(self.last_final.tick, self.row_steps)
            .or_else(|| self.finals.index_next(self.row_steps))
        {
            publish(Snapshot::Final(view.clone()));
            is_idle = false;
            self.uncoded.push_back(view.clone());
            let before = std::mem::replace(&mut self.last_final, view.clone());
            if view.tick >= self.next_grid && before.tick.next() == view.tick {
                self.next_grid = view.tick + GRID_EVERY_TICKS;
                self.row_steps = usual_reach(&view.everyone.index);
                publish(Snapshot::Grid(Arc::new(CoarseGrid::of(cluster_state.venue.size, &before, &view))));
            }
        }
        let view =
            self.provisional.index(now, cluster_state.schedule, 1 + u64::from(overloaded), self.row_steps);
        is_idle &= view.is_none();
        view.map(Snapshot::Provisional).into_iter().for_each(&mut publish);
        // What this wake has published is waited for, and is passed on first. A gate that never rests still has to keep up.
        while let Some(view) = self.uncoded.pop_front_if(|view| {
            std::mem::take(&mut is_idle) || view.tick + CODED_WITHIN < self.last_final.tick
        }) {
            let pieces = self.encoder.encode(view.tick, view.everyone.index.records().iter());
            pieces.into_iter().for_each(|pieces| publish(Snapshot::Pieces(Arc::new(pieces))));
        }
        // One that later ticks have overtaken is late already, so a wake has time for only one.
        if let Some(view) = self.finals.index_mended(Tick::OPENING, self.row_steps) {
            self.encoder.mend(view.tick, view.everyone.index.records().iter());
            publish(Snapshot::Final(view));
        }
        passed_over
    }

    pub fn next_wake(&self, cluster_state: &ClusterState, overloaded: bool) -> Time {
        if !self.uncoded.is_empty() {
            return Time::default();
        }
        let provisional = self.provisional.next_wake(cluster_state.schedule, 1 + u64::from(overloaded));
        provisional.min(self.finals.next_wake()).min(self.subscribed.1 + RENEW_SCENES_EVERY)
    }

    /// The first final tick that is worth being told of.
    pub fn awaited(&self) -> Option<Tick> {
        self.finals.awaited()
    }

    /// The last final tick that has been indexed.
    pub fn assembled(&self) -> Tick {
        self.last_final.tick
    }

    /// Whether an announcement seems to have been lost.
    pub fn has_gap(&self) -> bool {
        self.finals.has_gap()
    }

    /// Understudies are told too, so that they know the gates when they become owners.
    fn subscribe(&mut self, now: Time, assignment: &Assignment, out: &mut Out) {
        if assignment.id != self.subscribed.0 || now >= self.subscribed.1 + RENEW_SCENES_EVERY {
            self.subscribed = (assignment.id, now);
            self.streams.retain(|&(lot, _), _| assignment.of(lot).is_some());
            let nodes: BTreeSet<_> = assignment.by_lot.iter().flat_map(LotAssignment::nodes).collect();
            nodes.into_iter().for_each(|node| out.send(Address::Sim(node), SubscribeScenes));
        }
    }
}

/// The geometric mean of how far a body's nearest are, rounded down to a power of two. Searches are quickest
/// with rows about that deep.
fn usual_reach(index: &SpatialIndex) -> u32 {
    let (records, mut found) = (index.records(), Neighbours::default());
    let logs = records.iter().step_by(records.len().div_ceil(DENSITY_SAMPLES).max(1)).map(|record| {
        let mut reach = STEPS_PER_METRE as f32;
        index.measure(record.at(), 1 + NEAREST, &mut reach, &mut found);
        (reach as u32 + 1).ilog2()
    });
    let (sum, count) = logs.fold((0, 0), |(sum, count), log| (sum + log, count + 1));
    u32::checked_div(sum, count).map_or(STEPS_PER_METRE, |mean| 1 << mean)
}
