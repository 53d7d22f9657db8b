//! Winds a generation down for a switch, so that its last tick becomes final, and is sent to players, as any other.
//!
//! A tick is final only once the events of the next [`HORIZON`] ticks are sealed. So those are sealed with it, and empty, and
//! no more after them. They can never be final, and the switch leaves them out. Nothing of this is logged: if the log is
//! not halted, it goes on by itself. See `journal/the-last-tick-of-a-generation.md`.

use std::time::Duration;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::finality::HORIZON;
use quayside_cluster::protocol::message::Closing;
use quayside_cluster::timeouts::CLOSED_FOR;
use quayside_cluster::{Address, Outbox};
use quayside_wire::{Schedule, TICK, Time};
use quayside_world::{TICKS_PER_SECOND, Tick};

use super::pace::Due;
use crate::{Job, Settings};

/// Before the last tick starts. An input may be stamped a little ahead, by a clock that is.
const CLOSES_BEFORE: Duration = TICK.saturating_mul(2);
const NAMED_AT_MOST_AHEAD: u64 = 5 * TICKS_PER_SECOND;

/// Every control replica has one, so a new leader does the same.
#[derive(Debug, Default)]
pub struct WindDown {
    last: Option<Tick>,
    has_closed: bool,
}

impl WindDown {
    pub fn hear(&mut self, last: Tick, sealed: Tick) {
        if (sealed.next()..sealed + NAMED_AT_MOST_AHEAD).contains(&last) {
            *self = WindDown { last: Some(last), has_closed: false };
        }
    }

    /// Returns when to call it again.
    pub fn wake(
        &mut self,
        now: Time,
        schedule: Option<Schedule>,
        me: &Settings,
        out: &mut Outbox<Job>,
    ) -> Time {
        let Some((last, schedule)) = self.last.zip(schedule) else { return Time::NEVER };
        let closes = schedule.start_of(last) - CLOSES_BEFORE;
        if now < closes {
            return closes;
        } else if now >= closes + CLOSED_FOR {
            self.last = None;
            return Time::NEVER;
        }
        if !std::mem::replace(&mut self.has_closed, true) {
            let groups = [Group::Control].into_iter().chain(me.layout.shards().map(Group::Shard));
            let replicas = groups.flat_map(|group| me.layout.replicas_of(group));
            let others = replicas.filter(|&it| it != Address::Log(Group::Control, me.replica));
            others.for_each(|replica| out.send(replica, Closing {}));
        }
        closes + CLOSED_FOR
    }

    /// No later tick may be sealed.
    pub fn ceiling(&self) -> Tick {
        self.last.map_or(Tick(u64::MAX), |last| last + HORIZON)
    }

    /// Only the first tick of an entry has any events.
    pub fn extend(&self, due: Due, limit: Option<Tick>) -> Due {
        match self.last.zip(limit) {
            Some((last, limit)) if due.through >= last => Due { through: due.through.max(limit), ..due },
            _ => due,
        }
    }
}
