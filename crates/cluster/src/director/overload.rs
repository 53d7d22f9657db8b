//! Detects overload (P9). When for a while provisional lanes have had no time to spare, a shard has been backlogged, or
//! finality has been near its deadline, new joins are refused.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{FINAL_WITHIN, Time};

use crate::protocol::address::{DirectorId, NodeId};
use crate::protocol::message::NodeHeartbeat;
use crate::timeouts::NODE_HEARTBEAT_EVERY;

const PERIOD: Duration = Duration::from_millis(500);
/// A tick that is final this late had little slack left.
const TIGHT: Duration = FINAL_WITHIN.saturating_sub(Duration::from_millis(30));
/// A period is strained if one in this many frames was, or one in this many ticks is tight.
const ONE_IN: u32 = 4;
/// Overload is declared after this many strained periods in a row. A crash strains one or two, and is no reason to
/// turn anyone away.
const TO_CLOSE: u32 = 3;
const TO_OPEN: u32 = 3;
/// It is declared at once if so many frames of a strained period are missed by strained nodes. Each of those has had ten
/// slow passes, so it is no passing stall, and players are going without frames that they are promised.
const FAILED_FRAMES: u32 = 2;
/// So far into a period every node has told of its frames.
const ALL_HEARD_AFTER: Duration = NODE_HEARTBEAT_EVERY.saturating_mul(2);

#[derive(Default)]
pub struct Overload {
    period_ends: Time,
    frames: BTreeMap<NodeId, Share>,
    frames_failed: u32,
    /// For how many periods in a row each node has been strained. One is enough, as no other can do its lot's work.
    strained_for: BTreeMap<NodeId, u32>,
    /// Those that are strained while others are not. Either the lot is heavy or the node is slow.
    suspects: Vec<NodeId>,
    ticks: Share,
    /// The ticks that were not tight: its own since it last told of them, and each other director's in this period.
    timely: u32,
    timely_at: BTreeMap<DirectorId, u32>,
    backlogged: bool,
    overloaded: bool,
    /// How many periods in a row have disagreed with `overloaded`.
    against: u32,
}

#[derive(Default)]
struct Share {
    bad: u32,
    all: u32,
}

impl Share {
    fn is_high(&self) -> bool {
        self.bad * ONE_IN > self.all
    }
}

impl Overload {
    pub fn hear(&mut self, node: NodeId, heartbeat: &NodeHeartbeat) {
        if heartbeat.frames > 0 {
            let frames = self.frames.entry(node).or_default();
            frames.bad += heartbeat.frames_strained;
            frames.all += heartbeat.frames;
            self.frames_failed += heartbeat.frames_failed;
        }
    }

    pub fn hear_backlogged(&mut self) {
        self.backlogged = true;
    }

    pub fn announced(&mut self, lag: Duration) {
        self.ticks.bad += u32::from(lag > TIGHT);
        self.ticks.all += 1;
        self.timely += u32::from(lag <= TIGHT);
    }

    pub fn take_timely(&mut self) -> u32 {
        std::mem::take(&mut self.timely)
    }

    pub fn hear_timely(&mut self, director: DirectorId, ticks: u32) {
        let timely = self.timely_at.entry(director).or_default();
        *timely = timely.saturating_add(ticks);
    }

    pub fn take_suspects(&mut self) -> Vec<NodeId> {
        std::mem::take(&mut self.suspects)
    }

    pub fn judge(&mut self, now: Time) -> bool {
        let total = |count: fn(&Share) -> u32| self.frames.values().map(count).sum();
        let frames = Share { bad: total(|share| share.bad), all: total(|share| share.all) };
        let is_heard = now + PERIOD >= self.period_ends + ALL_HEARD_AFTER;
        if is_heard && frames.is_high() && self.frames_failed >= FAILED_FRAMES {
            (self.overloaded, self.against) = (true, 0);
        }
        if now >= self.period_ends {
            let (by_node, mut ticks) = (std::mem::take(&mut self.frames), std::mem::take(&mut self.ticks));
            // A tick is final once any director has announced it. This one may only be slow to hear.
            let timely = std::mem::take(&mut self.timely_at).into_values().max().unwrap_or(0);
            ticks.bad = ticks.bad.min(ticks.all.saturating_sub(timely));
            let strained_nodes = by_node.iter().filter(|(_, share)| share.is_high()).map(|(&node, _)| node);
            self.strained_for =
                strained_nodes.map(|node| (node, self.strained_for.get(&node).unwrap_or(&0) + 1)).collect();
            let lasting = self.strained_for.iter().filter(|&(_, &periods)| periods >= TO_CLOSE);
            let lasting = Vec::from_iter(lasting.map(|(&node, _)| node));
            let has_lasted = !lasting.is_empty();
            self.suspects = if self.strained_for.len() < by_node.len() { lasting } else { Vec::new() };

            let strained = std::mem::take(&mut self.backlogged)
                || frames.is_high()
                || ticks.is_high()
                || ticks.all == 0
                || has_lasted
                || self.overloaded && !self.strained_for.is_empty();
            self.against = if strained == self.overloaded { 0 } else { self.against + 1 };
            if has_lasted || self.against >= if self.overloaded { TO_OPEN } else { TO_CLOSE } {
                (self.overloaded, self.against) = (strained, 0);
            }
            (self.period_ends, self.frames_failed) = (now + PERIOD, 0);
        }
        self.overloaded
    }
}
