//! What consensus keeps on a disk, and asks of it.

use std::cmp::Reverse;
use std::io;
use std::time::Duration;

use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::LogEnd;
use serde::{Deserialize, Serialize};

/// How much is read at a time. A sync that queues behind a read waits about a millisecond.
pub const READ_BYTES: usize = 1 << 20;

/// From the start of one slot's write until the next may start beside it. So the marks of shards that commit together
/// share a sync.
pub const OVERTAKE_AFTER: Duration = Duration::from_millis(2);

/// Raft's hard state: what a replica must not forget, because it has promised it to others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// Its replica has been trusted on this disk. If not, the disk is new, or is still being refilled.
    pub recovered: bool,
    /// That of its crash vector, below which no later incarnation starts.
    #[serde(default)]
    pub era: u32,
    /// It is stored apart, as an earlier format has none.
    #[serde(skip)]
    pub eviction: Option<Eviction>,
}

impl HardState {
    /// That with which a generation's log begins. No leader has had its term.
    pub fn of_an_opening(commit: u64) -> HardState {
        HardState { term: 1, commit, recovered: true, ..HardState::default() }
    }
}

/// One replica of three has been evicted, and has not come back. This disk has all that the other two have committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Eviction {
    pub replica: ReplicaId,
    /// Of its last incarnation.
    pub count: u32,
}

/// Done in the order of its fields, wholly or not at all, and synced.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Write {
    /// Drop every entry.
    pub clear: bool,
    /// Replaces the last one. Entries up to its index are dropped.
    pub snapshot: Option<LogSnapshot>,
    /// Consecutive. They replace all entries from the first one's index on.
    pub entries: Vec<Entry>,
    pub hard_state: HardState,
    /// How far other groups are known to have committed. They replace the last ones.
    pub marks: Vec<(Group, LogEnd)>,
}

/// What a disk holds, apart from the entries themselves.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DurableState {
    pub snapshot: Option<LogSnapshot>,
    pub hard_state: HardState,
    /// The [furthest](furthest_marks) in the log or in any slot.
    pub marks: Vec<(Group, LogEnd)>,
    /// An earlier log of this replica was found corrupt and set aside, at this start or any before. So the world
    /// existed, even if this log is empty.
    pub set_aside: bool,
}

/// One for each group.
pub fn furthest_marks(marks: impl IntoIterator<Item = (Group, LogEnd)>) -> Vec<(Group, LogEnd)> {
    let mut marks = Vec::from_iter(marks);
    marks.sort_unstable_by_key(|&(group, mark)| (group, Reverse(mark)));
    marks.dedup_by_key(|&mut (group, _)| group);
    marks
}

pub trait Disk {
    fn durable_state(&mut self) -> io::Result<DurableState>;

    fn write(&mut self, write: &Write) -> io::Result<()>;

    /// Takes the eviction out of the hard state, and syncs that. It needs no room.
    fn end_eviction(&mut self) -> io::Result<()>;

    /// Consecutive entries starting at `from`, until they exceed `bytes`. None if `from` is not held.
    fn read(&mut self, from: u64, bytes: usize) -> io::Result<Vec<Entry>>;

    fn room(&self) -> Room;

    fn is_nearly_full(&self) -> bool {
        self.room().is_nearly_full
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// Only a reserve is left: enough for elections, and for the writes that cut the log.
    pub is_nearly_full: bool,
    /// How much of the disk more entries could take, and still leave room to cut the log.
    pub bytes_for_entries: u64,
    /// The most that an entry takes beside its data.
    pub entry_overhead: u64,
}

impl Default for Room {
    fn default() -> Room {
        Room { is_nearly_full: false, bytes_for_entries: u64::MAX, entry_overhead: 0 }
    }
}

/// Work for the disk. Whoever runs a [`Consensus`](crate::Consensus) turns it into a job of their own, and reports its end.
#[derive(Debug)]
pub enum Job {
    Write(Write),
    /// They replace what that slot held, and are synced. A disk that opens adds their [`continuation`](crate::continuation)
    /// to its log.
    SaveTail {
        slot: usize,
        entries: Vec<Entry>,
    },
    /// For a disk that refuses writes. See [`Disk::end_eviction`].
    EndEviction,
    /// Tell how much room the disk has now.
    Measure,
    /// Entries for a follower that is far behind.
    Fetch {
        from: u64,
    },
}

/// Every entry from `from` on, read as it is needed.
pub fn entries(disk: &mut impl Disk, mut from: u64) -> impl Iterator<Item = io::Result<Entry>> {
    let mut read = Vec::new().into_iter();
    std::iter::from_fn(move || {
        if read.len() == 0 {
            match disk.read(from, READ_BYTES) {
                Ok(entries) => read = entries.into_iter(),
                Err(error) => return Some(Err(error)),
            }
        }
        from += 1;
        read.next().map(Ok)
    })
}
