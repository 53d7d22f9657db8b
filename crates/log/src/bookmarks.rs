//! Where old ticks are in the log, and where the log may be cut.

use std::collections::VecDeque;
use std::ops::Range;

use quayside_cluster::protocol::control::ClusterState;
use quayside_cluster::protocol::entry::LogSnapshot;
use quayside_world::Tick;

/// There is one bookmark for this many ticks. While the archive is away only the bookmarks grow in memory, by 170 KB
/// an hour.
const STRIDE: u64 = 5;
const MOST_SNAPSHOTS: usize = 4;
/// A shorter run of entries that are about no tick is not worth skipping.
const SHORTEST_WAIT: u64 = 256;
/// In one answer, which covers a few seconds.
const MOST_WAITS_SKIPPED: usize = 256;

/// A place in the log from which to read on.
#[derive(Debug)]
pub struct Cursor {
    next: u64,
    waits: VecDeque<Range<u64>>,
}

impl Cursor {
    /// The next entry that may be about a tick.
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn move_past(&mut self, entry: u64) {
        self.next = entry + 1;
        while let Some(wait) = self.waits.pop_front_if(|wait| wait.start <= self.next) {
            self.next = self.next.max(wait.end);
        }
    }
}

#[derive(Debug, Default)]
pub struct Bookmarks {
    /// The log has been compacted this far: it may lack entries of this tick, and of earlier ones.
    cut_through: Tick,
    /// The number of the first stride in `entries`.
    first: u64,
    /// For each stride of ticks: the index of the first entry about it, or about a later one.
    entries: VecDeque<u64>,
    /// The last entry that was about any tick.
    latest: Option<u64>,
    /// Long runs of entries that are about none, such as the refusals of a venue that waits.
    waits: Vec<Range<u64>>,
    /// Snapshots to which the log could be compacted, oldest first. Each has the last tick that the entries it replaces
    /// are about.
    snapshots: VecDeque<(Tick, LogSnapshot)>,
}

impl Bookmarks {
    pub fn after(cut_through: Tick) -> Bookmarks {
        Bookmarks { cut_through, first: cut_through.0 / STRIDE, ..Bookmarks::default() }
    }

    /// Must be told of every entry that seals a tick, or has an input for one.
    pub fn note(&mut self, tick: Tick, entry: u64) {
        if let Some(latest) = self.latest.replace(entry).filter(|latest| entry > latest + SHORTEST_WAIT) {
            self.waits.push(latest + 1..entry);
        }
        while self.first + self.entries.len() as u64 <= tick.0 / STRIDE {
            self.entries.push_back(entry);
        }
    }

    /// Where to start reading for `tick`: no earlier entry is about it or a later one. None if the log no longer has
    /// all of that tick.
    pub fn open_at(&self, tick: Tick) -> Option<Cursor> {
        let stride = (tick > self.cut_through).then(|| tick.0 / STRIDE - self.first)?;
        let next = *self.entries.get(stride as usize)?;
        let ahead = &self.waits[self.waits.partition_point(|wait| wait.end <= next)..];
        Some(Cursor { next, waits: ahead.iter().take(MOST_WAITS_SKIPPED).cloned().collect() })
    }

    /// Adds a snapshot to which the log could later be compacted. While the archive is away only the oldest few and the
    /// newest are kept, which is enough to free the log soon after the archive is back.
    pub fn offer_snapshot(&mut self, reach: Tick, snapshot: LogSnapshot) {
        self.snapshots.truncate(MOST_SNAPSHOTS - 1);
        self.snapshots.push_back((reach, snapshot));
    }

    /// The latest snapshot that leaves every tick which a lane or the archive may still ask for.
    pub fn take_snapshot(&mut self, cluster_state: &ClusterState) -> Option<LogSnapshot> {
        let needed = cluster_state.kept.tick.min(cluster_state.archived);
        let spent = self.snapshots.partition_point(|&(reach, _)| reach < needed);
        let (reach, snapshot) = self.snapshots.drain(..spent).next_back()?;
        self.cut_through = reach;
        self.waits.retain(|wait| wait.end > snapshot.index);
        let strides = (reach.0 / STRIDE - self.first).min(self.entries.len() as u64);
        self.entries.drain(..strides as usize);
        self.first += strides;
        // The first stride may have begun in an entry that is now cut.
        self.entries
            .iter_mut()
            .take_while(|entry| **entry <= snapshot.index)
            .for_each(|entry| *entry = snapshot.index + 1);
        Some(snapshot)
    }
}
