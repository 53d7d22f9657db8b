//! The venue's clock less the player's, kept true while queues come and go on either way.
//!
//! Half of a round trip is each way's only on an empty path. A queue lengthens one way and so the round trip,
//! whereas a change of a clock adds to one way what it takes from the other. So the offset is measured only while
//! the round trip is at its shortest. Otherwise it is held, and follows drift by a way that has stayed as it was.
//! Times are in microseconds.

use serde::{Deserialize, Serialize};

use super::clock::{LEAST_JITTER_US, Sample};

/// For how many samples in a row a step is doubted.
const STEP_AFTER: usize = 6;
/// More than any two clocks drift apart: 500 parts in a million.
const MOST_DRIFT_ONE_IN: i64 = 2_000;

/// The quickest of the latest trips each way, read across the two clocks as in a [`Sample`].
#[derive(Clone, Copy, Debug)]
pub struct Trips {
    pub up: i64,
    pub down: i64,
    /// The quickest of one ping, if both clocks have borne it out. Otherwise `i64::MAX`.
    pub round_trip: i64,
    /// Like `up + down`, but not too short if the player's clock has stopped between those two.
    pub back_and_there: Option<i64>,
    /// So many of the others met a queue that these may be the best of only a few.
    pub are_few: bool,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Offset {
    pub micros: i64,
    /// The shortest round trip so far.
    floor: i64,
    /// What the way up and the way down really took when they were last known.
    ways: (i64, i64),
    /// What they took at the last sample, with any queue.
    queued: (i64, i64),
    /// When the last sample came.
    followed: i64,
    /// How many samples in a row have put the clock a step away from where it is held.
    steps_doubted: usize,
}

impl Offset {
    /// Takes the two ways to be equal.
    pub fn measure(now: i64, Trips { up, down, round_trip: floor, .. }: Trips) -> Offset {
        let way = (up + down) / 2;
        Offset {
            micros: up - way,
            floor,
            ways: (way, way),
            queued: (way, way),
            followed: now,
            steps_doubted: 0,
        }
    }

    pub fn is_in_doubt(&self) -> bool {
        self.steps_doubted > 0
    }

    /// By how much its way up was longer than its way down, if a queue of over `least` is the reason. Otherwise 0.
    pub fn skew(&self, sample: Sample, least: i64) -> i64 {
        let skew = sample.up - sample.down - 2 * self.micros;
        if skew.abs().min(sample.round_trip().saturating_sub(self.floor)) > least { skew } else { 0 }
    }

    pub fn follow(
        &mut self,
        now: i64,
        trips @ Trips { up, down, round_trip, back_and_there, are_few }: Trips,
    ) {
        // No trip takes less than no time.
        if !(-down..=up).contains(&self.micros) {
            *self = Offset::measure(now, trips);
            return;
        }
        self.floor = self.floor.min(round_trip);
        let most_drift = (now - std::mem::replace(&mut self.followed, now)).max(0) / MOST_DRIFT_ONE_IN;
        let doubted = std::mem::take(&mut self.steps_doubted);
        // The quickest ways lie on either side of a stop, or a queue has only just emptied. Later samples will tell.
        if back_and_there.is_some_and(|trip| trip > up + down + LEAST_JITTER_US) {
            return;
        }
        let is_empty = up + down - LEAST_JITTER_US <= self.floor;
        let ways = if is_empty { ((up + down) / 2, (up + down) / 2) } else { self.ways };
        // How far each way says that the clock has moved, if that way is as long as it was.
        let (by_up, by_down) = (up - ways.0 - self.micros, ways.1 - down - self.micros);
        let (both, nearest) = ((by_up + by_down) / 2, std::cmp::min_by_key(by_up, by_down, |by| by.abs()));

        let (longer_up, shorter_down) =
            (up - self.queued.0 - self.micros, self.queued.1 - down - self.micros);
        let is_step =
            longer_up.abs() > LEAST_JITTER_US && (longer_up - shorter_down).abs() <= LEAST_JITTER_US;

        if (by_up - by_down).abs() > LEAST_JITTER_US {
            match nearest.abs() <= LEAST_JITTER_US {
                // A step shows through a steady queue, as what one way has gained the other has lost.
                false if is_step && doubted < STEP_AFTER => self.steps_doubted = doubted + 1,
                false if is_step => self.micros += (longer_up + shorter_down) / 2,
                true => self.micros += nearest.clamp(-most_drift, most_drift),
                false => self.ways = (up - self.micros, down + self.micros),
            }
        } else if both.abs() > LEAST_JITTER_US && doubted < STEP_AFTER {
            // A ping that is under way when the path changes is slow one way and quick the other, as after a step.
            self.steps_doubted = doubted + 1;
        } else if both.abs() > LEAST_JITTER_US || !(is_empty && are_few) {
            (self.micros, self.ways) = (self.micros + both, ways);
        }
        if !self.is_in_doubt() {
            self.queued = (up - self.micros, down + self.micros);
        }
    }
}
