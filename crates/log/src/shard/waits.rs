//! How far a shard's seals have fallen behind the clock. Refusals go on coming meanwhile, and answers have to age
//! without seals, or the answer windows would fill.

use std::time::Duration;

use quayside_wire::{TICK, Time};

/// A shorter wait is made up for by seals that catch up, which age the answers themselves.
const COUNTED_AFTER: Duration = Duration::from_secs(4);
/// So a clock that jumps makes no answer old before its time. Those who send so seldom fill no answer window.
const MOST_TICKS_IN_A_BATCH: u32 = 3;

#[derive(Debug, Default)]
pub struct Waits {
    /// The time up to here has been counted, or is not to be.
    counted: Option<Time>,
}

impl Waits {
    /// The ticks' time to log with a batch that is proposed now, and that seals so many ticks. Each pays for one tick's
    /// time, or a venue that crawls would never count as waiting.
    pub fn take(&mut self, now: Time, seals: u32) -> u8 {
        let counted = self.counted.map_or(Time::NEVER, |it| it + TICK * seals).min(now + COUNTED_AFTER);
        let counted = counted.max(now - TICK * MOST_TICKS_IN_A_BATCH);
        let ticks = now.since(counted).as_micros().div_euclid(TICK.as_micros()) as u32;
        self.counted = Some(counted + TICK * ticks);
        ticks as u8
    }
}
