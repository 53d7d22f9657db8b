//! How a keeper's marks get onto its disk (`journal/marks-that-overtake.md`).
//!
//! They go with every write of the log. But those are made one at a time, so on a slow disk a mark would wait for the sync
//! under way, and then for its own. A mark that a reply waits for therefore overtakes: it is written to a *slot*, a small
//! file beside the log with a thread of its own. The log is written for a mark only if no slot will do.

use std::collections::BTreeMap;

use quayside_cluster::protocol::address::Group;
use quayside_cluster::protocol::message::LogEnd;
use quayside_consensus::OVERTAKE_AFTER;
use quayside_wire::Time;

/// Enough for one to be free while syncs take 20 ms, however many marks come, or for much longer ones at the usual rate.
pub const MARK_SLOTS: usize = 12;

/// For each group, the last entry that it is known to have committed. Each mark only rises.
pub type MarkSet = BTreeMap<Group, LogEnd>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Target {
    /// A write there is whole or absent.
    Log,
    /// A write there may be torn, and take what the slot held with it.
    Slot(usize),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct MarkWrites {
    under_way: BTreeMap<Target, MarkSet>,
    /// When the last write of a slot began, and whether the last to end has failed.
    last_begun: Time,
    has_slot_failed: bool,
    /// The latest that have been synced since the start, and where.
    saved: MarkSet,
    saved_in: Option<Target>,
}

impl MarkWrites {
    pub fn saved(&self) -> &MarkSet {
        &self.saved
    }

    /// Those that will be saved once the log's present write has ended.
    pub fn after_log_write(&self) -> &MarkSet {
        self.under_way.get(&Target::Log).into_iter().fold(&self.saved, Ord::max)
    }

    /// Those that will be saved once every write under way has ended.
    pub fn after_all_writes(&self) -> &MarkSet {
        self.under_way.values().fold(&self.saved, Ord::max)
    }

    pub fn may_overtake_at(&self) -> Time {
        let is_busy = self.has_slot_failed || self.under_way.keys().any(|&it| it != Target::Log);
        if is_busy { self.last_begun + OVERTAKE_AFTER } else { Time::default() }
    }

    /// One that holds nothing which anybody relies on. Until the first write of the log, any may hold the last run's marks.
    pub fn free_slot(&self) -> Option<usize> {
        let saved_in = self.saved_in?;
        let is_free = |target| target != saved_in && !self.under_way.contains_key(&target);
        (0..MARK_SLOTS).find(|&slot| is_free(Target::Slot(slot)))
    }

    /// Whether slots can be left to save the next marks.
    pub fn are_slots_enough(&self) -> bool {
        !self.has_slot_failed && self.free_slot().is_some()
    }

    pub fn begin(&mut self, now: Time, target: Target, marks: &MarkSet) {
        self.under_way.insert(target, marks.clone());
        if target != Target::Log {
            self.last_begun = now;
        }
    }

    pub fn end(&mut self, target: Target, is_synced: bool) {
        if target != Target::Log {
            self.has_slot_failed = !is_synced;
        }
        if let Some(marks) = self.under_way.remove(&target).filter(|it| is_synced && *it >= self.saved) {
            (self.saved, self.saved_in) = (marks, Some(target));
        }
    }
}
