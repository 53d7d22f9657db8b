//! How each final tick reached the players, for P4.

use std::collections::BTreeMap;

use quayside_wire::Time;
use serde::{Deserialize, Serialize};

/// One final tick, at the honest players who were connected from its start. Each player counts once: with the
/// gate that was the first to send them a copy, and the time at which any copy was first read. Nothing is taken off that.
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

/// How a final tick reached one player.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    /// The first to send it, by the kernel's stamps, with the stamp of its copy and when that was read.
    gate: u16,
    arrived: Time,
    gates_copy_read: Time,
    /// When any copy was first read.
    read: Time,
}

impl Receipt {
    pub fn of_copy(gate: u16, arrived: Time, read: Time) -> Receipt {
        Receipt { gate, arrived, gates_copy_read: read, read }
    }

    pub fn read(self) -> Time {
        self.read
    }

    pub fn join(self, other: Receipt) -> Receipt {
        let first = if other.arrived < self.arrived { other } else { self };
        Receipt { read: self.read.min(other.read), ..first }
    }
}

impl Delivery {
    pub fn receive(&mut self, Receipt { gate, arrived, gates_copy_read, read }: Receipt) {
        self.note_sender(gate, gates_copy_read);
        self.last = self.last.max(Some((read, gate)));
        self.last_arrival = self.last_arrival.max(arrived);
    }

    fn note_sender(&mut self, gate: u16, at: Time) {
        self.gates.entry(gate).and_modify(|first| *first = at.min(*first)).or_insert(at);
    }

    pub fn skip(&mut self, now: Time) {
        (self.skipped, self.given_up) = (self.skipped + 1, self.given_up.max(now));
    }

    pub fn join(&mut self, other: Delivery) {
        other.gates.into_iter().for_each(|(gate, first)| self.note_sender(gate, first));
        self.last = self.last.max(other.last);
        self.last_arrival = self.last_arrival.max(other.last_arrival);
        (self.skipped, self.given_up) = (self.skipped + other.skipped, self.given_up.max(other.given_up));
    }
}
