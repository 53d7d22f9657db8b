//! The archives are the control group's keepers in reserve (`docs/recovery.md`, rule 7). They are asked to save a mark only
//! when a reply is overdue, as it is while no shard runs.
//!
//! An archive is trusted less than a replica, so its mark is a [receipt](super::receipts), which it cannot forge.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::protocol::message::{KeepMark, LogEnd, Receipt};
use quayside_cluster::{Address, Layout, Outbox};
use quayside_consensus::Consensus;
use quayside_wire::Time;

use super::Job;

const ASK_EVERY: Duration = Duration::from_millis(20);

#[derive(Debug, Default)]
pub struct ArchiveMarks {
    /// What each archive has last said is on its disk.
    saved: BTreeMap<Address, LogEnd>,
    next_ask: Time,
}

impl ArchiveMarks {
    pub fn hear(&mut self, archive: Address, mark: Option<Receipt>) {
        self.saved.insert(archive, mark.map(|it| it.entry).unwrap_or_default());
    }

    /// The furthest entry of this log whose mark is on an archive's disk.
    pub fn furthest(&self, log: &Consensus) -> LogEnd {
        self.saved.keys().map(|&archive| self.found(archive, log)).max().unwrap_or_default()
    }

    pub fn is_due(&self, now: Time) -> bool {
        now >= self.next_ask
    }

    pub fn ask(&mut self, now: Time, mark: Receipt, layout: Layout, log: &Consensus, out: &mut Outbox<Job>) {
        self.next_ask = now + ASK_EVERY;
        for archive in layout.archives() {
            out.send(archive, KeepMark { mark, found: self.found(archive, log) });
        }
    }

    /// That archive's mark, if this log holds it.
    fn found(&self, archive: Address, log: &Consensus) -> LogEnd {
        self.saved.get(&archive).copied().filter(|&mark| log.holds(mark)).unwrap_or_default()
    }
}
