//! Whether this disk gains by several syncs at once. One that is slow for its distance or its host does. One that is slow for a cap
//! on operations makes them queue, so it is asked for one at a time, and is tried again ever more seldom.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::{TICK, Time};

const SYNCS_AVERAGED: u32 = 4;
/// So many in a row must look as if they had queued.
const SYNCS_TO_BE_SURE: u32 = 3;
/// A disk that queues shows it within far fewer.
const SYNCS_TO_BE_FORGIVEN: u32 = 32;
const FIRST_PAUSE: Duration = Duration::from_millis(125);
/// Each makes the pause eight times as long, so the longest is nine minutes.
const MOST_BACKOFFS: u32 = 4;

#[derive(Debug, Default)]
pub struct Overlap {
    /// By worker: when its sync began, and whether it was the only one.
    under_way: BTreeMap<usize, (Time, bool)>,
    /// A moving average of those that were.
    usual_alone: Duration,
    last_end: Time,
    queued_in_a_row: u32,
    /// How many have run beside another since the last pause.
    overlapped: u32,
    backoffs: u32,
    paused_until: Time,
}

impl Overlap {
    pub fn pays(&self, now: Time) -> bool {
        now >= self.paused_until
    }

    pub fn begin(&mut self, now: Time, worker: usize) {
        let is_alone = self.under_way.is_empty();
        self.under_way.entry(worker).or_insert((now, is_alone));
    }

    pub fn end(&mut self, now: Time, worker: usize) {
        let Some((began, was_alone)) = self.under_way.remove(&worker) else { return };
        let (took, gap) = (now.since(began), now.since(std::mem::replace(&mut self.last_end, now)));
        if was_alone {
            self.usual_alone = (self.usual_alone * (SYNCS_AVERAGED - 1) + took) / SYNCS_AVERAGED;
            self.queued_in_a_row = 0;
        } else if self.pays(now) {
            // A queue is left in order, and one by one. Syncs that a stall has held up end together.
            let is_in_turn =
                gap > self.usual_alone / 2 && self.under_way.values().all(|other| other.0 >= began);
            let has_queued = is_in_turn && took > (2 * self.usual_alone).max(TICK / 2);
            self.queued_in_a_row = if has_queued { self.queued_in_a_row + 1 } else { 0 };
            self.overlapped = self.overlapped.saturating_add(1);
        }
        if self.queued_in_a_row == SYNCS_TO_BE_SURE {
            let backoffs =
                if self.overlapped < SYNCS_TO_BE_FORGIVEN { self.backoffs.min(MOST_BACKOFFS) } else { 0 };
            self.paused_until = now + FIRST_PAUSE * 8u32.pow(backoffs);
            (self.backoffs, self.overlapped, self.queued_in_a_row) = (backoffs + 1, 0, 0);
        }
    }
}
