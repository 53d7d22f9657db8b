//! Final ticks: what has been announced, the scenes that go with it, and the pictures that may be shown.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_wire::{KEPT_TICKS, Record, Time};
use quayside_world::{Digest, Tick};

use super::Out;
use super::tableau::Tableau;
use crate::Address;
use crate::control::{Cast, LotId, Role};
use crate::finality::{Announcement, HORIZON};
use crate::message::{Encore, Scene};
use crate::packed::Packed;

/// A scene comes about when its announcement does. If it has not this long after, it is asked for.
const ENCORE_AFTER: Duration = Duration::from_millis(15);
/// How long an announced tick waits for a lot's scene, which may never come if all its nodes have died.
const SCENE_PATIENCE: Duration = Duration::from_millis(60);
/// How long a tick waits for an announcement that has been overtaken by a later one.
const GAP_PATIENCE: Duration = Duration::from_millis(100);
/// A player who is further behind than this skips ticks. It happens only after a stall.
const MOST_PICTURES: usize = 12;
/// Lanes cannot run further ahead of the announcements than the horizon, so this is only a bound on memory.
const MOST_UNSHOWN: usize = 32;

/// One announced tick, as it is shown.
#[derive(Debug, Default)]
pub struct Final {
    pub tick: Tick,
    pub digest: Digest,
    /// No lot's scene was missing.
    pub complete: bool,
    pub everyone: Tableau,
}

#[derive(Debug, Default)]
pub struct Finals {
    /// With when each was heard.
    announced: BTreeMap<Tick, (Digest, Time)>,
    /// The lots that may have bodies in each tick.
    peopled: BTreeMap<Tick, Vec<LotId>>,
    scenes: BTreeMap<Tick, BTreeMap<LotId, Packed<Record>>>,
    /// Ticks whose scenes are still to be checked for, and when.
    unchecked: VecDeque<(Time, Tick)>,
    /// The first tick that has been neither drawn nor passed over.
    next: Tick,
    /// By tick.
    drawn: VecDeque<Final>,
    spare: Vec<Final>,
}

impl Finals {
    /// Returns whether it is news.
    pub fn hear_announcement(&mut self, now: Time, announcement: &Announcement) -> bool {
        let Announcement { tick, digest, chart } = announcement;
        if *tick < self.latest() - KEPT_TICKS || self.announced.contains_key(tick) {
            return false;
        }
        if self.announced.is_empty() {
            self.next = *tick;
        }
        self.announced.insert(*tick, (*digest, now));
        self.unchecked.push_back((now + ENCORE_AFTER, *tick));
        self.peopled.insert(*tick + HORIZON, chart.footprints.iter().map(|&(lot, _)| lot).collect());
        let oldest = self.latest() - KEPT_TICKS;
        forget_before(&mut self.announced, oldest);
        forget_before(&mut self.peopled, oldest);
        true
    }

    /// Final state is a pure function of the log, so it does not matter who has computed it.
    pub fn hear_scene(&mut self, scene: Scene) {
        if scene.tick >= self.next {
            self.scenes.entry(scene.tick).or_default().entry(scene.lot).or_insert(scene.records);
        }
        if self.scenes.len() > MOST_UNSHOWN {
            self.scenes.pop_first();
        }
    }

    /// Asks for the scenes that are overdue, if anyone is `watching`.
    pub fn wake(&mut self, now: Time, watching: Option<&Cast>, out: &mut Out) {
        while let Some((_, tick)) = self.unchecked.pop_front_if(|(due, _)| *due <= now) {
            let Some(cast) = watching.filter(|_| tick >= self.next.max(self.latest() - MOST_PICTURES as u64))
            else {
                continue;
            };
            for lot in self.missing(tick).into_iter().flatten() {
                let nodes = cast.role(lot).into_iter().flat_map(Role::nodes);
                nodes.for_each(|node| out.send(Address::Sim(node), Encore { lot, tick }));
            }
        }
    }

    pub fn next_wake(&self) -> Time {
        self.unchecked.front().map_or(Time::NEVER, |&(due, _)| due)
    }

    /// The lots whose scenes of a tick have not come, if it is known which there are.
    fn missing(&self, tick: Tick) -> Option<impl Iterator<Item = LotId>> {
        let scenes = self.scenes.get(&tick);
        let is_missing = move |lot: &LotId| scenes.is_none_or(|scenes| !scenes.contains_key(lot));
        Some(self.peopled(tick)?.iter().copied().filter(is_missing))
    }

    pub fn latest(&self) -> Tick {
        self.announced.last_key_value().map_or(Tick::OPENING, |(&tick, _)| tick)
    }

    /// The first tick that is worth being told of.
    pub fn awaited(&self) -> Option<Tick> {
        let mut ticks = self.next.through(self.latest().next());
        ticks.find(|tick| !self.announced.contains_key(tick)).filter(|_| !self.announced.is_empty())
    }

    pub fn has_gap(&self) -> bool {
        self.awaited().is_some_and(|awaited| awaited < self.latest())
    }

    pub fn digest(&self, tick: Tick) -> Option<Digest> {
        self.announced.get(&tick).map(|&(digest, _)| digest)
    }

    pub fn peopled(&self, tick: Tick) -> Option<&[LotId]> {
        self.peopled.get(&tick).map(Vec::as_slice)
    }

    /// Draws the next tick if it is ready, and says whether it was. Nothing waits on a timer for this: a
    /// picture is of use only when a frame is being written.
    pub fn draw_next(&mut self, now: Time, row_steps: u32) -> bool {
        self.next = self.next.max(self.latest() - MOST_PICTURES as u64);
        let Some((&tick, &(digest, heard))) = self.announced.range(self.next..).next() else { return false };
        let complete = self.missing(tick).is_some_and(|mut lots| lots.next().is_none());
        if (tick > self.next && now < heard + GAP_PATIENCE) || (!complete && now < heard + SCENE_PATIENCE) {
            return false;
        }
        let scenes = self.scenes.remove(&tick).unwrap_or_default();
        self.next = tick.next();
        forget_before(&mut self.scenes, self.next);

        self.forget_drawn_before(tick - MOST_PICTURES as u64);
        let mut drawn = Final { tick, digest, complete, ..self.spare.pop().unwrap_or_default() };
        drawn.everyone.draw(scenes.into_values(), row_steps);
        self.drawn.push_back(drawn);
        true
    }

    /// The pictures from `tick` on, or just the newest.
    pub fn from(&self, tick: Option<Tick>) -> impl Iterator<Item = &Final> {
        let first = tick.or(self.drawn.back().map(|newest| newest.tick)).unwrap_or_default();
        self.drawn.iter().skip_while(move |drawn| drawn.tick < first)
    }

    pub fn forget_drawn_before(&mut self, tick: Tick) {
        while let Some(old) = self.drawn.pop_front_if(|drawn| drawn.tick < tick) {
            self.spare.push(old);
        }
    }
}

fn forget_before<V>(by_tick: &mut BTreeMap<Tick, V>, tick: Tick) {
    while by_tick.first_key_value().is_some_and(|(&first, _)| first < tick) {
        by_tick.pop_first();
    }
}
