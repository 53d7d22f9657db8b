//! Which entries hold a shard's last seals, so that the answer to a pull waits only for the mark that it needs.

use std::collections::VecDeque;

use quayside_cluster::protocol::message::LogEnd;
use quayside_world::Tick;

/// The mark of an older one has long been saved, unless no mark can be.
const MOST_KEPT: usize = 32;

/// Oldest first, each entry with the last tick that it has sealed.
#[derive(Debug, Default)]
pub struct Seals(VecDeque<(LogEnd, Tick)>);

impl Seals {
    pub fn note(&mut self, entry: LogEnd, sealed: Tick) {
        self.0.push_back((entry, sealed));
        self.0.drain(..self.0.len().saturating_sub(MOST_KEPT));
    }

    pub fn last(&self) -> LogEnd {
        self.0.back().map(|&(entry, _)| entry).unwrap_or_default()
    }

    /// The entry that has sealed this tick, or a later one.
    pub fn entry_of(&self, tick: Tick) -> LogEnd {
        self.0.get(self.0.partition_point(|&(_, sealed)| sealed < tick)).map_or(self.last(), |it| it.0)
    }

    /// The last tick to be sealed by an entry that `counts`.
    pub fn last_tick(&self, counts: impl Fn(LogEnd) -> bool) -> Option<Tick> {
        self.0.iter().rfind(|&&(entry, _)| counts(entry)).map(|&(_, sealed)| sealed)
    }
}
