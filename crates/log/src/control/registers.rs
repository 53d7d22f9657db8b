//! The residents as of history's latest checkpoints, for the archive on duty to store with them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::message::{AskRegister, Register};
use quayside_wire::Time;

const MOST_KEPT: usize = 2;
/// One can be megabytes.
const TELL_EVERY: Duration = Duration::from_millis(900);

#[derive(Debug, Default)]
pub struct Registers {
    latest: VecDeque<Register>,
    next_telling: BTreeMap<Address, Time>,
}

impl Registers {
    pub fn keep(&mut self, register: Register) {
        self.latest.push_front(register);
        self.latest.truncate(MOST_KEPT);
    }

    pub fn tell(&mut self, now: Time, asker: Address, ask: AskRegister) -> Option<Register> {
        let register = self.latest.iter().find(|register| register.tick == ask.tick)?;
        let next = self.next_telling.entry(asker).or_default();
        // The clock may have been set back.
        let is_due = !(now..=now + TELL_EVERY).contains(next);
        is_due.then(|| *next = now + TELL_EVERY).map(|()| register.clone())
    }
}
