//! A gate's copy of who is banned. The log refuses them too, but it never hears of a spectator or a standby.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use quayside_wire::{PlayerId, Time};
use quayside_world::{BodyId, TICKS_PER_SECOND, Tick};

use crate::Layout;
use crate::address::Group;
use crate::calls::{PullSanctions, Sanction, Sanctions};
use crate::gate::Out;
use crate::message::{Epoch, SessionEnd};

/// Every replica is asked, so this is only for lost messages.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(60);
const REMOVAL_KEPT_TICKS: u64 = 30 * TICKS_PER_SECOND;

/// The backend's half: fetches sanctions whenever the notice counts more than it has heard of.
#[derive(Debug, Default)]
pub struct SanctionFeed {
    heard: u64,
    announced: u64,
    next_pull: Time,
}

impl SanctionFeed {
    pub fn expect(&mut self, count: u64) {
        self.announced = count;
    }

    /// Returns them if they are the next that the frontends need.
    pub fn hear(&mut self, news: Sanctions) -> Option<Arc<Sanctions>> {
        (news.count > self.heard && news.after.is_none_or(|after| after == self.heard)).then(|| {
            (self.heard, self.next_pull) = (news.count, Time::default());
            news.into()
        })
    }

    pub fn wake(&mut self, now: Time, layout: Layout, out: &mut Out) {
        if now >= self.next_wake() {
            self.next_pull = now + ASK_AGAIN_AFTER;
            let pull = PullSanctions { heard: self.heard };
            layout.replicas_of(Group::Control).for_each(|replica| out.send(replica, pull));
        }
    }

    pub fn next_wake(&self) -> Time {
        if self.heard < self.announced { self.next_pull } else { Time::NEVER }
    }
}

/// A frontend's half.
#[derive(Debug, Default)]
pub struct BanList {
    banned: BTreeMap<PlayerId, Tick>,
    /// Kept for a while, as the log's word that a player is admitted may come after word of their removal.
    removed: BTreeMap<PlayerId, Tick>,
    heard: u64,
}

impl BanList {
    pub fn has(&self, player: PlayerId) -> bool {
        self.banned.contains_key(&player)
    }

    /// A gate that has just started does not know who is banned, and must admit nobody until it does.
    pub fn is_unknown(&self, announced: u64) -> bool {
        self.heard == 0 && announced > 0
    }

    /// How the session has ended, if a steward has ended it. Its body joined in the tick `since`.
    pub fn end_of(&self, player: PlayerId, since: Tick, body: BodyId, epoch: Epoch) -> Option<SessionEnd> {
        let is_in = |list: &BTreeMap<_, Tick>| list.get(&player).is_some_and(|&tick| since < tick);
        let removed = || is_in(&self.removed).then_some(SessionEnd::Removed(body, epoch));
        is_in(&self.banned).then_some(SessionEnd::Banned(Some((body, epoch)))).or_else(removed)
    }

    pub fn hear(&mut self, news: &Sanctions, now: Tick) {
        self.removed.retain(|_, tick| now < *tick + REMOVAL_KEPT_TICKS);
        if news.after.is_none() {
            self.banned.clear();
        }
        for &(player, sanction) in &news.sanctions {
            match sanction {
                Sanction::Removed(tick) => _ = self.removed.insert(player, tick),
                Sanction::Banned(tick) => _ = self.banned.insert(player, tick),
                Sanction::Unbanned => self.removed.extend(self.banned.remove_entry(&player)),
            }
        }
        self.heard = news.count;
    }
}
