//! Notices a path that has come to lose every long packet, though it carries short ones. QUIC cannot be used on it (RFC 9000, 14), and
//! the short ones would keep the connection alive.

use std::time::{Duration, Instant};

/// Runs of losses, with a shorter packet arriving after each. Where three packets in ten are lost, chance gives so many about once a year.
const RUNS: u8 = 16;
/// A suspicion ends if nothing has added to it for this long.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(2);

#[derive(Debug, Default)]
pub struct BlackHoleDetector(Option<Suspicion>);

/// Every packet that it counts as lost was longer than all that have arrived since the first.
#[derive(Debug)]
struct Suspicion {
    shortest_lost: u16,
    longest_arrived: u16,
    runs: u8,
    is_in_a_run: bool,
    last_lost: Instant,
}

impl BlackHoleDetector {
    #[inline]
    pub fn on_arrived(&mut self, bytes: u16) {
        self.0.take_if(|it| bytes >= it.shortest_lost);
        if let Some(it) = &mut self.0 {
            (it.longest_arrived, it.is_in_a_run) = (it.longest_arrived.max(bytes), false);
        }
    }

    #[cold]
    pub fn on_lost(&mut self, now: Instant, bytes: u16) {
        self.0.take_if(|it| now >= it.last_lost + FORGOTTEN_AFTER);
        let first = Suspicion {
            shortest_lost: bytes,
            longest_arrived: 0,
            runs: 0,
            is_in_a_run: false,
            last_lost: now,
        };
        let it = self.0.get_or_insert(first);
        if bytes > it.longest_arrived {
            it.runs = it.runs.saturating_add((!it.is_in_a_run).into());
            (it.shortest_lost, it.is_in_a_run, it.last_lost) = (it.shortest_lost.min(bytes), true, now);
        }
    }

    #[inline]
    pub fn is_sure(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.runs >= RUNS)
    }
}
