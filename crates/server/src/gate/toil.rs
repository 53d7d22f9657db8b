//! How much of its time a gate has no rest. Time that the machine took away counts as work, as it cannot be
//! spent on more players either.

use std::time::{Duration, Instant};

const PERIOD: Duration = Duration::from_millis(200);

pub struct Toil {
    since: Instant,
    /// The shell's total rest at that moment.
    rested: Duration,
}

impl Toil {
    pub fn new(rested: Duration) -> Toil {
        Toil { since: Instant::now(), rested }
    }

    /// In percent, at the end of each period.
    pub fn measure(&mut self, rested: Duration) -> Option<u8> {
        let span = Some(self.since.elapsed()).filter(|&span| span >= PERIOD)?;
        let rest = rested - std::mem::replace(self, Toil::new(rested)).rested;
        Some((100.0 * span.saturating_sub(rest).div_duration_f32(span)) as u8)
    }
}
