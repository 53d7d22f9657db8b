//! Keeps one write on its way to the disk, and gathers all that comes meanwhile into the next.

use std::time::Duration;

use quayside_wire::Time;

use crate::Outbox;
use crate::address::ReplicaId;
use crate::log::{Base, Entry, Job, Pledge, Write};
use crate::message::Caucus;

const RETRY_AFTER: Duration = Duration::from_millis(100);

/// What follows once a write is synced.
#[derive(Debug, Default)]
pub struct Sequel {
    /// The last of Raft's readies that the write covers, or 0.
    pub ready: u64,
    /// They promise what the write makes true.
    pub messages: Vec<(ReplicaId, Caucus)>,
}

#[derive(Debug, Default)]
enum Pen {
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
pub struct Scribe {
    pen: Pen,
    /// Of the write that the pen holds.
    sequel: Sequel,
    next: Option<(Write, Sequel)>,
    failing: bool,
}

impl Scribe {
    pub fn is_idle(&self) -> bool {
        matches!(self.pen, Pen::Idle) && self.next.is_none()
    }

    /// The last write that ended was refused.
    pub fn is_failing(&self) -> bool {
        self.failing
    }

    /// How long the disk has been at the present write.
    pub fn busy_for(&self, now: Time) -> Duration {
        match self.pen {
            Pen::Writing { since } => now.since(since),
            _ => Duration::ZERO,
        }
    }

    pub fn reset(&mut self, base: Base) {
        *self.next_write() = Write { clear: true, base: Some(base), ..Write::default() };
    }

    /// The base's own entry must be on the disk already.
    pub fn compact(&mut self, base: Base) {
        self.next_write().base = Some(base);
    }

    pub fn append(&mut self, entry: Entry) {
        let entries = &mut self.next_write().entries;
        entries.truncate(entries.partition_point(|kept| kept.index < entry.index));
        entries.push(entry);
    }

    /// Sees to it that there is a write, if only of the pledge.
    pub fn next_write(&mut self) -> &mut Write {
        &mut self.next.get_or_insert_default().0
    }

    /// That of the last write, unless all is synced.
    pub fn last_sequel(&mut self) -> Option<&mut Sequel> {
        match (&mut self.next, &self.pen) {
            (Some((_, sequel)), _) => Some(sequel),
            (None, Pen::Idle) => None,
            (None, _) => Some(&mut self.sequel),
        }
    }

    pub fn begin(&mut self, now: Time, pledge: Pledge, out: &mut Outbox<Job>) {
        let write = match &mut self.pen {
            Pen::Refused { write, retry_at } if now >= *retry_at => std::mem::take(write),
            Pen::Idle => {
                let Some((write, sequel)) = self.next.take() else { return };
                self.sequel = sequel;
                Write { pledge, ..write }
            }
            _ => return,
        };
        self.pen = Pen::Writing { since: now };
        out.begin(Job::Write(write));
    }

    pub fn written(&mut self) -> Sequel {
        (self.pen, self.failing) = (Pen::Idle, false);
        std::mem::take(&mut self.sequel)
    }

    pub fn not_written(&mut self, now: Time, write: Write) {
        (self.pen, self.failing) = (Pen::Refused { write, retry_at: now + RETRY_AFTER }, true);
    }
}
