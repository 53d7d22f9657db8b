//! Whether a node has time for its provisional lanes (P9).
//!
//! It says that it is strained before it must miss frames, so that the doors close while those who are in are still served in
//! full. It thins its frames only while it is strained and the venue has declared overload.

use std::time::Duration;

use quayside_cluster::timeouts::FRAME_BUDGET;
use quayside_wire::Time;

/// So many more frames over their budget than within it begin a strain, and as many the other way end it.
const FRAMES_TO_TELL: u32 = 10;

#[derive(Debug, Default)]
pub struct Strain {
    /// When the pass that the worker has began, and whether its lot had missed a frame before it.
    pass: Option<(Time, bool)>,
    /// What the node's own turns have used since. A pass that has ended waits for them, and is no heavier for that.
    worked: Duration,
    /// What the passes of this frame have taken so far, and how many they are.
    frame: (Duration, usize),
    /// What whole frames have lately taken.
    usual: Duration,
    level: u32,
    is_strained: bool,
}

impl Strain {
    pub fn is_strained(&self) -> bool {
        self.is_strained
    }

    pub fn frame_time(&self) -> Duration {
        self.usual
    }

    /// The node has no lot with passes. What its last ones took says nothing of its next.
    pub fn rest(&mut self) {
        *self = Strain { pass: self.pass, ..Strain::default() };
    }

    pub fn begin_pass(&mut self, now: Time, has_missed: bool) {
        (self.pass, self.worked) = (Some((now, has_missed)), Duration::ZERO);
    }

    pub fn worked(&mut self, used: Duration) {
        self.worked += used;
    }

    /// The pass `used` so much of a processor. `lots` is how many have a pass in each frame.
    pub fn end_pass(&mut self, now: Time, used: Duration, lots: usize) {
        let Some((began, has_missed)) = self.pass.take() else { return };
        let took = now.since(began).saturating_sub(self.worked).max(used);
        self.frame = (self.frame.0 + took, self.frame.1 + 1);
        if self.frame.1 >= lots {
            let (took, _) = std::mem::take(&mut self.frame);
            // One stall is one slow frame, however long it is.
            self.usual = (self.usual * 7 + took.min(FRAME_BUDGET * 4)) / 8;
            let is_over = took > FRAME_BUDGET || has_missed;
            self.level =
                if is_over { FRAMES_TO_TELL.min(self.level + 1) } else { self.level.saturating_sub(1) };
            self.is_strained = self.level == FRAMES_TO_TELL || (self.is_strained && self.level > 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pass_that_ends_during_a_step_is_no_strain_and_one_that_is_kept_waiting_is() {
        let is_strained = |step_ms| {
            let (mut strain, ms) = (Strain::default(), Duration::from_millis);
            for _ in 0..FRAMES_TO_TELL {
                strain.begin_pass(Time(0), false);
                strain.worked(ms(step_ms));
                strain.end_pass(Time(0) + ms(26), ms(13), 1);
            }
            strain.is_strained()
        };
        assert_eq!([13, 1].map(is_strained), [false, true]);
    }
}
