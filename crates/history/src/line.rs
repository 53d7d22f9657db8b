//! Which branch holds which ticks of one course.

use std::fmt;
use std::str::FromStr;

use quayside_cluster::protocol::lineage::ClusterId;
use quayside_world::Tick;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct BranchId(u64);

impl BranchId {
    /// The files that have no prefix. A store that has never had a fork has no others.
    pub const ROOT: BranchId = BranchId(0);

    /// All archives of a cluster come to the same name without asking each other. `nth` tells apart those with one parent.
    pub(crate) fn derived(parent: Option<BranchId>, cluster: ClusterId, after: Tick, nth: u64) -> BranchId {
        let words = [parent.map_or(u64::MAX, |it| it.0), cluster.0, after.0, nth];
        let hash = Sha256::digest(words.map(u64::to_le_bytes).as_flattened());
        BranchId(u64::from_le_bytes(*hash.first_chunk().expect("it is longer")).max(1))
    }
}

impl fmt::Display for BranchId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if *self == BranchId::ROOT { f.write_str("root") } else { write!(f, "{:016x}", self.0) }
    }
}

#[derive(Debug, thiserror::Error)]
#[error("a branch is named `root`, or by 16 hex digits")]
pub struct BadBranchId;

impl FromStr for BranchId {
    type Err = BadBranchId;

    fn from_str(text: &str) -> Result<BranchId, BadBranchId> {
        let id = u64::from_str_radix(text, 16).map_or(BranchId::ROOT, BranchId);
        if id.to_string().eq_ignore_ascii_case(text) { Ok(id) } else { Err(BadBranchId) }
    }
}

impl From<BranchId> for String {
    fn from(id: BranchId) -> String {
        id.to_string()
    }
}

impl TryFrom<String> for BranchId {
    type Error = BadBranchId;

    fn try_from(text: String) -> Result<BranchId, BadBranchId> {
        text.parse()
    }
}

/// The branches that one course's files are in. The default is the root alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// It holds every tick up to the first fork.
    first: BranchId,
    /// In order. Each holds the files that are named for later ticks than its own, up to the next.
    forks: Vec<(Tick, BranchId)>,
}

impl Line {
    /// One branch by itself, as for a course whose earlier files no other is known to hold.
    pub fn of_only(first: BranchId) -> Line {
        Line { first, forks: Vec::new() }
    }

    /// This one as far as `after`, and then `branch`.
    pub fn forking(&self, after: Tick, branch: BranchId) -> Line {
        let mut line = self.up_to(after);
        line.forks.push((after, branch));
        line
    }

    /// Without the branches that hold only later files.
    pub(crate) fn up_to(&self, tick: Tick) -> Line {
        Line { first: self.first, forks: self.forks.iter().copied().filter(|it| it.0 < tick).collect() }
    }

    /// The branch to which it adds.
    pub fn tip(&self) -> BranchId {
        self.forks.last().map_or(self.first, |it| it.1)
    }

    /// The tick after which its tip leaves its parent, if it has one.
    pub fn last_fork(&self) -> Option<Tick> {
        self.forks.last().map(|it| it.0)
    }

    /// The branch that holds the files which are named for this tick.
    pub fn holder_of(&self, tick: Tick) -> BranchId {
        self.forks.iter().rfind(|it| it.0 < tick).map_or(self.first, |it| it.1)
    }

    /// The last tick up to which the two have their files in the same branches. None if they begin in different ones.
    pub fn parts_from(&self, other: &Line) -> Option<Tick> {
        let forks = self.forks.iter().chain(&other.forks).map(|it| it.0);
        let parting = forks.filter(|it| self.holder_of(it.next()) != other.holder_of(it.next())).min();
        parting.filter(|_| self.first == other.first)
    }

    /// Oldest first.
    pub fn branches(&self) -> impl Iterator<Item = BranchId> {
        [self.first].into_iter().chain(self.forks.iter().map(|it| it.1))
    }

    pub fn has(&self, branch: BranchId) -> bool {
        self.branches().any(|it| it == branch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_that_is_cut_short_or_mistyped_is_no_branch() {
        let id = BranchId::derived(None, ClusterId(1), Tick(60), 0);
        assert_eq!(
            [id, BranchId::ROOT].map(|it| it.to_string().parse().ok()),
            [Some(id), Some(BranchId::ROOT)]
        );
        for text in ["", "0", "0000000000000000", "roots", &id.to_string()[1..]] {
            assert!(text.parse::<BranchId>().is_err(), "{text}");
        }
    }
}
