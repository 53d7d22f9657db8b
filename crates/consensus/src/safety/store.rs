//! The log as Raft sees it: the newest entries in memory, and the rest fetched from disk when asked for.

use std::cell::Cell;
use std::collections::VecDeque;
use std::io;

use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::{Course, LogEnd};
use raft::eraftpb::{self, ConfState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::convert;
use crate::{Disk, DurableState, HardState, Settings, disk};

/// About two seconds of a shard's entries, so that a follower that stalls briefly needs no read from the disk.
const CACHED_ENTRIES: usize = 256;
/// Two logs that have parted are told apart until either has had this many leaders since.
const TERMS_REMEMBERED: usize = 64;

pub struct Store {
    members: ConfState,
    /// As it was found at the start.
    hard_state: HardState,
    snapshot: LogSnapshot,
    last: u64,
    /// The first entry of each term after the snapshot, and of the latest before it.
    terms: Vec<LogEnd>,
    /// The end of the log. It holds at least all that is not yet both synced and applied.
    cached: VecDeque<Entry>,
    /// The last run of older entries that was read.
    fetched: VecDeque<Entry>,
    /// The first of some older entries that Raft has asked for, and that must be read from the disk.
    wanted: Cell<Option<u64>>,
}

impl Store {
    /// Reads the whole log. Every entry must pass `check`, and each that is known to be committed is handed to `apply`.
    pub fn load(
        settings: &Settings,
        durable_state: DurableState,
        disk: &mut impl Disk,
        check: impl Fn(&Entry) -> io::Result<()>,
        mut apply: impl FnMut(&Entry),
    ) -> io::Result<Store> {
        let mut store = Store {
            members: ConfState::from((1..=u64::from(settings.layout.replicas), [])),
            hard_state: durable_state.hard_state,
            snapshot: LogSnapshot::default(),
            last: 0,
            terms: Vec::new(),
            cached: VecDeque::new(),
            fetched: VecDeque::new(),
            wanted: Cell::new(None),
        };
        store.reset(durable_state.snapshot.unwrap_or_default());
        for entry in disk::entries(disk, store.last + 1) {
            let entry = entry?;
            check(&entry)?;
            if entry.index <= store.hard_state.commit {
                apply(&entry);
            }
            store.append(entry);
            store.release(store.hard_state.commit);
        }
        store.hard_state.commit = store.hard_state.commit.clamp(store.snapshot.index, store.last);
        Ok(store)
    }

    /// As it was found at the start. Its commit is how far `load` applied.
    pub fn first_hard_state(&self) -> HardState {
        self.hard_state
    }

    pub fn snapshot(&self) -> &LogSnapshot {
        &self.snapshot
    }

    pub fn members(&self) -> &ConfState {
        &self.members
    }

    pub fn snapshot_index(&self) -> u64 {
        self.snapshot.index
    }

    /// Replaces every entry from this one's index on.
    pub fn append(&mut self, entry: Entry) {
        assert!(self.snapshot.index < entry.index && entry.index <= self.last + 1, "a hole in the log");
        if entry.index <= self.last {
            self.cached.retain(|kept| kept.index < entry.index);
            self.terms.retain(|first| first.index < entry.index);
            self.fetched.clear();
        }
        if self.terms.last().is_none_or(|first| first.term != entry.term) {
            self.terms.push(LogEnd { term: entry.term, index: entry.index });
        }
        self.last = entry.index;
        self.cached.push_back(entry);
    }

    /// Drops every entry.
    pub fn reset(&mut self, snapshot: LogSnapshot) {
        self.last = snapshot.index;
        self.terms.clone_from(&snapshot.terms);
        self.snapshot = snapshot;
        self.cached.clear();
        self.fetched.clear();
    }

    pub fn compact(&mut self, snapshot: LogSnapshot) {
        let spent = self.terms.partition_point(|first| first.index <= snapshot.index);
        let forgotten = spent.saturating_sub(TERMS_REMEMBERED);
        self.snapshot = LogSnapshot { terms: self.terms[forgotten..spent].into(), ..snapshot };
        self.terms.drain(..forgotten);
    }

    pub fn course(&self, commit: u64) -> Course {
        let last = LogEnd { term: self.term(self.last).unwrap_or_default(), index: self.last };
        Course { terms: self.terms[self.terms.len().saturating_sub(TERMS_REMEMBERED)..].into(), last, commit }
    }

    /// Entries up to `index` are synced and applied, and need not stay in memory.
    pub fn release(&mut self, index: u64) {
        while self.cached.len() > CACHED_ENTRIES && self.cached[0].index <= index {
            self.cached.pop_front();
        }
    }

    /// The entries after `after` up to `through`, which must not have been released.
    pub fn unreleased(&self, after: u64, through: u64) -> impl Iterator<Item = &Entry> {
        let skipped = self.cached.len() - (self.last - after) as usize;
        self.cached.range(skipped..).take((through - after) as usize)
    }

    /// The entries in memory that come after `index`, newest first.
    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.cached.iter().rev().take_while(move |entry| entry.index > index)
    }

    pub fn wants(&self) -> bool {
        self.wanted.get().is_some()
    }

    pub fn take_wanted(&mut self) -> Option<u64> {
        self.wanted.take()
    }

    pub fn offer(&mut self, entries: Vec<Entry>) {
        // They may have been overwritten while they were being read.
        let current = |entry: &Entry| self.term(entry.index).is_ok_and(|term| term == entry.term);
        self.fetched = entries.into_iter().take_while(current).collect();
    }
}

impl Storage for Store {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let HardState { term, vote, commit, .. } = self.hard_state;
        Ok(RaftState::new(
            eraftpb::HardState { term, vote, commit, ..eraftpb::HardState::default() },
            self.members.clone(),
        ))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let from_low = |run: &VecDeque<Entry>| {
            let skipped = low.checked_sub(run.front()?.index)? as usize;
            (skipped < run.len()).then_some(skipped)
        };
        let held =
            [&self.cached, &self.fetched].into_iter().find_map(|run| Some(run.range(from_low(run)?..)));
        let Some(held) = held else {
            self.wanted.set(Some(low));
            return Err(StorageError::LogTemporarilyUnavailable.into());
        };
        let (most, mut size) = (max_size.into().unwrap_or(u64::MAX), 0);
        let fitting = held.take((high - low) as usize).take_while(|entry| {
            let fits = size <= most;
            size += entry.data.len() as u64;
            fits
        });
        Ok(fitting.cloned().map(convert::entry_to_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index {
            _ if index < self.snapshot.index => Err(StorageError::Compacted.into()),
            _ if index == self.snapshot.index => Ok(self.snapshot.term),
            _ if index > self.last => Err(StorageError::Unavailable.into()),
            _ => Ok(self.terms[self.terms.partition_point(|first| first.index <= index) - 1].term),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.snapshot.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last)
    }

    /// Only its place, as the rest would have to be copied. That is added as the message leaves.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        let LogSnapshot { index, term, .. } = self.snapshot;
        Ok(convert::snapshot_to_raft(LogSnapshot { index, term, ..LogSnapshot::default() }, &self.members))
    }
}
