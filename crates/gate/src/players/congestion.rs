//! Finds out that a player's line carries less than they are sent, from their receipts.
//!
//! Neither sign will do alone. Radio loses packets that no thinning would save, and a path can simply get longer. So
//! a line is too thin when its delay keeps growing, when it is both delayed and losing, or when it loses very much.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::{Receipt, Time};

/// Receipts are judged together over at least this long.
const WINDOW: Duration = Duration::from_millis(400);
const MOST_UNRECEIPTED: usize = 128;
/// Delay beyond the empty path's: under the first there is no queue, and over the second there may be one.
const EMPTY_MS: u32 = 35;
const QUEUED_MS: u32 = 70;
/// It takes this many rises, each of this much, to tell a queue from a path that has become longer. That is two rises,
/// as the way up and the way down show it at different times, and jitter can add one.
const RISES: u8 = 5;
const RISE_MS: u32 = 25;
/// Delay that has not risen for this many windows, with nothing lost, is the path's.
const SETTLED_AFTER: u8 = 4;
/// Shares of what was sent that arrived in the same time. A window may look slow by chance, and two in a row do when
/// a path grows longer. So it takes two that lose packets, or twice as many that do not.
const SLOW_WITH_A_QUEUE: f32 = 0.85;
const SLOW: f32 = 0.7;
const SLOW_WINDOWS: u8 = 4;
/// Of what the line has delivered. The rest drains the queue.
const CUT_TO: f32 = 0.8;
/// In each window without a queue, in bytes a second.
const RAISE_BY: usize = 250;
/// Once the rate is this much more than the line then delivered, the trouble is over, and each raise doubles what it is over by.
const OVER_AT: f32 = 1.1;
/// The empty path's round trip is the least of this many windows, or twice as many.
const BASE_WINDOWS: u8 = 20;

#[derive(Clone, Copy, Debug)]
struct Sent {
    serial: u16,
    /// Low bits of the time in milliseconds.
    at_ms: u32,
    /// All that the player was sent since the message before.
    bytes: u16,
}

#[derive(Clone, Copy, Debug, Default)]
struct Window {
    /// When the last message before it was sent, and when its receipt would have come with no wait.
    sent_ms: u32,
    echoed_ms: u32,
    sent_bytes: u32,
    arrived_bytes: u32,
    least_trip_ms: Option<u32>,
}

#[derive(Debug, Default)]
pub struct Congestion {
    sent: VecDeque<Sent>,
    window: Option<Window>,
    /// The least round trip in the present run of windows and in the one before, and the length of the present one.
    bases_ms: [Option<u32>; 2],
    base_windows: u8,
    /// How often the queue has risen since it was last empty, and to what.
    rises: (u8, u32),
    level_windows: u8,
    slow_windows: u8,
    /// What was sent before the last cut says nothing of the rate after it.
    cut_at_ms: Option<u32>,
    /// Bytes a second, with overheads.
    limit: Option<usize>,
    over_at: usize,
}

fn millis(time: Time) -> u32 {
    (time.0 / 1_000) as u32
}

impl Congestion {
    #[inline]
    pub fn prefetch_queue(&self) {
        self.sent.back().into_iter().for_each(crate::prefetch::prefetch);
    }

    #[inline]
    pub fn prefetch_oldest(&self) {
        self.sent.front().into_iter().for_each(crate::prefetch::prefetch);
    }

    pub fn limit(&self) -> Option<usize> {
        self.limit
    }

    /// Whether a receipt that has `arrived` should have told of a later message than it did.
    pub fn has_overdue(&self, arrived: Time) -> bool {
        let trip_ms = self.bases_ms.iter().flatten().min().unwrap_or(&0);
        self.sent
            .front()
            .is_some_and(|sent| millis(arrived).wrapping_sub(sent.at_ms) as i32 > (trip_ms + EMPTY_MS) as i32)
    }

    pub fn note_sent(&mut self, now: Time, serial: u16, bytes: usize) {
        if self.sent.len() == MOST_UNRECEIPTED {
            self.sent.pop_front();
            self.window = None;
        }
        self.sent.push_back(Sent { serial, at_ms: millis(now), bytes: bytes.try_into().unwrap_or(u16::MAX) });
    }

    /// `wanted` is the rate that the player has asked for.
    pub fn hear(&mut self, arrived: Time, receipt: Receipt, wanted: usize) {
        let age = |sent: &Sent| receipt.serial.wrapping_sub(sent.serial) as i16;
        let (mut window, mut last) = (self.window.unwrap_or_default(), None);
        while let Some(sent) = self.sent.pop_front_if(|sent| age(sent) >= 0) {
            let is_lost = receipt.heard.checked_shr(age(&sent) as u32).is_some_and(|heard| heard & 1 == 0);
            window.sent_bytes += u32::from(sent.bytes);
            window.arrived_bytes += if is_lost { 0 } else { sent.bytes.into() };
            last = Some(sent).filter(|sent| age(sent) == 0);
        }
        let Some(last) = last else { return };
        let echoed_ms = millis(arrived).wrapping_sub(receipt.waited_ms.into());
        let trip_ms = (echoed_ms.wrapping_sub(last.at_ms) as i32).max(0) as u32;
        window.least_trip_ms = Some(window.least_trip_ms.unwrap_or(trip_ms).min(trip_ms));
        let spans = [last.at_ms.wrapping_sub(window.sent_ms), echoed_ms.wrapping_sub(window.echoed_ms)];
        if self.window.is_some() && spans[0] < WINDOW.as_millis() as u32 {
            self.window = Some(window);
            return;
        }
        if self.window.is_some() {
            self.judge(millis(arrived), window, spans, wanted);
        }
        self.window = Some(Window { sent_ms: last.at_ms, echoed_ms, ..Window::default() });
    }

    fn judge(&mut self, now_ms: u32, window: Window, [sending_ms, arriving_ms]: [u32; 2], wanted: usize) {
        let queue_ms = self.queue_ms(window.least_trip_ms.unwrap_or(0));
        if self.cut_at_ms.take_if(|cut| (window.sent_ms.wrapping_sub(*cut) as i32) >= 0).is_some() {
            // The queue is as long as it will get, and is held against this.
            self.rises = (RISES - 1, queue_ms);
            return;
        } else if self.cut_at_ms.is_some() {
            return;
        }
        let rate = |bytes: u32, millis: u32| bytes as f32 * 1_000.0 / millis.clamp(1, i32::MAX as u32) as f32;
        let (sent, delivered) =
            (rate(window.sent_bytes, sending_ms), rate(window.arrived_bytes, arriving_ms));
        let is_slow = delivered < sent * if queue_ms > QUEUED_MS { SLOW_WITH_A_QUEUE } else { SLOW };
        let has_lost = window.arrived_bytes < window.sent_bytes;
        let is_lossy = (window.arrived_bytes as f32) < window.sent_bytes as f32 * SLOW_WITH_A_QUEUE;
        self.slow_windows = if is_slow { self.slow_windows + 1 + u8::from(is_lossy) } else { 0 };
        self.level_windows = if has_lost { 0 } else { self.level_windows.saturating_add(1) };
        // A queue would have drained after a cut. So that cut was for a longer path and chance losses.
        let is_undrained = queue_ms > QUEUED_MS && queue_ms.saturating_add(RISE_MS) > self.rises.1;
        if queue_ms < EMPTY_MS {
            // A line that is known to be thin needs no second look.
            self.rises = (if self.limit.is_some() { RISES - 1 } else { 0 }, EMPTY_MS);
        } else if queue_ms >= self.rises.1.saturating_add(RISE_MS) {
            (self.rises, self.level_windows) = ((self.rises.0 + 1, queue_ms), 0);
        } else if self.level_windows >= SETTLED_AFTER && (self.limit.is_none() || is_undrained) {
            (self.rises.0, self.limit, self.bases_ms) = (0, None, [window.least_trip_ms, None]);
        }
        if self.slow_windows >= SLOW_WINDOWS || self.rises.0 >= RISES {
            self.limit = Some((delivered.min(sent) * CUT_TO) as usize);
            self.over_at = (delivered.min(sent) * OVER_AT) as usize;
            (self.cut_at_ms, self.slow_windows, self.rises.0) = (Some(now_ms), 0, 0);
        } else if queue_ms < EMPTY_MS && !is_slow {
            let raised = |limit: usize| limit + RAISE_BY.max(limit.saturating_sub(self.over_at));
            self.limit = self.limit.map(raised).filter(|&limit| limit < wanted);
        }
    }

    fn queue_ms(&mut self, trip_ms: u32) -> u32 {
        self.base_windows = (self.base_windows + 1) % BASE_WINDOWS;
        if self.base_windows == 0 {
            self.bases_ms = [None, self.bases_ms[0]];
        }
        self.bases_ms[0] = Some(self.bases_ms[0].unwrap_or(trip_ms).min(trip_ms));
        trip_ms - self.bases_ms.into_iter().flatten().min().unwrap_or(trip_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a line that carries everything is ever taken for a thin one. Its delay each way is a function of the time.
    fn is_cut(seed: u64, delay_ms: impl Fn(u64) -> u64) -> bool {
        last_limited(seed, delay_ms, |_| u64::MAX).is_some()
    }

    /// `heard` is what a receipt of that time says.
    fn last_limited(seed: u64, delay_ms: impl Fn(u64) -> u64, heard: impl Fn(u64) -> u64) -> Option<u64> {
        let mut limited = None;
        let (mut random, mut congestion) = (fastrand::Rng::with_seed(seed), Congestion::default());
        let (mut down, mut up, mut latest, mut next_receipt) = (Vec::new(), Vec::new(), None, 0);
        for now in 0..9_000 {
            if now % 33 == 0 {
                congestion.note_sent(Time(now * 1_000), (now / 33) as u16, 1_170);
                down.push((now + delay_ms(now) + random.u64(..30), (now / 33) as u16));
            }
            latest = down.extract_if(.., |it| it.0 <= now).map(|it| (it.1, now)).chain(latest).max();
            if let Some((serial, came)) = latest.filter(|_| now >= next_receipt) {
                let receipt = Receipt { serial, waited_ms: (now - came) as u16, heard: heard(now) };
                up.push((now + delay_ms(now) + random.u64(..30), receipt));
                next_receipt = now + random.u64(200..300);
            }
            for (_, receipt) in up.extract_if(.., |it| it.0 <= now) {
                congestion.hear(Time(now * 1_000), receipt, 37_500);
            }
            limited = congestion.limit().map(|_| now).or(limited);
        }
        limited
    }

    #[test]
    fn a_cut_for_losses_just_as_a_path_grows_longer_is_undone() {
        let ends = Vec::from_iter((0..50).filter_map(|seed| {
            let heard = |now| if (2_500..3_700).contains(&now) { !0b1100 } else { u64::MAX };
            last_limited(seed, |now| if now >= 2_000 { 180 } else { 30 }, heard)
        }));
        assert!(ends.len() > 25 && ends.iter().all(|&end| end < 8_500), "{ends:?}");
    }

    #[test]
    fn a_path_that_grows_longer_both_ways_is_never_taken_for_a_thin_line() {
        let cuts = (0..600).filter(|&seed| {
            let (usual, from) = (15 + seed * 7 % 285, 2_000 + seed * 13 % 1_000);
            is_cut(seed, |now| usual + if now >= from { 150 } else { 0 })
        });
        assert_eq!(cuts.count(), 0);
    }

    #[test]
    fn a_client_that_stalls_now_and_then_on_a_longer_path_is_never_taken_for_a_thin_line() {
        let cuts = (0..600).filter(|&seed| {
            let (usual, every, stall) = (15 + seed * 7 % 285, 1_500 + seed * 11 % 1_500, 100 + seed % 101);
            is_cut(seed, |now| usual + stall.saturating_sub(now % every) + if now >= 3_000 { 150 } else { 0 })
        });
        assert_eq!(cuts.count(), 0);
    }
}
