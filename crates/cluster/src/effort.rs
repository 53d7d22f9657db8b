//! Tells the directors how much processor time a part uses, by which they reckon the venue's room.
//!
//! It is time that was used, and not time that has passed, so a machine that is kept from running adds nothing to it.

use std::time::Duration;

use crate::protocol::message::{Computer, Effort};
use crate::timeouts::LOAD_TOLD_EVERY;
use crate::{Layout, Outbox};

/// Less is not told, so that hundreds of spares say nothing.
const LEAST_PERCENT: u16 = 2;

/// Processor time since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Used {
    /// By the thread that runs the part.
    pub by_turns: Duration,
    /// By all others.
    pub by_jobs: Duration,
}

#[derive(Debug)]
pub struct EffortMeter {
    layout: Layout,
    computer: Computer,
    /// With the uptime.
    last: (Duration, Used),
}

impl EffortMeter {
    pub fn new(layout: Layout, computer: Computer) -> EffortMeter {
        EffortMeter { layout, computer, last: Default::default() }
    }

    /// Called in every turn. It asks for no turn of its own: a part that has none uses no time.
    pub fn wake<Job>(&mut self, uptime: Duration, used: impl FnOnce() -> Used, out: &mut Outbox<Job>) {
        if uptime < self.last.0 + LOAD_TOLD_EVERY {
            return;
        }
        let used = used();
        let (then, before) = std::mem::replace(&mut self.last, (uptime, used));
        let percent = |time: Duration| (100.0 * time.div_duration_f32(uptime - then)).round() as u16;
        let turns_percent = percent(used.by_turns.saturating_sub(before.by_turns));
        let all_percent = turns_percent.saturating_add(percent(used.by_jobs.saturating_sub(before.by_jobs)));
        // Or all the spares that start on one computer would tell of their starting.
        if all_percent >= LEAST_PERCENT && !then.is_zero() {
            let effort = Effort { computer: self.computer, turns_percent, all_percent };
            self.layout.directors().for_each(|director| out.send(director, effort));
        }
    }
}
