//! Notices a path that delivers in a bunch what its gate had sent over time, as after it has stood still. A second then holds more than
//! was sent in one, and only the player can see that. See `journal/a-path-that-bunches.md`.

use std::time::Duration;

use quayside_wire::{SendTime, TICK};
use serde::{Deserialize, Serialize};

/// A bunch is told of for two or more of these, so for at least the second that it is part of.
const PERIOD: Duration = Duration::from_millis(500);
/// Any more is likelier to be a stall of the player's program than of their path.
const MOST_MS: i64 = 600;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Bunching {
    /// When the latest message was sent, and when it came.
    last: Option<(SendTime, Duration)>,
    /// Its way down, which may be off by any one amount.
    delay_us: i64,
    /// This one, and those before it.
    periods: [Period; 3],
    period_ends: Duration,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Period {
    /// Of the messages that came in order, and of those that did not.
    longest_us: i64,
    longest_overtaken_us: i64,
    overtaken: i64,
    most_ms: u16,
}

impl Period {
    /// One message that strays brings only one tick's traffic, however late it is.
    fn longest_us(self) -> i64 {
        self.longest_overtaken_us.clamp(self.longest_us, self.longest_us + self.overtaken * micros(TICK))
    }
}

fn micros(span: Duration) -> i64 {
    span.as_micros() as i64
}

impl Bunching {
    /// Once for each message.
    pub fn note(&mut self, now: Duration, sent: SendTime, is_latest: bool) {
        let (last_sent, came) = *self.last.get_or_insert((sent, now));
        let later_us = self.delay_us + micros(now.saturating_sub(came));
        if is_latest {
            (self.last, self.delay_us) = (Some((sent, now)), later_us - micros(sent.since(last_sent)));
        }
        if now >= self.period_ends {
            self.period_ends = now + PERIOD;
            self.periods.rotate_right(1);
            let [longest_us, longest_overtaken_us] = [self.delay_us; 2];
            self.periods[0] = Period { longest_us, longest_overtaken_us, ..Period::default() };
        }
        let [present, before, _] = &mut self.periods;
        if is_latest {
            present.longest_us = present.longest_us.max(self.delay_us);
        } else {
            let delay_us = later_us + micros(last_sent.since(sent));
            present.longest_overtaken_us = present.longest_overtaken_us.max(delay_us);
            present.overtaken += 1;
        }
        let gained_ms = (present.longest_us().max(before.longest_us()) - self.delay_us) / 1_000;
        present.most_ms = present.most_ms.max(gained_ms.min(MOST_MS) as u16);
    }

    /// The most by which a message has lately been quicker than one before it.
    pub fn most_ms(&self) -> u16 {
        self.periods.iter().map(|period| period.most_ms).fold(0, u16::max)
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::Time;

    use super::*;

    /// After each of 200 messages, which the gate sends when it is told and the path delays as it is told.
    fn seen(sent_ms: impl Fn(u64) -> u64, came_ms: impl Fn(u64) -> u64) -> Vec<u16> {
        let mut bunching = Bunching::default();
        Vec::from_iter((0..200).map(sent_ms).map(|sent| {
            bunching.note(Duration::from_millis(came_ms(sent)), SendTime::of(Time(1_000 * sent)), true);
            bunching.most_ms()
        }))
    }

    #[test]
    fn a_path_that_stands_still_is_told_of_for_the_next_second_and_then_forgotten() {
        let seen =
            seen(|nth| 32 * nth, |sent| 50 + if (1_600..1_900).contains(&sent) { 1_900 } else { sent });
        assert_eq!((seen[49], seen[60], seen[91], seen[140]), (0, 300, 300, 0));
    }

    #[test]
    fn a_bunch_counts_in_any_order_and_a_stray_counts_as_one_tick() {
        let after = |sent_and_came_ms: &[(u64, u64)]| {
            let (mut bunching, mut latest) = (Bunching::default(), 0);
            for &(sent, came) in sent_and_came_ms {
                latest = sent.max(latest);
                bunching.note(Duration::from_millis(came), SendTime::of(Time(1_000 * sent)), sent == latest);
            }
            bunching.most_ms()
        };
        assert_eq!(after(&[(0, 0), (96, 160), (32, 160), (160, 160), (64, 160), (128, 160)]), 128);
        assert_eq!(after(&[(0, 0), (400, 400), (32, 400)]), 33);
    }

    #[test]
    fn a_longer_path_a_growing_queue_and_a_gate_that_stalls_are_no_bunch() {
        let longer = seen(|nth| 32 * nth, |sent| sent + if sent < 2_000 { 10 } else { 300 });
        let queue = seen(|nth| 32 * nth, |sent| sent * 5 / 4);
        let stalls = seen(|nth| 32 * nth.next_multiple_of(8), |sent| sent + 50);
        assert_eq!([longer, queue, stalls].concat().into_iter().max(), Some(0));
    }
}
