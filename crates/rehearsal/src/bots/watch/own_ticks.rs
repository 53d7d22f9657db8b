//! Counts the ticks in which a player is owed a provisional view of their own body, and those in which they get one.
//!
//! Both go to the slice of the record in which the tick starts. If they went by when a bot gets round to them, a starved
//! bot would put the two in different slices, and the share over some of the run could be anything.

use std::time::Duration;

use quayside_wire::Time;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};

use super::Watch;

/// The guard on the age of provisional state. A player who leaves has not missed a tick that is younger.
const DUE_AFTER: Duration = Duration::from_millis(100);

/// The ticks that start after `from`, and by `until`, have been counted as owed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OwnTicks {
    from: Time,
    until: Time,
}

impl OwnTicks {
    pub fn after(from: Time) -> OwnTicks {
        OwnTicks { from, until: from }
    }

    pub fn wait(&mut self, now: Time, watch: &mut Watch) {
        self.owe_until(now - DUE_AFTER, watch);
    }

    /// For the first sight of a tick.
    pub fn see(&mut self, tick: Tick, watch: &mut Watch) {
        let starts = watch.start_of(tick);
        if starts > self.from {
            self.owe_until(starts, watch);
            watch.own_ticks_at(starts).1 += 1;
        }
    }

    fn owe_until(&mut self, until: Time, watch: &mut Watch) {
        let Some(schedule) = watch.schedule().filter(|_| until > self.until) else { return };
        for tick in schedule.tick_at(self.until).next().through(schedule.tick_at(until)) {
            watch.own_ticks_at(schedule.start_of(tick)).0 += 1;
        }
        self.until = until;
    }
}
