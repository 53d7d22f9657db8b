//! What a replica asks of its disk.

use std::cmp::Reverse;
use std::io;

use quayside_cluster::protocol::address::{Group, ReplicaId};
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::{ControlUpdate, LogEnd};
use quayside_cluster::{Address, Message, Worker};
use serde::{Deserialize, Serialize};

use super::bookmarks::Cursor;
use super::{Replica, control, shard};

/// How much is read at a time. A sync that queues behind a read waits about a millisecond.
pub(super) const READ_BYTES: usize = 1 << 20;
const ENTRIES_IN_A_SLICE: usize = 512;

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
    pub(crate) fn of_an_opening(commit: u64) -> HardState {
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

#[derive(Debug)]
pub enum Job {
    Write(Write),
    /// Beside whatever else the disk is doing. They replace what that slot held, and are synced.
    SaveMarks {
        slot: usize,
        marks: Vec<(Group, LogEnd)>,
    },
    /// Likewise, in a slot of another set. A disk that opens adds their [`continuation`](crate::continuation) to its log.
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
    /// Read the next slice for it.
    Recall(Box<Recall>),
    /// It needs no disk.
    CatchUp(Box<control::Shadow>),
    /// Nor does this.
    CheckTickets(Box<control::TicketChecks>),
}

/// The answer to a pull for ticks that are no longer in memory, as far as it has been read. It is read in slices, so that
/// syncs get their turn.
#[derive(Debug)]
pub struct Recall {
    pub(super) cursor: Cursor,
    /// The last entry that is known to be committed.
    pub(super) to: u64,
    pub(super) what: Recalled,
}

#[derive(Debug)]
pub enum Recalled {
    /// For several lanes, which want the same ticks when they catch up together.
    Inputs(Vec<(Address, shard::OldInputs)>),
    /// To be filled with tick events, from this tick on.
    TickEvents(Address, quayside_world::Tick, ControlUpdate),
}

impl Recall {
    /// Returns whether there is more to read.
    fn read_slice(&mut self, disk: &mut impl Disk) -> bool {
        let entries = disk.read(self.cursor.next(), READ_BYTES).unwrap_or_default();
        let Some(last) = entries.iter().take(ENTRIES_IN_A_SLICE).next_back().map(|it| it.index) else {
            return false;
        };
        self.cursor.move_past(last);
        let mut slice = entries.iter().take_while(|entry| entry.index <= last.min(self.to));
        let wants_more = slice.all(|entry| match &mut self.what {
            Recalled::Inputs(pulls) => {
                let batch = shard::Batch::of(entry);
                pulls.iter_mut().for_each(|(_, inputs)| inputs.take(&batch));
                pulls.iter().any(|(_, inputs)| inputs.wants_more())
            }
            Recalled::TickEvents(_, from, control_update) => control::recall(entry, *from, control_update),
        });
        wants_more && self.cursor.next() <= self.to
    }

    fn answers(self) -> Vec<(Address, Message)> {
        match self.what {
            Recalled::Inputs(pulls) => pulls
                .into_iter()
                .filter_map(|(asker, inputs)| Some((asker, inputs.answer()?.into())))
                .collect(),
            Recalled::TickEvents(asker, _, control_update) => vec![(asker, control_update.into())],
        }
    }
}

#[derive(Debug)]
pub enum Done {
    Written(Room),
    MarksSaved {
        slot: usize,
        is_synced: bool,
    },
    TailSaved {
        slot: usize,
        is_synced: bool,
    },
    /// Whether it has.
    EvictionEnded(bool),
    Measured(Room),
    /// The disk is full or failing. The write is given back, to be tried again.
    NotWritten(Write),
    Fetched(Vec<Entry>),
    PartlyRecalled(Box<Recall>),
    Recalled(Vec<(Address, Message)>),
    CaughtUp(Box<control::Shadow>),
    TicketsChecked(Box<control::TicketChecks>),
}

/// Does the control group's jobs that need no disk.
pub struct DisklessWorker;

impl Worker<Replica> for DisklessWorker {
    fn work(&mut self, job: Job) -> Done {
        match job {
            Job::CatchUp(mut shadow) => {
                shadow.catch_up();
                Done::CaughtUp(shadow)
            }
            Job::CheckTickets(mut checks) => {
                checks.run();
                Done::TicketsChecked(checks)
            }
            _ => unreachable!("every other job needs a disk"),
        }
    }
}

impl Job {
    /// A read that fails is an answer that is lost: whoever needs it asks again, perhaps another replica.
    pub fn run(self, disk: &mut impl Disk) -> Done {
        match self {
            Job::Write(write) => match disk.write(&write) {
                Ok(()) => Done::Written(disk.room()),
                Err(_) => Done::NotWritten(write),
            },
            // Each slot has a worker of its own.
            Job::SaveMarks { slot, .. } => Done::MarksSaved { slot, is_synced: false },
            Job::SaveTail { slot, .. } => Done::TailSaved { slot, is_synced: false },
            Job::EndEviction => Done::EvictionEnded(disk.end_eviction().is_ok()),
            Job::CatchUp(_) | Job::CheckTickets(_) => DisklessWorker.work(self),
            Job::Measure => Done::Measured(disk.room()),
            Job::Fetch { from } => Done::Fetched(disk.read(from, READ_BYTES).unwrap_or_default()),
            Job::Recall(mut recall) => match recall.read_slice(disk) {
                true => Done::PartlyRecalled(recall),
                false => Done::Recalled(recall.answers()),
            },
        }
    }
}

/// Every entry from `from` on, read as it is needed.
pub(super) fn entries(disk: &mut impl Disk, mut from: u64) -> impl Iterator<Item = io::Result<Entry>> {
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
