//! Final ticks: matches scenes with announcements, asks for those that are missing, and indexes each tick.
//!
//! A tick is indexed whole or not at all: with a lot missing, others would stand in for a player's nearest (P5). Later ticks
//! do not wait long for it. It is then *passed over*, and indexed once the rest has come, for as long as players may ask for it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{Record, Time};
use quayside_world::{Digest, StateSum, Tick};

use super::announcements::{Announcements, forget_before};
use super::merged::MergedScene;
use super::pool::Pool;
use crate::Address;
use crate::gate::Out;
use crate::protocol::assignment::{Assignment, LotAssignment};
use crate::protocol::finality::Announcement;
use crate::protocol::ids::LotId;
use crate::protocol::message::{Lane, ResendScene};
use crate::protocol::packed::Packed;

/// A scene comes about when its announcement does. If it has not this long after, it is asked for.
const ASK_AFTER: Duration = Duration::from_millis(15);
/// It is asked for again after as long as it has been missing, and at least this often. That is only while other
/// scenes of its lot come, or a gate that has gone deaf would keep the nodes busy.
const ASK_EVERY: Duration = Duration::from_millis(250);
/// How long later ticks wait for one that lacks a lot's scene, which may never come if all its nodes have died.
const SCENE_PATIENCE: Duration = Duration::from_millis(60);
/// How long a tick waits for an announcement that has been overtaken by a later one.
const GAP_PATIENCE: Duration = Duration::from_millis(100);
/// Fresh ticks must not wait for old ones, so a gate or a player that is further behind than this skips some.
pub const MOST_FINALS_BEHIND: u64 = 12;
/// In ticks: for how long one that was passed over is still made whole.
const MENDED_WITHIN: u64 = 64;
/// Lanes cannot run further ahead of the announcements than the horizon, so this is only a bound on memory.
const MOST_UNSHOWN: usize = MENDED_WITHIN as usize + 32;

/// One announced tick, as it is shown.
#[derive(Debug, Default)]
pub struct FinalView {
    pub tick: Tick,
    pub digest: Digest,
    pub everyone: MergedScene,
}

#[derive(Debug, Default)]
pub struct Finals {
    announcements: Announcements,
    scenes: BTreeMap<Tick, BTreeMap<LotId, (StateSum, Packed<Record>)>>,
    /// When each lot's last scene came.
    heard: BTreeMap<LotId, Time>,
    /// When each tick's scenes are next checked for.
    unchecked: BTreeSet<(Time, Tick)>,
    passed_over: BTreeSet<Tick>,
    /// The first tick that has been neither indexed nor passed over, once any has been announced.
    next: Option<Tick>,
    pool: Pool<FinalView>,
}

impl Finals {
    /// Returns whether it is news.
    pub fn hear_announcement(&mut self, now: Time, announcement: &Announcement) -> bool {
        let is_news = self.announcements.hear(now, announcement);
        if is_news {
            self.next.get_or_insert(announcement.tick);
            if let Some(scenes) = self.scenes.get_mut(&announcement.tick) {
                scenes.retain(|&lot, (sum, _)| self.announcements.confirms(announcement.tick, lot, *sum));
            }
            self.unchecked.insert((now + ASK_AFTER, announcement.tick));
        }
        is_news
    }

    /// Final state is a pure function of the log, so it does not matter who has computed it. But a faulty node
    /// sends its scene before anyone has checked it, so only one with the announced sum is shown.
    pub fn hear_scene(&mut self, now: Time, tick: Tick, lot: LotId, sum: StateSum, records: Packed<Record>) {
        self.heard.insert(lot, now);
        let may_be_right =
            self.announcements.digest(tick).is_none() || self.announcements.confirms(tick, lot, sum);
        if self.is_unindexed(tick) && may_be_right {
            self.scenes.entry(tick).or_default().entry(lot).or_insert((sum, records));
        }
        if self.scenes.len() > MOST_UNSHOWN {
            self.scenes.pop_first();
        }
    }

    pub fn ask_for_overdue_scenes(&mut self, now: Time, assignment: &Assignment, out: &mut Out) {
        while let Some(&(due, tick)) = self.unchecked.first().filter(|(due, _)| *due <= now) {
            self.unchecked.pop_first();
            let announced = self.announcements.first_from(tick).filter(|_| self.is_unindexed(tick));
            let Some((.., announced)) = announced else { continue };
            let is_first = due == announced + ASK_AFTER;
            let may_reply =
                |lot: &LotId| is_first || self.heard.get(lot).is_some_and(|&at| now < at + ASK_EVERY);
            for lot in self.missing(tick).into_iter().flatten().filter(may_reply) {
                let nodes = assignment.of(lot).into_iter().flat_map(LotAssignment::nodes);
                nodes.for_each(|node| {
                    out.send(Address::Sim(node), ResendScene { lot, tick, lane: Lane::Final })
                });
            }
            self.unchecked.insert((now + now.since(announced).clamp(2 * ASK_AFTER, ASK_EVERY), tick));
        }
    }

    /// Passes over the ticks that have been waited for long enough, up to one that is whole. Returns the first of them.
    pub fn pass_over(&mut self, now: Time) -> Option<Tick> {
        let first = self.next?;
        self.next = Some(first.max(self.latest() - MOST_FINALS_BEHIND));
        while let Some((tick, _)) = self.upcoming().filter(|&(_, due)| due <= now) {
            let is_whole = self.is_whole(tick);
            self.next = Some(if is_whole { tick } else { tick.next() });
            if is_whole {
                break;
            }
        }
        let (next, oldest) = (self.next?, self.latest() - MENDED_WITHIN);
        self.passed_over.extend((first.max(oldest).0..next.0).map(Tick));
        self.passed_over.retain(|&tick| tick >= oldest);
        forget_before(&mut self.scenes, oldest);
        (first < next).then_some(first)
    }

    /// Indexes the next tick, if it is whole.
    pub fn index_next(&mut self, row_steps: u32) -> Option<Arc<FinalView>> {
        let tick = self.next.filter(|&tick| self.is_whole(tick))?;
        self.next = Some(tick.next());
        self.index(tick, row_steps)
    }

    /// Indexes the first tick after this one that was passed over, and is now whole.
    pub fn index_mended(&mut self, after: Tick, row_steps: u32) -> Option<Arc<FinalView>> {
        let tick = self.mended(after)?;
        self.passed_over.remove(&tick);
        self.index(tick, row_steps)
    }

    pub fn next_wake(&self) -> Time {
        if self.mended(Tick::OPENING).is_some() {
            return Time::default();
        }
        let check = self.unchecked.first().map_or(Time::NEVER, |&(due, _)| due);
        self.upcoming().map_or(check, |(_, due)| due.min(check))
    }

    pub fn latest(&self) -> Tick {
        self.announcements.latest()
    }

    /// The first tick that is worth being told of.
    pub fn awaited(&self) -> Option<Tick> {
        let mut ticks = self.passed_over.iter().copied().chain(self.next?.through(self.latest().next()));
        ticks.find(|&tick| self.announcements.digest(tick).is_none())
    }

    /// Whether later ticks are waiting for an announcement that seems to have been lost.
    pub fn has_gap(&self) -> bool {
        self.upcoming().is_some_and(|(tick, _)| Some(tick) > self.next)
    }

    fn index(&mut self, tick: Tick, row_steps: u32) -> Option<Arc<FinalView>> {
        let (digest, lots) = (self.announcements.digest(tick)?, self.announcements.lots(tick)?);
        let mut scenes = self.scenes.remove(&tick).unwrap_or_default();
        Some(self.pool.fill(|view| {
            (view.tick, view.digest) = (tick, digest);
            view.everyone.draw(lots.iter().filter_map(|(lot, _)| Some(scenes.remove(lot)?.1)), row_steps);
        }))
    }

    fn mended(&self, after: Tick) -> Option<Tick> {
        self.passed_over.range(after.next()..).copied().find(|&tick| self.is_whole(tick))
    }

    /// The next tick that has been announced, and when the wait for it, or for those before it, ends.
    fn upcoming(&self) -> Option<(Tick, Time)> {
        let (tick, _, heard) = self.announcements.first_from(self.next?)?;
        let patience = match () {
            _ if Some(tick) > self.next => GAP_PATIENCE,
            _ if self.is_whole(tick) => Duration::ZERO,
            _ => SCENE_PATIENCE,
        };
        Some((tick, heard + patience))
    }

    fn is_unindexed(&self, tick: Tick) -> bool {
        Some(tick) >= self.next || self.passed_over.contains(&tick)
    }

    fn is_whole(&self, tick: Tick) -> bool {
        self.missing(tick).is_some_and(|mut lots| lots.next().is_none())
    }

    /// The lots whose scenes of a tick have not come, if it has been announced.
    fn missing(&self, tick: Tick) -> Option<impl Iterator<Item = LotId>> {
        let scenes = self.scenes.get(&tick);
        let is_missing = move |lot: &LotId| scenes.is_none_or(|scenes| !scenes.contains_key(lot));
        Some(self.announcements.lots(tick)?.iter().map(|&(lot, _)| lot).filter(is_missing))
    }
}
