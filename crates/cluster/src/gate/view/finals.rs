//! Final ticks: matches scenes with announcements, asks for those that are missing, and indexes each tick.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{Record, Time};
use quayside_world::{Digest, Tick};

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
/// How long an announced tick waits for a lot's scene, which may never come if all its nodes have died.
const SCENE_PATIENCE: Duration = Duration::from_millis(60);
/// How long a tick waits for an announcement that has been overtaken by a later one.
const GAP_PATIENCE: Duration = Duration::from_millis(100);
/// Fresh ticks must not wait for old ones, so a gate or a player that is further behind than this skips some.
pub const MOST_FINALS_BEHIND: u64 = 12;
/// Lanes cannot run further ahead of the announcements than the horizon, so this is only a bound on memory.
const MOST_UNSHOWN: usize = 32;

/// One announced tick, as it is shown.
#[derive(Debug, Default)]
pub struct FinalView {
    pub tick: Tick,
    pub digest: Digest,
    /// No lot's scene was missing.
    pub complete: bool,
    pub everyone: MergedScene,
}

#[derive(Debug, Default)]
pub struct Finals {
    announcements: Announcements,
    scenes: BTreeMap<Tick, BTreeMap<LotId, Packed<Record>>>,
    /// Ticks whose scenes are still to be checked for, and when.
    unchecked: VecDeque<(Time, Tick)>,
    /// The first tick that has been neither indexed nor passed over, once any has been announced.
    next: Option<Tick>,
    pool: Pool<FinalView>,
}

impl Finals {
    /// Returns whether it is news.
    pub fn hear_announcement(&mut self, now: Time, announcement: &Announcement) -> bool {
        let is_news = self.announcements.hear(now, announcement);
        if is_news {
            self.next = Some(self.next.unwrap_or(announcement.tick).max(self.latest() - MOST_FINALS_BEHIND));
            self.unchecked.push_back((now + ASK_AFTER, announcement.tick));
        }
        is_news
    }

    /// Final state is a pure function of the log, so it does not matter who has computed it.
    pub fn hear_scene(&mut self, tick: Tick, lot: LotId, records: Packed<Record>) {
        if Some(tick) >= self.next {
            self.scenes.entry(tick).or_default().entry(lot).or_insert(records);
        }
        if self.scenes.len() > MOST_UNSHOWN {
            self.scenes.pop_first();
        }
    }

    pub fn ask_for_overdue_scenes(&mut self, now: Time, assignment: &Assignment, out: &mut Out) {
        while let Some((_, tick)) = self.unchecked.pop_front_if(|(due, _)| *due <= now) {
            for lot in self.missing(tick).into_iter().flatten().filter(|_| Some(tick) >= self.next) {
                let nodes = assignment.of(lot).into_iter().flat_map(LotAssignment::nodes);
                nodes.for_each(|node| {
                    out.send(Address::Sim(node), ResendScene { lot, tick, lane: Lane::Final })
                });
            }
        }
    }

    /// Indexes the next tick, if it is ready or has waited long enough.
    pub fn index_next(&mut self, now: Time, row_steps: u32) -> Option<Arc<FinalView>> {
        let (tick, digest, _) = self.upcoming().filter(|&(.., due)| due <= now)?;
        let complete = self.is_complete(tick);
        let scenes = self.scenes.remove(&tick).unwrap_or_default();
        self.next = Some(tick.next());
        forget_before(&mut self.scenes, tick.next());
        Some(self.pool.fill(|view| {
            (view.tick, view.digest, view.complete) = (tick, digest, complete);
            view.everyone.draw(scenes.into_values(), row_steps);
        }))
    }

    pub fn next_wake(&self) -> Time {
        let check = self.unchecked.front().map_or(Time::NEVER, |&(due, _)| due);
        self.upcoming().map_or(check, |(.., due)| due.min(check))
    }

    pub fn latest(&self) -> Tick {
        self.announcements.latest()
    }

    /// The first tick that is worth being told of.
    pub fn awaited(&self) -> Option<Tick> {
        self.next?.through(self.latest().next()).find(|&tick| self.announcements.digest(tick).is_none())
    }

    /// The next tick to be indexed, and from when it may be.
    fn upcoming(&self) -> Option<(Tick, Digest, Time)> {
        let (tick, digest, heard) = self.announcements.first_from(self.next?)?;
        let patience = match () {
            _ if Some(tick) > self.next => GAP_PATIENCE,
            _ if self.is_complete(tick) => Duration::ZERO,
            _ => SCENE_PATIENCE,
        };
        Some((tick, digest, heard + patience))
    }

    fn is_complete(&self, tick: Tick) -> bool {
        self.missing(tick).is_some_and(|mut lots| lots.next().is_none())
    }

    /// The lots whose scenes of a tick have not come, if it is known which there are.
    fn missing(&self, tick: Tick) -> Option<impl Iterator<Item = LotId>> {
        let scenes = self.scenes.get(&tick);
        let is_missing = move |lot: &LotId| scenes.is_none_or(|scenes| !scenes.contains_key(lot));
        Some(self.announcements.lots(tick)?.iter().copied().filter(is_missing))
    }
}
