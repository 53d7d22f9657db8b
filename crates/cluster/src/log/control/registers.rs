//! The residents as of history's latest checkpoints, for the archive on duty to store with them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use quayside_wire::Time;

use super::state::ControlState;
use crate::Address;
use crate::log::encode;
use crate::protocol::history::HISTORY_CHECKPOINT_EVERY;
use crate::protocol::message::{AskRegister, Register};

const MOST_KEPT: usize = 2;
/// One can be megabytes.
const TELL_EVERY: Duration = Duration::from_millis(900);

#[derive(Debug, Default)]
pub struct Registers {
    latest: VecDeque<Register>,
    next_telling: BTreeMap<Address, Time>,
}

impl Registers {
    /// Called just after each tick is sealed, when the state is what the tick events so far add up to.
    pub fn note(&mut self, state: &ControlState) {
        if state.sealed.0.is_multiple_of(HISTORY_CHECKPOINT_EVERY) {
            let bytes = encode(&(state.residents(), state.open_cluster_state().schedule)).into();
            self.latest.push_front(Register { tick: state.sealed, bytes });
            self.latest.truncate(MOST_KEPT);
        }
    }

    pub fn tell(&mut self, now: Time, asker: Address, ask: AskRegister) -> Option<Register> {
        let register = self.latest.iter().find(|register| register.tick == ask.tick)?;
        let next = self.next_telling.entry(asker).or_default();
        // The clock may have been set back.
        let is_due = !(now..=now + TELL_EVERY).contains(next);
        is_due.then(|| *next = now + TELL_EVERY).map(|()| register.clone())
    }
}
