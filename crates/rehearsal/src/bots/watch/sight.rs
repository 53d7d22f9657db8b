//! Where a player was first shown its own body in each of the last ticks.
//!
//! Steering needs only this much of a frame, so only this is held back for as long as the link takes: each
//! place is noted at once, with the time from which the player may know it.

use quayside_wire::Time;
use quayside_world::{Place, Tick};
use serde::{Deserialize, Serialize};

use crate::bots::prefetch::{prefetch, prefetch_line};

/// About a second.
const TICKS: u64 = 32;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Sighting {
    tick: Tick,
    place: Place,
    /// [`Time::NEVER`] if the link lost the frame.
    known_from: Time,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Sight {
    newest: Tick,
    /// As in a view.
    pub rises: u16,
    /// The latest place that the player is sure to know.
    known: Option<(Tick, Place)>,
    ring: Box<[Sighting; TICKS as usize]>,
}

impl Sight {
    /// Says whether this is the first sight of that tick.
    pub fn see(&mut self, tick: Tick, place: Place, known_from: Time) -> bool {
        let slot = &mut self.ring[(tick.0 % TICKS) as usize];
        if slot.tick >= tick {
            return false;
        }
        let old = std::mem::replace(slot, Sighting { tick, place, known_from });
        // A player who is more than the ring away steers as one who is just that far.
        if old.known_from != Time::NEVER && old.tick > self.known.map_or(Tick::OPENING, |(tick, _)| tick) {
            self.known = Some((old.tick, old.place));
        }
        self.newest = self.newest.max(tick);
        true
    }

    /// Where the next provisional place goes, and the one that the next final place is held against.
    pub fn prefetch_for_frame(&self, last_final: Tick) {
        [self.newest, last_final]
            .into_iter()
            .for_each(|tick| prefetch(&self.ring[(tick.next().0 % TICKS) as usize]));
    }

    pub fn prefetch_for_own_place(&self) {
        prefetch(&self.ring[(self.newest.next().0 % TICKS) as usize]);
    }

    pub fn prefetch_for_steering(&self) {
        let known = self.known.map_or(self.newest, |(tick, _)| tick).max(self.newest - TICKS);
        (known.0 + 1..self.newest.0 + 1).for_each(|tick| prefetch_line(&self.ring[(tick % TICKS) as usize]));
    }

    pub fn first_place_in(&self, tick: Tick) -> Option<Place> {
        Some(self.ring[(tick.0 % TICKS) as usize]).filter(|seen| seen.tick == tick).map(|seen| seen.place)
    }

    /// The latest place that has got through the link by `now`.
    pub fn place(&mut self, now: Time) -> Option<Place> {
        let oldest = self.known.map_or(Tick::OPENING, |(tick, _)| tick).max(self.newest - TICKS).next();
        let mut unknown =
            (oldest.0..self.newest.0 + 1).rev().map(|tick| (Tick(tick), &self.ring[(tick % TICKS) as usize]));
        if let Some((tick, seen)) = unknown.find(|&(tick, seen)| seen.tick == tick && seen.known_from <= now)
        {
            self.known = Some((tick, seen.place));
        }
        self.known.map(|(_, place)| place)
    }
}
