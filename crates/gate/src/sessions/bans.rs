//! A gate's copy of who is banned. The log refuses them too, but it never hears of a standby, and is slow to reach a seat.

use std::collections::BTreeMap;

use quayside_cluster::protocol::calls::{Sanction, Sanctions};
use quayside_wire::PlayerId;
use quayside_world::{TICKS_PER_SECOND, Tick};

const REMOVAL_KEPT_TICKS: u64 = 30 * TICKS_PER_SECOND;

/// A frontend's copy. `ban_lease` keeps it up to date.
#[derive(Debug, Default)]
pub struct BanList {
    banned: BTreeMap<PlayerId, Tick>,
    /// Kept for a while, as the log's word that a player is admitted may come after word of their removal.
    removed: BTreeMap<PlayerId, Tick>,
}

impl BanList {
    pub fn has(&self, player: PlayerId) -> bool {
        self.banned.contains_key(&player)
    }

    /// Whether a steward has put an end to a session whose body joined in the tick `since`, if it had not had one before.
    pub fn is_over(&self, player: PlayerId, since: Tick) -> bool {
        [&self.banned, &self.removed].iter().any(|list| list.get(&player).is_some_and(|&tick| since < tick))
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
    }
}
