//! How a frontend's thread rests between its turns, and how much of the time it gets no rest.

use std::io;
use std::time::{Duration, Instant};

use quayside_transport::Hub;

use crate::rest::Rest;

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
    rests_from: Option<Instant>,
}

impl Pacer {
    pub fn new() -> Pacer {
        Pacer { polls: false, since: Instant::now(), packets: 0, rested: Duration::ZERO, rests_from: None }
    }

    /// There is work to do in `at_most`, and a busy thread should look again in `next_look`. Unparking ends its rest.
    pub fn rest(&mut self, hub: &mut Hub, at_most: Duration, next_look: Duration) -> io::Result<Rest> {
        // Strangers get only what players leave, so a rush of handshakes is no sign that there is no room.
        let on_strangers = hub.take_time_spent_on_strangers();
        self.rested += on_strangers;
        crate::effort::leave_out(on_strangers);
        hub.poll_for_packets(self.polls)?;
        let span = at_most.min(hub.patience());
        let span = if self.polls && !span.is_zero() { next_look } else { span };
        self.rests_from = (!span.is_zero()).then(Instant::now);
        Ok(if self.polls { Rest::parked(span) } else { Rest::listening(span) })
    }

    /// The rest is over.
    pub fn wake(&mut self, hub: &mut Hub) -> io::Result<()> {
        self.rested += self.rests_from.take().map_or(Duration::ZERO, |from| from.elapsed());
        hub.wait(Duration::ZERO)
    }

    /// Counts a turn's packets. At the end of each period, returns the percentage of it that had no rest.
    pub fn count(&mut self, packets: u32) -> Option<u8> {
        self.packets += packets;
        let span = Some(self.since.elapsed()).filter(|&span| span >= MEASURE_FOR)?;
        let past = std::mem::replace(self, Pacer { polls: self.packets > BUSY_ABOVE, ..Pacer::new() });
        Some((100.0 * span.saturating_sub(past.rested).div_duration_f32(span)) as u8)
    }
}
