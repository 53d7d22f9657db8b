//! What the directors have announced lately.

use std::collections::BTreeMap;

use quayside_cluster::protocol::finality::{Announcement, Reporters, sum_of};
use quayside_cluster::protocol::ids::LotId;
use quayside_wire::{KEPT_TICKS, Time};
use quayside_world::{Digest, StateSum, Tick};

#[derive(Debug, Default)]
pub struct Announcements {
    /// With when each was heard.
    digests: BTreeMap<Tick, (Digest, Time)>,
    /// The lots that have bodies in each tick, and what each came to. With whether the venue had ceilings.
    lots: BTreeMap<Tick, (Vec<(LotId, StateSum)>, bool)>,
    /// Of the latest.
    reporters: Reporters,
}

impl Announcements {
    /// Returns whether it is news.
    pub fn hear(&mut self, now: Time, announcement: &Announcement) -> bool {
        let Announcement { tick, digest, lots, has_ceilings, reporters, .. } = announcement;
        if *tick < self.latest() - KEPT_TICKS || self.digests.contains_key(tick) {
            return false;
        }
        self.digests.insert(*tick, (*digest, now));
        self.lots.insert(*tick, (lots.clone(), *has_ceilings));
        if *tick == self.latest() {
            self.reporters = reporters.clone();
        }
        let oldest = self.latest() - KEPT_TICKS;
        forget_before(&mut self.digests, oldest);
        forget_before(&mut self.lots, oldest);
        true
    }

    pub fn latest(&self) -> Tick {
        self.digests.last_key_value().map_or(Tick::OPENING, |(&tick, _)| tick)
    }

    /// With when it was heard.
    pub fn latest_heard(&self) -> Option<(Tick, Time)> {
        self.digests.last_key_value().map(|(&tick, &(_, heard))| (tick, heard))
    }

    pub fn reporters(&self) -> &Reporters {
        &self.reporters
    }

    pub fn digest(&self, tick: Tick) -> Option<Digest> {
        self.digests.get(&tick).map(|&(digest, _)| digest)
    }

    pub fn lots(&self, tick: Tick) -> Option<&[(LotId, StateSum)]> {
        self.lots.get(&tick).map(|(lots, _)| lots.as_slice())
    }

    pub fn has_ceilings(&self, tick: Tick) -> bool {
        self.lots.get(&tick).is_some_and(|&(_, has_ceilings)| has_ceilings)
    }

    /// Whether this is what the lot was announced to have come to.
    pub fn confirms(&self, tick: Tick, lot: LotId, sum: StateSum) -> bool {
        self.lots(tick).is_some_and(|lots| sum_of(lots, lot) == sum)
    }

    /// The first that is of `tick` or later, and when it was heard.
    pub(super) fn first_from(&self, tick: Tick) -> Option<(Tick, Digest, Time)> {
        self.digests.range(tick..).next().map(|(&tick, &(digest, heard))| (tick, digest, heard))
    }
}

pub(super) fn forget_before<V>(by_tick: &mut BTreeMap<Tick, V>, tick: Tick) {
    while by_tick.first_key_value().is_some_and(|(&first, _)| first < tick) {
        by_tick.pop_first();
    }
}
