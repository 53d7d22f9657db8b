//! Tells from acknowledgements that a path has stood still, and so has delivered in a bunch all that was sent meanwhile.

use std::time::{Duration, Instant};

use super::tuning::MAX_ACK_DELAY_MS;

/// A path that has grown longer, or has a queue, delays every packet. That counts only as it begins.
const LONG_ONES_APART: Duration = Duration::from_secs(1);
const LONGEST_ACK_DELAY: Duration = Duration::from_millis(MAX_ACK_DELAY_MS as u64);
/// QUIC's default, which browsers keep to.
const BROWSERS_ACK_DELAY: Duration = Duration::from_millis(25);

pub struct HoldUps {
    /// What the peer's own wait and the path's jitter add to a round trip. Browsers wait a tenth as long as our own clients.
    usual_us: u32,
    was_held_up: bool,
    last_long_one: Instant,
}

impl HoldUps {
    pub fn new(now: Instant) -> HoldUps {
        HoldUps { usual_us: LONGEST_ACK_DELAY.as_micros() as u32, was_held_up: false, last_long_one: now }
    }

    /// The oldest packet that an acknowledgement covers was so much slower than the empty path. Returns whether it was held up.
    pub fn judge(&mut self, now: Instant, delay: Duration) -> bool {
        let usual = Duration::from_micros(self.usual_us.into());
        self.usual_us = (15 * self.usual_us + delay.min(LONGEST_ACK_DELAY).as_micros() as u32) / 16;
        let was_held_up = std::mem::replace(&mut self.was_held_up, delay > BROWSERS_ACK_DELAY + 2 * usual);
        if delay > LONGEST_ACK_DELAY {
            return now > std::mem::replace(&mut self.last_long_one, now) + LONG_ONES_APART;
        }
        self.was_held_up && !was_held_up
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of thirty acknowledgements a second, after the first three seconds.
    fn found(delay_ms: impl Fn(u64) -> u64) -> Vec<u64> {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut hold_ups = HoldUps::new(start);
        (0..600).filter(|&nth| hold_ups.judge(start + ms(33 * nth), ms(delay_ms(nth))) && nth >= 90).collect()
    }

    #[test]
    fn each_short_stall_is_seen_behind_a_peer_that_acknowledges_promptly() {
        let stall = |nth| [(200, 60), (215, 130), (300, 400)].iter().find(|it| it.0 == nth).map(|it| it.1);
        assert_eq!(found(|nth| stall(nth).unwrap_or(nth * 7 % 25)), [200, 215, 300]);
    }

    #[test]
    fn a_peers_own_wait_is_none_and_a_longer_path_counts_only_at_first() {
        assert_eq!(found(|nth| nth * 67 % 155), [0; 0]);
        assert_eq!(found(|nth| if nth < 200 { 10 } else { 300 }), [200]);
        assert_eq!(found(|nth| if nth < 200 { 10 } else { 120 }), [200]);
    }
}
