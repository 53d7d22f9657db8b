//! Detects overload (P9). New joins are refused when for a while newcomers have waited for [places](super::room) that are not
//! coming. So they are when the crowd that is inside has become too much: provisional lanes have had no time to spare, a shard has
//! been backlogged, most gates have thinned their frames, or final lanes have had no time to spare or been behind with ticks that they were given.
//!
//! Lateness alone is no overload. To turn people away cures neither a slow disk nor one slow machine
//! (`journal/doors-close-for-load.md`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::AddAssign;
use std::time::Duration;

use quayside_cluster::protocol::address::{DirectorId, MachineId, NodeId};
use quayside_cluster::protocol::assignment::Assignment;
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::NodeHeartbeat;
use quayside_cluster::timeouts::NODE_HEARTBEAT_EVERY;
use quayside_wire::{FINAL_WITHIN, TICK, Time};
use quayside_world::Tick;

const PERIOD: Duration = Duration::from_millis(500);
/// A tick that is final this late had little slack left. It is *tight* if lanes had had its seals for over a tick's time.
const TIGHT: Duration = FINAL_WITHIN.saturating_sub(Duration::from_millis(30));
/// A period is strained if one in this many frames was, or one in this many ticks is tight.
const ONE_IN: u32 = 4;
/// Overload is declared after this many strained periods in a row. A crash strains one or two, and is no reason to
/// turn anyone away.
const TO_CLOSE: u32 = 3;
const TO_OPEN: u32 = 3;
/// It is declared at once if so many frames of a strained period are missed by strained nodes that no idle one can help. Each of those has had ten
/// slow passes, so it is no passing stall, and players are going without frames that they are promised.
const FAILED_FRAMES: u32 = 2;
/// A slow node keeps its lots until so many of a period's fifteen frames are strained.
const FRAMES_TO_TELL: u32 = 8;
/// So far into a period every node has told of its frames.
const ALL_HEARD_AFTER: Duration = NODE_HEARTBEAT_EVERY.saturating_mul(2);

/// What idle nodes can do for an owner that is short of time.
#[derive(Clone, Copy, PartialEq)]
pub enum Remedy {
    /// Its passes wait for a processor, and another machine could take its lots.
    Move,
    /// They could take a part of its lots. That takes under a second, so it is done before a strain has lasted.
    Cut,
}

#[derive(Default)]
pub struct Overload {
    period_ends: Time,
    frames: BTreeMap<(MachineId, NodeId), Share>,
    frames_failed: u32,
    /// The frames of nodes whose machines are to blame, which count against nobody else.
    excused: BTreeMap<NodeId, Share>,
    /// For how many periods in a row each lot's owner, whichever that was, has been strained.
    strained_for: BTreeMap<LotId, u32>,
    /// Ticks that are not yet final, each with when some lane was first heard to have every seal up to it.
    given: VecDeque<(Tick, Time)>,
    /// Those that are strained while others are not. Either the lot is heavy or the node is slow, and with each is whether
    /// it is known to be the node.
    suspects: Vec<(NodeId, bool)>,
    ticks: Share,
    /// The ticks that were not tight: its own since it last told of them, and each other director's in this period.
    timely: u32,
    timely_at: BTreeMap<DirectorId, u32>,
    /// A shard, the gates or the doors have told of one in this period, or the final lanes have.
    heard_strain: bool,
    heard_full_lanes: bool,
    overloaded: bool,
    /// How many periods in a row have disagreed with `overloaded`.
    against: u32,
}

#[derive(Clone, Copy, Default)]
struct Share {
    bad: u32,
    all: u32,
}

impl AddAssign for Share {
    fn add_assign(&mut self, other: Share) {
        *self = Share { bad: self.bad + other.bad, all: self.all + other.all };
    }
}

impl Share {
    fn is_high(&self) -> bool {
        self.bad * ONE_IN > self.all
    }
}

impl Overload {
    pub fn hear(&mut self, node: NodeId, heartbeat: &NodeHeartbeat, remedy: Option<Remedy>) {
        let share = Share { bad: heartbeat.frames_strained, all: heartbeat.frames };
        if remedy == Some(Remedy::Move) {
            *self.excused.entry(node).or_default() += share;
        } else if heartbeat.frames > 0 {
            *self.frames.entry((heartbeat.machine, node)).or_default() += share;
            self.frames_failed += if remedy.is_none() { heartbeat.frames_failed } else { 0 };
        }
    }

    pub fn hear_strain(&mut self) {
        self.heard_strain = true;
    }

    pub fn hear_full_lanes(&mut self) {
        self.heard_full_lanes = true;
    }

    pub fn declare(&mut self) {
        (self.overloaded, self.against) = (true, 0);
    }

    /// Some lane has had every shard's seal of this tick.
    pub fn hear_given(&mut self, now: Time, tick: Tick) {
        if self.given.back().is_none_or(|&(last, _)| tick > last) {
            self.given.push_back((tick, now));
        }
    }

    /// The time that the log took does not count against the lanes. A shard that has too much to do says so itself.
    pub fn announced(&mut self, now: Time, tick: Tick, lag: Duration) {
        self.given.drain(..self.given.partition_point(|&(given, _)| given < tick));
        let is_tight = lag > TIGHT && self.given.front().is_some_and(|&(_, given)| now.since(given) > TICK);
        self.ticks.bad += u32::from(is_tight);
        self.ticks.all += 1;
        self.timely += u32::from(!is_tight);
    }

    pub fn take_timely(&mut self) -> u32 {
        std::mem::take(&mut self.timely)
    }

    pub fn hear_timely(&mut self, director: DirectorId, ticks: u32) {
        let timely = self.timely_at.entry(director).or_default();
        *timely = timely.saturating_add(ticks);
    }

    pub fn take_suspects(&mut self) -> Vec<(NodeId, bool)> {
        std::mem::take(&mut self.suspects)
    }

    /// This period's frames, without those of the machine that has done worst, unless it is the only one to make any.
    fn frames_of_most_machines(&self) -> Share {
        let mut by_machine = BTreeMap::<MachineId, Share>::new();
        self.frames
            .iter()
            .for_each(|(&(machine, _), &share)| *by_machine.entry(machine).or_default() += share);
        let mut shares = Vec::from_iter(by_machine.into_values());
        shares.sort_by_key(|share| share.bad);
        shares.truncate(shares.len().max(2) - 1);
        let mut total = Share::default();
        shares.into_iter().for_each(|share| total += share);
        total
    }

    /// A lot that has been strained for long is tried on another node. Returns whether one is strained even so. One is enough,
    /// as no other can do its work.
    fn follow_strained_lots(&mut self, assignment: &Assignment) -> bool {
        let by_node = std::mem::take(&mut self.frames);
        let strained =
            BTreeSet::from_iter(by_node.iter().filter(|it| it.1.is_high()).map(|(&(_, node), _)| node));
        let lots = || assignment.lots().filter(|(_, assigned)| strained.contains(&assigned.owner));
        self.strained_for =
            lots().map(|(lot, _)| (lot, self.strained_for.get(&lot).unwrap_or(&0) + 1)).collect();
        let lasting =
            lots().filter(|(lot, _)| self.strained_for[lot] >= TO_CLOSE && strained.len() < by_node.len());
        self.suspects = lasting.map(|(_, assigned)| (assigned.owner, false)).collect();
        let slow =
            std::mem::take(&mut self.excused).into_iter().filter(|(_, share)| share.bad >= FRAMES_TO_TELL);
        self.suspects.extend(slow.map(|(node, _)| (node, true)));
        self.strained_for.values().any(|&periods| periods > TO_CLOSE)
    }

    pub fn judge(&mut self, now: Time, assignment: &Assignment) -> bool {
        let frames = self.frames_of_most_machines();
        let is_heard = now + PERIOD >= self.period_ends + ALL_HEARD_AFTER;
        if is_heard && frames.is_high() && self.frames_failed >= FAILED_FRAMES {
            self.declare();
        }
        if now >= self.period_ends {
            let mut ticks = std::mem::take(&mut self.ticks);
            // A tick is final once any director has announced it. This one may only be slow to hear.
            let timely = std::mem::take(&mut self.timely_at).into_values().max().unwrap_or(0);
            ticks.bad = ticks.bad.min(ticks.all.saturating_sub(timely));
            // Lanes that gain on the schedule have time to spare, and the backlog of a fault is no reason to turn anyone away.
            let is_gaining =
                !self.overloaded && TICK * ticks.all > now.since(self.period_ends - PERIOD) + 2 * TICK;
            let are_lanes_short = std::mem::take(&mut self.heard_full_lanes) || ticks.is_high();
            let has_lasted = self.follow_strained_lots(assignment);
            let strained = std::mem::take(&mut self.heard_strain)
                || frames.is_high()
                || are_lanes_short && !is_gaining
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

#[cfg(test)]
mod tests {
    use super::*;

    fn closes_for_late_ticks_that_lanes_have_had_for(ticks: u64) -> bool {
        let mut overload = Overload::default();
        (1..90).any(|nth| {
            let (now, tick) = (Time(1 << 40) + TICK * nth, Tick(nth.into()));
            overload.hear_given(now, tick + ticks);
            overload.announced(now, tick, FINAL_WITHIN);
            overload.judge(now, &Assignment::default())
        })
    }

    #[test]
    fn late_ticks_close_the_doors_only_if_they_have_waited_for_the_lanes() {
        assert_eq!([0, 2].map(closes_for_late_ticks_that_lanes_have_had_for), [false, true]);
    }
}
