//! Keeps one write on its way to the disk, and gathers all that comes meanwhile into the next.

use std::time::Duration;

use quayside_wire::Time;

use crate::Outbox;
use crate::log::{HardState, Job, Write};
use crate::protocol::address::ReplicaId;
use crate::protocol::entry::{Entry, LogSnapshot};
use crate::protocol::message::{Incarnation, PeerEnvelope};

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// Messages to send, and what to tell Raft, once a write is on the disk.
#[derive(Debug, Default)]
pub struct AfterSync {
    /// The number of the last of Raft's `Ready`s that the write covers, or 0.
    pub ready: u64,
    /// Votes and acknowledgements, which are true only once the write is synced.
    pub messages: Vec<(ReplicaId, PeerEnvelope)>,
    /// The incarnation that is trusted once this write is synced, if any.
    pub recovers: Option<Incarnation>,
}

#[derive(Debug, Default)]
enum WriteState {
    #[default]
    Idle,
    Writing {
        since: Time,
    },
    Refused {
        write: Write,
        retry_at: Time,
    },
}

#[derive(Debug, Default)]
pub struct WriteQueue {
    state: WriteState,
    /// Of the write that is under way.
    after: AfterSync,
    next: Option<(Write, AfterSync)>,
    failing: bool,
}

impl WriteQueue {
    pub fn is_idle(&self) -> bool {
        matches!(self.state, WriteState::Idle) && self.next.is_none()
    }

    /// A write is waiting behind another.
    pub fn has_backlog(&self) -> bool {
        self.next.is_some() && !matches!(self.state, WriteState::Idle)
    }

    /// The last write that ended was refused.
    pub fn is_failing(&self) -> bool {
        self.failing
    }

    /// How long the disk has been at the present write.
    pub fn busy_for(&self, now: Time) -> Duration {
        match self.state {
            WriteState::Writing { since } => now.since(since),
            _ => Duration::ZERO,
        }
    }

    pub fn reset(&mut self, snapshot: LogSnapshot) {
        *self.next_write() = Write { clear: true, snapshot: Some(snapshot), ..Write::default() };
    }

    /// The snapshot's own entry must be on the disk already.
    pub fn compact(&mut self, snapshot: LogSnapshot) {
        self.next_write().snapshot = Some(snapshot);
    }

    pub fn append(&mut self, entry: Entry) {
        let entries = &mut self.next_write().entries;
        entries.truncate(entries.partition_point(|kept| kept.index < entry.index));
        entries.push(entry);
    }

    /// The write that is being gathered. Calling this makes sure that there is one, if only of the hard state.
    pub fn next_write(&mut self) -> &mut Write {
        &mut self.next.get_or_insert_default().0
    }

    pub fn recover_with_next_write(&mut self, incarnation: Incarnation) {
        self.next.get_or_insert_default().1.recovers = Some(incarnation);
    }

    /// What will be done once the latest write is synced. None if all is synced already.
    pub fn after_last_write(&mut self) -> Option<&mut AfterSync> {
        match (&mut self.next, &self.state) {
            (Some((_, after)), _) => Some(after),
            (None, WriteState::Idle) => None,
            (None, _) => Some(&mut self.after),
        }
    }

    /// Returns whether a write with this hard state has begun. One that is tried again keeps its own.
    pub fn begin(&mut self, now: Time, hard_state: HardState, out: &mut Outbox<Job>) -> bool {
        let (write, is_new) = match &mut self.state {
            WriteState::Refused { write, retry_at } if now >= *retry_at => (std::mem::take(write), false),
            WriteState::Idle => {
                let Some((write, after)) = self.next.take() else { return false };
                self.after = after;
                (Write { hard_state, ..write }, true)
            }
            _ => return false,
        };
        self.state = WriteState::Writing { since: now };
        out.begin(Job::Write(write));
        is_new
    }

    pub fn written(&mut self) -> AfterSync {
        (self.state, self.failing) = (WriteState::Idle, false);
        std::mem::take(&mut self.after)
    }

    pub fn not_written(&mut self, now: Time, write: Write) {
        (self.state, self.failing) = (WriteState::Refused { write, retry_at: now + RETRY_AFTER }, true);
    }
}
