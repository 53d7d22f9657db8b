//! What a replica asks of its disk.

use std::io;

use serde::{Deserialize, Serialize};

use super::{Replica, control, shard};
use crate::protocol::entry::{Entry, LogSnapshot};
use crate::protocol::message::{ControlUpdate, PullInputs};
use crate::{Address, Message, Worker};

/// How much is read at a time. A sync that queues behind a read waits about a millisecond.
pub(super) const READ_BYTES: usize = 1 << 20;

/// Raft's hard state: what a replica must not forget, because it has promised it to others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// Its replica has been trusted on this disk. If not, the disk is new, or is still being refilled.
    pub recovered: bool,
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
}

/// What a disk holds, apart from the entries themselves.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DurableState {
    pub snapshot: Option<LogSnapshot>,
    pub hard_state: HardState,
    /// An earlier log of this replica was found corrupt and set aside, at this start or any before. So the world
    /// existed, even if this log is empty.
    pub set_aside: bool,
}

pub trait Disk {
    fn durable_state(&mut self) -> io::Result<DurableState>;

    fn write(&mut self, write: &Write) -> io::Result<()>;

    /// Consecutive entries starting at `from`, until they exceed `bytes`. None if `from` is not held.
    fn read(&mut self, from: u64, bytes: usize) -> io::Result<Vec<Entry>>;

    /// Whether only a reserve is left: enough for elections, and for the writes that cut the log.
    fn is_nearly_full(&self) -> bool;
}

#[derive(Debug)]
pub enum Job {
    Write(Write),
    /// Tell whether the disk is still nearly full.
    Measure,
    /// Entries for a follower that is far behind.
    Fetch {
        from: u64,
    },
    /// Answer a pull for ticks that are no longer in memory, from the committed entries `from..=to`.
    Recall {
        asker: Address,
        from: u64,
        to: u64,
        what: Recall,
    },
}

#[derive(Debug)]
pub enum Recall {
    Inputs(PullInputs),
    /// To be filled with tick events, from this tick on.
    TickEvents(quayside_world::Tick, ControlUpdate),
}

#[derive(Debug)]
pub enum Done {
    Written {
        is_nearly_full: bool,
    },
    Measured {
        is_nearly_full: bool,
    },
    /// The disk is full or failing. The write is given back, to be tried again.
    NotWritten(Write),
    Fetched(Vec<Entry>),
    Recalled(Option<(Address, Message)>),
}

/// A read that fails is an answer that is lost: whoever needs it asks again, perhaps another replica.
impl<D: Disk> Worker<Replica> for D {
    fn work(&mut self, job: Job) -> Done {
        match job {
            Job::Write(write) => match self.write(&write) {
                Ok(()) => Done::Written { is_nearly_full: self.is_nearly_full() },
                Err(_) => Done::NotWritten(write),
            },
            Job::Measure => Done::Measured { is_nearly_full: self.is_nearly_full() },
            Job::Fetch { from } => Done::Fetched(self.read(from, READ_BYTES).unwrap_or_default()),
            Job::Recall { asker, from, to, what } => {
                let entries = entries(self, from).map_while(Result::ok).take_while(|entry| entry.index <= to);
                let answer = match what {
                    Recall::Inputs(pull) => shard::recall(entries, &pull).map(Message::from),
                    Recall::TickEvents(tick, control_update) => {
                        Some(control::recall(entries, tick, control_update).into())
                    }
                };
                Done::Recalled(answer.map(|answer| (asker, answer)))
            }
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
