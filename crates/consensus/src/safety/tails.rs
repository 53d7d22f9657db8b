//! How entries overtake a write of the log that is under way (`journal/entries-that-overtake.md`).
//!
//! The log makes one write at a time, so an entry would wait for the sync before its own. Instead all that the log has yet to
//! sync, its *tail*, is also written to a *slot*: a small file with a thread of its own. Whichever write ends first frees the
//! acknowledgement. A start takes a tail for an append from its term's leader, which has come late.

use quayside_cluster::protocol::entry::Entry;
use quayside_cluster::protocol::message::LogEnd;

use crate::HardState;

/// One for each of a tick's entries, one that is relied on, and one to spare.
pub const TAIL_SLOTS: usize = 6;

/// What the slots add to a log that ends at `last`, and whose hard state has this `term`.
pub fn continuation(term: u64, last: LogEnd, tails: &[Vec<Entry>]) -> &[Entry] {
    let follows = |first: &Entry| [first.term, last.term] == [term; 2] && first.index <= last.index + 1;
    let tails = tails.iter().filter(|tail| tail.first().is_some_and(follows));
    let news = tails.map(|tail| &tail[tail.partition_point(|entry| entry.index <= last.index)..]);
    news.max_by_key(|news| news.len()).unwrap_or_default()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct UnderWay {
    end: LogEnd,
    /// The number of the last of Raft's `Ready`s that it covers.
    ready: u64,
}

/// Which slot may be written, and with what. The model checker runs this very type.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tails {
    /// What the log's last write has left on the disk. Before the first, any slot may have the last run's entries.
    logged: Option<(HardState, LogEnd)>,
    under_way: [Option<UnderWay>; TAIL_SLOTS],
    /// The end of the furthest tail that has been synced, and its slot.
    saved: Option<(LogEnd, usize)>,
}

impl Tails {
    pub fn logged(&mut self, hard_state: HardState, last: LogEnd) {
        self.logged = Some((hard_state, last));
    }

    /// No later entry can be read from the log.
    pub fn last_logged(&self) -> u64 {
        self.logged.map_or(u64::MAX, |(_, last)| last.index)
    }

    pub fn is_writing(&self) -> bool {
        self.under_way.iter().any(Option::is_some)
    }

    /// A slot whose write would make the disk as good as memory, which is so only if nothing but entries has been added, to a log
    /// that ends in the present term. A torn write takes what the slot held, so it is never the one that is relied on.
    pub fn free_slot(&self, hard_state: HardState, snapshot: u64) -> Option<usize> {
        let (logged, last) = self.logged?;
        let has_only_grown = HardState { commit: logged.commit, ..hard_state } == logged
            && last.term == logged.term
            && snapshot <= last.index;
        let is_free =
            |&slot: &usize| self.under_way[slot].is_none() && self.saved.is_none_or(|it| it.1 != slot);
        (0..TAIL_SLOTS).find(is_free).filter(|_| has_only_grown)
    }

    pub fn begin(&mut self, slot: usize, end: LogEnd, ready: u64) {
        self.under_way[slot] = Some(UnderWay { end, ready });
    }

    /// Returns the `ready` with which it began, if that is now on the disk.
    pub fn end(&mut self, slot: usize, is_synced: bool) -> Option<u64> {
        let UnderWay { end, ready, .. } = self.under_way[slot].take().filter(|_| is_synced)?;
        self.saved = self.saved.max(Some((end, slot)));
        Some(ready)
    }
}
