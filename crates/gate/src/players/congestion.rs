//! Finds out that a player's line carries less than they are sent, from their receipts.
//!
//! Radio loses packets that no thinning would save, a path can simply get longer, and either end can stall. But all of those
//! deliver in full between times. So a line is thin only if its delay keeps growing, or if it falls short in window after window.
//! And a cut that changes nothing is undone. Delay is that of the way down alone: the player's clock against the gate's.
//! See `journal/the-far-crowd-with-room.md`.

use std::collections::VecDeque;
use std::time::Duration;

use quayside_wire::{Receipt, Time};

/// Receipts are judged together over at least this long.
const WINDOW: Duration = Duration::from_millis(400);
const MOST_UNRECEIPTED: usize = 128;
/// Delay beyond the empty path's: under the first there is no queue, and over the second there may be one.
const EMPTY_MS: u16 = 35;
const QUEUED_MS: u16 = 70;
/// It takes this many rises, each of this much, to tell a queue from a path that has become longer. That is one rise, and
/// jitter and a stall can each add one.
const RISES: u8 = 4;
const RISE_MS: u16 = 25;
/// Delay that has neither risen nor drained for this many windows is the path's. So is loss that outlasts a cut for as long.
const SETTLED_AFTER: u8 = 3;
/// Shares of what was sent that arrived in the same time, beyond the line's usual losses. Under the last, a window counts twice.
const SHORT_ONCE_THIN: f32 = 0.9;
const SHORT_WITH_A_QUEUE: f32 = 0.8;
const SHORT: f32 = 0.7;
const FAR_SHORT: f32 = 0.45;
const SHORT_WINDOWS: u8 = 4;
/// Of what the line has delivered. The rest drains the queue.
const CUT_TO: f32 = 0.8;
/// In each window without a queue, in bytes a second.
const RAISE_BY: usize = 250;
/// Once the rate is this much more than the line then delivered, the trouble is over, and each raise doubles what it is over by.
const OVER_AT: f32 = 1.1;
/// The empty path's delay is the least of this many windows, or twice as many. Usual losses are a mean over as many.
const BASE_WINDOWS: u8 = 20;

/// Times here are the low bits of milliseconds.
#[derive(Clone, Copy, Debug)]
struct Sent {
    at_ms: u16,
    /// All that the player was sent since the message before.
    bytes: u16,
}

#[derive(Clone, Copy, Debug, Default)]
struct Window {
    /// When the last message before it was sent, and when it came by the player's clock.
    sent_ms: u16,
    came_ms: u16,
    sent_bytes: u32,
    arrived_bytes: u32,
    least_delay_ms: Option<u16>,
}

/// The least of some delays in the present run of windows, and in the one before. They may be off by any one amount.
#[derive(Clone, Copy, Debug, Default)]
struct Least([Option<u16>; 2]);

impl Least {
    fn note(&mut self, delay_ms: u16) {
        self.0[0] = Some(earlier(self.0[0], delay_ms));
    }

    fn begin_run(&mut self) {
        self.0 = [None, self.0[0]];
    }

    fn get(self) -> Option<u16> {
        self.0[0].map(|present| earlier(self.0[1], present)).or(self.0[1])
    }
}

fn earlier(one: Option<u16>, other: u16) -> u16 {
    one.filter(|one| (one.wrapping_sub(other) as i16) < 0).unwrap_or(other)
}

/// Some windows in a row.
#[derive(Clone, Copy, Debug, Default)]
struct Run {
    windows: u8,
    sent_bytes: u32,
    arrived_bytes: u32,
    /// The most that any of them delivered, in bytes a second.
    best_rate: f32,
}

impl Run {
    fn add(&mut self, window: Window, delivered: f32, counts_for: u8) {
        self.windows += counts_for;
        self.sent_bytes += window.sent_bytes;
        self.arrived_bytes += window.arrived_bytes;
        self.best_rate = self.best_rate.max(delivered);
    }

    fn loss(self) -> f32 {
        1.0 - self.arrived_bytes as f32 / self.sent_bytes.max(1) as f32
    }
}

#[derive(Debug, Default)]
#[repr(C)]
pub struct Congestion {
    /// The newest is the one before `next_serial`.
    sent: VecDeque<Sent>,
    next_serial: u16,
    /// Bytes a second, with overheads.
    limit: Option<u16>,
    window: Option<Window>,
    trip_ms: Least,
    path_ms: Least,
    base_windows: u8,
    /// How often the queue has risen since it was last empty, and to what.
    rises: (u8, u16),
    level_windows: u8,
    /// What was sent before the last cut says nothing of the rate after it.
    cut_at_ms: Option<u16>,
    over_at: u16,
    short: Run,
    usual_loss: f32,
    /// After a cut for losses alone: what share was being lost, and the windows since.
    trial: Option<(f32, Run)>,
}

fn millis(time: Time) -> u16 {
    (time.0 / 1_000) as u16
}

impl Congestion {
    /// Of its start, which is all that sending reads.
    pub const SENDING_BYTES: usize = std::mem::offset_of!(Congestion, limit);

    #[inline]
    pub fn prefetch_queue(&self) {
        self.sent.back().into_iter().for_each(crate::prefetch::prefetch);
    }

    #[inline]
    pub fn prefetch_oldest(&self) {
        self.sent.front().into_iter().for_each(crate::prefetch::prefetch);
    }

    pub fn limit(&self) -> Option<usize> {
        self.limit.map(usize::from)
    }

    /// Whether a receipt that has `arrived` should have told of a later message than it did.
    pub fn has_overdue(&self, arrived: Time) -> bool {
        let longest_ms = i32::from(self.trip_ms.get().unwrap_or(0)) + i32::from(EMPTY_MS);
        self.sent
            .front()
            .is_some_and(|sent| i32::from(millis(arrived).wrapping_sub(sent.at_ms) as i16) > longest_ms)
    }

    /// The usual bytes of the messages that no receipt has told of yet, and the age of the first.
    pub fn unreceipted(&self, now: Time) -> (usize, Duration) {
        let age_ms = self.sent.front().map_or(0, |sent| millis(now).wrapping_sub(sent.at_ms) as i16);
        let bytes: usize = self.sent.iter().map(|sent| usize::from(sent.bytes)).sum();
        (bytes / self.sent.len().max(1), Duration::from_millis(age_ms.max(0) as u64))
    }

    /// Serials rise by one.
    #[inline]
    pub fn note_sent(&mut self, now: Time, serial: u16, bytes: usize) {
        if self.sent.len() == MOST_UNRECEIPTED {
            self.sent.pop_front();
            self.window = None;
        }
        self.sent.push_back(Sent { at_ms: millis(now), bytes: bytes.try_into().unwrap_or(u16::MAX) });
        self.next_serial = serial.wrapping_add(1);
    }

    /// `wanted` is the rate that the player has asked for.
    pub fn hear(&mut self, arrived: Time, receipt: Receipt, wanted: usize) {
        let later = usize::from(self.next_serial.wrapping_sub(receipt.serial).wrapping_sub(1));
        let Some(last_nth) = self.sent.len().checked_sub(later + 1) else { return };
        let (mut window, last) = (self.window.unwrap_or_default(), self.sent[last_nth]);
        for (sent, age) in self.sent.drain(..=last_nth).rev().zip(0..) {
            let is_lost = receipt.heard.checked_shr(age).is_some_and(|heard| heard & 1 == 0);
            window.sent_bytes += u32::from(sent.bytes);
            window.arrived_bytes += if is_lost { 0 } else { sent.bytes.into() };
        }
        let trip_ms = millis(arrived).wrapping_sub(receipt.waited_ms).wrapping_sub(last.at_ms);
        self.trip_ms.note((trip_ms as i16).max(0) as u16);
        window.least_delay_ms =
            Some(earlier(window.least_delay_ms, receipt.came_ms.wrapping_sub(last.at_ms)));
        let spans = [last.at_ms.wrapping_sub(window.sent_ms), receipt.came_ms.wrapping_sub(window.came_ms)];
        if self.window.is_some() && spans[0] < WINDOW.as_millis() as u16 {
            self.window = Some(window);
            return;
        }
        if self.window.is_some() {
            self.judge(millis(arrived), window, spans, wanted);
        }
        self.window = Some(Window { sent_ms: last.at_ms, came_ms: receipt.came_ms, ..Window::default() });
    }

    fn judge(&mut self, now_ms: u16, window: Window, [sending_ms, arriving_ms]: [u16; 2], wanted: usize) {
        let queue_ms = self.queue_ms(window.least_delay_ms.unwrap_or(0));
        if self.cut_at_ms.take_if(|cut| (window.sent_ms.wrapping_sub(*cut) as i16) >= 0).is_some() {
            // The queue is as long as it will get, and is held against this.
            (self.rises, self.level_windows) = ((RISES - 1, queue_ms), 0);
            return;
        } else if self.cut_at_ms.is_some() {
            return;
        }
        let rate = |bytes: u32, millis: u16| bytes as f32 * 1_000.0 / f32::from(millis.max(1));
        let sent = rate(window.sent_bytes, sending_ms);
        let delivered = rate(window.arrived_bytes, arriving_ms).min(sent);
        let share = delivered / sent / (1.0 - self.usual_loss);
        let is_short = share
            < match self.limit {
                Some(_) => SHORT_ONCE_THIN,
                None if queue_ms > QUEUED_MS => SHORT_WITH_A_QUEUE,
                None => SHORT,
            };
        if is_short {
            self.short.add(window, delivered, 1 + u8::from(share < FAR_SHORT));
        } else {
            let loss = 1.0 - window.arrived_bytes as f32 / window.sent_bytes.max(1) as f32;
            if self.limit.is_none() {
                self.usual_loss += (loss - self.usual_loss) / f32::from(BASE_WINDOWS);
            }
            self.short = Run::default();
        }
        self.follow_queue(queue_ms, window, is_short);
        self.follow_trial(queue_ms, window, delivered);
        if self.short.windows >= SHORT_WINDOWS || self.rises.0 >= RISES {
            let short = std::mem::take(&mut self.short);
            let carried = short.best_rate.max(delivered);
            let is_for_losses = self.limit.is_none() && queue_ms <= QUEUED_MS;
            self.trial = is_for_losses.then(|| (short.loss(), Run::default()));
            (self.limit, self.over_at) = (Some((carried * CUT_TO) as u16), (carried * OVER_AT) as u16);
            (self.cut_at_ms, self.rises.0) = (Some(now_ms), 0);
        } else if queue_ms < EMPTY_MS && !is_short {
            let raised = |limit: usize| limit + RAISE_BY.max(limit.saturating_sub(self.over_at.into()));
            self.limit = self.limit().map(raised).filter(|&limit| limit < wanted).map(|limit| limit as u16);
        }
    }

    fn follow_queue(&mut self, queue_ms: u16, window: Window, is_short: bool) {
        self.level_windows = if is_short { 0 } else { self.level_windows.saturating_add(1) };
        // A queue would have drained after a cut.
        let is_undrained = queue_ms > QUEUED_MS && queue_ms.saturating_add(RISE_MS) > self.rises.1;
        if queue_ms < EMPTY_MS {
            // A line that is known to be thin needs no second look.
            self.rises = (if self.limit.is_some() { RISES - 1 } else { 0 }, EMPTY_MS);
        } else if queue_ms >= self.rises.1.saturating_add(RISE_MS) {
            (self.rises, self.level_windows) = ((self.rises.0 + 1, queue_ms), 0);
        } else if self.level_windows >= SETTLED_AFTER && (self.limit.is_none() || is_undrained) {
            (self.rises.0, self.limit, self.path_ms) = (0, None, Least([window.least_delay_ms, None]));
        }
    }

    /// A line that loses as much of less is not thin.
    fn follow_trial(&mut self, queue_ms: u16, window: Window, delivered: f32) {
        self.trial.iter_mut().for_each(|(_, since)| since.add(window, delivered, 1));
        if let Some((loss, since)) = self.trial.take_if(|(_, since)| since.windows >= SETTLED_AFTER)
            && since.loss() > loss / 3.0
            && queue_ms <= QUEUED_MS
        {
            (self.limit, self.rises.0, self.short) = (None, 0, Run::default());
            self.usual_loss = loss.midpoint(since.loss()).min(1.0 - FAR_SHORT);
        }
    }

    fn queue_ms(&mut self, delay_ms: u16) -> u16 {
        self.base_windows = (self.base_windows + 1) % BASE_WINDOWS;
        if self.base_windows == 0 {
            self.path_ms.begin_run();
            self.trip_ms.begin_run();
        }
        self.path_ms.note(delay_ms);
        delay_ms.wrapping_sub(self.path_ms.get().unwrap_or(delay_ms))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In bytes a second: a newcomer's, who is sent all that the budget allows.
    const WANTED: usize = 35_000;

    #[derive(Clone, Copy)]
    struct Line<'a> {
        /// Each way, by the time.
        delay_ms: &'a dyn Fn(u64) -> u64,
        /// The chance that a packet is lost, after one that came and after one that was lost.
        loss: [f64; 2],
        /// A receipt says this, if anything.
        heard: &'a dyn Fn(u64) -> u64,
        /// In bytes a second, and for how many ms it queues.
        carries: Option<(u64, u64)>,
        /// The gate's machine stands still for half of the time, in stalls of up to this.
        stall_ms: u64,
    }

    const SOUND: Line =
        Line { delay_ms: &|_| 60, loss: [0.0; 2], heard: &|_| u64::MAX, carries: None, stall_ms: 0 };

    /// The limit in each millisecond.
    fn limits(seed: u64, seconds: u64, line: Line) -> Vec<Option<usize>> {
        let (mut random, mut congestion) = (fastrand::Rng::with_seed(seed), Congestion::default());
        let (mut down, mut up, mut came, mut next_receipt) = (Vec::new(), Vec::new(), Vec::new(), 0);
        let (mut serial, mut was_lost, mut line_free, mut stall, clock) =
            (0, false, 0, 0..0, random.u64(..1 << 20));
        let step = |now: u64| {
            if now >= stall.end && line.stall_ms > 0 {
                let from = now + random.u64(5..line.stall_ms);
                stall = from..from + random.u64(5..line.stall_ms);
            }
            if now.is_multiple_of(33) && !stall.contains(&now) {
                let bytes = congestion.limit().unwrap_or(WANTED).max(9_000) / 30;
                congestion.note_sent(Time(now * 1_000), serial, bytes);
                // It may stall before the packet has left.
                let mut left = if stall.contains(&(now + 3)) { stall.end } else { now };
                was_lost = random.f64() < line.loss[usize::from(was_lost)];
                let is_dropped = line.carries.is_some_and(|(_, queue_ms)| line_free > now + queue_ms);
                if let Some((rate, _)) = line.carries.filter(|_| !is_dropped) {
                    line_free = line_free.max(left) + bytes as u64 * 1_000 / rate;
                    left = line_free;
                }
                let arrives = left + (line.delay_ms)(now) + random.u64(..30);
                down.extend((!was_lost && !is_dropped).then_some((arrives, serial)));
                serial += 1;
            }
            came.extend(down.extract_if(.., |it| it.0 <= now).map(|it| (it.1, now)));
            if let Some(&(serial, at)) =
                Some(&came).filter(|_| now >= next_receipt).and_then(|it| it.iter().max())
            {
                let heard = came.iter().fold(0, |all, it| all | 1u64.unbounded_shl((serial - it.0).into()));
                let (waited_ms, came_ms) = ((now - at) as u16, (clock + at) as u16);
                let receipt =
                    Receipt { serial, waited_ms, came_ms, bunched_ms: 0, heard: heard & (line.heard)(now) };
                up.push((now + (line.delay_ms)(now) + random.u64(..30), receipt));
                next_receipt = now + random.u64(200..300);
                came.retain(|it| it.0 + 64 > serial);
            }
            for (_, receipt) in up.extract_if(.., |it| it.0 <= now && !stall.contains(&now)) {
                congestion.hear(Time(now * 1_000), receipt, 37_500);
            }
            congestion.limit()
        };
        (0..seconds * 1_000).map(step).collect()
    }

    fn is_cut(seed: u64, line: Line) -> bool {
        limits(seed, 9, line).iter().any(Option::is_some)
    }

    fn longer_from(usual: u64, from: u64) -> impl Fn(u64) -> u64 {
        move |now| usual + if now >= from { 150 } else { 0 }
    }

    #[test]
    fn a_cut_for_losses_just_as_a_path_grows_longer_is_undone() {
        let ends = Vec::from_iter((0..50).filter_map(|seed| {
            let heard = &|now| if (1_500..3_700).contains(&now) { !0b11_0110_1100 } else { u64::MAX };
            let line = Line { delay_ms: &longer_from(30, 2_000), heard, ..SOUND };
            limits(seed, 9, line).iter().rposition(Option::is_some)
        }));
        assert!(ends.len() > 25 && ends.iter().all(|&end| end < 8_500), "{ends:?}");
    }

    #[test]
    fn a_path_that_grows_longer_both_ways_is_never_taken_for_a_thin_line() {
        let cuts = (0..600).filter(|&seed| {
            is_cut(
                seed,
                Line { delay_ms: &longer_from(15 + seed * 7 % 285, 2_000 + seed * 13 % 1_000), ..SOUND },
            )
        });
        assert_eq!(cuts.count(), 0);
    }

    #[test]
    fn a_client_that_stalls_now_and_then_on_a_longer_path_is_never_taken_for_a_thin_line() {
        let cuts = (0..600).filter(|&seed| {
            let (path, every, stall) =
                (longer_from(15 + seed * 7 % 285, 3_000), 1_500 + seed * 11 % 1_500, 100 + seed % 101);
            is_cut(seed, Line { delay_ms: &|now| path(now) + stall.saturating_sub(now % every), ..SOUND })
        });
        assert_eq!(cuts.count(), 0);
    }

    #[test]
    fn a_line_that_loses_bursts_and_grows_longer_while_its_gate_stalls_is_never_taken_for_a_thin_one() {
        let cuts = (0..600).filter(|&seed| {
            let delay_ms = &longer_from(15 + seed * 7 % 285, 2_000 + seed * 13 % 1_000);
            is_cut(seed, Line { delay_ms, loss: [0.02, 0.5], stall_ms: seed % 2 * 120, ..SOUND })
        });
        assert_eq!(cuts.count(), 0);
    }

    #[test]
    fn a_line_that_loses_a_third_of_any_rate_is_seldom_limited() {
        let limited = (0..20).flat_map(|seed| limits(seed, 60, Line { loss: [0.33; 2], ..SOUND })).flatten();
        let share = limited.count() as f64 / 1_200_000.0;
        assert!(share < 0.1, "{share}");
    }

    #[test]
    fn a_thin_line_is_found_within_seconds_and_then_well_used_whether_it_queues_or_drops() {
        for (seed, (rate, queue_ms)) in (0..100).zip(
            [(12_000, 400), (20_000, 400), (30_000, 400), (20_000, 2_000), (15_000, 30)].into_iter().cycle(),
        ) {
            let limits =
                limits(seed, 20, Line { carries: Some((rate, queue_ms)), loss: [0.005; 2], ..SOUND });
            let found = limits.iter().position(Option::is_some);
            let mean = limits[10_000..].iter().map(|it| it.unwrap_or(WANTED) as u64).sum::<u64>() / 10_000;
            assert!(found.is_some_and(|ms| ms < 4_000), "seed {seed}: found after {found:?} ms");
            assert!((rate * 7 / 10..rate * 12 / 10).contains(&mean), "seed {seed}: {mean} of {rate}");
        }
    }
}
