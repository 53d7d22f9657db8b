//! Keeps one write on its way to the disk, and gathers all that comes meanwhile into the next. Entries need not wait for
//! that: see [`tails`](super::tails).

use std::time::Duration;

use quayside_cluster::Outbox;
use quayside_cluster::protocol::address::ReplicaId;
use quayside_cluster::protocol::entry::{Entry, LogSnapshot};
use quayside_cluster::protocol::message::{Incarnation, LogEnd, PeerEnvelope};
use quayside_wire::Time;

use super::Store;
use super::tails::Tails;
use crate::{HardState, Job, OVERTAKE_AFTER, Write};

const RETRY_AFTER: Duration = Duration::from_millis(100);
/// A disk that is further behind lacks bandwidth, and a second copy would not help it.
const MOST_TAIL_BYTES: usize = 256 << 10;

/// Messages to send, and what to tell Raft, once a write is on the disk.
#[derive(Debug, Default)]
pub struct AfterSync {
    /// The number of the last of Raft's `Ready`s that the write covers, or 0.
    pub ready: u64,
    /// Votes and acknowledgements, which are true only once the write is synced. Each has its `Ready`'s number.
    pub messages: Vec<(u64, (ReplicaId, PeerEnvelope))>,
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
    /// The hard state of the write that is under way, and where it leaves the log's end.
    leaves: (HardState, LogEnd),
    /// When the last write of the log or a slot began, and where its entries end.
    last_begun: (Time, LogEnd),
    pub tails: Tails,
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

    /// That of the last write to be begun.
    pub fn last_hard_state(&self) -> HardState {
        self.leaves.0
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
    pub fn begin(
        &mut self,
        now: Time,
        hard_state: HardState,
        last: LogEnd,
        out: &mut Outbox<impl From<Job>>,
    ) -> bool {
        let (write, is_new) = match &mut self.state {
            WriteState::Refused { write, retry_at } if now >= *retry_at => (std::mem::take(write), false),
            WriteState::Idle => {
                let Some((write, after)) = self.next.take() else { return false };
                (self.after, self.leaves.1, self.last_begun) = (after, last, (now, last));
                (Write { hard_state, ..write }, true)
            }
            _ => return false,
        };
        (self.state, self.leaves.0) = (WriteState::Writing { since: now }, write.hard_state);
        out.begin(Job::Write(write).into());
        is_new
    }

    /// When entries up to `last` may go to a slot, if they wait behind a write.
    pub fn may_overtake_at(&self, last: LogEnd) -> Time {
        let waits =
            matches!(self.state, WriteState::Writing { .. }) && !self.failing && last > self.last_begun.1;
        if waits { self.last_begun.0 + OVERTAKE_AFTER } else { Time::NEVER }
    }

    pub fn overtake(
        &mut self,
        now: Time,
        hard_state: HardState,
        last: LogEnd,
        store: &Store,
        out: &mut Outbox<impl From<Job>>,
    ) {
        let tail = || store.after(self.tails.last_logged());
        if now >= self.may_overtake_at(last)
            && let Some((_, after)) = &self.next
            && let Some(slot) = self.tails.free_slot(hard_state, store.snapshot_index())
            && tail().map(|entry| size_of::<Entry>() + entry.data.len()).sum::<usize>() <= MOST_TAIL_BYTES
        {
            let mut entries = Vec::from_iter(tail().cloned());
            entries.reverse();
            out.begin(Job::SaveTail { slot, entries }.into());
            self.tails.begin(slot, last, after.ready);
            self.last_begun = (now, last);
        }
    }

    /// Takes over from the log's writes what need not wait for them any more.
    pub fn tail_saved(&mut self, slot: usize, is_synced: bool) -> Option<AfterSync> {
        let ready = self.tails.end(slot, is_synced)?;
        let waiting = [&mut self.after].into_iter().chain(self.next.as_mut().map(|(_, after)| after));
        let messages = waiting.flat_map(|after| after.messages.extract_if(.., move |it| it.0 <= ready));
        Some(AfterSync { ready, messages: messages.collect(), recovers: None })
    }

    pub fn written(&mut self) -> AfterSync {
        self.tails.logged(self.leaves.0, self.leaves.1);
        (self.state, self.failing) = (WriteState::Idle, false);
        std::mem::take(&mut self.after)
    }

    pub fn not_written(&mut self, now: Time, write: Write) {
        (self.state, self.failing) = (WriteState::Refused { write, retry_at: now + RETRY_AFTER }, true);
    }
}
