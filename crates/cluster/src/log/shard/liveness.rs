//! When each of a shard's players was last heard, by any gate. Every replica listens, so that a new leader knows.
//! None of it is logged: only the lapses that the leader draws from it are.
//!
//! A player who is changing gates may have no seat for seconds. Gates then know them only by their ticket, so the replica
//! remembers whose each body is.

use std::time::Duration;

use quayside_wire::{PlayerId, Time};
use quayside_world::BodyId;
use rustc_hash::FxHashMap;

use super::accounts::Accounts;
use crate::protocol::message::Heard;
use crate::timeouts::{LAPSE_AFTER, LISTEN_FOR, SCAN_EVERY};

const MISSED_AFTER: Duration = Duration::from_secs(60);
const FORGET_EVERY: Duration = Duration::from_secs(10);
/// Far more than one shard can serve. A gate that makes up bodies can fill no more memory than this.
const MOST_BODIES: usize = 1 << 20;

#[derive(Debug, Default)]
pub struct Liveness {
    /// With its player, if any gate has named them to this replica.
    heard: FxHashMap<BodyId, (Time, Option<PlayerId>)>,
    callers: FxHashMap<PlayerId, Time>,
    /// When this replica began to listen.
    since: Option<Time>,
    next_scan: Time,
    next_forgetting: Time,
}

impl Liveness {
    pub fn hear(&mut self, now: Time, heard: Heard) {
        let ago = |millis: u16| now - Duration::from_millis(millis.into());
        for (body, player, millis) in heard.bodies {
            if self.heard.len() < MOST_BODIES || self.heard.contains_key(&body) {
                let known = self.heard.entry(body).or_default();
                *known = (known.0.max(ago(millis)), Some(player));
            }
        }
        for (player, millis) in heard.callers {
            if self.callers.len() < MOST_BODIES || self.callers.contains_key(&player) {
                let last = self.callers.entry(player).or_default();
                *last = ago(millis).max(*last);
            }
        }
    }

    /// Every replica calls this whenever it wakes.
    pub fn wake(&mut self, now: Time) {
        self.since.get_or_insert(now);
        if now >= self.next_forgetting {
            self.next_forgetting = now + FORGET_EVERY;
            let calls = |player: Option<PlayerId>| player.is_some_and(|it| self.callers.contains_key(&it));
            self.heard.retain(|_, &mut (last, player)| now < last + MISSED_AFTER || calls(player));
            self.callers.retain(|_, &mut last| now < last + LAPSE_AFTER);
        }
    }

    pub fn has_missed(&self, now: Time, body: BodyId) -> bool {
        self.heard
            .get(&body)
            .map(|&(last, _)| last)
            .or(self.since)
            .is_some_and(|last| now >= last + MISSED_AFTER)
    }

    /// If a scan is due: the bodies that are still trying to move, though their players have fallen silent.
    /// While `control_is_away` nobody can be seated, and no tick is stepped. So a body whose player is not known waits.
    pub fn scan(&mut self, now: Time, accounts: &Accounts, control_is_away: bool) -> Vec<BodyId> {
        if now < self.next_scan {
            return Vec::new();
        } else if now >= self.next_scan + LISTEN_FOR {
            self.next_scan = now + LISTEN_FOR;
            return Vec::new();
        }
        self.next_scan = now + SCAN_EVERY;
        let active = accounts.iter().filter(|(_, account)| account.active && !account.closed);
        let is_silent = |&body: &BodyId| {
            let (last, player) = self.heard.entry(body).or_insert((now, None));
            if player.is_none() && control_is_away {
                *last = now;
            }
            let has_called = |player| self.callers.get(&player).is_some_and(|&last| now < last + LAPSE_AFTER);
            now >= *last + LAPSE_AFTER && !player.is_some_and(has_called)
        };
        active.map(|(body, _)| body).filter(is_silent).collect()
    }

    pub fn next_scan(&self) -> Time {
        self.next_scan
    }
}
