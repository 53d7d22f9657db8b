//! How each final tick reached the players, for P4.

use std::collections::BTreeMap;

use quayside_wire::Time;
use serde::{Deserialize, Serialize};

/// One final tick, at the honest players who were connected from its start. Each player counts once, with the
/// first copy that came, from whichever gate. Times are when the bot read it: nothing is taken off.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Delivery {
    /// The gates that were the first to send it to someone, by their places in the configuration, and when each
    /// first did.
    pub gates: BTreeMap<u16, Time>,
    /// When the last player got it, and from which gate.
    pub last: Option<(Time, u16)>,
    /// When the kernel got it for the last of them. It tells a bot that was slow to read from a gate that was slow to send.
    pub last_arrival: Time,
    /// How many players never got it, and when the last of them stopped waiting.
    pub skipped: u32,
    pub given_up: Time,
}

impl Delivery {
    pub fn receive(&mut self, now: Time, gate: u16) {
        self.gates.entry(gate).and_modify(|first| *first = now.min(*first)).or_insert(now);
        self.last = self.last.max(Some((now, gate)));
    }

    pub fn skip(&mut self, now: Time) {
        (self.skipped, self.given_up) = (self.skipped + 1, self.given_up.max(now));
    }

    pub fn join(&mut self, other: Delivery) {
        other.gates.into_iter().for_each(|(gate, first)| self.receive(first, gate));
        self.last = self.last.max(other.last);
        self.last_arrival = self.last_arrival.max(other.last_arrival);
        (self.skipped, self.given_up) = (self.skipped + other.skipped, self.given_up.max(other.given_up));
    }
}
