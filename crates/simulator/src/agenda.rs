//! Virtual time: what happens next.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::gate::ConnectionId;
use quayside_cluster::{Address, Message};
use quayside_wire::Time;

/// The true time at which every simulation starts.
const EPOCH: Time = Time(1_800_000_000_000_000);

/// `at` is counted from the simulation's start, as all its own times are.
pub fn true_time(at: Duration) -> Time {
    EPOCH + at
}

pub enum Happening {
    Message {
        from: Address,
        to: Address,
        message: Message,
    },
    /// A process may have something to do.
    Turn(Address),
    /// A packet reaches a gate, or a player.
    Up {
        gate: Address,
        connection: ConnectionId,
        packet: Vec<u8>,
    },
    Down {
        connection: ConnectionId,
        packet: Vec<u8>,
    },
    PlayerTurn(usize),
    /// The index of a fault in the script.
    Strike(usize),
    Undo(usize),
}

#[derive(Default)]
pub struct Agenda {
    pub now: Duration,
    /// By time, and then in the order in which they were added.
    coming: BTreeMap<(Duration, u64), Happening>,
    added: u64,
}

impl Agenda {
    pub fn at(&mut self, when: Duration, happening: Happening) {
        self.added += 1;
        self.coming.insert((when.max(self.now), self.added), happening);
    }

    pub fn after(&mut self, delay: Duration, happening: Happening) {
        self.at(self.now + delay, happening);
    }

    pub fn next_before(&mut self, end: Duration) -> Option<Happening> {
        let ((when, _), happening) =
            self.coming.first_entry().filter(|next| next.key().0 < end)?.remove_entry();
        self.now = when;
        Some(happening)
    }
}
