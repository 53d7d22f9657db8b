//! How a frontend's thread rests between its turns, and how much of the time it gets no rest.

use std::time::{Duration, Instant};
use std::{io, thread};

use quayside_host::stalls;
use quayside_transport::Hub;

const MEASURE_FOR: Duration = Duration::from_millis(200);
/// Packets in that time. Waking costs several times what a packet does, as it finds the caches cold. So a quiet
/// thread is woken by each packet, and a busy one takes them by the dozen.
const BUSY_ABOVE: u32 = 400;

pub struct Pacer {
    polls: bool,
    since: Instant,
    packets: u32,
    /// Time spent asleep. To be woken late is rest too: that shows a noisy host, and fewer players would not cure it.
    rested: Duration,
}

impl Pacer {
    pub fn new() -> Pacer {
        Pacer { polls: false, since: Instant::now(), packets: 0, rested: Duration::ZERO }
    }

    /// There is work to do in `at_most`, and a busy thread should look again in `next_look`. Unparking ends its rest.
    pub fn rest(&mut self, hub: &mut Hub, at_most: Duration, next_look: Duration) -> io::Result<()> {
        // Strangers get only what players leave, so a rush of handshakes is no sign that there is no room.
        let on_strangers = hub.take_time_spent_on_strangers();
        self.rested += on_strangers;
        crate::effort::leave_out(on_strangers);
        hub.poll_for_packets(self.polls)?;
        stalls::before_rest(false);
        let (from, mut span) = (Instant::now(), at_most.min(hub.patience()));
        if self.polls && !span.is_zero() {
            span = next_look;
            thread::park_timeout(span);
        }
        hub.wait(if self.polls { Duration::ZERO } else { span })?;
        stalls::after_rest(from.checked_add(span));
        self.rested += if span.is_zero() { Duration::ZERO } else { from.elapsed() };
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
