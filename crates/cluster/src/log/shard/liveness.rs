//! When each of a shard's players was last heard, by any gate. Every replica listens, so that a new leader knows.
//! None of it is logged: only the lapses that the leader draws from it are.

use std::time::Duration;

use quayside_wire::Time;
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
    heard: FxHashMap<BodyId, Time>,
    /// When this replica began to listen.
    since: Option<Time>,
    next_scan: Time,
    next_forgetting: Time,
}

impl Liveness {
    pub fn hear(&mut self, now: Time, heard: Heard) {
        let room = MOST_BODIES.saturating_sub(self.heard.len());
        for (nth, (body, millis)) in heard.bodies.into_iter().enumerate() {
            let when = now - Duration::from_millis(millis.into());
            let known = self.heard.entry(body).and_modify(|last| *last = when.max(*last));
            if nth < room {
                known.or_insert(when);
            }
        }
    }

    /// Every replica calls this whenever it wakes.
    pub fn wake(&mut self, now: Time) {
        self.since.get_or_insert(now);
        if now >= self.next_forgetting {
            self.next_forgetting = now + FORGET_EVERY;
            self.heard.retain(|_, &mut last| now < last + MISSED_AFTER);
        }
    }

    pub fn has_missed(&self, now: Time, body: BodyId) -> bool {
        self.heard.get(&body).or(self.since.as_ref()).is_some_and(|&last| now >= last + MISSED_AFTER)
    }

    /// If a scan is due: the bodies that are still trying to move, though their players have fallen silent.
    pub fn scan(&mut self, now: Time, accounts: &Accounts) -> Vec<BodyId> {
        if now < self.next_scan {
            return Vec::new();
        } else if now >= self.next_scan + LISTEN_FOR {
            self.next_scan = now + LISTEN_FOR;
            return Vec::new();
        }
        self.next_scan = now + SCAN_EVERY;
        let active = accounts.iter().filter(|(_, account)| account.active && !account.closed);
        let is_silent = |&body: &BodyId| now >= *self.heard.entry(body).or_insert(now) + LAPSE_AFTER;
        active.map(|(body, _)| body).filter(is_silent).collect()
    }

    pub fn next_scan(&self) -> Time {
        self.next_scan
    }
}
