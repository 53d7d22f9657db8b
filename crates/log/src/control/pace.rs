//! When the control group seals.

use std::time::Duration;

use quayside_cluster::protocol::address::ShardId;
use quayside_cluster::protocol::message::Progress;
use quayside_cluster::timeouts::SEAL_EVENTS_AFTER;
use quayside_wire::{Schedule, Time};
use quayside_world::Tick;

/// Tick events are sealed no further than this beyond the slowest shard, so a shard's outage stops the clock.
const MOST_TICKS_AHEAD: u64 = 45;
/// Each time that the clock is set back, one tick is sealed past that limit. This leaves room for those.
pub const NEVER_AHEAD_BY: u64 = MOST_TICKS_AHEAD + 15;
/// A backlog longer than this is not worth stepping through, nor a tick further off worth waiting for: the
/// schedule starts again instead.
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
pub struct SealTimer {
    /// By shard.
    heard: Vec<Option<Progress>>,
    /// No later tick may be sealed until more are final, or another checkpoint is kept.
    pub ceiling: Tick,
}

impl SealTimer {
    pub fn new(shards: u8) -> SealTimer {
        SealTimer { heard: vec![None; shards.into()], ceiling: Tick(u64::MAX) }
    }

    pub fn hear(&mut self, shard: ShardId, progress: Progress) {
        if let Some(heard) = self.heard.get_mut(shard.index()) {
            let sealed = heard.map_or(progress.sealed, |earlier| earlier.sealed.max(progress.sealed));
            *heard = Some(Progress { sealed, ..progress });
        }
    }

    /// When the tick after `sealed` will be due, unless it waits for a shard or the ceiling.
    pub fn next_seal(&self, sealed: Tick, schedule: Option<Schedule>) -> Time {
        match (self.limit(), schedule) {
            (Some(limit), Some(schedule)) if sealed < limit => {
                schedule.start_of(sealed.next()) + SEAL_EVENTS_AFTER
            }
            (Some(_), None) => Time::default(),
            _ => Time::NEVER,
        }
    }

    pub fn due(&self, now: Time, sealed: Tick, schedule: Option<Schedule>) -> Option<Due> {
        // A clock that has jumped looks like an outage, so a shard's clock must say the same.
        let witnessed = self.heard.iter().flatten().map(|progress| progress.now).max()?;
        let agreed = now.min(witnessed + SEAL_EVENTS_AFTER);
        let restart = Schedule { tick: sealed.next(), starts: agreed - SEAL_EVENTS_AFTER };
        let restart = Some(Due { through: sealed.next(), schedule: Some(restart) });
        // The clock has been set anew, and earlier. The shards are waiting too, so their limit does not hold.
        if schedule.is_some_and(|schedule| schedule.start_of(sealed) > now.max(witnessed) + RESTART_BEHIND) {
            return restart;
        }
        let due_at = Some(self.next_seal(sealed, schedule)).filter(|&due_at| due_at <= now)?;
        match schedule {
            Some(schedule) if agreed.since(due_at) <= RESTART_BEHIND => {
                let through = schedule.tick_at(agreed.max(due_at) - SEAL_EVENTS_AFTER).min(self.limit()?);
                Some(Due { through, schedule: None })
            }
            _ => restart,
        }
    }

    /// The last tick that any shard has sealed. None seals a tick before the control group has.
    pub fn furthest(&self) -> Tick {
        self.heard.iter().flatten().map(|progress| progress.sealed).max().unwrap_or(Tick::OPENING)
    }

    /// None until every shard has been heard from.
    pub fn limit(&self) -> Option<Tick> {
        let slowest = self.heard.iter().map(|heard| heard.map(|progress| progress.sealed)).min()??;
        Some(self.ceiling.min(slowest + MOST_TICKS_AHEAD))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_venue_whose_clock_was_set_back_goes_on_at_once_but_not_on_one_clocks_word() {
        let (then, hour) = (Time(1 << 50), Duration::from_secs(3600));
        let (sealed, schedule) = (Tick(100), Some(Schedule { tick: Tick(100), starts: then }));
        let due = |shard_sealed, shard_now| {
            let mut pace = SealTimer::new(1);
            pace.hear(ShardId(0), Progress { sealed: shard_sealed, now: shard_now });
            pace.due(then - hour, sealed, schedule)
        };
        for shard_sealed in [sealed, sealed - MOST_TICKS_AHEAD] {
            let restarted = due(shard_sealed, then - hour).and_then(|due| due.schedule);
            assert_eq!(
                restarted,
                Some(Schedule { tick: Tick(101), starts: then - hour - SEAL_EVENTS_AFTER })
            );
            assert_eq!(due(shard_sealed, then), None);
        }
    }
}
