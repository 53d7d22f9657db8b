//! What a replica asks of its disk and its other workers.

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::entry::Entry;
use quayside_cluster::protocol::message::{ControlUpdate, LogEnd};
use quayside_cluster::{Address, Message, Outbox, Worker};
use quayside_consensus::{Consensus, Disk, READ_BYTES, Room, Write};

use super::bookmarks::Cursor;
use super::{Replica, control, shard};

const ENTRIES_IN_A_SLICE: usize = 512;

#[derive(Debug)]
pub enum Job {
    Write(Write),
    /// Beside whatever else the disk is doing. They replace what that slot held, and are synced.
    SaveMarks {
        slot: usize,
        marks: Vec<(Group, LogEnd)>,
    },
    /// Likewise, in a slot of another set. A disk that opens adds their [`continuation`](quayside_consensus::continuation) to its log.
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

impl From<quayside_consensus::Job> for Job {
    fn from(job: quayside_consensus::Job) -> Job {
        use quayside_consensus::Job as Asked;
        match job {
            Asked::Write(write) => Job::Write(write),
            Asked::SaveTail { slot, entries } => Job::SaveTail { slot, entries },
            Asked::EndEviction => Job::EndEviction,
            Asked::Measure => Job::Measure,
            Asked::Fetch { from } => Job::Fetch { from },
        }
    }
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
    /// Starts to answer pulls from the disk.
    pub(super) fn begin(log: &mut Consensus, cursor: Cursor, what: Recalled, out: &mut Outbox<Job>) {
        out.begin(Job::Recall(Recall { cursor, to: log.begin_recall(), what }.into()));
    }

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
