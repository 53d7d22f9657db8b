//! When the control group seals.

use std::time::Duration;

use quayside_wire::{Schedule, Time};
use quayside_world::Tick;

use crate::address::ShardId;
use crate::message::Progress;

/// From a tick's start to the seal of its orders.
pub const ORDERS_AFTER: Duration = Duration::from_millis(100);
/// Orders are sealed no further than this beyond the slowest shard, so a shard's outage stops the clock.
const MOST_TICKS_AHEAD: u64 = 45;
/// A backlog longer than this is not worth stepping through: the schedule starts again instead.
const RESTART_BEHIND: Duration = Duration::from_secs(2);

/// The ticks to seal now: those after the last seal, up to `through`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Due {
    pub through: Tick,
    /// If the schedule starts, or starts again, with the first of them.
    pub schedule: Option<Schedule>,
}

/// Every control replica keeps one, so that a new leader can go on at once.
#[derive(Debug)]
pub struct Pace {
    /// By shard.
    heard: Vec<Option<Progress>>,
}

impl Pace {
    pub fn new(shards: u8) -> Pace {
        Pace { heard: vec![None; shards.into()] }
    }

    pub fn hear(&mut self, shard: ShardId, progress: Progress) {
        if let Some(heard) = self.heard.get_mut(shard.index()) {
            let sealed = heard.map_or(progress.sealed, |earlier| earlier.sealed.max(progress.sealed));
            *heard = Some(Progress { sealed, ..progress });
        }
    }

    /// When the tick after `sealed` will be due, unless it waits for a shard.
    pub fn next_seal(&self, sealed: Tick, schedule: Option<Schedule>) -> Time {
        match (self.limit(), schedule) {
            (Some(limit), Some(schedule)) if sealed < limit => {
                schedule.start_of(sealed.next()) + ORDERS_AFTER
            }
            (Some(_), None) => Time::default(),
            _ => Time::NEVER,
        }
    }

    pub fn due(&self, now: Time, sealed: Tick, schedule: Option<Schedule>) -> Option<Due> {
        let due_at = Some(self.next_seal(sealed, schedule)).filter(|&due_at| due_at <= now)?;
        // A clock that has jumped looks like an outage, so a shard's clock must say the same.
        let witnessed = self.heard.iter().flatten().map(|progress| progress.now).max()?;
        let agreed = now.min(witnessed + ORDERS_AFTER);
        match schedule {
            Some(schedule) if agreed.since(due_at) <= RESTART_BEHIND => {
                let through = schedule.tick_at(agreed.max(due_at) - ORDERS_AFTER).min(self.limit()?);
                Some(Due { through, schedule: None })
            }
            _ => {
                let schedule = Schedule { tick: sealed.next(), starts: agreed - ORDERS_AFTER };
                Some(Due { through: sealed.next(), schedule: Some(schedule) })
            }
        }
    }

    /// None until every shard has been heard from.
    fn limit(&self) -> Option<Tick> {
        self.heard.iter().map(|heard| heard.map(|progress| progress.sealed + MOST_TICKS_AHEAD)).min()?
    }
}
