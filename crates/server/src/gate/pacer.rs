//! How a frontend's thread rests between its turns, and how much of the time it gets no rest.

use std::io;
use std::time::{Duration, Instant};

use quayside_transport::Hub;

/// Waking costs more than a packet does. So a quiet thread is woken by each, and a busy one looks this often
/// and takes them by the dozen.
const LOOK_EVERY: Duration = Duration::from_millis(2);
const MEASURE_FOR: Duration = Duration::from_millis(200);
/// Packets in that time: four for each look.
const BUSY_ABOVE: u32 = 400;

pub struct Pacer {
    polls: bool,
    since: Instant,
    packets: u32,
    /// Time that the machine took away does not count, as it cannot be spent on more players either.
    rested: Duration,
}

impl Pacer {
    pub fn new() -> Pacer {
        Pacer { polls: false, since: Instant::now(), packets: 0, rested: Duration::ZERO }
    }

    /// After a turn that `began` then. There is work to do in `at_most`.
    pub fn rest(&mut self, hub: &mut Hub, began: Instant, at_most: Duration) -> io::Result<()> {
        let (from, mut span) = (Instant::now(), at_most.min(hub.patience()));
        if self.polls && !span.is_zero() {
            span = LOOK_EVERY.saturating_sub(from - began);
            std::thread::sleep(span);
        }
        hub.wait(if self.polls { Duration::ZERO } else { span })?;
        // The hub sleeps in whole milliseconds.
        self.rested += from.elapsed().min(if self.polls { span } else { span + Duration::from_millis(1) });
        Ok(())
    }

    /// Counts a turn's packets. At the end of each period, returns the percentage of it that had no rest.
    pub fn count(&mut self, packets: u32) -> Option<u8> {
        self.packets += packets;
        let span = Some(self.since.elapsed()).filter(|&span| span >= MEASURE_FOR)?;
        let past = std::mem::replace(self, Pacer { polls: self.packets > BUSY_ABOVE, ..Pacer::new() });
        Some((100.0 * span.saturating_sub(past.rested).div_duration_f32(span)) as u8)
    }
}
