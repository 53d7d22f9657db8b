//! Copies of inputs that their gates call late, though their ticks are not yet sealed. Another gate may hold a
//! copy that came in time, so the leader decides these only after the seal.

use std::collections::BTreeMap;

use quayside_world::{BodyId, InputNumber, Tick};

use crate::Address;
use crate::protocol::message::Submitted;

/// Beyond these, copies are dropped. Their gates send them again.
const MOST_HELD: usize = 1 << 16;

#[derive(Debug, Default)]
pub struct LateCopies {
    copies: BTreeMap<(Tick, Address, BodyId, InputNumber), Submitted>,
}

impl LateCopies {
    pub fn hold(&mut self, gate: Address, copy: Submitted) {
        if self.copies.len() < MOST_HELD {
            self.copies.insert((copy.tick, gate, copy.input.body, copy.input.number), copy);
        }
    }

    /// Those of the ticks up to `sealed`, by gate.
    pub fn release(&mut self, sealed: Tick) -> BTreeMap<Address, Vec<Submitted>> {
        let mut released = BTreeMap::<_, Vec<_>>::new();
        while let Some(first) = self.copies.first_entry().filter(|first| first.key().0 <= sealed) {
            let ((_, gate, ..), copy) = first.remove_entry();
            released.entry(gate).or_default().push(copy);
        }
        released
    }
}
