//! Which requests to join are out of date. Such a request is dropped. A client that still wants a body says hello
//! again, and one that has gone must neither replace its successor nor be given a body.

use std::time::Duration;

use quayside_cluster::timeouts::JOIN_BELIEVED_FOR;
use quayside_wire::{PlayerId, Time};
use quayside_world::TICKS_PER_SECOND;
use rustc_hash::FxHashMap;

use super::state::ControlState;

const FORGET_EVERY: Duration = Duration::from_secs(1);
/// A hello that came before a session of longer ago is not believed anyway, however late that session's tick was sealed.
const LATELY_TICKS: u64 = 60 * TICKS_PER_SECOND;

/// Only a leader has one.
#[derive(Debug, Default)]
pub struct DecidedHellos {
    /// For each player, when the hello of the last session that this leader decided had arrived.
    latest: FxHashMap<PlayerId, Time>,
    /// When it first heard a gate. All that its predecessors decided had arrived before.
    since: Option<Time>,
    next_forgetting: Time,
}

impl DecidedHellos {
    pub fn note_time(&mut self, now: Time) {
        self.since.get_or_insert(now);
        if now >= self.next_forgetting {
            self.next_forgetting = now + FORGET_EVERY;
            self.latest.retain(|_, asked| now <= *asked + JOIN_BELIEVED_FOR);
        }
    }

    pub fn note(&mut self, player: PlayerId, asked: Time) {
        let latest = self.latest.entry(player).or_default();
        *latest = asked.max(*latest);
    }

    /// Whether another session of this player's may have begun or ended since a hello arrived. The tick in which it did
    /// is not enough to go by, as a log that is catching up seals ticks that began long before.
    pub fn have_overtaken(&self, player: PlayerId, asked: Time, state: &ControlState) -> bool {
        let Some(changed) = state.last_change(player) else { return false };
        let unseen = self.since.filter(|_| state.sealed.since(changed) < LATELY_TICKS);
        let decided = self.latest.get(&player).copied().or(unseen).unwrap_or_default();
        asked < decided.max(state.open_cluster_state().schedule.start_of(changed))
    }
}
