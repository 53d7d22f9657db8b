//! A disk for simulations.

use std::collections::VecDeque;
use std::io;

use quayside_cluster::Worker;
use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::entry::Entry;
use quayside_cluster::protocol::message::LogEnd;
use quayside_consensus::{Disk, DurableState, Room, TAIL_SLOTS, Write, continuation, furthest_marks};
use quayside_world::{BodyId, InputNumber};

use super::shard::Batch;
use super::{Done, Job, MARK_SLOTS, Replica};

/// Holds exactly what has been synced. To crash a replica, drop it with its unfinished jobs; to wipe its
/// disk, make a new one; to rewind it, put back an earlier clone.
#[derive(Clone, Debug, Default)]
pub struct MemoryDisk {
    /// While this is set every write fails.
    pub full: bool,
    /// It takes no more entries than this, is nearly full with nine tenths of them, and needs a hundredth to cut the log.
    pub most_entries: Option<usize>,
    durable_state: DurableState,
    entries: VecDeque<Entry>,
    slots: [Vec<(Group, LogEnd)>; MARK_SLOTS],
    tails: [Vec<Entry>; TAIL_SLOTS],
    /// So many of the last `entries` are only in those.
    unlogged: usize,
    /// A start has found them, so the next write puts them in the log.
    has_just_opened: bool,
}

impl MemoryDisk {
    pub fn entries(&self) -> impl ExactSizeIterator<Item = &Entry> {
        self.entries.iter()
    }

    /// As a real disk does with a log that it finds corrupt.
    pub fn set_aside_log(&mut self) {
        (self.slots, self.tails, self.unlogged) = Default::default();
        (self.durable_state, self.entries) =
            (DurableState { set_aside: true, ..DurableState::default() }, VecDeque::new());
    }

    /// Whether a snapshot has taken the place of the entry at `index`.
    pub fn is_past(&self, index: u64) -> bool {
        self.durable_state.snapshot.as_ref().is_some_and(|snapshot| snapshot.index >= index)
    }

    pub fn term_at(&self, index: u64) -> Option<u64> {
        self.entries
            .get(self.count_before(index))
            .filter(|entry| entry.index == index)
            .map(|entry| entry.term)
    }

    /// On a shard's disk: whether the entry that is `back` before the last accepts this input, if there is one.
    pub fn accepts(&self, back: usize, body: BodyId, number: InputNumber) -> Option<bool> {
        let batch = Batch::of(self.entries.iter().nth_back(back)?);
        let mut inputs = batch.accepted.iter().flat_map(|(_, inputs)| inputs.iter());
        Some(inputs.any(|input| (input.body, input.number) == (body, number)))
    }

    fn drop_unlogged(&mut self) {
        self.entries.truncate(self.entries.len() - std::mem::take(&mut self.unlogged));
    }

    fn add_unlogged(&mut self) {
        let cut = self.durable_state.snapshot.as_ref().map(|it| LogEnd { term: it.term, index: it.index });
        let last = self.entries.back().map(|it| LogEnd { term: it.term, index: it.index }).or(cut);
        let more = continuation(self.durable_state.hard_state.term, last.unwrap_or_default(), &self.tails);
        self.unlogged = more.len();
        self.entries.extend(more.iter().cloned());
    }

    fn count_before(&self, index: u64) -> usize {
        self.entries.partition_point(|entry| entry.index < index)
    }
}

impl Worker<Replica> for MemoryDisk {
    fn work(&mut self, job: Job) -> Done {
        match job {
            Job::SaveMarks { slot, marks } => {
                self.slots[slot] = if self.full { Vec::new() } else { marks };
                Done::MarksSaved { slot, is_synced: !self.full }
            }
            Job::SaveTail { slot, entries } => {
                self.tails[slot] = if self.full { Vec::new() } else { entries };
                self.drop_unlogged();
                self.add_unlogged();
                Done::TailSaved { slot, is_synced: !self.full }
            }
            job => job.run(self),
        }
    }
}

impl Disk for MemoryDisk {
    fn room(&self) -> Room {
        /// So much that only the number of entries counts.
        const ENTRY_BYTES: u64 = 1 << 32;
        self.most_entries.map_or_else(Room::default, |most| Room {
            is_nearly_full: self.entries.len() >= most - most / 10,
            bytes_for_entries: (most - most / 100).saturating_sub(self.entries.len()) as u64 * ENTRY_BYTES,
            entry_overhead: ENTRY_BYTES,
        })
    }

    fn durable_state(&mut self) -> io::Result<DurableState> {
        self.has_just_opened = true;
        let marks = furthest_marks(self.slots.iter().flatten().chain(&self.durable_state.marks).copied());
        Ok(DurableState { marks, ..self.durable_state.clone() })
    }

    fn write(&mut self, write: &Write) -> io::Result<()> {
        if self.full || self.most_entries.is_some_and(|most| self.entries.len() >= most) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        if std::mem::take(&mut self.has_just_opened) {
            self.unlogged = 0;
        }
        self.drop_unlogged();
        if write.clear {
            self.entries.clear();
        }
        if let Some(snapshot) = &write.snapshot {
            self.entries.drain(..self.count_before(snapshot.index + 1));
            self.durable_state.snapshot = Some(snapshot.clone());
        }
        if let Some(first) = write.entries.first() {
            self.entries.truncate(self.count_before(first.index));
            let snapshot = self.durable_state.snapshot.as_ref().map_or(0, |snapshot| snapshot.index);
            assert_eq!(
                first.index,
                self.entries.back().map_or(snapshot, |last| last.index) + 1,
                "a hole in the log"
            );
            self.entries.extend(write.entries.iter().cloned());
        }
        self.durable_state.hard_state = write.hard_state;
        self.durable_state.marks.clone_from(&write.marks);
        self.add_unlogged();
        Ok(())
    }

    fn end_eviction(&mut self) -> io::Result<()> {
        self.durable_state.hard_state.eviction = None;
        Ok(())
    }

    fn read(&mut self, from: u64, bytes: usize) -> io::Result<Vec<Entry>> {
        let mut total = 0;
        let held = self.entries.range(self.count_before(from)..).zip(from..);
        let wanted = held.take_while(|&(entry, index)| {
            let fits = total <= bytes;
            total += entry.data.len();
            fits && entry.index == index
        });
        Ok(wanted.map(|(entry, _)| entry.clone()).collect())
    }
}
