//! Times the silences of other parts. What a silence means is for its observer to say.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_wire::Time;

#[derive(Clone, Debug)]
pub struct LastHeard<K>(BTreeMap<K, Time>);

impl<K> Default for LastHeard<K> {
    fn default() -> Self {
        LastHeard(BTreeMap::new())
    }
}

impl<K: Copy + Ord> LastHeard<K> {
    pub fn hear(&mut self, now: Time, from: K) {
        self.0.insert(from, now);
    }

    /// Endless for one that has not been heard, or has been forgotten.
    pub fn silence(&self, now: Time, of: K) -> Duration {
        self.0.get(&of).map_or(Duration::MAX, |&heard| now.since(heard))
    }

    /// Those that have been silent for no longer than this, in order.
    pub fn within(&self, now: Time, patience: Duration) -> impl Iterator<Item = K> + Clone {
        self.0.iter().filter(move |&(_, &heard)| now.since(heard) <= patience).map(|(&it, _)| it)
    }

    pub fn knows(&self, it: K) -> bool {
        self.0.contains_key(&it)
    }

    pub fn known(&self) -> impl ExactSizeIterator<Item = K> {
        self.0.keys().copied()
    }

    pub fn forget(&mut self, it: K) {
        self.0.remove(&it);
    }

    pub fn forget_the_silent(&mut self, now: Time, patience: Duration) {
        self.0.retain(|_, heard| now.since(*heard) <= patience);
    }
}
