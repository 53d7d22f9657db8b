//! Who is banned, and the latest changes to that, by which gates keep their own copies up to date.

use std::collections::{BTreeMap, VecDeque};

use quayside_cluster::protocol::calls::{Action, CallRecord, Sanction, Sanctions};
use quayside_cluster::protocol::ids::SessionKey;
use quayside_cluster::protocol::message::SessionEnd;
use quayside_wire::PlayerId;
use serde::{Deserialize, Serialize};

/// So that the whole list fits one message to a gate, and a summary of the log stays small.
const MOST_BANS: usize = 50_000;
const MOST_RECENT: usize = 1024;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bans {
    /// Each with the call that banned them.
    pub banned: BTreeMap<PlayerId, CallRecord>,
    /// Oldest first.
    recent: VecDeque<(PlayerId, Sanction)>,
    count: u64,
}

impl Bans {
    /// Those of the generation before. They count as one change, which no gate has heard of.
    pub fn carried_over(banned: BTreeMap<PlayerId, CallRecord>) -> Bans {
        Bans { count: u64::from(!banned.is_empty()), banned, recent: VecDeque::new() }
    }

    pub fn has(&self, player: PlayerId) -> bool {
        self.banned.contains_key(&player)
    }

    pub fn has_room_for(&self, player: PlayerId) -> bool {
        self.banned.len() < MOST_BANS || self.has(player)
    }

    /// What stewards have written for these players to read, if their sessions have ended in a ban.
    pub fn messages_for(&self, ended: &[(SessionKey, SessionEnd)]) -> Vec<(PlayerId, String)> {
        let banned = ended.iter().filter(|(_, end)| matches!(end, SessionEnd::Banned(_)));
        let messages = banned.filter_map(|(session, _)| match &self.banned.get(&session.player)?.action {
            Action::Ban { message, .. } if !message.is_empty() => Some((session.player, message.clone())),
            _ => None,
        });
        messages.collect()
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn impose(&mut self, player: PlayerId, sanction: Sanction, call: &CallRecord) {
        match sanction {
            Sanction::Banned(_) => _ = self.banned.insert(player, call.clone()),
            Sanction::Unbanned => _ = self.banned.remove(&player),
            Sanction::Removed(_) => {}
        }
        if self.recent.len() == MOST_RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back((player, sanction));
        self.count += 1;
    }

    /// None if the gate has heard as much as this replica.
    pub fn news_for(&self, heard: u64) -> Option<Sanctions> {
        let missed = self.count.checked_sub(heard).filter(|&missed| missed > 0)?;
        let (after, sanctions) = match (self.recent.len() as u64).checked_sub(missed) {
            Some(known) => (Some(heard), self.recent.range(known as usize..).copied().collect()),
            None => {
                let removals = self.recent.iter().filter(|(_, it)| matches!(it, Sanction::Removed(_)));
                let bans = self.banned.iter().map(|(&player, call)| (player, Sanction::Banned(call.tick)));
                (None, bans.chain(removals.copied()).collect())
            }
        };
        Some(Sanctions { after, sanctions, count: self.count })
    }
}
