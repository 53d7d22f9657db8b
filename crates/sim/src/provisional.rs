//! Decides when an owner's or a deputy's provisional lane runs, and from what. The pass itself is [`super::Rollback`]'s.

use std::sync::Arc;
use std::time::Duration;

use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::packed::Packed;
use quayside_rules::Ruling;
use quayside_wire::{INPUT_WINDOW, Schedule, TICK, Time};
use quayside_world::{Body, BodyId, Ground, Tick, units};

use super::LaneContext;
use super::feed::Feed;
use super::held_frames::HeldFrames;
use super::price::Price;
use super::rollback::Pass;
use super::strain::Strain;
use super::strips::Strip;

/// How much of the halo is predicted along with the lot. Nothing is exchanged during a pass, so its outer
/// edge is wrong, and the error must not travel this far before the pass ends.
pub const RIM: i32 = units(0.75);
/// When the window of one tick closes, this many later ones have started.
pub const WINDOW_TICKS: u64 = (INPUT_WINDOW.as_micros() / TICK.as_micros()) as u64;
/// A frame waits this long into its tick for fresh inputs, which come with a seal or a preview.
const WAIT_FOR_SEAL: Duration = Duration::from_millis(30);
/// While finality is held up, prediction goes on this far past the last final tick, and then stands still.
const DEEPEST: u64 = 2 * WINDOW_TICKS;
/// An empty lot has passes for this many frames more, so that gates see it empty. After that they would only
/// take turns from the owner's other lots.
const EMPTY_FRAMES: u64 = 30;
/// A new owner has shown nobody of it, and gives it only so many.
const FIRST_EMPTY_FRAMES: u64 = 2;

/// When a node's frames are due.
#[derive(Clone, Copy)]
pub struct Pace {
    schedule: Schedule,
    /// Ticks from one frame to the next.
    pub stride: u64,
    wait: Duration,
}

impl Pace {
    /// In overload no preview ends the wait for a slow seal. It must then leave time for every lot's pass within the tick, or the
    /// frames that are missed would keep the venue overloaded.
    pub fn of(cluster_state: &ClusterState, strain: &Strain) -> Pace {
        let ClusterState { schedule, overloaded, .. } = *cluster_state;
        let sooner = if overloaded { strain.frame_time() } else { Duration::ZERO };
        let stride = 1 + u64::from(overloaded && strain.is_strained());
        Pace { schedule, stride, wait: WAIT_FOR_SEAL.saturating_sub(sooner).max(WAIT_FOR_SEAL / 3) }
    }
}

pub struct ProvisionalLane {
    /// When this node began to predict the lot. By it the worker knows to discard what it kept from an earlier time.
    owned_since: Time,
    base: Option<RollbackBase>,
    /// The last tick that a pass ran up to.
    frame: Option<Tick>,
    /// Frames in a row in which the lot had nobody, and expected nobody.
    empty_frames: u64,
    pub price: Price,
    pub held: HeldFrames,
}

/// The last final state of a lot, and its rim as the lot's own lane stepped it. The neighbours' results for
/// the rim would be exact, but a frame would then wait for the slowest of them.
#[derive(Clone)]
pub struct RollbackBase {
    pub tick: Tick,
    /// Both are by id.
    pub own: Packed<Body>,
    pub rim: Packed<Body>,
    pub ground: Arc<Ground>,
    /// Of that tick, if the show has rules of its own. A pass guesses that the board stays so.
    pub ruling: Option<Ruling>,
}

impl ProvisionalLane {
    pub fn new(now: Time) -> ProvisionalLane {
        ProvisionalLane {
            owned_since: now,
            base: None,
            frame: None,
            empty_frames: EMPTY_FRAMES - FIRST_EMPTY_FRAMES,
            price: Price::default(),
            held: HeldFrames::default(),
        }
    }

    /// Passes are deeper while finality is held up, which smaller lots would not cure.
    pub fn note_time(&mut self, used: Duration, bodies: usize, ticks: u64) {
        let usual = WINDOW_TICKS + 1;
        self.price.note(used * usual as u32 / ticks.max(usual) as u32, bodies);
    }

    pub fn rebase(&mut self, base: RollbackBase) {
        self.base = Some(base);
    }

    pub fn rim(&self) -> impl Iterator<Item = BodyId> {
        self.base.iter().flat_map(|base| base.rim.iter()).map(|body| body.id)
    }

    pub fn has_passes(&self) -> bool {
        self.base.is_some() && self.empty_frames <= EMPTY_FRAMES
    }

    /// The next frame, and how many ticks it is past the base. Frames are `stride` ticks apart.
    fn next_frame(&self, now: Time, (schedule, stride): (Schedule, u64)) -> Option<(Tick, u64)> {
        let base = self.base.as_ref()?;
        let frame = schedule
            .tick_at(now)
            .max(base.tick.next())
            .max(self.frame.map_or(base.tick, |last| last + stride));
        Some((frame, frame.since(base.tick))).filter(|&(_, depth)| depth <= DEEPEST)
    }

    /// When the next pass should start, if nothing new comes first.
    pub fn due(&self, now: Time, Pace { schedule, stride, wait }: Pace, feed: &Feed) -> Time {
        let Some((frame, depth)) = self.next_frame(now, (schedule, stride)) else { return Time::NEVER };
        let is_fresh = depth <= WINDOW_TICKS || feed.has_preview_of(frame);
        schedule.start_of(frame) + if is_fresh { Duration::ZERO } else { wait }
    }

    /// The frame that would wait for a seal, and when to ask for its preview. An overloaded log is asked for none.
    pub fn preview_due(&self, now: Time, cluster_state: &ClusterState, feed: &Feed) -> Option<(Tick, Time)> {
        let (frame, depth) = self.next_frame(now, (cluster_state.schedule, 1))?;
        (depth > WINDOW_TICKS && self.has_passes() && !cluster_state.overloaded)
            .then(|| (frame, feed.preview_due(frame, cluster_state.schedule.start_of(frame))))
    }

    /// The one pass of this frame, if it is due, and how many that were due have gone by without one.
    pub fn pass(
        &mut self,
        lot: LotId,
        feed: &Feed,
        pace @ Pace { schedule, stride, .. }: Pace,
        context: &LaneContext,
    ) -> Option<(Pass, u64)> {
        let base = self.base.as_ref().filter(|_| self.due(context.now, pace, feed) <= context.now)?.clone();
        let frame = schedule.tick_at(context.now);
        let missed = self.frame.replace(frame).map_or(0, |last| frame.since(last + stride));
        let tick_events =
            base.tick.next().through(frame).filter_map(|tick| context.control.tick_events(tick));
        let is_empty = tick_events.clone().all(|tick_events| tick_events.member_hash(lot).is_empty());
        self.empty_frames = if is_empty { self.empty_frames + 1 } else { 0 };
        if self.empty_frames > EMPTY_FRAMES {
            return None;
        }
        let (tick_events, inputs) = (tick_events.cloned().collect(), feed.seen().clone());
        Some((
            Pass {
                lot,
                strip: Strip::WHOLE,
                owned_since: self.owned_since,
                base,
                frame,
                tick_events,
                inputs,
            },
            missed,
        ))
    }
}
