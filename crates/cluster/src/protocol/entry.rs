//! What a Raft log is made of, on a replica's disk and between replicas.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Where a log ends. Raft prefers the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

impl LogEnd {
    /// Whether a keeper may give up the mark `old` for this one. `found` is the last of its marks that the group has found in
    /// its log. A later term may be that of a group which has forgotten: then `old` is the evidence, and must stay.
    pub fn may_replace(self, old: LogEnd, found: LogEnd) -> bool {
        self > old && (self.term == old.term || found == old)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    /// Empty in the entry with which a leader opens its term.
    pub data: Bytes,
}

/// Raft's snapshot: it stands for all entries up to `index`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogSnapshot {
    pub index: u64,
    pub term: u64,
    pub summary: Bytes,
    /// The first entries of the latest terms up to `index`, oldest first. Raft fills it as it cuts its log.
    pub terms: Vec<LogEnd>,
}

impl LogSnapshot {
    pub fn through(entry: &Entry, summary: Bytes) -> LogSnapshot {
        LogSnapshot { index: entry.index, term: entry.term, summary, terms: Vec::new() }
    }
}
