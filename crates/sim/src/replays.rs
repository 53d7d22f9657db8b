//! Steps a lot again from the kept checkpoint, for a director or a neighbour that needs ticks which the live lane
//! has forgotten. That can only be because no checkpoint was kept for a long time.
//!
//! A replay is a second lane beside the live one, which is never given up for it: the checkpoint may be out of
//! reach, and the asker may be somebody whom the show is not waiting for.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_wire::Time;
use quayside_world::Tick;

use super::lane::FinalLane;
use super::{LaneContext, TICKS_A_TURN};

/// A replay begins only once no tick has become final for this long.
const STUCK: Duration = Duration::from_secs(3);
/// It ends when ticks become final again, and nobody has asked for it for this long.
const UNWANTED: Duration = Duration::from_secs(1);
/// It goes no further than this beyond what was asked for, or it would forget ticks before they are wanted.
const AHEAD_TICKS: u64 = 150;

#[derive(Default)]
pub struct Replays {
    replays: BTreeMap<LotId, Replay>,
    /// The last final tick, and since when.
    progress: (Tick, Time),
}

struct Replay {
    /// None until its first turn.
    lane: Option<FinalLane>,
    through: Tick,
    asked: Time,
}

impl Replays {
    /// The lane that has the state of `tick` or will come to it: the live one, or a replay.
    pub fn lane_for<'a>(
        &'a mut self,
        now: Time,
        live: &'a mut FinalLane,
        kept: Tick,
        tick: Tick,
    ) -> Option<&'a mut FinalLane> {
        let Some(remembered) = live.history.first().filter(|&first| (kept..first).contains(&tick)) else {
            return Some(live);
        };
        let has_forgotten = |lane: &FinalLane| lane.history.first().is_some_and(|first| tick < first);
        let known = self.replays.get(&live.lot);
        if self.is_stuck(now) && known.is_none_or(|replay| replay.lane.as_ref().is_some_and(has_forgotten)) {
            self.replays.insert(live.lot, Replay { lane: None, through: tick, asked: now });
        }
        let replay = self.replays.get_mut(&live.lot)?;
        (replay.through, replay.asked) = (replay.through.max(tick + AHEAD_TICKS).min(remembered), now);
        replay.lane.as_mut()
    }

    pub fn lane(&mut self, lot: LotId) -> Option<&mut FinalLane> {
        self.replays.get_mut(&lot)?.lane.as_mut()
    }

    /// Those that have ticks to step.
    pub fn lanes(&self) -> impl Iterator<Item = &FinalLane> {
        self.replays
            .values()
            .filter_map(|replay| replay.lane.as_ref().filter(|lane| lane.done < replay.through))
    }

    /// Runs each as far as it can go in one turn, and says whether any could go further.
    pub fn run(&mut self, context: &mut LaneContext) -> bool {
        if context.footprint_maps.last_final() > self.progress.0 {
            self.progress = (context.footprint_maps.last_final(), context.now);
        }
        let (is_stuck, cluster_state) = (self.is_stuck(context.now), context.cluster_state);
        self.replays.retain(|&lot, replay| {
            let is_assigned =
                cluster_state.assignment.of(lot).is_some_and(|assigned| assigned.has(context.me));
            let is_overtaken = replay.lane.as_ref().is_some_and(|lane| lane.done < cluster_state.kept.tick);
            is_assigned && !is_overtaken && (is_stuck || context.now.since(replay.asked) < UNWANTED)
        });
        let mut unfinished = false;
        for (&lot, replay) in &mut self.replays {
            let lane = replay.lane.get_or_insert_with(|| FinalLane::start(lot, context));
            unfinished |= (0..TICKS_A_TURN).all(|_| lane.done < replay.through && lane.advance(context));
            lane.halos.serve(lane.done, &lane.history, context);
        }
        unfinished
    }

    fn is_stuck(&self, now: Time) -> bool {
        now.since(self.progress.1) > STUCK
    }
}
