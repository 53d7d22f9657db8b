//! Who has a word in each open tick. A show's rules hear only a body's first in a tick, so a second must not be accepted.

use std::collections::BTreeMap;

use quayside_world::{BodyId, Input, Tick};
use rustc_hash::FxHashSet;

#[derive(Debug, Default)]
pub struct Words(BTreeMap<Tick, FxHashSet<BodyId>>);

impl Words {
    pub fn among(accepted: impl Iterator<Item = (Tick, Input)>) -> Words {
        let mut words = Words::default();
        accepted.for_each(|(tick, input)| _ = words.admit(tick, input));
        words
    }

    /// Whether the input may be accepted, which it is then taken to be.
    #[inline]
    pub fn admit(&mut self, tick: Tick, input: Input) -> bool {
        input.intent.word() == 0 || self.0.entry(tick).or_default().insert(input.body)
    }

    pub fn forget_through(&mut self, sealed: Tick) {
        self.0.retain(|&tick, _| tick > sealed);
    }
}
