//! When a partner sends a final tick in the place of the player's own gate.
//!
//! Both take the same two [`Step`]s with each tick, at about the same moments, and a gate tells its partners as it takes each. So a
//! partner *covers* a tick when it has taken a step itself, and word that the gate has is overdue. See `journal/a-twin-for-a-gate.md`.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use quayside_cluster::protocol::message::GateHeartbeat;
use quayside_cluster::timeouts::COVERED_BY;
use quayside_wire::{FINAL_WITHIN, Schedule, TICK, Time};
use quayside_world::Tick;

use crate::lag::bar;
use crate::spare::Spare;

/// By step. A gate that is so far behind has stalled.
const MOST_PATIENCE: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(50)];
/// And one that is so many times as far behind seems to have stopped.
const STOPPED_AFTER: u32 = 3;
/// By [`Budget`]: the partner's buckets take this long to fill again after a tick, so it says for as long that it is covering.
const COVERING_FOR: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(100)];
/// Ticks that share a frame cost less each.
const MOST_AT_ONCE: u64 = 3;
const WORDS_KEPT: usize = 15;
/// By step: the delay that counts as usual, of those in order. Rounds differ by chance more than hops do.
const USUAL: [usize; 2] = [7, 10];

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Of the tick.
    Hearing,
    /// Ending a round that had it.
    Offering,
}

impl Step {
    fn last_in(self, word: &GateHeartbeat) -> Tick {
        [word.heard, word.offered][self as usize]
    }

    fn taken_in(self, ours: &Steps) -> Option<Time> {
        [Some(ours.heard), ours.offered][self as usize]
    }
}

/// A covered tick takes room from a player's traffic whether or not it was needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Budget {
    /// It has that room, so the player is covered as soon as their gate is later than usual.
    Ample,
    /// They are covered only when it has stalled.
    Tight,
}

impl Budget {
    pub const ALL: [Budget; 2] = [Budget::Ample, Budget::Tight];
}

/// When this gate took each step with a tick.
#[derive(Clone, Copy, Debug)]
pub struct Steps {
    pub tick: Tick,
    pub heard: Time,
    /// By its quickest thread.
    pub offered: Option<Time>,
}

/// The ticks that a partner is to send to some of a gate's players.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cover {
    pub run: Option<RangeInclusive<Tick>>,
    /// Until then the gate is told to leave room in their traffic.
    pub until: Time,
}

/// This gate as the partner of one other.
#[derive(Debug, Default)]
pub struct Twin {
    /// By [`Budget`].
    pub covers: [Cover; 2],
    /// By step: how long after ours that gate's word has lately come, and what is usual once that is known.
    delays: [(VecDeque<Duration>, Option<Duration>); 2],
}

impl Twin {
    pub fn hear(&mut self, now: Time, [old, new]: [&GateHeartbeat; 2], ours: &VecDeque<Steps>) {
        for step in [Step::Hearing, Step::Offering] {
            let [old, new] = [old, new].map(|word| step.last_in(word));
            if new > old {
                let first = ours.iter().find(|it| old < it.tick && it.tick <= new);
                let delay = first.and_then(|it| step.taken_in(it)).map_or(Duration::ZERO, |at| now.since(at));
                let (delays, usual) = &mut self.delays[step as usize];
                delays.drain(..delays.len().saturating_sub(WORDS_KEPT - 1));
                delays.push_back(delay);
                let all = <[Duration; WORDS_KEPT]>::try_from(&*delays.make_contiguous()).ok();
                *usual = all.map(|mut all| *all.select_nth_unstable(USUAL[step as usize]).1);
            }
        }
    }

    /// Takes on each tick that is overdue by the gate's last `word`, and returns when the next will be.
    pub fn wake(
        &mut self,
        now: Time,
        schedule: Schedule,
        word: &GateHeartbeat,
        ours: &VecDeque<Steps>,
        spare: Spare,
    ) -> Option<Time> {
        let next = Budget::ALL.map(|budget| {
            let covered = self.covers[budget as usize].run.clone().filter(|run| *run.end() >= word.sent);
            let done = covered.as_ref().map_or(word.sent, |run| *run.end());
            let uncovered = ours.iter().filter(|it| it.tick > done);
            let deadlines = uncovered.map(|it| (it.tick, self.due(it, schedule, word, budget, spare)));
            let overdue = deadlines.clone().filter(|&(_, due)| due <= now).map(|(tick, _)| tick).max();
            let next = deadlines.filter(|&(tick, _)| Some(tick) > overdue).map(|(_, due)| due).min();
            if let Some(last) = overdue {
                let run = Some(covered.map_or(done.next(), |run| *run.start())..=last);
                // Each further tick needs its share too, or it would wait for a bucket that no longer fills.
                let more = if budget == Budget::Ample { (last.since(done) - 1).min(MOST_AT_ONCE) } else { 0 };
                let until = now + COVERING_FOR[budget as usize] + TICK * more as u32;
                let cover = &mut self.covers[budget as usize];
                *cover = Cover { run, until: until.max(cover.until) };
            }
            next
        });
        next.into_iter().flatten().min()
    }

    fn due(
        &self,
        ours: &Steps,
        schedule: Schedule,
        word: &GateHeartbeat,
        budget: Budget,
        spare: Spare,
    ) -> Time {
        let starts = schedule.start_of(ours.tick);
        // A tick is final when the gate that first sends it has heard of it (P4). So one that heard too late is in no hurry.
        let left = Some((starts + FINAL_WITHIN).since(ours.heard)).filter(|it| !it.is_zero());
        let is_prompt = budget == Budget::Ample && spare >= Spare::Enough && left.is_some();
        let patience = |step: Step| {
            let most = MOST_PATIENCE[step as usize] * if spare < Spare::Little { STOPPED_AFTER } else { 1 };
            self.delays[step as usize].1.filter(|_| is_prompt).map_or(most, |usual| bar(usual).min(most))
        };
        if word.heard < ours.tick {
            // Half of the time that is left is for sending.
            let patience = patience(Step::Hearing);
            return ours.heard + left.map_or(patience, |left| patience.min(left / 2));
        }
        // If all are slow, more frames would make each slower.
        let Some(offered) = ours.offered.filter(|_| spare >= Spare::Little) else { return Time::NEVER };
        // A player who is short of room is sent a tick only some rounds after it was offered.
        let last_call = (starts + COVERED_BY).max(offered + TICK);
        if word.offered < ours.tick { last_call.min(offered + patience(Step::Offering)) } else { last_call }
    }
}
