//! A deputy runs every pass that its owner does, and holds each result back for the owner's word that it has sent its own.
//! See `journal/a-deputy-for-each-owner.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::ids::LotId;
use quayside_wire::Time;
use quayside_world::Tick;

use super::{Prediction, Publisher};

/// Each frame that the owner's word is in time for shortens the wait by this much.
const STEP: Duration = Duration::from_micros(100);
/// And each that it is late for lengthens it by so many steps, so about one frame in ten is sent twice at most. An owner whose
/// network is merely full must not have its deputy fill another.
const STEPS_IF_LATE: u32 = 9;
const LONGEST_WAIT: Duration = Duration::from_millis(25);

#[derive(Default)]
pub struct Deputy {
    /// Each with when it is due.
    held: BTreeMap<LotId, (Time, Prediction)>,
    /// The last frame of each lot that its owner had not shown when it was due, and when that was.
    sent: BTreeMap<LotId, (Tick, Time)>,
    /// Beyond the least.
    longer: Duration,
}

impl Deputy {
    /// Returns the lot's result before, if that was still held.
    pub fn hold(&mut self, now: Time, prediction: Prediction) -> Option<Prediction> {
        self.longer = self.longer.saturating_sub(STEP);
        let due = now + super::tune().provisional.unwrap_or_default() + self.longer;
        self.held.insert(prediction.lot, (due, prediction)).map(|(_, before)| before)
    }

    /// The owner has shown a frame.
    pub fn hear(&mut self, _now: Time, lot: LotId, frame: Tick) {
        if super::tune().learns && self.sent.remove(&lot).is_some_and(|(sent, _)| sent == frame) {
            self.longer = LONGEST_WAIT.min(self.longer + STEP * (STEPS_IF_LATE + 1));
        }
    }

    /// A result that need be held no longer.
    pub fn release(&mut self, now: Time, publisher: &Publisher) -> Option<Prediction> {
        let is_shown = |it: &Prediction| publisher.shown_by_the_other(it.lot) == Some(it.frame);
        let (lot, (_, prediction)) =
            self.held.extract_if(.., |_, (due, it)| *due <= now || is_shown(it)).next()?;
        if !is_shown(&prediction) {
            self.sent.insert(lot, (prediction.frame, now));
        }
        Some(prediction)
    }

    pub fn next_wake(&self) -> Time {
        self.held.values().map(|&(due, _)| due).min().unwrap_or(Time::NEVER)
    }
}
